"""No leader's death or restore makes too many servers, or deletes one that is wanted."""

import pytest

from simulation.fleet import Fleet
from simulation.fleet.desk import Desk
from skerry.directory.taking_back import Word
from skerry.operator.repair import backups
from skerry.store.operations import download_backup
from tests.compute.sets.owner import FIRST, OwnedSet
from tests.compute.sites import Site
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up, restore
from tests.recovery.lost_deposits import lose_deposited_logs


@pytest.mark.parametrize("after_ms", [0, 1, 2, 4, 8, 30])
def test_a_leader_that_dies_while_it_replaces_a_server_makes_one(site, after_ms):
    web = OwnedSet(site.tenant, per_site=3).whole()
    before = web.ids()
    site.tenant.destroy(min(before)).expect(204)
    site.world.run_for(after_ms / 1000)
    site.fleet.leader(FIRST).kill()
    assert len({server.id for members in web.watch(10) for server in members} - before) == 1
    web.whole()
    site.assert_books_balance()


def test_a_restored_site_counts_what_its_hosts_bring_back(site):
    backup = back_up(site)
    web = OwnedSet(site.tenant, per_site=3).whole()
    before = web.ids()
    site.agent.kill()
    restore(site, backup)
    site.world.run_for(60)
    assert web.ids() == set() and not web.show()["is_whole"]
    site.agent.start()
    site.world.run_for(60)
    assert web.whole().ids() == before
    site.assert_books_balance()


def test_a_restored_site_starts_no_server_that_was_stopped_after_its_backup(site):
    web = OwnedSet(site.tenant).whole()
    backup, (stopped, running) = back_up(site), web.ids()
    site.tenant.act(stopped, "os-stop").expect(202)
    site.tenant.wait_for(stopped, "SHUTOFF")
    go_back(site, backup)
    site.world.run_for(60)
    assert (web.ids(), web.active()) == ({stopped, running}, {running})


@pytest.mark.parametrize(("then", "now"), [(1, 3), (3, 1)])
def test_a_restored_site_that_is_cut_does_not_go_by_its_backups_count(fleet, then, now):
    site, web = Site(fleet, "site-003"), OwnedSet(fleet.tenant, per_site=then).whole()
    backup = back_up(site)
    web.change(per_site=now)
    before = web.whole().ids(site.name)
    fleet.cut(site.name)
    site.agent.kill()
    restore(site, backup)
    site.agent.start()
    fleet.world.run_for(90)
    assert web.active(site.name) == before
    fleet.heal()
    assert web.whole(60).ids(site.name) == before


def test_a_region_that_loses_changes_has_no_server_deleted(world):
    fleet = Fleet(world)
    with Desk.opened(fleet, lambda *_: None) as desk:
        tenant, crew, (region,) = fleet.start().tenant, desk.crew(print), fleet.regions
        grown = OwnedSet(tenant, per_site=1).whole()
        backup = fleet.operator.run(download_backup(crew.rpc.runtime, crew.rpc, region))
        grown.change(per_site=3)
        lost = OwnedSet(tenant, name="lost").whole()
        before = grown.whole().ids() | lost.ids()
        word = Word(given_up=tuple(fleet.sites))
        lose_deposited_logs(fleet)
        fleet.operator.run(backups.restore(crew, region, backup, even_if_serving=True, word=word))
        world.run_for(60)

        tenant.get(lost.url).expect(404)
        assert grown.show()["per_site"] == 1 and "confirm it" in grown.status()["reason"]
        assert grown.active() | lost.active() == before
        assert {f.subject: f.kind for f in Site(fleet).findings()}[lost.id] == "lost_set"
        grown.change(per_site=2)
        assert len(grown.whole().ids() & before) == 2
