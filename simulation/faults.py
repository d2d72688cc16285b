"""A seeded storm of faults, kept within what Skerry promises to survive.

Anything may happen to the network, to processes and to power, for any length of time. The one
limit is on disks that forget: until its replica has recovered, a disk that was emptied, rolled
back or corrupted counts against its group's `may_forget`, which is less than half of its voters.

Each seed uses a random few kinds of fault. A storm of everything at once keeps a system so far
down that it never reaches the states in which the interesting races are.
"""

import logging
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field

from simulation.world import Process, Weather, World
from simulation.world.cores import Core, Meter
from simulation.world.disk import DiskImage

log = logging.getLogger(__name__)

LONGEST_FAULT_S = 6.0
SHORTEST_FAULT_S = 0.02
# A node takes seconds to notice that it, or its link, is short of room.
LONGEST_SICKNESS_S = 12.0
# For how long a process is stopped, and then runs.
STUTTERS_S = ((0.33, 0.04), (0.9, 0.1), (2.0, 0.3))
HEALTHY_SYNC_S = (0.0002, 0.002)
# A disk goes back to what it held at one of the last so many faults.
KEPT_IMAGES = 6


@dataclass
class Target:
    """A replicated group, as the storm needs to know it."""

    nodes: list[Process]
    may_forget: int
    leader: Callable[[], Process | None]
    is_recovered: Callable[[Process], bool]
    forgetful: dict[Process, None] = field(default_factory=dict)


class Storm:
    def __init__(
        self,
        world: World,
        targets: list[Target],
        kinds: dict[str, Callable[["Storm"], None]],
        mean_gap_s: float,
        pace: float,
        favoured: tuple[str, ...] = (),
    ) -> None:
        """`pace` stretches both the faults and the gaps between them."""
        self.world, self.targets = world, targets
        self.chance = chance = world.random_for("storm")
        self.counts: Counter[str] = Counter()
        self._pace = pace
        self._mean_gap_s = mean_gap_s * pace * chance.choice((0.3, 1.0, 1.0, 2.0))
        self._all_kinds = kinds
        self._kinds = chance.sample(
            list(kinds), min(chance.choice((2, 3, 4, 6, 9, 14)), len(kinds))
        )
        self._kinds += [kind for kind in favoured if chance.random() < 0.35]
        self._undos: dict[Callable[[], None], None] = {}
        self._backups: dict[Process, deque[DiskImage]] = defaultdict(
            lambda: deque(maxlen=KEPT_IMAGES)
        )
        self.is_raging = False

    def rage(self) -> None:
        self.is_raging = True
        self._strike()

    def calm(self) -> None:
        self.is_raging = False
        for undo in list(self._undos):
            self._undo(undo)

    def note(self, message: str, *arguments: object) -> None:
        log.info("FAULT " + message, *arguments)

    def later(
        self,
        undo: Callable[[], None],
        longest_s: float = LONGEST_FAULT_S,
        shortest_s: float = SHORTEST_FAULT_S,
    ) -> None:
        """Undo a fault after a while. Durations spread over orders of magnitude."""
        self._undos[undo] = None
        duration_s = shortest_s * (longest_s / shortest_s) ** self.chance.random() ** 0.6
        self.world.after(duration_s * self._pace, self._undo, undo)

    def victim(self) -> tuple[Target, Process]:
        target = self.chance.choice(self.targets)
        leader = target.leader() if self.chance.random() < 0.5 else None
        return target, leader or self.chance.choice(target.nodes)

    def stop(self, process: Process, power: bool) -> None:
        self.note("%s %s", "power off" if power else "kill", process.name)
        if power:
            process.power_off()
        else:
            process.kill()
        self.later(lambda: self._start(process))

    def freeze(self, process: Process) -> None:
        self.note("pause %s", process.name)
        process.pause()
        self.later(process.resume)

    def sever(
        self,
        pairs: list[tuple[Process, Process]],
        longest_s: float = LONGEST_FAULT_S,
        shortest_s: float = SHORTEST_FAULT_S,
    ) -> None:
        internet = self.world.internet
        names = [(one.name, other.name) for one, other in pairs if one is not other]
        self.note("block %s", " ".join(f"{one}>{other}" for one, other in names))
        internet.blocked.update(names)

        def mend() -> None:
            self.note("unblock %s", " ".join(f"{one}>{other}" for one, other in names))
            internet.blocked.difference_update(names)
            internet.retransmit()

        self.later(mend, longest_s, shortest_s)

    def forget(
        self,
        damage: Callable[[Process], None],
        what: str,
        victim: tuple[Target, Process] | None = None,
    ) -> None:
        target, process = victim or self.victim()
        for earlier in list(target.forgetful):
            if target.is_recovered(earlier):
                del target.forgetful[earlier]
        if process in target.forgetful or len(target.forgetful) < target.may_forget:
            target.forgetful[process] = None
            self.stop(process, power=self.chance.random() < 0.5)
            self.note("%s the disk of %s", what, process.name)
            self.counts[f"disks_{what}"] += 1
            damage(process)

    def roll_back(self, process: Process) -> None:
        process.drive.restore(self.chance.choice(self._backups[process]))

    def _start(self, process: Process) -> None:
        if not process.running:
            self.note("start %s", process.name)
            process.start()

    def _undo(self, undo: Callable[[], None]) -> None:
        if undo in self._undos:
            del self._undos[undo]
            undo()

    def _strike(self) -> None:
        if not self.is_raging:
            return
        if "roll_back" in self._kinds:
            for target in self.targets:
                for node in target.nodes:
                    self._backups[node].append(node.drive.image())
        kind = self.chance.choice(self._kinds)
        self.counts[kind] += 1
        self._all_kinds[kind](self)
        self.world.after(self.chance.expovariate(1 / self._mean_gap_s), self._strike)


