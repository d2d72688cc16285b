"""Copies of sites' rows, each with a watermark, shelved by project.

A copy always equals one state that its site really had, and that state holds every change
acknowledged before the copy's `as_of`. An update carries a digest of the whole state that it leads
to, and is applied only if it does lead there. So a lost or repeated update, a forgotten tombstone
or a site restored from a backup can only make an update not fit; the cure is to fetch more.
"""

import math
from collections.abc import Callable
from enum import Enum, auto

import msgspec

from skerry.listing.rows import ID_BYTES, LABEL_MARK, PROJECT_AT, REVISION, TAG, Row, site_of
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

# Called with a row's id, and the row before and after a change.
Watcher = Callable[[bytes, Row | None, Row | None], None]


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
    # The rows are all that the site has.
    is_whole: bool = False

    def gone_ids(self) -> list[bytes]:
        return [self.gone[at : at + ID_BYTES] for at in range(0, len(self.gone), ID_BYTES)]


class Fit(Enum):
    APPLIED = auto()
    OUTDATED = auto()
    GAP = auto()


class SiteCopy:
    __slots__ = ("as_of", "changed_at", "digest", "number", "revision", "rows", "tombstones")

    def __init__(self, number: int) -> None:
        self.number = number
        # By id, in order of revision.
        self.rows: dict[bytes, Row] = {}
        self.tombstones = bytearray()
        self.revision = self.digest = 0
        self.as_of = self.changed_at = -math.inf

    def watermark(self) -> Update:
        return Update(self.number, self.revision, self.digest, self.as_of)

    def whole(self) -> Update:
        rows = tuple(self.rows.values())
        gone = self._gone_since(b"", TOMBSTONES_WITH_WHOLE)
        return Update(self.number, self.revision, self.digest, self.as_of, rows, gone, True)

    def since(self, revision: int) -> Update:
        """What changed after a revision, as far as the tombstones reach."""
        floor, rows = revision.to_bytes(8), []
        for row in reversed(self.rows.values()):
            if row[REVISION] <= floor:
                break
            rows.append(row)
        changed, gone = tuple(reversed(rows)), self._gone_since(floor)
        return Update(self.number, self.revision, self.digest, self.as_of, changed, gone)

    def _gone_since(self, floor: bytes, most: int | None = None) -> bytes:
        gone: dict[bytes, None] = {}
        for at in range(len(self.tombstones) - TOMBSTONE_BYTES, -1, -TOMBSTONE_BYTES)[:most]:
            tombstone = bytes(self.tombstones[at : at + TOMBSTONE_BYTES])
            if tombstone[:8] <= floor:
                break
            if tombstone[8:] not in self.rows:
                gone[tombstone[8:]] = None
        return b"".join(reversed(gone))

    def is_behind(self, update: Update) -> bool:
        # A state read after this copy last changed is the later one whatever its revision, which
        # is how a restored site wins. The skew keeps a cut peer from bringing the old history back.
        return update.as_of > self.changed_at or (
            update.revision > self.revision and update.as_of > self.as_of - ROUTE_SKEW_S
        )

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

    def apply(self, update: Update) -> Fit:
        copy = self.copies.get(update.site) or SiteCopy(update.site)
        if update.digest == copy.digest:
            if update.as_of > copy.as_of:
                copy.revision = update.revision
                self.hold(copy, update.as_of)
            return Fit.APPLIED
        if not copy.is_behind(update):
            return Fit.OUTDATED
        if not self.install(copy, update):
            return Fit.GAP
        self.hold(copy, update.as_of)
        return Fit.APPLIED

    def install(self, copy: SiteCopy, update: Update) -> bool:
        """Change the copy's rows, unless they would then not have the update's digest."""
        rows, gone = self._difference(copy, update)
        if copy.digest_after(rows, gone) != update.digest:
            return False
        if update.revision < copy.revision:
            copy.tombstones.clear()
        self.change(copy, rows, gone, update.revision, update.digest)
        if update.is_whole:
            copy.rows = {row[:ID_BYTES]: copy.rows[row[:ID_BYTES]] for row in update.rows}
        return True

    def hold(self, copy: SiteCopy, as_of: float) -> None:
        self.watermarks[copy.number] = copy.as_of = as_of
        if copy.number not in self.copies:
            self.copies[copy.number] = copy
            self.held |= 1 << copy.number

    def drop(self, site: int) -> None:
        if copy := self.copies.pop(site, None):
            self.held ^= 1 << site
            del self.watermarks[site]
            self.change(copy, (), list(copy.rows), copy.revision, 0)

    def change(
        self, copy: SiteCopy, rows: tuple[Row, ...], gone: list[bytes], revision: int, digest: int
    ) -> None:
        """The inner loop of the whole listing system: every index runs it for every change."""
        held, shelves, watchers = copy.rows, self.shelves, self._watchers
        stamp = revision.to_bytes(8)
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
        copy.changed_at = self._clock.monotonic()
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
        if not update.is_whole:
            return update.rows, update.gone_ids()
        kept = {row[:ID_BYTES] for row in update.rows}
        changed = tuple(row for row in update.rows if copy.rows.get(row[:ID_BYTES]) != row)
        known = dict.fromkeys([*copy.rows, *update.gone_ids()])
        return changed, [server_id for server_id in known if server_id not in kept]
