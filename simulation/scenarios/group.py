"""One replicated group of counters and a client outside it, with every step and answer checked."""

import logging
from collections import Counter
from typing import Literal, NamedTuple

import msgspec

from simulation.checks import Violation
from simulation.checks.counters import COUNTERS, Bump, CounterCheck, serve_counters
from simulation.checks.order import Order
from simulation.checks.replication import KeyChange, TrueLog
from simulation.world import Process, World
from skerry.net.rpc import Rpc
from skerry.net.topology import Group, Identity, Member, Topology
from skerry.runtime.errors import Conflict, OutcomeUnknown, Refused
from skerry.store import Store, client_store, init_replica, open_store
from skerry.store.replica import Replica

log = logging.getLogger(__name__)

GROUP = "g"
RECOVERY_S = 30.0


class Program(NamedTuple):
    rpc: Rpc
    store: Store
    replica: Replica | None


class CounterGroup:
    """Machines beyond the founders run too, on empty disks, until they are made members."""

    def __init__(
        self, world: World, kind: Literal["site", "region"], founders: int, machines: int
    ) -> None:
        self.world, self._chance = world, world.random_for("counters")
        self.note = log.info
        self.tally: Counter[str] = Counter()
        self._order = Order(world)
        self._check = CounterCheck(self._order)
        self._bumps = 0
        self._resumed: set[Replica] = set()
        members = tuple(
            Member(f"{GROUP}/{n}", GROUP if kind == "site" else f"s{n}", f"{n}:1", f"{n}:1")
            for n in range(1, machines + 1)
        )
        self.mapped = Group(GROUP, kind, 1, GROUP, members)
        self._founders = [member.name for member in members[:founders]]
        self.nodes = [world.add(Identity(kind, m.site, m.name), self._run_node) for m in members]
        self.true_log = TrueLog(self.nodes, is_recovered, self._check.commit, self._go_back)
        self.client = world.add(Identity("operator", "", "client"), self._run_client)
        self.note("a %s of %d, on %d machines", kind, founders, machines)

    def start(self) -> None:
        for node in self.nodes:
            node.after_step = self._observe
            node.start()
        self.client.start()
        self.wait_for_agreement()

    def leader(self) -> Process | None:
        leaders = [node for node in self.nodes if node.program and node.program.replica.is_leader]
        return max(leaders, key=lambda node: node.program.replica.raft.state.term, default=None)

    def members(self) -> list[Process]:
        """According to the leader; none while there is no leader."""
        leader = self.leader()
        if leader is None:
            return []
        config = leader.program.replica.raft.log.config
        return [node for node in self.nodes if node.name in config.voters + config.learners]

    def wait_for_agreement(self) -> None:
        deadline = self.world.now + RECOVERY_S
        while not self._has_agreed():
            if self.world.now > deadline:
                statuses = [node.program and node.program.replica.status() for node in self.nodes]
                raise Violation("progress once faults stop", "\n".join(map(str, statuses)))
            self.world.run_for(0.1)
        for node in self.members():
            self.true_log.check_state(node, node.program.replica)

    async def bump(
        self,
        process: Process,
        timeout_s: float,
        only_if_even: bool = False,
        park_s: float | None = None,
    ) -> Exception | None:
        """Run inside `process`. Returns the error that the store gave, if any."""
        check = self._check
        self._bumps += 1
        bump = Bump(self._bumps, self._chance.randrange(COUNTERS), only_if_even, park_s)
        floor, argument = check.told[bump.counter], msgspec.msgpack.encode(bump)
        history, sent_at = check.history, self.world.now
        log.debug("%s", bump)
        try:
            count = await process.program.store.write(GROUP, "bump", argument, timeout_s)
        except (Refused, OutcomeUnknown) as error:
            log.debug("%s: %r", bump, error)
            self._observe(process)
            self.tally["writes refused" if isinstance(error, Refused) else "writes unknown"] += 1
            if check.history != history:
                return error
            if isinstance(error, Refused):
                check.refused(bump, error)
            # Only this promise rests on clocks, which must run at nearly one rate.
            elif all(node.clock_rate == 1 for node in self.nodes):
                self._order.abandoned(bump.number, GROUP)
            if isinstance(error, Conflict):
                check.saw(bump.counter, error.details["count"], floor)
            return error
        # An answer can come in the very step that commits, before the true log has seen it.
        self._observe(process)
        self.tally["writes acknowledged"] += 1
        if check.history == history:
            check.acknowledged(bump, int(count), floor)
            self._order.acknowledged(GROUP, sent_at)
        return None

    async def read(self, process: Process, timeout_s: float) -> Exception | None:
        counter = self._chance.randrange(COUNTERS)
        floor, history = self._check.told[counter], self._check.history
        try:
            count = await process.program.store.read(GROUP, "count", b"%d" % counter, timeout_s)
        except Refused as error:
            log.debug("read: %r", error)
            return error
        self._observe(process)
        self.tally["reads"] += 1
        if self._check.history == history:
            self._check.saw(counter, int(count), floor)
        return None

    async def _run_node(self, process: Process) -> Program:
        runtime, disk, memory = process.runtime, process.disk, process.boot_memory
        if process.lives == 1 and process.name in self._founders:
            await init_replica(disk, memory, GROUP, self._founders, runtime)
        rpc = Rpc(runtime, process.network, Topology([self.mapped]))
        store = await open_store(runtime, rpc, disk, memory)
        serve_counters(store)
        await rpc.listen(rpc.topology.member(process.name).lan)
        return Program(rpc, store, store.replica)

    async def _run_client(self, process: Process) -> Program:
        rpc = Rpc(process.runtime, process.network, Topology([self.mapped]))
        return Program(rpc, client_store(process.runtime, rpc), None)

    def _go_back(self, undone: list[KeyChange]) -> None:
        self._check.go_back(undone)
        self._order.go_back(GROUP)

    def _observe(self, process: Process) -> None:
        if process.program is not None and process is not self.client:
            replica = process.program.replica
            self.true_log.observe(process, replica)
            if replica.raft.resumed_by and replica not in self._resumed:
                self._resumed.add(replica)
                self.tally[f"resumed by {replica.raft.resumed_by}"] += 1

    def _has_agreed(self) -> bool:
        members, entries = self.members(), self.true_log.entries
        return bool(members) and all(
            is_recovered(node)
            and node.program.replica.leader is not None
            and node.program.replica.raft.log.committed_position == (entries[-1].term, len(entries))
            for node in members
        )


def is_recovered(node: Process) -> bool:
    return node.program is not None and not node.program.replica.is_recovering
