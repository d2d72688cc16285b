"""Ports that are made first, several NICs, and lists that merge every kind of port."""

import pytest

from tests.networks.neutron import Neutron, address_of, on, path_of

FAR = "site-004"


def addresses_on(client, server_id):
    shown = client.show(server_id).server["addresses"]
    return {name: [each["addr"] for each in found] for name, found in shown.items()}


def test_a_port_places_its_server_and_outlasts_it(fleet, neutron, stranger):
    tenant, flat = fleet.tenant, neutron.named("network", FAR)
    port = neutron.port(flat, name="node-0")
    assert neutron.listed("port") == neutron.listed("port", "name=node-0") == [port]
    wanted = [{"uuid": flat["id"], "fixed_ip": address_of(port)}]
    stranger.client.launch(networks=wanted).expect(409)
    stranger.client.launch(**on(port)).expect(400)
    stranger.delete("port", port).expect(404)
    tenant.launch(site="site-002", **on(port)).expect(400)
    for _ in range(2):
        server_id = tenant.boot(**on(port))
        assert addresses_on(tenant, server_id) == {FAR: [address_of(port)]}
        assert [s["id"] for s in tenant.list(f"ip={address_of(port)}").json["servers"]] == [
            server_id
        ]
        assert neutron.ports_of(server_id) == [neutron.show("port", port)]
        tenant.launch(**on(port)).expect(409)
        neutron.destroy(server_id)
        assert neutron.show("port", port)["device_id"] == ""
    neutron.delete("port", port).expect(204)
    stranger.client.boot(networks=wanted)


def test_of_two_launches_on_one_port_one_gets_it(fleet, neutron):
    port = neutron.port(neutron.network(site=FAR))
    sent = [fleet.tenant.at(site).begin_launch(**on(port)) for site in fleet.sites]
    assert sorted(each.result().status for each in sent) == [202, 409, 409, 409]


def test_nics_are_attached_and_detached(fleet, neutron):
    tenant, network = fleet.tenant, neutron.network()
    server_id = tenant.boot(site=FAR, networks="auto")
    (first,) = neutron.ports_of(server_id)
    made = neutron.attach(server_id, net_id=network["id"]).expect(200).json["interfaceAttachment"]
    port = neutron.port(network)
    neutron.attach(server_id, port_id=port["id"]).expect(200)
    neutron.attach(server_id, port_id=port["id"]).expect(409)
    assert addresses_on(tenant, server_id)["net"] == [address_of(made), address_of(port)]
    assert tenant.list().json["servers"][0]["addresses"].keys() == {FAR, "net"}
    tenant.act(server_id, "addSecurityGroup", {"name": "skerry-ssh"}).expect(202)
    assert [len(each["security_groups"]) for each in neutron.ports_of(server_id)] == [2, 2, 2]
    tenant.act(server_id, "lock").expect(202)
    neutron.detach(server_id, port).expect(409)
    tenant.act(server_id, "unlock").expect(202)
    neutron.detach(server_id, first).expect(501)
    for each in (port, {"id": made["port_id"]}):
        neutron.detach(server_id, each).expect(202)
        neutron.detach(server_id, each).expect(404)
    assert sorted(neutron.ids("port")) == sorted([first["id"], port["id"]])


@pytest.mark.parametrize(
    ("fields", "status"),
    [
        ({"port_security_enabled": False, "security_groups": []}, 403),
        ({"allowed_address_pairs": [{"ip_address": "0.0.0.0/0"}]}, 403),
        ({"allowed_address_pairs": [{"ip_address": "1.2.3.4; accept"}]}, 400),
        ({"mac_address": "fa:16:3e:00:00:01"}, 501),
        ({"security_groups": ["00000000-0000-4000-8000-000000000000"]}, 404),
        ({"binding:vnic_type": "direct"}, 501),
    ],
)
def test_a_port_on_a_sites_network_takes_nothing_that_hosts_would_not_keep_safe(
    neutron, fields, status
):
    flat = neutron.named("network", FAR)
    port = neutron.port(flat)
    neutron.post("port", network_id=flat["id"], **fields).expect(status)
    neutron.put("port", port, **fields).expect(status)
    assert neutron.listed("port") == [port]


