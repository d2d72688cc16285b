"""Open bugs of launches that name a security group."""

import pytest

from tests.networks.neutron import Neutron, in_groups, path_of

FAR, GROUP = "site-004", "security_group"


def still_open(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


@still_open("group-is-deleted-under-a-first-launch")
def test_a_group_is_not_deleted_under_a_launch_that_was_accepted(fleet):
    outcomes = set()
    for delay_ms in range(0, 160, 20):
        neutron = Neutron(fleet.new_tenant(f"after-{delay_ms}"))
        web, far = neutron.make(GROUP, name="web"), neutron.client.at(FAR)
        neutron.destroy(far.boot(**in_groups("default")))
        fleet.world.run_for(3)
        deletion = neutron.client.begin("DELETE", path_of(GROUP, web))
        fleet.world.run_for(delay_ms / 1000)
        launch = far.launch(**in_groups("web"))
        outcomes.add((deletion.result().status, launch.status))
    assert (204, 202) not in outcomes
