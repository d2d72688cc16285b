"""Nothing that a site can mend leaves a set short, and it starts no server that was stopped."""

import pytest

from simulation.fleet.sets import begin_set_change, template
from skerry.compute.sets import members
from skerry.compute.sets.planning import SetAtSite, is_active
from tests.api.identity.test_trusts import deputy_of, new_trust
from tests.compute.sets.owner import OwnedSet
from tests.compute.sets.test_keeping import crash
from tests.compute.sites import HOST_1, HOST_2, HOST_3, new_flavor
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up
from tests.monitoring.test_doctor import examine


def drain_host_of(site, server):
    site.run(site.hosts.drain(None, site.host(server.host)))
    site.world.run_for(10)
    assert site.host_of(server.id) != server.host


@pytest.mark.parametrize("most", [1, 4])
def test_a_roll_to_more_and_smaller_servers_needs_no_more_quota(site, most):
    tenant = site.fleet.new_tenant("exact", cores=8)
    web = OwnedSet(tenant, server=template(4), max_unavailable=most, min_ready_s=0).whole()
    web.change(server=template(2), per_site=4)
    assert min(sum(map(is_active, seen)) for seen in web.watch(30)) >= 2 - most
    assert [server.flavor.id for server in web.members()] == ["c2"] * 4


