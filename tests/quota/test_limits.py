import pytest

from simulation.fleet.client import COMPUTE
from skerry.models.quota import DEFAULT_LIMIT
from skerry.models.size import Size
from tests.quota.probes import FAR, NEAR, SETTLE_S, fill, idle_cores, remove, settle_at, usage


def test_new_project_has_the_default_limit(fleet):
    limits = usage(fleet.tenant).limits
    assert limits.requested == limits.enforced == DEFAULT_LIMIT


def test_raised_limit_is_usable_at_once(fleet):
    tenant = fleet.new_tenant("growing", cores=2)
    assert len(fill(tenant, NEAR)) == 2
    fleet.admin.set_limits(tenant.project_id, cores=5).expect(200)
    assert len(fill(tenant, FAR)) == 3


@pytest.mark.parametrize("before", [100, -1])
def test_once_lowering_is_acknowledged_not_even_a_cut_site_can_spend_past_it(fleet, before):
    tenant = fleet.new_tenant("shrinking", instances=-1, cores=before, ram=-1)
    settle_at(tenant, NEAR)
    fleet.admin.set_limits(tenant.project_id, cores=6).expect(200)
    fleet.cut(NEAR)
    while_cut = len(fill(tenant, NEAR, until=503))
    fleet.heal()
    fleet.world.run_for(5)
    assert while_cut + len(fill(tenant, FAR)) == 4


def test_lowering_stays_pending_while_a_holder_is_cut_and_then_takes_effect_by_itself(fleet):
    tenant = fleet.new_tenant("pending", cores=100)
    settle_at(tenant, NEAR)
    fleet.cut(NEAR)
    started = fleet.world.now
    assert NEAR.encode() in fleet.admin.set_limits(tenant.project_id, cores=3).expect(504).body
    assert fleet.world.now - started < 10
    limits = usage(tenant).limits
    assert (limits.requested.cores, limits.enforced.cores) == (3, 100)
    assert limits.blocked_by == (NEAR,)
    for region in fleet.regions:
        fleet.leader(region).kill()
    fleet.heal()
    fleet.world.run_for(10)
    assert usage(tenant).limits.enforced.cores == 3
    assert len(fill(tenant, NEAR)) == 1


def test_limit_below_use_keeps_servers_and_takes_back_what_they_free(fleet):
    tenant = fleet.new_tenant("squeezed", cores=8)
    servers = [tenant.at(site).boot(2, site) for site in (NEAR, FAR, NEAR, FAR)]
    fleet.admin.set_limits(tenant.project_id, cores=2).expect(200)
    for server_id in servers:
        tenant.at(NEAR).launch(1, NEAR).expect(403)
        tenant.act(server_id, "os-stop").expect(202)
        remove(tenant, [server_id])
    assert usage(tenant).used == Size()
    assert len(fill(tenant, FAR)) == 2


def test_cut_site_cannot_reuse_what_it_frees_while_the_project_is_over_its_limit(fleet):
    tenant = fleet.new_tenant("overdrawn", cores=20).at(NEAR)
    servers = settle_at(tenant, NEAR, servers=4)
    fleet.admin.set_limits(tenant.project_id, cores=1).expect(200)
    fleet.cut(NEAR)
    remove(tenant, servers[:2])
    tenant.launch(1, NEAR).expect(503)


def test_one_bad_value_changes_no_limit(fleet):
    tenant = fleet.new_tenant("typo", cores=2)
    fleet.admin.set_limits(tenant.project_id, cores=50, ram=-2).expect(400)
    fleet.admin.set_limits(tenant.project_id, cores=50, ram=2**40).expect(400)
    assert len(fill(tenant, FAR)) == 2


def test_only_an_admin_sets_limits_and_only_of_a_project_that_exists(fleet):
    fleet.tenant.set_limits(fleet.tenant.project_id, cores=50).expect(403)
    fleet.admin.set_limits("f" * 32, cores=50).expect(400, 404)
    stranger = fleet.new_tenant("stranger")
    stranger.get(f"{COMPUTE}/os-quota-sets/{fleet.tenant.project_id}/detail").expect(403)


def test_usage_accounts_for_every_right(fleet):
    tenant = fleet.new_tenant("audited", instances=50, cores=150, ram=200_000)
    settle_at(tenant, NEAR, servers=3)
    tenant.at(FAR).boot(2, FAR)
    fleet.world.run_for(SETTLE_S)
    found = usage(tenant)
    assert {h.holder: h.used.cores for h in found.holdings if h.used} == {NEAR: 3, FAR: 2}
    idle = sum((holding.idle for holding in found.holdings), Size())
    assert found.used + idle + found.unassigned == Size(50, 150, 200_000)


@pytest.mark.parametrize("site", [NEAR, FAR])
def test_a_project_with_too_many_instances_can_resize_within_its_cores(fleet, site):
    tenant = fleet.new_tenant("crowded", instances=10, cores=8)
    servers = {name: settle_at(tenant, name) for name in (NEAR, FAR)}
    fleet.admin.set_limits(tenant.project_id, instances=2).expect(200)
    assert b"instances: requested 1" in tenant.at(site).launch(1, site).expect(403).body
    first, second = servers[site]
    tenant.at(site).resize(first, 4).expect(202)
    refusal = tenant.at(site).resize(second, 4).expect(403).body
    assert b"cores: requested 3" in refusal and b"instances" not in refusal


def test_lowering_a_second_unit_waits_for_the_sites_that_were_spared_it(fleet):
    tenant = fleet.new_tenant("crowded", instances=10, cores=40)
    first, second = settle_at(tenant, NEAR)
    fleet.admin.set_limits(tenant.project_id, instances=1).expect(200)
    tenant.at(NEAR).resize(first, 8).expect(202)
    tenant.wait_for(first, "VERIFY_RESIZE")
    tenant.act(first, "revertResize").expect(202)
    tenant.wait_for(first, "ACTIVE")
    assert idle_cores(tenant, NEAR) > 0
    fleet.cut(NEAR)
    fleet.admin.set_limits(tenant.project_id, cores=2).expect(504)
    fleet.heal()
    fleet.world.run_for(SETTLE_S + 3)
    assert not usage(tenant).limits.is_pending
    tenant.at(NEAR).resize(second, 2).expect(403)
