"""Large batches that are over the quota get 403, however many come at once."""

import pytest


@pytest.mark.parametrize("count", [17, 16])
def test_each_is_refused_for_its_quota(make_fleet, count):
    fleet = make_fleet(sites=6, regions=2, replicas=1)
    tenant = fleet.new_tenant("batches", instances=10)
    tenant.at("site-004").boot(1, "site-004")
    here = tenant.at("site-001")
    launches = [here.begin_launch(1, "site-001", min_count=count) for _ in range(100)]
    assert {launch.result().status for launch in launches} == {403}


def test_those_that_fit_are_made_and_a_copy_of_one_gets_its_answer(make_fleet):
    fleet = make_fleet(sites=6, regions=2, replicas=1, hosts=8)
    tenant = fleet.new_tenant("batches", instances=40, cores=40)
    tenant.at("site-004").boot(1, "site-004")
    here = tenant.at("site-001")
    keys = [f"batch-{number // 2}" for number in range(60)]
    launches = [here.begin_launch(1, "site-001", min_count=17, key=key) for key in keys]
    statuses = [launch.result().status for launch in launches]
    assert statuses[::2] == statuses[1::2]
    assert sorted(statuses) == [202] * 4 + [403] * 56
