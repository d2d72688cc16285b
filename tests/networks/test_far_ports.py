"""What real hosts are told of their networks' ports at other sites."""

from ipaddress import IPv4Address

import pytest
from msgspec.structs import replace

from skerry.compute.far_ports import follower, ties
from skerry.compute.far_ports.follower import MEMBERS_LAST_S
from skerry.compute.far_ports.protocol import WANT, Wants
from skerry.directory.membership import Memberships
from skerry.models.far_ports import FarPage, FarSite
from skerry.models.filters import FarNic
from skerry.models.plans import PlanCopy
from skerry.models.servers import Server
from skerry.networks import home, standings
from skerry.networks.blocks import spans
from skerry.networks.peers import LOOK_EVERY_S, MAP_LASTS_S
from skerry.operator.install.token_keys import only_signing_with
from tests.compute.sites import Site
from tests.compute.test_adoption import go_back
from tests.compute.test_filters import asking, told
from tests.compute.test_real_hosts import SOUND, real_image, set_drivers
from tests.compute.test_restore import back_up
from tests.networks.neutron import in_groups, on

EAST, NORTH, WEST = "site-002", "site-003", "site-004"


def end_of(host):
    return f"198.18.{int(host[5:8])}.{int(host[-2:])}"


class Guest:
    def __init__(self, site, server_id):
        self.site, self.id = site, server_id

    @property
    def filters(self):
        return told(self.site, self.host).filters

    @property
    def host(self):
        return self.site.store.get(Server, self.id).host

    @property
    def port(self):
        return next(port for key, port in self.filters.ports.items() if key.startswith(self.id))

    @property
    def way(self):
        return FarNic(self.port.nic, end_of(self.host), self.port.network)

    def send_to(self, *addresses):
        """As its host's agent would say."""
        wants = Wants(frozenset([self.host]), [(self.port.network, each) for each in addresses])
        agent = self.site.agent
        agent.run(agent.program._rpc.call_group(self.site.name, WANT, wants, 5))

    def reaches(self):
        networks = self.filters.networks
        domain = networks[self.port.network].domain
        return {way for each in networks.values() if each.domain == domain for way in each.far}

    def admits(self, other):
        domain = self.filters.networks[self.port.network].domain
        group = self.filters.groups[self.port.groups[0]]
        return (domain, f"{other.port.nic.address}/32") in group.far_senders


@pytest.fixture
def boot(fleet):
    sites = {name: Site(fleet, name) for name in (EAST, NORTH, WEST)}
    for name, site in sites.items():
        ends = (end_of(f"{name}-host-0{number}") for number in (1, 2))
        set_drivers(site, *(replace(SOUND, tunnel_address=end) for end in ends))
    image = real_image(sites[EAST])

    def boot(site, network, tenant=fleet.tenant, talks=True, **fields):
        """One that `talks` sends to every address that an earlier guest has had."""
        guest = Guest(sites[site], tenant.boot(1, site, imageRef=image, **fields | on(network)))
        guest.send_to(*addresses * talks)
        addresses.append(guest.site.store.get(Server, guest.id).ports[0].address)
        fleet.world.run_for(3)
        return guest

    addresses = []
    return boot


def test_hosts_learn_the_far_ports_that_theirs_can_reach_and_no_others(
    fleet, boot, neutron, stranger
):
    front, back = neutron.network(), neutron.network("back", "192.168.2.0/24")
    east, west, behind = boot(EAST, front), boot(WEST, front), boot(WEST, back)
    strange = boot(WEST, stranger.network(), stranger.client)
    assert (east.reaches(), west.reaches()) == ({west.way}, {east.way})
    assert behind.reaches() == strange.reaches() == set()
    assert [page.network_id for page in east.site.store.query(FarPage)] == [front["id"]]
    idle = Site(fleet, "site-003").store
    assert not any(idle.query(kind).all() for kind in (FarPage, FarSite, PlanCopy))

    neutron.router(front, back)
    fleet.world.run_for(5)
    east.send_to(behind.port.nic.address)
    fleet.world.run_for(2)
    assert (east.reaches(), behind.reaches()) == ({west.way, behind.way}, {east.way})
    (router,) = east.filters.routers.values()
    assert behind.port.nic in router.legs[1].neighbours and east.admits(behind)

    before = west.way
    fleet.admin.act(west.id, "migrate").expect(202)
    fleet.tenant.wait_for(west.id, "VERIFY_RESIZE")
    neutron.destroy(behind.id)
    fleet.world.run_for(2)
    assert before not in east.reaches()
    east.send_to(west.port.nic.address)
    fleet.world.run_for(2)
    assert east.reaches() == {west.way} != {before}


