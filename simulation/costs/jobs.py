"""The jobs that are counted, each in a copy of one warm fleet and for the same stretch of time.

So the copy that stays idle has the same timers as the others, and can be subtracted from them.
"""

import gc
import os
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, chdir, contextmanager
from functools import partial
from itertools import count
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any
from unittest.mock import patch

from simulation.costs.meter import Item, Meter
from simulation.costs.wire import Wire, connect
from simulation.fleet import IMAGE_ID, Fleet, Layout, Reply, flavor_id
from simulation.fleet import fleet as fleets
from simulation.forks import Died, in_forks
from simulation.world import World
from simulation.world.process import EPOCH_S

SITE, IDLE = "site-001", "idle"
LAYOUT = Layout(sites=2, hosts=40, host_vcpus=64, boot_ms=50)
SYNC_S = (0.0005, 0.0007)
STANDING_SERVERS, BURST, PAGE = 120, 24, 100
WARM_S, WORK_S, SETTLE_S = 6.0, 18.0, 2.0

# For each time that a job is done.
Costs = dict[Item, float]


class Tenant:
    """It uses each node of one site in turn, and checks every answer."""

    def __init__(self, fleet: Fleet) -> None:
        self.world, self.unanswered = fleet.world, 0
        self._client = client = fleet.new_tenant("counted", instances=1000, cores=1000, ram=1 << 20)
        self._serials, self._chance = count(), fleet.world.random_for("tenant")
        self._wires = [connect(client, node, BURST) for node in fleet.nodes(SITE)]
        self._standing = [
            client.launch(site=SITE, networks="auto").expect(202).id
            for _ in range(STANDING_SERVERS)
        ]

    def begin(self, job: str, for_s: float) -> int:
        """Returns how often it will do the job. Starts are jittered, or timers would keep step."""
        work, every_s = JOBS[job]
        times = round(for_s / every_s)
        for turn in range(times):
            self.world.after((turn + self._chance.random() / 3) * every_s, work, self, turn)
        return times

    def live(self, turn: int) -> None:
        self._live(self._wires[turn % 3][0], is_keyed=bool(turn % 2), life_s=0.15)

    def burst(self, turn: int) -> None:
        for place in range(BURST):
            self._live(self._wires[place % 3][place], is_keyed=bool(turn % 2), life_s=0.4)

    def read(self, turn: int) -> None:
        server_id = self._standing[turn // 3 % STANDING_SERVERS]

        def check(reply: Reply) -> None:
            assert (reply.id, reply.server["status"]) == (server_id, "ACTIVE"), reply

        self._ask(self._wires[turn % 3][1], "GET", f"/servers/{server_id}", 200, check)

    def page(self, turn: int) -> None:
        def check(reply: Reply) -> None:
            assert [server["status"] for server in reply.json["servers"]] == ["ACTIVE"] * PAGE

        self._ask(self._wires[turn % 3][2], "GET", f"/servers/detail?limit={PAGE}", 200, check)

    def rest(self, turn: int) -> None:
        pass

    def check_the_end(self) -> None:
        assert not self.unanswered, f"{self.unanswered} requests had no answer"
        left = {server["id"] for server in self._client.list().json["servers"]}
        assert left == set(self._standing), "a server was lost, or outlived its delete"

    def _live(self, wire: Wire, is_keyed: bool, life_s: float) -> None:
        name, ends_at = f"vm-{next(self._serials):06}", self.world.now + life_s
        server = {"name": name, "flavorRef": flavor_id(1), "imageRef": IMAGE_ID}
        server |= {"networks": "auto", "availability_zone": SITE}

        def delete_later(reply: Reply) -> None:
            delete = self._ask, wire, "DELETE", f"/servers/{reply.id}", 204, lambda _: None
            self.world.after(max(ends_at - self.world.now, 0.0), *delete)

        self._ask(wire, "POST", "/servers", 202, delete_later, {"server": server}, name * is_keyed)

    def _ask(
        self,
        wire: Wire,
        method: str,
        path: str,
        status: int,
        then: Callable[[Reply], None],
        *more: Any,
    ) -> None:
        def answered(reply: Reply) -> None:
            self.unanswered -= 1
            then(reply.expect(status))

        self.unanswered += 1
        wire.ask(method, path, answered, *more)


# Each with the seconds from one start to the next.
JOBS: dict[str, tuple[Callable[[Tenant, int], None], float]] = {
    "life": (Tenant.live, 0.4),
    "burst": (Tenant.burst, 2.0),
    "status": (Tenant.read, 0.03),
    "page": (Tenant.page, 0.15),
    IDLE: (Tenant.rest, 1.0),
}


def measure(jobs: Sequence[str], seed: int) -> dict[str, Costs]:
    """Call it in a process of its own, as it leaves its world running."""
    with TemporaryDirectory() as folder, chdir(folder), _sealed(world := World(seed)):
        tenant = _warm_tenant(world)
        totals = {}
        for job, result in in_forks(partial(_count, tenant), dict.fromkeys([IDLE, *jobs]), 1):
            assert not isinstance(result, Died), f"{job}: {result}"
            totals[job] = result
    idle, costs = totals[IDLE][1], {}
    for job in jobs:
        times, counts = totals[job]
        if job == IDLE:
            times = WORK_S + SETTLE_S
        else:
            counts.subtract(idle)
        costs[job] = {item: total / times for item, total in counts.items()}
    return costs


@contextmanager
def _sealed(world: World) -> Iterator[None]:
    """Keeps the real clocks out, and gives each node the audit files that it has in production."""
    start_node = fleets.start_node

    def start_audited(runtime: Any, network: Any, *more: Any, **options: Any) -> Any:
        folder = Path(network.identity.name.replace("/", "."))
        return start_node(runtime, network, *more, **options, audit_directory=folder)

    with ExitStack() as patches:
        for owner, name, stand_in in (
            (fleets, "start_node", start_audited),
            (time, "monotonic", lambda: world.now),
            (time, "time", lambda: EPOCH_S + world.now),
            (time, "time_ns", lambda: round((EPOCH_S + world.now) * 1e9)),
            (os, "fsync", lambda _: None),
            (os, "fdatasync", lambda _: None),
        ):
            patches.enter_context(patch.object(owner, name, stand_in))
        yield


def _warm_tenant(world: World) -> Tenant:
    fleet = Fleet(world, LAYOUT)
    for process in world.processes.values():
        process.drive.sync_s = SYNC_S
    tenant = Tenant(fleet.start())
    for job in JOBS:
        tenant.begin(job, WARM_S)
        world.run_for(WARM_S + 1)
    return tenant


def _count(tenant: Tenant, job: str) -> tuple[int, Counter[Item]]:
    # A collection runs finalizers, at a moment that depends on all that was allocated before.
    gc.disable()
    times, meter = tenant.begin(job, WORK_S), Meter(tenant.world)
    with meter.counting():
        tenant.world.run_for(WORK_S + SETTLE_S)
    tenant.check_the_end()
    return times, meter.counts
