"""One replicated group, with clients at every replica and outside it, in a storm.

A seed picks a site's timing or a region's, and three replicas, five, or a membership that keeps
changing among six machines. Removed members keep running, as they would in the field. A frantic
seed has many short faults, frames that are lost or late throughout, and constant elections.
In some seeds an operator vouches for whatever waits, and disasters lose the latest disks.
"""

from collections import Counter
from collections.abc import Callable
from random import Random
from typing import Literal

from simulation.checks import Violation
from simulation.faults import KINDS, Storm, Target
from simulation.scenarios import store_repairs
from simulation.scenarios.group import GROUP, RECOVERY_S, CounterGroup, is_recovered
from simulation.world import Pending, Process, Weather, World
from skerry.store.messages import TakeOver
from skerry.store.operations import HAND_OVER

STORM_S = 8.0
MEAN_FAULT_GAP_S = 0.7
MEAN_REQUEST_GAP_S = 0.12
MACHINES_WHEN_CHANGING = 6
VOUCHING_SHARE = 0.35
FRANTIC_SHARE = 0.25
FRANTIC_FAULT_GAP_S = 1.5
FRANTIC_PACE = 0.1
FRANTIC_KINDS = (
    "kill",
    "reboot",
    "split",
    "isolate",
    "cut_in_part",
    "empty",
    "roll_back",
    "ambush",
)


