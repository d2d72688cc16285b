"""One replica of a site fails at a time, and clients of the others must see only a pause."""

from collections import Counter
from collections.abc import Callable

from simulation.checks import Violation
from simulation.faults import STUTTERS_S
from simulation.scenarios.group import CounterGroup
from simulation.world import Pending, Process, World

FAILURES = 2
# A slow node begins to refuse calls only after some seconds.
SICK_FOR_S = 6.0
MEAN_REQUEST_GAP_S = 0.15
TIMEOUT_S = 8.0
RESUME_AFTER_A_KILL_S = 1.0
# A retry is promised its outcome only while request ids are kept for longer than its timeout.
AS_SHIPPED = ("store.outcomes.GENERATION_S",)


class FailoverScenario:
    def __init__(self, world: World) -> None:
        self.world, self.chance = world, world.random_for("scenario")
        replicas = self.chance.choice((3, 5))
        self.group = CounterGroup(world, "site", replicas, replicas)
        self._victim: Process | None = None
        self._longest_pause_s = TIMEOUT_S
        self._waiting = 0
        self._is_loaded = False

    def run(self) -> Counter[str]:
        world, group, chance = self.world, self.group, self.chance
        group.start()
        for _ in range(FAILURES):
            leader = group.leader()
            self._victim = victim = leader if chance.random() < 0.7 else chance.choice(group.nodes)
            failure = chance.choice(list(FAILURE_KINDS))
            self._longest_pause_s = RESUME_AFTER_A_KILL_S if failure == "kill" else TIMEOUT_S
            self._is_loaded = True
            self._request()
            world.run_for(chance.uniform(0.1, 1.0))
            group.note("FAULT %s %s", failure, victim.name)
            group.tally[failure] += 1
            end_failure = FAILURE_KINDS[failure](victim)
            world.run_for(chance.choice((0.1, 1.0, 4.0)) * chance.uniform(0.5, 1.5))
            if end_failure:
                world.run_for(SICK_FOR_S)
                end_failure()
            group.note("FAULT mend %s", victim.name)
            _mend(victim)
            world.run_for(1.0)
            self._is_loaded = False
            world.run_until(lambda: not self._waiting, what="every answer")
            world.run_for(max(victim.drive.stalled_until - world.now, 0.0) + 1.0)
            group.wait_for_agreement()
        return group.tally

    def _request(self) -> None:
        if self._is_loaded:
            group, chance = self.group, self.chance
            survivors = [p for p in (*group.nodes, group.client) if p is not self._victim]
            process, request = chance.choice(survivors), chance.choice((group.bump, group.read))
            self._waiting += 1
            process.begin(request(process, TIMEOUT_S)).then(self._answered)
            self.world.after(chance.expovariate(1 / MEAN_REQUEST_GAP_S), self._request)

    def _answered(self, request: Pending[Exception | None]) -> None:
        self._waiting -= 1
        if error := request.result():
            raise Violation("no client error at the surviving nodes", repr(error))
        if (waited_s := self.world.now - request.began_at) > self._longest_pause_s:
            raise Violation("writes resume in time", f"a request waited {waited_s:.2f} s")


def _isolate(victim: Process) -> None:
    victim.world.internet.partition([victim.name], victim.world.processes)


def _empty(victim: Process) -> None:
    victim.power_off()
    victim.drive.wipe()


def _mend(victim: Process) -> None:
    victim.world.internet.heal()
    victim.drive.full = False
    victim.resume()
    victim.start()


FAILURE_KINDS: dict[str, Callable[[Process], Callable[[], None] | None]] = {
    "kill": Process.kill,
    "reboot": Process.power_off,
    "pause": Process.pause,
    "stutter": lambda victim: victim.stutter(*STUTTERS_S[0]),
    "isolate": _isolate,
    "empty": _empty,
    "fill_disk": lambda victim: setattr(victim.drive, "full", True),
    "stall_disk": lambda victim: setattr(victim.drive, "stalled_until", victim.world.now + 5),
}


def run(world: World) -> Counter[str]:
    return FailoverScenario(world).run()
