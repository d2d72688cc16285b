"""How hash slots pass from one region to another (`directory/moves/`)."""

from skerry.mapper import Record, model
from skerry.models.directory import DirectoryRecord, Name
from skerry.net.slots import Move, slot_among


@model("handover", home="any", key=("id",))
class Handover(DirectoryRecord, kw_only=True, frozen=True):
    """The old home logs that a move has begun, and the heir that it is done. It never changes."""

    id: Name
    origin: int
    """The number of the region that logged it. Unlike other records, it stays in that log."""
    move: Move
    slot_count: int


@model("slot_terms", home="any", key=("id",), is_cached=True)
class SlotTerms(Record, kw_only=True, frozen=True):
    """The term of each slot's latest Handover in this copy. There is at most one such record."""

    id: int = 0
    terms: tuple[int, ...]

    def term_of(self, id_or_name: str) -> int:
        return self.terms[slot_among(len(self.terms), id_or_name)]


@model("slot_closure", home="region", key=("region",), is_cached=True)
class Closure(Record, kw_only=True, frozen=True):
    """This region decides nothing in those moves' slots, until a later one brings them back."""

    region: str
    moves: tuple[Move, ...]
    ordered_at: int = 0
    """The heir's, for the last. Each order thus asks the trustees, who refuse a fenced region."""


@model("inheritance", home="region", key=("region",))
class Inheritance(Record, kw_only=True, frozen=True):
    """The move to this region that is under way."""

    region: str
    epoch: int
    ordered_at: int
    """The revision of the operator's order, which tells it from a later one."""
    term: int
    slots: tuple[int, ...]
    lost: tuple[str, ...] = ()
    """If any, it takes all the slots of these regions, without asking them."""
    given_up: tuple[str, ...] = ()
    """Sites that it does not wait for."""
    is_logged: bool = False
    """The slots are this region's, and open once their Handover is confirmed."""
    obstacle: str = ""
    """What last held it up, for the operator."""
    trusted: tuple[str, ...] = ()
    """Sites whose later changes it takes, though no region's node stands there."""


@model("uncounted_slot", home="region", key=("slot",))
class Uncounted(Record, kw_only=True, frozen=True):
    """It came without its deposits. Every site must be asked, in an epoch after this one."""

    slot: int
    epoch: int | None = None
    """None until every site knows of the move."""


@model("region_fence", home="any", key=("region",))
class Fence(Record, kw_only=True, frozen=True):
    """This group stores nothing more for that region, which was declared lost."""

    region: str
    origin: int
    term: int
