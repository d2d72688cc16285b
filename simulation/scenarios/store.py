"""One replicated group, with clients at every replica and outside it, in a storm.

A seed picks a site's timing or a region's, and three replicas, five, or a membership that keeps
changing among six machines. Removed members keep running, as they would in the field. A frantic
seed has many short faults, frames that are lost or late throughout, and constant elections.
"""

import asyncio
from collections import Counter
from contextlib import suppress

from simulation.checks import Violation
from simulation.faults import KINDS, Storm, Target
from simulation.scenarios.group import GROUP, RECOVERY_S, CounterGroup, is_recovered
from simulation.world import Pending, Process, Weather, World
from skerry.runtime.errors import SkerryError
from skerry.store.messages import TakeOver
from skerry.store.operations import CHANGE_MEMBERS, FIND_LEADER, HAND_OVER, MemberChange

STORM_S = 8.0
MEAN_FAULT_GAP_S = 0.7
MEAN_REQUEST_GAP_S = 0.12
MACHINES_WHEN_CHANGING = 6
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
    def __init__(self, world: World) -> None:
        self.world = world
        self.chance = chance = world.random_for("scenario")
        kind = chance.choice(("site", "site", "site", "region"))
        founders = chance.choice((3, 5))
        self._changes_members = chance.random() < 0.3
        self._pace = 1.0 if kind == "site" else 2.0
        self._is_frantic = kind == "site" and chance.random() < FRANTIC_SHARE
        self._is_loaded = True
        machines = MACHINES_WHEN_CHANGING if self._changes_members else founders
        self.group = group = CounterGroup(world, kind, founders, machines)
        group.tally["changing members" if self._changes_members else f"{founders} replicas"] = 1
        may_forget = 1 if self._changes_members else founders // 2
        target = Target(group.nodes, may_forget, group.leader, is_recovered)
        kinds = KINDS | {"hand_over": self._hand_over, "cut_client": self._cut_client}
        if self._is_frantic:
            group.tally["frantic"] = 1
            kinds = {name: KINDS[name] for name in FRANTIC_KINDS}
            self.storm = Storm(world, [target], kinds, FRANTIC_FAULT_GAP_S, FRANTIC_PACE)
        else:
            self.storm = Storm(world, [target], kinds, MEAN_FAULT_GAP_S, self._pace)

    def run(self) -> Counter[str]:
        group = self.group
        for node in group.nodes:
            node.clock_rate = self.chance.choice((1.0, 1.0, 0.8, 1.25))
        group.start()
        self._request()
        if self._changes_members:
            group.client.begin(self._change_members()).then(Pending.result)
        self.storm.rage()
        if self._is_frantic:
            self.world.internet.weather = Weather(drop=0.1, reorder=0.3, longest_delay_s=1.0)
            self._provoke_election()
        self.world.run_for(STORM_S * self._pace)
        self.storm.calm()
        self.world.internet.weather = Weather()
        self._is_loaded = False
        group.wait_for_agreement()
        self._check_service()
        group.tally.update(entries=len(group.true_log.entries), terms=group.true_log.terms_led)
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

    async def _change_members(self) -> None:
        """Wander between three voters and five."""
        group, chance = self.group, self.world.random_for("members")
        rpc = group.client.program.rpc
        # An unanswered removal may still land, and two voters could not afford a lost disk.
        may_be_removed: set[str] = set()
        while self._is_loaded:
            with suppress(SkerryError):
                status = await rpc.call_group(GROUP, FIND_LEADER, None, 2.0)
                voters, inside = status.voters, status.voters + status.learners
                outside = [node.name for node in group.nodes if node.name not in inside]
                staying = [voter for voter in voters if voter not in may_be_removed]
                if status.learners and len(voters) < 5:
                    change = MemberChange("promote", status.learners[0])
                elif len(staying) > chance.choice((3, 4)):
                    change = MemberChange("remove", chance.choice(staying))
                    may_be_removed.add(change.member)
                else:
                    change = MemberChange("add_learner", chance.choice(outside or inside))
                group.note("%s, of %s", change, voters)
                await rpc.call_group(GROUP, CHANGE_MEMBERS, change, 2.0)
                if change.action == "remove":
                    may_be_removed.remove(change.member)
                group.tally["member changes"] += 1
            await asyncio.sleep(chance.expovariate(4.0))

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
