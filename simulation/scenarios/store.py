"""One replicated group, with clients at every replica and outside it, in a storm.

A seed picks a site's timing or a region's, and three replicas, five, or a membership that keeps
changing among six machines. Removed members keep running, as they would in the field.
"""

import asyncio
import logging
from collections import Counter
from contextlib import suppress
from typing import NamedTuple

import msgspec

from simulation.checks import Violation
from simulation.checks.counters import COUNTERS, Bump, CounterCheck, serve_counters
from simulation.checks.replication import TrueLog
from simulation.faults import Storm, Target
from simulation.world import Pending, Process, World
from skerry.net.rpc import Rpc
from skerry.net.topology import Group, Identity, Member, Topology
from skerry.runtime.errors import Conflict, OutcomeUnknown, Refused, SkerryError
from skerry.store import client_store, init_replica, open_store
from skerry.store.operations import CHANGE_MEMBERS, FIND_LEADER, HAND_OVER, MemberChange
from skerry.store.replica import Replica

log = logging.getLogger(__name__)

GROUP = "g"
STORM_S = 8.0
MEAN_FAULT_GAP_S = 0.7
MEAN_REQUEST_GAP_S = 0.12
RECOVERY_S = 30.0
MACHINES_WHEN_CHANGING = 6


class Program(NamedTuple):
    rpc: Rpc
    store: object
    replica: Replica | None


