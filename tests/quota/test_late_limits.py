"""A lower limit that a cut site holds up until late is confirmed, or blames that site."""

import pytest

from skerry.quota import usage
from tests.quota.probes import FAR, NEAR, ledger_of, settle_at


@pytest.fixture
def tenant(fleet):
    tenant = fleet.new_tenant("pending", cores=100)
    for site in (NEAR, FAR):
        settle_at(tenant, site)
    return tenant


def lower(tenant, cores=3):
    return tenant.fleet.admin.at(FAR).begin_set_limits(tenant.project_id, cores=cores)


# Below its use, the limit needs a second count, which awaits every holder again.
@pytest.mark.parametrize("cores", [3, 10])
def test_a_holder_that_returns_at_the_last_moment_shifts_no_blame_to_others(fleet, tenant, cores):
    for tenths in range(70, 78):
        fleet.cut(NEAR)
        lowering = lower(tenant, cores)
        fleet.world.run_for(tenths / 10)
        fleet.heal()
        reply = lowering.result().expect(200, 504)
        assert reply.status == 200 or f"as {NEAR} did not answer" in reply.body.decode()
        fleet.world.run_for(2)
        fleet.admin.set_limits(tenant.project_id, cores=100).expect(200)
        fleet.world.run_for(3)


def test_a_limit_that_has_been_copied_outwaits_a_slow_election(fleet, tenant, monkeypatch):
    async def copy_and_stall(homes, region, usual=usage.await_confirmation):
        copied = await usual(homes, region)
        for node in fleet.nodes(ledger_of(tenant)):
            fleet.world.after(0, node.pause)
            fleet.world.after(4, node.resume)
        return copied

    monkeypatch.setattr(usage, "await_confirmation", copy_and_stall)
    fleet.admin.at(FAR).set_limits(tenant.project_id, cores=200).expect(200)
