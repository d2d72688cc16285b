"""A port that was made with no site follows its server, and keeps its id and addresses."""

from unittest.mock import patch

import pytest

from skerry.models.ports import PortRow, Trail
from skerry.networks import copier, departures, places
from skerry.networks.home import DIGESTS_KEPT
from skerry.networks.shares import names_in, share_of
from tests.compute.sites import Site
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up, restore
from tests.networks.neutron import ROOT, Neutron, on, path_of
from tests.networks.test_blocks import ALL_OF_SMALL, SMALL, ask, fill, given, region_of, zone_of
from tests.networks.test_restores import lose_every_deposit as lose_every_deposit
from tests.quota.test_repair import retire

FIRST, NEXT, THIRD = "site-004", "site-002", "site-003"
KEPT = ("id", "name", "mac_address", "fixed_ips", "security_groups", "allowed_address_pairs")


def moves_at(fleet, node):
    return places.every_move(node.program.homes.local, fleet.tenant.project_id)


def freeze(fleet, neutron, port, site):
    """For a move to that site, which its own site offers no region until this returns."""
    server_id = fleet.tenant.boot(site=site)
    with patch("skerry.networks.copier.leaving", return_value=()):
        neutron.attach(server_id, port_id=port["id"]).expect(503)


@pytest.fixture
def network(neutron):
    return neutron.network(cidr=SMALL, site=FIRST)


@pytest.fixture
def quick_sweeps(monkeypatch):
    monkeypatch.setattr(departures, "SWEEP_EVERY_S", 10)


def stores(fleet):
    return {site: fleet.leader(site).program.homes.local for site in fleet.sites}


def assert_has_it(fleet, neutron, server_id, port, through=None):
    for endpoint in map(neutron.at, through or fleet.sites):
        shown = endpoint.show("port", port)
        assert [shown[name] for name in KEPT] == [port[name] for name in KEPT]
        assert shown["device_id"] == server_id


def assert_counts_once(neutron, network, limit):
    for site in (FIRST, NEXT):
        fill(neutron, network, site)
    assert len(given(neutron, network)) == limit
    neutron.set_limits(port=99).expect(200)
    fill(neutron, network, THIRD)
    assert given(neutron, network) == ALL_OF_SMALL


@pytest.mark.usefixtures("quick_sweeps")
def test_it_follows_one_server_after_another_and_leaves_nothing(fleet, neutron, stranger, network):
    group, pairs = neutron.make("security_group"), [{"ip_address": "10.233.0.0/18"}]
    port = neutron.port(network, security_groups=[group["id"]], allowed_address_pairs=pairs)
    neutron.set_limits(port=1).expect(200)
    for site in (NEXT, THIRD, FIRST, NEXT):
        stranger.client.launch(site=site, **on(port)).expect(400)
        server_id = fleet.tenant.launch(site=site, **on(port)).expect(202).id
        port = neutron.at(THIRD).put("port", port, name=site).expect(200).json["port"]
        assert_has_it(fleet, neutron, server_id, port)
        assert_has_it(fleet, Neutron(fleet.admin), server_id, port)
        assert (zone_of(fleet, server_id), neutron.ids("port")) == (site, [port["id"]])
        stranger.at(site).get("port", port).expect(404)
        stranger.delete("port", port).expect(404)
        fleet.tenant.launch(site="site-001", **on(port)).expect(409)
        neutron.destroy(server_id)
        neutron.delete("security_group", group).expect(409)
        ask(neutron, network, FIRST).result().expect(409)
    neutron.delete("port", port).expect(204)
    for site in fleet.sites:
        neutron.at(site).get("port", port).expect(404)
    neutron.delete("security_group", group).expect(204)
    assert_counts_once(neutron, network, 1)
    fleet.world.run_for(departures.SWEEP_EVERY_S + 5)
    assert not any(store.query(Trail).first() for store in stores(fleet).values())