class StoreScenario:
    def __init__(self, world: World) -> None:
        self.world = world
        self.chance = chance = world.random_for("scenario")
        self.tally: Counter[str] = Counter()
        self.check = CounterCheck()
        self.true_log = TrueLog(self.check.commit)
        self._is_loaded = True
        self._bumps = 0
        self._removing: str | None = None
        kind = chance.choice(("site", "site", "site", "region"))
        founders = chance.choice((3, 5))
        self._changes_members = chance.random() < 0.3
        machines = MACHINES_WHEN_CHANGING if self._changes_members else founders
        self._pace = 1.0 if kind == "site" else 2.0
        members = tuple(
            Member(f"{GROUP}/{n}", GROUP if kind == "site" else f"s{n}", f"{n}:1", f"{n}:1")
            for n in range(1, machines + 1)
        )
        self._group = Group(GROUP, kind, 1, GROUP, members)
        self._founders = [member.name for member in members[:founders]]
        self.nodes = [world.add(Identity(kind, m.site, m.name), self._run_node) for m in members]
        self.client = world.add(Identity("operator", "", "client"), self._run_client)
        may_forget = 1 if self._changes_members else founders // 2
        target = Target(self.nodes, may_forget, self._leader, _is_recovered)
        extra = {"hand_over": self._hand_over, "cut_client": self._cut_client}
        self.storm = Storm(world, [target], MEAN_FAULT_GAP_S * self._pace, extra)
        self.tally["changing members" if self._changes_members else f"{founders} replicas"] = 1
        log.info("a %s of %d, on %d machines", kind, founders, machines)

    def run(self) -> Counter[str]:
        world = self.world
        for node in self.nodes:
            node.after_step = self._observe
            node.clock_rate = self.chance.choice((1.0, 1.0, 0.8, 1.25))
            node.start()
        self.client.start()
        self._wait_for_agreement()
        self._request()
        if self._changes_members:
            self.client.begin(self._change_members()).then(Pending.result)
        self.storm.rage()
        world.run_for(STORM_S * self._pace)
        self.storm.calm()
        self._is_loaded = False
        self._wait_for_agreement()
        self._check_service()
        self.tally.update(entries=len(self.true_log.entries), terms=self.true_log.terms_led)
        return self.tally + self.storm.counts

    async def _run_node(self, process: Process) -> Program:
        runtime, disk, memory = process.runtime, process.disk, process.boot_memory
        if process.lives == 1 and process.name in self._founders:
            await init_replica(disk, memory, GROUP, self._founders, runtime)
        rpc = Rpc(runtime, process.network, Topology([self._group]))
        store = await open_store(runtime, rpc, disk, memory)
        serve_counters(store)
        await rpc.listen(rpc.topology.member(process.name).lan)
        return Program(rpc, store, store.replica)

    async def _run_client(self, process: Process) -> Program:
        rpc = Rpc(process.runtime, process.network, Topology([self._group]))
        return Program(rpc, client_store(process.runtime, rpc), None)

    def _observe(self, process: Process) -> None:
        if process.program is not None and process is not self.client:
            self.true_log.observe(process, process.program.replica)

    def _leader(self) -> Process | None:
        leaders = [node for node in self.nodes if node.program and node.program.replica.is_leader]
        return max(leaders, key=lambda node: node.program.replica.raft.state.term, default=None)

    def _request(self) -> None:
        if not self._is_loaded:
            return
        chance = self.chance
        for _ in range(chance.choice((1, 1, 1, 3))):
            process = chance.choice((*self.nodes, self.client))
            if process.program is not None:
                timeout_s = chance.choice((0.3, 2.0, 8.0))
                request = chance.choice((self._bump, self._read))
                process.begin(request(process, timeout_s)).then(_raise_unless_it_died)
        self.world.after(chance.expovariate(1 / MEAN_REQUEST_GAP_S / self._pace), self._request)

    async def _bump(self, process: Process, timeout_s: float) -> bool:
        chance, check = self.chance, self.check
        self._bumps += 1
        park_s = chance.expovariate(3.0) if self._is_loaded and chance.random() < 0.15 else None
        is_conditional = self._is_loaded and chance.random() < 0.25
        bump = Bump(self._bumps, chance.randrange(COUNTERS), is_conditional, park_s)
        floor, argument = check.told[bump.counter], msgspec.msgpack.encode(bump)
        log.debug("%s", bump)
        try:
            count = await process.program.store.write(GROUP, "bump", argument, timeout_s)
        except (Refused, OutcomeUnknown) as error:
            log.debug("%s: %r", bump, error)
            self._observe(process)
            self.tally["writes refused" if isinstance(error, Refused) else "writes unknown"] += 1
            if isinstance(error, Refused):
                check.refused(bump, error)
            if isinstance(error, Conflict):
                check.saw(bump.counter, error.details["count"], floor)
            return False
        self._observe(process)
        self.tally["writes acknowledged"] += 1
        check.acknowledged(bump, int(count), floor)
        return True

    async def _read(self, process: Process, timeout_s: float) -> bool:
        counter = self.chance.randrange(COUNTERS)
        floor = self.check.told[counter]
        try:
            count = await process.program.store.read(GROUP, "count", b"%d" % counter, timeout_s)
        except Refused:
            return False
        self._observe(process)
        self.tally["reads"] += 1
        self.check.saw(counter, int(count), floor)
        return True

    async def _change_members(self) -> None:
        """Wander between three voters and five, one confirmed step at a time."""
        rpc, chance = self.client.program.rpc, self.world.random_for("members")
        while self._is_loaded:
            with suppress(SkerryError):
                status = await rpc.call_group(GROUP, FIND_LEADER, None, 2.0)
                inside = status.voters + status.learners
                outside = [node.name for node in self.nodes if node.name not in inside]
                if status.learners and len(status.voters) < 5:
                    change = MemberChange("promote", status.learners[0])
                elif len(status.voters) > chance.choice((3, 4)) and self._may_remove(status.voters):
                    change = MemberChange("remove", chance.choice(status.voters))
                else:
                    change = MemberChange("add_learner", chance.choice(outside or inside))
                log.info("%s, of %s", change, status.voters)
                self._removing = change.member if change.action == "remove" else self._removing
                await rpc.call_group(GROUP, CHANGE_MEMBERS, change, 2.0)
                self._removing = None if change.action == "remove" else self._removing
                self.tally["member changes"] += 1
            await asyncio.sleep(chance.expovariate(4.0))

    def _may_remove(self, voters: tuple[str, ...]) -> bool:
        """An unanswered removal may still land, and two voters could not afford a lost disk."""
        return self._removing not in voters

    def _hand_over(self, storm: Storm) -> None:
        storm.note("hand over")
        self.client.begin(self.client.program.rpc.call_group(GROUP, HAND_OVER, None, 2.0))

    def _cut_client(self, storm: Storm) -> None:
        _, node = storm.victim()
        storm.sever([storm.chance.choice(((node, self.client), (self.client, node)))])

    def _members(self) -> list[Process]:
        leader = self._leader()
        if leader is None:
            return []
        config = leader.program.replica.raft.log.config
        return [node for node in self.nodes if node.name in config.voters + config.learners]

    def _has_agreed(self) -> bool:
        members, last = self._members(), len(self.true_log.entries)
        return bool(members) and all(
            _is_recovered(node)
            and node.program.replica.leader is not None
            and node.program.replica.view.revision == last
            for node in members
        )

    def _wait_for_agreement(self) -> None:
        deadline = self.world.now + RECOVERY_S
        while not self._has_agreed():
            if self.world.now > deadline:
                statuses = [node.program and node.program.replica.status() for node in self.nodes]
                raise Violation("progress once faults stop", "\n".join(map(str, statuses)))
            self.world.run_for(0.1)
        for node in self._members():
            self.true_log.check_state(node, node.program.replica)

    def _check_service(self) -> None:
        """Retries are for connections that the storm broke and nobody has used since."""
        deadline = self.world.now + RECOVERY_S
        for request in (self._bump, self._read):
            for process in (*self._members(), self.client):
                while not process.run(request(process, 8.0)) and process in self._served():
                    if self.world.now > deadline:
                        raise Violation("progress once faults stop", f"none at {process.name}")
                    self.world.run_for(0.2)

    def _served(self) -> list[Process]:
        return [*(self._members() or self.nodes), self.client]


def _is_recovered(node: Process) -> bool:
    return node.program is not None and not node.program.replica.is_recovering


def _raise_unless_it_died(request: Pending[bool]) -> None:
    if not isinstance(request.error, ConnectionError):
        request.result()


def run(world: World) -> Counter[str]:
    return StoreScenario(world).run()
