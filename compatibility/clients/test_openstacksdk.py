import openstack.exceptions
import pytest


def test_a_tenants_day_through_the_cloud_layer(lab):
    cloud = lab.connect("demo", "site-002")
    cloud.create_keypair("sdk")
    server = cloud.create_server(
        "app",
        image="cirros",
        flavor="c1",
        key_name="sdk",
        network="site-003",
        meta={"名前": "値"},
        userdata="#!/bin/sh\n",
        security_groups=["default"],
        wait=True,
    )
    assert server.public_v4 == server.addresses["site-003"][0]["addr"]
    assert [group["name"] for group in cloud.list_server_security_groups(server)] == ["default"]
    cloud.set_server_metadata("app", {"tier": "1"})
    assert cloud.get_server("app", detailed=True).metadata == {"名前": "値", "tier": "1"}
    cloud.update_server("app", name="app-renamed")
    cloud.rebuild_server(server.id, cloud.get_image_id("debian-12"), wait=True)
    assert cloud.get_compute_limits().total_instances_used >= 1
    assert cloud.delete_server("app-renamed", wait=True, delete_ips=True)
    assert cloud.delete_keypair("sdk")
    assert cloud.get_server("app-renamed") is None


def test_a_batch_through_the_compute_proxy(lab):
    cloud = lab.connect("demo", "site-001")
    compute = cloud.compute
    compute.create_server(
        name="batch",
        image_id=cloud.image.find_image("cirros").id,
        flavor_id=compute.find_flavor("c1").id,
        networks="none",
        min_count=5,
        max_count=5,
    )
    servers = list(compute.servers(name="^batch", limit=2))
    assert len({server.id for server in servers}) == len(servers) == 5

    server = compute.wait_for_server(servers[0], interval=0.2)
    compute.resize_server(server, compute.find_flavor("c4"))
    compute.wait_for_server(compute.get_server(server.id), "VERIFY_RESIZE", interval=0.2)
    with pytest.raises(openstack.exceptions.ConflictException):
        compute.pause_server(server)
    compute.revert_server_resize(server)
    assert compute.wait_for_server(compute.get_server(server.id), interval=0.2).flavor.vcpus == 1

    for server in servers:
        compute.delete_server(server)
        compute.wait_for_delete(server, interval=0.2)
    assert list(compute.servers(name="^batch")) == []


@pytest.mark.parametrize("limit", [1, 100])
def test_role_assignments_are_paged_to_their_end(lab, limit):
    identity = lab.connect("admin", "site-001").identity
    whole = [each.links for each in identity.role_assignments()]
    assert [each.links for each in identity.role_assignments(limit=limit)] == whole != []


def test_services_with_a_limit_are_each_listed_once(lab):
    compute = lab.connect("admin", "site-001").compute
    whole = [each.id for each in compute.services()]
    assert [each.id for each in compute.services(limit=2)] == whole != []


def test_a_servers_interface_leads_to_its_port_and_its_host_to_a_provider(lab):
    cloud = lab.connect("admin", "site-001")
    server = cloud.create_server("wired", "cirros", "c1", network="site-003", wait=True)
    (nic,) = cloud.compute.server_interfaces(server)
    (port,) = cloud.network.ports(fixed_ips=f"ip_address={server.public_v4}")
    assert (nic.port_id, nic.mac_addr) == (port.id, port.mac_address)
    provider = cloud.placement.find_resource_provider(server.compute_host, ignore_missing=False)
    inventories = cloud.placement.resource_provider_inventories(provider)
    assert {each.resource_class for each in inventories} == {"VCPU", "MEMORY_MB", "DISK_GB"}
    cloud.delete_server(server.id, wait=True)
