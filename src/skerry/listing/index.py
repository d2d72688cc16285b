"""Copies of sites' rows, each with a watermark, shelved by project.

Each project's rows in a copy are ones that it really had together at that site, and hold every
change acknowledged before its `as_of`. That is the copy's own, unless the project is *late*: its
changes were too bulky to travel with the others', and follow by themselves.

An update carries a digest of the state that it leads to, and is applied only if it does lead there.
So a lost or repeated update, a forgotten tombstone or a site restored from a backup can only make
an update not fit; the cure is to fetch more.
"""

import math
from collections.abc import Callable, Iterable
from enum import Enum, auto
from itertools import takewhile
from operator import itemgetter

import msgspec

from skerry.listing.rows import (
    ID_BYTES,
    LABEL_MARK,
    PROJECT_AT,
    REVISION,
    TAG,
    Row,
    key_of,
    project_of,
    site_of,
)
from skerry.listing.shelf import Shelf
from skerry.runtime import Clock

# A site keeps this many, or one for each of its rows: past that, all its rows cost little more.
MAX_TOMBSTONES_PER_SITE = 2048
TOMBSTONE_BYTES = 8 + ID_BYTES
# These go with a whole copy, so that its new holder can serve peers that are a little behind it.
TOMBSTONES_WITH_WHOLE = 512
# Two routes from one site can give watermarks this far out of step with their revisions.
ROUTE_SKEW_S = 2.0
EVERY_PROJECT = b""
MAX_LATE_PROJECTS = 32

# A site's number, and EVERY_PROJECT or one that is late there.
Key = tuple[int, bytes]
# Called with a row's id, and the row before and after a change.
Watcher = Callable[[bytes, Row | None, Row | None], None]


class Mark(msgspec.Struct, array_like=True, gc=False):
    revision: int
    as_of: float


