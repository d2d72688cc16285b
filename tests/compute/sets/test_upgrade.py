"""A group that the last release led gets the sets, room and networks that it passed over."""

import asyncio
from functools import partial

import pytest
from msgspec import msgpack

from simulation.fleet.sets import SETS, begin_new_set
from skerry.directory import log, new_kinds, rereading, sweeping, taking_back, trimming
from skerry.directory.giving_back import CopyAsLog
from skerry.directory.placement import home_of
from skerry.mapper import replace
from skerry.models.directory import LogEntry, LogPosition
from skerry.models.kept_room import RoomReserve
from skerry.net.rpc import regions
from tests.compute.sets.owner import OwnedSet
from tests.compute.test_kept_room import others_take, reserve, url_of
from tests.directory.conftest import wide  # noqa: F401
from tests.directory.test_passed_over import passing_over, upgrade
from tests.operations.conftest import make_office  # noqa: F401
from tests.operations.simulated import by_restore
from tests.operations.test_going_back import HOUSING, REGION, SITE, make_project

GROUPS = "/network/v2.0/security-groups"
ROOM = {"reserve": {"instances": 1, "cores": 1, "ram": 4096, "room": {"c1": 1}}}


@pytest.fixture
def old_leader(monkeypatch):
    return lambda fleet, *groups: passing_over(fleet, monkeypatch, *groups, kinds=rereading.KINDS)


def test_a_late_site_makes_grows_and_deletes_its_sets(fleet, old_leader, monkeypatch):
    late, make = "site-003", partial(OwnedSet, fleet.tenant, per_site=1)
    same, grown, deleted = (make(name=name).whole() for name in "abc")
    kept = same.ids(late) | grown.ids(late)
    with old_leader(fleet, late):
        new = make(name="new")
        grown.change(per_site=2)
        fleet.tenant.delete(deleted.url).expect(204)
    monkeypatch.setattr(log, "MAX_BATCH_ENTRIES", 2)
    upgrade(fleet, late)
    assert [len(each.active(late)) for each in (same, grown, deleted, new)] == [1, 2, 0, 1]
    assert kept < same.ids(late) | grown.ids(late)


@pytest.mark.parametrize("is_trimmed", [False, True])
def test_a_late_site_frees_the_room_of_a_reserve_that_ended(
    make_site, old_leader, monkeypatch, is_trimmed
):
    monkeypatch.setattr(trimming, "ROUND_S", 10 if is_trimmed else 900)
    site = make_site(sites=2)
    reserve(site, c16=1)
    with old_leader(site.fleet, site.name):
        site.admin.at("site-002").delete(url_of(site)).expect(204)
    site.world.run_for(25)
    region = site.fleet.leader(site.fleet.regions[0]).program.homes.local
    assert (region.query(LogEntry).where(kind=RoomReserve.schema.name).all() == []) == is_trimmed
    upgrade(site.fleet, site.name)
    assert others_take(site) == 32


@pytest.mark.parametrize("kind", ["site", "region"])
def test_a_late_group_ends_with_the_records_of_their_home(wide, old_leader, kind):  # noqa: F811
    def records(group):
        local = wide.leader(group).program.homes.local
        return {(k.schema.name, log.key_of(r), r.sequence) for k in kinds for r in local.query(k)}

    tenant, kinds = wide.tenant, rereading.KINDS
    home = home_of(wide.operator.program.topology, tenant.project_id).name
    late = "site-004" if kind == "site" else min(set(wide.regions) - {home})
    with old_leader(wide, late):
        OwnedSet(tenant, per_site=0)
        wide.admin.put(f"/fleet/v1/quotas/{tenant.project_id}/reserves/site-001", ROOM).expect(200)
        tenant.post(GROUPS, {"security_group": {"name": "a"}}).expect(201)
    assert not records(late)
    upgrade(wide, late)
    assert records(late) == records(home) and len(records(home)) == 3


@pytest.mark.parametrize("late", ["site-001", "site-002", "site-003"])
def test_a_restored_region_takes_its_sets_from_a_site_that_has_them(make_office, old_leader, late):  # noqa: F811
    office = make_office()
    lose = by_restore(office, "region-01")
    with old_leader(office.fleet, late):
        web = OwnedSet(office.fleet.tenant)
    office.run(lose())
    office.world.run_for(10)
    web.change(per_site=1)


@pytest.mark.parametrize("is_in_backup", [True, False])
def test_a_late_site_alone_confirms_no_set_until_it_has_it(make_office, old_leader, is_in_backup):  # noqa: F811
    office = make_office(sites=1)
    fleet, lose = office.fleet, by_restore(office, REGION)
    with old_leader(fleet, "site-001"):
        begin_new_set(fleet.tenant).result().expect(504)
        begin_new_set(fleet.tenant).result().expect(503)
        lose = by_restore(office, REGION) if is_in_backup else lose
        make_project(office, status=504)
    if not is_in_backup:
        upgrade(fleet, "site-001")
        begin_new_set(fleet.tenant).result().expect(409)
    office.run(lose())
    office.world.run_for(10)
    assert len(fleet.tenant.get(SETS).expect(200).json["server_sets"]) == 1


