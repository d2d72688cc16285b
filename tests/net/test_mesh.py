"""Both ends agree on the links that they keep, and a site keeps as many in a fleet of any size."""

from collections import Counter

import pytest

from skerry.lab.geography import region_centres, site_position
from skerry.net.mesh import Mesh
from skerry.net.topology import Group, Member, Topology, group_of


def fleet_of(count, sizes=(3,)):
    def group(name, kind, number, region, size, position):
        names = [f"{name}/{n}" for n in range(size)]
        members = (Member(n, name, n, n, kind == "region" and n < names[2]) for n in names)
        return Group(name, kind, number, region, tuple(members), position=position)

    centres = region_centres(1, count // 30)
    groups = [group(f"r{n}", "region", n, f"r{n}", 5, at) for n, at in enumerate(centres)]
    for n in range(count):
        region = n % len(centres)
        position = site_position(1, f"s{n}", centres[region])
        groups.append(group(f"s{n}", "site", n, f"r{region}", sizes[n % len(sizes)], position))
    return Topology(groups)


def kept_by_sites(topology, every):
    nodes = [member.name for site in topology.sites()[::every] for member in site.members]
    return {name: Mesh(name, topology).peers for name in nodes}


def test_every_pair_of_300_sites_is_joined_and_a_sites_nodes_share_the_work():
    kept = kept_by_sites(fleet_of(300), every=37)
    joined = Counter(group_of(n) for n, peers in kept.items() for p in peers if p[0] == "s")
    assert set(joined.values()) == {299 + 3 * 2}
    assert max(map(len, kept.values())) <= min(map(len, kept.values())) + 1


@pytest.mark.parametrize("count", [60, 600])
def test_both_doors_keep_each_other(count):
    kept = kept_by_sites(fleet_of(count), every=7)
    pairs = {(name, peer) for name, peers in kept.items() for peer in peers if peer in kept}
    assert pairs and pairs == {(peer, name) for name, peer in pairs}


def test_a_site_of_one_or_two_nodes_is_joined_to_no_other_in_a_large_fleet():
    topology = fleet_of(1020, sizes=(1, 2, 3))
    for name, peers in kept_by_sites(topology, every=17).items():
        sites = {group_of(peer) for peer in peers if peer[0] == "s"} - {group_of(name)}
        is_small = len(topology.names_in(group_of(name))) < 3
        assert {len(topology.names_in(site)) for site in sites} <= (set() if is_small else {3})


@pytest.mark.parametrize("count", [1000, 5000])
def test_a_site_of_a_large_fleet_keeps_links_only_in_its_region(count):
    topology = fleet_of(count)
    kept = kept_by_sites(topology, every=count // 7)
    for name, peers in kept.items():
        regions = {topology.group(group_of(peer)).region for peer in peers}
        assert regions == {topology.group(group_of(name)).region}
    assert sum(map(len, kept.values())) / len(kept) <= 2 + 5 + 30 / 3
