"""Regions forget deletions, and a group that missed some still drops those records."""

import asyncio

import pytest

from benchmarks import large_directory as large
from simulation.fleet.client import COMPUTE
from simulation.fleet.fleet import PASSWORD
from skerry.directory import log, sweeping, trimming
from skerry.models.directory import Flavor, Grant, LogEntry, Project, User
from tests.directory.test_copies import V3, create_project, name_homed_in
from tests.directory.test_restore import back_up_then_change_then_restore, everywhere

ROUND_S = 10.0


@pytest.fixture(autouse=True)
def short_rounds(monkeypatch):
    monkeypatch.setattr(trimming, "ROUND_S", ROUND_S)
    monkeypatch.setattr(log, "MAX_BATCH_ENTRIES", 3)


@pytest.fixture(params=[2, sweeping.PAGE_RECORDS], ids=["in pages", "at once"])
def any_pages(request, monkeypatch):
    monkeypatch.setattr(sweeping, "PAGE_RECORDS", request.param)
    monkeypatch.setattr(sweeping, "PAGES_A_POLL", 2)


def local(fleet, group):
    return fleet.leader(group).program.homes.local


def deletions(fleet, region):
    return local(fleet, region).query(LogEntry).keep(lambda entry: entry.body is None).count()


def copies(fleet, kind):
    held = (local(fleet, group).query(kind) for group in fleet.groups)
    return {frozenset((log.key_of(row), row.sequence) for row in rows) for rows in held}


def test_regions_forget_deletions_while_a_site_is_cut(wide):
    wide.cut("site-004")
    for region in wide.regions * 4:
        project_id = create_project(wide.admin, name_homed_in(wide, region))
        wide.admin.delete(f"{V3}/projects/{project_id}").expect(204)
    wide.world.run_for(2)
    assert min(deletions(wide, region) for region in wide.regions) > 0
    wide.world.run_for(2 * ROUND_S + 2)
    assert [deletions(wide, region) for region in wide.regions] == [0, 0]


@pytest.mark.parametrize("away", [slice(3, 4), slice(4, 8)], ids=["a site", "a region"])
def test_a_group_that_missed_trimmed_deletions_drops_those_records_and_no_other(
    wide, away, any_pages
):
    admin, sites = wide.admin, wide.sites[away]
    names = [name_homed_in(wide, "region-01", stem) for stem in "abcdefghi"]
    gone, kept = wide.new_tenant(names[0]), wide.new_tenant(names[1])
    (user,) = admin.get(f"{V3}/users?name={names[0]}").json["users"]
    abroad = create_project(admin, name_homed_in(wide, "region-02"))
    admin.put(f"{V3}/projects/{abroad}/users/{user['id']}/roles/member").expect(204)
    wide.world.run_for(5)
    gone.at(sites[-1]).get(f"{COMPUTE}/flavors").expect(200)

    wide.cut(*sites)
    admin.delete(f"{V3}/users/{user['id']}").expect(204)
    for name in names[2:]:
        create_project(admin, name)
    admin.request("PATCH", f"{V3}/projects/{kept.project_id}", {"project": {"description": "new"}})
    wide.world.run_for(2 * ROUND_S + 2)
    assert deletions(wide, "region-01") == 0
    assert local(wide, sites[-1]).get(User, user["id"])

    wide.heal()
    for _ in range(100):
        wide.world.run_for(0.3)
        assert local(wide, sites[-1]).get(Project, kept.project_id)
    gone.at(sites[-1]).get(f"{COMPUTE}/flavors").expect(401)
    kept.at(sites[-1]).get(f"{COMPUTE}/flavors").expect(200)
    assert all(len(copies(wide, kind)) == 1 for kind in (Project, User, Grant, Flavor))
    assert local(wide, "region-02").query(Grant).where(user_id=user["id"]).all() == []


def test_a_copy_reaches_the_end_of_a_log_whose_last_entry_was_trimmed(wide):
    wide.cut("site-004")
    project_id = create_project(wide.admin, name_homed_in(wide, "region-01"))
    wide.admin.delete(f"{V3}/projects/{project_id}").expect(204)
    wide.world.run_for(2 * ROUND_S + 2)
    assert deletions(wide, "region-01") == 0
    wide.heal()
    wide.world.run_for(20)
    origin = wide.groups["region-01"].number
    assert len({log.Cursor.at(local(wide, group), origin) for group in wide.groups}) == 1


def test_a_copy_that_skipped_deletions_is_not_settled_by_a_source_that_names_no_survivors(fleet):
    site, origin = fleet.leader("site-001"), fleet.operator.program.topology.regions()[0].number
    at = log.position(local(fleet, "site-001"), origin).sequence

    def take(tx):
        log.apply(tx, log.LogBatch(origin, at, [], None, floor=at + 10), keep_log=False)
        log.apply(tx, log.LogBatch(origin, at, [], at + 20), keep_log=False)
        return log.Cursor.at(tx, origin)

    async def write():
        return await site.program.homes.write_now(take)

    cursor = site.run(write())
    assert (cursor.settled, cursor.floor) == (at + 9, at + 10)