class Update(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    """Leads to a site's state at `revision`. With no rows and nothing gone, it is a watermark."""

    site: int
    revision: int
    digest: int
    # On the monotonic clock of whoever holds this message.
    as_of: float
    # In order of revision.
    rows: tuple[Row, ...] = ()
    # The ids of removed servers, end to end.
    gone: bytes = b""
    # There are no other rows in the projects that it covers.
    is_whole: bool = False
    # It covers one project, or else all but those set apart, of which its sender has these states.
    project: bytes = EVERY_PROJECT
    apart: dict[bytes, Mark] = {}

    def gone_ids(self) -> list[bytes]:
        return [self.gone[at : at + ID_BYTES] for at in range(0, len(self.gone), ID_BYTES)]

    def covered(self, rows: Iterable[Row]) -> tuple[Row, ...]:
        if self.project:
            return tuple(row for row in rows if project_of(row) == self.project)
        if self.apart:
            return tuple(row for row in rows if project_of(row) not in self.apart)
        return tuple(rows)


class Fit(Enum):
    APPLIED = auto()
    OUTDATED = auto()
    GAP = auto()


class Version:
    __slots__ = ("as_of", "changed_at", "revision")

    def __init__(
        self, revision: int = 0, as_of: float = -math.inf, changed_at: float = -math.inf
    ) -> None:
        self.revision, self.as_of, self.changed_at = revision, as_of, changed_at

    def is_behind(self, other: Update | Mark) -> bool:
        # A state read after this one last changed is the later one whatever its revision, which
        # is how a restored site wins. The skew keeps a cut peer from bringing the old history back.
        return other.as_of > self.changed_at or (
            other.revision > self.revision and other.as_of > self.as_of - ROUTE_SKEW_S
        )


class SiteCopy(Version):
    __slots__ = ("_digests", "digest", "late", "number", "rows", "tombstones")

    def __init__(self, number: int) -> None:
        super().__init__()
        self.number = number
        # By id, in order of revision.
        self.rows: dict[bytes, Row] = {}
        self.tombstones = bytearray()
        self.digest = 0
        self.late: dict[bytes, Version] = {}
        # Of the projects that have lately been set apart.
        self._digests: dict[bytes, int] = {}

    def oldest(self) -> Mark:
        """What holds for every project."""
        versions = [self, *self.late.values()]
        return Mark(min(v.revision for v in versions), min(v.as_of for v in versions))

    def watermark(self, project: bytes = EVERY_PROJECT, apart: Iterable[bytes] = ()) -> Update:
        version = self.late.get(project, self)
        update = Update(self.number, version.revision, 0, version.as_of, project=project)
        if not project:
            for each in list(dict.fromkeys([*self.late, *apart]))[:MAX_LATE_PROJECTS]:
                version = self.late.get(each, self)
                update.apart[each] = Mark(version.revision, version.as_of)
        update.digest = self.digest_for(update)
        return update

    def since(
        self, revision: int, project: bytes = EVERY_PROJECT, apart: Iterable[bytes] = ()
    ) -> Update:
        """What changed after a revision, as far as the tombstones reach."""
        update, floor = self.watermark(project, apart), revision.to_bytes(8)
        update.rows = update.covered(self._rows_after(floor))[::-1]
        update.gone = self._gone_since(floor)
        return update

    def whole(self, project: bytes = EVERY_PROJECT) -> Update:
        if project:
            update = self.watermark(project)
        else:
            oldest = self.oldest()
            update = Update(self.number, oldest.revision, self.digest, oldest.as_of)
        update.rows, update.is_whole = update.covered(self.rows.values()), True
        update.gone = self._gone_since(b"", TOMBSTONES_WITH_WHOLE)
        return update

    def _rows_after(self, floor: bytes) -> Iterable[Row]:
        return takewhile(lambda row: row[REVISION] > floor, reversed(self.rows.values()))

    def _gone_since(self, floor: bytes, most: int | None = None) -> bytes:
        gone: dict[bytes, None] = {}
        for at in range(len(self.tombstones) - TOMBSTONE_BYTES, -1, -TOMBSTONE_BYTES)[:most]:
            tombstone = bytes(self.tombstones[at : at + TOMBSTONE_BYTES])
            if tombstone[:8] <= floor:
                break
            if tombstone[8:] not in self.rows:
                gone[tombstone[8:]] = None
        return b"".join(reversed(gone))

    def digest_for(self, update: Update) -> int:
        """Of the rows that it covers, and of which projects it sets apart."""
        if update.project:
            return self._digest_of(update.project)
        digest = self.digest
        for project in update.apart:
            digest ^= self._digest_of(project) ^ key_of(project)
        return digest

    def _digest_of(self, project: bytes) -> int:
        if project not in self._digests:
            if len(self._digests) > 2 * MAX_LATE_PROJECTS:
                self._digests.clear()
            prefix, digest = project + bytes([LABEL_MARK]), 0
            for row in self.rows.values():
                if row.startswith(prefix, PROJECT_AT):
                    digest ^= int.from_bytes(row[TAG])
            self._digests[project] = digest
        return self._digests[project]

    def tally(self, rows: tuple[Row, ...], gone: list[bytes]) -> None:
        """Bring the projects' digests in step with a change that is about to be made."""
        if digests := self._digests:
            olds = map(self.rows.get, [*(row[:ID_BYTES] for row in rows), *gone])
            for row in (*rows, *filter(None, olds)):
                if (project := project_of(row)) in digests:
                    digests[project] ^= int.from_bytes(row[TAG])

    def sort_from(self, revision: int) -> None:
        tail = self._rows_after((revision - 1).to_bytes(8) if revision else b"")
        for row in sorted(tail, key=itemgetter(REVISION)):
            self.rows[row[:ID_BYTES]] = self.rows.pop(row[:ID_BYTES])

    def digest_after(self, rows: tuple[Row, ...], gone: list[bytes]) -> int:
        digest, held, number = self.digest, self.rows.get, int.from_bytes
        for row in rows:
            digest ^= number(row[TAG])
            if old := held(row[:ID_BYTES]):
                digest ^= number(old[TAG])
        for server_id in gone:
            if old := held(server_id):
                digest ^= number(old[TAG])
        return digest


class Index:
    def __init__(self, clock: Clock) -> None:
        self.copies: dict[int, SiteCopy] = {}
        # Bit n is set if there is a copy of site n.
        self.held = 0
        # Each copy's `as_of` again, so that a page need not visit every copy.
        self.watermarks: dict[int, float] = {}
        # The copies that have late projects.
        self.partial: dict[int, SiteCopy] = {}
        self.shelves: dict[bytes, Shelf] = {}
        # Rises whenever any row changes.
        self.changes = 0
        self._clock = clock
        self._watchers: dict[bytes, list[Watcher]] = {}

    def __len__(self) -> int:
        return sum(len(copy.rows) for copy in self.copies.values())

    def get(self, server_id: bytes) -> Row | None:
        copy = self.copies.get(site_of(server_id))
        return copy.rows.get(server_id) if copy else None

    def watch(self, project: bytes, watcher: Watcher) -> None:
        self._watchers.setdefault(project, []).append(watcher)

    def unwatch(self, project: bytes, watcher: Watcher) -> None:
        self._watchers[project].remove(watcher)
        if not self._watchers[project]:
            del self._watchers[project]

    def version(self, site: int, project: bytes) -> Version | None:
        """Of a site's copy, or of one of its projects if that is late."""
        copy = self.copies.get(site)
        return copy.late.get(project) if copy and project else copy

    def is_behind(self, key: Key, other: Update | Mark) -> bool:
        held = self.version(*key)
        return held.is_behind(other) if held else key[1] == EVERY_PROJECT

    def apply(self, update: Update) -> Fit:
        held = self.version(update.site, update.project)
        if held is None and (update.project or update.apart):
            return Fit.OUTDATED if update.project else Fit.GAP
        copy = self.copies.get(update.site) or SiteCopy(update.site)
        version = held or copy
        if update.digest == copy.digest_for(update):
            if update.as_of <= version.as_of:
                return Fit.APPLIED
            self._move_on(copy, update)
        elif not version.is_behind(update):
            return Fit.OUTDATED
        elif not self.install(copy, update):
            return Fit.GAP
        version.as_of = update.as_of
        self.hold(copy, copy.as_of)
        return Fit.APPLIED

    def install(self, copy: SiteCopy, update: Update) -> bool:
        """Change the copy's rows, unless they would then not have the update's digest."""
        rows, gone = self._difference(copy, update)
        digest = copy.digest_after(rows, gone)
        if digest ^ copy.digest != update.digest ^ copy.digest_for(update):
            return False
        version = copy.late[update.project] if update.project else copy
        if update.revision < version.revision:
            copy.tombstones.clear()
        last = next(reversed(copy.rows.values()), b"")
        self._move_on(copy, update)
        self.change(copy, rows, gone, copy.revision, digest)
        version.changed_at = self._clock.monotonic()
        if rows and rows[0][REVISION] < last[REVISION]:
            copy.sort_from(int.from_bytes(rows[0][REVISION]))
        return True

    def _move_on(self, copy: SiteCopy, update: Update) -> None:
        """The projects that the update sets apart stay as old as they were."""
        if update.project:
            copy.late[update.project].revision = update.revision
            return
        if update.apart or copy.late:
            was = copy.revision, copy.as_of, copy.changed_at
            copy.late = {each: copy.late.get(each) or Version(*was) for each in update.apart}
            self.partial[copy.number] = copy
            if not copy.late:
                del self.partial[copy.number]
        copy.revision = update.revision

    def hold(self, copy: SiteCopy, as_of: float) -> None:
        self.watermarks[copy.number] = copy.as_of = as_of
        if copy.number not in self.copies:
            self.copies[copy.number] = copy
            self.held |= 1 << copy.number

    def drop(self, site: int) -> None:
        if copy := self.copies.pop(site, None):
            self.held ^= 1 << site
            del self.watermarks[site]
            self.partial.pop(site, None)
            self.change(copy, (), list(copy.rows), copy.revision, 0)

    def change(
        self, copy: SiteCopy, rows: tuple[Row, ...], gone: list[bytes], revision: int, digest: int
    ) -> None:
        """The inner loop of the whole listing system: every index runs it for every change."""
        held, shelves, watchers = copy.rows, self.shelves, self._watchers
        stamp = max([revision, *(late.revision for late in copy.late.values())]).to_bytes(8)
        copy.tally(rows, gone)
        for server_id in gone:
            copy.tombstones += stamp + server_id
            if old := held.pop(server_id, None):
                self._unshelve(server_id, old)
        for row in rows:
            server_id = row[:ID_BYTES]
            project = row[PROJECT_AT : row.index(LABEL_MARK, PROJECT_AT)]
            old = held.pop(server_id, None)
            if old and not old.startswith(project + b"\x01", PROJECT_AT):
                self._unshelve(server_id, old)
                old = None
            held[server_id] = row
            shelf = shelves.get(project)
            if shelf is None:
                shelf = shelves[project] = Shelf()
            shelf.put(server_id, row)
            if watchers:
                self._notify(project, server_id, old, row)
        excess = len(copy.tombstones) - max(MAX_TOMBSTONES_PER_SITE, len(held)) * TOMBSTONE_BYTES
        if excess > 0:
            del copy.tombstones[:excess]
        copy.revision, copy.digest = revision, digest
        self.changes += 1

    def _unshelve(self, server_id: bytes, old: Row) -> None:
        project = old[PROJECT_AT : old.index(LABEL_MARK, PROJECT_AT)]
        if self.shelves[project].discard(server_id):
            del self.shelves[project]
        if self._watchers:
            self._notify(project, server_id, old, None)

    def _notify(self, project: bytes, server_id: bytes, old: Row | None, new: Row | None) -> None:
        for scope in (project, EVERY_PROJECT):
            for watcher in self._watchers.get(scope, ()):
                watcher(server_id, old, new)

    @staticmethod
    def _difference(copy: SiteCopy, update: Update) -> tuple[tuple[Row, ...], list[bytes]]:
        held, rows, gone = copy.rows, update.covered(update.rows), update.gone_ids()
        if update.is_whole:
            kept = {row[:ID_BYTES] for row in rows}
            rows = tuple(row for row in rows if held.get(row[:ID_BYTES]) != row)
            gone = [each for each in dict.fromkeys([*held, *gone]) if each not in kept]
        if update.project or update.apart:
            gone = [row[:ID_BYTES] for row in update.covered(filter(None, map(held.get, gone)))]
        return rows, gone