def test_a_hosts_key_goes_with_its_ways_and_only_a_new_one_replaces_it(fleet, boot, neutron):
    network = neutron.network()
    east, west = boot(EAST, network), boot(WEST, network)
    driver = west.site.hypervisor
    for told_key, published in ((b"1" * 32, b"1" * 32), (b"", b"1" * 32), (b"2" * 32, b"2" * 32)):
        driver.hosts = [replace(host, tunnel_key=told_key) for host in driver.hosts]
        west.site.agent.kill()
        west.site.agent.start()
        fleet.world.run_for(5)
        assert east.reaches() == {replace(west.way, key=published)}


def test_only_hosts_whose_guests_talk_learn_of_each_other(fleet, boot, neutron):
    network = neutron.network()
    east, quiet, west, other, north = (
        boot(site, network, talks=False) for site in (EAST, EAST, WEST, WEST, NORTH)
    )
    assert not any(guest.reaches() for guest in (east, quiet, west, other, north))
    (elsewhere,) = (each.elsewhere for each in east.filters.networks.values())
    may_be_far = {g for g in (quiet, west, north) if spans.has(elsewhere, number_of(g))}
    assert may_be_far == {west, north}
    east.send_to(west.port.nic.address, "192.168.1.1", "192.168.1.250", "8.8.8.8")
    fleet.world.run_for(0.5)
    assert (east.reaches(), west.reaches()) == ({west.way}, {east.way})
    assert east.admits(west) and west.admits(east)
    assert not any(guest.reaches() for guest in (quiet, other, north))
    neutron.destroy(west.id)
    fleet.world.run_for(2)
    assert east.reaches() == set()
    fleet.world.run_for(20)
    assert not any(g.site.store.query(k).all() for g in (east, west) for k in (FarSite, FarPage))


def test_a_routed_address_is_found_though_an_unrouted_subnet_has_it_too(fleet, boot, neutron):
    front, back = neutron.network(), neutron.network("back", "192.168.2.0/24")
    neutron.router(front, back)
    east, west = boot(EAST, front, talks=False), boot(WEST, back, talks=False)
    neutron.make("subnet", network_id=front["id"], cidr="192.168.2.0/24", ip_version=4)
    fleet.world.run_for(3)
    east.send_to(west.port.nic.address)
    fleet.world.run_for(3)
    assert east.reaches() == {west.way}


def number_of(guest):
    return int(IPv4Address(guest.port.nic.address))


@pytest.mark.parametrize("is_first", [True, False])
def test_a_first_packet_needs_no_region(fleet, boot, neutron, is_first):
    network = neutron.network()
    pair = [boot(site, network, talks=False) for site in (EAST, WEST)]
    sender, receiver = pair if is_first else pair[::-1]
    fleet.world.run_for(MAP_LASTS_S + LOOK_EVERY_S)
    for node in fleet.nodes(fleet.regions[0]):
        node.pause()
    sender.send_to(receiver.port.nic.address)
    fleet.world.run_for(1)
    assert sender.admits(receiver) and receiver.reaches() == {sender.way}
    for node in fleet.nodes(fleet.regions[0]):
        node.resume()


def test_a_tie_lasts_while_either_host_uses_it(fleet, boot, neutron, monkeypatch):
    monkeypatch.setattr(ties, "TIE_LASTS_MS", 60_000)
    monkeypatch.setattr(ties, "RENEW_AFTER_MS", 20_000)
    network = neutron.network()
    east, west = boot(EAST, network), boot(WEST, network)
    for _ in range(10):
        east.send_to(west.port.nic.address)
        fleet.world.run_for(10)
        assert west.reaches() == {east.way}
    fleet.world.run_for(80)
    assert east.reaches() == west.reaches() == set()


