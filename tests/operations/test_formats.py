"""When a group, the fleet and a host count as using this release's format."""

import pytest

from simulation.fleet.fleet import PASSWORD
from skerry.directory import ticks
from skerry.models.formats import fleet_uses, group_uses
from skerry.runtime.release import FORMAT
from tests.store.releases import Releases


def users_of(fleet, uses):
    return {
        group for group in fleet.groups if uses(fleet.leader(group).program.homes.local, FORMAT)
    }


def test_a_new_fleet_uses_the_format_from_its_start(make_office):
    fleet = make_office(sites=2, hosts=1).fleet
    assert users_of(fleet, group_uses) == users_of(fleet, fleet_uses) == set(fleet.groups)


@pytest.mark.parametrize("is_cut", [False, True])
def test_the_fleet_uses_it_only_once_every_group_does(make_office, monkeypatch, is_cut):
    releases, late = Releases(monkeypatch), "site-004"
    monkeypatch.setattr(ticks, "is_new_fleet", lambda _: False)
    fleet = make_office(sites=4, hosts=1).fleet
    if is_cut:
        fleet.cut(late)
    for group in fleet.groups:
        releases.upgrade(fleet.world, *fleet.nodes(group) * (group != late))
    assert users_of(fleet, group_uses) == set(fleet.groups) - {late}
    fleet.world.run_for(15)
    assert not users_of(fleet, fleet_uses)
    fleet.world.internet.heal()
    releases.upgrade(fleet.world, *fleet.nodes(late))
    fleet.world.run_for(15)
    assert users_of(fleet, fleet_uses) == set(fleet.groups)


def test_a_node_that_is_left_behind_serves_nobody_through_others(make_office, monkeypatch):
    releases = Releases(monkeypatch)
    monkeypatch.setattr(ticks, "is_new_fleet", lambda _: False)
    fleet = make_office(sites=2, hosts=1).fleet
    elsewhere, old = fleet.tenant.boot(site="site-001"), fleet.nodes("site-002")[2]
    old.kill()
    releases.upgrade(
        fleet.world, *(n for g in fleet.groups for n in fleet.nodes(g) if n is not old)
    )
    fleet.world.run_for(20)
    old.start()
    fleet.world.run_for(5)
    fleet.tenant.at(old).show(elsewhere).expect(503)
    fleet.tenant.at(old).begin_login("demo", PASSWORD, "demo").result().expect(503)
    releases.upgrade(fleet.world, old)
    fleet.tenant.at(old).show(elsewhere).expect(200)