def test_many_move_at_once_and_every_list_meanwhile_has_each_once(make_fleet):
    fleet = make_fleet(sites=6, regions=2)
    neutron = Neutron(fleet.tenant)
    network = neutron.network()
    ports = [neutron.port(network) for _ in range(18)]
    ids = neutron.ids("port")
    places = zip(ports, fleet.sites * 3, strict=True)
    sent, lists = [fleet.tenant.begin_launch(site=site, **on(port)) for port, site in places], []
    while not all(each.done for each in sent):
        lists += [fleet.tenant.at(site).begin("GET", path_of("port")) for site in fleet.sites[::2]]
        fleet.world.run_for(0.05)
    assert [zone_of(fleet, each.result().expect(202).id) for each in sent] == fleet.sites * 3
    for each in lists:
        assert [port["id"] for port in each.result().expect(200).json["ports"]] == ids


def test_its_projects_use_has_it_once_while_it_moves(fleet, neutron, network):
    port, path = neutron.port(network), f"{ROOT}/quotas/{fleet.tenant.project_id}/details"
    fleet.tenant.boot(**on(network))
    for site in (NEXT, THIRD, FIRST):
        sent, reads = fleet.tenant.begin_launch(site=site, **on(port)), []
        while not sent.done:
            reads += [fleet.tenant.at(each).begin("GET", path) for each in fleet.sites]
            fleet.world.run_for(0.04)
        assert {each.result().expect(200).json["quota"]["port"]["used"] for each in reads} == {1}
        neutron.destroy(sent.result().expect(202).id)


def test_that_use_is_counted_through_every_page(fleet, neutron, network, monkeypatch):
    monkeypatch.setattr("skerry.compute.attachments.ports.reads.MAX_ROWS_READ", 2)
    ports = [neutron.port(network) for _ in range(7)]
    fleet.tenant.boot(site=NEXT, **on(*ports[1::2]))
    details = fleet.tenant.get(f"{ROOT}/quotas/{fleet.tenant.project_id}/details").expect(200)
    assert details.json["quota"]["port"]["used"] == 7


def test_no_list_has_a_deleted_port_that_its_old_site_still_holds_frozen(fleet, neutron, network):
    port, region = neutron.port(network), fleet.leader(fleet.regions[0])
    sent = fleet.tenant.begin_launch(site=NEXT, **on(port))
    fleet.world.run_until(lambda: moves_at(fleet, region))
    sides = ([node.name for node in fleet.nodes(group)] for group in (FIRST, fleet.regions[0]))
    fleet.world.internet.partition(*sides)
    sent.result()
    neutron.delete("port", port).expect(204)
    fleet.world.run_for(2)
    fleet.tenant.get(path_of("port")).expect(503)
    aged = fleet.tenant.get(f"{path_of('port')}?freshness=true").expect(200).json
    assert FIRST in aged["freshness"]["unavailable_sites"]
    fleet.tenant.get(f"{ROOT}/quotas/{fleet.tenant.project_id}/details").expect(503)
    fleet.heal()
    fleet.world.run_for(10)
    assert neutron.ids("port") == []


def test_sites_that_race_for_a_port_give_it_to_one_server(fleet, neutron, network):
    port = neutron.port(network)
    sent = [fleet.tenant.at(s).begin_launch(site=s, **on(port)) for s in fleet.sites[:3]]
    (server_id,) = (each.result().id for each in sent if each.result().status == 202)
    assert {each.result().status for each in sent} == {202, 409}
    assert_has_it(fleet, neutron, server_id, port)


@pytest.mark.parametrize("is_hinted", [False, True])
@pytest.mark.parametrize("cut_for_s", [0, 20])
def test_a_new_port_is_not_sent_to_a_cut_site(fleet, neutron, is_hinted, cut_for_s):
    network = neutron.network(site=FIRST if is_hinted else None)
    fleet.tenant.boot(site=FIRST, **on(network))
    fleet.cut(FIRST)
    fleet.world.run_for(cut_for_s)
    port = neutron.at(NEXT).port(network)
    fleet.tenant.at(NEXT).launch(**on(port)).expect(202)


