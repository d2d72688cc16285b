"""A restored region finds every change of the directory that it confirmed, whoever is silent."""

import asyncio
from functools import partial
from itertools import permutations

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.fleet import PASSWORD
from skerry.directory import ticks
from skerry.directory.keepers import could_hide_a_change
from skerry.directory.taking_back import Word
from skerry.mapper import replace
from skerry.models.directory import Project
from skerry.models.recovery import Trustees
from skerry.operator.repair import removal
from skerry.recovery import awaited
from skerry.runtime.errors import OutcomeUnknown
from skerry.upgrades.directory import Gap, Gaps
from tests.api.identity.test_keystone import make_credential, use_credential
from tests.operations.simulated import by_restore, either_way
from tests.operations.test_going_back import (
    HOUSING,
    PLAIN,
    PROJECTS,
    REGION,
    SITE,
    USERS,
    holders_of,
    make_project,
)
from tests.quota.probes import fill
from tests.quota.test_restored_projects import keep_launching

FLAVORS, KEY_PAIRS = f"{COMPUTE}/flavors", f"{COMPUTE}/os-keypairs"
TOKENS = "/identity/v3/auth/tokens"
OTHER, THIRD = HOUSING[1:]


def bring_back(office, *sites):
    office.start(*sites)
    office.world.run_for(30)


def store_of(office, group=REGION):
    return office.fleet.leader(group).program.homes.local


def write_at(office, group, transaction):
    async def commit():
        await office.fleet.current_leader(group).program.homes.write_now(transaction)

    office.fleet.leader(group).run(commit())


def lose_while_apart(office, prepare, behind, silent, changes):
    """Those `behind` miss the changes, and the `silent` miss the restore. Returns the repair."""
    lose = prepare(office, REGION)
    office.stop(*behind)
    changes()
    office.stop(*silent)
    repair = lose()
    office.start(*behind)
    return repair


@either_way
@pytest.mark.parametrize(("entry", "behind"), [*permutations(HOUSING, 2)])
def test_access_that_was_ended_stays_ended_while_the_entry_site_is_silent(
    make_office, prepare, entry, behind
):
    office = make_office()
    fleet, admin = office.fleet, office.fleet.admin.at(entry)
    names = ("gone", "changed", "out", "demoted", "kept")
    gone, changed, out, demoted, kept = (fleet.new_tenant(name, cores=8) for name in names)
    office.world.run_for(3)

    def changes():
        admin.delete(f"{USERS}/{gone.user_id}").expect(204)
        password = {"user": {"original_password": PASSWORD, "password": "new"}}
        changed.at(entry).post(f"{USERS}/{changed.user_id}/password", password).expect(204)
        admin.delete(TOKENS, {"X-Subject-Token": out.token}).expect(204)
        roles = f"{PROJECTS}/{demoted.project_id}/users/{demoted.user_id}/roles"
        admin.delete(f"{roles}/member").expect(204)

    repair = lose_while_apart(office, prepare, [behind], [entry], changes)
    assert office.run(repair).unheard == [entry]
    office.world.run_for(5)
    for tenant in (gone, changed, out, demoted):
        tenant.at(behind).get(FLAVORS).expect(401)
    kept.at(behind).get(FLAVORS).expect(200)
    fleet.anonymous.at(behind).try_login("gone", PASSWORD, "gone").expect(401)
    fleet.anonymous.at(behind).login("changed", "new", "changed")


@either_way
def test_a_lowered_limit_binds_whenever_the_entry_site_returns(make_office, prepare):
    office = make_office()
    tenant = office.fleet.new_tenant("web", cores=20)

    def changes():
        office.fleet.admin.set_limits(tenant.project_id, cores=2).expect(200)

    office.run(lose_while_apart(office, prepare, [OTHER], [SITE], changes))
    replies, stop = keep_launching(tenant, OTHER)
    bring_back(office, SITE)
    stop()
    assert (replies.count(202), replies[-1]) == (2, 403)


def test_two_regions_that_are_lost_together_find_their_changes_without_the_entry_site(make_office):
    office = make_office(sites=6, regions=2, hosts=1)
    losses = [by_restore(office, region) for region in office.fleet.regions]
    made = [make_project(office, region=region) for region in office.fleet.regions]
    office.stop(SITE)
    repairs = [lose() for lose in losses]

    async def restore_both(crew):
        await asyncio.gather(*(repair(crew) for repair in repairs))

    office.run(restore_both)
    for name in made:
        office.fleet.admin.at(OTHER).post(PROJECTS, {"project": {"name": name}}).expect(409)


