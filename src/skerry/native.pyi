"""The module that is built from src/native. Every key must be exactly `bytes`."""

from collections.abc import Callable, Iterable, Iterator
from random import Random
from typing import Any, Final, TypeVar

from msgspec import Struct

_Change = TypeVar("_Change")
_Record = TypeVar("_Record", bound=Struct)

def key(prefix: bytes, /, *parts: str | int | bytes) -> bytes:
    """The prefix, and then the parts in the format of `mapper.keys`."""

def record_changes(
    touched: set[int],
    followed: dict[bytes, tuple[list[_Change], set[bytes], list[int], int]],
    change: Callable[[int, bytes, bytes | None, bytes | None], _Change],
    revision: int,
    writes: dict[bytes, bytes | None],
    before: Layers,
    /,
) -> None:
    """Add each write that changes a followed table to its list, and each deleted key to its set.

    The last list is a running total of the changes' bytes, and must not be empty. The number that
    follows it is added to `touched`.
    """

def answer_by_reflex(reflex: list[bytes], frame: bytes, /) -> bytes | None:
    """See `Link.reflex`. None if the frame is not its question."""

def framed(frame: bytes, /) -> bytes:
    """Four bytes of big-endian length, and then the frame."""

def take_pairs(pairs: Iterator[tuple[bytes, bytes]], size: int, /) -> dict[bytes, bytes]:
    """The next ones, up to the first that brings them to so many bytes."""

class KeyIndex:
    """A sorted set. A scan goes on from its last key, whatever was added or removed meanwhile."""

    def __init__(self, keys: Iterable[bytes], /) -> None: ...
    def add(self, key: bytes, /) -> None: ...
    def between(self, start: bytes, end: bytes, reverse: bool, /) -> Iterator[bytes]: ...
    def count(self, start: bytes, end: bytes, /) -> int: ...

class Layers:
    """Applied values, which begin as a copy of those given, and the writes in flight."""

    def __init__(self, values: dict[bytes, bytes], /) -> None: ...
    @property
    def in_flight(self) -> dict[bytes, tuple[int, bytes | None]]: ...
    @property
    def index(self) -> KeyIndex: ...
    @property
    def size(self) -> int:
        """How many keys have an applied value."""
    def get(self, key: bytes, /) -> bytes | None: ...
    def scan(self, start: bytes, end: bytes, reverse: bool, /) -> Iterator[tuple[bytes, bytes]]: ...
    def apply(self, revision: int, writes: dict[bytes, bytes | None], /) -> None: ...
    def discard_in_flight(self) -> None: ...

class Pump:
    """The part of `net.tls_link.TlsLink` that runs for every frame, and calls the rest."""

    reflex: list[bytes]
    most_bytes: int
    _busy_within_s: float
    _closed: bool
    # Whether it is open, and no bytes wait to be written.
    _is_clear: bool

    def feed(self, data: bytes, /) -> list[bytes]:
        """The frames that these bytes complete. ValueError before it buffers too large a one."""
    def send(self, frame: bytes, /) -> None:
        """A quiet link writes at once. A busy one gathers a turn's frames into one system call."""
    def _read(self) -> None: ...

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
    def absorb(self, part: Draft, /) -> None:
        """Make its own the writes of a draft of its revision, begun since it last wrote."""

class Table:
    """What `Reads` and `Edits` need of a model, which holds it as `_table`."""

    def __init__(
        self,
        prefix: bytes,
        key_fields: tuple[str, ...],
        indexed_fields: tuple[str, ...],
        homes: tuple[str, ...],
        field_count: int,
        decode: Callable[[bytes], Any],
        encode_into: Callable[[Any, bytearray], None],
        copy: Callable[[Any], Any],
        is_cached: bool,
        /,
    ) -> None: ...
    def decode(self, row: bytes, /) -> Any: ...
    def key_of(self, record: Any, /) -> bytes: ...

class Reads:
    """The busiest part of `mapper.Reader`."""

    def __init__(self, view: Any, peer: Any, /) -> None: ...
    @property
    def revision(self) -> int: ...
    @property
    def restored_at(self) -> int:
        """The first revision after the latest restore from a backup, or 0."""
    def get(self, kind: type[_Record], /, *key: str | int | bytes) -> _Record | None: ...
    def row(self, kind: type, /, *key: str | int | bytes) -> bytes | None:
        """A record as it is stored, with any fields that this version does not know."""

class Edits(Reads):
    """The busiest part of `mapper.Transaction`, with `_refuse`, `_carry_over` and `_reindex`."""

    def __init__(self, writes: Any, peer: Any, home: str, /) -> None: ...
    @property
    def now_ms(self) -> int: ...
    @property
    def random(self) -> Random: ...
    @property
    def was_postponed(self) -> bool: ...
    def put(self, record: _Record, /, **changes: Any) -> _Record:
        """Store the record with those fields changed, and return that with its new revision."""
    def add(self, record: _Record, /, **changes: Any) -> _Record:
        """Like `put`, but a Conflict if the key is taken."""
    def delete(self, record: Any, /) -> None:
        """Remove whatever has this record's key."""

