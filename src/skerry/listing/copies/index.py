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

from msgspec.structs import astuple

from skerry.listing import deletions
from skerry.listing.copies import shelf
from skerry.listing.copies.relics import Relics
from skerry.listing.copies.shelf import EVERY_PROJECT
from skerry.listing.copies.site_copy import (
    Late,
    Mark,
    Quiet,
    SiteCopy,
    Unseen,
    Update,
    Version,
    is_behind,
)
from skerry.listing.deletions import Grave
from skerry.listing.parts import part_of, part_of_row
from skerry.listing.polling.arrivals import FROM_THE_START, Arrivals
from skerry.listing.rows import REVISION, Row, site_of
from skerry.native import RowTable, Shelf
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
Shelves = dict[bytes, Shelf]
# Called with the shelves of the living or the deleted, and a row before and after a change there.
Watcher = Callable[[Shelves, Row | None, Row | None], None]


class Fit(Enum):
    APPLIED = auto()
    OUTDATED = auto()
    GAP = auto()


class Index(RowTable):
    copies: dict[int, SiteCopy]
    blanks = deletions.BLANKS

    def __init__(self, clock: Clock, is_mirror: bool = False) -> None:
        """A site's mirror keeps no more graves than the site, and its polls go by revisions."""
        self.part: IndexPart = None
        self.block_rows = shelf.MAX_BLOCK_ROWS
        # Bit n is set if there is a copy of site n.
        self.held = 0
        # The copies that have late projects.
        self.partial: dict[int, SiteCopy] = {}
        self._relics, self._watchers = Relics(), dict[bytes, list[Watcher]]()
        # A heap of the sites that have graves, each by no later than when its first one arrived.
        self._burials: list[tuple[float, int]] = []
        self._burying: set[int] = set()
        # For a poll from any later time, no grave is missing.
        self.stirred_at = -math.inf
        # The same for one project's polls, or with EVERY_PROJECT for those of any.
        self._lost_at: dict[bytes, float] = {}
        # With a project that had no row at that site.
        self.on_newcomer: Callable[[bytes, int], None] = lambda _project, _site: None
        # Of the copy that is being changed.
        self.state_before: tuple[int, float] = 0, -math.inf
        self._now, self._is_mirror = clock.monotonic, is_mirror

    def __len__(self) -> int:
        return sum(copy.count for copy in self.copies.values())

    def get(self, server_id: bytes, with_deleted: bool = False) -> Row | None:
        copy = self.copies.get(site_of(server_id))
        return copy.get(server_id, with_deleted) if copy else None

    def as_of(self, site: int) -> float:
        return copy.as_of if (copy := self.copies.get(site)) else -math.inf

    @property
    def watermarks(self) -> dict[int, float]:
        return {site: copy.as_of for site, copy in self.copies.items()}

    def rank_of(self, row: Row) -> float:
        """What a poll goes by, besides its stamp: by when it had arrived, or its revision."""
        if self._is_mirror:
            return int.from_bytes(row[REVISION])
        copy = self.copies.get(site_of(row))
        return copy.arrivals.time_of(int.from_bytes(row[REVISION])) if copy else math.inf

    def watch(self, project: bytes, watcher: Watcher) -> None:
        self._watchers.setdefault(project, []).append(watcher)
        self.watched[project] = None

    def unwatch(self, project: bytes, watcher: Watcher) -> None:
        self._watchers[project].remove(watcher)
        if not self._watchers[project]:
            del self._watchers[project], self.watched[project]

    def _tell(self, shelves: Shelves, project: bytes, old: Row | None, new: Row | None) -> None:
        for watcher in (*self._watchers.get(project, ()), *self._watchers.get(EVERY_PROJECT, ())):
            watcher(shelves, old, new)

    def _welcome(self, project: bytes, copy: SiteCopy) -> None:
        self.on_newcomer(project, copy.number)

    def version(self, site: int, project: bytes) -> Version | None:
        """Of a site's copy, or of one of its projects if that is late."""
        copy = self.copies.get(site)
        return copy.late.get(project) if copy and project else copy

    def is_behind(self, key: Key, other: Update | Mark) -> bool:
        held = self.version(*key)
        return is_behind(held, other) if held else key[1] == EVERY_PROJECT

    def lost_at(self, project: bytes) -> float:
        """For a poll of that project from any later time, no grave is missing."""
        times = (self._lost_at.get(each, -math.inf) for each in (project, EVERY_PROJECT))
        return max(times) if project else self.stirred_at

    def date(self, quiet: Quiet) -> list[Update]:
        """Gives those copies a later time. Returns a watermark for each that differs."""
        as_of, sites, revisions, digests = astuple(quiet)
        places: Iterable[int] = range(len(sites))
        if not self.partial or self.partial.keys().isdisjoint(sites):
            places = self._date_same(sites, revisions, digests, as_of)
        updates = []
        for site, revision, digest in ((sites[at], revisions[at], digests[at]) for at in places):
            update = Update(site, revision, digest, as_of, forgotten=0, omitted=revision)
            if held := self.copies.get(site):
                update.hosts, update.room = held.hosts, held.room
            update.part = self.part
            updates.append(update)
        return self.advance(updates) if updates else updates

    def advance(self, updates: list[Update]) -> list[Update]:
        """Applies the usual ones, which go on from their copy's state. Returns the others."""
        others, copies, now = [], self.copies, self._now()
        for new in updates:
            copy, rows, graves = copies.get(new.site), new.rows, new.graves
            if not copy or new.apart or new.project or copy.late or new.part != self.part:
                others.append(new)
                continue
            revision = copy.revision
            if new.forgotten is None or new.omitted > revision or new.forgotten > revision:
                others.append(new)  # It may lack some graves.
            elif new.digest == copy.digest and not graves:
                if new.as_of > copy.as_of:
                    copy.revision, copy.hosts, copy.room = new.revision, new.hosts, new.room
                    self._set_date(copy, new.as_of)
            elif (
                new.revision > revision
                and new.as_of > copy.as_of
                and not new.is_whole
                and (not rows or int.from_bytes(rows[0][REVISION]) > revision)
                and new.digest == copy.digest_after(rows, gone := new.gone_ids() if graves else ())
                and not (graves and copy.lacks_graves_for(new, revision))
            ):
                self.state_before = revision, copy.as_of
                copy.arrivals.note(now, revision)
                self.change(copy, rows, gone, graves, now)
                copy.revision, copy.hosts, copy.room = new.revision, new.hosts, new.room
                copy.changed_at = now
                self._set_date(copy, new.as_of)
            else:
                others.append(new)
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
        elif not is_behind(version, update):
            return Fit.OUTDATED
        now = self._now()
        self.state_before = astuple(was := copy.oldest_in(update))
        told = Arrivals.from_ages(update.arrivals, now) if update.arrivals and not held else None
        if copy.lacks_graves_for(update, was.revision) or not self.install(copy, update, told):
            return Fit.GAP
        if held is None:
            self.stirred_at = self._lost_at[EVERY_PROJECT] = now
            copy.arrivals = told or copy.arrivals
        version.as_of = update.as_of
        if not update.project:
            copy.hosts, copy.room = update.hosts, update.room
        self.hold(copy, copy.as_of)
        return Fit.APPLIED

    def install(self, copy: SiteCopy, update: Update, told: Arrivals | None = None) -> bool:
        """Change the copy's rows, unless they would then not have the update's digest.

        They count as arriving now, unless a peer has `told` when they reached it.
        """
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
            self._unbury(copy)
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
            copy.arrivals.note(now, min(reached, first - 1))
            self.change(copy, rows, gone, update.graves, told.time_of if told else now)
            version.changed_at = now
        return True

    def hold(self, copy: SiteCopy, as_of: float) -> None:
        self._set_date(copy, as_of)
        if copy.number not in self.copies:
            self.copies[copy.number] = copy
            self.held |= 1 << copy.number

    def drop(self, site: int) -> None:
        if copy := self.copies.pop(site, None):
            self.held ^= 1 << site
            self._set_date(copy, math.nan)
            self.partial.pop(site, None)
            self.change(copy, (), tuple(copy.rows()))
            self._unbury(copy)

    def shed_other_parts(self, copy: SiteCopy) -> Iterator[None]:
        """What is left is a copy of this index's part, with the same revision, age and arrivals."""
        part = self.part
        ids = [*copy.rows(), *(grave[0] for grave in copy.graves_after(FROM_THE_START)[0])]
        for at in range(0, len(ids), SHED_ROWS_PER_STEP):
            held = filter(None, (copy.get(i, True) for i in ids[at : at + SHED_ROWS_PER_STEP]))
            self.change(copy, (), gone := tuple(row for row in held if part_of_row(row) != part))
            for row in gone:
                self._unbury(copy, row)
            yield None
        copy.part = part
        copy.late = {each: late for each, late in copy.late.items() if part_of(each) == part}
        if not copy.late:
            self.partial.pop(copy.number, None)

    def change(
        self,
        copy: SiteCopy,
        rows: tuple[Row, ...],
        gone: tuple[bytes, ...],
        graves: Iterable[Grave] = (),
        arrived: float | Callable[[int], float] = math.inf,
    ) -> None:
        """`arrived` is a time, or gives one for a revision."""
        buried = tuple(map(astuple, graves))
        self._change(copy, rows, gone, buried, float if self._is_mirror else arrived)
        if buried and copy.number not in self._burying:
            self._burying.add(copy.number)
            heappush(self._burials, (-math.inf, copy.number))
        if copy.grave_count > deletions.MAX_KEPT:
            old_revision = copy.last_buried
            if not self._is_mirror:
                old_revision = copy.arrivals.floor(self._now() - KEEP_GRAVES_S, old_revision)
            self._drop_graves(copy, old_revision, deletions.MAX_KEPT)

    def trim_graves(self) -> None:
        """While they take too much room, it drops those that arrived first."""
        burials = self._burials
        while self.grave_bytes > MAX_GRAVE_BYTES and burials:
            at, site = heappop(burials)
            if (copy := self.copies.get(site)) and (first_at := _first_buried_at(copy)) <= at:
                # With the next sixteenth of their time, as each site's turn has a cost of its own.
                until = first_at + (self._now() - first_at) / 16 if first_at > -math.inf else at
                until = math.nextafter(until, math.inf)
                last = max(copy.arrivals.floor(until, copy.last_buried), copy.first_buried)
                self._drop_graves(copy, last)
            if copy and copy.grave_count:
                heappush(burials, (_first_buried_at(copy), site))
            else:
                self._burying.remove(site)

    def _drop_graves(self, copy: SiteCopy, up_to_revision: int, but: int = 0) -> None:
        """They are no longer passed on. Polls can do without them while they are relics."""
        most = 0 if self._is_mirror else int(deletions.MAX_KEPT * RELICS_SHARE)
        for row, revision, highest in self._release_graves(copy, up_to_revision, but):
            copy.forgotten, heard_at = max(copy.forgotten, revision), copy.arrivals.time_of(highest)
            self.stirred_at = max(self.stirred_at, heard_at)
            for relic in self._relics.add(row, heard_at, most, MAX_GRAVE_BYTES * RELIC_BYTES_SHARE):
                self._lose(self.copies.get(site_of(relic[1]), copy), *relic)

    def _lose(self, copy: SiteCopy, project: bytes, row: Row, heard_at: float) -> None:
        """Unless a restore or a retirement has taken that relic already."""
        if self._unbury(copy, row):
            copy.lose(project, revision := int.from_bytes(row[REVISION]))
            self._lost_at[project] = max(heard_at, self._lost_at.get(project, heard_at))
            if revision > copy.unseen.revision:
                copy.unseen = Unseen(revision, -math.inf, max(heard_at, copy.unseen.heard_at))

    def _move_on(self, copy: SiteCopy, update: Update) -> None:
        """The projects that the update sets apart stay as old as they were."""
        if update.project:
            copy.late[update.project].revision = update.revision
            return
        if update.apart or copy.late:
            was = copy.revision, copy.as_of, copy.changed_at
            copy.late = {each: copy.late.get(each) or Late(*was) for each in update.apart}
            self.partial[copy.number] = copy
            if not copy.late:
                del self.partial[copy.number]
        copy.revision = update.revision


def _first_buried_at(copy: SiteCopy) -> float:
    return copy.arrivals.time_of(copy.first_buried) if copy.grave_count else math.inf
