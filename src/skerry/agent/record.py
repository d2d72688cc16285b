"""The fake hypervisor's file: one JSON event a line, from which its guests can be replayed.

It is written before each report but never synced, so it outlives the process and not the machine,
as running guests do. docs/reference/lifecycle.md describes the format for outside checkers.
"""

from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Literal

import msgspec

from skerry.models.hosts import Guest, GuestOptions
from skerry.models.layouts import Pins
from skerry.models.servers import Power, Shape

FILE_NAME = "guests.jsonl"


class Event(msgspec.Struct, frozen=True, gc=False):
    """An instruction that took effect, or one that was refused because it did not fit."""

    event: Literal["applied", "overcommit"]
    at_ms: int
    host: str
    server_id: str
    project_id: str
    generation: int
    power: Power
    shape: Shape
    image_id: str
    address: str | None
    task: str
    has_setup: bool = False
    options: GuestOptions | None = None
    pins: Pins | None = None

    @classmethod
    def of(
        cls, event: Literal["applied", "overcommit"], at_ms: int, host: str, guest: Guest
    ) -> "Event":
        return cls(event, at_ms, host, **msgspec.structs.asdict(guest))

    @property
    def guest(self) -> Guest:
        return Guest(**{name: getattr(self, name) for name in Guest.__struct_fields__})


_encode = msgspec.json.Encoder().encode
_decode = msgspec.json.Decoder(Event).decode


def read_events(directory: Path) -> Iterator[Event]:
    """A line that a crash or a write in progress left incomplete ends the record."""
    path = directory / FILE_NAME
    for line in path.read_bytes().splitlines() if path.exists() else ():
        try:
            yield _decode(line)
        except msgspec.DecodeError:
            return


class RecordFile:
    def __init__(self, directory: Path, events: Iterable[Event]) -> None:
        """Start the file afresh with these events, atomically."""
        directory.mkdir(parents=True, exist_ok=True)
        draft = directory / f"{FILE_NAME}.new"
        lines = [_encode(event) + b"\n" for event in events]
        draft.write_bytes(b"".join(lines))
        self._file = draft.replace(directory / FILE_NAME).open("ab", buffering=0)
        self.lines = len(lines)

    def append(self, event: Event) -> None:
        self._file.write(_encode(event) + b"\n")
        self.lines += 1

    def close(self) -> None:
        self._file.close()
