"""Counts what some processes of a simulated world do. Only the CPU time differs between runs."""

import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from types import FrameType
from typing import Any
from unittest.mock import patch

import skerry
from simulation.world import World
from simulation.world.loop import Loop
from skerry.net.topology import Identity

PRODUCT = str(Path(skerry.__file__).parent)

# By the kind of node, and then by what was counted.
Counts = defaultdict[str, Counter[str]]


@contextmanager
def metered(
    world: World,
    kinds: dict[str, str],
    counts_lines: bool,
    place: Callable[[Identity], str] = lambda each: each.site,
) -> Iterator[Counts]:
    """`kinds` names the processes. Counting lines makes their CPU time meaningless.

    Messages count if they go from one `place` to another.
    """
    counts: Counts = defaultdict(Counter)
    wake, lines = Loop.wake, 0

    def count(_frame: FrameType, _event: str, _argument: object) -> Any:
        nonlocal lines
        lines += 1
        return count

    def enter(frame: FrameType, _event: str, _argument: object) -> Any:
        return count if frame.f_code.co_filename.startswith(PRODUCT) else None

    def metered_wake(loop: Loop, callback: Any) -> None:
        if (kind := kinds.get(loop.owner)) is None:
            return wake(loop, callback)
        before, began_ns = lines, time.thread_time_ns()
        sys.settrace(enter if counts_lines else None)
        try:
            wake(loop, callback)
        finally:
            sys.settrace(None)
        tally = counts[kind]
        tally.update(lines=lines - before, cpu_ns=time.thread_time_ns() - began_ns)
        tally["longest_step"] = max(tally["longest_step"], lines - before)

    def tap(sender: Identity, receiver: Identity, frame: bytes) -> None:
        for end in (sender, receiver) if place(sender) != place(receiver) else ():
            if kind := kinds.get(end.name):
                counts[kind].update(messages=1, bytes=len(frame))

    with patch.object(Loop, "wake", metered_wake), patch.object(world.internet, "tap", tap):
        yield counts
