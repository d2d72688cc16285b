"""Open bugs that leave a set short, or start a server that should stay off."""

import pytest

from simulation.fleet.sets import begin_set_change, template
from tests.api.identity.test_trusts import deputy_of, new_trust
from tests.compute.sets.owner import OwnedSet
from tests.compute.sets.test_keeping import crash
from tests.compute.sites import HOST_1, HOST_2, HOST_3
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up


def drain_host_of(site, server):
    site.run(site.hosts.drain(None, site.host(server.host)))
    site.world.run_for(10)
    assert site.host_of(server.id) != server.host


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="journal/bugs/roll-to-smaller-servers-never-starts.md",
)
def test_a_roll_to_more_and_smaller_servers_needs_no_more_quota(site):
    tenant = site.fleet.new_tenant("exact", cores=8)
    web = OwnedSet(tenant, server=template(4), max_unavailable=4, min_ready_s=0).whole()
    web.change(server=template(2), per_site=4)
    site.world.run_for(65)
    assert [server.flavor.id for server in web.members()] == ["c2"] * 4


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="journal/bugs/set-stays-short-when-a-moves-host-dies.md",
)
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


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="journal/bugs/set-never-restarts-a-server-with-a-long-history.md",
)
def test_a_crashed_server_is_started_however_long_its_history(site):
    web = OwnedSet(site.tenant, per_site=1).whole()
    (server,) = web.members()
    for action in ("lock", "unlock") * 16:
        site.tenant.act(server.id, action).expect(202)
    drain_host_of(site, server)
    crash(site, server.id)
    site.world.run_for(45)
    assert list(site.powers_of(server.id).values()) == ["running"]


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="journal/bugs/restore-starts-a-sets-stopped-server.md",
)
def test_a_restore_starts_no_server_that_was_stopped_and_then_moved(site):
    (server,) = OwnedSet(site.tenant, per_site=1).whole().members()
    backup = back_up(site)
    site.tenant.act(server.id, "os-stop").expect(202)
    site.tenant.wait_for(server.id, "SHUTOFF")
    drain_host_of(site, server)
    go_back(site, backup)
    site.world.run_for(30)
    assert list(site.powers_of(server.id).values()) == ["stopped"]


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="journal/bugs/trustees-put-pauses-a-set.md"
)
def test_a_trustees_change_is_refused_or_carried_out(site):
    web, scaler = OwnedSet(site.tenant).whole(), site.fleet.new_tenant("scaler")
    deputy = deputy_of(scaler, new_trust(site.tenant, scaler, impersonation=False))
    reply = begin_set_change(deputy, web.id, per_site=3).result().expect(200, 400, 403, 409)
    site.world.run_for(40)
    assert len(web.active()) == (3 if reply.status == 200 else 2)
