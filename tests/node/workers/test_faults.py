"""Whatever befalls a worker costs time at most, and a worker is no use without its node."""

import pytest

from simulation.fleet.client import COMPUTE
from simulation.world import ProcessDied
from skerry.node.workers.worker import NODE_SILENT_S
from skerry.runtime.charges import CATCH_UP_S, Ticket
from skerry.runtime.errands import TIMEOUT_S
from skerry.store import compaction, lending


@pytest.fixture
def fleet(crewed_fleet):
    return crewed_fleet


def rename(client, server_id, name):
    return client.begin("PUT", f"{COMPUTE}/servers/{server_id}", {"server": {"name": name}})


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_lost_worker_holds_up_nobody_else_and_is_replaced(fleet, fault):
    node = fleet.leader("site-001")
    (lost, other), server_id = fleet.workers(node), fleet.tenant.boot(site="site-001")
    stranded = rename(fleet.tenant.through(lost), server_id, "stranded")
    getattr(lost, fault)()
    for process in (node, other):
        call = rename(fleet.tenant.through(process), server_id, process.name)
        assert call.result().status == 200 and call.ended_at - call.began_at < 0.05
    with pytest.raises(ProcessDied):
        stranded.result(within_s=3)
    fleet.world.run_for(1)
    _, new = fleet.workers(node)
    assert fleet.tenant.through(new).show(server_id).server["name"] == other.name
    assert fleet.current_leader("site-001") is node


def test_a_worker_ends_as_soon_as_its_node_hangs_up(fleet):
    node = fleet["site-001/node-1"]
    workers = fleet.workers(node)
    for worker in workers:
        worker.nodes_end.send(None)
    node.pause()
    fleet.world.run_for(0.01)
    assert not any(worker.running for worker in workers)


def test_a_frozen_nodes_workers_refuse_in_time_and_then_end(make_fleet):
    fleet = make_fleet(workers=2)
    node, tenant = fleet.followers("site-001")[0], fleet.tenant
    server_id, (worker, other) = tenant.boot(site="site-001"), fleet.workers(node)
    node.pause()
    paths = f"{COMPUTE}/servers/{server_id}", f"{COMPUTE}/flavors", "/healthz"
    calls = [tenant.through(worker).begin("GET", path) for path in paths]
    calls.append(tenant.through(worker).begin_destroy(server_id))
    assert [call.result(within_s=10).status for call in calls] == [503] * 4
    fleet.world.run_for(NODE_SILENT_S - TIMEOUT_S)
    assert not (worker.running or other.running)
    node.resume()
    fleet.world.run_for(2)
    tenant.through(fleet.workers(node)[0]).show(server_id).expect(200)


def test_a_write_held_in_a_frozen_node_does_not_undo_a_later_one(fleet):
    node, tenant = fleet.followers("site-001")[0], fleet.tenant
    server_id, (worker, _) = tenant.boot(site="site-001"), fleet.workers(node)
    standing = len(questions := worker.program._questions._open)
    abandoned = rename(tenant.through(worker), server_id, "abandoned")
    fleet.world.run_until(lambda: len(questions) > standing)
    node.pause()
    abandoned.result(within_s=10).expect(504)
    at_leader = tenant.through(fleet.leader("site-001"))
    rename(at_leader, server_id, "later").result().expect(200)
    node.resume()
    fleet.world.run_for(5)
    assert at_leader.show(server_id).server["name"] == "later"


def test_a_worker_that_the_log_has_left_behind_copies_the_state_while_it_changes(
    make_fleet, monkeypatch
):
    monkeypatch.setattr(compaction, "KEPT_ENTRIES", 0)
    monkeypatch.setattr(compaction, "TRIM_EVERY_S", 0.05)
    monkeypatch.setattr(lending, "PIECE_BYTES", 600)
    fleet = make_fleet(workers=1)
    node, world = fleet.leader("site-001"), fleet.world
    (worker,), tenant = fleet.workers(node), fleet.tenant.through(node)
    doomed = [tenant.boot(site="site-001") for _ in range(10)]
    copy = worker.program.services.homes.replica.view
    held, first = copy.layers, doomed[0]
    worker.pause()
    for number in range(15):
        rename(tenant, first, f"name-{number}").result()
        world.run_for(0.1)
    asked = fleet.tenant.through(worker).begin("GET", f"{COMPUTE}/servers/{first}")
    worker.delay_s = 0.003
    worker.resume()
    while len(doomed) > 1:
        assert not asked.done or len(doomed) < 8, "the load ended before anything changed"
        tenant.destroy(doomed.pop()).expect(204)
        tenant.launch(site="site-001").expect(202)
    assert asked.result().server["name"] == "name-14"
    world.run_for(3)
    assert copy.layers is not held
    assert copy.copy() == node.program.store.replica.view.copy()


def test_a_worker_follows_its_replica_through_a_snapshot(make_fleet, monkeypatch):
    monkeypatch.setattr(compaction, "KEPT_ENTRIES", 0)
    monkeypatch.setattr(compaction, "TRIM_EVERY_S", 0.05)
    fleet = make_fleet(workers=1)
    node, leader = fleet.followers("site-001")[0], fleet.leader("site-001")
    (worker,), tenant = fleet.workers(node), fleet.tenant.through(leader)
    fleet.world.internet.blocked.update(
        (other.name, node.name) for other in fleet.nodes("site-001")
    )
    for _ in range(5):
        server_id = tenant.boot(site="site-001")
        fleet.world.run_for(1)
    fleet.world.internet.reset_links(node.name)
    fleet.heal()
    fleet.world.run_until(lambda: node.runtime.counts["store_snapshots_installed"])
    fleet.world.run_for(1)
    assert fleet.tenant.through(worker).show(server_id).server["status"] == "ACTIVE"


def test_neither_a_node_nor_its_workers_begin_to_pace_just_after_an_election(fleet):
    node = fleet.followers("site-001")[0]
    processes = [node, *fleet.workers(node)]

    def pacing_after_a_full_core():
        for _ in range(20):
            fleet.world.run_for(0.03)
            for runtime in (process.runtime for process in processes):
                runtime.charges.charge(Ticket("big", False, runtime.clock.monotonic()), 0.04)
        return ["big" in process.runtime.charges.paced for process in processes]

    fleet.leader("site-001").kill()
    fleet.world.run_for(1.5)
    assert not any(pacing_after_a_full_core())
    fleet.world.run_for(CATCH_UP_S)
    assert all(pacing_after_a_full_core())