@pytest.mark.parametrize("lack", ["cores", "ram", "room"])
def test_a_roll_goes_first_if_its_old_servers_are_larger_in_what_is_lacking(make_site, lack):
    site = make_site(hosts=3)
    room = site.host(HOST_1).capacity
    old, new, limits = {
        "cores": ((4, 512, 1), (2, 1024, 2), {"cores": 8}),
        "ram": ((1, 1024, 1), (2, 512, 2), {"ram": 2048}),
        "room": ((1, 512, room.disk_gb), (2, 512, room.disk_gb // 2), {}),
    }[lack]
    tenant, count = site.fleet.new_tenant("exact", **limits), 2 if limits else 3
    old, new = new_flavor(site.fleet, "old", *old), new_flavor(site.fleet, "new", *new)
    web = OwnedSet(tenant, server=template(flavorRef=old), per_site=count, min_ready_s=0).whole()
    web.change(server=template(flavorRef=new), per_site=2 * count)
    assert min(sum(map(is_active, seen)) for seen in web.watch(40)) == count - 1
    assert [server.flavor.id for server in web.members()] == [new] * 2 * count


def test_a_short_set_keeps_a_server_whose_successor_would_not_fit(site):
    tenant = site.fleet.new_tenant("short", cores=4, ram=4096)
    old, new = new_flavor(site.fleet, "old", 4, 512), new_flavor(site.fleet, "new", 2, 8192)
    web = OwnedSet(tenant, server=template(flavorRef=old), min_ready_s=0)
    site.world.run_for(10)
    (only,) = web.active()
    web.change(server=template(flavorRef=new))
    site.world.run_for(40)
    assert web.active() == {only}


@pytest.mark.parametrize(("cores", "flavors"), [(8, ["c2"] * 4), (4, ["c4"] * 2)])
def test_a_roll_that_stalled_under_0_7_0_goes_on_if_it_can(site, monkeypatch, cores, flavors):
    tenant = site.fleet.new_tenant("exact", cores=8)
    with monkeypatch.context() as as_before:
        as_before.setattr(members, "note_filled", lambda *_: None)
        as_before.setattr(SetAtSite, "plan", without_recounts(SetAtSite.plan))
        web = OwnedSet(tenant, server=template(4), min_ready_s=0).whole()
        site.admin.set_limits(tenant.project_id, cores=cores, force=True).expect(200)
        site.world.run_for(5)
        web.change(server=template(2), per_site=4)
    assert min(sum(map(is_active, seen)) for seen in web.watch(30)) >= 1
    assert [server.flavor.id for server in web.members()] == flavors


def without_recounts(plan):
    return lambda *arguments: plan(*arguments)._replace(recounts=False)


def test_a_server_that_was_moving_to_a_dead_host_gets_a_stand_in(make_site):
    site = make_site(hosts=3)
    web = OwnedSet(site.tenant, per_site=1).whole()
    (server,) = web.members()
    site.misbehave(boot_ms=5000)
    site.run(site.hosts.drain(None, site.host(server.host)))
    site.world.run_for(2)
    (target,) = (h for h in {HOST_1, HOST_2, HOST_3} - {server.host} if site.host(h).used.vcpus)
    site.switch_off(target)
    site.world.run_for(120)
    assert web.active()
    site.switch_on(target)
    assert web.whole(60).ids() == {server.id}


def test_a_crashed_server_is_started_however_long_its_history(site):
    web = OwnedSet(site.tenant, per_site=1).whole()
    (server,) = web.members()
    for action in ("lock", "unlock") * 16:
        site.tenant.act(server.id, action).expect(202)
    drain_host_of(site, server)
    crash(site, server.id)
    site.world.run_for(45)
    assert list(site.powers_of(server.id).values()) == ["running"]


def test_a_restore_starts_no_server_that_was_stopped_and_then_moved(site):
    (server,) = OwnedSet(site.tenant, per_site=1).whole().members()
    backup = back_up(site)
    site.tenant.act(server.id, "os-stop").expect(202)
    site.tenant.wait_for(server.id, "SHUTOFF")
    drain_host_of(site, server)
    go_back(site, backup)
    site.world.run_for(30)
    assert list(site.powers_of(server.id).values()) == ["stopped"]


def test_a_trustees_change_is_carried_out_as_the_trustor(site):
    web, scaler = OwnedSet(site.tenant).whole(), site.fleet.new_tenant("scaler")
    deputy = deputy_of(scaler, new_trust(site.tenant, scaler, impersonation=False))
    begin_set_change(deputy, web.id, per_site=3).result().expect(200)
    site.world.run_for(40)
    assert len(web.active()) == 3 and web.show()["user_id"] == site.tenant.user_id
    assert len(OwnedSet(deputy, name="own").whole().active()) == 2


@pytest.mark.parametrize(("cores", "left"), [(1, 2), (8, 3)])
def test_a_roll_to_more_servers_that_do_not_fit_stops_whoever_leads(site, cores, left):
    tenant = site.fleet.new_tenant("exact", cores=6)
    web = OwnedSet(tenant, server=template(2), per_site=3, min_ready_s=0).whole()
    site.admin.set_limits(tenant.project_id, cores=2, force=True).expect(200)
    site.world.run_for(5)
    web.change(server=template(cores), per_site=4)
    for _ in range(3):
        site.world.run_for(20)
        assert len(web.active()) == left
        (leader := site.fleet.leader(site.name)).kill()
        leader.start()


def test_a_smaller_flavor_mends_a_set_that_never_had_its_quota(site):
    web = OwnedSet(site.fleet.new_tenant("short", cores=8), server=template(4), per_site=4)
    site.world.run_for(10)
    web.change(server=template(2), min_ready_s=0)
    assert len(web.whole(30).active()) == 4


def test_a_stand_in_that_lacks_quota_is_named_and_stops_no_roll(site):
    tenant = site.fleet.new_tenant("exact", instances=2)
    web = OwnedSet(tenant, max_unavailable=2, min_ready_s=0).whole()
    site.switch_off(web.members()[1].host)
    site.world.run_for(70)
    assert "short_set" in {trouble.kind for trouble in examine(site.fleet).troubles}
    web.change(server=template(2))
    site.world.run_for(20)
    assert web.status()["up_to_date"] == 1


def test_a_locked_server_whose_host_is_fenced_at_once_gets_a_stand_in(site):
    web = OwnedSet(site.tenant, per_site=1).whole()
    (server,) = web.members()
    site.tenant.act(server.id, "lock").expect(202)
    site.switch_off(server.host)
    site.change(server.host, fenced=True)
    site.world.run_for(90)
    assert server.id in web.ids() and web.status()["active"] == 1
