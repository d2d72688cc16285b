"""A node that runs a tenth of the time costs the other nodes' clients no error."""

import pytest

from simulation.faults import STUTTERS_S
from simulation.fleet import COMPUTE
from simulation.world.cores import Meter
from skerry.runtime.errors import Overloaded
from tests.overload.loads import is_whole, refused, share, steadily, took_s, troubles

HOME, PAGE = "site-001", f"{COMPUTE}/servers/detail"


def site_nodes(fleet, but=()):
    return [node for site in fleet.sites for node in fleet.nodes(site) if node not in but]


@pytest.mark.parametrize("pattern", STUTTERS_S)
@pytest.mark.parametrize("role", ["leader", "follower"])
def test_a_slow_node_of_a_site_is_gone_around(make_fleet, role, pattern):
    fleet = make_fleet(hosts=20)
    tenant = fleet.new_tenant("web", instances=-1, cores=-1, ram=-1)
    path = f"{COMPUTE}/servers/{tenant.boot(site=HOME)}"
    slow = fleet.leader(HOME) if role == "leader" else fleet.followers(HOME)[0]
    clients = [tenant.at(node) for node in site_nodes(fleet, but=[slow])]
    slow.stutter(*pattern)
    reads = steadily(fleet.world, 20, 25, lambda c: c.choice(clients).begin("GET", path))
    launches = steadily(fleet.world, 8, 25, lambda c: c.choice(clients).begin_launch(1, HOME))
    fleet.world.run_for(35)
    assert slow.runtime.strain.trouble(slow.runtime.clock.monotonic())
    assert (share(reads, 200), share(launches, 202)) == (1, 1)


@pytest.mark.parametrize("index_nodes", [1, 2])
def test_a_slow_index_node_is_gone_around(make_fleet, index_nodes):
    fleet = make_fleet(sites=6, regions=2, index_nodes=index_nodes)
    fleet.tenant.boot(site=HOME)
    slow = next(node for node in fleet.nodes("region-01") if node.program.listing)
    clients = [fleet.tenant.at(node) for node in site_nodes(fleet)]
    slow.stutter(*STUTTERS_S[0])
    pages = steadily(fleet.world, 30, 20, lambda c: c.choice(clients).begin("GET", PAGE))
    fleet.world.run_for(30)
    assert slow.runtime.counts["calls_shed"]
    assert all(map(is_whole, pages))


def test_the_doctor_and_the_console_name_a_slow_node(fleet):
    end = (slow := fleet.followers(HOME)[0]).stutter(*STUTTERS_S[0])
    fleet.world.run_for(8)
    assert [(t.kind, t.subject) for t in troubles(fleet)] == [("short_of_cpu", slow.name)]
    assert b"short_of_cpu" in fleet.admin.get(f"/fleet/v1/groups/{HOME}").expect(200).body
    end()
    fleet.world.run_for(2)
    assert not troubles(fleet)


def test_a_group_that_is_slow_all_over_is_not_asked_again_and_again(fleet):
    path = f"{COMPUTE}/servers/{fleet.tenant.boot(site=HOME)}"
    for node in fleet.nodes(HOME):
        node.stutter(0.5, 0.05)
    fleet.world.run_for(8)
    client = fleet.tenant.at("site-002")
    reads = steadily(fleet.world, 30, 10, lambda _: client.begin("GET", path))
    fleet.world.run_for(20)
    shed = sum(node.runtime.counts["calls_shed"] for node in fleet.nodes(HOME))
    assert len(reads) / 2 < len(refused(reads)) <= shed < 1.2 * len(reads)


def test_an_overloaded_slow_node_refuses_its_own_clients_but_no_delete_and_no_operator(fleet):
    slow = fleet.followers(HOME)[0]
    tenant = fleet.tenant.at(slow)
    doomed = [tenant.boot(site=HOME) for _ in range(8)]
    slow.run_on(Meter(0.0001))
    slow.stutter(0.5, 0.05)
    fleet.world.run_for(8)
    launches = steadily(fleet.world, 200, 10, lambda _: tenant.begin_launch(1, HOME))
    fleet.world.run_for(5)
    assert share([tenant.begin_destroy(server_id) for server_id in doomed], 204) == 1
    for client, path in (fleet.admin, f"/fleet/v1/groups/{HOME}"), (fleet.anonymous, "/healthz"):
        assert not refused([client.at(slow).begin("GET", path) for _ in range(10)])
    assert share(launches, 429) > 0.6
    assert all(int(call.result().headers["retry-after"]) >= 1 for call in refused(launches))
    assert all(call.result().status < 500 for call in launches)
    assert took_s(refused(launches), 50) < 0.5 + 0.1


def fill_queue(monkeypatch, node):
    def refuse(_ticket, _kind, then):
        node.runtime.counts["requests_shed"] += 1
        then(Overloaded("This site is overloaded."))

    monkeypatch.setattr(node.program.homes.rpc.door, "gives_turn", lambda _: False)
    monkeypatch.setattr(node.program.homes.rpc.door, "wait", refuse)


def test_a_node_that_works_off_a_freeze_is_gone_around(fleet, monkeypatch):
    path = f"{COMPUTE}/servers/{fleet.tenant.boot(site=HOME)}"
    clients = [fleet.tenant.at(node) for node in site_nodes(fleet, but=fleet.nodes(HOME))]
    reads = []
    for node in fleet.nodes(HOME):
        node.pause()
        fleet.world.run_for(2)
        node.resume()
        fleet.world.run_for(2)
        with monkeypatch.context() as patch:
            fill_queue(patch, node)
            reads += [client.begin("GET", path) for client in clients]
            fleet.world.run_for(15)
    assert any(node.runtime.counts["requests_shed"] for node in fleet.nodes(HOME))
    assert share(reads, 200) == 1


def test_a_read_that_a_full_site_refuses_gets_429_although_one_member_is_silent(fleet, monkeypatch):
    path = f"{COMPUTE}/servers/{fleet.tenant.boot(site=HOME)}"
    clients = [fleet.tenant.at(node) for node in site_nodes(fleet, but=fleet.nodes(HOME))]

    reads = []
    for silent in fleet.nodes(HOME):
        for node in fleet.nodes(HOME):
            fill_queue(monkeypatch, node)
        monkeypatch.setattr(silent.program.homes.rpc.door, "wait", lambda *_: None)
        reads += [client.begin("GET", path) for client in clients]
        fleet.world.run_for(15)
    assert took_s(reads, 100) > 1
    assert sorted(read.result().status for read in reads) == [429] * len(reads)
