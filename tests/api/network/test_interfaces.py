"""A server's port is the same in Nova and in Neutron, and cannot be changed."""

import pytest

from simulation.fleet.client import COMPUTE
from tests.api.network.test_ports import PORTS, boot
from tests.networks.neutron import Neutron


def port_of(tenant, server_id):
    (port,) = tenant.get(f"{PORTS}?device_id={server_id}").expect(200).json["ports"]
    return port


def test_an_interface_a_port_and_an_address_agree(fleet):
    tenant = fleet.tenant
    server_id, other_id = boot(tenant, "site-002"), boot(tenant, "site-002")
    port, url = port_of(tenant, server_id), f"{COMPUTE}/servers/{server_id}/os-interface"
    nic = {"port_id": port["id"], "net_id": port["network_id"], "port_state": "ACTIVE"}
    nic |= {"mac_addr": port["mac_address"], "fixed_ips": port["fixed_ips"]}
    assert tenant.using("2.69").get(url).json == {"interfaceAttachments": [nic]}
    assert tenant.get(f"{url}/{port['id']}").json == {"interfaceAttachment": nic | {"tag": None}}
    other = port_of(tenant, other_id)
    tenant.get(f"{url}/{other['id']}").expect(404)

    fleet.world.run_for(5)
    listed = tenant.get(f"{COMPUTE}/servers/detail").json["servers"][1]
    for row in (tenant.show(server_id).server, listed):
        mac = row["addresses"]["site-002"][0]["OS-EXT-IPS-MAC:mac_addr"]
        assert mac == port["mac_address"] != other["mac_address"] and mac.startswith("fa:")


def test_a_server_with_no_address_has_no_interface(fleet):
    server_id = fleet.tenant.boot(networks="none")
    reply = fleet.tenant.get(f"{COMPUTE}/servers/{server_id}/os-interface")
    assert reply.json == {"interfaceAttachments": []}
    fleet.tenant.put(f"{PORTS}/{server_id[:14]}8{server_id[15:]}", {"port": {}}).expect(404)


def group_names(tenant, server_id):
    return sorted(group["name"] for group in tenant.show(server_id).server["security_groups"])


@pytest.mark.parametrize("names", [["web"], ["skerry-ssh", "web"], ["default", "skerry-ssh"]])
def test_a_server_with_no_nic_keeps_its_groups_for_its_first(fleet, names):
    tenant, neutron = fleet.tenant, Neutron(fleet.tenant)
    web, network = neutron.make("security_group", name="web"), neutron.network()
    server_id = tenant.boot(networks="none", security_groups=[{"name": name} for name in names])
    neutron.attach(server_id, net_id=network["id"]).expect(200)
    assert group_names(tenant, server_id) == names
    first = port_of(tenant, server_id)
    assert sorted(first["security_groups"]) == sorted(
        neutron.named("security_group", name)["id"] for name in names
    )
    if "web" in names:
        neutron.delete("security_group", web).expect(409)
    neutron.attach(server_id, net_id=network["id"]).expect(200)
    neutron.detach(server_id, first).expect(202)
    assert group_names(tenant, server_id) == ["default"]
    neutron.delete("security_group", web).expect(204)


def test_a_first_nic_without_port_security_drops_no_group(fleet):
    tenant, neutron = fleet.tenant, Neutron(fleet.tenant)
    network = neutron.network(port_security_enabled=False)
    server_id = tenant.boot(networks="none", security_groups=[{"name": "skerry-ssh"}])
    neutron.attach(server_id, net_id=network["id"]).expect(400)
    assert group_names(tenant, server_id) == ["skerry-ssh"]
    neutron.attach(tenant.boot(networks="none"), net_id=network["id"]).expect(200)


def test_a_port_is_updated_only_to_what_it_is(fleet):
    tenant = fleet.tenant
    port = port_of(tenant, boot(tenant, "site-002"))
    url, address = f"{PORTS}/{port['id']}", port["fixed_ips"][0]["ip_address"]
    same = {name: port[name] for name in ("name", "admin_state_up", "security_groups")}
    same["fixed_ips"] = [{"ip_address": address}]
    assert tenant.put(url, {"port": same}).expect(200).json == {"port": port}
    for name, value in (
        ("name", "new"),
        ("admin_state_up", False),
        ("fixed_ips", []),
        ("fixed_ips", [{"ip_address": "192.0.2.1"}]),
        ("port_security_enabled", False),
    ):
        assert name.encode() in tenant.put(url, {"port": same | {name: value}}).expect(501).body
    tenant.put(url, {"port": {"network_id": port["network_id"]}}).expect(400)
    tenant.put(f"{PORTS}/{port['device_id']}", {"port": same}).expect(404)
    assert port_of(tenant, port["device_id"]) == port


@pytest.mark.parametrize("method", ["GET", "PUT"])
def test_only_a_servers_home_answers_for_its_interface(make_fleet, method):
    fleet = make_fleet(sites=4)
    port = port_of(fleet.tenant, boot(fleet.tenant, "site-004"))
    request = {
        "GET": (f"{COMPUTE}/servers/{port['device_id']}/os-interface",),
        "PUT": (f"{PORTS}/{port['id']}", {"port": {}}),
    }[method]
    fleet.world.run_for(5)
    fleet.cut("site-004")
    fleet.tenant.request(method, *request).expect(503)
    fleet.tenant.at("site-004").request(method, *request).expect(200)