def test_it_follows_an_attachment_and_a_floating_address(fleet, neutron, network):
    neutron.router(network)
    attached, bound = neutron.port(network), neutron.port(network)
    server_id = fleet.tenant.boot(site=NEXT)
    neutron.attach(server_id, port_id=attached["id"]).expect(200)
    assert_has_it(fleet, neutron, server_id, attached)
    (subnet_id,) = neutron.named("network", THIRD)["subnets"]
    floating = neutron.floating(subnet_id=subnet_id).json["floatingip"]
    neutron.put("floatingip", floating, port_id=attached["id"]).expect(400)
    neutron.put("floatingip", floating, port_id=bound["id"]).expect(200)
    for endpoint in (*map(neutron.at, fleet.sites), Neutron(fleet.admin)):
        assert endpoint.ids("floatingip", f"port_id={bound['id']}") == [floating["id"]]
    assert b"floating address" in fleet.tenant.launch(site=NEXT, **on(bound)).expect(400).body
    assert zone_of(fleet, fleet.tenant.boot(**on(bound))) == THIRD


def test_a_repeated_key_makes_no_second_server_after_its_port_has_moved(fleet, neutron, network):
    port = neutron.port(network)
    first = fleet.tenant.boot(key="once", **on(port))
    neutron.detach(first, port).expect(202)
    second = fleet.tenant.boot(site=NEXT, **on(port))
    assert fleet.tenant.launch(key="once", **on(port)).expect(202).id == first
    neutron.destroy(second)
    assert fleet.tenant.launch(key="once", **on(port)).expect(202).id == first


def test_moves_change_no_plan_and_come_to_a_site_in_pages(fleet, neutron, network, monkeypatch):
    monkeypatch.setattr(places, "PARCEL_BYTES", 1)
    first, *ports = [neutron.port(network) for _ in range(5)]
    fleet.tenant.boot(site=NEXT, **on(first))
    fleet.world.run_for(5)
    names = names_in(stores(fleet)[THIRD], fleet.tenant.project_id)
    server_id = fleet.tenant.boot(site=NEXT, **on(*ports))
    for port in ports:
        assert_has_it(fleet, neutron, server_id, port)
    neutron.delete("port", first).expect(204)
    fleet.world.run_for(5)
    assert names_in(stores(fleet)[THIRD], fleet.tenant.project_id) == names


@pytest.mark.parametrize("cut, through", [(FIRST, THIRD), (NEXT, NEXT)])
def test_a_moved_port_needs_only_its_new_site(fleet, neutron, network, cut, through):
    port = neutron.port(network)
    server_id = fleet.tenant.boot(site=NEXT, **on(port))
    fleet.world.run_for(5)
    fleet.cut(cut)
    assert_has_it(fleet, neutron, server_id, port, [through])
    neutron.at(through).destroy(server_id)
    fleet.tenant.at(through).boot(site=NEXT, **on(port))
    neutron.at(through).delete("port", port).expect(204)
    neutron.at(through).get("port", port).expect(404)


@pytest.mark.parametrize("is_in_backup", [False, True])
def test_neither_a_backup_nor_a_host_revives_a_moved_port(fleet, neutron, network, is_in_backup):
    site, port = Site(fleet, NEXT), neutron.port(network)
    backup, server_id = back_up(site), fleet.tenant.boot(site=NEXT, **on(port))
    backup = back_up(site) if is_in_backup else backup
    site.agent.kill()
    neutron.delete("port", port).expect(204)
    fleet.world.run_for(2)
    go_back(site, backup)
    assert neutron.ids("port") == neutron.ports_of(server_id) == []


@pytest.mark.parametrize("deaf", [[], [FIRST], [NEXT], [FIRST, NEXT]])
def test_a_region_that_loses_its_deposits_during_a_move_loses_no_port(
    fleet, neutron, network, lose_every_deposit, deaf
):
    neutron.set_limits(port=2).expect(200)
    port, backup = neutron.port(network), back_up(region_of(fleet))
    sent, region = fleet.tenant.begin_launch(site=NEXT, **on(port)), fleet.leader(fleet.regions[0])
    fleet.world.run_until(lambda: moves_at(fleet, region))
    for site in deaf:
        fleet.cut(site)
    sent.result()
    for site in deaf:
        for node in (nodes := [fleet.world.processes[m.name] for m in fleet.groups[site].members]):
            node.kill()
        fleet.world.after(30, lambda nodes=nodes: [node.start() for node in nodes])
    fleet.heal()
    fleet.world.run_for(10)
    lose_every_deposit(backup)
    server_id = neutron.show("port", port)["device_id"]
    assert_has_it(fleet, neutron, server_id or fleet.tenant.boot(site=NEXT, **on(port)), port)
    assert_counts_once(neutron, network, 2)


