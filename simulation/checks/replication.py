"""Watches one group's replicas after every step, and keeps the one true log.

An entry becomes true at the moment when any replica first takes it to be committed. The other
checks compare what clients are told with this log and its times.

There is one way back. When a replica whose disk has forgotten something recovers on an operator's
word, what it could not copy may be lost, until a leader of a term after that word first commits.
"""

from collections.abc import Callable

from simulation.checks import Violation
from simulation.world import Process
from skerry.store.leadership import Leadership
from skerry.store.log import Log
from skerry.store.machine import decode_effect
from skerry.store.messages import VOUCHED, Base, Entry
from skerry.store.recovery import Phase
from skerry.store.replica import Replica
from skerry.store.snapshot import Snapshot
from skerry.store.tables import REVISION_LEAD, STAGED_WHOLE, unstaged

# A key, its value before, and its value after. None is no value.
KeyChange = tuple[bytes, bytes | None, bytes | None]


class TrueLog:
    def __init__(
        self,
        nodes: list[Process],
        is_recovered: Callable[[Process], bool],
        on_commit: Callable[[list[KeyChange]], None],
        on_loss: Callable[[list[KeyChange]], None] = lambda _undone: None,
    ) -> None:
        self._nodes, self._is_recovered = nodes, is_recovered
        self.entries: list[Entry] = []
        # The index before the first of them.
        self._origin = 0
        self.values: dict[bytes, bytes] = {}
        self._on_commit, self._on_loss = on_commit, on_loss
        self.lost_entries = 0
        self._leaders: dict[int, tuple[str, Leadership]] = {}
        # For each entry, the term of the replica that first knew it to be committed.
        self._committed_in: list[int] = []
        self._changes: list[list[KeyChange]] = []
        self._compared: dict[Replica, tuple[Base, int]] = {}
        # By index and term, in any history: the entry, and the term of the one before it.
        self._ever_committed: dict[tuple[int, int], tuple[Entry, int]] = {}
        # By the term of each word that may still lose something: how many entries it must keep.
        self._consents: dict[int, int] = {}
        # Replicas whose commits are from before this term may hold an abandoned history.
        self._settled_term = 0
        # Until a restore reaches them, the other replicas can commit more in the former life.
        self.former_tail: dict[int, list[KeyChange]] = {}
        self._former_last = 0
        self._former_values: dict[bytes, bytes | None] = {}

    @property
    def terms_led(self) -> int:
        return len(self._leaders)

    @property
    def last(self) -> int:
        return self._origin + len(self.entries)

    def restored(self, values: dict[bytes, bytes], revision: int) -> "TrueLog":
        """The log of the same group, once it has begun again from a backup."""
        log = TrueLog(self._nodes, self._is_recovered, self._on_commit, self._on_loss)
        log.values, log._origin, start = values, revision - 1, Entry(revision, b"")
        log._former_last, log._former_values = self.last, dict(self.values)
        log._apply(start, 0)
        log._ever_committed[revision, revision] = start, 0
        return log

    def observe(self, process: Process, replica: Replica) -> None:
        raft = replica.raft
        if raft.log.base.index < self._origin:
            self._extend_former_tail(raft.log)
            return
        if raft.recovery is None:
            process.drive.was_tampered_with = False
        elif raft.recovery.phase is Phase.SEAL and process.drive.was_tampered_with:
            self._note_consent(replica)
        if (leadership := raft.leadership) is not None:
            known = self._leaders.get(leadership.term)
            if known is None:
                self._leaders[leadership.term] = process.name, leadership
                self._check_complete(process, replica)
            elif known[1] is not leadership:
                evidence = f"{known[0]} and then {process.name} led term {leadership.term}"
                raise Violation("one leader a term", evidence)
            if self._consents and raft.log.commit >= leadership.first_index:
                self._settle_losses(process, replica)
        if (raft.log.base, raft.log.commit) != self._compared.get(replica):
            self._compare(process, replica)

    def check_state(self, process: Process, replica: Replica) -> None:
        """For a replica that has applied the whole log, by whatever way it came by it."""
        values = replica.machine.tables.copy()
        if values != self.values:
            differing = sorted({key for key, _ in values.items() ^ self.values.items()})
            raise Violation("replicas are equal", f"{process.name} differs at {differing[:5]}")
        if replica.machine.tables.layers.size != len(values):
            raise Violation("replicas are equal", f"{process.name} has keys that no scan finds")

    def check_snapshot(self, process: Process, snapshot: Snapshot) -> bool:
        """Returns whether it is of this history, and so could be checked."""
        count = (base := snapshot.head.base).index - self._origin
        if not 0 < count <= len(self.entries) or self.entries[count - 1].term != base.term:
            return False
        then: dict[bytes, bytes | None] = dict(self.values)
        for changes in reversed(self._changes[count:]):
            then |= {key: before for key, before, _ in changes}
        true = {(key, value) for key, value in then.items() if value is not None}
        if differing := sorted({key for key, _ in true ^ snapshot.values.items()}):
            raise Violation("replicas are equal", f"{process.name} stores other {differing[:5]}")
        return True

    def _note_consent(self, replica: Replica) -> None:
        raft = replica.raft
        term = raft.state.incarnations.get(VOUCHED, 0)
        if raft.recovery._word and term > self._settled_term:
            kept = self._count_shared(self._history(raft.log))
            self._consents[term] = min(kept, self._consents.get(term, kept))

    def _history(self, log: Log) -> list[Entry]:
        """Every entry of that log, those in its snapshot too."""
        history, term = [], log.base.term
        for index in range(log.base.index, self._origin, -1):
            entry, term = self._ever_committed[index, term]
            history.append(entry)
        return history[::-1] + log.entries_after(log.base.index)

    def _count_shared(self, history: list[Entry]) -> int:
        return sum(entry == true for entry, true in zip(history, self.entries, strict=False))

    def _must_keep(self, term: int) -> int:
        """How many entries a leader of that term must hold."""
        index = len(self.entries)
        while index and self._committed_in[index - 1] >= term:
            index -= 1
        return min([index, *(kept for since, kept in self._consents.items() if since < term)])

    def _settle_losses(self, process: Process, leader: Replica) -> None:
        term = leader.raft.state.term
        settled = [since for since in self._consents if since < term]
        if not settled:
            return
        self._check_complete(process, leader)
        history = self._history(leader.raft.log)
        shared, undone = self._count_shared(history), []
        while len(self.entries) > shared:
            self.entries.pop()
            self._committed_in.pop()
            self.lost_entries += 1
            undone += self._changes.pop()
        for key, before, _ in undone:
            self._set(key, before)
        self._on_loss(undone)
        # What an earlier loss took may come back, from a replica that was left out then.
        for entry in history[shared : leader.raft.leadership.first_index - self._origin]:
            self._apply(entry, term)
        self._settled_term = max(settled)
        for since in settled:
            del self._consents[since]

    def _extend_former_tail(self, log: Log) -> None:
        values = self._former_values
        for index in range(max(self._former_last, log.base.index) + 1, log.commit + 1):
            if index not in self.former_tail and (data := log.entry(index).data):
                writes = decode_effect(data).writes
                self.former_tail[index] = [(key, values.get(key), writes[key]) for key in writes]
                values.update(writes)

    def _check_complete(self, process: Process, replica: Replica) -> None:
        log, term = replica.raft.log, replica.raft.state.term
        index = self._must_keep(term)
        if (
            term > self._settled_term
            and index
            and not log.has(self._origin + index, self.entries[index - 1].term)
        ):
            evidence = f"{process.name} leads term {term} without committed entry {index}"
            raise Violation("nothing committed is lost", evidence)

    def _compare(self, process: Process, replica: Replica) -> None:
        log, entries, first = replica.raft.log, self.entries, self._origin + 1
        compared_base, compared = self._compared.get(replica, (None, 0))
        start = max(compared if compared_base is log.base else 0, log.base.index)
        self._compared[replica] = log.base, log.commit
        for index in range(start + 1, log.commit + 1):
            entry = log.entry(index)
            self._ever_committed[index, entry.term] = entry, log.term_at(index - 1)
        if log.committed_position[0] < self._settled_term:
            return
        if start > self.last:
            raise Violation("snapshots hold only committed entries", f"{process.name} at {start}")
        if start and log.term_at(start) != entries[start - first].term:
            raise Violation("committed entries never change", f"{process.name} at {start}")
        for index in range(start + 1, log.commit + 1):
            entry = log.entry(index)
            if index > self.last:
                if entry.data:
                    self._check_synced(index, replica)
                self._apply(entry, replica.raft.state.term)
            elif entry != entries[index - first]:
                evidence = f"{process.name} has {entry} at {index}, not {entries[index - first]}"
                raise Violation("committed entries never change", evidence)

    def _check_synced(self, index: int, replica: Replica) -> None:
        """Looks at the drives themselves. One that may have lost the entry since is excused."""
        log = replica.raft.log
        if any(replica.raft.state.term < since for since in self._consents):
            return
        holders = [
            node.name
            for node in self._nodes
            if node.drive.holds_durably(log.entry(index).data)
            or (node.drive.was_tampered_with and not self._is_recovered(node))
        ]
        if len(holders) < min(log.config.quorum, log.base_at(index).config.quorum):
            raise Violation("a commit is synced on a majority", f"only {holders} hold {index}")

    def _apply(self, entry: Entry, term: int) -> None:
        self.entries.append(entry)
        self._committed_in.append(term)
        self._changes.append(changes := [])
        if not entry.data:
            return
        writes = decode_effect(entry.data).writes
        if is_replay := REVISION_LEAD in writes and STAGED_WHOLE in self.values:
            replayed = unstaged(self.values | writes)
            writes = {key: replayed.get(key) for key in sorted(self.values | replayed)}
        for key, after in writes.items():
            changes.append((key, self.values.get(key), after))
            self._set(key, after)
        if is_replay:
            self._on_loss([(key, after, before) for key, before, after in changes])
        else:
            self._on_commit(changes)

    def _set(self, key: bytes, value: bytes | None) -> None:
        if value is None:
            self.values.pop(key, None)
        else:
            self.values[key] = value