def test_a_new_tenant_is_whole_and_within_its_limit_after_two_restores(make_office):
    office, made = make_office(), []
    lose_again = by_restore(office, REGION)

    def changes():
        tenant = office.fleet.new_tenant("new", cores=3)
        tenant.post(KEY_PAIRS, {"keypair": {"name": "laptop"}}).expect(201)
        made.extend((tenant.at(OTHER), make_credential(tenant, name="robot")))
        tenant.boot(2, SITE)

    office.run(lose_while_apart(office, by_restore, [OTHER], [SITE], changes))
    office.run(lose_again())
    office.world.run_for(5)
    tenant, credential = made
    tenant.get(f"{KEY_PAIRS}/laptop").expect(200)
    use_credential(tenant, credential).expect(201)
    bring_back(office, SITE)
    assert len(fill(tenant, OTHER)) == 1


@pytest.mark.parametrize("entry", [SITE, PLAIN])
def test_a_change_that_one_site_holds_is_not_confirmed_and_ends_the_same_everywhere(
    make_office, entry
):
    office = make_office(sites=4)
    fleet, gone = office.fleet, office.fleet.new_tenant("gone", cores=8)
    admin, others = fleet.admin.at(entry), [site for site in fleet.sites if site != entry]

    def changes():
        admin.delete(f"{USERS}/{gone.user_id}").expect(504)
        admin.delete(f"{USERS}/{gone.user_id}").expect(503)
        admin.set_limits(gone.project_id, cores=2).expect(504)

    office.run(lose_while_apart(office, by_restore, others, [entry], changes))
    bring_back(office, entry)
    for site in fleet.sites:
        fleet.anonymous.at(site).login("gone", PASSWORD, "gone")


def repeatable_changes(office):
    """Each call, with the status of its repeat."""
    admin, tenant = office.fleet.admin, office.fleet.new_tenant("one", cores=8)
    out = office.fleet.new_tenant("out", cores=8)
    credential = make_credential(tenant, name="robot").json["application_credential"]
    credentials = f"{USERS}/{tenant.user_id}/application_credentials"
    flavor = {"id": "made", "name": "made", "vcpus": 1, "ram": 1, "disk": 1}
    office.world.run_for(3)
    return [
        (partial(admin.delete, TOKENS, {"X-Subject-Token": out.token}), 404),
        (partial(tenant.delete, f"{credentials}/{credential['id']}"), 404),
        (partial(admin.post, PROJECTS, {"project": {"name": "made"}}), 409),
        (partial(admin.post, FLAVORS, {"flavor": flavor}), 409),
        (partial(tenant.post, KEY_PAIRS, {"keypair": {"name": "laptop"}}), 409),
    ]


def test_a_repeat_says_that_a_change_is_done_only_once_it_is_copied(make_office):
    office = make_office()
    changes = repeatable_changes(office)
    office.stop(OTHER, THIRD)
    assert [(call().status, call().status) for call, _ in changes] == [(504, 503)] * len(changes)
    bring_back(office, OTHER)
    for call, status in changes:
        call().expect(status)


def test_a_token_that_an_unconfirmed_change_has_ended_is_not_called_revoked(make_office):
    office = make_office()
    admin, out = office.fleet.admin, office.fleet.new_tenant("out", cores=8)
    revoke = partial(admin.delete, TOKENS, {"X-Subject-Token": out.token})

    def changes():
        admin.delete(f"{PROJECTS}/{out.project_id}/users/{out.user_id}/roles/member").expect(504)
        revoke().expect(504)

    office.run(lose_while_apart(office, by_restore, [OTHER, THIRD], [SITE], changes))
    bring_back(office, SITE)
    out.get(FLAVORS).expect(200)
    revoke().expect(204)
    revoke().expect(404)


def test_a_client_that_looks_before_it_deletes_is_not_told_that_the_user_is_gone(make_office):
    office = make_office()
    admin, gone = office.fleet.admin, office.fleet.new_tenant("gone", cores=8)
    office.stop(OTHER, THIRD)
    admin.delete(f"{USERS}/{gone.user_id}").expect(504)
    assert admin.get(f"{USERS}/{gone.user_id}").status != 404


