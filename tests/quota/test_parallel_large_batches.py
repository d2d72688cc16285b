"""Large batches that are over the quota get 403, however many come at once."""

import pytest

OPEN = pytest.mark.xfail(strict=True, reason="journal/bugs/parallel-batches-over-quota-get-503.md")


@pytest.mark.parametrize("count", [pytest.param(17, marks=OPEN), 16])
def test_each_is_refused_for_its_quota(make_fleet, count):
    fleet = make_fleet(sites=6, regions=2, replicas=1)
    tenant = fleet.new_tenant("batches", instances=10)
    tenant.at("site-004").boot(1, "site-004")
    here = tenant.at("site-001")
    launches = [here.begin_launch(1, "site-001", min_count=count) for _ in range(100)]
    assert {launch.result().status for launch in launches} == {403}
