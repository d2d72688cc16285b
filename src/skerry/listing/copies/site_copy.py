"""One site's rows at some revision, and the updates that lead from one such copy to a later."""

import math
from collections.abc import Container, Iterable
from dataclasses import dataclass
from functools import reduce
from itertools import starmap
from operator import xor
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from skerry.listing.copies.shelf import EVERY_PROJECT
from skerry.listing.deletions import Grave
from skerry.listing.parts import part_of, part_of_row
from skerry.listing.polling.arrivals import FROM_THE_START, Arrivals, SentArrivals
from skerry.listing.rows import ID_BYTES, Row, key_of, project_of
from skerry.models.servers import Shape
from skerry.native import SiteRows
from skerry.net.topology import IndexPart

# Two routes from one site can give watermarks this far out of step with their revisions.
ROUTE_SKEW_S = 2.0
MAX_LATE_PROJECTS = 32
# How many projects' lost graves are told apart.
MAX_LOSSES = 1024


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
    # Always empty. It keeps the places of the others, in saved files and on the wire.
    gone: bytes = b""
    # There are no other rows in the projects that it covers.
    is_whole: bool = False
    # It covers one project, or else all but those set apart, of which its sender has these states.
    project: bytes = EVERY_PROJECT
    apart: dict[bytes, Mark] = {}
    # The revisions of the latest deletion that its sender no longer knows (None in a file of 0.4.0,
    # which knew none), and of the latest that it knows and leaves out.
    forgotten: int | None = None
    omitted: int = 0
    graves: tuple[Grave, ...] = ()
    # With a whole copy from an index node.
    arrivals: SentArrivals | None = None
    # Only on the wire: each row is its body alone, as the rest follows from that.
    is_bare: bool = False
    # As in a SiteSummary.
    hosts: dict[str, str] | None = None
    # It is of this part of the site's projects, as if the site had no others.
    part: IndexPart = None
    # What was free, a few seconds before, on the host with the most free cores.
    room: Shape | None = None

    def gone_ids(self) -> tuple[bytes, ...]:
        return tuple({grave.id: None for grave in self.graves})

    def as_watermark(self) -> "Update":
        omitted = max([self.omitted, *(grave.revision for grave in self.graves)])
        return replace(self, rows=(), graves=(), omitted=omitted)

    def size_bytes(self) -> int:
        return sum(map(len, self.rows)) + sum(ID_BYTES + len(grave.row) for grave in self.graves)

    def covers(self, row: Row) -> bool:
        project = project_of(row)
        return project == self.project if self.project else project not in self.apart

    def covered(self, rows: Iterable[Row]) -> tuple[Row, ...]:
        return tuple(filter(self.covers, rows) if self.project or self.apart else rows)


class Quiet(msgspec.Struct, array_like=True, gc=False):
    """The watermarks of sites that have not changed since they were last pushed, in columns."""

    as_of: float
    sites: tuple[int, ...]
    revisions: tuple[int, ...]
    digests: tuple[int, ...]


class Unseen(NamedTuple):
    """Lost graves that came late, or never. Their site reached that revision between the times."""

    revision: int = 0
    after: float = -math.inf
    heard_at: float = -math.inf


@dataclass(slots=True)
class Late:
    """How far a copy has got with a project that travels by itself."""

    revision: int
    as_of: float
    changed_at: float