@pytest.mark.parametrize("how", ["cut", "stopped"])
@pytest.mark.parametrize(("sites", "lost"), [(2, OTHER), *((4, site) for site in HOUSING)])
def test_one_lost_site_stops_no_change(make_office, sites, lost, how):
    office = make_office(sites=sites)
    office.fleet.cut(lost) if how == "cut" else office.stop(lost)
    office.world.run_for(5)
    make_project(office, at=PLAIN if sites == 4 else SITE)


def test_with_two_sites_either_confirms_so_a_restore_needs_both(make_office):
    office, made = make_office(sites=2), []
    repair = lose_while_apart(
        office, by_restore, [SITE], [OTHER], lambda: made.append(make_project(office, at=OTHER))
    )
    with pytest.raises(OutcomeUnknown, match=f"no answer from {OTHER}"):
        office.run(repair)
    bring_back(office, OTHER)
    assert holders_of(office, *made) == set(office.fleet.groups)


def test_another_region_confirms_while_the_regions_own_sites_are_down(make_office):
    office, made = make_office(sites=8, regions=2, hosts=1), []
    housing = office.fleet.groups[REGION].housing

    def changes():
        made.append(make_project(office, at="site-008"))

    office.run(lose_while_apart(office, by_restore, housing, ["site-008"], changes))
    bring_back(office, "site-008")
    assert holders_of(office, *made) == set(office.fleet.groups)


@pytest.mark.parametrize("first_holder", ["given up", "restored"])
@pytest.mark.usefixtures("no_gate")
def test_the_second_holder_is_awaited_if_the_first_cannot_speak(make_office, first_holder):
    office, made = make_office(sites=5, hosts=1), []
    lose_site, behind = by_restore(office, SITE), office.fleet.sites[2:]
    repair = lose_while_apart(
        office, by_restore, behind, [OTHER], lambda: made.append(make_project(office))
    )
    if first_holder == "restored":
        office.run(lose_site())
    word = Word(given_up=(SITE,) if first_holder == "given up" else ())
    with pytest.raises(OutcomeUnknown, match=f"no answer from {OTHER}"):
        office.run(repair, word=word)
    bring_back(office, OTHER)
    assert holders_of(office, *made) == set(office.fleet.groups)


@pytest.mark.parametrize("first_holder", ["silent", "restored"])
def test_the_last_trustee_with_a_change_is_awaited(make_office, first_holder):
    office, made = make_office(sites=5, hosts=1), []
    lose_site, behind = by_restore(office, SITE), office.fleet.sites[3:]
    repair = lose_while_apart(
        office, by_restore, behind, [OTHER, THIRD], lambda: made.append(make_project(office))
    )
    office.run(lose_site()) if first_holder == "restored" else office.stop(SITE)
    with pytest.raises(OutcomeUnknown, match=f"no answer from .*{OTHER}"):
        office.run(repair)
    make_project(office, at=behind[0], status=503)
    bring_back(office, OTHER, THIRD, *[SITE] * (first_holder == "silent"))
    assert holders_of(office, *made) == set(office.fleet.groups)


def test_a_restore_needs_no_site_but_its_trustees(make_office):
    office = make_office(sites=9, hosts=1)
    others = sorted({*office.fleet.sites} - {*store_of(office).get(Trustees, REGION).sites})
    entry, made = office.fleet.sites[5], []
    repair = lose_while_apart(
        office, by_restore, [], others, lambda: made.append(make_project(office, at=entry))
    )
    assert {*HOUSING} < {*office.run(repair).unheard} == {*others}
    bring_back(office, *others)
    assert holders_of(office, *made) == set(office.fleet.groups)


@pytest.mark.parametrize("sites", [3, 5, 7])
def test_after_a_power_cut_of_the_whole_fleet_a_dead_site_stops_no_change(make_office, sites):
    office = make_office(sites=sites, hosts=1)
    fleet, leaver = office.fleet, office.fleet.new_tenant("leaver")
    dead = store_of(office).get(Trustees, REGION).sites[-1]
    for node in (node for group in fleet.groups for node in fleet.nodes(group)):
        node.power_off()
    bring_back(office, *(group for group in fleet.groups if group != dead))
    fleet.admin.delete(f"{USERS}/{leaver.user_id}").expect(204)
    office.world.run_for(5)
    leaver.at(OTHER).get(FLAVORS).expect(401)


