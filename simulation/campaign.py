"""Runs seeds, alone or by the thousand, and says what became of them."""

import gc
import importlib
import logging
import resource
import signal
import traceback
from collections import Counter
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from types import ModuleType
from typing import NamedTuple

from simulation.checks import Violation
from simulation.forks import Died, in_forks
from simulation.knobs import shrunk_limits
from simulation.world import World

SCENARIOS = (
    "store",
    "resumption",
    "failover",
    "fleet",
    "witnessed_fleet",
    "quota",
    "pools",
    "guests",
    "disks",
    "hosts",
    "networks",
    "homes",
    "sets",
    "room",
    "hubs",
    "volumes",
)
# A seed of a whole fleet costs as much as about twenty of the store's.
FLEET_EVERY = 100
FAILOVER_EVERY = 5
RESUMPTION_EVERY = 10
LONGEST_SEED_S = 300
# A seed that wants more fails by itself, before the kernel picks some process to kill.
LARGEST_SEED_BYTES = 8 << 30


class Seed(NamedTuple):
    scenario: str
    number: int

    @classmethod
    def of_the_mix(cls, number: int) -> "Seed":
        if number % FLEET_EVERY == 0:
            return cls("fleet", number)
        if number % FLEET_EVERY == FLEET_EVERY // 2:
            return cls("quota", number)
        if number % FLEET_EVERY in (FLEET_EVERY // 4, FLEET_EVERY * 3 // 4):
            return cls("guests", number)
        if number % FLEET_EVERY in (FLEET_EVERY // 8, FLEET_EVERY * 5 // 8):
            return cls("disks", number)
        if number % FLEET_EVERY == FLEET_EVERY * 3 // 8:
            return cls("hosts", number)
        if number % FLEET_EVERY == FLEET_EVERY * 7 // 8:
            return cls("networks", number)
        if number % (4 * FLEET_EVERY) == FLEET_EVERY - 1:
            return cls("homes", number)
        if number % (2 * FLEET_EVERY) == FLEET_EVERY - 2:
            return cls("sets", number)
        if number % FLEET_EVERY == FLEET_EVERY - 9:
            return cls("volumes", number)
        if number % FLEET_EVERY == FLEET_EVERY - 3:
            return cls("room", number)
        if number % (2 * FLEET_EVERY) == FLEET_EVERY - 6:
            return cls("pools", number)
        if number % FLEET_EVERY == FLEET_EVERY - 8:
            return cls("hubs", number)
        if number % RESUMPTION_EVERY == 3:
            return cls("resumption", number)
        return cls("failover" if number % FAILOVER_EVERY == 1 else "store", number)

    @property
    def command(self) -> str:
        return f"python -m simulation --scenario {self.scenario} --seeds {self.number} --trace"


@dataclass
class Verdict:
    seed: Seed
    # The promise that was broken, or the kind of crash; None if the seed passed.
    failure: str | None = None
    evidence: str = ""
    digest: tuple[int, int, int] = (0, 0, 0)
    tally: Counter[str] = field(default_factory=Counter)


def run_seed(seed: Seed, trace: bool = False) -> Verdict:
    scenario = _scenario(seed.scenario)
    verdict, world = Verdict(seed), World(seed.number)
    limits = shrunk_limits(world.random_for("limits"), but=getattr(scenario, "AS_SHIPPED", ()))
    with _logging(world, trace), limits, world:
        try:
            verdict.tally = scenario.run(world)
        except Exception as error:
            is_violation = isinstance(error, Violation)
            verdict.failure = error.promise if is_violation else f"crash ({type(error).__name__})"
            told = (
                str(error) if is_violation else "".join(traceback.format_exception(error, limit=-6))
            )
            verdict.evidence = f"at {world.now:.6f}: {told}"
        verdict.digest = world.digest
    verdict.tally.update({"steps": world.timeline.steps, "virtual seconds": round(world.now)})
    return verdict


def run_seeds(seeds: list[Seed], jobs: int) -> Iterator[Verdict]:
    """Verdicts come in the order in which they are reached. Workers inherit any planted bug."""
    for name in {seed.scenario for seed in seeds}:
        _scenario(name)
    gc.freeze()
    with closing(in_forks(_run_in_worker, seeds, jobs)) as ended:
        for seed, verdict in ended:
            yield (
                Verdict(seed, "no verdict", str(verdict)) if isinstance(verdict, Died) else verdict
            )


def _scenario(name: str) -> ModuleType:
    return importlib.import_module(f"simulation.scenarios.{name}")


def _run_in_worker(seed: Seed) -> Verdict:
    def give_up(*_: object) -> None:
        raise Violation("every step ends", f"still computing after {LONGEST_SEED_S} s")

    signal.signal(signal.SIGALRM, give_up)
    signal.alarm(LONGEST_SEED_S)
    _, most = resource.getrlimit(resource.RLIMIT_DATA)
    if most == resource.RLIM_INFINITY or most > LARGEST_SEED_BYTES:
        resource.setrlimit(resource.RLIMIT_DATA, (LARGEST_SEED_BYTES, most))
    gc.disable()
    try:
        return run_seed(seed)
    finally:
        signal.alarm(0)


@contextmanager
def _logging(world: World, trace: bool) -> Iterator[None]:
    root, handler = logging.getLogger(), world.log_handler()
    level = root.level
    root.setLevel(logging.DEBUG if trace else logging.CRITICAL + 1)
    root.addHandler(handler)
    try:
        yield
    finally:
        root.removeHandler(handler)
        root.setLevel(level)
