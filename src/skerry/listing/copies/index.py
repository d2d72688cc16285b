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
from itertools import compress

from skerry.listing import deletions
from skerry.listing.copies.shelf import EVERY_PROJECT, Shelves
from skerry.listing.copies.site_copy import Mark, SiteCopy, Unseen, Update, Version
from skerry.listing.deletions import Grave
from skerry.listing.parts import part_of, part_of_row
from skerry.listing.polling.arrivals import FROM_THE_START, Arrivals
from skerry.listing.rows import ID_BYTES, REVISION, Row, project_of, site_of
from skerry.net.topology import IndexPart
from skerry.runtime import Clock

# Of all sites together. At the peak that is the deletions of about 150 s.
MAX_GRAVE_BYTES = 96 << 20
# Past the number that a site itself keeps, which at the busiest is the deletions of 5 s.
KEEP_GRAVES_S = 120.0
SHED_ROWS_PER_STEP = 100

# A site's number, and EVERY_PROJECT or one that is late there.
Key = tuple[int, bytes]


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
        # Each copy's `as_of` again, so that a page need not visit every copy.
        self.watermarks: dict[int, float] = {}
        # The same in two parts, with a time that no recent one is before. See `older_than`.
        self._old: dict[int, float] = {}
        self._recent: dict[int, float] = {}
        self._recent_from = math.inf
        self._is_recent_from_exact = True
        # The copies that have late projects.
        self.partial: dict[int, SiteCopy] = {}
        self.shelves, self.graves = Shelves(), Shelves()
        self.grave_bytes = 0
        # For a poll from any later time, no grave is missing.
        self.stirred_at = -math.inf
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

    def older_than(self, time: float) -> list[int]:
        """It reads every watermark only once the oldest recent one may have got that old."""
        recent = self._recent
        if self._recent_from < time and self._oldest_recent() < time:
            for site in list(compress(recent, map(float(time).__gt__, recent.values()))):
                self._old[site] = recent.pop(site)
            self._is_recent_from_exact = False
        return [site for site, as_of in self._old.items() if as_of < time]

    def oldest_since(self, time: float) -> float:
        """The oldest watermark that is no earlier, or infinity."""
        self.older_than(time)
        return min([self._oldest_recent(), *(at for at in self._old.values() if at >= time)])

    def _oldest_recent(self) -> float:
        if not self._is_recent_from_exact:
            self._recent_from = min(self._recent.values(), default=math.inf)
            self._is_recent_from_exact = True
        return self._recent_from

    def date(self, updates: list[Update]) -> list[Update]:
        """Most are a quiet site's, and only give its copy a later time. Returns the others."""
        others, times, copies = [], dict[int, float](), self.copies
        for new in updates:
            copy = copies.get(new.site)
            if not copy or new.digest != copy.digest or new.graves or new.apart or copy.late:
                others.append(new)
            elif new.forgotten is None or max(new.omitted, new.forgotten) > copy.revision:
                others.append(new)  # It may lack some graves.
            elif new.as_of > copy.as_of:
                copy.revision, copy.hosts = new.revision, new.hosts
                times[new.site] = copy.as_of = new.as_of
        self._note_watermarks(times)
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
            if held and not self.date([update]):
                return Fit.APPLIED
        elif not version.is_behind(update):
            return Fit.OUTDATED
        now = self._now()
        was = self.state_before = copy.oldest_in(update)
        if copy.lacks_graves_for(update, was.revision) or not self.install(copy, update):
            return Fit.GAP
        if held is None:
            self.stirred_at = now
            if update.arrivals:
                copy.arrivals = Arrivals.from_ages(update.arrivals, now)
        version.as_of = update.as_of
        if not update.project:
            copy.hosts = update.hosts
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
            self.drop_graves(copy, math.inf)
            copy.losses, copy.forgotten, copy.last_buried = {}, 0, 0
            reached, forgotten = FROM_THE_START, update.revision
        self._move_on(copy, update)
        if reached < forgotten:
            copy.arrivals.note(now, reached)
            copy.lose(update.project, forgotten)
            self.stirred_at, copy.unseen = now, Unseen(forgotten, was.as_of, now)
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
        self._note_watermark(copy.number, as_of)
        if copy.number not in self.copies:
            self.copies[copy.number] = copy
            self.held |= 1 << copy.number

    def drop(self, site: int) -> None:
        if copy := self.copies.pop(site, None):
            self.held ^= 1 << site
            del self.watermarks[site], (self._old if site in self._old else self._recent)[site]
            self._is_recent_from_exact = False
            self.partial.pop(site, None)
            self.change(copy, (), list(copy.rows), copy.revision, 0)
            self.drop_graves(copy, math.inf)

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
        held, shelve = copy.rows, self.shelves.change
        copy.tally(rows, gone)
        removed = {server_id: held.pop(server_id) for server_id in gone if server_id in held}
        for server_id, row in removed.items():
            shelve(server_id, row, None)
        for row in rows:
            old = held.pop(server_id := row[:ID_BYTES], None)
            held[server_id] = row
            project = shelve(server_id, old, row)
            if not old and self.on_new_row:
                self.on_new_row(project, copy.number)
            if not old and server_id in copy.graves:
                self._unbury(copy, server_id)
        for grave in graves:
            is_new = grave.id not in held and grave.id not in copy.graves
            if is_new and (grave.row or grave.id in removed):
                grave = grave.beside(removed.get(grave.id))
                copy.last_buried = max(copy.last_buried, grave.revision)
                copy.graves[grave.id] = copy.last_buried, grave
                self.graves.change(grave.id, None, grave.row)
                self.grave_bytes += len(grave.row)
        if len(copy.graves) > deletions.MAX_KEPT:
            self.drop_graves(copy, 0)
        copy.revision, copy.digest = revision, digest
        self.changes += 1

    def drop_graves(self, copy: SiteCopy, up_to_revision: float) -> None:
        """And any more than a site keeps, unless they are recent."""
        old = copy.last_buried
        if self._keeps_recent_graves:
            old = copy.arrivals.floor(self._now() - KEEP_GRAVES_S, old)
        while copy.graves:
            revision, grave = next(iter(copy.graves.values()))
            is_surplus = len(copy.graves) > deletions.MAX_KEPT and revision <= old
            if not (is_surplus or revision <= up_to_revision):
                return
            self._unbury(copy, grave.id)
            copy.lose(project_of(grave.row), grave.revision)
            heard_at = copy.arrivals.time_of(revision)
            self.stirred_at = max(self.stirred_at, heard_at)
            if grave.revision > copy.unseen.revision:
                copy.unseen = Unseen(grave.revision, heard_at=max(heard_at, copy.unseen.heard_at))

    def trim_graves(self) -> None:
        """While they take too much room, each call drops the oldest hundredth of their time."""
        if self.grave_bytes > MAX_GRAVE_BYTES:
            copies = [copy for copy in self.copies.values() if copy.graves]
            oldest = min(c.arrivals.time_of(next(iter(c.graves.values()))[0]) for c in copies)
            until = math.nextafter(oldest + (self._now() - oldest) / 100, math.inf)
            for copy in copies:
                self.drop_graves(copy, copy.arrivals.floor(until, copy.last_buried))

    def _note_watermark(self, site: int, as_of: float) -> None:
        if self._recent.get(site) == self._recent_from:
            self._is_recent_from_exact = False
        self.watermarks[site] = self._recent[site] = as_of
        self._old.pop(site, None)
        self._recent_from = min(self._recent_from, as_of)

    def _note_watermarks(self, times: dict[int, float]) -> None:
        if self._recent_from in map(self._recent.get, times):
            self._is_recent_from_exact = False
        self.watermarks |= times
        self._recent |= times
        for site in self._old.keys() & times.keys():
            del self._old[site]
        self._recent_from = min([self._recent_from, *times.values()])

    def _unbury(self, copy: SiteCopy, server_id: bytes) -> None:
        row = copy.graves.pop(server_id)[1].row
        self.graves.change(server_id, row, None)
        self.grave_bytes -= len(row)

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
