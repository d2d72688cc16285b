"""Real guests at two sites go on reaching each other, while and after their fleet is upgraded."""

from contextlib import ExitStack

import pytest

from tests.agent.machines import need_networks, need_real_guests
from tests.lab.test_tenant_networks import TenantSite

pytestmark = pytest.mark.slow


def test_guests_keep_their_ways_and_hosts_with_old_guards_get_new_ones(make_old_desk, tmp_path):
    need_real_guests(), need_networks()
    desk = make_old_desk(sites=2, hosts=1, driver="libvirt")
    with ExitStack() as stack:
        site = TenantSite(desk.fleet, stack, tmp_path)

        def launch_pair(tenant):
            web = site.make(tenant, "security_group", name="web")
            site.allow(tenant, 80, remote_group_id=web["id"])
            subnet = site.subnet(tenant, "192.168.1.0/24")
            site.launch_on(tenant, 1, subnet)
            site.launch_on(tenant, 2, subnet, "site-002", port_first=True)
            return {f"{tenant}{n}": {f"{tenant}{3 - n}:80"} for n in (1, 2)}

        site.expect(**(reached := launch_pair("red")))
        desk.install_present()
        desk.run("restart")
        site.expect(**reached | launch_pair("blue"))
        site.allow("red", 22, remote_group_id=site.web_of("red"))
        site.expect(red1={"red2:80", "red2:22"}, blue1={"blue2:80"})
