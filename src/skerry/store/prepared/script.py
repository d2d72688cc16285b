"""What a rehearsal sends its leader. It is never stored, and only its own release reads it."""

import msgspec

# A value, cut wherever a number is to be put in. Unless a tally says more, that is the revision.
Pieces = list[bytes]


class Tally(msgspec.Struct, array_like=True, gc=False):
    """A row that many transactions add to. All of it but its revision and counters must match."""

    key: bytes
    # The first cut is for the revision, and each other for a counter.
    pieces: Pieces
    # For each counter, what to add and the most that it may then be. Empty if it is only read.
    sums: list[tuple[int, int]]


class Acts(msgspec.Struct, array_like=True, gc=False):
    reads: dict[bytes, bytes | None]
    empty_ranges: list[tuple[bytes, bytes]]
    tallies: list[Tally]
    writes: dict[bytes, Pieces | None]
    result: Pieces
    # What the transaction's own package does at the leader afterwards.
    rest: bytes


class Script(msgspec.Struct, array_like=True, gc=False):
    release: bytes
    restored_at: int
    # What the rehearsal took for granted of its revision and its time.
    least_revision: int
    least_ms: int
    # Where in `acts` the time goes: as six bytes, and as the start of a version 7 UUID.
    time_places: list[int]
    id_places: list[int]
    acts: bytes