def _power_cut(storm: Storm) -> None:
    for node in storm.chance.choice(storm.targets).nodes:
        storm.stop(node, power=True)


def _stop_in_the_act(storm: Storm) -> None:
    """Stop a process just after it next writes, which a fault at a random time seldom hits."""
    _, process = storm.victim()
    delay_s = storm.chance.uniform(0, 2 * process.drive.sync_s[1])

    def strike() -> None:
        if process.drive.on_write is armed:
            process.drive.on_write = None
            storm.stop(process, power=storm.chance.random() < 0.5)

    def armed() -> None:
        storm.world.after(delay_s, strike)

    process.drive.on_write = armed
    storm.later(lambda: setattr(process.drive, "on_write", None))


def _ambush(storm: Storm) -> None:
    """Let only one follower take the leader's next entries, and have it forget them unseen."""
    target = storm.chance.choice(storm.targets)
    leader, witness = target.leader(), storm.chance.choice(target.nodes)
    if leader is None or leader is witness:
        return

    def armed() -> None:
        witness.drive.on_write = None
        storm.world.after(2 * witness.drive.sync_s[1], strike)

    def strike() -> None:
        if storm.is_raging:
            storm.sever([(witness, leader), (leader, witness)])
            storm.forget(lambda process: process.drive.wipe(), "emptied", (target, witness))
            witness.start()

    storm.sever([(leader, node) for node in target.nodes if node is not witness], 0.5, 0.2)
    witness.drive.on_write = armed
    storm.later(lambda: setattr(witness.drive, "on_write", None))


def _isolate(storm: Storm) -> None:
    target, process = storm.victim()
    storm.sever([pair for node in target.nodes for pair in ((process, node), (node, process))])