@pytest.mark.parametrize("site", [None, FIRST])
def test_nor_does_such_a_region_revive_one(monkeypatch, request, site):
    """Its sites have dropped their copies of the plan, or have only ones too old to be known."""
    monkeypatch.setattr(departures, "SWEEP_EVERY_S", 10)
    fleet, neutron, go_back = map(
        request.getfixturevalue, ("fleet", "neutron", "lose_every_deposit")
    )
    network = neutron.network(site=site)
    gone, *kept = ports = [neutron.port(network) for _ in range(2 if site else 1)]
    neutron.destroy(fleet.tenant.boot(site=NEXT, **on(*ports)))
    backup = back_up(region_of(fleet))
    neutron.delete("port", gone).expect(204)
    fleet.world.run_for(40)
    if kept:
        monkeypatch.setattr(copier.Copier, "_is_due", lambda *_: False)
        for number in range(DIGESTS_KEPT + 1):
            neutron.put("network", network, name=str(number)).expect(200)
    go_back(backup)
    moved = moves_at(fleet, fleet.leader(fleet.regions[0]))
    assert list(moved) == neutron.ids("port") == [port["id"] for port in kept]


def test_it_stays_though_no_copy_of_the_directory_had_its_move(
    fleet, neutron, network, lose_every_deposit
):
    port = neutron.port(network)
    fleet.tenant.boot(site=NEXT, **on(network))
    fleet.world.run_for(5)
    backup = back_up(region_of(fleet))
    with patch("skerry.directory.sweeping.read_log", return_value=[]):
        server_id = fleet.tenant.boot(site=NEXT, **on(port))
    lose_every_deposit(backup)
    assert_has_it(fleet, neutron, server_id, port)


def test_it_stays_too_while_it_is_frozen_for_another_move(
    fleet, neutron, network, lose_every_deposit
):
    port = neutron.port(network)
    for site in (NEXT, THIRD):
        fleet.tenant.boot(site=site, **on(network))
    fleet.world.run_for(5)
    backup = back_up(region_of(fleet))
    unread = patch("skerry.directory.sweeping.read_log", return_value=[])
    with unread:
        neutron.destroy(fleet.tenant.boot(site=NEXT, **on(port)))
    with patch("skerry.networks.copier.leaving", return_value=()):
        with unread:
            fleet.tenant.at(NEXT).begin_launch(site=THIRD, **on(port)).result()
            fleet.world.run_for(7)
        lose_every_deposit(backup)
    for site in (NEXT, THIRD, FIRST):
        fill(neutron, network, site)
    fleet.world.run_for(20)
    assert neutron.get("port", port).status == 200


def test_it_stays_deleted_though_no_copy_of_the_directory_had_that(
    fleet, neutron, network, lose_every_deposit
):
    port = neutron.port(network)
    for site in (NEXT, THIRD):
        fleet.tenant.boot(site=site, **on(network))
    neutron.destroy(fleet.tenant.boot(site=NEXT, **on(port)))
    fleet.world.run_for(5)
    backup = back_up(region_of(fleet))
    with patch("skerry.directory.sweeping.read_log", return_value=[]):
        neutron.at(NEXT).delete("port", port).expect(204)
        fleet.world.run_for(3)
    lose_every_deposit(backup)
    for site in (NEXT, THIRD, FIRST):
        fill(neutron, network, site)
    fleet.world.run_for(20)
    assert neutron.get("port", port).status == 404


