"""A restore and an accepted loss undo nothing that another group holds, and can be finished."""

import asyncio
from functools import partial

import pytest

from simulation.fleet import Layout
from simulation.fleet.client import COMPUTE
from simulation.fleet.fleet import PASSWORD
from skerry.compute.orders import HostSpec
from skerry.directory import log
from skerry.directory.membership import Memberships
from skerry.directory.placement import home_of
from skerry.directory.taking_back import Word
from skerry.mapper import replace
from skerry.models.directory import Project
from skerry.monitoring.doctor import diagnose
from skerry.net.topology import Topology
from skerry.node.care.orders import CheckUpload, Hold, Upload
from skerry.operator.install.inventory import Machine
from skerry.operator.repair import backups, going_back, removal
from skerry.runtime.errors import Conflict, Invalid, OutcomeUnknown
from skerry.store.interface import Status
from tests.compute.sites import Site
from tests.operations.simulated import by_restore, either_way
from tests.quota.test_repair import give_up_sites, restore

REGION, SITE = "region-01", "site-001"
# In a fleet of four sites, no region's node stands there.
PLAIN = "site-004"
HOUSING = ("site-001", "site-002", "site-003")
PROJECTS, USERS = "/identity/v3/projects", "/identity/v3/users"


def make_project(office, at=SITE, region=REGION, status=201):
    topology = office.fleet.operator.program.topology
    names = (f"made-{number}" for number in range(40))
    name = next(name for name in names if home_of(topology, name).name == region)
    office.fleet.admin.at(at).post(PROJECTS, {"project": {"name": name}}).expect(status)
    office.world.run_for(5)
    return name


def holders_of(office, name):
    office.world.run_for(15)
    stores = {
        group: office.fleet.leader(group).program.homes.local for group in office.fleet.groups
    }
    return {group for group, store in stores.items() if store.query(Project).where(name=name).all()}


def is_restoring(office):
    return log.is_restoring(office.fleet.leader(REGION).program.homes.local)


def interrupt(office, repair, monkeypatch):
    """The command dies once the group has gone back, and before its last step."""

    async def die(*_):
        raise OutcomeUnknown("interrupted")

    with monkeypatch.context() as patch, pytest.raises(OutcomeUnknown, match="interrupted"):
        patch.setattr(going_back, "finish", die)
        office.run(repair)


@either_way
@pytest.mark.parametrize("batch", [1, 500])
def test_the_only_region_takes_its_changes_back_from_the_sites(
    make_office, prepare, batch, monkeypatch
):
    office = make_office()
    fleet, admin = office.fleet, office.fleet.admin
    gone, changed, out = (fleet.new_tenant(name, cores=8) for name in ("gone", "changed", "out"))
    lose = prepare(office, REGION)
    admin.delete(f"{USERS}/{gone.user_id}").expect(204)
    admin.request("PATCH", f"{USERS}/{changed.user_id}", {"user": {"password": "new"}}).expect(200)
    out.delete("/identity/v3/auth/tokens", {"X-Subject-Token": out.token}).expect(204)
    admin.set_limits(out.project_id, cores=2).expect(200)
    made = make_project(office)
    monkeypatch.setattr(log, "MAX_BATCH_ENTRIES", batch)
    assert office.run(lose()).unheard == []

    assert holders_of(office, made) == set(fleet.groups)
    admin.post(PROJECTS, {"project": {"name": made}}).expect(409)
    for site in fleet.sites:
        for tenant in (gone, changed, out):
            tenant.at(site).get(f"{COMPUTE}/flavors").expect(401)
    fleet.anonymous.try_login("gone", PASSWORD, "gone").expect(401)
    fleet.anonymous.try_login("changed", PASSWORD, "changed").expect(401)
    fleet.anonymous.login("changed", "new", "changed")
    quota_set = admin.get(f"{COMPUTE}/os-quota-sets/{out.project_id}").expect(200).json["quota_set"]
    assert quota_set["cores"] == 2


@either_way
@pytest.mark.usefixtures("no_gate")
def test_the_operator_can_undo_what_only_sites_hold(make_office, prepare):
    office = make_office()
    lose = prepare(office, REGION)
    made = make_project(office)
    office.run(lose(), word=Word(given_up=HOUSING))
    assert holders_of(office, made) == set()


