"""A restored site hears of a changed plan before it hears the host of a server that uses it."""

import pytest

from simulation.fleet.client import COMPUTE
from tests.compute.sites import Site
from tests.compute.test_restore import back_up, restore
from tests.networks.neutron import in_groups, on

FAR = "site-004"
CHANGES = "none", "network renamed", "group renamed", "former group deleted"


@pytest.mark.parametrize("is_fenced", [False, True])
@pytest.mark.parametrize("change", CHANGES)
def test_a_restore_keeps_a_servers_edits_whatever_became_of_its_plan(
    fleet, neutron, change, is_fenced
):
    def act(**body):
        site.tenant.post(f"{COMPUTE}/servers/{server_id}/action", body).expect(202)

    def shown():
        server = site.admin.show(server_id).expect(200).server
        return server["name"], server["status"], server.get("security_groups")

    site, network = Site(fleet, FAR), neutron.network()
    web, _ = (neutron.make("security_group", name=name) for name in ("web", "door"))
    server_id = site.tenant.boot(1, FAR, **in_groups("web", "door") | on(network))
    backup = back_up(site)
    if change == "network renamed":
        neutron.put("network", network, name="renamed").expect(200)
    elif change == "group renamed":
        neutron.put("security_group", web, name="renamed").expect(200)
    elif change == "former group deleted":
        act(removeSecurityGroup={"name": "web"})
        neutron.delete("security_group", web).expect(204)
    site.tenant.put(f"{COMPUTE}/servers/{server_id}", {"server": {"name": "later"}}).expect(200)
    act(removeSecurityGroup={"name": "door"})
    site.world.run_for(5)
    before = shown()

    site.agent.kill()
    restore(site, backup)
    site.world.run_for(25)
    for host in site.hypervisor.hosts if is_fenced else ():
        site.change(host.name, fenced=True, gives_up_disks=False)
    site.world.run_for(10)
    site.agent.start()
    site.world.run_for(30)
    assert shown() == before
    for host in site.hypervisor.hosts:
        site.change(host.name, fenced=False)
