"""Dedicated CPUs, NUMA nodes, huge pages and PCI functions, as the fake hypervisor sees them."""

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.pins import DEDICATED, add_flavor, booked_twice
from skerry.compute.attachments.pins.books import flaws
from skerry.mapper import replace
from skerry.models.layouts import HostLayout
from tests.quota.test_repair import back_up, restore

SITE = "site-001"


def pins_at(fleet):
    """By server, with one entry for each of its guests. It also checks the site's books."""
    hypervisor, found = fleet.hypervisors[SITE], {}
    assert not hypervisor.overcommit_attempts
    assert not any(flaws(fleet.leader(SITE).program.homes.local))
    for host in hypervisor.hosts:
        guests = [guest for guest in hypervisor.guests(host.name) if guest.pins]
        assert not booked_twice(host.layout, [guest.pins for guest in guests])
        for guest in guests:
            found.setdefault(guest.server_id, []).append(guest.pins)
    return found


# Each of the two hosts has two cells of four cores, 16 GB of 2 MB pages, 8 of 1 GB, and 4 devices.
@pytest.mark.parametrize(
    ("vcpus", "ram_mb", "specs", "room"),
    [
        (3, 512, DEDICATED, 8),
        (3, 512, DEDICATED | {"hw:cpu_thread_policy": "isolate"}, 4),
        (6, 512, DEDICATED | {"hw:numa_nodes": "2"}, 4),
        (1, 3072, {"hw:mem_page_size": "1GB"}, 8),
        (1, 7168, {"hw:mem_page_size": "large"}, 12),
        (1, 20_000, {"hw:numa_nodes": "1"}, 4),
        (1, 512, {"pci_passthrough:alias": "vf:2"}, 8),
    ],
)
def test_racing_launches_get_exactly_what_there_is(fleet, vcpus, ram_mb, specs, room):
    tenant, flavor = fleet.tenant, add_flavor(fleet.admin, "special", vcpus, specs, ram_mb)
    racers = [
        tenant.at(site).begin_launch(site=SITE, flavorRef=flavor, max_count=count)
        for site in fleet.sites
        for count in (1, 3, 1)
    ]
    assert {racer.result().status for racer in racers} <= {202, 409}
    fleet.world.run_for(1)
    held = pins_at(fleet)
    assert len(held) == room
    assert b"pins" in tenant.launch(site=SITE, flavorRef=flavor).expect(409).body
    tenant.destroy(gone := next(iter(held)))
    tenant.wait_for(gone, "DELETED")
    tenant.boot(site=SITE, flavorRef=flavor)
    assert len(pins_at(fleet)) == room


def test_a_guest_keeps_its_pins_through_every_step_on_its_host_and_every_crash(fleet):
    tenant, specs = fleet.tenant, DEDICATED | {"pci_passthrough:alias": "vf:1"}
    server_id = tenant.boot(site=SITE, flavorRef=add_flavor(fleet.admin, "special", 4, specs))
    before = pins_at(fleet)
    for process in fleet.leader(SITE), fleet.agent(SITE):
        process.kill()
        process.start()
    fleet.wait_until_serving()
    rebuild = {"imageRef": tenant.show(server_id).server["image"]["id"]}
    for action, argument in ("os-stop", None), ("rebuild", rebuild), ("reboot", {"type": "HARD"}):
        tenant.act(server_id, action, argument).expect(202)
        tenant.wait_for(server_id, "ACTIVE" if action == "reboot" else "SHUTOFF")
        assert pins_at(fleet) == before


@pytest.mark.parametrize(("ending", "cpus"), [("confirmResize", 8), ("revertResize", 2)])
def test_a_resize_pins_afresh_on_another_host_and_frees_the_end_that_it_leaves(fleet, ending, cpus):
    tenant = fleet.tenant
    small, large = (add_flavor(fleet.admin, f"d{n}", n, DEDICATED) for n in (2, 8))
    server_id = tenant.boot(site=SITE, flavorRef=small)
    tenant.act(server_id, "resize", {"flavorRef": large}).expect(202)
    tenant.wait_for(server_id, "VERIFY_RESIZE")
    assert sorted(len(pins.cpus) for pins in pins_at(fleet)[server_id]) == [2, 8]
    tenant.act(server_id, ending)
    tenant.wait_for(server_id, "ACTIVE")
    assert [len(pins.cpus) for pins in pins_at(fleet)[server_id]] == [cpus]
    tenant.resize(server_id, 16).expect(202)
    tenant.wait_for(server_id, "VERIFY_RESIZE")
    tenant.act(server_id, "confirmResize")
    tenant.wait_for(server_id, "ACTIVE")
    assert pins_at(fleet) == {}
    assert not any(row.taken for row in fleet.leader(SITE).program.homes.local.query(HostLayout))