@either_way
def test_it_goes_on_without_one_cut_site_and_names_it(make_office, prepare):
    office = make_office(sites=4)
    lose = prepare(office, REGION)
    made = make_project(office)
    office.fleet.cut(PLAIN)
    assert office.run(lose()).unheard == [PLAIN]
    office.fleet.heal()
    assert holders_of(office, made) == set(office.fleet.groups)


def test_it_waits_while_most_sites_are_silent(make_office):
    office = make_office()
    lose = by_restore(office, REGION)
    office.stop(SITE)
    made = make_project(office, at="site-002")
    office.stop("site-002", "site-003")
    repair = lose()
    office.start(SITE)
    with pytest.raises(OutcomeUnknown, match="no answer from site-002, site-003"):
        office.run(repair)
    office.start("site-002", "site-003")
    office.run(repair)
    assert holders_of(office, made) == set(office.fleet.groups)


@pytest.mark.parametrize("is_trusted", [True, False])
@pytest.mark.usefixtures("no_gate")
def test_the_word_of_a_site_with_no_regions_node_is_for_the_operator_to_take(
    make_office, is_trusted
):
    office = make_office(sites=4)
    lose = by_restore(office, REGION)
    office.stop(*HOUSING)
    made = make_project(office, at=PLAIN, status=504)
    repair = lose()
    office.start(*HOUSING)
    with pytest.raises(OutcomeUnknown, match=f"Only {PLAIN} .* --trust"):
        office.run(repair)
    office.run(repair, word=Word(trusted=(PLAIN,)) if is_trusted else Word(given_up=(PLAIN,)))
    assert holders_of(office, made) == (set(office.fleet.groups) if is_trusted else set())


@either_way
@pytest.mark.parametrize("returns", [True, False])
@pytest.mark.usefixtures("no_gate")
def test_it_waits_for_every_region_until_the_operator_gives_one_up(make_office, prepare, returns):
    office = make_office(regions=3)
    fleet, silent = office.fleet, "region-03"
    lose = prepare(office, REGION)
    office.stop("region-02", "site-002", "site-003")
    name = make_project(office)
    office.stop(silent)
    repair = partial(lose(), word=Word(given_up=HOUSING))
    office.start("region-02", "site-002", "site-003")
    with pytest.raises(OutcomeUnknown, match=f"no answer from {silent}.* --give-up"):
        office.run(repair)
    office.world.run_for(60)
    assert is_restoring(office)
    troubles = fleet.operator.run(
        diagnose(fleet.operator.program, [fleet.groups[REGION]]), 60
    ).troubles
    assert [t.subject for t in troubles if t.kind == "restoring" and silent in t.message] == [
        REGION
    ]

    if not returns:
        assert silent in office.run(repair, word=Word(given_up=(silent,))).unheard
    office.start(silent)
    assert holders_of(office, name) == (set(fleet.groups) if returns else set())


def test_two_regions_that_are_restored_at_once_do_not_wait_for_each_other(make_office):
    office = make_office(sites=4, regions=2)
    losses = [by_restore(office, region) for region in office.fleet.regions]
    made = [make_project(office, region=region) for region in office.fleet.regions]
    pending = [office.begin(repair) for repair in [lose() for lose in losses]]
    office.world.run_for(30)
    assert [each.result().unheard for each in pending] == [[], []]
    assert [holders_of(office, name) for name in made] == [set(office.fleet.groups)] * 2


@either_way
def test_no_copy_hears_of_a_revoked_node_as_a_member_though_the_command_dies(
    make_office, prepare, monkeypatch
):
    office, stolen = make_office(), "site-002/node-3"
    lose = prepare(office, REGION)

    async def revoke(crew):
        crew.save(crew.group("site-002").revoking(stolen))
        await crew.publish()

    office.run(revoke)
    interrupt(office, partial(lose(), word=Word(given_up=HOUSING)), monkeypatch)
    office.world.run_for(15)
    assert not is_restoring(office)
    for group in (REGION, SITE):
        recorded = office.run(lambda crew: Memberships(crew.operator.homes).everything(group))  # noqa: B023
        assert [dict(g.revoked).keys() for g in recorded if g.revoked] == [{stolen}]


