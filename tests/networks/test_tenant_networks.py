"""Networks, subnets, routers and floating addresses."""

import pytest

from skerry.networks.ids import EXTERNAL_NETWORK
from tests.compute.sites import Site
from tests.networks.neutron import address_of, on
from tests.networks.test_ports import addresses_on

FAR = "site-004"


def test_the_usual_tutorial_is_built_and_can_be_taken_down_only_in_order(fleet, neutron):
    tenant, network = fleet.tenant, neutron.network()
    server_id = tenant.boot(**on(network))
    (port,) = neutron.ports_of(server_id)
    floating = neutron.floating().expect(201).json["floatingip"]
    neutron.put("floatingip", floating, port_id=port["id"]).expect(404)
    router = neutron.router(network)
    neutron.put("floatingip", floating, port_id=port["id"]).expect(200)
    neutron.floating(port_id=port["id"]).expect(409)
    assert addresses_on(tenant, server_id) == {
        "net": [address_of(port), floating["floating_ip_address"]]
    }
    assert neutron.show("floatingip", floating)["router_id"] == router["id"]
    (as_nova,) = tenant.using("2.1").get("/compute/v2.1/os-floating-ips").json["floating_ips"]
    assert (as_nova["instance_id"], as_nova["fixed_ip"]) == (server_id, address_of(port))

    neutron.interface("remove", router, network).expect(409)
    neutron.put("router", router, external_gateway_info=None).expect(409)
    neutron.delete("router", router).expect(409)
    neutron.put("floatingip", floating, port_id=None).expect(200)
    neutron.interface("remove", router, network).expect(200)
    neutron.delete("router", router).expect(204)
    neutron.put("subnet", network["subnet"], gateway_ip=None).expect(409)
    neutron.delete("subnet", network["subnet"]).expect(409)
    neutron.delete("network", network).expect(409)
    neutron.destroy(server_id)
    neutron.delete("network", network).expect(204)
    neutron.get("subnet", network["subnet"]).expect(404)
    neutron.delete("floatingip", floating).expect(204)
    assert neutron.listed("port") == neutron.listed("floatingip") == []


def test_a_hint_chooses_a_site_only_for_a_request_that_names_none(fleet, neutron):
    tenant, network = fleet.tenant, neutron.network(availability_zone_hints=[FAR, "site-003"])
    for endpoint, named, chosen in (
        ("site-001", None, FAR),
        ("site-003", None, "site-003"),
        ("site-003", "site-002", "site-002"),
    ):
        server_id = tenant.at(endpoint).boot(site=named, **on(network))
        assert tenant.show(server_id).server["OS-EXT-AZ:availability_zone"] == chosen
    pinned = neutron.port(network, availability_zone_hints=[FAR])
    assert b"hints" in tenant.launch(site="site-002", **on(pinned)).expect(400).body
    tenant.boot(site="site-002", **on(neutron.port(network, availability_zone_hints=["site-002"])))
    neutron.post("port", network_id=network["id"], availability_zone_hints=["none"]).expect(400)


def test_a_router_joins_networks_of_any_sites_and_a_floating_address_has_one(fleet, neutron):
    first, second = neutron.network(site="site-002"), neutron.network("b", "192.168.2.0/24", FAR)
    router = neutron.router(first, second)
    neutron.interface("add", router, neutron.network("y", "192.168.0.0/16")).expect(400)
    floating = neutron.floating().json["floatingip"]
    pinned = neutron.port(second, availability_zone_hints=[FAR])
    refusal = neutron.put("floatingip", floating, port_id=pinned["id"]).expect(400)
    assert FAR.encode() in refusal.body
    (port,) = neutron.ports_of(fleet.tenant.boot(site="site-003", **on(first)))
    neutron.floating(port_id=port["id"]).expect(201)
    neutron.interface("remove", router, first).expect(409)


def test_a_subnet_gives_each_address_once_and_two_projects_can_have_the_same(
    fleet, neutron, stranger
):
    for owner in (neutron, stranger):
        network = owner.network(cidr="192.168.1.0/28", site=FAR)
        wanted = [{"ip_address": "192.168.1.9"}]
        owner.port(network, fixed_ips=wanted)
        owner.post("port", network_id=network["id"], fixed_ips=wanted).expect(409)
        owner.client.launch(min_count=7, **on(network, network)).expect(409)
        owner.client.launch(min_count=5, **on(network, network)).expect(202)
        owner.client.launch(min_count=1, max_count=4, **on(network)).expect(202)
        owner.post("port", network_id=network["id"]).expect(409)
        given = sorted(int(address_of(port).rpartition(".")[2]) for port in owner.listed("port"))
        assert given == list(range(2, 15))
    neutron.post("port", network_id=network["id"]).expect(404)
    neutron.client.launch(**on(network)).expect(400)
    neutron.interface("add", neutron.router(), network).expect(404)
    stranger.make("subnet", network_id=network["id"], cidr="192.168.2.0/30", ip_version=4)
    assert addresses_on(stranger.client, stranger.client.boot(**on(network))) == {
        "net": ["192.168.2.2"]
    }


@pytest.mark.parametrize(
    ("fields", "status"),
    [
        ({"cidr": "192.168.1.128/25"}, 400),
        ({"cidr": "127.0.0.0/24"}, 400),
        ({"cidr": "192.168.2.0/31"}, 400),
        ({"cidr": "2001:db8::/64", "ip_version": 6}, 400),
        ({"gateway_ip": "192.168.3.1"}, 400),
        ({"allocation_pools": [{"start": "192.168.2.1", "end": "192.168.2.9"}]}, 409),
        ({"allocation_pools": [{"start": "192.168.2.9", "end": "192.168.2.2"}]}, 400),
        ({"dns_nameservers": ["example.org"]}, 400),
        ({"host_routes": [{"destination": "10.0.0.1/8", "nexthop": "192.168.2.5"}]}, 400),
        ({"network_id": EXTERNAL_NETWORK}, 403),
    ],
)
def test_a_bad_subnet_is_refused(neutron, fields, status):
    network = neutron.network()
    sound = {"network_id": network["id"], "cidr": "192.168.2.0/24", "ip_version": 4}
    neutron.post("subnet", **sound | fields).expect(status)
    assert neutron.show("network", network)["subnets"] == [network["subnet"]["id"]]


def test_a_launch_on_a_network_of_its_site_waits_for_no_other(fleet, neutron):
    tenant, network = fleet.tenant.at(FAR), neutron.network(site=FAR)
    neutron.make("security_group", name="web")
    neutron.destroy(tenant.boot(4))
    fleet.world.run_for(5)
    began_at = fleet.world.now
    tenant.launch(security_groups=[{"name": "web"}], **on(network)).expect(202)
    assert fleet.world.now - began_at < 0.015


def test_a_refused_or_failed_launch_keeps_no_port(fleet, neutron):
    network = neutron.network(site=FAR)
    port = neutron.port(network)
    fleet.admin.set_limits(fleet.tenant.project_id, cores=1).expect(200)
    fleet.tenant.launch(2, key="once", **on(port, network)).expect(403)
    Site(fleet, FAR).misbehave(boot_fails_on=("*",))
    fleet.tenant.wait_for(fleet.tenant.launch(**on(port, network)).id, "ERROR", 300)
    assert [(each["id"], each["device_id"]) for each in neutron.listed("port")] == [
        (port["id"], "")
    ]
