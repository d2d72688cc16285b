"""Placing servers that few hosts, or few parts of a host, can take."""

from collections import Counter

import pytest

from simulation.fleet.pins import DEDICATED, add_flavor
from simulation.fleet.sets import template
from skerry.compute.launching import placement
from skerry.models.hosts import Host
from skerry.runtime.errors import Conflict
from tests.compute.sets.owner import OwnedSet
from tests.compute.sites import HOST_1, HOST_2, HOST_3, HOST_4
from tests.compute.test_kept_room_counting import steer
from tests.compute.test_pins import pins_at
from tests.compute.test_placement import begin_member, new_group

HUGE, ALIAS = {"hw:mem_page_size": "large"}, "pci_passthrough:alias"


def test_no_numa_node_gets_more_vcpus_than_its_eight_cpus(make_site):
    site = make_site(hosts=1)
    flavor = add_flavor(site.admin, "huge", 4, HUGE, 2048)
    for _ in range(4):
        site.tenant.boot(flavorRef=flavor)
    confined = Counter()
    for (pins,) in pins_at(site.fleet).values():
        confined.update({cell.host_cell: len(cell.vcpus) for cell in pins.cells})
    assert max(confined.values()) <= 8


@pytest.mark.parametrize("order", [("own", "huge", "huge"), ("huge", "own", "huge")])
def test_shared_and_dedicated_guests_do_not_take_each_others_node(make_site, order):
    site = make_site(hosts=1)
    add_flavor(site.admin, "own", 8, DEDICATED, 2048)
    add_flavor(site.admin, "huge", 4, HUGE, 2048)
    for flavor in order:
        site.tenant.boot(flavorRef=flavor)
    cells = [cell for (pins,) in pins_at(site.fleet).values() for cell in pins.cells]
    assert Counter(cell.host_cell for cell in cells for _ in cell.vcpus) == {0: 8, 1: 8}


def test_a_numa_node_is_overcommitted_by_the_sites_ratio(make_site):
    site = make_site(hosts=1)
    flavor = add_flavor(site.admin, "huge", 5, HUGE, 2048)
    site.tenant.launch(flavorRef=flavor, min_count=3).expect(409)
    site.configure(cpu_ratio=2.0)
    site.tenant.launch(flavorRef=flavor, min_count=3).expect(202)
    with pytest.raises(Conflict, match="holds more than those ratios allow"):
        site.configure(cpu_ratio=1.0)


def test_a_pinned_set_is_spread_over_the_hosts_that_can_take_it(make_site):
    site = make_site(hosts=24)
    flavor = add_flavor(site.admin, "pinned", 4, DEDICATED)
    steer(site, flavor, hosts := [host.name for host in site.hypervisor.hosts[::8]])
    made = OwnedSet(site.tenant, per_site=3, server=template(flavorRef=flavor)).whole()
    assert sorted(map(site.host_of, made.ids())) == hosts


@pytest.mark.parametrize("policy", [None, "soft-anti-affinity"])
def test_a_pinned_batch_is_spread_too(make_site, policy):
    site = make_site(hosts=17)
    flavor = add_flavor(site.admin, "pinned", 4, DEDICATED)
    steer(site, flavor, hosts := [host.name for host in site.hypervisor.hosts[::8]])
    if policy:
        group = new_group(site.tenant, policy)
        begin_member(site.tenant, group, flavorRef=flavor, min_count=3).result().expect(202)
    else:
        site.tenant.launch(flavorRef=flavor, min_count=3).expect(202)
    assert [host.name for host in site.store.query(Host) if host.guests] == hosts


def test_members_that_come_one_by_one_find_the_last_hosts_without_one(make_site, monkeypatch):
    monkeypatch.setattr(placement, "WINDOW", 4)
    site = make_site(hosts=16)
    group = new_group(site.tenant, "soft-anti-affinity")
    members = []
    for _ in range(16):
        members.append(site.tenant.boot(group=group))
        site.tenant.boot(group=new_group(site.tenant, "affinity"))  # It moves the window on.
    assert len(set(map(site.host_of, members))) == 16


def test_an_evacuation_leaves_the_last_devices_to_the_server_that_needs_one(make_site):
    site = make_site(hosts=3)
    admin = site.admin
    every = add_flavor(admin, "every", 4, {ALIAS: "vf:8"})
    one = add_flavor(admin, "one", 4, DEDICATED | {ALIAS: "vf:1"})
    admin.boot(2, f"{site.name}:{HOST_1}")
    admin.boot(site=f"{site.name}:{HOST_2}", flavorRef=every)
    flavors = add_flavor(admin, "large", 12, {}), one
    both = {admin.boot(site=f"{site.name}:{HOST_3}", flavorRef=each) for each in flavors}
    site.change(HOST_3, fenced=True)
    assert set(site.run(site.hosts.evacuate(None, site.host(HOST_3))).moving) == both


def test_an_evacuation_spares_a_host_that_later_servers_need(make_site):
    """Two hosts can take the plain server, and three the others, which need all three."""
    site = make_site(hosts=5)
    admin, dead = site.admin, "site-001-host-05"
    most = add_flavor(admin, "most", 1, {ALIAS: "vf:6"})
    for host in HOST_1, HOST_2, HOST_3:
        admin.boot(site=f"{site.name}:{host}", flavorRef=most)
    for host in HOST_2, HOST_3:
        admin.boot(8, f"{site.name}:{host}")
    admin.boot(site=f"{site.name}:{HOST_4}", flavorRef=add_flavor(admin, "all", 4, {ALIAS: "vf:8"}))
    flavors = "c8", *[add_flavor(admin, "two", 1, {ALIAS: "vf:2"})] * 3
    every = {admin.boot(site=f"{site.name}:{dead}", flavorRef=each) for each in flavors}
    site.change(dead, fenced=True)
    assert set(site.run(site.hosts.evacuate(None, site.host(dead))).moving) == every
