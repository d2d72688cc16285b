"""Open bugs of launches that name a port or a security group."""

import pytest

from tests.networks.neutron import in_groups, on, path_of

FAR, OTHER, GROUP = "site-004", "site-002", "security_group"


def still_open(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


@pytest.fixture
def port(neutron):
    return neutron.at(FAR).port(neutron.network())


def fill(fleet, site):
    for _ in range(2):
        fleet.admin.boot(16, site)


@still_open("port-ties-a-launch-to-its-site")
def test_a_launch_with_no_zone_takes_its_port_to_a_site_with_room(fleet, port):
    fill(fleet, FAR)
    fleet.tenant.launch(**on(port)).expect(202)


@still_open("port-ties-a-launch-to-its-site")
def test_a_refused_launch_leaves_its_port_where_it_was(fleet, port):
    far = fleet.tenant.at(FAR)
    far.boot(site=FAR)
    fill(fleet, OTHER)
    fleet.tenant.launch(site=OTHER, **on(port)).expect(409)
    fleet.cut(OTHER)
    far.launch(site=FAR, **on(port)).expect(202)


@still_open("group-is-deleted-under-a-first-launch")
def test_a_group_is_not_deleted_under_a_launch_that_was_accepted(fleet, neutron):
    web, far = neutron.make(GROUP, name="web"), fleet.tenant.at(FAR)
    neutron.destroy(far.boot(**in_groups("default")))
    fleet.world.run_for(3)
    deletion = fleet.tenant.begin("DELETE", path_of(GROUP, web))
    launch = far.launch(**in_groups("web"))
    assert (deletion.result().status, launch.status) != (204, 202)
