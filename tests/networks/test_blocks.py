"""A subnet's addresses reach many sites, and none is given twice."""

import heapq
import random
from collections import Counter
from types import SimpleNamespace

import pytest

from skerry.models.plans import Join
from skerry.networks.blocks import spans
from tests.compute.sites import Site
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up, restore
from tests.networks.neutron import Neutron, address_of, on, path_of
from tests.networks.test_restores import lose_every_deposit as lose_every_deposit

NEAR, FAR = "site-002", "site-004"
SMALL, ALL_OF_SMALL = "192.168.1.0/28", sorted(f"192.168.1.{n}" for n in range(2, 15))


def ask(neutron, network, site, address=None, through=None):
    wanted = {"fixed_ips": [{"ip_address": address}]} if address else {}
    fields = {"network_id": network["id"], "availability_zone_hints": [site], **wanted}
    return neutron.at(through or site).begin("port", **fields)


def make(neutron, network, site, address=None):
    return ask(neutron, network, site, address).result().expect(201).json["port"]


def fill(neutron, network, site, ends_with=409):
    made = []
    while (reply := ask(neutron, network, site).result()).status == 201:
        made.append(reply.json["port"])
    reply.expect(ends_with)
    return made


def given(neutron, network):
    return sorted(map(address_of, neutron.listed("port", f"network_id={network['id']}")))


def region_of(fleet):
    return SimpleNamespace(fleet=fleet, name=fleet.regions[0])


def zone_of(fleet, server_id):
    return fleet.tenant.show(server_id).server["OS-EXT-AZ:availability_zone"]


def test_spans_are_sets():
    chance = random.Random(1)
    for _ in range(500):
        one, other = (set(chance.sample(range(24), chance.randrange(24))) for _ in range(2))
        assert spans.without(spans.of(one), spans.of(other)) == spans.of(one - other)
        assert spans.common(spans.of(one), spans.of(other)) == spans.of(one & other)
        part = spans.some(spans.of(one), len(other))
        assert spans.size(spans.common(part, spans.of(one))) == min(len(one), len(other))


def test_sites_that_race_for_a_subnet_use_all_of_it_once(fleet, neutron):
    network = neutron.network(cidr=SMALL)
    sent = [fleet.tenant.at(s).begin_launch(**on(network)) for s in fleet.sites * 3]
    assert [zone_of(fleet, each.result().expect(202).id) for each in sent] == fleet.sites * 3
    sent = [ask(neutron, network, site) for site in fleet.sites]
    assert sorted(each.result().status for each in sent) == [201, 409, 409, 409]
    assert given(neutron, network) == ALL_OF_SMALL


def test_clients_that_together_fit_into_a_subnet_never_find_it_full(fleet, neutron):
    network, choose, made = neutron.network(cidr="192.168.1.0/29"), random.Random(0).choice, 0
    calls = [ask(neutron, network, choose(fleet.sites)) for _ in range(5)]
    while made < 150:
        fleet.world.run_until(lambda: any(call.done for call in calls))
        calls.remove(call := next(call for call in calls if call.done))
        if (reply := call.result()).status == 204:
            calls.append(ask(neutron, network, choose(fleet.sites)))
        else:
            port, made = reply.expect(201).json["port"], made + 1
            calls.append(neutron.client.begin("DELETE", path_of("port", port)))


def test_newer_requests_starve_none_that_waits_for_a_freed_address(make_fleet):
    fleet = make_fleet(4, sites=6, regions=2)
    neutron, world, chance = Neutron(fleet.tenant), fleet.world, random.Random(4)
    network = neutron.network(cidr="192.168.1.0/27", availability_zone_hints=fleet.sites[:2])
    world.run_for(5)
    calls, held, statuses = [], [], Counter()
    while statuses[201] < 600:
        while len(calls) + len(held) < 34:
            calls.append(ask(neutron, network, chance.choice(fleet.sites)))
        world.run_for(0.02)
        for call in [call for call in calls if call.done]:
            calls.remove(call)
            statuses[(reply := call.result()).status] += 1
            if reply.status == 201:
                port = path_of("port", reply.json["port"])
                heapq.heappush(held, (world.now + 6 * chance.random(), port))
        while held and held[0][0] < world.now:
            calls.append(fleet.tenant.begin("DELETE", heapq.heappop(held)[1]))
    assert statuses[503] <= statuses[201] / 100


