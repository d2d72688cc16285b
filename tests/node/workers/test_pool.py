"""A node runs as many workers as its load needs, and spreads its clients over them."""

import asyncio
import math
from collections import Counter

from simulation.fleet.client import COMPUTE
from simulation.fleet.workers import MOST_WORKERS
from skerry.node.workers.pool import QUIET_FOR_S, REQUESTS_A_LOOK, SPARE_FOR_S
from skerry.node.workers.worker import Worker
from skerry.runtime.charges import Ticket
from skerry.runtime.lanes import CHANGE

NODE = "site-001/node-1"


def ask_for(fleet, seconds, path=f"{COMPUTE}/flavors"):
    for _ in range(seconds):
        for _ in range(REQUESTS_A_LOOK):
            fleet.tenant.through(fleet[NODE]).begin("GET", path)
        fleet.world.run_for(1)


def run_at(fleet, share, seconds):
    fleet.crews[NODE].worker_share = share
    for worker in fleet[NODE].children:
        worker.processor.share = share
    fleet.world.run_for(seconds)


def test_a_node_starts_workers_when_busy_adds_more_and_stops_them_when_quiet(fleet):
    crew = fleet.crews[NODE]
    crew.processor.share = 0.3
    ask_for(fleet, 3)
    assert not fleet[NODE].children
    crew.processor.share = 0.9
    ask_for(fleet, 3)
    assert len(crew.serving) == 2 and crew.door.to_shed == math.inf
    run_at(fleet, 0.9, 5)
    assert len(crew.serving) == MOST_WORKERS
    run_at(fleet, 0.02, QUIET_FOR_S - 1)
    assert len(crew.serving) == MOST_WORKERS
    run_at(fleet, 0.02, 6)
    assert not fleet[NODE].children and crew.door.to_shed == 0
    assert "api_workers_lost" not in fleet[NODE].runtime.counts


def test_workers_that_fewer_could_replace_are_soon_stopped(make_fleet):
    fleet = make_fleet(workers=MOST_WORKERS)
    run_at(fleet, 0.55, 3 * SPARE_FOR_S)
    assert len(fleet.crews[NODE].serving) == MOST_WORKERS
    run_at(fleet, 0.4, SPARE_FOR_S + 2)
    assert len(fleet.crews[NODE].serving) == 3


def test_a_node_that_is_busy_with_what_no_worker_could_do_starts_none(fleet):
    fleet.crews[NODE].processor.share = 1.0
    ask_for(fleet, 3, "/healthz")
    assert not fleet[NODE].children


def test_a_node_that_cannot_start_workers_serves_alone_and_tries_again(fleet):
    crew = fleet.crews[NODE]
    crew.processor.share, crew.refusal = 0.9, OSError("Cannot allocate memory")
    ask_for(fleet, 5)
    assert crew.pool.choose() is None and crew.door.to_shed == 0
    crew.refusal = None
    assert len(fleet.workers(fleet[NODE])) == 2


def test_a_busier_worker_sheds_connections_and_the_others_get_them(make_fleet):
    fleet = make_fleet(workers=2)
    busy, idle = fleet.workers(fleet[NODE])
    busy.processor.share, busy.door.connections = 0.9, 90
    idle.processor.share, idle.door.connections = 0.1, 10
    fleet.world.run_for(3)
    assert 10 <= busy.door.to_shed <= 40 and idle.door.to_shed == 0
    chosen = Counter(fleet.crews[NODE].pool.choose().child for _ in range(40))
    assert chosen == {idle.nodes_end: 40}


def test_a_worker_that_has_fallen_silent_is_given_no_connection(make_fleet):
    fleet = make_fleet(workers=2)
    frozen, other = fleet.workers(fleet[NODE])
    frozen.pause()
    fleet.world.run_for(1.1)
    assert {fleet.crews[NODE].pool.choose().child for _ in range(10)} == {other.nodes_end}


def test_a_node_that_stops_lets_its_workers_answer_first(make_fleet):
    fleet = make_fleet(workers=2)
    node = fleet[NODE]
    launches = [fleet.tenant.through(w).begin_launch(site="site-003") for w in fleet.workers(node)]
    node.run(fleet.crews[NODE].pool.close())
    assert [launch.result().status for launch in launches] == [202, 202]
    assert not node.children


def test_a_node_that_many_clients_fill_at_once_starts_all_its_workers_at_once(fleet):
    crew = fleet.crews[NODE]
    crew.processor.share, crew.door.connections = 1.0, 500
    for _ in range(3):
        for _ in range(REQUESTS_A_LOOK):
            fleet.tenant.through(fleet[NODE]).begin("GET", f"{COMPUTE}/flavors")
        fleet.world.run_for(0.1)
    assert len(crew.serving) == MOST_WORKERS


def test_what_waits_for_workers_is_a_burst_for_as_long_as_they_take_to_start(fleet, monkeypatch):
    node, start = fleet[NODE], Worker.start
    door = node.program.homes.rpc.door

    async def start_slowly(*arguments):
        await asyncio.sleep(9)
        await start(*arguments)

    async def queue_for_two_seconds():
        door.mark = lambda _: asyncio.sleep(0.1)
        for name in "abcd" * 450:
            door.wait(Ticket(name, False, node.runtime.clock.monotonic()), CHANGE, lambda _: None)
            await asyncio.sleep(0.001)
        await asyncio.sleep(0.2)
        return node.runtime.counts["requests_shed"]

    monkeypatch.setattr(Worker, "start", start_slowly)
    fleet.crews[NODE].processor.share = 0.9
    ask_for(fleet, 6)
    assert node.children and not fleet.crews[NODE].serving
    assert node.run(queue_for_two_seconds()) == 0
    fleet.world.run_for(8)
    assert node.run(queue_for_two_seconds()) > 0
