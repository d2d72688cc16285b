"""A group that 0.6.0 led gets the sets, room and networks that it passed over."""

from functools import partial

import pytest

from skerry.directory import log, trimming
from skerry.directory.placement import home_of
from skerry.models.directory import LogEntry
from skerry.models.kept_room import RoomReserve
from skerry.models.plans import NetworkNames
from skerry.models.server_sets import ServerSet
from tests.compute.sets.owner import OwnedSet
from tests.compute.test_kept_room import others_take, reserve, url_of
from tests.directory.conftest import wide  # noqa: F401
from tests.directory.test_passed_over import passing_over, upgrade
from tests.operations.conftest import make_office  # noqa: F401
from tests.operations.simulated import by_restore

KINDS = (NetworkNames, RoomReserve, ServerSet)
GROUPS = "/network/v2.0/security-groups"
ROOM = {"reserve": {"instances": 1, "cores": 1, "ram": 4096, "room": {"c1": 1}}}


@pytest.fixture
def old_leader(monkeypatch):
    return lambda fleet, *groups: passing_over(fleet, monkeypatch, *groups, kinds=KINDS)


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

    tenant, kinds = wide.tenant, KINDS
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
def test_a_restored_region_has_the_sets_that_a_site_passed_over(make_office, old_leader, late):  # noqa: F811
    office = make_office()
    lose = by_restore(office, "region-01")
    with old_leader(office.fleet, late):
        web = OwnedSet(office.fleet.tenant)
    office.run(lose())
    office.world.run_for(10)
    web.change(per_site=1)
