"""A site keeps its count."""

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from simulation.fleet.sets import template
from skerry.compute.servers.history import MAX_ACTIONS
from skerry.mapper import replace
from skerry.models.server_sets import SetMember
from tests.compute.sets.owner import FIRST, OwnedSet
from tests.compute.sites import Site, cores_used

SECOND, THIRD = "site-002", "site-003"


def crash(site, server_id):
    ((host, guest),) = site.guests_of(server_id).items()
    site.agent.kill()
    site.hypervisor._place(host, replace(guest, power="stopped"))
    site.agent.start()


def test_each_site_has_its_count_on_separate_hosts_until_the_set_is_deleted(fleet):
    web = OwnedSet(fleet.tenant, server=template(tags=["web"], metadata={"a": "b"})).whole(5)
    for site in fleet.sites:
        status = web.status(site)
        assert (status["active"], status["up_to_date"], status["reason"]) == (2, 2, None)
        assert set(status["servers"]) == web.active(site) and status["age_ms"] <= 5000
        assert len({server.host for server in web.members(site)}) == 2
    shown = fleet.tenant.show(min(web.ids())).server
    assert (shown["tags"], shown["metadata"], shown["server_groups"]) == (["web"], {"a": "b"}, [])
    assert shown["name"].startswith("web-site-001-") and shown["user_id"] == fleet.tenant.user_id

    oldest, other = min(web.ids()), fleet.tenant.boot(name="web")
    web.change(sites=[FIRST], per_site=1)
    web.whole()
    assert [web.ids(site) for site in fleet.sites] == [{oldest}, set(), set()]

    fleet.tenant.delete(web.url).expect(204)
    fleet.tenant.get(web.url).expect(404)
    fleet.world.run_for(5)
    assert [server["id"] for server in fleet.tenant.list().json["servers"]] == [other]
    assert cores_used(fleet.tenant) == 1 and not Site(fleet).store.query(SetMember).all()


def test_only_a_site_with_a_set_has_a_task_for_it(fleet):
    def tasks():
        held = (fleet.leader(site).runtime._tasks for site in fleet.sites)
        return [sum(task.get_name() == "keep a server set" for task in each) for each in held]

    web = OwnedSet(fleet.tenant, sites=[SECOND]).whole()
    assert tasks() == [0, 1, 0]
    fleet.tenant.delete(web.url).expect(204)
    fleet.world.run_for(5)
    assert tasks() == [0, 0, 0]


def test_a_cut_site_replaces_its_servers_and_catches_up_afterwards(fleet):
    web, there = OwnedSet(fleet.tenant, min_ready_s=0).whole(), fleet.tenant.at(THIRD)
    fleet.cut(THIRD)
    fleet.world.run_for(10)
    deleted, failed = web.ids(THIRD)
    there.destroy(deleted).expect(204)
    fleet.admin.at(THIRD).act(failed, "os-resetState", {"state": "error"}).expect(202)
    fleet.world.run_for(2)
    assert len(web.active(THIRD) - {deleted, failed}) == len(web.ids(THIRD)) == 2
    (inside,) = web.show(f"?site={THIRD}", at=THIRD)["status"]
    assert (set(inside["servers"]), inside["reason"]) == (web.ids(THIRD), None)
    assert web.status(THIRD, at=THIRD)["active"] == 2
    outside = web.status(THIRD)
    assert outside["age_ms"] > 10_000 and "Nothing recent" in outside["reason"]
    assert fleet.tenant.get(web.url).headers["skerry-unavailable-sites"] == "1"
    assert not web.show()["is_whole"]

    web.change(per_site=3, server=template(2))
    fleet.world.run_for(15)
    assert [web.status(site)["up_to_date"] for site in fleet.sites] == [3, 3, 0]
    fleet.heal()
    web.whole(30)
    assert [server.flavor.id for server in web.members(THIRD)] == ["c2"] * 3


def test_a_site_that_was_just_cut_has_a_plain_reason(fleet):
    web = OwnedSet(fleet.tenant).whole()
    fleet.cut(THIRD)
    web.change(per_site=3)
    assert web.status(THIRD)["reason"].startswith("The site did not answer in time.")


def test_a_set_stays_within_its_quota_says_why_and_fills_up_later(fleet):
    tenant = fleet.new_tenant("small", instances=4)
    web = OwnedSet(tenant)
    fleet.world.run_for(20)
    status = web.show()["status"]
    short = [each for each in status if each["active"] < 2]
    assert sum(len(web.ids(site)) for site in fleet.sites) == sum(s["active"] for s in status) == 4
    assert short and all("Quota exceeded for instances" in each["reason"] for each in short)
    name = short[0]["site"]
    assert [(f.kind, f.subject) for f in Site(fleet, name).findings()] == [("short_set", web.id)]
    assert b"skerry_server_sets_short 1" in fleet.admin.at(fleet.leader(name)).get("/metrics").body

    fleet.admin.set_limits(tenant.project_id, instances=6).expect(200)
    web.whole(40)
    assert Site(fleet, name).findings() == []