def test_a_change_of_the_map_overtakes_those_that_wait_for_a_dead_trustee(make_office):
    office = make_office(sites=6, hosts=1)
    first, *others = office.fleet.sites[3:]
    office.stop(first, *others)
    name = make_project(office, status=504)
    office.run(removal.retire, first)
    office.world.run_for(5)
    assert office.fleet.leader(SITE).program.homes.topology.group(first).retired
    assert not store_of(office, SITE).query(Project).where(name=name).first()
    for site in others:
        office.run(removal.retire, site)
    office.world.run_for(10)
    assert store_of(office, SITE).query(Project).where(name=name).first()


def test_the_sites_where_its_nodes_stood_before_a_move_still_count(make_office):
    office = make_office(sites=5, hosts=1)
    behind, region = office.fleet.sites[2:], office.crew.group(REGION)
    moved = [
        replace(member, site=site) for member, site in zip(region.members, behind, strict=True)
    ]
    assert office.crew.save(replace(region, members=tuple(moved))).former_housings == (HOUSING,)
    topology = office.crew.operator.topology
    assert could_hide_a_change(topology, topology.group(REGION), behind) == {SITE, OTHER}
    assert could_hide_a_change(topology, topology.group(REGION), [*behind, SITE]) == set()


@pytest.mark.usefixtures("no_gate")
def test_a_region_that_was_lost_before_its_upgrade_had_ended_waits_for_every_site(
    make_office, monkeypatch
):
    monkeypatch.setattr(ticks.Ticker, "_run", lambda *_: asyncio.Event().wait())
    office = make_office(sites=4)
    lose = by_restore(office, REGION)
    office.stop(PLAIN)
    repair = lose()
    with pytest.raises(OutcomeUnknown, match=f"no answer from {PLAIN}"):
        office.run(repair)
    office.start(PLAIN)
    assert office.run(repair).unheard == []


@pytest.mark.usefixtures("no_gate")
def test_a_site_can_be_retired_while_its_region_awaits_it(make_office, monkeypatch):
    monkeypatch.setattr(ticks.Ticker, "_run", lambda *_: asyncio.Event().wait())
    office = make_office(sites=4)
    lose = by_restore(office, REGION)
    office.stop(PLAIN)
    with pytest.raises(OutcomeUnknown, match=f"no answer from {PLAIN}"):
        office.run(lose())
    with pytest.raises(OutcomeUnknown, match="Run `skerry fleet publish`"):
        office.run(removal.retire, PLAIN)
    office.world.run_for(15)
    office.run(lambda crew: crew.publish())
    office.fleet.admin.post(PROJECTS, {"project": {"name": "new"}}).expect(201)


def test_a_region_does_not_serve_with_a_restore_that_the_last_release_left_open(make_office):
    office = make_office()
    gaps = (Gap((SITE,)),)
    origin = office.fleet.groups[REGION].number
    write_at(office, REGION, lambda tx: tx.put(Gaps(origin=origin, sequence=1, gaps=gaps)))
    office.stop(REGION), office.start(REGION)
    office.world.run_for(20)
    office.fleet.admin.post(PROJECTS, {"project": {"name": "new"}}).expect(503)
    assert "take-back" in str(office.run(lambda crew: crew.statuses(REGION)))


@pytest.mark.parametrize("are_lost", [False, True])
def test_the_operator_sees_one_list_of_who_is_awaited(make_office, monkeypatch, are_lost):
    if are_lost:
        monkeypatch.setattr("skerry.recovery.deposits.taking_back.fullest_copy", lambda _: None)
    office = make_office(sites=4)
    lose = by_restore(office, REGION)
    office.stop(PLAIN, SITE, OTHER)
    office.begin(lose())
    office.world.run_for(20)
    waits = {wait.resource: wait.holders for wait in awaited(store_of(office))}
    assert waits["directory's changes"] == waits["deposits"] == (SITE, OTHER, PLAIN)
    bring_back(office, SITE, OTHER)
    waits = {wait.resource: wait.holders for wait in awaited(store_of(office))}
    resources = ["networks and aggregates", *["deposits"] * are_lost]
    assert waits == dict.fromkeys(resources, (PLAIN,))
    bring_back(office, PLAIN)
    assert awaited(store_of(office)) == []
