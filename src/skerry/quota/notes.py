"""The two messages of the escrow protocol.

Each carries its sender's totals and is sent only after they are committed, so a note may be lost,
repeated or overtaken without making or losing a right.
"""

from collections.abc import Iterator

import msgspec
from msgspec.structs import astuple

from skerry.models.quota import NOTHING, UNLIMITED, Band, Edge
from skerry.models.size import Size

MAX_COUNT = 2**20
MAX_WAITING = 2048
# Leaves room to add, within MessagePack's 64 bits.
_LARGEST = Size(2**62, 2**62, 2**62)


class Want(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A waiting launch: between `least` and `most` times `unit`."""

    ticket: int
    unit: Size
    least: int = 1
    most: int = 1
    copies: int = 1
    """On the wire, a run of like launches with consecutive tickets is one want."""

    @property
    def size(self) -> Size:
        return self.unit * self.most

    def count_within(self, rights: Size) -> int:
        units = zip(astuple(rights), astuple(self.unit), strict=True)
        return min([self.most, *(held // each for held, each in units if each > 0)])


class Verdict(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Why a want is not met in full.

    With a `count`, that many were granted. Without, it is refused: because the `silent` sites did
    not answer, or, if there are none, because only `free` of `limit` is left in the whole fleet.
    """

    ticket: int
    count: int
    silent: tuple[str, ...]
    free: Size
    limit: Size


class _Note(msgspec.Struct, frozen=True, array_like=True, gc=False):
    project_id: str
    sender: str
    receiver: str
    edge: Edge


class Report(_Note, frozen=True, tag=0):
    """From a holder to its lender. It replaces every earlier report."""

    idle: Size = NOTHING
    owed: Size = NOTHING
    """Use that no rights cover, as after a restore. The lender must cover it."""
    wants: tuple[Want, ...] = ()
    demand: float = 0.0
    is_drifting: bool = False
    """Its idle rights have left their band, so it asks for a top-up, a trim or a new band."""
    is_unsure: bool = False
    """The holder was restored, and needs the lender's totals before it can do anything."""
    answers: int = 0
    """The stamp of a recall, after which the holder gave back all that was idle."""
    silent: tuple[str, ...] = ()
    """The sites that kept a pool from answering in full."""
    expects: Size = NOTHING
    """Launches keep coming, and will probably want this much more. A hint."""
    repaid: dict[str, Size] = {}
    """With a site's answer: all that it has returned, by lender."""
    borrowers: dict[str, tuple[Size, Size]] = {}
    """With a pool's answer: what each site in its debt has returned to it, and to the ledger."""

    def each_want(self) -> Iterator[Want]:
        for run in self.wants:
            for ticket in range(run.ticket, run.ticket + run.copies):
                yield Want(ticket, run.unit, run.least, run.most)


class Notice(_Note, frozen=True, tag=1):
    """From a lender to a holder."""

    band: Band = Band()
    share: Size | None = None
    """For a pool: what each of its sites should hold ahead of any need."""
    is_trim: bool = False
    """Give back what is idle beyond the band's target."""
    is_recall: bool = False
    """Give back all that is idle, and say so."""
    is_draining: bool = False
    is_short: bool = False
    """The pool cannot meet every want."""
    is_awaited: bool = False
    """It answers a want."""
    verdicts: tuple[Verdict, ...] = ()
    closed: tuple[str, ...] = ()
    """Pools at retired sites. What they lent is void, and is owed to the ledger instead."""


Note = Report | Notice


def is_urgent(note: Note) -> bool:
    """Whether a launch or an operator may be waiting for it."""
    if isinstance(note, Report):
        return bool(note.wants or note.answers or note.is_unsure or note.owed)
    return note.is_recall or note.is_short or note.is_awaited


def is_plain_ask(note: Note) -> bool:
    """Whether it asks for rights, and has no other news for the lender than its totals."""
    if not isinstance(note, Report):
        return False
    return bool(note.wants) and not (note.answers or note.is_unsure or note.is_drifting)


def is_replaceable(note: Note) -> bool:
    """Whether a later note on its edge says all that this one does."""
    if isinstance(note, Report):
        return not (note.answers or note.is_drifting)
    return not (note.verdicts or note.is_short or note.is_trim or note.share)


def is_well_formed(note: Note) -> bool:
    edge = note.edge
    sizes = [edge.returned, edge.balance]
    if isinstance(note, Notice):
        sizes += [*astuple(note.band), note.share or NOTHING]
    else:
        sizes += [note.idle, note.owed, note.expects, *(want.unit for want in note.wants)]
        if not 0 <= note.demand <= UNLIMITED:
            return False
        if sum(abs(want.copies) for want in note.wants) > MAX_WAITING:
            return False
        if not all(0 <= want.ticket <= _LARGEST.cores for want in note.wants):
            return False
        if not all(0 < want.least <= want.most <= MAX_COUNT for want in note.wants):
            return False
    is_in_range = all(size.covers(NOTHING) and _LARGEST.covers(size) for size in sizes)
    return is_in_range and 0 <= edge.stamp <= _LARGEST.cores