class Ring:
    """Records in shared memory, which one process writes and never waits for its readers."""

    def __init__(self, memory: memoryview, /) -> None: ...
    def append(self, record: bytes, /) -> None: ...
    def read(self) -> list[bytes] | None:
        """Those since the last call, or since this was made. None if any of them is lost."""

class Memo:
    """A cache in shared memory. It may forget a pair, or keep an earlier one with the same key."""

    def __init__(self, memory: memoryview, slot_bytes: int, /) -> None: ...
    def get(self, key: bytes, /) -> bytes | None: ...
    def put(self, key: bytes, value: bytes, /) -> None:
        """A pair that is larger than a slot is not kept."""

def gather_arenas() -> None:
    """From now on, Python's objects lie in one stretch of memory."""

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

def framed_row(body: bytes, /) -> bytes:
    """A server's MessagePack in the frame of `listing.rows`. ValueError if it is no server's."""

def picked_fields(row: bytes, places: bytes, /) -> bytes:
    """A MessagePack array of the server's fields at those places, as far as it has them."""

def take_rows(
    source: Shelf | Block,
    after: bytes | None,
    is_reverse: bool,
    most: int,
    without_site: int,
    stamp_ms: int,
    rank: float,
    owed_after: dict[int, int],
    /,
) -> list[bytes]:
    """The first rows past a position that pass a `listing.copies.shelf.Sieve`."""

class _Tally:
    """Of some living rows. The digest is the XOR of their tags."""

    @property
    def count(self) -> int: ...
    @property
    def size_bytes(self) -> int: ...
    @property
    def digest(self) -> int: ...

class Block:
    count: Final[int]
    # What readers have worked out about its rows.
    known: Final[dict[object, Any]]

class Shelf(_Tally):
    """Rows in the order of their positions, each with its rank. One of 16 bytes must be the id."""

    def __init__(self, block_rows: int = ..., /) -> None: ...
    def set(self, position: bytes, row: bytes | None, rank: float = ..., /) -> None: ...
    def blocks(self) -> list[Block]: ...

class SiteRows(_Tally):
    """One site's rows and graves. Wherever an id is asked for, a row will do."""

    number: Final[int]
    # By project, of those that have living rows. The latest to come is last.
    shares: Final[dict[bytes, _Tally]]
    grave_count: Final[int]
    # The highest revision that had been buried with the first grave, and with the last.
    first_buried: Final[int]
    last_buried: int
    revision: int
    as_of: float
    changed_at: float

    def get(self, server_id: bytes, with_deleted: bool = ..., /) -> bytes | None: ...
    def digest_after(self, rows: tuple[bytes, ...], gone: tuple[bytes, ...], /) -> int: ...
    def rows_after(self, revision: int, /) -> list[bytes]:
        """In order of revision."""
    def graves_after(self, revision: int, /) -> tuple[list[tuple[bytes, int, int, bytes]], int]:
        """Each as a holder of that revision needs it, and the highest revision of those before."""

class RowTable:
    """The part of `listing.copies.index.Index` that runs for every row and every site.

    It calls `_welcome` for a project's first row at a site, and `_tell` for a change of one that is
    `watched`. Neither may change it.
    """

    copies: dict[int, Any]
    # By project and in order of id, the living and the deleted. None is empty.
    shelves: Final[dict[bytes, Shelf]]
    graves: Final[dict[bytes, Shelf]]
    watched: Final[dict[bytes, None]]
    grave_bytes: Final[int]
    block_rows: int

    def older_than(self, time: float, /) -> dict[int, float]:
        """The earlier dates by site, oldest first."""
    def oldest_since(self, time: float, but_site: int = ..., /) -> float:
        """The oldest date that is no earlier, or infinity."""
    def _set_date(self, copy: SiteRows, as_of: float, /) -> None:
        """With NaN, the site has none."""
    def _date_same(
        self,
        sites: tuple[int, ...],
        revisions: tuple[int, ...],
        digests: tuple[int, ...],
        as_of: float,
        /,
    ) -> list[int]:
        """Moves on the dates of the copies that are in those states. Returns the others' places."""
    def _change(
        self,
        copy: SiteRows,
        rows: tuple[bytes, ...],
        gone: tuple[bytes, ...],
        graves: tuple[tuple[Any, ...], ...],
        rank: float | Callable[[int], float],
        /,
    ) -> None: ...
    def _release_graves(
        self, copy: SiteRows, up_to: int, but: int, /
    ) -> list[tuple[bytes, int, int]]:
        """Leaves them only on their shelves. Each has its revision and the highest by then."""
    def _unbury(self, copy: SiteRows, row: bytes = ..., /) -> bool:
        """Takes that very grave off its shelf, or with no row all of the site's."""