class StoreScenario:
    group_kinds: tuple[Literal["site", "region"], ...] = ("site", "site", "site", "region")
    storm_s = STORM_S
    favoured: tuple[str, ...] = ()

    def __init__(self, world: World) -> None:
        self.world = world
        self.chance = chance = world.random_for("scenario")
        kind = chance.choice(self.group_kinds)
        founders = chance.choice((3, 5))
        self._changes_members = chance.random() < 0.3
        self._pace = 1.0 if kind == "site" else 2.0
        self._is_frantic = kind == "site" and chance.random() < FRANTIC_SHARE
        self._is_loaded = True
        self._vouches = world.random_for("repairs").random() < VOUCHING_SHARE
        machines = MACHINES_WHEN_CHANGING if self._changes_members else founders
        self.group = group = CounterGroup(world, kind, founders, machines)
        group.tally["changing members" if self._changes_members else f"{founders} replicas"] = 1
        may_forget = 1 if self._changes_members else founders // 2
        target = Target(group.nodes, may_forget, group.leader, is_recovered)
        kinds = KINDS | {"hand_over": self._hand_over, "cut_client": self._cut_client}
        gap_s, pace = MEAN_FAULT_GAP_S, self._pace
        if self._is_frantic:
            group.tally["frantic"] = 1
            kinds = {name: KINDS[name] for name in FRANTIC_KINDS}
            gap_s, pace = FRANTIC_FAULT_GAP_S, FRANTIC_PACE
        disasters = {}
        if self._vouches and not self._changes_members:
            disasters = {"lose_the_latest_disks": store_repairs.lose_the_latest_disks}
        kinds |= disasters | self.more_faults()
        self.storm = Storm(
            world, [target], kinds, gap_s, pace, tuple(disasters) * 4 + self.favoured
        )

    def more_faults(self) -> dict[str, Callable[[Storm], None]]:
        return {}

    def start(self) -> None:
        self.group.start()

    def wait_until_sound(self) -> None:
        self.group.wait_for_agreement()

    def run(self) -> Counter[str]:
        group = self.group
        rates = self.chance.choice(((1.0,), (1.0, 0.8, 1.25), (1.0, 0.8, 1.25)))
        for node in group.nodes:
            node.clock_rate = self.chance.choice(rates)
        self.start()
        self._request()
        self._burst(self.world.random_for("bursts"))
        if self._changes_members:
            changes = store_repairs.change_members(group, self.storm, lambda: self._is_loaded)
            group.client.begin(changes).then(Pending.result)
        if self._vouches:
            vouching = store_repairs.keep_vouching(group, is_careful=self._changes_members)
            group.client.begin(vouching).then(_raise_unless_it_died)
        self.storm.rage()
        if self._is_frantic:
            self.world.internet.weather = Weather(drop=0.1, reorder=0.3, longest_delay_s=1.0)
            self._provoke_election()
        self.world.run_for(self.storm_s * self._pace)
        self.storm.calm()
        self.world.internet.weather = Weather()
        self._is_loaded = False
        group.wait_for_agreement()
        self._check_service()
        if self._changes_members:
            self.world.run_for(
                max(0.0, *(n.drive.stalled_until - self.world.now for n in group.nodes))
            )
            self.wait_until_sound()
            store_repairs.lose_the_leader_during_a_removal(group, self.storm)
        true_log = group.true_log
        group.tally.update(entries=len(true_log.entries), terms=true_log.terms_led)
        group.tally["entries lost by consent"] += true_log.lost_entries
        return group.tally + self.storm.counts

    def _request(self) -> None:
        if not self._is_loaded:
            return
        group, chance = self.group, self.chance
        for _ in range(chance.choice((1, 1, 1, 3))):
            process = chance.choice((*group.nodes, group.client))
            if process.program is None:
                continue
            timeout_s = chance.choice((0.3, 2.0, 8.0))
            if chance.random() < 0.5:
                request = group.read(process, timeout_s)
            else:
                park_s = chance.expovariate(3.0) if chance.random() < 0.15 else None
                request = group.bump(process, timeout_s, chance.random() < 0.25, park_s)
            process.begin(request).then(_raise_unless_it_died)
        self.world.after(chance.expovariate(1 / MEAN_REQUEST_GAP_S / self._pace), self._request)

    def _burst(self, chance: Random) -> None:
        """Writes that leave one node together, and so form a party."""
        if not self._is_loaded:
            return
        node, timeout_s = chance.choice(self.group.nodes), chance.choice((0.3, 2.0, 8.0))
        for _ in range(chance.randrange(2, 7) if node.program else 0):
            park_s = chance.expovariate(30.0) if chance.random() < 0.25 else None
            request = self.group.bump(node, timeout_s, chance.random() < 0.25, park_s)
            node.begin(request).then(_raise_unless_it_died)
        self.world.after(
            chance.expovariate(0.1 / MEAN_REQUEST_GAP_S / self._pace), self._burst, chance
        )

    def _provoke_election(self) -> None:
        """Safety may not depend on timers, so a replica may stand for election at any moment."""
        if not self._is_loaded:
            return
        for node in self.chance.sample(self.group.nodes, self.chance.choice((1, 2, 2))):
            if node.program is not None:
                node.begin(_stand_for_election(node))
        self.world.after(self.chance.expovariate(2.0), self._provoke_election)

    def _hand_over(self, storm: Storm) -> None:
        client = self.group.client
        storm.note("hand over")
        client.begin(client.program.rpc.call_group(GROUP, HAND_OVER, None, 2.0))

    def _cut_client(self, storm: Storm) -> None:
        (_, node), client = storm.victim(), self.group.client
        storm.sever([storm.chance.choice(((node, client), (client, node)))])

    def _check_service(self) -> None:
        """Retries are for connections that the storm broke and nobody has used since."""
        group, deadline = self.group, self.world.now + RECOVERY_S
        for request in (group.bump, group.read):
            for process in (*group.members(), group.client):
                # A member that was added at the last moment may still be reading a stalled disk.
                self.world.run_until(lambda p=process: p.program, RECOVERY_S, "a member to start")
                while error := process.run(request(process, 8.0)):
                    if process not in (*(group.members() or group.nodes), group.client):
                        break
                    if self.world.now > deadline:
                        raise Violation("progress once faults stop", f"{process.name}: {error!r}")
                    self.world.run_for(0.2)


async def _stand_for_election(node: Process) -> None:
    replica = node.program.replica
    state = replica.raft.state
    replica.raft.receive(node.name, TakeOver(state.term, state.incarnations), node.loop.time())
    replica.wake()


def _raise_unless_it_died(request: Pending[Exception | None]) -> None:
    if not isinstance(request.error, ConnectionError):
        request.result()


def run(world: World) -> Counter[str]:
    return StoreScenario(world).run()