@pytest.mark.parametrize("group", [SITE, REGION])
def test_an_interrupted_restore_that_is_run_again_keeps_what_was_done_since(
    make_office, group, monkeypatch
):
    office = make_office()
    tenant, file = office.fleet.tenant, office.back_up(group)
    repair = partial(backups.restore, name=group, file=file, even_if_serving=True)
    interrupt(office, repair, monkeypatch)
    office.world.run_for(20)
    server = tenant.boot(1, SITE)
    restored_at = office.fleet.leader(group).program.homes.local.restored_at

    assert office.run(repair).was_resumed
    assert office.fleet.leader(group).program.homes.local.restored_at == restored_at
    tenant.show(server).expect(200)
    assert not office.run(repair).was_resumed
    assert office.fleet.leader(group).program.homes.local.restored_at > restored_at


def test_an_interrupted_restore_begins_again_if_the_disks_are_lost_again(make_office, monkeypatch):
    office = make_office()
    lose = by_restore(office, SITE)
    interrupt(office, lose(), monkeypatch)
    assert not office.run(lose()).was_resumed


def test_a_later_restore_is_later_although_the_clocks_have_gone_back(make_office):
    office, revisions = make_office(), []
    lose = by_restore(office, SITE)
    for skew_s in (3600, 0):
        for node in office.fleet.nodes(SITE):
            node.wall_skew_s = skew_s
        office.run(lose())
        revisions.append(office.fleet.leader(SITE).program.homes.local.restored_at)
    assert revisions[0] < revisions[1]


@either_way
@pytest.mark.parametrize("since", ["", "revoked", "revoked and rotated"])
def test_a_site_waits_for_a_host_that_enrolled_in_the_lost_time(make_office, prepare, since):
    office = make_office()
    lose = prepare(office, SITE)
    host = HostSpec("newer", 8, 8192, 100)
    office.desk.enrolled(machine := Machine("newer", "agent", SITE, hosts=(host,)))
    if "revoked" in since:
        office.run(lambda crew: removal.revoke(crew, [machine]))
    if "rotated" in since:
        # As a rotation leaves it. Simulated nodes keep their certificates of generation 0.
        office.crew.save(replace(office.crew.group(SITE), revoked=(), valid_from=-1))
    office.run(lose())
    office.world.run_for(15)
    # Only an admin is told which host it is.
    assert "newer" not in office.fleet.tenant.launch(1, SITE).expect(503).body.decode()
    assert "newer" in office.fleet.admin.launch(1, SITE).expect(503).body.decode()


@either_way
def test_a_region_counts_a_site_that_was_added_in_the_lost_time(make_office, prepare, monkeypatch):
    office = make_office()
    fleet, tenant = office.fleet, office.fleet.new_tenant("spender", cores=4)
    lose = prepare(office, REGION)
    (added,) = (g for g in Layout(sites=4).groups() if g.name == PLAIN)
    fleet.add_group(office.crew.save(added))
    office.run(lambda crew: crew.publish())
    for process in (*fleet.nodes(PLAIN), fleet.agent(PLAIN)):
        process.start()
    fleet.wait_until_serving()
    for _ in range(4):
        tenant.at(PLAIN).boot(1, PLAIN)
    map_file = [group for group in fleet.groups.values() if group.name != PLAIN]
    monkeypatch.setattr(fleet, "_topology", lambda: Topology(map_file))
    repair = lose()
    office.run(repair, word=Word(given_up=(*HOUSING, PLAIN)))
    office.world.run_for(15)
    tenant.launch(1, SITE).expect(403)


@pytest.mark.parametrize(
    ("group", "word"),
    [
        (SITE, Word(given_up=(REGION,))),
        (REGION, Word(given_up=(REGION,))),
        (REGION, Word(trusted=(REGION,))),
    ],
)
def test_a_word_that_makes_no_sense_is_refused(make_office, group, word):
    office = make_office()
    with pytest.raises(Invalid):
        office.run(backups.restore, group, office.back_up(group), even_if_serving=True, word=word)
    assert not office.fleet.leader(group).program.homes.local.restored_at