@pytest.mark.parametrize("others", ["whole", "late afterwards"])
@pytest.mark.parametrize("batch_entries", [2, log.MAX_BATCH_ENTRIES])
def test_a_restore_keeps_what_the_furthest_site_passed_over(
    make_office,  # noqa: F811
    old_leader,
    monkeypatch,
    others,
    batch_entries,
):
    office = make_office()
    fleet, (late, *rest) = office.fleet, HOUSING
    tenant, admin = fleet.tenant.at(rest[0]), fleet.admin.at(rest[0])
    ended, kept = (f"/fleet/v1/quotas/{tenant.project_id}/reserves/{site}" for site in rest)
    admin.put(ended, ROOM).expect(200)
    grown, lose = OwnedSet(tenant, name="grown", per_site=1), by_restore(office, REGION)
    with old_leader(fleet, late):
        new = OwnedSet(tenant, name="new", per_site=1)
        grown.change(per_site=2)
        admin.delete(ended).expect(204)
        admin.put(kept, ROOM).expect(200)
        group = tenant.post(GROUPS, {"security_group": {"name": "a"}}).expect(201).json
    with old_leader(fleet, late, *(rest if others != "whole" else ())):
        fleet.new_tenant("at every site")
    for site in rest:
        for node in fleet.nodes(site):
            node.kill()
    make_project(office, at=late, status=504)
    repair = lose()
    for site in rest:
        for node in fleet.nodes(site):
            node.start()
    monkeypatch.setattr(log, "MAX_BATCH_ENTRIES", batch_entries)
    office.run(repair)
    office.world.run_for(10)
    assert [each.show()["per_site"] for each in (new, grown)] == [1, 2]
    assert [r.site for r in fleet.leader(REGION).program.homes.local.query(RoomReserve)] == rest[1:]
    assert tenant.get(f"{GROUPS}/{group['security_group']['id']}").expect(200).json == group


@pytest.mark.parametrize("has_mark", [True, False])
def test_a_restore_while_every_site_is_catching_up_loses_nothing(make_office, old_leader, has_mark):  # noqa: F811
    """Data from before the mark shows no deletion, as a site may have passed that record over."""

    def unmark(tx):
        tx.put(tx.query(LogPosition).first(), whole_at=(0, 0, 0))

    office = make_office()
    fleet, room = office.fleet, f"/fleet/v1/quotas/{office.fleet.tenant.project_id}/reserves/{SITE}"
    fleet.admin.put(room, ROOM).expect(200)
    deleted, lose = OwnedSet(fleet.tenant, name="deleted"), by_restore(office, REGION)
    fleet.tenant.delete(deleted.url).expect(204)
    fleet.admin.delete(room).expect(204)
    with old_leader(fleet, SITE):
        new = OwnedSet(fleet.tenant, name="new", per_site=1)
    with old_leader(fleet, *fleet.sites):
        make_project(office)
    repair = lose()
    for site in fleet.sites:
        if not has_mark:
            fleet.leader(site).call(fleet.leader(site).program.homes.write_now, unmark)
        upgrade(fleet, site)
    office.run(repair)
    office.world.run_for(40)
    fleet.tenant.get(deleted.url).expect(404)
    assert [len(new.active(site)) for site in fleet.sites] == [1] * len(fleet.sites)
    kept = fleet.leader(REGION).program.homes.local.query(RoomReserve).count()
    assert kept == (0 if has_mark else 1)


def answer_as_the_last_release(node):
    """It lacks the newer procedures, and speaks as if the kinds that it knows were all."""
    homes, unknown = node.program.homes, {kind.schema.name for kind in new_kinds.KINDS}

    def read_copy(reader, cursors):
        origin, after = cursors[0].origin, cursors[0].sequence
        held = log.position(reader, origin)
        span = replace(sweeping.everything(), kinds=list(log.KINDS.keys() - unknown))
        records = sorted(sweeping.records_in(reader, span), key=lambda each: each.sequence)
        entries = [
            LogEntry(
                kind=each.schema.name,
                key=msgpack.encode(log.key_of(each)),
                origin=origin,
                sequence=each.sequence,
                body=reader.row(type(each), *log.key_of(each)),
            )
            for each in records
            if each.sequence > after
        ]
        survivors = list(map(sweeping._tag_of, records))
        return [log.LogBatch(origin, after, entries, held.settled, held.settled, survivors)]

    reads, known = homes._store._reads, ("directory.position", "directory.take_early")
    for name in [name for name in reads if name.startswith("directory.") and name not in known]:
        del reads[name]
    homes.serve_read(taking_back._TAKE_BACK, read_copy, regions)


@pytest.mark.parametrize("is_led_by_it", [False, True])
def test_a_restore_reads_no_copy_through_a_node_of_the_last_release(
    make_office,  # noqa: F811
    old_leader,
    monkeypatch,
    is_led_by_it,
):
    """An upgraded node is slow to put a large copy in order, so another node is asked too."""

    async def sort_slowly(*arguments):
        await asyncio.sleep(1.5)
        return await sort(*arguments)

    office, sort = make_office(), CopyAsLog._sort
    fleet, older = office.fleet, OwnedSet(office.fleet.tenant, name="older", per_site=1)
    lose, newer = by_restore(office, REGION), OwnedSet(fleet.tenant, name="newer", per_site=1)
    with old_leader(fleet, *fleet.sites * is_led_by_it):
        make_project(office)
    monkeypatch.setattr(CopyAsLog, "_sort", sort_slowly)
    for site in fleet.sites:
        for node in fleet.nodes(site)[1:]:
            answer_as_the_last_release(node)
    office.run(lose())
    office.world.run_for(10)
    assert [each.show()["per_site"] for each in (older, newer)] == [1, 1]
