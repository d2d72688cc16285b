"""A new port follows every edit that its endpoint has confirmed, though its site's copy is late."""

import pytest

from skerry.networks.copier import Copier
from tests.networks.neutron import SSH, address_of, on

FAR = "site-004"


@pytest.fixture
def network(neutron):
    return neutron.network(port_security_enabled=False)


@pytest.fixture(params=["launch", "attach", "make"])
def new_port(request, fleet, neutron, network, monkeypatch):
    """From now on, a site fetches the plan only when a request makes it."""
    server_id = fleet.tenant.boot(1, FAR, **on(network))
    neutron.port(network, availability_zone_hints=[FAR])
    fleet.world.run_for(5)

    def new_port(neutron):
        if request.param == "launch":
            return neutron.ports_of(neutron.client.boot(1, FAR, **on(network)))[0]
        if request.param == "make":
            return neutron.port(network, availability_zone_hints=[FAR])
        reply = neutron.attach(server_id, net_id=network["id"]).expect(200)
        return neutron.show("port", {"id": reply.json["interfaceAttachment"]["port_id"]})

    with monkeypatch.context() as patch:
        patch.setattr(Copier, "_is_due", lambda *_: False)
        yield new_port


def test_a_port_has_the_security_that_its_network_was_just_given(neutron, network, new_port):
    neutron.put("network", network, port_security_enabled=True).expect(200)
    port = new_port(neutron)
    assert port["port_security_enabled"] and port["security_groups"]


def test_a_port_has_an_address_of_the_pool_that_was_just_set(neutron, network, new_port):
    pool = {"start": "192.168.1.200", "end": "192.168.1.250"}
    neutron.put("subnet", network["subnet"], allocation_pools=[pool]).expect(200)
    assert 200 <= int(address_of(new_port(neutron)).rpartition(".")[2]) <= 250


def test_a_cut_site_that_lacks_only_other_edits_goes_on(fleet, neutron, new_port):
    neutron.allow(neutron.make("security_group", name="web"), **SSH).expect(201)
    fleet.world.run_for(5)
    fleet.cut(FAR)
    assert address_of(new_port(neutron.at(FAR)))
