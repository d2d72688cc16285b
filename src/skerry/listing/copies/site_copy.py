"""One site's rows at some revision, and the updates that lead from one such copy to a later."""

import math
from collections import OrderedDict
from collections.abc import Container, Iterable
from itertools import takewhile
from operator import itemgetter
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from skerry.listing.copies.shelf import EVERY_PROJECT
from skerry.listing.deletions import Grave
from skerry.listing.parts import part_of, part_of_row
from skerry.listing.polling.arrivals import FROM_THE_START, Arrivals, SentArrivals
from skerry.listing.rows import (
    ID_BYTES,
    LABEL_MARK,
    PROJECT_AT,
    REVISION,
    TAG,
    Row,
    digest_of,
    key_of,
    project_of,
)
from skerry.models.servers import Shape
from skerry.net.topology import INDEX_PARTS, IndexPart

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

    def gone_ids(self) -> list[bytes]:
        return list(dict.fromkeys(grave.id for grave in self.graves))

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
    sites: list[int]
    revisions: list[int]
    digests: list[int]


class Unseen(NamedTuple):
    """Lost graves that came late, or never. Their site reached that revision between the times."""

    revision: int = 0
    after: float = -math.inf
    heard_at: float = -math.inf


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
    __slots__ = (
        *("_digests", "_part_digests", "arrivals", "digest", "forgotten", "graves", "hosts"),
        *("last_buried", "late", "losses", "number", "part", "room", "rows", "unseen"),
    )

    def __init__(self, number: int, part: IndexPart = None) -> None:
        super().__init__()
        self.number, self.part = number, part
        # By id, in order of revision.
        self.rows: dict[bytes, Row] = {}
        # In the order in which they came, each with the highest revision that had come by then.
        self.graves: OrderedDict[bytes, tuple[int, Grave]] = OrderedDict()
        self.last_buried = 0
        # The latest revision of which a grave may be missing: of any project, and of each.
        self.forgotten = 0
        self.losses: dict[bytes, int] = {}
        self.arrivals, self.unseen = Arrivals(), Unseen()
        self.hosts: dict[str, str] | None = None
        self.room: Shape | None = None
        self.digest = 0
        self.late: dict[bytes, Version] = {}
        # Of the projects that have lately been set apart.
        self._digests: dict[bytes, int] = {}
        # Of a whole copy's parts, once one has been asked for.
        self._part_digests: list[int] = []

    def oldest(self, but: Container[bytes] = ()) -> Mark:
        """What holds for every project."""
        if not self.late:
            return Mark(self.revision, self.as_of)
        versions = [self, *(late for project, late in self.late.items() if project not in but)]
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
        update.rows, update.is_whole = update.covered(self.rows.values()), True
        self._add_graves(update, FROM_THE_START)
        return update

    def narrowed(self, update: Update, part: IndexPart) -> Update:
        """One that this copy has just made, for a holder of that part."""
        if part is None or self.part is not None:
            return update
        update.part, buried = part, self.graves
        update.rows = tuple(row for row in update.rows if part_of_row(row) == part)
        update.graves = tuple(g for g in update.graves if part_of_row(buried[g.id][1].row) == part)
        update.apart = {each: mark for each, mark in update.apart.items() if part_of(each) == part}
        update.digest = self.digest_for(update)
        return update

    def _digest_of_part(self, part: int) -> int:
        if not self._part_digests:
            self._part_digests = [0] * INDEX_PARTS
            self._tally_parts(self.rows.values())
        return self._part_digests[part]

    def _tally_parts(self, rows: Iterable[Row]) -> None:
        for row in rows:
            self._part_digests[part_of_row(row)] ^= int.from_bytes(row[TAG])

    def rows_after(self, revision: int) -> tuple[Row, ...]:
        return tuple(self._rows_after(revision.to_bytes(8)))[::-1]

    def _rows_after(self, floor: bytes) -> Iterable[Row]:
        return takewhile(lambda row: row[REVISION] > floor, reversed(self.rows.values()))

    def _add_graves(self, update: Update, floor: int) -> None:
        graves, is_partial, update.omitted = [], update.project or update.apart, 0
        for highest, grave in reversed(self.graves.values()):
            if highest <= floor:
                update.omitted = highest
                break
            if not is_partial or update.covers(grave.row):
                graves.append(grave.for_holder_of(floor))
        update.graves = tuple(reversed(graves))

    def lacks_graves_for(self, update: Update, reached: int) -> bool:
        return reached < update.omitted or not all(
            grave.row or grave.id in self.rows or grave.id in self.graves for grave in update.graves
        )

    def lose(self, project: bytes, revision: int) -> None:
        """Graves of that project may be missing, up to that revision."""
        losses = self.losses
        losses[project] = max(losses.pop(project, 0), revision)
        self.forgotten = max(self.forgotten, revision)
        if len(losses) > MAX_LOSSES:
            self.lose(EVERY_PROJECT, losses.pop(next(filter(None, losses))))

    def difference(self, update: Update) -> tuple[tuple[Row, ...], list[bytes]]:
        """The rows to put, and the ids of those to remove."""
        held, rows, gone = self.rows, update.covered(update.rows), update.gone_ids()
        if update.is_whole:
            kept = {row[:ID_BYTES] for row in rows}
            rows = tuple(row for row in rows if held.get(row[:ID_BYTES]) != row)
            gone = [each for each in dict.fromkeys([*held, *gone]) if each not in kept]
        if update.project or update.apart:
            gone = [each for each in gone if each not in held or update.covers(held[each])]
        return rows, gone

    def digest_for(self, update: Update) -> int:
        """Of the rows that it covers, and of which projects it sets apart."""
        if update.project:
            return self._digest_of(update.project)
        part = update.part
        digest = self.digest if part is None or part == self.part else self._digest_of_part(part)
        for project in update.apart:
            digest ^= self._digest_of(project) ^ key_of(project)
        return digest

    def _digest_of(self, project: bytes) -> int:
        if project not in self._digests:
            if len(self._digests) > 2 * MAX_LATE_PROJECTS:
                self._digests.clear()
            prefix = project + bytes([LABEL_MARK])
            own = (row for row in self.rows.values() if row.startswith(prefix, PROJECT_AT))
            self._digests[project] = digest_of(own)
        return self._digests[project]

    def tally(self, rows: tuple[Row, ...], gone: list[bytes]) -> None:
        """Bring the projects' digests in step with a change that is about to be made."""
        if (digests := self._digests) or self._part_digests:
            olds = map(self.rows.get, [*(row[:ID_BYTES] for row in rows), *gone])
            changed = *rows, *filter(None, olds)
            self._tally_parts(changed if self._part_digests else ())
            for row in changed if digests else ():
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