class SiteCopy(SiteRows):
    __slots__ = ("arrivals", "forgotten", "hosts", "late", "losses", "part", "room", "unseen")

    def __init__(self, _number: int, part: IndexPart = None) -> None:
        self.part = part
        # The latest revision of which a grave may be missing: of any project, and of each.
        self.forgotten = 0
        self.losses: dict[bytes, int] = {}
        self.arrivals, self.unseen = Arrivals(), Unseen()
        self.hosts: dict[str, str] | None = None
        self.room: Shape | None = None
        self.late: dict[bytes, Late] = {}

    def rows(self) -> list[Row]:
        return self.rows_after(FROM_THE_START)

    def oldest(self, but: Container[bytes] = ()) -> Mark:
        """What holds for every project."""
        if not self.late:
            return Mark(self.revision, self.as_of)
        versions: list[Version] = [
            self,
            *(late for project, late in self.late.items() if project not in but),
        ]
        return Mark(min(v.revision for v in versions), min(v.as_of for v in versions))

    def of_project(self, project: bytes) -> Mark:
        late = self.late.get(project, self)
        return Mark(late.revision, late.as_of) if project else self.oldest()

    def oldest_in(self, update: Update) -> Mark:
        return self.of_project(update.project) if update.project else self.oldest(update.apart)

    def watermark(self, project: bytes = EVERY_PROJECT, apart: Iterable[bytes] = ()) -> Update:
        version = self.late.get(project, self)
        update = Update(self.number, version.revision, 0, version.as_of, project=project)
        update.forgotten, update.omitted = self.forgotten, self.last_buried
        update.hosts, update.room, update.part = self.hosts, self.room, self.part
        if not project:
            for each in list(dict.fromkeys([*self.late, *apart]))[:MAX_LATE_PROJECTS]:
                version = self.late.get(each, self)
                update.apart[each] = Mark(version.revision, version.as_of)
        update.digest = self.digest_for(update)
        return update

    def since(
        self, revision: int, project: bytes = EVERY_PROJECT, apart: Iterable[bytes] = ()
    ) -> Update:
        """What changed after a revision, as far as the graves reach."""
        update = self.watermark(project, apart)
        update.rows = update.covered(self.rows_after(revision))
        self._add_graves(update, revision)
        return update

    def whole(self, project: bytes = EVERY_PROJECT) -> Update:
        update = self.watermark(project)
        if not project:
            oldest = self.oldest()
            update.revision, update.as_of = oldest.revision, oldest.as_of
            update.digest, update.apart = self.digest, {}
        update.rows, update.is_whole = update.covered(self.rows()), True
        self._add_graves(update, FROM_THE_START)
        return update

    def narrowed(self, update: Update, part: IndexPart) -> Update:
        """One that this copy has just made, for a holder of that part."""
        if part is None or self.part is not None:
            return update
        update.part = part
        update.rows = tuple(row for row in update.rows if part_of_row(row) == part)
        update.graves = tuple(g for g in update.graves if part_of_row(self.buried(g)) == part)
        update.apart = {each: mark for each, mark in update.apart.items() if part_of(each) == part}
        update.digest = self.digest_for(update)
        return update

    def buried(self, grave: Grave) -> Row:
        """The row of one that this copy has just given."""
        return self.get(grave.id, True) or b""

    def _add_graves(self, update: Update, floor: int) -> None:
        graves, update.omitted = self.graves_after(floor)
        update.graves = tuple(starmap(Grave, graves))
        if update.project or update.apart:
            update.graves = tuple(g for g in update.graves if update.covers(self.buried(g)))

    def lacks_graves_for(self, update: Update, reached: int) -> bool:
        for grave in update.graves:
            if not (grave.row or self.get(grave.id, True)):
                return True
        return reached < update.omitted

    def lose(self, project: bytes, revision: int) -> None:
        """Graves of that project may be missing, up to that revision."""
        losses = self.losses
        losses[project] = max(losses.pop(project, 0), revision)
        self.forgotten = max(self.forgotten, revision)
        if len(losses) > MAX_LOSSES:
            self.lose(EVERY_PROJECT, losses.pop(next(filter(None, losses))))

    def difference(self, update: Update) -> tuple[tuple[Row, ...], tuple[bytes, ...]]:
        """The rows to put, and the ids of those to remove."""
        rows, gone = update.covered(update.rows), update.gone_ids()
        if update.is_whole and self.count:
            kept, held = {row[:ID_BYTES] for row in rows}, (r[:ID_BYTES] for r in self.rows())
            rows = tuple(row for row in rows if self.get(row) != row)
            gone = tuple(each for each in dict.fromkeys([*held, *gone]) if each not in kept)
        if update.project or update.apart:
            gone = tuple(g for g in gone if not (row := self.get(g)) or update.covers(row))
        return rows, gone

    def digest_for(self, update: Update) -> int:
        """Of the rows that it covers, and of which projects it sets apart."""
        if update.project:
            return self._digest_of(update.project)
        digest, part = self.digest, update.part
        if part is not None and part != self.part:
            digest = reduce(
                xor, (s.digest for p, s in self.shares.items() if part_of(p) == part), 0
            )
        for project in update.apart:
            digest ^= self._digest_of(project) ^ key_of(project)
        return digest

    def _digest_of(self, project: bytes) -> int:
        return share.digest if (share := self.shares.get(project)) else 0


Version = SiteCopy | Late


def is_behind(held: Version, other: Update | Mark) -> bool:
    # A state read after this one last changed is the later one whatever its revision, which is how
    # a restored site wins. The skew keeps a cut peer from bringing the old history back.
    return other.as_of > held.changed_at or (
        other.revision > held.revision and other.as_of > held.as_of - ROUTE_SKEW_S
    )
