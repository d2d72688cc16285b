"""Cutting a leader's committed log into pieces, for one holder at a time.

The holder says with each request which piece it has last stored, so a piece may be lost on its way.
A new leader goes on from the same place if its own log passes through it.
"""

from operator import attrgetter

from skerry.archive.pieces import EMPTY, Content, Label, Piece, Sealer
from skerry.models.archives import ArchiveRuns
from skerry.native import take_pairs
from skerry.store.replica import Replica
from skerry.store.tables import PAST_EVERY_KEY

# Of entries, and of keys. Cutting and sealing so much holds up the leader for under a millisecond.
PIECE_BYTES = 256 << 10
# A sweep is due when the entries since the last outweigh both this and so many times the state.
MIN_LOG_BYTES, LOG_TO_STATE = 16 << 20, 3
_DATA = attrgetter("data")


class Source:
    """One run at a leader, which has committed that run's number as the last of `runs`."""

    def __init__(self, replica: Replica, sealer: Sealer, runs: ArchiveRuns) -> None:
        self.raft, self.machine = replica.raft, replica.machine
        self.sealer, self._runs, self.began_at = sealer, runs.runs, runs.revision
        self.epoch = max(self.machine.tables.restored_at, runs.went_on_at)

    def passes_through(self, label: Label) -> bool:
        """A log that has a run's record shares that leader's history, and so every entry of that
        term or an earlier one."""
        log, tables = self.raft.log, self.machine.tables
        return (
            label.is_whole
            and label.id[0] in self._runs
            and tables.restored_at <= label.revision == label.index + tables.revision_lead
            and log.base.index <= label.index <= self.machine.applied
            and log.term_at(label.index) == label.term
        )


class Stream:
    def __init__(self, source: Source) -> None:
        self._source = source
        # The last piece that the holder has stored, and the key at which its sweep goes on.
        self.held, self._next_key = EMPTY, b""
        # The same, should it store the piece that was cut last.
        self._sent = EMPTY, b""
        # That piece left out entries or keys.
        self.has_more = False

    def hear(self, stored: Label) -> None:
        if stored == self._sent[0]:
            self.held, self._next_key = self._sent
        elif stored != self.held:
            self.held = stored if self._source.passes_through(stored) else EMPTY
            self._next_key = b""

    def cut(self) -> Piece | None:
        """None if the holder lacks nothing."""
        source, held, key = self._source, self.held, self._next_key
        log, machine, sealer = source.raft.log, source.machine, source.sealer
        applied, tables = machine.applied, machine.tables
        is_afresh = held is EMPTY or held.index < log.base.index
        if is_afresh:
            held, key = Label(index=applied), b""
        begins = is_afresh or (
            not key
            and (
                held.readers != sealer.readers
                or held.log_bytes > max(MIN_LOG_BYTES, LOG_TO_STATE * held.state_bytes)
            )
        )
        if held.index == applied and not (begins or key):
            self.has_more = False
            return None
        entries, log_bytes = log.batch_after(held.index, PIECE_BYTES)
        del entries[applied - held.index :]
        index, pairs, state_bytes = held.index + len(entries), {}, 0
        # Keys go only with the state that they are of, so that each piece leaves an exact one.
        begins &= index == applied
        if sweeps := begins or (bool(key) and index == applied):
            pairs = take_pairs(tables.scan(key, PAST_EVERY_KEY), PIECE_BYTES)
            state_bytes = sum(map(len, pairs)) + sum(map(len, pairs.values()))
            key = next(reversed(pairs)) + b"\0" if state_bytes >= PIECE_BYTES else b""
        revision, written = index + tables.revision_lead, held.written
        if index >= machine.written:
            written = machine.written + tables.revision_lead
        label = Label(
            sealer.next_id(),
            None if is_afresh else held.id,
            begins,
            sweeps and not key,
            held.is_whole or (sweeps and not key),
            source.epoch if revision >= source.began_at else held.epoch,
            revision,
            index,
            log.term_at(index),
            state_bytes if begins else held.state_bytes + state_bytes,
            0 if begins else held.log_bytes + log_bytes,
            sealer.readers if sweeps and not key else held.readers,
            written,
        )
        self._sent, self.has_more = (label, key), bool(key) or index < applied
        return sealer.seal(label, Content(list(map(_DATA, entries)), pairs, log.config.voters))
