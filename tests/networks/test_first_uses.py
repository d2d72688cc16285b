"""What a network at many sites costs the fleet, in counted work."""

from collections import Counter

import pytest
from msgspec.structs import replace

from simulation.checks.networks import (
    count_far_ports,
    send_packets,
    stale_far_ports,
    unknown_far_ports,
)
from skerry.compute.far_ports import publisher
from skerry.compute.far_ports.protocol import CHANGED, READ, TIE, Hint, Interest, Offer
from skerry.models.far_ports import FarPage, FarSite, ports_in
from skerry.networks.home import PlanHome
from skerry.networks.shares import copy_of
from skerry.runtime.errors import Forbidden
from tests.compute.sites import Site
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up
from tests.networks.neutron import Neutron, on
from tests.networks.test_far_ports import end_of


@pytest.fixture
def make_fleet(make_fleet):
    """Other sites are shown only the ports of hosts that have addresses."""

    def make(**layout):
        fleet = make_fleet(**layout)
        for site in (Site(fleet, name) for name in fleet.sites):
            site.hypervisor.hosts = [replace(h, ip=end_of(h.name)) for h in site.hypervisor.hosts]
            site.agent.kill()
            site.agent.start()
        fleet.world.run_for(5)
        return fleet

    return make


@pytest.fixture
def work(monkeypatch):
    """It must come before the fleet."""
    counts = Counter()

    def count(owner, method, name, amount=lambda *_: 1):
        real = getattr(owner, method)

        def counted(self, *arguments, **options):
            counts[name] += amount(*arguments)
            return real(self, *arguments, **options)

        monkeypatch.setattr(owner, method, counted)

    count(PlanHome, "_state", "exchanges")
    count(PlanHome, "_store", "directory writes")
    count(publisher.Publisher, "_read", "readings")
    count(publisher.Publisher, "_read", "projects read", lambda _, asked: len(asked))
    count(publisher.Publisher, "_read", "pages listed", lambda _, asked: pages_in(asked))
    return counts


def pages_in(asked):
    return sum(len(each.known) for each in asked.values() if isinstance(each.known, dict))


def launch(neutron, network, site):
    return neutron.client.at(site).launch(1, site, **on(network)).expect(202).id


def talk(fleet):
    fleet.world.run_for(1)
    send_packets(fleet)
    fleet.world.run_for(4)


def peers_at(fleet, site):
    return [far.site for far in Site(fleet, site).store.query(FarSite)]


def test_a_first_use_writes_nothing_to_the_directory_and_makes_no_peer_write_at_the_region(
    work, make_fleet
):
    fleet = make_fleet(sites=8)
    neutron, (first, *others) = Neutron(fleet.new_tenant("wide", instances=8)), fleet.sites
    launch(neutron, network := neutron.network(cidr="10.0.0.0/16"), first)
    work.clear()
    for site in others:
        launch(neutron, network, site)
        fleet.world.run_for(1)
    fleet.world.run_for(2)
    assert count_far_ports(fleet) == work["readings"] == 0
    assert work["directory writes"] == 0
    assert work["exchanges"] == len(others)


def test_a_first_port_takes_one_exchange_and_the_next_none(work, fleet, neutron):
    network, there = neutron.network(), neutron.at(fleet.sites[-1])
    launch(neutron, network, fleet.sites[0])
    fleet.world.run_for(3)
    work.clear()
    for _ in range(2):
        there.port(network, availability_zone_hints=fleet.sites[-1:])
        assert work["exchanges"] == 1


def test_a_move_is_news_only_to_its_ports_sites(work, make_fleet):
    fleet = make_fleet(sites=8)
    neutron = Neutron(fleet.new_tenant("wide", instances=10))
    network = neutron.network(cidr="10.0.0.0/16")
    for site in fleet.sites:
        launch(neutron, network, site)
    port = neutron.port(network)
    fleet.world.run_for(3)

    def versions():
        stores = (Site(fleet, site).store for site in fleet.sites)
        return [copy_of(store, neutron.client.project_id).version for store in stores]

    before = versions()
    launch(neutron, port, fleet.sites[1])
    fleet.world.run_for(3)
    assert [a != b for a, b in zip(before, versions(), strict=True)] == [True] * 2 + [False] * 6
    fleet.cut(fleet.sites[0])
    for node in fleet.nodes(fleet.regions[0]):
        node.pause()
    assert neutron.at(fleet.sites[-1]).show("network", network)["id"] == network["id"]


def test_a_new_port_makes_peers_read_only_its_own_project(work, make_fleet):
    fleet = make_fleet(hosts=1)
    tenants = [Neutron(fleet.new_tenant(f"tenant-{number}")) for number in range(8)]
    for neutron in tenants:
        network = neutron.network()
        for site in fleet.sites[:2]:
            launch(neutron, network, site)
    talk(fleet)
    work.clear()
    for _ in range(5):
        launch(neutron, network, fleet.sites[0])
        fleet.world.run_for(1)
    assert count_far_ports(fleet) == 2 * 8 + 5 and not unknown_far_ports(fleet)
    # Each of the two may also have read everything once.
    assert work["projects read"] <= 5 + 2 * 8