def test_a_named_address_comes_from_the_site_that_has_it_idle(fleet, neutron):
    network = neutron.network()
    address = address_of(first := make(neutron, network, FAR))
    make(neutron, network, FAR)
    ask(neutron, network, NEAR, address).result().expect(409)
    neutron.delete("port", first).expect(204)
    fleet.cut(FAR)
    assert FAR.encode() in ask(neutron, network, NEAR, address).result().expect(503).body
    fleet.heal()
    fleet.world.run_for(10)
    sent = [ask(neutron, network, site, address) for site in fleet.sites[:3]]
    assert sorted(each.result().status for each in sent) == [201, 409, 409]


@pytest.mark.parametrize("named", ["ip_address", "subnet_id"])
def test_what_is_taken_gets_409_while_its_site_makes_other_ports(fleet, neutron, named):
    network = neutron.network(cidr="192.168.1.0/30")
    (taken,) = make(neutron, network, FAR)["fixed_ips"]
    neutron.make("subnet", network_id=network["id"], cidr="172.16.0.0/16", ip_version=4)
    fleet.world.run_for(5)
    make(neutron, network, NEAR)
    for _ in range(100):  # Its allowance is then so large that it need not pause for more.
        make(neutron, network, FAR)
    fields = {"availability_zone_hints": [NEAR], "fixed_ips": [{named: taken[named]}]}
    sent = neutron.begin("port", network_id=network["id"], **fields)
    for _ in range(30):
        make(neutron, network, FAR)
        fleet.world.run_for(0.02)
    assert sent.done
    sent.result().expect(409)


def test_many_named_addresses_change_hands_at_once(make_fleet):
    neutron = Neutron(make_fleet(sites=6, regions=2).tenant)
    network = neutron.network(site="site-001")
    make(neutron, network, "site-001", "192.168.1.2")
    wanted = [f"192.168.1.{number}" for number in range(10, 70)]
    sites = ["site-003", "site-006"] * 30
    sent = [ask(neutron, network, *place) for place in zip(sites, wanted, strict=True)]
    assert [address_of(each.result().expect(201).json["port"]) for each in sent] == wanted


def test_a_large_launch_gathers_addresses_from_other_sites(fleet, neutron):
    network = neutron.network(cidr=SMALL)
    for site in fleet.sites:
        make(neutron, network, site)
    fleet.tenant.launch(min_count=10, **on(network)).expect(409)
    make(neutron, network, FAR)
    fleet.tenant.launch(site=NEAR, min_count=1, max_count=10, **on(network)).expect(202)
    assert given(neutron, network) == ALL_OF_SMALL


def test_a_cut_site_serves_from_its_blocks_and_no_timer_takes_them(fleet, neutron):
    network = neutron.network(cidr=SMALL, site=FAR)
    make(neutron, network, FAR)
    fleet.cut(FAR)
    outside = fill(neutron, network, NEAR, ends_with=503)
    fleet.world.run_for(120)
    assert fill(neutron, network, NEAR, ends_with=503) == []
    inside = fill(neutron, network, FAR, ends_with=503)
    assert min(len(inside), len(outside)) >= 3
    fleet.heal()
    fleet.world.run_for(10)
    assert given(neutron, network) == ALL_OF_SMALL


def test_a_cut_site_launches_on_the_unhinted_networks_that_it_already_uses(fleet, neutron):
    tenant, used, unseen = fleet.tenant.at(FAR), neutron.network(), neutron.network("unseen")
    neutron.destroy(tenant.boot(4))
    tenant.boot(site=FAR, **on(used))
    fleet.world.run_for(20)
    fleet.cut(FAR)
    fleet.leader(FAR).kill()
    fleet.world.run_for(60)
    tenant.boot(**on(used)), tenant.boot(site=FAR, **on(used))
    tenant.launch(site=FAR, **on(unseen)).expect(503)


def test_a_site_gets_more_addresses_before_a_launch_has_to_wait_for_them(fleet, neutron):
    tenant, network = fleet.tenant.at(FAR), neutron.network()
    neutron.destroy(tenant.boot(4))
    servers = [tenant.boot(**on(network)) for _ in range(4)]
    for server_id in servers * 14:
        began_at = fleet.world.now
        neutron.at(FAR).attach(server_id, net_id=network["id"]).expect(200)
        assert fleet.world.now - began_at < 0.015
        fleet.world.run_for(0.2)


def test_a_refused_launch_leaves_its_site_no_part_in_the_network(fleet, neutron):
    other, network = neutron.network("other"), neutron.network(cidr=SMALL)
    make(neutron, other, FAR)
    fleet.admin.set_limits(fleet.tenant.project_id, cores=1).expect(200)
    fleet.tenant.launch(2, site=FAR, **on(network)).expect(403)
    fleet.world.run_for(10)
    fleet.cut(FAR)
    assert neutron.show("network", network)["availability_zones"] == []
    ports = fill(neutron, network, NEAR)
    assert len(ports) == len(ALL_OF_SMALL)
    for port in ports:
        neutron.delete("port", port).expect(204)
    neutron.delete("network", network).expect(204)