def test_a_host_that_cannot_ask_gets_every_far_port(fleet, boot, neutron):
    network = neutron.network()
    east, west, other = (boot(site, network, talks=False) for site in (EAST, WEST, WEST))
    fleet.world.run_for(MAP_LASTS_S + LOOK_EVERY_S)
    east.site.agent.run(asking(east.site, east.host, asks_for_ways=False))
    fleet.world.run_for(3)
    assert east.reaches() == {west.way, other.way} and east.admits(other)
    assert west.reaches() == other.reaches() == {east.way}


def test_sites_copy_every_port_until_an_upgrade_has_ended(fleet, boot, neutron, monkeypatch):
    network = neutron.network()
    with monkeypatch.context() as upgrading:
        for module in (home, standings, follower):
            upgrading.setattr(module, "fleet_uses", lambda *_: False)
        east, west, other = (boot(site, network, talks=False) for site in (EAST, WEST, WEST))
        assert east.reaches() == {west.way, other.way} and other.admits(east)
    monkeypatch.setattr(ties, "TIE_LASTS_MS", 60_000)
    for _ in range(10):
        west.send_to(east.port.nic.address)
        fleet.world.run_for(8)
        assert west.way in east.reaches() and west.admits(east)
        monkeypatch.setattr(ties, "RENEW_AFTER_MS", 20_000)
    assert east.reaches() == {west.way}


def test_far_members_follow_their_groups_and_lapse_in_a_cut(fleet, boot, neutron):
    network, web = neutron.network(), neutron.make("security_group", name="web")
    neutron.allow(web, remote_group_id=web["id"]).expect(201)
    east, west = (boot(site, network, **in_groups("web")) for site in (EAST, WEST))
    other = boot(WEST, network)
    assert east.admits(west) and west.admits(east) and not east.admits(other)
    for guest, groups in ((west, []), (other, [web["id"]])):
        neutron.put("port", *neutron.ports_of(guest.id), security_groups=groups).expect(200)
    fleet.world.run_for(2)
    assert east.admits(other) and not east.admits(west)

    fleet.cut(WEST)
    fleet.world.run_for(MEMBERS_LAST_S - 10)
    fleet.leader(EAST).kill()
    fleet.world.run_for(20)
    assert not (east.admits(other) or other.admits(east))
    assert east.reaches() == {west.way, other.way}
    fleet.heal()
    fleet.world.run_for(10)
    assert east.admits(other) and other.admits(east)


def publish(fleet, group):
    fleet.operator.run(Memberships(fleet.operator.program).put(None, group))
    fleet.world.run_for(5)


def test_a_retired_site_leaves_every_network(fleet, boot, neutron):
    network = neutron.network()
    east, north, _ = (boot(site, network) for site in (EAST, NORTH, WEST))
    fleet.sites.remove(WEST)
    publish(fleet, replace(fleet.groups[WEST], retired=True))
    assert east.reaches() == {north.way}
    assert [far.site for far in east.site.store.query(FarSite)] == [NORTH]


def test_a_site_is_out_of_every_network_while_all_its_nodes_are_revoked(fleet, boot, neutron):
    network = neutron.network()
    east, north, west = (boot(site, network) for site in (EAST, NORTH, WEST))
    fleet.cut(WEST)
    group = whole = fleet.groups[WEST]
    for member in whole.members:
        assert east.reaches() == {north.way, west.way}
        group = group.revoking(member.name).changing(member.name, only_signing_with)
        publish(fleet, group)
    assert east.reaches() == {north.way} and not east.admits(west)
    for node in fleet.nodes(WEST):
        node.kill()
        node.identity = replace(node.identity, generation=group.version)
        node.start()
    publish(fleet, replace(group, members=whole.members, version=group.version + 1))
    fleet.heal()
    fleet.world.run_for(20)
    assert east.reaches() == {north.way, west.way} and east.admits(west)


