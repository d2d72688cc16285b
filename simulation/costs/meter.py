"""Counts what the processes of a simulated world do, and leaves out the simulator's own work."""

import math
import os
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from types import CodeType, FrameType
from typing import Any, NamedTuple
from unittest.mock import patch

import msgspec

import simulation
import skerry
from simulation.world import World
from simulation.world import process as processes
from simulation.world.disk import Drive
from simulation.world.loop import Loop
from simulation.world.network import End, SimulatedNetwork

MEASURES = BYTECODES, MESSAGES, SYNCS, WAKE_UPS = "bytecodes", "messages", "syncs", "wake_ups"
# A real loop would still be awake for what comes this soon after.
STILL_AWAKE_S = 50e-6

_PRODUCT = f"{Path(skerry.__file__).parent}/"
_RUNTIME = f"{_PRODUCT}runtime/"
_SIMULATOR = f"{Path(simulation.__file__).parent}/"


class Item(NamedTuple):
    measure: str
    process: str
    # A function, or for a message its kind.
    cause: str


class Meter:
    """Work on a thread costs a wake-up of that thread, beside the loop's when it is done."""

    def __init__(self, world: World) -> None:
        self.counts: Counter[Item] = Counter()
        self._world, self._running = world, ""
        self._woke_at: dict[str, float] = {}
        self._is_waking = False
        self._tallies: dict[tuple[str, CodeType], tuple[Callable[..., None], list[int]]] = {}

    @contextmanager
    def counting(self) -> Iterator[None]:
        with ExitStack() as patches:
            for owner, name, note in (
                (End, "send", self._note_frame),
                (SimulatedNetwork, "send_datagram", self._note_datagram),
                (Drive, "sync", self._note_sync),
                (Drive, "unlink", self._note_sync),
                (processes, "_work", self._note_offload),
            ):
                patches.enter_context(patch.object(owner, name, _after(note, getattr(owner, name))))
            patches.enter_context(patch.object(Loop, "wake", self._traced(Loop.wake)))
            for name in ("fsync", "fdatasync"):
                patches.enter_context(patch.object(os, name, self._note_file_sync))
            yield
        for (process, code), (_, tally) in self._tallies.items():
            self.counts[Item(BYTECODES, process, _name(code))] += tally[0]

    def _traced(self, wake: Callable[[Loop, Any], None]) -> Callable[[Loop, Any], None]:
        def traced(loop: Loop, callback: Any) -> None:
            self._running, now = loop.owner, self._world.now
            self._is_waking = now - self._woke_at.get(loop.owner, -math.inf) > STILL_AWAKE_S
            self._woke_at[loop.owner] = now
            sys.settrace(self._enter)
            try:
                wake(loop, callback)
            finally:
                sys.settrace(None)
            if self._is_waking:
                self._add(WAKE_UPS, "the runtime alone")

        return traced

    def _enter(self, frame: FrameType, *_: object) -> Callable[..., None] | None:
        """A library's code counts, unless it is the simulator that called it."""
        code, caller = frame.f_code, frame.f_back
        if code.co_filename.startswith(_PRODUCT):
            # Every task begins in the runtime, which says nothing of why it woke.
            if self._is_waking and not code.co_filename.startswith(_RUNTIME):
                self._is_waking = False
                self._add(WAKE_UPS, _name(code))
        elif code.co_filename.startswith(_SIMULATOR) or not (
            caller.f_trace or caller.f_code is Loop.run.__code__
        ):
            return None
        frame.f_trace_lines, frame.f_trace_opcodes = False, True
        if (key := (self._running, code)) not in self._tallies:
            self._tallies[key] = _tally()
        return self._tallies[key][0]

    def _add(self, measure: str, cause: str) -> None:
        self.counts[Item(measure, self._running, cause)] += 1

    def _note_frame(self, end: End, frame: bytes) -> None:
        self._add(MESSAGES, f"to {end.peer.role}: {_kind(frame)}")

    def _note_datagram(self, *_: object) -> None:
        self._add(MESSAGES, "datagram")

    def _note_sync(self, drive: Drive, _: object) -> None:
        owner = next(p.name for p in self._world.processes.values() if p.drive is drive)
        self.counts.update([Item(SYNCS, owner, "disk"), Item(WAKE_UPS, owner, "thread: disk")])

    def _note_file_sync(self, _: int) -> None:
        self._add(SYNCS, "file")

    def _note_offload(self, _: object, work: Callable[..., object], __: object) -> None:
        self._add(WAKE_UPS, f"thread: {getattr(work, '__qualname__', type(work).__name__)}")


def _after(note: Callable[..., None], function: Callable[..., Any]) -> Callable[..., Any]:
    def noted(*arguments: Any) -> Any:
        note(*arguments)
        return function(*arguments)

    return noted


def _tally() -> tuple[Callable[..., None], list[int]]:
    tally = [0]

    def count(_frame: FrameType, event: str, _argument: object) -> None:
        if event == "opcode":
            tally[0] += 1

    return count, tally


def _name(code: CodeType) -> str:
    path = code.co_filename
    file = (
        path.removeprefix(_PRODUCT) if path.startswith(_PRODUCT) else f"library/{Path(path).name}"
    )
    return f"{file} {code.co_qualname}"


def _kind(frame: bytes) -> str:
    try:
        kind, *fields = msgspec.msgpack.decode(frame, type=list[msgspec.Raw])
        kind, *fields = map(msgspec.msgpack.decode, (kind, *fields[:2]))
    except (msgspec.DecodeError, ValueError):
        return "other"
    return next((field for field in fields if field and isinstance(field, str)), f"kind {kind}")