def test_a_moved_port_outlasts_its_first_site(make_fleet):
    fleet = make_fleet(sites=4)
    neutron = Neutron(fleet.tenant)
    port = neutron.port(neutron.network(site=FIRST))
    server_id = fleet.tenant.boot(site=NEXT, **on(port))
    fleet.cut(FIRST)
    fleet.world.run_for(10)
    retire(fleet, FIRST)
    fleet.world.run_for(10)
    for client in (neutron, Neutron(fleet.admin)):
        assert_has_it(fleet, client, server_id, port, [NEXT, THIRD])
    neutron.destroy(server_id)
    fleet.tenant.boot(site=THIRD, **on(port))


def test_no_port_is_sent_to_a_cut_site(fleet, neutron, network):
    port = neutron.port(network)
    fleet.cut(NEXT)
    fleet.tenant.launch(site=NEXT, **on(port)).expect(503, 504)
    server_id = fleet.tenant.boot(site=THIRD, **on(port))
    fleet.heal()
    fleet.world.run_for(20)
    assert_has_it(fleet, neutron, server_id, port)
    assert not stores(fleet)[NEXT].query(PortRow).first()


@pytest.mark.parametrize(
    "victim, is_cut",
    [(FIRST, False), (NEXT, False), ("region", False), (FIRST, True), (NEXT, True)],
)
def test_a_fault_at_any_step_loses_and_doubles_nothing(fleet, neutron, network, victim, is_cut):
    neutron.set_limits(port=8).expect(200)
    world, group = fleet.world, victim if victim in fleet.sites else fleet.regions[0]
    for step, port in enumerate([neutron.port(network) for _ in range(7)]):
        sent, leader = fleet.tenant.begin_launch(site=NEXT, **on(port)), fleet.leader(group)
        world.run_until(lambda: share_of(stores(fleet)[FIRST], fleet.tenant.project_id).leaving)
        world.run_for(step * 0.025)
        fleet.cut(victim) if is_cut else leader.kill()
        sent.result()
        fleet.heal() if is_cut else leader.start()
        fleet.wait_until_serving()
        world.run_for(10)
        server_id = neutron.show("port", port)["device_id"]
        assert_has_it(fleet, neutron, server_id or fleet.tenant.boot(site=NEXT, **on(port)), port)
    assert_counts_once(neutron, network, 8)


@pytest.mark.parametrize(
    "lost", [[FIRST], [NEXT], [FIRST, NEXT], ["region"], ["deposits"], [FIRST, "deposits"]]
)
@pytest.mark.parametrize("when", ["before its making", "before its move", "while it is frozen"])
def test_a_restore_leaves_it_at_its_new_site(
    fleet, neutron, network, lose_every_deposit, lost, when
):
    neutron.set_limits(port=3).expect(200)
    groups = [Site(fleet, name) if name in fleet.sites else region_of(fleet) for name in lost]
    backups = []

    def reach(moment):
        backups.extend(back_up(group) for group in groups if moment == when)

    reach("before its making")
    used, free = neutron.port(network), neutron.port(network)
    reach("before its move")
    neutron.destroy(fleet.tenant.boot(site=NEXT, **on(free)))
    with patch("skerry.networks.copier.leaving", return_value=()):  # It offers none for a while.
        server_id = fleet.tenant.launch(site=NEXT, **on(used)).expect(202).id
        fleet.world.run_for(7)
        assert share_of(stores(fleet)[FIRST], fleet.tenant.project_id).leaving
        reach("while it is frozen")
    fleet.world.run_for(10)
    fleet.tenant.wait_for(server_id, "ACTIVE")
    fleet.world.run_for(5)
    for name, group, backup in zip(lost, groups, backups, strict=True):
        if name == "deposits":
            lose_every_deposit(backup)
        else:
            (restore if name == "region" else go_back)(group, backup)
    fleet.world.run_for(40)
    assert_has_it(fleet, neutron, server_id, used)
    assert_has_it(fleet, neutron, "", free)
    assert [site for site, store in stores(fleet).items() if store.query(PortRow).first()] == [NEXT]
    assert_counts_once(neutron, network, 3)