def test_a_revoked_host_is_out_of_every_network_until_it_rejoins(fleet, boot, neutron):
    network = neutron.network()
    east, west, other = (boot(site, network) for site in (EAST, WEST, WEST))
    assert west.host != other.host
    group = fleet.groups[WEST].revoking(other.host).with_hosts([other.host], are_revoked=True)
    publish(fleet, group)
    assert east.reaches() == {west.way} and not east.admits(other)
    assert not west.filters.networks[west.port.network].peers
    group = group.with_hosts([other.host], are_revoked=False)
    publish(fleet, replace(group, version=group.version + 1))
    east.send_to(other.port.nic.address)
    fleet.world.run_for(2)
    assert east.reaches() == {west.way, other.way} and east.admits(other)
    assert west.filters.networks[west.port.network].peers == (end_of(other.host),)


def test_a_port_does_not_pass_for_a_member_that_has_its_address_elsewhere(fleet, boot, neutron):
    front, back = neutron.network(), neutron.network("back", "192.168.2.0/24")
    neutron.router(front, back)
    neutron.make("subnet", network_id=front["id"], cidr="192.168.2.0/24", ip_version=4)
    same = {"fixed_ips": [{"ip_address": "192.168.2.209"}]}
    Site(fleet, WEST).change(f"{WEST}-host-02", disabled=True)
    near, far = boot(WEST, back), boot(EAST, back)
    member = boot(WEST, neutron.port(front, **same))

    def is_admitted():
        senders = near.filters.groups[near.port.groups[0]].senders
        return {far.admits(member), "192.168.2.209/32" in (prefix for _, prefix in senders)}

    assert is_admitted() == {True}
    boot(WEST, neutron.port(back, security_groups=[], **same))
    assert is_admitted() == {False}


def test_a_site_that_can_store_nothing_confirms_no_stale_member(fleet, boot, neutron):
    network = neutron.network()
    east, west = boot(EAST, network), boot(WEST, network)
    assert east.admits(west)
    for node in fleet.nodes(EAST):
        node.drive.full = True
    neutron.put("port", *neutron.ports_of(west.id), security_groups=[]).expect(200)
    fleet.world.run_for(MEMBERS_LAST_S)
    assert not east.admits(west)
    for node in fleet.nodes(EAST):
        node.drive.full = False


def test_a_leaders_death_drops_no_far_member(fleet, boot, neutron):
    network = neutron.network()
    east, west = boot(EAST, network), boot(WEST, network)
    for site in (EAST, WEST):
        fleet.leader(site).kill()
    for _ in range(20):
        fleet.world.run_for(2)
        assert east.admits(west)
    assert boot(WEST, network).way in east.reaches()


def test_a_restored_site_believes_nothing_that_it_had_heard(fleet, boot, neutron):
    network = neutron.network()
    west, gone = boot(WEST, network), boot(EAST, network)
    backup = back_up(west.site)
    neutron.destroy(gone.id)
    later = boot(EAST, network)
    fleet.cut(EAST)
    go_back(west.site, backup)
    assert west.reaches() == set()
    fleet.heal()
    fleet.world.run_for(15)
    assert (west.reaches(), later.reaches()) == ({later.way}, {west.way})


@pytest.mark.parametrize(("giver", "taker"), [(EAST, NORTH), (NORTH, EAST)])
def test_an_address_that_two_sites_have_shown_is_the_later_ones(fleet, boot, neutron, giver, taker):
    network = neutron.network()
    west, old, *_ = (boot(site, network) for site in (WEST, giver, giver, taker))
    wanted = [{"ip_address": old.port.nic.address}]
    fleet.cut(WEST)
    neutron.destroy(old.id)
    port = neutron.at(taker).port(network, fixed_ips=wanted, security_groups=[])
    new = boot(taker, port)
    fleet.heal()
    fleet.cut(giver)
    fleet.world.run_for(10)
    assert new.way in west.reaches() and not west.admits(new)
    fleet.cut(WEST)
    fleet.world.run_for(2 * MEMBERS_LAST_S)
    assert new.way in west.reaches()
