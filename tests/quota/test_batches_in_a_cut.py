"""A batch with a range takes what can be had, while some rights are out of reach."""

import pytest

from tests.quota.probes import fill, idle_cores


@pytest.mark.parametrize("site", ["site-002", "site-003"], ids=["newcomer", "holder"])
def test_a_batch_makes_as_many_servers_as_single_launches_would(make_fleet, site):
    fleet = make_fleet(sites=6, regions=3, hosts=8, replicas=1)
    tenant = fleet.new_tenant("batch", instances=100)
    for holder in ("site-001", "site-003", "site-005"):
        tenant.at(holder).boot(1, holder)
    fleet.world.run_for(12)
    assert idle_cores(tenant, "site-005")
    fleet.cut("site-005")
    fleet.world.run_for(8)
    tenant.at(site).launch(1, site, min_count=1, max_count=100).expect(202)
    assert fill(tenant, site, until=503) == []
