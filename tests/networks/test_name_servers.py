"""An operator gives a site's own network its name servers."""

import pytest

from skerry.agent.libvirt.config_drive import config_drive
from skerry.compute.agents.protocol import BLUEPRINT
from skerry.models.hosts import Claim
from skerry.models.servers import Server
from skerry.runtime.errors import Invalid
from tests.compute.sites import Site
from tests.networks.neutron import on

FAR, SERVERS = "site-004", ("192.0.2.53", "192.0.2.54")


def test_its_subnet_shows_them_by_its_name_and_in_every_list(fleet, neutron):
    site = Site(fleet, FAR)
    for servers in (SERVERS, ()):
        site.configure(name_servers=servers * 2)
        fleet.world.run_for(3)
        assert neutron.named("subnet", FAR)["dns_nameservers"] == list(servers)
        listed = {each["name"]: each["dns_nameservers"] for each in neutron.listed("subnet")}
        assert listed == {name: list(servers) * (name == FAR) for name in fleet.sites}


@pytest.mark.parametrize("servers", [("dns.example",), ("2001:db8::53",), SERVERS * 3])
def test_wrong_ones_are_refused(fleet, servers):
    with pytest.raises(Invalid):
        Site(fleet, FAR).configure(name_servers=servers)


def test_a_guest_finds_them_on_its_config_drive(fleet, neutron):
    (site := Site(fleet, FAR)).configure(name_servers=SERVERS)
    asked = {"networks": "auto"}, on(neutron.port(neutron.named("network", FAR)))
    for server in [site.store.get(Server, fleet.tenant.boot(site=FAR, **each)) for each in asked]:
        call = site.agent.program._rpc.call_group(
            FAR, BLUEPRINT, (server.host, server.id, False), 5
        )
        blueprint = site.agent.run(call)
        guest = site.store.get(Claim, server.host, server.id).guest
        drive = config_drive(guest, blueprint, None, has_nic=True)
        assert all(f'{{"type": "dns", "address": "{each}"}}'.encode() in drive for each in SERVERS)
