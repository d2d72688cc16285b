"""A restore keeps the edits of ports whose server's own host was down."""

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.racks import RackHost
from tests.compute.sites import Site
from tests.compute.test_restore import back_up, restore
from tests.networks.neutron import on

FAR = "site-004"


@pytest.mark.parametrize("gap_s", [0, 10])
@pytest.mark.parametrize("is_own_host_first", [False, True])
def test_groups_and_floating_addresses_are_as_last_set(fleet, neutron, is_own_host_first, gap_s):
    def shown():
        return [
            (row.get("name"), row.get("security_groups"), row.get("port_id"), row["id"])
            for kind in ("port", "floatingip")
            for row in neutron.listed(kind)
        ]

    site = Site(fleet, FAR)
    neutron.router(network := neutron.network())
    door, shut = (neutron.make("security_group", name=name)["id"] for name in ("door", "shut"))
    near = neutron.at(FAR)
    ports = [near.port(network, security_groups=[door]) for _ in range(5)]
    servers = [site.tenant.boot(1, FAR, **on(port)) for port in ports]
    bound = ({"port_id": ports[2]["id"]}, {}, {"port_id": ports[4]["id"]})
    floating = [near.floating(**each).expect(201).json["floatingip"] for each in bound]
    (other := RackHost(fleet, FAR, 1, 16)).start()
    fleet.world.run_for(5)
    backup = back_up(site)
    site.agent.kill()
    neutron.put("port", ports[0], security_groups=[shut], name="after").expect(200)
    leave = {"removeSecurityGroup": {"name": "door"}}
    site.tenant.post(f"{COMPUTE}/servers/{servers[1]}/action", leave).expect(202)
    neutron.put("floatingip", floating[0], port_id=None).expect(200)
    neutron.put("floatingip", floating[1], port_id=ports[3]["id"]).expect(200)
    neutron.delete("floatingip", floating[2]).expect(204)
    fleet.world.run_for(15)
    before = shown()
    other.agent.kill()
    restore(site, backup)
    for agent in (site.agent, other.agent) if is_own_host_first else (other.agent, site.agent):
        fleet.world.run_for(gap_s)
        agent.start()
    fleet.world.run_for(20)
    assert shown() == before