def test_a_full_site_launches_what_fits_and_says_why(site):
    web = OwnedSet(site.tenant, per_site=3, server=template(16))
    site.world.run_for(5)
    assert web.status()["active"] == 2 and "No valid host" in web.status()["reason"]


def test_failing_boots_back_off(site):
    site.misbehave(boot_fails_on=("*",))
    web = OwnedSet(site.tenant, per_site=1)
    tried = {server.id for members in web.watch(100) for server in members}
    assert 5 <= len(tried) <= 9
    assert "has failed: No valid host" in web.status()["reason"]
    site.mend()
    web.whole(130)


def test_a_guest_that_stops_by_itself_is_started_but_not_one_that_was_stopped(site):
    web = OwnedSet(site.tenant).whole()
    stopped, crashed = before = web.ids()
    site.tenant.act(stopped, "os-stop").expect(202)
    site.tenant.wait_for(stopped, "SHUTOFF")
    crash(site, crashed)
    site.world.run_for(30)
    assert (web.ids(), web.active()) == (before, {crashed})
    assert list(site.powers_of(crashed).values()) == ["running"]
    assert web.status()["reason"] == f"Server {stopped} is in the status SHUTOFF."
    actions = site.tenant.get(f"{COMPUTE}/servers/{crashed}/os-instance-actions").expect(200)
    assert [each["action"] for each in actions.json["instanceActions"]] == ["start", "create"]


def test_a_silent_hosts_server_gets_a_stand_in_and_is_kept_when_it_returns(site):
    web = OwnedSet(site.tenant).whole()
    before, host = web.ids(), web.members()[0].host
    site.switch_off(host)
    site.world.run_for(35)
    assert web.ids() == before and "does not answer" in web.status()["reason"]
    site.world.run_for(35)
    site.fleet.leader(FIRST).kill()
    site.world.run_for(60)
    assert web.ids() > before and (len(web.ids()), web.status()["active"]) == (3, 2)
    site.switch_on(host)
    assert web.whole(30).ids() == before


@pytest.mark.parametrize("action", ["os-stop", "pause", "suspend"])
def test_a_stand_in_takes_the_place_of_no_server_that_its_tenant_stopped(site, action):
    web = OwnedSet(site.tenant).whole()
    stopped, silent = web.members()
    site.tenant.act(stopped.id, action).expect(202)
    site.world.run_for(1)
    site.switch_off(silent.host)
    site.world.run_for(70)
    assert len(web.ids()) == 3
    site.switch_on(silent.host)
    site.world.run_for(30)
    assert web.ids() == {stopped.id, silent.id}


def test_a_locked_server_that_has_died_does_not_oust_its_stand_in(site):
    web = OwnedSet(site.tenant, per_site=1).whole()
    (locked,) = web.members()
    site.tenant.act(locked.id, "lock").expect(202)
    site.switch_off(locked.host)
    site.world.run_for(70)
    (stand_in,) = web.ids() - {locked.id}
    site.change(locked.host, fenced=True)
    site.world.run_for(30)
    assert web.ids() == {locked.id, stand_in} and "Locked server" in web.status()["reason"]


def test_a_guest_that_crashes_is_started_however_long_its_history(site):
    web = OwnedSet(site.tenant, per_site=1).whole()
    (server_id,) = web.ids()
    for action in ("lock", "unlock") * MAX_ACTIONS:
        site.tenant.act(server_id, action).expect(202)
    crash(site, server_id)
    site.world.run_for(30)
    assert web.active() == {server_id}


def test_a_fenced_hosts_server_is_replaced(site):
    web = OwnedSet(site.tenant).whole()
    lost, kept = web.members()
    site.switch_off(lost.host)
    site.change(lost.host, fenced=True)
    site.world.run_for(15)
    assert [server.host for server in web.whole().members()] == [kept.host] * 2


def test_a_locked_server_is_never_deleted(site):
    web = OwnedSet(site.tenant).whole()
    site.tenant.act(locked := max(web.ids()), "lock").expect(202)
    web.change(per_site=0)
    site.world.run_for(5)
    assert web.ids() == {locked} and "is locked" in web.status()["reason"]
    site.tenant.act(locked, "unlock").expect(202)
    assert web.whole().ids() == set()


def test_nothing_is_deleted_that_a_deleted_image_or_flavor_could_not_replace(site):
    web = OwnedSet(site.tenant).whole()
    before = web.ids()
    site.admin.delete(f"/image/v2/images/{IMAGE_ID}").expect(204)
    site.admin.act(min(before), "os-resetState", {"state": "error"}).expect(202)
    site.world.run_for(15)
    assert web.ids() == before and f"Image {IMAGE_ID} does not" in web.status()["reason"]
    site.admin.delete(f"{COMPUTE}/flavors/c1").expect(202)
    assert "Flavor c1 does not exist" in web.show()["paused"]
    web.change(per_site=1)
    site.world.run_for(5)
    assert web.ids() == {max(before)}
