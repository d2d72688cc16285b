"""Whether what guests wrote is still on the disks that they start from. No record is read.

A write is owed from when it is made. Only a revert or an evacuation that succeeds gives any up, or
a fence of the host to which a guest was moving.
"""

from itertools import count

from simulation.checks import Violation
from simulation.fleet.machines import Disk, Machine

KEPT = "a guest's writes are kept"


class Writes:
    def __init__(self, machines: list[Machine], servers: list[str]) -> None:
        self._machines, self._numbers = machines, count()
        self._owed: dict[str, frozenset[int]] = dict.fromkeys(servers, frozenset())
        # Servers that may be changing to another disk, and the sizes of their snapshots.
        self._changing: dict[str, list[int]] = {}
        self._broken: list[Violation] = []
        for machine in machines:
            machine.on_start = self._note_start

    def let_guests_write(self) -> None:
        for machine in self._machines:
            for server_id in machine.running():
                self._write(machine, server_id)

    def is_changing(self, server_id: str) -> bool:
        return server_id in self._changing

    def may_change_disk(self, server_id: str) -> None:
        held = (machine.files.get(server_id) for machine in self._machines)
        self._changing[server_id] = [f.snapshot[1].size_gb for f in held if f and f.snapshot]

    def has_come_to_rest(
        self, server_id: str, host: str | None, has_succeeded: bool, shown_gb: int | None
    ) -> None:
        """A revert on one host has returned to its snapshot if the server shows that size.

        `shown_gb` is None if the host was fenced, as its site then cannot know.
        """
        sizes = self._changing.pop(server_id)
        is_gone = sizes and shown_gb in (None, *sizes) and not self._is_held(server_id)
        if has_succeeded or is_gone:
            self._owed[server_id] = self._copies(server_id).get(host or "", frozenset())

    def arrival_was_fenced(self, server_id: str, host: str) -> None:
        others = [writes for name, writes in self._copies(server_id).items() if name != host]
        if others:
            self._owed[server_id] &= frozenset().union(*others)

    def check(self) -> None:
        """An agent would take an exception for its own, so a violation waits until now."""
        if self._broken:
            raise self._broken[0]
        for server_id in self._owed:
            if not (self.is_changing(server_id) or self._is_held(server_id)):
                raise Violation(KEPT, f"no disk has all that {server_id} wrote")

    def _note_start(self, machine: Machine, server_id: str) -> None:
        hosts = [each.name for each in self._machines if server_id in each.running()]
        if len(hosts) > 1:
            self._broken.append(Violation("no guest runs twice", f"{server_id} on {hosts}"))
        lacking = self._owed[server_id] - self._copies(server_id)[machine.name]
        if lacking and not self.is_changing(server_id):
            evidence = f"{server_id} starts on {machine.name} without {sorted(lacking)}"
            self._broken.append(Violation(KEPT, evidence))
        self._write(machine, server_id)

    def _write(self, machine: Machine, server_id: str) -> None:
        files, write = machine.files[server_id], {next(self._numbers)}
        assert files.active is not None
        files.active = Disk(files.active.size_gb, files.active.writes | write)
        if not self.is_changing(server_id):
            self._owed[server_id] |= write

    def _is_held(self, server_id: str) -> bool:
        return any(self._owed[server_id] <= held for held in self._copies(server_id).values())

    def _copies(self, server_id: str) -> dict[str, frozenset[int]]:
        disks = {machine.name: machine.disk_of(server_id) for machine in self._machines}
        return {name: disk.writes for name, disk in disks.items() if disk}