def test_a_new_port_of_a_wide_network_is_news_only_to_the_sites_that_talk_to_its_host(
    work, make_fleet
):
    fleet = make_fleet(sites=6, hosts=1)
    wide = Neutron(fleet.new_tenant("wide", instances=20))
    network, (busy, friend, *others) = wide.network(cidr="10.0.0.0/16"), fleet.sites
    for site in (busy, friend):
        launch(wide, network, site)
    talk(fleet)
    for site in others:
        launch(wide, network, site)
    fleet.world.run_for(15)
    work.clear()
    for _ in range(10):
        launch(wide, network, busy)
        fleet.world.run_for(0.5)
    fleet.world.run_for(1.5)
    assert work["readings"] <= 10 + 2 and count_far_ports(fleet) == 11 + 1


def test_a_wide_network_whose_guests_all_talk_holds_up_no_small_one(work, make_fleet):
    fleet = make_fleet(sites=6, hosts=1)
    wide, small = Neutron(fleet.new_tenant("wide", instances=20)), Neutron(fleet.tenant)
    network, pair, busy = wide.network(cidr="10.0.0.0/16"), small.network(), fleet.sites[0]
    for site in fleet.sites:
        launch(wide, network, site)
    for site in fleet.sites[:2]:
        launch(small, pair, site)
    talk(fleet)
    fleet.world.run_for(15)
    work.clear()
    for _ in range(10):
        launch(wide, network, busy)
        fleet.world.run_for(0.5)
    # A full reading by every pair, and one for each new port by each site that talks to its host.
    assert work["readings"] <= 6 * 5 + 10 * 5
    fleet.world.run_for(6)
    assert count_far_ports(fleet) == 16 * 5 + 2

    launch(wide, network, busy)
    fleet.world.run_for(0.6)
    launch(small, pair, busy)
    fleet.world.run_for(1.5)
    store = Site(fleet, fleet.sites[1]).store
    pages = store.query(FarPage).where(project_id=small.client.project_id)
    assert sum(len(ports_in(page.ports)) for page in pages) == 2


def test_peers_drop_a_site_that_has_left_the_network(fleet, neutron):
    network, (stays, leaves) = neutron.network(), fleet.sites[2:]
    launch(neutron, network, stays)
    server_id = launch(neutron, network, leaves)
    talk(fleet)
    assert peers_at(fleet, stays) == [leaves]
    neutron.destroy(server_id)
    fleet.cut(stays)
    fleet.world.run_for(20)
    assert peers_at(fleet, leaves) == []
    fleet.heal()
    fleet.world.run_for(10)
    assert peers_at(fleet, stays) == []


def test_a_site_that_was_cut_learns_who_joined_meanwhile(fleet, neutron):
    network, (joins, was_cut) = neutron.network(), fleet.sites[2:]
    launch(neutron, network, was_cut)
    fleet.world.run_for(3)
    fleet.cut(was_cut)
    launch(neutron, network, joins)
    fleet.world.run_for(40)
    fleet.leader(joins).kill()
    fleet.world.run_for(20)
    fleet.heal()
    fleet.world.run_for(10)
    talk(fleet)
    assert count_far_ports(fleet) == 2


def test_a_site_is_no_peer_by_its_own_word(fleet, neutron):
    network, (claims, has_port) = neutron.network(), fleet.sites[2:]
    server = neutron.client.wait_for(launch(neutron, network, has_port), "ACTIVE")
    first = (
        Offer(neutron.client.project_id, "h", []),
        network["id"],
        server.server["addresses"]["net"][0]["addr"],
    )
    node, project_id = fleet.leader(claims), neutron.client.project_id
    rpc, asked = node.program.homes.rpc, {project_id: Interest((network["id"],), {})}
    for _ in range(2):
        node.call(lambda: rpc.post(has_port, CHANGED, Hint(claims, [project_id]), is_urgent=True))
        assert node.run(rpc.call_group(has_port, READ, asked, 3)).digests == {}
        with pytest.raises(Forbidden, match="has not heard"):
            node.run(rpc.call_group(has_port, TIE, first, 3))
        fleet.world.run_for(3)
    assert peers_at(fleet, has_port) == []


def test_a_site_that_has_forgotten_its_join_leaves_no_stale_way_at_its_peers(work, fleet, neutron):
    network, (stays, forgets) = neutron.network(), fleet.sites[2:]
    launch(neutron, network, stays)
    backup = back_up(site := Site(fleet, forgets))
    server_id = launch(neutron, network, forgets)
    talk(fleet)
    assert count_far_ports(fleet) == 2
    fleet.cut(stays)
    neutron.destroy(server_id)
    go_back(site, backup)
    fleet.heal()
    fleet.world.run_for(20)
    assert stale_far_ports(fleet) == []
    work.clear()
    fleet.world.run_for(30)
    assert work["readings"] == 0


def test_a_reading_that_finds_nothing_new_lists_no_pages(work, fleet, neutron):
    network = neutron.network(cidr="172.16.0.0/12")
    for site in fleet.sites[:2] * 5:
        launch(neutron, network, site)
    talk(fleet)
    fleet.world.run_for(15)
    work.clear()
    fleet.world.run_for(30)
    assert work["readings"] and not work["pages listed"]
    assert count_far_ports(fleet) == 10
