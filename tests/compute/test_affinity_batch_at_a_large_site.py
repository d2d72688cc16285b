"""An affinity batch gets as many servers as any one host has room for."""

import pytest

from skerry.compute.launching import placement
from tests.compute.test_placement import begin_member, new_group


@pytest.mark.parametrize("more", [6, 0])
def test_it_finds_the_empty_host(make_fleet, more):
    fleet = make_fleet(sites=1, hosts=(hosts := placement.WINDOW + more), host_vcpus=2)
    for number in range(1, hosts):
        fleet.admin.launch(1, f"site-001:site-001-host-{number:02}").expect(202)
    fleet.world.run_for(3)
    group = new_group(fleet.tenant, "affinity")
    begin_member(fleet.tenant, group, min_count=1, max_count=2).result().expect(202)
    assert len(fleet.tenant.list().expect(200).json["servers"]) == 2
