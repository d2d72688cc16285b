"""Ports move between real sites before, while and after their fleet is upgraded."""

import pytest

from skerry.lab.catalog import IMAGES

pytestmark = pytest.mark.slow

PORTS = "/network/v2.0/ports"
SITES = ("site-001", "site-002", "site-003")


def test_each_stays_with_its_server_or_stays_deleted(make_old_desk):
    desk = make_old_desk(sites=3, hosts=2)
    tenant, servers, deleted = desk.fleet.new_tenant("web", cores=60, instances=60), {}, []

    def make(kind, **fields):
        made = tenant.at(SITES[0]).send("POST", f"/network/v2.0/{kind}s", {kind: fields})
        return made.expect(201).json[kind]["id"]

    def move_two(site):
        """Whether a launch was accepted before its port had come, as it is after the upgrade."""
        for stays in (True, False):
            port_id = make("port", network_id=network)
            server = {"name": "vm", "flavorRef": "c1", "imageRef": IMAGES["cirros"]}
            server |= {"availability_zone": site, "networks": [{"port": port_id}]}
            sent = tenant.at(SITES[0]).send("POST", "/compute/v2.1/servers", {"server": server})
            server_id = sent.expect(202).json["server"]["id"]
            was_early = not tenant.show(site, server_id).json["server"]["addresses"]
            tenant.wait_for(site, server_id, "ACTIVE")
            if stays:
                servers[port_id] = server_id
            else:
                tenant.at(SITES[0]).send("DELETE", f"{PORTS}/{port_id}").expect(204)
                deleted.append(port_id)
        for client in map(tenant.at, SITES):
            listed = client.send("GET", PORTS).expect(200).json["ports"]
            assert {port["id"]: port["device_id"] for port in listed} == servers
            for port_id in (*servers, *deleted):
                client.send("GET", f"{PORTS}/{port_id}").expect(200 if port_id in servers else 404)
        return was_early

    network = make("network", name="inside")
    make("subnet", network_id=network, cidr="192.168.1.0/24", ip_version=4)
    move_two(SITES[1])
    desk.install_present()
    for group in (SITES[1], "region-01", SITES[0]):
        desk.run("restart", group)
        desk.fleet.wait_until_healthy()
        for site in SITES[1:]:
            move_two(site)
    desk.run("restart")
    assert any(move_two(site) for site in SITES[1:] * 8)
    for site in SITES[1:]:
        move_two(site)