def test_every_kind_of_port_is_listed_once_whatever_the_page_and_the_order(
    fleet, neutron, stranger
):
    tenant, network, flat = fleet.tenant, neutron.network(), neutron.named("network", FAR)
    router = neutron.router(network)
    for number in range(3):
        tenant.boot(site=fleet.sites[number], networks="auto")
        neutron.port(flat, name=f"loose-{2 - number}")
        tenant.boot(site="site-002", **on(network, network))
    stranger.port(flat)
    fleet.world.run_for(5)
    every = neutron.ids("port")
    assert len(set(every)) == 13 and every == sorted(every, reverse=True)
    for size in (1, 2, 5):
        assert neutron.ids("port", f"limit={size}") == every
        assert neutron.ids("port", f"limit={size}&sort_key=id&sort_dir=asc") == every[::-1]
    by_name = neutron.listed("port", "limit=4&sort_key=name&sort_dir=asc")
    assert [port["name"] for port in by_name] == [""] * 10 + ["loose-0", "loose-1", "loose-2"]
    for query, count in (
        (f"network_id={network['id']}", 7),
        (f"device_id={router['id']}", 1),
        ("device_id=", 3),
        ("device_owner=compute:site-002", 7),
        ("status=DOWN", 3),
        (f"fixed_ips=subnet_id%3D{network['subnet']['id']}", 7),
        ("&".join(f"id={each}" for each in every), 13),
    ):
        assert len(neutron.ids("port", f"{query}&limit=2")) == count, query
    admin = Neutron(fleet.admin)
    assert admin.ids("port", f"project_id={tenant.project_id}") == every
    assert len(admin.ids("port", "device_id=")) == 4


def test_a_cut_site_serves_its_ports_and_nobody_calls_them_missing(fleet, neutron):
    network, near = neutron.network(site=FAR), neutron.named("network", "site-002")
    port, other = neutron.port(network), neutron.port(near)
    neutron.destroy(fleet.tenant.boot(2, FAR))
    fleet.world.run_for(5)
    fleet.cut(FAR)
    fleet.world.run_for(20)
    there = neutron.at(FAR)
    there.client.boot(**on(port, there.port(network), network))
    unseen = neutron.port(network, availability_zone_hints=["site-002"])
    url = f"{path_of('port')}?network_id={network['id']}"
    there.client.get(url).expect(503)
    own = there.client.get(f"{url}&freshness=true").expect(200).json
    assert (len(own["ports"]), own["freshness"]["unavailable_sites"]) == (3, fleet.sites[:3])
    neutron.delete("port", unseen).expect(204)
    neutron.get("port", port).expect(503)
    fleet.tenant.get(path_of("port") + "?complete=true").expect(503)
    last_known = {each["id"]: each["status"] for each in neutron.listed("port")}
    assert last_known == {port["id"]: "UNKNOWN", other["id"]: "DOWN"}
    partial = fleet.tenant.get(path_of("port") + "?freshness=true").expect(200).json
    assert (len(partial["ports"]), partial["freshness"]["unavailable_sites"]) == (1, [FAR])
    assert neutron.ids("port", f"network_id={near['id']}") == [other["id"]]


def test_tags_that_are_added_at_once_are_all_kept(fleet, neutron):
    network = neutron.network()
    for kind, item in (("network", network), ("port", neutron.port(network))):
        url = f"{path_of(kind, item)}/tags"
        sent = [fleet.tenant.at(site).begin("PUT", f"{url}/{site}") for site in fleet.sites]
        assert [each.result().status for each in sent] == [201] * 4
        fleet.world.run_for(5)
        assert neutron.ids(kind, f"tags={','.join(fleet.sites)}") == [item["id"]]


def test_a_walk_through_each_servers_ports_crosses_the_wan_only_at_first(fleet, neutron):
    tenant, network = fleet.tenant, neutron.network(site=FAR)
    neutron.router(network)
    tenant.launch(min_count=30, **on(network)).expect(202)
    fleet.world.run_for(5)
    servers = [server["id"] for server in tenant.list().json["servers"]]
    wanted = {port["device_id"]: port for port in neutron.listed("port")}
    waits = []
    for server_id in servers:
        began_at = fleet.world.now
        (port,) = neutron.ports_of(server_id)
        found = neutron.listed("floatingip", f"port_id={port['id']}")
        waits.append(fleet.world.now - began_at > 0.01)
        assert port["id"] == wanted[server_id]["id"] and len(found) == (server_id == servers[20])
        if server_id == servers[15]:
            neutron.floating(port_id=wanted[servers[20]]["id"]).expect(201)
    assert [step for step, has_waited in enumerate(waits) if has_waited and step != 8] == [
        *range(8),
        20,
    ]