def test_a_restored_site_books_none_of_the_pins_that_it_forgot(fleet):
    tenant, specs = fleet.tenant, DEDICATED | {"pci_passthrough:alias": "vf:1"}
    order = {"site": SITE, "flavorRef": add_flavor(fleet.admin, "special", 4, specs)}
    deleted = tenant.boot(**order)
    backup = back_up(fleet, SITE)
    tenant.destroy(deleted).expect(204)
    tenant.wait_for(deleted, "DELETED")
    forgotten = [tenant.boot(**order) for _ in range(5)]
    before = pins_at(fleet)

    restore(fleet, SITE, backup)
    for server_id in forgotten:
        tenant.wait_for(server_id, "ACTIVE")
    tenant.act(deleted, "reboot", {"type": "HARD"})
    fleet.world.run_for(5)
    assert pins_at(fleet).items() >= before.items()
    tenant.destroy(deleted)
    fleet.world.run_for(5)
    assert [tenant.launch(**order).status for _ in range(4)] == [202, 202, 202, 409]
    fleet.world.run_for(1)
    assert len(pins_at(fleet)) == 8


def test_a_device_is_on_its_guests_numa_node_unless_the_flavor_allows_another(fleet):
    specs = DEDICATED | {"pci_passthrough:alias": "vf:5"}
    near = add_flavor(fleet.admin, "near", 2, specs)
    far = add_flavor(fleet.admin, "far", 2, specs | {"hw:pci_numa_affinity_policy": "preferred"})
    fleet.tenant.launch(site=SITE, flavorRef=near).expect(409)
    fleet.tenant.boot(site=SITE, flavorRef=far)


def test_ordinary_guests_get_no_thread_of_a_dedicated_core(make_fleet):
    fleet = make_fleet(hosts=1)
    specs = DEDICATED | {"hw:cpu_thread_policy": "isolate"}
    flavor = add_flavor(fleet.admin, "alone", 4, specs)
    fleet.tenant.boot(site=SITE, flavorRef=flavor)
    fleet.tenant.boot(site=SITE, cores=4)
    fleet.tenant.launch(site=SITE, flavorRef=flavor).expect(409)
    fleet.tenant.boot(site=SITE, cores=4)
    fleet.tenant.launch(site=SITE).expect(409)


def test_specs_that_contradict_themselves_are_refused_with_the_cause(fleet):
    for number, (specs, cause) in enumerate(
        [
            ({"hw:cpu_policy": "mixed"}, b"shared or dedicated"),
            ({"hw:cpu_thread_policy": "isolate"}, b"needs hw:cpu_policy"),
            ({"hw:numa_nodes": "3"}, b"do not divide"),
            ({"hw:numa_nodes": "0"}, b"above 0"),
            ({"hw:numa_nodes": "2", "hw:numa_cpus.0": "0-2"}, b"do not divide"),
            ({"hw:numa_cpus.1": "0"}, b"more NUMA nodes"),
            ({"hw:numa_cpus.0": "0-99999999999"}, b"list of CPUs"),
            ({"hw:mem_page_size": "1GB"}, b"whole number of pages"),
            ({"hw:mem_page_size": "huge"}, b"such as 2MB"),
            ({"pci_passthrough:alias": "vf:many"}, b"name:2"),
            ({"hw:cpu_sockets": "3"}, b"do not make 4"),
        ]
    ):
        flavor = add_flavor(fleet.admin, f"bad-{number}", 4, specs, 512)
        assert cause in fleet.tenant.launch(flavorRef=flavor).expect(400).body
    assert fleet.tenant.list().json["servers"] == []


def test_only_a_private_flavor_gets_a_nic(fleet):
    hypervisor, specs = fleet.hypervisors[SITE], {"pci_passthrough:alias": "vf:1"}
    hypervisor.hosts = [
        replace(host, layout=replace(host.layout, devices=devices))
        for host in hypervisor.hosts
        for devices in [tuple(replace(each, vlan=300) for each in host.layout.devices)]
    ]
    fleet.agent(SITE).kill()
    fleet.agent(SITE).start()
    fleet.world.run_for(5)
    admin, tenant, public = fleet.admin, fleet.tenant, add_flavor(fleet.admin, "public", 2, specs)
    assert b"is public" in tenant.launch(site=SITE, flavorRef=public).expect(400).body
    tenant.act(tenant.boot(site=SITE), "resize", {"flavorRef": public}).expect(400)

    flavor = {"id": "own", "name": "own", "vcpus": 1, "ram": 512, "disk": 1}
    admin.post(f"{COMPUTE}/flavors", {"flavor": flavor | {"os-flavor-access:is_public": False}})
    admin.post(f"{COMPUTE}/flavors/own/os-extra_specs", {"extra_specs": specs}).expect(200)
    admin.post(f"{COMPUTE}/flavors/own/action", {"addTenantAccess": {"tenant": tenant.project_id}})
    fleet.world.run_for(2)
    server_id = tenant.boot(site=SITE, flavorRef="own")
    assert pins_at(fleet)[server_id][0].devices
