"""Open bugs of launches that name a security group."""

import pytest

from tests.networks.neutron import in_groups, path_of

FAR, GROUP = "site-004", "security_group"


def still_open(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


@still_open("group-is-deleted-under-a-first-launch")
def test_a_group_is_not_deleted_under_a_launch_that_was_accepted(fleet, neutron):
    web, far = neutron.make(GROUP, name="web"), fleet.tenant.at(FAR)
    neutron.destroy(far.boot(**in_groups("default")))
    fleet.world.run_for(3)
    deletion = fleet.tenant.begin("DELETE", path_of(GROUP, web))
    launch = far.launch(**in_groups("web"))
    assert (deletion.result().status, launch.status) != (204, 202)
