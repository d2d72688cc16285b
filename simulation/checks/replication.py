"""Watches one group's replicas after every step, and keeps the one true log.

An entry becomes true at the moment when any replica first takes it to be committed. The other
checks compare what clients are told with this log and its times.
"""

from collections.abc import Callable

from simulation.checks import Violation
from simulation.world import Process
from skerry.store.leadership import Leadership
from skerry.store.machine import decode_effect
from skerry.store.messages import Entry
from skerry.store.replica import Replica

# A key, its value before, and its value after. None is no value.
KeyChange = tuple[bytes, bytes | None, bytes | None]


class TrueLog:
    def __init__(
        self,
        nodes: list[Process],
        is_recovered: Callable[[Process], bool],
        on_commit: Callable[[list[KeyChange]], None],
    ) -> None:
        self._nodes, self._is_recovered = nodes, is_recovered
        self.entries: list[Entry] = []
        self.values: dict[bytes, bytes] = {}
        self._on_commit = on_commit
        self._leaders: dict[int, tuple[str, Leadership]] = {}
        # For each entry, the term of the replica that first knew it to be committed.
        self._committed_in: list[int] = []
        self._compared: dict[Replica, int] = {}

    @property
    def terms_led(self) -> int:
        return len(self._leaders)

    def observe(self, process: Process, replica: Replica) -> None:
        raft = replica.raft
        if (leadership := raft.leadership) is not None:
            known = self._leaders.get(leadership.term)
            if known is None:
                self._leaders[leadership.term] = process.name, leadership
                self._check_complete(process, replica)
            elif known[1] is not leadership:
                evidence = f"{known[0]} and then {process.name} led term {leadership.term}"
                raise Violation("one leader a term", evidence)
        if raft.log.commit != self._compared.get(replica):
            self._compare(process, replica)

    def check_state(self, process: Process, replica: Replica) -> None:
        """For a replica that has applied the whole log, by whatever way it came by it."""
        values = replica.machine.tables.values
        if values != self.values:
            differing = sorted({key for key, _ in values.items() ^ self.values.items()})
            raise Violation("replicas are equal", f"{process.name} differs at {differing[:5]}")

    def _check_complete(self, process: Process, replica: Replica) -> None:
        log, term = replica.raft.log, replica.raft.state.term
        index = len(self.entries)
        while index and self._committed_in[index - 1] >= term:
            index -= 1
        if index and not log.has(index, self.entries[index - 1].term):
            evidence = f"{process.name} leads term {term} without committed entry {index}"
            raise Violation("nothing committed is lost", evidence)

    def _compare(self, process: Process, replica: Replica) -> None:
        log, entries = replica.raft.log, self.entries
        start = max(self._compared.get(replica, 0), log.base.index)
        self._compared[replica] = log.commit
        if start > len(entries):
            raise Violation("snapshots hold only committed entries", f"{process.name} at {start}")
        for index in range(start + 1, log.commit + 1):
            entry = log.entry(index)
            if index > len(entries):
                entries.append(entry)
                self._committed_in.append(replica.raft.state.term)
                if entry.data:
                    self._check_synced(index, replica)
                    self._apply(entry)
            elif entry != entries[index - 1]:
                evidence = f"{process.name} has {entry} at {index}, not {entries[index - 1]}"
                raise Violation("committed entries never change", evidence)

    def _check_synced(self, index: int, replica: Replica) -> None:
        """Looks at the drives themselves. One that may have lost the entry since is excused."""
        log = replica.raft.log
        holders = [
            node.name
            for node in self._nodes
            if node.drive.holds_durably(log.entry(index).data)
            or (node.drive.was_tampered_with and not self._is_recovered(node))
        ]
        if len(holders) < min(log.config.quorum, log.base_at(index).config.quorum):
            raise Violation("a commit is synced on a majority", f"only {holders} hold {index}")

    def _apply(self, entry: Entry) -> None:
        changes = []
        for key, after in decode_effect(entry.data).writes.items():
            changes.append((key, self.values.get(key), after))
            if after is None:
                self.values.pop(key, None)
            else:
                self.values[key] = after
        self._on_commit(changes)
