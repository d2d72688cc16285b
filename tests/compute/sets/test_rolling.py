"""A new template rolls through."""

import pytest

from simulation.fleet.sets import template
from tests.compute.sets.owner import OwnedSet
from tests.compute.sets.test_keeping import crash
from tests.compute.sites import new_flavor


@pytest.mark.parametrize("most_down", [1, 2])
def test_a_roll_keeps_to_max_unavailable_and_needs_no_more_quota(site, most_down):
    site.misbehave(boot_ms=200, remove_ms=100)
    tenant = site.fleet.new_tenant("exact", instances=5)
    web = OwnedSet(tenant, per_site=5, max_unavailable=most_down, min_ready_s=1).whole()
    web.change(server=template(2))
    seen = list(web.watch(10))
    up = [sum(s.status == "ACTIVE" and not s.task for s in members) for members in seen]
    assert (min(up), max(map(len, seen))) == (5 - most_down, 5)
    assert [server.flavor.id for server in web.whole().members()] == ["c2"] * 5


def test_a_roll_stops_when_boots_fail_and_going_back_keeps_the_old_servers(site):
    web = OwnedSet(site.tenant, per_site=4, min_ready_s=0).whole()
    before = web.ids()
    site.misbehave(boot_fails_on=("*",))
    web.change(server=template(2))
    site.world.run_for(120)
    spared = web.active()
    assert len(spared) == 3 and spared < before and "has failed" in web.status()["reason"]
    site.mend()
    web.change(server=template(1))
    assert web.whole().ids() > spared


def test_a_roll_stops_when_the_new_servers_fit_nowhere(site):
    web = OwnedSet(site.tenant, per_site=3, min_ready_s=0).whole()
    web.change(server=template(flavorRef=new_flavor(site.fleet, "huge", vcpus=64)))
    site.world.run_for(120)
    assert len(web.active()) == 2 and "No valid host" in web.status()["reason"]


def test_a_roll_stops_when_the_new_guests_keep_crashing(site):
    web = OwnedSet(site.tenant, per_site=3).whole()
    before = web.ids()
    web.change(server=template(2))
    for _ in range(20):
        site.world.run_for(4)
        (new,) = web.ids() - before
        crash(site, new)
    assert len(web.active() & before) == 2


def test_the_same_template_again_replaces_nothing(site):
    web = OwnedSet(site.tenant, server=template(metadata={"a": "1", "b": "2"})).whole()
    before = web.ids()
    web.change(name="www", server=web.show()["server"] | {"metadata": {"b": "2", "a": "1"}})
    site.world.run_for(30)
    assert web.whole().ids() == before
