"""Who holds a project's quota rights: its ledger, a pool in each region, and the sites."""

import msgspec

from skerry.mapper import Record, model
from skerry.models.size import Size

NOTHING = Size()
# Unlimited is a limit that no fleet can reach, so the protocol has no case for it.
UNLIMITED = 2**48
DEFAULT_LIMIT = Size(instances=1_000, cores=4_000, ram_mb=16_384_000)


class Edge(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What has passed between a lender and a holder, as one of the two knows it.

    The lender raises `granted` and the holder raises `returned`. No field ever falls.
    """

    granted: Size = NOTHING
    returned: Size = NOTHING
    stamp: int = 0
    """Of this end's latest note. Never below the store's revision, so it outruns a backup."""
    heard: int = 0
    """The other end's latest stamp."""
    echoed: int = 0
    """This end's latest stamp that the other end has heard."""

    @property
    def balance(self) -> Size:
        return self.granted - self.returned


class Band(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """How many idle rights a holder should have."""

    alarm: Size = NOTHING
    """Below this it says so at once."""
    low: Size = NOTHING
    """Below this it says so if that lasts, and is topped up."""
    target: Size = NOTHING
    """What a top-up gives it, and a trim leaves it."""


class Source(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A holder's end of an edge, and what the lender last asked of it."""

    edge: Edge = Edge()
    band: Band = Band()
    is_draining: bool = False
    """The project is over its limit, so whatever is freed goes back."""
    pinned: Size = NOTHING
    """At a site, on the edge from a pool: the use that counted against it at the last notice."""


@model("quota_rights", home="site", key=("project_id",))
class Rights(Record, kw_only=True, frozen=True):
    project_id: str
    used: Size = NOTHING
    sources: dict[str, Source] = {}  # noqa: RUF012
    told_idle: Size = NOTHING
    told_demand: float = 0.0
    """These two are what the ledger believes."""
    launches: float = 0.0
    """A fading count of launches, as of `launched_at_ms`. It only steers the policy."""
    launched_at_ms: int = 0
    released_at_ms: int = 0


@model("quota_pool", home="site", key=("project_id",))
class Pool(Record, kw_only=True, frozen=True):
    project_id: str
    source: Source = Source()
    out: Size = NOTHING
    """The sum of its loans' balances."""
    dealt: Size = NOTHING
    """The part of `out` that is the sites' standing shares."""
    told_idle: Size = NOTHING
    counted_at: int = 0
    """The latest restore after which every possible holder has stated its totals."""


@model("quota_ledger", home="region", key=("project_id",), indexes=[("pending",)])
class Ledger(Record, kw_only=True, frozen=True):
    project_id: str
    limit: Size = DEFAULT_LIMIT
    enforced: Size = DEFAULT_LIMIT
    """What no site can spend past. Above `limit` while a lowering is pending."""
    pending: bool | None = None
    """True while the two differ, and otherwise None, which keeps the row out of the index."""
    blocked_by: tuple[str, ...] = ()
    epoch: int = 0
    """Rises whenever answers to earlier recalls stop proving that the limit holds."""
    out: Size = NOTHING
    counted_at: int = 0
    is_draining: bool = False
    share: Size = NOTHING
    """What every site is given ahead of any need."""


@model("quota_loan", home="any", key=("project_id", "holder"))
class Loan(Record, kw_only=True, frozen=True):
    """A lender's end of an edge. A site's store has its pool's loans, a region's its ledgers'."""

    project_id: str
    holder: str
    edge: Edge = Edge()
    idle: Size = NOTHING
    """An estimate: the holder's last word, plus what it was granted since."""
    demand: float = 0.0
    band: Band = Band()
    is_draining: bool = False


@model("quota_restore", home="region", key=("restored_at",))
class NoticedRestore(Record, kw_only=True, frozen=True):
    """Every project that existed at this restore has a ledger row, so one without is new."""

    restored_at: int