def test_a_key_with_no_zone_makes_one_server_through_any_endpoint(fleet, neutron):
    for key, hints in (("plain", []), ("hinted", [FAR, NEAR])):
        network = neutron.network(availability_zone_hints=hints)
        replies = [fleet.tenant.at(site).launch(key=key, **on(network)) for site in fleet.sites]
        assert len({reply.expect(202).id for reply in replies}) == 1


@pytest.mark.parametrize("key", [None, "once"])
def test_a_launch_with_no_zone_goes_on_to_a_site_with_room(fleet, neutron, key):
    for site in fleet.sites[:3]:
        for host in ("01", "02"):
            Site(fleet, site).change(f"{site}-host-{host}", disabled=True)
    launched = fleet.tenant.launch(key=key, **on(neutron.network())).expect(202)
    assert zone_of(fleet, launched.id) == FAR


@pytest.mark.parametrize("victim", [NEAR, FAR, "region"])
def test_a_leaders_death_during_a_handover_loses_and_doubles_no_address(fleet, neutron, victim):
    network = neutron.network(cidr=SMALL)
    ports = fill(neutron, network, FAR)
    for step, port in enumerate(ports[:8]):
        neutron.delete("port", port).expect(204)
        sent = ask(neutron, network, NEAR, through="site-001")
        fleet.world.run_for(step * 0.1)
        (leader := fleet.leader(victim if victim in fleet.sites else fleet.regions[0])).kill()
        ask(neutron, network, FAR, through="site-001").result(), sent.result()
        leader.start()
        fleet.wait_until_serving()
    fill(neutron, network, "site-001")
    assert given(neutron, network) == ALL_OF_SMALL


def handed_over_since_a_backup(fleet, neutron):
    """FAR had the whole subnet at the backups. It now has one new server's address."""
    network, far = neutron.network(cidr=SMALL), Site(fleet, FAR)
    server_id, ports = fleet.tenant.boot(site=FAR, **on(network)), fill(neutron, network, FAR)
    backups = back_up(far), back_up(region_of(fleet))
    neutron.destroy(server_id)
    for port in ports:
        neutron.delete("port", port).expect(204)
    neutron.delete("port", fill(neutron, network, NEAR)[0]).expect(204)
    fleet.tenant.boot(site=FAR, **on(network))
    fleet.world.run_for(5)
    return network, far, neutron.ids("port"), *backups


def assert_nothing_is_doubled(neutron, network, port_ids):
    assert fill(neutron, network, FAR) == fill(neutron, network, "site-001") == []
    assert (given(neutron, network), neutron.ids("port")) == (ALL_OF_SMALL, port_ids)


def test_a_restored_site_keeps_no_address_that_it_had_given_away(fleet, neutron):
    network, far, port_ids, backup, _ = handed_over_since_a_backup(fleet, neutron)
    fleet.cut(FAR)
    go_back(far, backup)
    ask(neutron, network, FAR).result().expect(503)
    fleet.heal()
    fleet.world.run_for(20)
    assert_nothing_is_doubled(neutron, network, port_ids)


def test_a_restored_region_knows_who_has_each_address(fleet, neutron):
    network, _, port_ids, _, backup = handed_over_since_a_backup(fleet, neutron)
    restore(region_of(fleet), backup)
    fleet.world.run_for(40)
    assert_nothing_is_doubled(neutron, network, port_ids)


@pytest.mark.parametrize("with_the_site", [False, True])
def test_a_region_without_deposits_asks_the_sites(
    fleet, neutron, lose_every_deposit, with_the_site
):
    network, far, port_ids, of_site, of_region = handed_over_since_a_backup(fleet, neutron)
    fleet.cut(FAR)
    if with_the_site:
        go_back(far, of_site)
    lose_every_deposit(of_region)
    assert_nothing_is_doubled(neutron, network, port_ids)
    joins = fleet.leader(fleet.regions[0]).program.homes.local.query(Join)
    assert sum(spans.size(j.blocks.get(network["id"], ())) for j in joins) == len(ALL_OF_SMALL)


def test_each_hinted_site_gets_an_address_of_a_small_subnet(fleet, neutron):
    network = neutron.make("network", availability_zone_hints=["site-002", "site-003", "site-004"])
    neutron.make("subnet", network_id=network["id"], cidr="192.168.1.0/29", ip_version=4)
    neutron.at("site-004").port(neutron.named("network", "site-004"))
    fleet.world.run_for(3)
    fleet.cut("site-004")
    neutron.at("site-004").port(network)