def _split(storm: Storm) -> None:
    target, process = storm.victim()
    side = [process, *storm.chance.sample(target.nodes, (len(target.nodes) - 1) // 2)]
    rest = [node for node in target.nodes if node not in side]
    storm.sever([pair for a in side for b in rest for pair in ((a, b), (b, a))])


def _cut_one_way(storm: Storm) -> None:
    target, process = storm.victim()
    is_deaf = storm.chance.random() < 0.5
    storm.sever([(node, process) if is_deaf else (process, node) for node in target.nodes])


def _cut_in_part(storm: Storm) -> None:
    nodes = storm.chance.choice(storm.targets).nodes
    storm.sever([(a, b) for a in nodes for b in nodes if storm.chance.random() < 0.3])


def _break_links(storm: Storm) -> None:
    _, process = storm.victim()
    internet = storm.world.internet
    how = storm.chance.choice((internet.reset_links, internet.swallow_links))
    storm.note("%s of %s", how.__name__, process.name)
    how(process.name)


def _bad_weather(storm: Storm) -> None:
    internet, chance = storm.world.internet, storm.chance
    mishaps = ("retransmit", "drop", "reorder", "repeat")
    rates = {name: chance.choice((0, 0.01, 0.05, 0.2)) for name in mishaps}
    internet.weather = Weather(
        **rates, reset=chance.choice((0, 0.01)), longest_delay_s=chance.choice((0.01, 0.5, 3.0))
    )
    storm.note("%s", internet.weather)
    storm.later(lambda: setattr(internet, "weather", Weather()))


def _stutter(storm: Storm) -> None:
    _, process = storm.victim()
    pattern = storm.chance.choice(STUTTERS_S)
    storm.note("stop and run %s by turns of %s s", process.name, pattern)
    storm.later(process.stutter(*pattern), LONGEST_SICKNESS_S, shortest_s=1.0)


def _starve(storm: Storm) -> None:
    """A node, its group or every group share one slow core."""
    target, process = storm.victim()
    everybody = [node for each in storm.targets for node in each.nodes]
    core = Core(storm.world.timeline, Meter(callback_s := storm.chance.choice((0.0005, 0.003))))
    for node in storm.chance.choice(([process], target.nodes, everybody)):
        if node.running:
            storm.note("put %s on a shared core, at %g s a callback", node.name, callback_s)
            node.run_on(core)
            storm.later(lambda node=node: node.run_on(None), LONGEST_SICKNESS_S, shortest_s=1.0)


def _thin_link(storm: Storm) -> None:
    site, thin_sites = storm.victim()[1].identity.site, storm.world.internet.thin_sites
    thin_sites[site] = storm.chance.choice((30e3, 250e3))
    storm.note("thin the link of %s to %d bytes a second", site, thin_sites[site])
    storm.later(lambda: storm.world.internet.widen(site), LONGEST_SICKNESS_S, shortest_s=1.0)


def _slow_disks(storm: Storm) -> None:
    target, process = storm.victim()
    for node in storm.chance.choice(([process], target.nodes)):
        node.drive.sync_s = (0.001, storm.chance.choice((0.02, 0.1, 0.4)))
        storm.note("slow the disk of %s to %s", node.name, node.drive.sync_s)
        storm.later(lambda node=node: setattr(node.drive, "sync_s", HEALTHY_SYNC_S))


def _stall_disk(storm: Storm) -> None:
    _, process = storm.victim()
    process.drive.stalled_until = storm.world.now + storm.chance.uniform(0.1, LONGEST_FAULT_S)
    storm.note("stall the disk of %s until %.3f", process.name, process.drive.stalled_until)


def _fill_disk(storm: Storm) -> None:
    _, process = storm.victim()
    storm.note("fill the disk of %s", process.name)
    process.drive.full = True
    storm.later(lambda: setattr(process.drive, "full", False))


def _fail_syncs(storm: Storm) -> None:
    """The disk then works again, often for a process that never saw it fail."""
    _, process = storm.victim()
    storm.note("fail the syncs of %s", process.name)
    process.drive.fails_syncs = True

    def mend() -> None:
        process.drive.fails_syncs = False
        if process.running and not process.paused and storm.chance.random() < 0.5:
            process.kill()
            process.start()

    storm.later(mend)


def _jump_clock(storm: Storm) -> None:
    _, process = storm.victim()
    process.wall_skew_s = storm.chance.choice((-3600, -60, -2, 2, 60, 3600))
    storm.note("set the wall clock of %s off by %d s", process.name, process.wall_skew_s)
    storm.later(lambda: setattr(process, "wall_skew_s", 0.0))


KINDS: dict[str, Callable[[Storm], None]] = {
    "kill": lambda storm: storm.stop(storm.victim()[1], power=False),
    "reboot": lambda storm: storm.stop(storm.victim()[1], power=True),
    "power_cut": _power_cut,
    "stop_in_the_act": _stop_in_the_act,
    "ambush": _ambush,
    "pause": lambda storm: storm.freeze(storm.victim()[1]),
    "isolate": _isolate,
    "split": _split,
    "cut_one_way": _cut_one_way,
    "cut_in_part": _cut_in_part,
    "break_links": _break_links,
    "bad_weather": _bad_weather,
    "stutter": _stutter,
    "starve": _starve,
    "thin_link": _thin_link,
    "slow_disks": _slow_disks,
    "stall_disk": _stall_disk,
    "fill_disk": _fill_disk,
    "fail_syncs": _fail_syncs,
    "jump_clock": _jump_clock,
    "empty": lambda storm: storm.forget(lambda process: process.drive.wipe(), "emptied"),
    "corrupt": lambda storm: storm.forget(lambda process: process.drive.corrupt(), "corrupted"),
    "roll_back": lambda storm: storm.forget(storm.roll_back, "rolled_back"),
}
