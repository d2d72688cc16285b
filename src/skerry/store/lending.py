"""Lends a replica's applied state to another process on its machine, a piece at a time.

After a piece that is marked level, the borrower's copy equals what the replica had applied when
it cut that piece. Until then the borrower shows the last whole state that it had.

The replica keeps only a place in its own log for each borrower, so one that stops asking costs it
nothing. A borrower that is new, or whose place is gone, is sent the keys in order while they go on
changing, and then every entry since the first key was sent. Entries hold whole values, so playing
them over such a blur gives the exact state.
"""

import math
from collections.abc import Callable

import msgspec

from skerry.native import Layers
from skerry.runtime import Clock
from skerry.runtime.batches import until_full
from skerry.runtime.errors import Refused
from skerry.store.interface import Change
from skerry.store.machine import NO_EFFECT, Effect, Machine
from skerry.store.replica import Replica
from skerry.store.tables import KeyWrites
from skerry.store.waiting import TIMER_STEP_S, Alarm

# Cutting a piece holds up the replica for about a millisecond.
PIECE_BYTES = 256 << 10
# Entries are only copied. A piece must hold those of a round trip, or a borrower never gets level.
ENTRIES_FACTOR = 4
READ_PACE_S = 0.002
_PAST_EVERY_KEY = b"\xff"
# A table with no rows, which is watched only to hear that the whole state was replaced.
_NO_TABLE = b"lending\0"


class Piece(msgspec.Struct, array_like=True, gc=False):
    # How often the replica's whole state has been replaced.
    history: int
    # The index of the entry before `effects`.
    after: int
    is_first: bool
    pairs: list[tuple[bytes, bytes]]
    effects: list[bytes]
    is_level: bool


class _Writes(msgspec.Struct, array_like=True, gc=False):
    """The start of an Effect. A borrower has no use for the outcome that follows."""

    writes: KeyWrites


_decode_writes = msgspec.msgpack.Decoder(_Writes).decode


class Place(msgspec.Struct):
    """How far one borrower has got."""

    history: int = -1
    index: int = 0
    next_key: bytes | None = None
    is_drafting: bool = True

    def skip_to(self, history: int, index: int) -> None:
        """The borrower has got so far by other means. Its draft still needs every entry."""
        if history == self.history and not self.is_drafting:
            self.index = max(self.index, index)


class Lender:
    def __init__(self, clock: Clock, replica: Replica) -> None:
        self.replica, self._history, self._now = replica, 0, clock.monotonic
        self._readers: list[tuple[Callable[[Refused | None], None], float]] = []
        self._asked_at, self._alarm = -math.inf, Alarm(self._ask_for_readers)
        replica.watch(_NO_TABLE, self._note_replaced)

    def watch(self, on_change: Callable[[], None] | None) -> None:
        self.replica.on_applied = on_change

    def present(self) -> Place:
        return Place(self._history, self.replica.machine.applied)

    def latest_piece(self, place: Place) -> Piece:
        """A level one, for every borrower. It leaves out whatever it has no room for."""
        applied, base = self.replica.machine.applied, self.replica.raft.log.base.index
        has_news = place.history == self._history and base <= place.index < applied
        effects = self._effects(place) if has_news else []
        if place.index != applied:
            effects = []
        place.history, place.index = self._history, applied
        return Piece(self._history, applied - len(effects), False, [], effects, True)

    def after_sync(self, then: Callable[[Refused | None], None], timeout_s: float) -> None:
        """Borrowers share their confirmations, so their number costs the leader nothing."""
        self._readers.append((then, timeout_s))
        if len(self._readers) == 1:
            if (now := self._now()) < (due := self._asked_at + READ_PACE_S):
                self._alarm.set(due - TIMER_STEP_S, now)
            else:
                self._ask_for_readers()

    def _ask_for_readers(self) -> None:
        readers, self._readers, self._asked_at = self._readers, [], self._now()

        def tell(failure: Refused | None) -> None:
            for then, _ in readers:
                then(failure)

        try:
            self.replica.after_sync(tell, max(timeout_s for _, timeout_s in readers))
        except Refused as failure:
            tell(failure)

    def next_piece(self, place: Place) -> Piece:
        log, machine = self.replica.raft.log, self.replica.machine
        is_first = place.history != self._history or place.index < log.base.index
        if is_first:
            place.history, place.index, place.next_key = self._history, machine.applied, b""
            place.is_drafting = True
        after = place.index
        if place.next_key is not None:
            rest = machine.tables.scan(place.next_key, _PAST_EVERY_KEY)
            pairs = list(until_full(rest, lambda pair: len(pair[0]) + len(pair[1]), PIECE_BYTES))
            place.next_key = pairs[-1][0] + b"\0" if pairs else None
            # Entries go with the keys, or a long load could outlast the log that it needs.
            return Piece(self._history, after, is_first, pairs, self._effects(place), False)
        effects, is_level = self._effects(place), place.index == machine.applied
        place.is_drafting &= not is_level
        return Piece(self._history, after, False, [], effects, is_level)

    def _effects(self, place: Place) -> list[bytes]:
        entries, _ = self.replica.raft.log.batch_after(place.index, ENTRIES_FACTOR * PIECE_BYTES)
        del entries[self.replica.machine.applied - place.index :]
        place.index += len(entries)
        return [entry.data for entry in entries]

    def _note_replaced(self, _changes: list[Change] | None) -> None:
        self._history += 1
        if self.replica.on_applied:
            self.replica.on_applied()


class Borrower:
    def __init__(self) -> None:
        self.machine = Machine(None, 0.0)
        self._draft: Layers | None = None
        self._history = -1

    @property
    def place(self) -> tuple[int, int]:
        return self._history, self.machine.applied

    def has(self, piece: Piece) -> bool:
        end = piece.after + len(piece.effects)
        return piece.history == self._history and end <= self.machine.applied

    def take_if_next(self, piece: Piece) -> bool:
        """For one that was cut for every borrower. False if it must wait for earlier ones."""
        if (piece.history, piece.after) > (self._history, self.machine.applied):
            return False
        if piece.effects and piece.history == self._history:
            self._apply(piece)
        return True

    def take(self, piece: Piece) -> None:
        machine, index = self.machine, piece.after
        if piece.is_first:
            self._draft = Layers({})
        if (draft := self._draft) is None:
            assert index <= machine.applied, "a piece was skipped"
            return self._apply(piece)
        draft.apply(0, dict(piece.pairs))
        for data in filter(None, piece.effects):
            draft.apply(0, _decode_writes(data).writes)
        if piece.is_level:
            self._draft = None
            if not self.has(piece):
                self._history, machine.applied = piece.history, index + len(piece.effects)
                machine.tables.adopt(draft, machine.applied)
                machine.feeds.restart(machine.tables.revision)

    def _apply(self, piece: Piece) -> None:
        if new := piece.effects[self.machine.applied - piece.after :]:
            effects = [Effect(_decode_writes(data).writes) if data else NO_EFFECT for data in new]
            self.machine.apply(effects, 0.0)
            self.machine.feeds.notify()
