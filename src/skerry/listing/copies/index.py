"""Copies of sites' rows, each with a watermark, shelved by project.

Each project's rows in a copy are ones that it really had together at that site, and hold every
change acknowledged before its `as_of`. That is the copy's own, unless the project is *late*: its
changes were too bulky to travel with the others', and follow by themselves.

An update carries a digest of the state that it leads to, and is applied only if it does lead there.
So a lost or repeated update, or a site restored from a backup, can only make an update not fit; the
cure is to fetch more. A server that came and went leaves no trace in a digest, so an update also
says which graves it leaves out, and fits only a copy that has those.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from enum import Enum, auto
from heapq import heappop, heappush
from operator import attrgetter

from msgspec.structs import replace

from skerry.listing import deletions
from skerry.listing.copies.relics import Relics
from skerry.listing.copies.shelf import EVERY_PROJECT, Shelves
from skerry.listing.copies.site_copy import Mark, Quiet, SiteCopy, Unseen, Update, Version
from skerry.listing.copies.watermarks import Watermarks
from skerry.listing.deletions import Grave
from skerry.listing.parts import part_of, part_of_row
from skerry.listing.polling.arrivals import FROM_THE_START, Arrivals
from skerry.listing.rows import ID_BYTES, REVISION, Row, site_of
from skerry.net.topology import IndexPart
from skerry.runtime import Clock

# Of all sites together. At the peak that is the deletions of about 150 s.
MAX_GRAVE_BYTES = 96 << 20
# Past the number that a site itself keeps, which at the busiest is the deletions of 5 s.
KEEP_GRAVES_S = 120.0
# Of the graves that a site keeps and of their room, for each project's relics and for all.
RELICS_SHARE, RELIC_BYTES_SHARE = 1 / 50, 1 / 2
SHED_ROWS_PER_STEP = 100

# A site's number, and EVERY_PROJECT or one that is late there.
Key = tuple[int, bytes]
_digest_of, _revision_of, _as_of = map(attrgetter, ("digest", "revision", "as_of"))


class Fit(Enum):
    APPLIED = auto()
    OUTDATED = auto()
    GAP = auto()


class Index:
    def __init__(self, clock: Clock, keeps_recent_graves: bool = True) -> None:
        self.copies: dict[int, SiteCopy] = {}
        self.part: IndexPart = None
        # Bit n is set if there is a copy of site n.
        self.held = 0
        self.watermarks = Watermarks()
        # The copies that have late projects.
        self.partial: dict[int, SiteCopy] = {}
        self.shelves, self.graves = Shelves(), Shelves()
        self.grave_bytes, self._relics = 0, Relics()
        # A heap of the sites that have graves, each by no later than when its first one arrived.
        self._burials: list[tuple[float, int]] = []
        self._burying: set[int] = set()
        # For a poll from any later time, no grave is missing.
        self.stirred_at = -math.inf
        # The same for one project's polls, or with EVERY_PROJECT for those of any.
        self._lost_at: dict[bytes, float] = {}
        # Rises whenever any row changes.
        self.changes = 0
        # With the project and the site of each server that is new to it.
        self.on_new_row: Callable[[bytes, int], None] | None = None
        # Of the copy that is being changed.
        self.state_before = Mark(0, -math.inf)
        self._now, self._keeps_recent_graves = clock.monotonic, keeps_recent_graves

    def __len__(self) -> int:
        return sum(len(copy.rows) for copy in self.copies.values())

    def get(self, server_id: bytes, with_deleted: bool = False) -> Row | None:
        copy = self.copies.get(site_of(server_id))
        if copy and with_deleted and server_id in copy.graves:
            return copy.graves[server_id][1].row
        return copy.rows.get(server_id) if copy else None

    def version(self, site: int, project: bytes) -> Version | None:
        """Of a site's copy, or of one of its projects if that is late."""
        copy = self.copies.get(site)
        return copy.late.get(project) if copy and project else copy

    def is_behind(self, key: Key, other: Update | Mark) -> bool:
        held = self.version(*key)
        return held.is_behind(other) if held else key[1] == EVERY_PROJECT

    def lost_at(self, project: bytes) -> float:
        """For a poll of that project from any later time, no grave is missing."""
        times = (self._lost_at.get(each, -math.inf) for each in (project, EVERY_PROJECT))
        return max(times) if project else self.stirred_at

    def date(self, quiet: Quiet) -> list[Update]:
        """Gives those copies a later time. Returns a watermark for each that differs."""
        sites, as_of = quiet.sites, quiet.as_of
        copies = list(filter(None, map(self.copies.get, sites)))
        if (
            list(map(_digest_of, copies)) == quiet.digests
            and list(map(_revision_of, copies)) == quiet.revisions
            and max(map(_as_of, copies), default=as_of) <= as_of
            and self.partial.keys().isdisjoint(sites)
        ):
            for copy in copies:
                copy.as_of = as_of
            self.watermarks.note(sites, as_of)
            return []
        updates = []
        for site, revision, digest in zip(sites, quiet.revisions, quiet.digests, strict=True):
            update = Update(site, revision, digest, as_of, forgotten=0, omitted=revision)
            if held := self.copies.get(site):
                update.hosts, update.room = held.hosts, held.room
            updates.append(replace(update, part=self.part))
        return self.advance(updates)

    def advance(self, updates: list[Update]) -> list[Update]:
        """Applies the usual ones, which go on from their copy's state. Returns the others."""
        others, dated, copies, now = [], dict[float, list[int]](), self.copies, self._now()
        for new in updates:
            copy, rows, graves = copies.get(new.site), new.rows, new.graves
            if not copy or new.apart or new.project or copy.late or new.part != self.part:
                others.append(new)
            elif new.forgotten is None or max(new.omitted, new.forgotten) > copy.revision:
                others.append(new)  # It may lack some graves.
            elif new.digest == copy.digest and not graves:
                if new.as_of > copy.as_of:
                    copy.revision, copy.as_of = new.revision, new.as_of
                    copy.hosts, copy.room = new.hosts, new.room
                    dated.setdefault(new.as_of, []).append(new.site)
            elif (
                new.revision > copy.revision
                and new.as_of > copy.as_of
                and not new.is_whole
                and (not rows or int.from_bytes(rows[0][REVISION]) > copy.revision)
                and new.digest == copy.digest_after(rows, gone := new.gone_ids() if graves else [])
                and not (graves and copy.lacks_graves_for(new, copy.revision))
            ):
                self.state_before = Mark(copy.revision, copy.as_of)
                copy.arrivals.note(now, copy.revision)
                self.change(copy, rows, gone, new.revision, new.digest, graves)
                copy.changed_at, copy.as_of = now, new.as_of
                copy.hosts, copy.room = new.hosts, new.room
                dated.setdefault(new.as_of, []).append(new.site)
            else:
                others.append(new)
        for as_of, sites in dated.items():
            self.watermarks.note(sites, as_of)
        return others

    def apply(self, update: Update) -> Fit:
        held = self.version(update.site, update.project)
        copy = self.copies.get(update.site) or SiteCopy(update.site, self.part)
        if (held is None and update.project) or update.part != self.part:
            return Fit.OUTDATED
        if held is None and (update.apart or update.forgotten) and not update.is_whole:
            return Fit.GAP
        version = held or copy
        if update.digest == copy.digest_for(update):
            if update.as_of <= version.as_of:
                return Fit.APPLIED
            if held and not self.advance([update]):
                return Fit.APPLIED
        elif not version.is_behind(update):
            return Fit.OUTDATED
        now = self._now()
        was = self.state_before = copy.oldest_in(update)
        if copy.lacks_graves_for(update, was.revision) or not self.install(copy, update):
            return Fit.GAP
        if held is None:
            self.stirred_at = self._lost_at[EVERY_PROJECT] = now
            if update.arrivals:
                copy.arrivals = Arrivals.from_ages(update.arrivals, now)
        version.as_of = update.as_of
        if not update.project:
            copy.hosts, copy.room = update.hosts, update.room
        self.hold(copy, copy.as_of)
        return Fit.APPLIED

    def install(self, copy: SiteCopy, update: Update) -> bool:
        """Change the copy's rows, unless they would then not have the update's digest."""
        rows, gone = copy.difference(update)
        digest = copy.digest_after(rows, gone)
        if digest ^ copy.digest != update.digest ^ copy.digest_for(update):
            return False
        version = copy.late[update.project] if update.project else copy
        now, was = self._now(), copy.oldest_in(update)
        reached = was.revision
        forgotten = update.revision if update.forgotten is None else update.forgotten
        is_later = digest != copy.digest and update.as_of > version.as_of
        if is_later and update.revision < version.revision:
            # The site has gone back to an old disk, and will use its revisions again.
            self._forget_graves(copy)
            copy.losses, copy.forgotten, copy.last_buried = {}, 0, 0
            reached, forgotten = FROM_THE_START, update.revision
        self._move_on(copy, update)
        if reached < forgotten:
            copy.arrivals.note(now, reached)
            copy.lose(update.project, forgotten)
            self.stirred_at = self._lost_at[update.project] = now
            copy.unseen = Unseen(forgotten, was.as_of, now)
        if rows or gone:
            first = int.from_bytes(rows[0][REVISION]) if rows else reached + 1
            last = int.from_bytes(next(reversed(copy.rows.values()), b"")[REVISION])
            copy.arrivals.note(now, min(reached, first - 1))
            self.change(copy, rows, gone, copy.revision, digest, update.graves)
            version.changed_at = now
            if rows and first < last:
                copy.sort_from(first)
        return True

    def hold(self, copy: SiteCopy, as_of: float) -> None:
        copy.as_of = as_of
        self.watermarks.note((copy.number,), as_of)
        if copy.number not in self.copies:
            self.copies[copy.number] = copy
            self.held |= 1 << copy.number

    def drop(self, site: int) -> None:
        if copy := self.copies.pop(site, None):
            self.held ^= 1 << site
            self.watermarks.forget(site)
            self.partial.pop(site, None)
            self.change(copy, (), list(copy.rows), copy.revision, 0)
            self._forget_graves(copy)

    def shed_other_parts(self, copy: SiteCopy) -> Iterator[None]:
        """What is left is a copy of this index's part, with the same revision, age and arrivals."""
        part, ids = self.part, list(dict.fromkeys([*copy.rows, *copy.graves]))
        for at in range(0, len(ids), SHED_ROWS_PER_STEP):
            held = filter(None, (self.get(i, True) for i in ids[at : at + SHED_ROWS_PER_STEP]))
            gone = [row[:ID_BYTES] for row in held if part_of_row(row) != part]
            self.change(copy, (), gone, copy.revision, copy.digest_after((), gone))
            for server_id in filter(copy.graves.__contains__, gone):
                self._unbury(copy, server_id)
            yield None
        copy.part = part
        copy.late = {each: late for each, late in copy.late.items() if part_of(each) == part}
        if not copy.late:
            self.partial.pop(copy.number, None)

    def change(
        self,
        copy: SiteCopy,
        rows: tuple[Row, ...],
        gone: list[bytes],
        revision: int,
        digest: int,
        graves: Iterable[Grave] = (),
    ) -> None:
        held, shelve, relics, removed = copy.rows, self.shelves.change, self._relics.by_id, {}
        copy.tally(rows, gone)
        for server_id in gone:
            if old := held.pop(server_id, None):
                removed[server_id] = old
                shelve(server_id, old, None)
        for row in rows:
            old = held.pop(server_id := row[:ID_BYTES], None)
            held[server_id] = row
            project = shelve(server_id, old, row)
            if not old:
                if self.on_new_row:
                    self.on_new_row(project, copy.number)
                if server_id in copy.graves or server_id in relics:
                    self._unbury(copy, server_id)
        for grave in graves:
            is_new = grave.id not in held and grave.id not in copy.graves
            if is_new and (grave.row or grave.id in removed):
                if grave.id in relics:
                    self._unbury(copy, grave.id)
                grave = grave.beside(removed.get(grave.id))
                copy.last_buried = max(copy.last_buried, grave.revision)
                copy.graves[grave.id] = copy.last_buried, grave
                self.graves.change(grave.id, None, grave.row)
                self.grave_bytes += len(grave.row)
        if graves and copy.number not in self._burying:
            self._burying.add(copy.number)
            heappush(self._burials, (-math.inf, copy.number))
        if len(copy.graves) > deletions.MAX_KEPT:
            old_revision = copy.last_buried
            if self._keeps_recent_graves:
                old_revision = copy.arrivals.floor(self._now() - KEEP_GRAVES_S, old_revision)
            self._drop_graves(copy, old_revision, deletions.MAX_KEPT)
        copy.revision, copy.digest = revision, digest
        self.changes += 1

    def trim_graves(self) -> None:
        """While they take too much room, it drops those that arrived first."""
        burials = self._burials
        while self.grave_bytes > MAX_GRAVE_BYTES and burials:
            at, site = heappop(burials)
            if (copy := self.copies.get(site)) and (first_at := _first_buried_at(copy)) <= at:
                # With the next sixteenth of their time, as each site's turn has a cost of its own.
                until = first_at + (self._now() - first_at) / 16 if first_at > -math.inf else at
                until = math.nextafter(until, math.inf)
                first = next(iter(copy.graves.values()))[0]
                self._drop_graves(copy, max(copy.arrivals.floor(until, copy.last_buried), first))
            if copy and copy.graves:
                heappush(burials, (_first_buried_at(copy), site))
            else:
                self._burying.remove(site)

    def _drop_graves(self, copy: SiteCopy, up_to_revision: float, but: int = 0) -> None:
        """They are no longer passed on. Polls can do without them while they are relics."""
        graves, most = (
            copy.graves,
            int(deletions.MAX_KEPT * RELICS_SHARE) * self._keeps_recent_graves,
        )
        while len(graves) > but and (first := next(iter(graves.values())))[0] <= up_to_revision:
            revision, grave = first
            del graves[grave.id]
            self.grave_bytes -= len(grave.row)
            copy.forgotten = max(copy.forgotten, grave.revision)
            heard_at, room = copy.arrivals.time_of(revision), MAX_GRAVE_BYTES * RELIC_BYTES_SHARE
            self.stirred_at = max(self.stirred_at, heard_at)
            for row, lost_at in self._relics.add(grave.row, heard_at, most, int(room)):
                self._lose(self.copies.get(site_of(row), copy), row, lost_at)

    def _lose(self, copy: SiteCopy, row: Row, heard_at: float) -> None:
        revision = int.from_bytes(row[REVISION])
        copy.lose(project := self.graves.change(row[:ID_BYTES], row, None), revision)
        self._lost_at[project] = max(heard_at, self._lost_at.get(project, heard_at))
        if revision > copy.unseen.revision:
            copy.unseen = Unseen(revision, heard_at=max(heard_at, copy.unseen.heard_at))

    def _forget_graves(self, copy: SiteCopy) -> None:
        for server_id in (*copy.graves, *self._relics.ids_at(copy.number)):
            self._unbury(copy, server_id)

    def _unbury(self, copy: SiteCopy, server_id: bytes) -> None:
        if server_id in copy.graves:
            row = copy.graves.pop(server_id)[1].row
            self.grave_bytes -= len(row)
        else:
            row = self._relics.remove(server_id)[0]
        self.graves.change(server_id, row, None)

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


def _first_buried_at(copy: SiteCopy) -> float:
    return copy.arrivals.time_of(next(iter(copy.graves.values()))[0]) if copy.graves else math.inf
