"""Open bugs in the counting of room. Each test's last assertion is the promise."""

from collections import Counter

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.pins import DEDICATED, add_flavor
from simulation.fleet.sets import template
from skerry.models.hosts import Host
from tests.compute.sets.owner import OwnedSet
from tests.compute.sites import HOST_1, HOST_2, HOST_3
from tests.compute.test_kept_room import others_take, reserve, shown
from tests.compute.test_pins import pins_at


def open_bug(name):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=f"journal/bugs/{name}.md")


def steer(site, flavor, hosts):
    admin, url = site.admin, f"{COMPUTE}/os-aggregates"
    made = admin.post(url, {"aggregate": {"name": "fast"}}).expect(200).json["aggregate"]
    additions = [{"add_host": {"host": host}} for host in hosts]
    for action in *additions, {"set_metadata": {"metadata": {"fast": "yes"}}}:
        admin.post(f"{url}/{made['id']}/action", action).expect(200)
    specs = {"extra_specs": {"aggregate_instance_extra_specs:fast": "yes"}}
    admin.post(f"{COMPUTE}/flavors/{flavor}/os-extra_specs", specs).expect(200)
    site.world.run_for(12)


def remove(client, server_id):
    client.destroy(server_id).expect(204)
    client.wait_for(server_id, "DELETED")


@open_bug("numa-guests-overfill-one-nodes-cpus")
def test_no_numa_node_gets_more_vcpus_than_its_eight_cpus(make_site):
    site = make_site(hosts=1)
    flavor = add_flavor(site.admin, "huge", 4, {"hw:mem_page_size": "large"}, 2048)
    for _ in range(4):
        site.tenant.boot(flavorRef=flavor)
    confined = Counter()
    for (pins,) in pins_at(site.fleet).values():
        confined.update({cell.host_cell: len(cell.vcpus) for cell in pins.cells})
    assert max(confined.values()) <= 8


@open_bug("other-project-takes-kept-room-after-resize")
def test_the_room_that_a_resize_frees_returns_to_its_reserve(site):
    reserve(site, c8=1)
    # Twice, as the keeper's round could fall just after one confirmation.
    for _ in range(2):
        server_id = site.tenant.boot(8)
        neighbour = site.admin.boot(8, f"{site.name}:{site.host_of(server_id)}")
        site.tenant.resize(server_id, 16).expect(202)
        site.tenant.wait_for(server_id, "VERIFY_RESIZE")
        site.tenant.act(server_id, "confirmResize").expect(204)
        site.tenant.wait_for(server_id, "ACTIVE")
        if (status := site.admin.launch(8).status) != 409:
            break
        remove(site.tenant, server_id)
        remove(site.admin, neighbour)
    assert status == 409


@open_bug("reserve-keeps-room-twice-after-replacements")
def test_servers_that_replace_others_count_towards_the_reserve(site):
    reserve(site, c8=2)
    for server_id in [site.tenant.boot(8) for _ in range(4)][:2]:
        remove(site.tenant, server_id)
    site.world.run_for(15)
    assert others_take(site) == 16


@open_bug("reserve-of-room-refused-for-servers-that-run")
def test_a_full_site_reserves_the_room_of_servers_that_run(site):
    for owner in site.tenant, site.tenant, site.admin, site.admin:
        owner.boot(8)
    reserve(site, status=200, c8=2)


@open_bug("failed-boot-ignores-its-kept-room")
def test_a_failed_boot_goes_on_to_a_host_that_keeps_room_for_it(site):
    reserve(site, c16=2)
    statuses = []
    for broken in HOST_1, HOST_2:
        site.misbehave(boot_fails_on=(broken,))
        server_id = site.tenant.launch(16).expect(202).id
        site.world.run_for(10)
        statuses.append(site.tenant.show(server_id).server["status"])
        site.mend()
        remove(site.tenant, server_id)
    assert statuses == ["ACTIVE", "ACTIVE"]


@open_bug("kept-room-is-held-where-its-flavor-cannot-go")
def test_room_that_is_held_can_be_used_after_its_flavor_is_steered(site):
    reserve(site, c16=1)
    steer(site, "c16", [host.name for host in site.store.query(Host) if not host.kept])
    others_take(site)
    assert not shown(site)["is_held"] or site.tenant.launch(16).status == 202


@open_bug("pinned-set-lands-on-one-host")
def test_a_pinned_set_is_spread_over_the_hosts_that_can_take_it(make_site):
    site = make_site(hosts=24)
    flavor = add_flavor(site.admin, "pinned", 4, DEDICATED)
    steer(site, flavor, hosts := [host.name for host in site.hypervisor.hosts[::8]])
    made = OwnedSet(site.tenant, per_site=3, server=template(flavorRef=flavor)).whole()
    assert sorted(map(site.host_of, made.ids())) == hosts


@open_bug("evacuation-strands-the-server-with-devices")
def test_an_evacuation_leaves_the_last_devices_to_the_server_that_needs_one(make_site):
    site = make_site(hosts=3)
    admin, alias = site.admin, "pci_passthrough:alias"
    every = add_flavor(admin, "every", 4, {alias: "vf:8"})
    one = add_flavor(admin, "one", 4, DEDICATED | {alias: "vf:1"})
    admin.boot(2, f"{site.name}:{HOST_1}")
    admin.boot(site=f"{site.name}:{HOST_2}", flavorRef=every)
    flavors = add_flavor(admin, "large", 12, {}), one
    both = {admin.boot(site=f"{site.name}:{HOST_3}", flavorRef=each) for each in flavors}
    site.change(HOST_3, fenced=True)
    assert set(site.run(site.hosts.evacuate(None, site.host(HOST_3))).moving) == both