def test_a_restored_region_does_not_bring_back_what_the_others_have_forgotten(
    wide, monkeypatch, any_pages
):
    run_for = wide.world.run_for
    monkeypatch.setattr(wide.world, "run_for", lambda _: run_for(2 * ROUND_S + 2))
    _, made = back_up_then_change_then_restore(wide)
    assert deletions(wide, "region-02") == 0
    run_for(30)
    assert everywhere(wide) == {made}


@pytest.mark.parametrize("at_once", [False, True], ids=["in turn", "at once"])
def test_a_record_that_changed_twice_survives_a_catch_up_from_two_sources(wide, at_once):
    """The first source skips its middle version, which is the last that the second one has."""
    admin, site = wide.admin, "site-004"
    names = [name_homed_in(wide, "region-01", stem) for stem in "abcdefghij"]
    kept, gone = (create_project(admin, names.pop()) for _ in range(2))
    origin = wide.groups["region-01"].number
    wide.world.run_for(5)

    def describe(text):
        body = {"project": {"description": text}}
        admin.request("PATCH", f"{V3}/projects/{kept}", body).expect(200)

    wide.cut(site)
    admin.delete(f"{V3}/projects/{gone}").expect(204)
    describe("second")
    for name in names[:2]:
        create_project(admin, name)
    wide.world.run_for(2 * ROUND_S + 2)
    for node in wide.nodes("region-02"):  # It falls behind.
        node.program.tokens.copy.store = lambda *_: asyncio.Event().wait()
    create_project(admin, names[2])
    describe("third")

    def ask(source):
        cursors = [log.Cursor.at(local(wide, site), origin)]
        return sweeping.read_log(wide.operator.program.topology, local(wide, source), cursors)

    def take(batches):
        leader = wide.leader(site)
        leader.run(leader.program.tokens.copy.store(batches))
        return batches[-1]

    early = ask("region-02")
    assert take(ask("region-01")).settled is None
    assert take(early if at_once else ask("region-02")).survivors
    assert local(wide, site).get(Project, gone) is None
    assert local(wide, site).get(Project, kept)


def heal_into_a_long_sweep(wide, monkeypatch, sites):
    """Returns a tenant who was deleted during the cut, one who was not, and their names."""
    monkeypatch.setattr(sweeping, "PAGE_RECORDS", 1)
    monkeypatch.setattr(sweeping, "PAGES_A_POLL", 2)
    monkeypatch.setattr(log, "MAX_BATCH_ENTRIES", 500)
    # Or the trustees give it every survivor at once.
    monkeypatch.setattr("skerry.directory.marks.is_genuine", lambda *_: False)
    names = [name_homed_in(wide, "region-01", stem) for stem in "ab"]
    gone, kept = (wide.new_tenant(name).at(sites[-1]) for name in names)
    swept_first = (f"{number:032}" for number in range(1000))
    large.write(wide, [Grant(project_id=p, user_id="u", roles=("member",)) for p in swept_first])
    large.until_level(wide)
    (user,) = wide.admin.get(f"{V3}/users?name={names[0]}").json["users"]
    wide.cut(*sites)
    wide.admin.delete(f"{V3}/users/{user['id']}").expect(204)
    wide.world.run_for(2 * ROUND_S + 2)
    gone.list(f"availability_zone={sites[-1]}").expect(200)
    wide.heal()
    wide.world.run_for(5)
    assert local(wide, sites[-1]).get(User, user["id"])
    return gone, kept, names


@pytest.mark.parametrize("loses_leader", [False, True])
@pytest.mark.parametrize("away", [slice(3, 4), slice(4, 8)], ids=["a site", "a region"])
def test_a_deleted_user_is_refused_before_the_sweep_finds_it(wide, monkeypatch, away, loses_leader):
    gone, kept, names = heal_into_a_long_sweep(wide, monkeypatch, sites := wide.sites[away])
    if loses_leader:
        (leader := wide.leader(sites[-1])).kill()
        leader.start()
        wide.world.run_for(2)
    gone.list(f"availability_zone={sites[-1]}").expect(401)
    gone.try_login(names[0], PASSWORD, names[0]).expect(401)
    kept.login(names[1], PASSWORD, names[1]).launch(1, sites[-1]).expect(202)
    assert not large.is_level(wide)
    large.until_level(wide)
    assert all(len(copies(wide, kind)) == 1 for kind in (Project, User, Grant))


def test_a_site_that_is_cut_again_in_its_sweep_serves_and_refuses_at_the_heal(wide, monkeypatch):
    gone, kept, _ = heal_into_a_long_sweep(wide, monkeypatch, sites := ["site-004"])
    wide.cut("site-004")
    for _ in range(20):
        kept.get(f"{COMPUTE}/flavors").expect(200)
        wide.world.run_for(0.5)
    wide.heal()
    wide.world.run_for(5)
    gone.list(f"availability_zone={sites[-1]}").expect(401)
    assert not large.is_level(wide)
