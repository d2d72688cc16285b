"""Weighs what each process holds, by the attribute that holds it."""

import gc
import sys
from collections import Counter, deque
from collections.abc import Iterable
from types import FrameType, FunctionType, ModuleType

import msgspec

from simulation.fleet import Fleet
from simulation.world import Process
from skerry.runtime import Runtime


def fleet_census(fleet: Fleet) -> Counter[str]:
    """Bytes, under such keys as "site Forwarded._notes"."""
    total: Counter[str] = Counter()
    for process in fleet.world.processes.values():
        for holder, size in _census(process).items():
            total[f"{process.identity.role} {holder}"] += size
    return total


def _census(process: Process) -> Counter[str]:
    """An object counts once, for the nearest attribute that reaches it."""
    sizes, seen = Counter[str](), set()
    waiting = deque([("program", process.program), ("runtime", process.runtime)])
    while waiting:
        holder, thing = waiting.popleft()
        if id(thing) in seen or _is_outside(thing):
            continue
        seen.add(id(thing))
        sizes[holder] += sys.getsizeof(thing)
        kind = type(thing)
        if kind.__module__.startswith("skerry.") and hasattr(thing, "__dict__"):
            waiting.extend((f"{kind.__name__}.{name}", part) for name, part in vars(thing).items())
        waiting.extend((holder, part) for part in _parts(thing))
    return sizes


def _is_outside(thing: object) -> bool:
    """Code, and the simulator, through which every other process could be reached."""
    if isinstance(thing, type | ModuleType | FrameType):
        return True
    module = type(thing).__module__
    return module.startswith(("simulation.", "logging")) and not isinstance(thing, Runtime)


def _parts(thing: object) -> Iterable[object]:
    # The collector does not see into most structs, nor a dictionary's string keys.
    if isinstance(thing, msgspec.Struct):
        return msgspec.structs.astuple(thing)
    if isinstance(thing, dict):
        return [*thing, *thing.values()]
    if isinstance(thing, FunctionType):
        return thing.__closure__ or ()
    return gc.get_referents(thing)
