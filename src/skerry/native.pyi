"""The module that is built from src/native. Every key must be exactly `bytes`."""

from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

_Change = TypeVar("_Change")

def key(prefix: bytes, /, *parts: str | int | bytes) -> bytes:
    """The prefix, and then the parts in the format of `mapper.keys`."""

def record_changes(
    followed: dict[bytes, tuple[list[_Change], set[bytes]]],
    change: Callable[[int, bytes, bytes | None, bytes | None], _Change],
    revision: int,
    writes: dict[bytes, bytes | None],
    before: dict[bytes, bytes],
    /,
) -> None:
    """Add each write that changes a followed table to its list, and each deleted key to its set."""

class KeyIndex:
    """A sorted set. A scan goes on from its last key, whatever was added or removed meanwhile."""

    def __init__(self, keys: Iterable[bytes], /) -> None: ...
    def add(self, key: bytes, /) -> None: ...
    def between(self, start: bytes, end: bytes, reverse: bool, /) -> Iterator[bytes]: ...
    def count(self, start: bytes, end: bytes, /) -> int: ...

class Layers:
    """Applied values, which only this may change from now on, and the writes in flight."""

    def __init__(self, values: dict[bytes, bytes], /) -> None: ...
    @property
    def in_flight(self) -> dict[bytes, tuple[int, bytes | None]]: ...
    @property
    def index(self) -> KeyIndex: ...
    def scan(self, start: bytes, end: bytes, reverse: bool, /) -> Iterator[tuple[bytes, bytes]]: ...
    def apply(self, revision: int, writes: dict[bytes, bytes | None], /) -> None: ...
    def discard_in_flight(self) -> None: ...

class Draft:
    """Writes straight into the in-flight layer, and remembers how to take that back."""

    def __init__(self, layers: Layers, revision: int, /) -> None: ...
    @property
    def layers(self) -> Layers: ...
    @property
    def revision(self) -> int: ...
    @property
    def writes(self) -> dict[bytes, bytes | None]: ...
    @property
    def edits(self) -> int:
        """Rises whenever it writes or aborts."""
    def get(self, key: bytes, /) -> bytes | None: ...
    def between(
        self, start: bytes, end: bytes, reverse: bool, /
    ) -> Iterator[tuple[bytes, bytes]]: ...
    def put(self, key: bytes, value: bytes | None, /) -> None: ...
    def delete(self, key: bytes, /) -> None: ...
    def abort(self) -> None: ...

class SteadyClock:
    def __init__(self, read: Callable[[int], float] = ..., /) -> None: ...
    def monotonic(self) -> float: ...

class Syncer:
    @property
    def events(self) -> int:
        """A descriptor that is readable once the write has ended."""
    def start(self, path: bytes, descriptor: int, offset: int, data: bytes, /) -> None:
        """Write and sync. With a descriptor of -1, it opens the path first."""
    def finish(self) -> tuple[int, int] | None:
        """The descriptor, and an errno or 0. None if the write has not ended."""
