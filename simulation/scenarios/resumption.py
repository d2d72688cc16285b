"""The store's storm at a site that has witnesses, and so resumes with no operator.

Its hosts are killed, paused, cut off and emptied too. Replicas stop cleanly, and are put back to
the disk of such a stop. At the end the site loses power for certain, and a minority stays dead.
"""

from collections import Counter
from collections.abc import Callable

from simulation.checks import Violation
from simulation.faults import Storm
from simulation.scenarios.group import GROUP, RECOVERY_S, is_recovered
from simulation.scenarios.store import StoreScenario
from simulation.world import Process, World
from simulation.world.disk import DiskImage
from skerry.net.rpc import Rpc
from skerry.net.topology import Identity, Topology
from skerry.store.witnesses.host import ReplicaWitness
from skerry.store.witnesses.steward import SEATS_A_SPARE, storing_among

STOP_S = 0.05
STEADY_S = 90.0
# Of seeds. In those, most witnesses rest, and a recovery can do without one.
LARGE_SHARE = 0.2
# By then the witnesses have given up their polls of a node that lost power.
STALE_POLL_S = 10.0


class ResumptionScenario(StoreScenario):
    group_kinds = ("site",)
    storm_s = 14.0
    favoured = ("betray", "stop_cleanly", "return_to_a_stop", "stay_dead") * 3

    def __init__(self, world: World) -> None:
        super().__init__(world)
        count = self.chance.choice((4, 4, 5, 7))
        count += SEATS_A_SPARE * (world.random_for("large site").random() < LARGE_SHARE)
        names = [f"host-{n}" for n in range(count)]
        self._hosts = [world.add(Identity("agent", GROUP, n), self._run_host) for n in names]
        self._stopped_disks: dict[Process, DiskImage] = {}

    def more_faults(self) -> dict[str, Callable[[Storm], None]]:
        return {
            "betray": self._betray,
            "stop_cleanly": self._stop_cleanly,
            "return_to_a_stop": self._return_to_a_stop,
            "stay_dead": self._stay_dead,
            "hurt_hosts": self._hurt_hosts,
        }

    def start(self) -> None:
        for host in self._hosts:
            host.start()
        super().start()
        self._until_all_are_in_sync()

    def wait_until_sound(self) -> None:
        """Witnesses whose disks the storm emptied are a fault until they have been replaced."""
        self._until_all_are_in_sync()
        super().wait_until_sound()

    def run(self) -> Counter[str]:
        tally = super().run()
        if not self._vouches:
            self._betray_with_a_spent_mark(voters := self._sound_voters())
            self._lose_one_rack_of_two(voters)
            self._lose_power_and_a_minority()
        return tally

    async def _run_host(self, process: Process) -> Rpc:
        rpc = Rpc(process.runtime, process.network, Topology([self.group.mapped]))
        process.runtime.spawn(ReplicaWitness(rpc, process.disk, str).run(), "witness")
        return rpc

    def _until_all_are_in_sync(self) -> None:
        def is_steady() -> bool:
            leader = self.group.leader()
            status = leader and leader.program.replica.status()
            if not status or set(status.in_sync) != set(status.voters):
                return False
            return set(status.witnesses) == {host.name for host in self._hosts}

        deadline, since = self.world.now + STEADY_S, self.world.now
        # For longer than a witness's poll, which may yet bring word of a void ticket.
        while self.world.now < since + 1.5:
            if self.world.now > deadline:
                statuses = [n.program and n.program.replica.status() for n in self.group.nodes]
                raise Violation("a sound site could resume", "\n".join(map(str, statuses)))
            self.world.run_for(0.1)
            since = since if is_steady() else self.world.now

    def _sound_voters(self) -> list[Process]:
        group = self.group
        self.world.run_for(max(0.0, *(n.drive.stalled_until - self.world.now for n in group.nodes)))
        self._until_all_are_in_sync()
        names = group.leader().program.replica.status().voters
        return [node for node in group.nodes if node.name in names]

    def _betray_with_a_spent_mark(self, voters: list[Process]) -> None:
        """A storm seldom takes all these steps in order."""
        group = self.group
        if len(voters) != 3:
            return
        honest, traitor, behind = self.chance.sample(voters, 3)
        traitor.run(traitor.program.replica.stop_cleanly())
        traitor.power_off()
        image = traitor.drive.image()
        traitor.start()
        group.wait_for_agreement()
        behind.kill()
        self.world.run_for(2)
        group.client.run(group.bump(group.client, 2.0))
        honest.power_off()
        traitor.power_off()
        traitor.drive.restore(image)
        traitor.start()
        behind.start()
        self.world.run_for(STALE_POLL_S)
        honest.start()
        group.wait_for_agreement()

    def _lose_one_rack_of_two(self, voters: list[Process]) -> None:
        """Soon after nodes have lost power, when some hosts have yet to find them again."""
        group, chance = self.group, self.chance
        self.world.run_for(chance.uniform(0, STALE_POLL_S))
        fewest = storing_among(tuple(host.name for host in self._hosts))
        edge = chance.randint(fewest, len(self._hosts) - fewest)
        hosts = chance.choice((self._hosts[:edge], self._hosts[edge:], self._hosts[::2]))
        rack = [*chance.sample(voters, (len(voters) - 1) // 2), *hosts]
        group.note("FAULT lose the rack of %s", [machine.name for machine in rack])
        for machine in rack:
            machine.power_off()
        self._require_a_write("a live majority commits")
        for machine in rack:
            machine.start()

    def _require_a_write(self, promise: str) -> None:
        group, deadline = self.group, self.world.now + RECOVERY_S
        while error := group.client.run(group.bump(group.client, 2.0)):
            if self.world.now > deadline:
                statuses = (str(n.program.replica.status()) for n in group.nodes if n.program)
                raise Violation(promise, "\n".join((repr(error), *statuses)))
            self.world.run_for(0.2)

    def _lose_power_and_a_minority(self) -> None:
        group, chance, voters = self.group, self.chance, self._sound_voters()
        survivors = chance.sample(voters, len(voters) // 2 + 1)
        for machine in (*group.nodes, *self._hosts):
            machine.power_off()
        group.note("FAULT lose power, and start only %s", [node.name for node in survivors])
        for machine in (*survivors, *self._hosts):
            machine.start()
        self._require_a_write("a site resumes by itself")

    def _betray(self, storm: Storm) -> None:
        """A bare majority writes. Then its leader dies, and one of the rest forgets the writes."""
        (target,), chance = storm.targets, storm.chance
        if (leader := target.leader()) is None:
            return
        followers = [node for node in self.group.members() if node is not leader]
        traitor, *behind = chance.sample(followers, len(followers) // 2 + 1)
        image = traitor.drive.image()
        storm.sever([(leader, node) for node in behind], 3.0, 1.0)

        def strike() -> None:
            if storm.is_raging:
                self._keep_down(storm, leader)
                storm.forget(lambda p: p.drive.restore(image), "rolled_back", (target, traitor))
                if not traitor.running:
                    traitor.start()

        self.world.after(chance.choice((0.03, 0.06, 0.3, 0.6)), strike)

    def _stop_cleanly(self, storm: Storm) -> None:
        _, node = storm.victim()
        if not is_recovered(node) or node.paused:
            return
        storm.note("stop %s cleanly", node.name)
        node.begin(node.program.replica.stop_cleanly())

        def finish() -> None:
            storm.chance.choice((node.kill, node.power_off))()
            self._stopped_disks[node] = node.drive.image()
            node.start()

        self.world.after(STOP_S, finish)

    def _return_to_a_stop(self, storm: Storm) -> None:
        if self._stopped_disks:
            (target,), (node, image) = storm.targets, self._stopped_disks.popitem()
            if (leader := target.leader()) and leader is not node:
                self._keep_down(storm, leader)
            storm.forget(lambda p: p.drive.restore(image), "rolled_back", (target, node))
            for other in target.nodes:
                if not other.running and (other is node or other is not leader):
                    other.start()

    def _stay_dead(self, storm: Storm) -> None:
        if all(node.running for node in self.group.nodes):
            self._keep_down(storm, storm.victim()[1])

    def _keep_down(self, storm: Storm, node: Process) -> None:
        storm.note("keep %s down", node.name)
        node.power_off()
        storm.later(lambda: node.running or node.start(), 8.0, 3.0)

    def _hurt_hosts(self, storm: Storm) -> None:
        chance = storm.chance
        for host in chance.sample(self._hosts, chance.randint(1, len(self._hosts))):
            match chance.choice(("stop", "stop", "empty", "pause", "cut")):
                case "pause":
                    storm.freeze(host)
                case "cut":
                    storm.sever([(host, n) for n in self.group.nodes if chance.random() < 0.5])
                case kind:
                    storm.stop(host, power=chance.random() < 0.5)
                    if kind == "empty":
                        host.drive.wipe()


def run(world: World) -> Counter[str]:
    return ResumptionScenario(world).run()
