"""What this endpoint has just learned from other sites, so that a client lists what it just did.

Nor does it list an older row than it has just read. Reads are noted apart, and push out no write.
"""

import math
from collections.abc import Callable
from itertools import starmap
from operator import attrgetter
from typing import NamedTuple

from skerry.listing.rounds import BOUND_S
from skerry.models.servers import Server
from skerry.runtime import Clock

MAX_NOTES = 4096
MAX_NOTES_PER_PROJECT = 1000
MAX_READS_PER_PROJECT = 250
# Only a site that the index has stopped hearing from makes a note last this long.
KEEP_S = 3600.0
# For a 404 that states no revision, which then stands until it expires.
LAST_REVISION = 2**63 - 1
# Of an admin's 404, which holds whoever owned the server.
ANY_PROJECT = "*"


class Note(NamedTuple):
    # Empty if it only says that some write of the project has no note.
    server_id: str
    site: int
    project_id: str
    # None if its home said that it does not exist.
    server: Server | None
    # The home's, when it said so. Being gone is not final either: a restore brings servers back.
    revision: int
    noted_at: float
    # Of one that does not exist: the last row that this endpoint had of it.
    last: Server | None = None
    is_read: bool = False

    def is_about(self, project_id: str) -> bool:
        return self.project_id in (project_id, ANY_PROJECT)


def _lost(project_id: str, at: float) -> Note:
    return Note("", 0, project_id, None, 0, at)


class _Notes:
    def __init__(self, clock: Clock, are_reads: bool) -> None:
        self._clock, self._are_reads = clock, are_reads
        # Both oldest first. A key has the project, as a stranger is told that nothing exists.
        self._notes: dict[tuple[str, str], Note] = {}
        self._by_project: dict[str, dict[str, Note]] = {}
        # By project and oldest first, when the latest note was made that there was no room for.
        self._lost_at: dict[str, float] = {}

    @property
    def _most_listed(self) -> int:
        return MAX_READS_PER_PROJECT if self._are_reads else MAX_NOTES_PER_PROJECT

    def get(self, project_id: str, server_id: str) -> Note | None:
        return self._notes.get((project_id, server_id))

    def notes(self) -> list[Note]:
        return [*starmap(_lost, self._lost_at.items()), *self._notes.values()]

    def put(self, note: Note) -> None:
        server_id, project_id = note.server_id, note.project_id
        if not server_id:
            return self._lose(note)
        if earlier := self._notes.get((project_id, server_id)):
            if earlier.revision > note.revision:
                return
            self.drop(earlier)
        self._notes[project_id, server_id] = note
        in_project = self._by_project.setdefault(project_id, {})
        in_project[server_id] = note
        if len(in_project) > self._most_listed:
            self._lose(next(iter(in_project.values())))
        if len(self._notes) > MAX_NOTES:
            self._lose(next(iter(self._notes.values())))

    def lost_at(self, project_id: str | None) -> float:
        if project_id is not None:
            return max(self._lost_at.get(each, -math.inf) for each in (project_id, ANY_PROJECT))
        unlisted = list(self._notes.values())[: -self._most_listed]
        return max([-math.inf, *self._lost_at.values(), *(note.noted_at for note in unlisted)])

    def _lose(self, note: Note) -> None:
        self.drop(note)
        lost_at, bound_at = self._lost_at, self._clock.monotonic() - BOUND_S
        lost_at[note.project_id] = max(lost_at.pop(note.project_id, -math.inf), note.noted_at)
        while lost_at and lost_at[oldest := next(iter(lost_at))] < bound_at:
            del lost_at[oldest]

    def drop(self, note: Note) -> None:
        if self._notes.get((note.project_id, note.server_id)) is note:
            del self._notes[note.project_id, note.server_id]
            del self._by_project[note.project_id][note.server_id]
            if not self._by_project[note.project_id]:
                del self._by_project[note.project_id]

    def expire(self) -> None:
        """Past the bound, an index has what was read, or names its site."""
        expired = self._clock.monotonic() - (BOUND_S if self._are_reads else KEEP_S)
        while self._notes and (oldest := next(iter(self._notes.values()))).noted_at < expired:
            self.drop(oldest)

    def of_project(self, project_id: str | None) -> list[Note]:
        """For a listing of every project: the latest notes, as many as one project may have."""
        self.expire()
        if project_id is None:
            return list(self._notes.values())[-self._most_listed :]
        notes = list(self._by_project.get(project_id, {}).values())
        if of_any := self._by_project.get(ANY_PROJECT):
            return sorted([*notes, *of_any.values()], key=attrgetter("revision"))
        return notes


class Forwarded:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        # A node and its workers are one endpoint, so each is told what the others add.
        self.on_added: Callable[[Note], None] = lambda _: None
        self._writes, self._reads = _Notes(clock, are_reads=False), _Notes(clock, are_reads=True)

    def add(
        self, server_id: str, site: int, project_id: str, server: Server | None, revision: int
    ) -> None:
        earlier, last = self._writes.get(project_id, server_id), None
        if server is None or server.status == "DELETED":
            server, last = None, server or (earlier and (earlier.server or earlier.last))
        self._add(
            Note(server_id, site, project_id, server, revision, self._clock.monotonic(), last)
        )

    def add_read(self, server: Server, site: int) -> None:
        """It lasts as long as a write's note if it replaces one."""
        self._reads.expire()
        key, now = (server.project_id, server.id), self._clock.monotonic()
        written = self._writes.get(*key)
        if (
            earlier := written or self._reads.get(*key)
        ) is None or earlier.revision < server.revision:
            note = Note(server.id, site, server.project_id, server, server.revision, now)
            self._add(note._replace(is_read=written is None))

    def add_lost(self, project_id: str) -> None:
        """For a write whose rows this endpoint was not given."""
        self._add(_lost(project_id, self._clock.monotonic()))

    def _add(self, note: Note) -> None:
        self.put(note)
        self.on_added(note)

    def put(self, note: Note) -> None:
        (self._reads if note.is_read else self._writes).put(note)

    def drop(self, note: Note) -> None:
        (self._reads if note.is_read else self._writes).drop(note)

    def notes(self) -> list[Note]:
        """All that a new worker has to be told."""
        return self._writes.notes() + self._reads.notes()

    def lost_at(self, project_id: str | None) -> float:
        """A listing has all that this endpoint has shown only if its sites' rows are newer."""
        return max(self._writes.lost_at(project_id), self._reads.lost_at(project_id))

    def has_news(self, server: Server, read_at: float) -> bool:
        """Whether this endpoint may know more of a server than that row, which it read then."""
        project_id = server.project_id
        notes = (self._writes.get(each, server.id) for each in (project_id, ANY_PROJECT))
        known = filter(None, (*notes, self._reads.get(project_id, server.id)))
        return self.lost_at(project_id) >= read_at or any(
            n.revision > server.revision for n in known
        )

    def of_project(self, project_id: str | None) -> list[Note]:
        """The latest of each server."""
        writes, reads = self._writes.of_project(project_id), self._reads.of_project(project_id)
        if not reads:
            return writes
        notes = sorted(reads + writes, key=attrgetter("revision"))
        return list({(note.project_id, note.server_id): note for note in notes}.values())