@pytest.mark.parametrize("before", [CheckUpload, Hold])
def test_a_group_that_serves_again_before_it_is_stopped_is_not_restored(
    make_office, before, monkeypatch
):
    office = make_office()
    fleet, file, order = office.fleet, office.back_up(SITE), office.crew.order
    _, *others = fleet.nodes(SITE)
    for node in others:
        node.kill()
    office.world.run_for(5)
    waiting, going_on = [], []

    async def slowly(machine, wanted):
        if isinstance(wanted, Upload | before):
            waiting.append(wanted)
            while not going_on and (isinstance(wanted, before) or not others[0].running):
                await asyncio.sleep(0.1)
        return await order(machine, wanted)

    monkeypatch.setattr(office.crew, "order", slowly)
    if before is Hold:
        # As if it were cut again for the second look.
        monkeypatch.setattr(Status, "can_serve", False)
    restoring = office.begin(backups.restore, SITE, file, even_if_serving=False)
    office.world.run_until(lambda: waiting)
    office.start(SITE)
    office.world.run_until(lambda: isinstance(waiting[-1], before))
    office.world.run_for(5)
    server = fleet.tenant.boot(1, SITE)
    going_on.append(True)
    with pytest.raises(Conflict, match="is serving"):
        restoring.result()
    office.world.run_for(10)
    fleet.tenant.show(server).expect(200)
    assert not list(office.desk.register.path.rglob("backup.*"))


def test_publishing_mends_a_map_that_a_region_lost_with_no_briefing(make_office):
    office = make_office()
    assert len(office.run(going_back.publish_with_losses)) == len(office.fleet.groups)
    file = office.back_up(REGION)
    office.crew.save(office.crew.group(SITE).revoking("stolen"))
    office.run(going_back.publish_with_losses)
    give_up_sites(office.fleet)
    restore(office.fleet, REGION, file)
    (published,) = office.run(going_back.publish_with_losses)
    assert "stolen" in dict(published.revoked)
    assert office.run(going_back.publish_with_losses) == []


@pytest.mark.usefixtures("no_gate")
def test_it_waits_for_the_sites_that_hear_of_a_change_first(make_office):
    office = make_office(sites=6, hosts=1)
    lose = by_restore(office, REGION)
    office.fleet.cut(*office.fleet.sites[3:])
    make_project(office)
    office.stop(*HOUSING)
    repair = lose()
    office.fleet.heal()
    with pytest.raises(OutcomeUnknown, match="no answer from site-001, site-002, site-003"):
        office.run(repair)


@either_way
def test_a_region_that_went_back_hears_again_of_networks_and_aggregates(make_office, prepare):
    office = make_office()
    fleet, aggregates = office.fleet, f"{COMPUTE}/os-aggregates"
    lose = prepare(office, REGION)
    Site(fleet, "site-002").configure(network="192.0.2.0/24")
    fleet.admin.at("site-002").post(aggregates, {"aggregate": {"name": "ssd"}}).expect(200)
    office.world.run_for(3)
    office.run(lose())
    office.world.run_for(10)
    office.stop("site-002")
    subnets = fleet.admin.get("/network/v2.0/subnets").expect(200).json["subnets"]
    assert [each["cidr"] for each in subnets if each["name"] == "site-002"] == ["192.0.2.0/24"]
    assert [each["name"] for each in fleet.admin.get(aggregates).json["aggregates"]] == ["ssd"]


def test_a_region_that_was_added_later_hears_again_of_its_sites(make_office, monkeypatch):
    added, site, groups = "region-02", "site-005", Layout.groups
    monkeypatch.setattr(
        Layout,
        "groups",
        lambda layout: [replace(each, founding=each.name == REGION) for each in groups(layout)],
    )
    office = make_office(sites=6, regions=2, hosts=1)
    fleet, aggregates = office.fleet, f"{COMPUTE}/os-aggregates"
    lose = by_restore(office, added)
    Site(fleet, site).configure(network="192.0.2.0/24")
    fleet.admin.at(site).post(aggregates, {"aggregate": {"name": "ssd"}}).expect(200)
    office.world.run_for(3)
    office.run(lose())
    office.world.run_for(10)
    office.stop(site)
    subnets = fleet.admin.get("/network/v2.0/subnets").expect(200).json["subnets"]
    assert [each["cidr"] for each in subnets if each["name"] == site] == ["192.0.2.0/24"]
    assert [each["name"] for each in fleet.admin.get(aggregates).json["aggregates"]] == ["ssd"]
