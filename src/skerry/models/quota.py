"""Who holds a project's quota rights: its ledger, which mints and burns them, and the sites."""

from enum import IntEnum

import msgspec

from skerry.mapper import Record, model
from skerry.models.size import Size

NOTHING = Size()
# Unlimited is a limit that no fleet can reach, so the protocol has no case for it.
UNLIMITED = 2**48
DEFAULT_LIMIT = Size(instances=1_000, cores=4_000, ram_mb=16_384_000)


class Keeps(IntEnum):
    """Which idle rights a site may keep. It burns the rest, as the project is over its limit."""

    NOTHING = 0
    RESERVE = 1
    ALL = 2


class Era(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The time between two recounts of a project's rights. A payment is good only in its era."""

    number: int = 0
    keeps: Keeps = Keeps.ALL
    retired: tuple[str, ...] = ()
    """Every site that was retired when it began. One that still runs must never enter it.

    A site may pass it on with later ones too, as it keeps one list for all of its projects.
    """


@model("retired_sites", home="site", key=("id",))
class RetiredSites(Record, kw_only=True, frozen=True):
    """Those of every era that the site has entered. There is one such record."""

    id: int = 0
    names: tuple[str, ...] = ()


@model("kept_payments", home="site", key=("id",))
class KeptPayments(Record, kw_only=True, frozen=True):
    """A hub of one was restored from its parent's log, which has every right that it gave away.

    So each server in that log is still covered, though the hub's idle rights await a recount.
    """

    id: int = 0
    former_restore: int
    restored_at: int = 0
    """The epochs before and after. The first leader fills in the second."""


class Appointment(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The project's centre: the site that places its spare rights. The higher stamp is newer."""

    stamp: int = 0
    site: str = ""
    is_pooled: bool = False
    """The spare rights rest in a pool for each region, and the centre only levels those."""


@model("rights", home="site", key=("project_id",), is_cached=True)
class Rights(Record, kw_only=True, frozen=True):
    project_id: str
    used: Size = NOTHING
    minted: Size = NOTHING
    burnt: Size = NOTHING
    """These two only rise: all that has come from the ledger, and all that has gone back."""
    traded: Size = NOTHING
    """What other sites have paid it, less what it has paid them. It may be negative."""
    inherited: Size = NOTHING
    """The part of `used` that it holds no rights for, as it came from a restore."""
    reserve: Size = NOTHING
    """It pays nothing that would leave it less than this, its use included."""
    era: Era = Era()
    traded_before: Size = NOTHING
    """`traded`, as it entered this era."""
    declared: Size | None = None
    """`inherited`, as it first told the ledger in this era."""
    incarnation: int = 0
    """The store's latest restore. A restored site is a new holder with an old name."""
    heard: int = 0
    """The stamp of the ledger's latest notice."""
    centre: Appointment = Appointment()
    has_seen_project: bool = True
    demand: float = 0.0
    launched_at_ms: int = 0
    """Nothing reads these three. They keep the places of the later fields in stored rows."""
    spared: Size = NOTHING
    spared_in: int = 0
    """What it need not burn in that era: any amount of the units that are within their limits."""
    kept_before: Keeps = Keeps.ALL
    """As the project's region was restored. It binds until the ledger has counted again."""
    was_covered: bool = False
    """Since the site's restore, the project has been within its limit with all this use counted.
    Or that restore cannot have uncovered any of it: see `KeptPayments`."""

    @property
    def keeps(self) -> Keeps:
        return min(self.era.keeps, self.kept_before)

    @property
    def idle(self) -> Size:
        return (self.minted - self.burnt + self.traded + self.inherited).beyond(self.used)

    @property
    def is_in_debt(self) -> bool:
        """It has spent more than it holds, which only a bug can cause."""
        return not (self.minted + self.traded + self.inherited).covers(self.burnt + self.used)

    @property
    def awaits_ledger(self) -> bool:
        """To count what it inherited, or to fill its reserve."""
        return bool(self.inherited or (self.reserve and not self.idle.covers(self.idle_reserve)))

    @property
    def idle_reserve(self) -> Size:
        """What the reserve needs beyond the site's use."""
        needed = self.reserve.beyond(self.used)
        return needed if self.keeps else needed.at_most(self.spared_now)

    @property
    def spared_now(self) -> Size:
        return self.spared if self.spared_in == self.era.number else NOTHING


@model("reserve_holder", home="site", key=("project_id",))
class ReserveHolder(Record, kw_only=True, frozen=True):
    """A project that has a reserve here, or had one before a restore. It decides no right."""

    project_id: str


@model("rights_pair", home="site", key=("project_id", "era", "peer"))
class Pair(Record, kw_only=True, frozen=True):
    """What has passed between this site and one incarnation of another. Both totals only rise."""

    project_id: str
    era: int
    peer: str
    incarnation: int = 0
    paid: Size = NOTHING
    received: Size = NOTHING


@model("ledger", home="region", key=("project_id",), indexes=[("is_counting",)])
class Ledger(Record, kw_only=True, frozen=True):
    project_id: str
    limit: Size = DEFAULT_LIMIT
    enforced: Size = DEFAULT_LIMIT
    """What no site can spend past. Above `limit` while a lowering is pending."""
    out: Size = NOTHING
    """No less than all that sites hold or have on its way to them."""
    era: Era = Era()
    is_counting: bool | None = None
    """True until this era's recount ends, and otherwise None, which keeps it out of the index."""
    asks_everybody: bool = False
    """Somebody has forgotten whom it paid, so the next recount must hear from every site."""
    counted_era: int = 0
    """The latest era whose recount has ended."""
    incarnation: int = 0
    """The store's latest restore, once a recount has made `out` true again."""
    centre: Appointment = Appointment()
    reserves: dict[str, Size] = {}  # noqa: RUF012
    taken_back_at: int = 0
    """When it last came from the trustees: that restore, or any era that it had begun since."""
    awaits_record: bool = False
    """Since then, it has yet to take its limit and reserves from the project's record."""
    stamp_lead: int = 0
    """Added to this store's revisions, so that its notices follow those of its former homes."""
    former_holders: tuple[str, ...] = ()
    """Sites that recounts found to have been paid, or wrote off. They may have had servers."""


@model("ledger_account", home="region", key=("project_id", "site"))
class Account(Record, kw_only=True, frozen=True):
    """The ledger's copy of a site's totals."""

    project_id: str
    site: str
    incarnation: int = 0
    minted: Size = NOTHING
    burnt: Size = NOTHING
    counted_era: int = 0
    traded: Size = NOTHING
    """As the site entered `counted_era`, with its inherited use."""
    traded_lately: Size | None = None
    """The same, as it last stated it. It is kept only for a site with a reserve."""

    @property
    def balance(self) -> Size:
        return self.minted - self.burnt + self.traded

    @property
    def held_lately(self) -> Size | None:
        lately = self.traded_lately
        return None if lately is None else self.minted - self.burnt + lately
