"""A project's limits and use, as the API and operators see them. Reading them moves no rights."""

import asyncio
from collections.abc import Iterable

import msgspec
from msgspec.structs import astuple

from skerry.directory import Tokens
from skerry.mapper import Homes, Procedure, Reader
from skerry.models.quota import NOTHING, UNLIMITED, Ledger, Loan, Pool, Rights
from skerry.models.size import Size
from skerry.net.rpc import Method
from skerry.net.topology import group_of
from skerry.quota import rights as held
from skerry.quota.edges import beyond
from skerry.quota.tree import Tree, is_pool, pool_at
from skerry.runtime.errors import SkerryError

SITE_TIMEOUT_S = 1.5
# A pool's sites are read after the pool.
REGION_TIMEOUT_S = 2 * SITE_TIMEOUT_S + 0.5


class Limits(msgspec.Struct, frozen=True):
    """In both sizes, -1 is unlimited."""

    requested: Size
    enforced: Size
    """What no site can spend past."""
    blocked_by: tuple[str, ...] = ()
    """The sites that keep a lowered limit pending."""

    @property
    def is_pending(self) -> bool:
        return self.requested != self.enforced

    @classmethod
    def of(cls, ledger: Ledger) -> "Limits":
        return cls(_shown(ledger.limit), _shown(ledger.enforced), ledger.blocked_by)


class Holding(msgspec.Struct, frozen=True):
    holder: str
    """A site, or "SITE/pool" for the pool of that site's region."""
    used: Size
    idle: Size
    is_unavailable: bool = False
    """If so, all that it may hold is shown as used, since it may have been."""


class Usage(msgspec.Struct, frozen=True):
    limits: Limits
    unassigned: Size
    """What the ledger has handed to nobody; -1 if unlimited."""
    holdings: list[Holding]

    @property
    def used(self) -> Size:
        return sum((holding.used for holding in self.holdings), NOTHING)

    @property
    def unavailable(self) -> list[str]:
        return sorted({group_of(h.holder) for h in self.holdings if h.is_unavailable})


class Inquiry(msgspec.Struct, frozen=True, array_like=True):
    token: str
    project_id: str
    estimates: list[Holding] = []
    """For a survey, the holders in one region."""


class Statement(msgspec.Struct, frozen=True, array_like=True):
    """What one home knows: of itself for certain, and of those that it lent to by estimate."""

    own: list[Holding]
    lent: list[Holding]


READ_LEDGER: Procedure[Inquiry, Usage] = Procedure("quota.ledger", Inquiry, Usage)
READ_LIMITS: Procedure[Inquiry, Limits] = Procedure("quota.limits", Inquiry, Limits)
READ_SITE: Procedure[Inquiry, Statement] = Procedure("quota.site", Inquiry, Statement)
SURVEY: Method[Inquiry, list[Holding]] = Method("quota.survey", Inquiry, list[Holding])


def ledger_usage(reader: Reader, ledger: Ledger) -> Usage:
    free = beyond(ledger.limit, ledger.out)
    units = zip(astuple(free), astuple(ledger.limit), strict=True)
    unassigned = Size(*(-1 if limit >= UNLIMITED else left for left, limit in units))
    return Usage(Limits.of(ledger), unassigned, _estimates(reader, ledger.project_id))


def site_statement(tokens: Tokens, site: str, reader: Reader, inquiry: Inquiry) -> Statement:
    project_id, own = inquiry.project_id, []
    tokens.check(inquiry.token).require("reader", project_id)
    if rights := reader.get(Rights, project_id):
        own.append(Holding(site, rights.used, held.idle(rights, reader.restored_at)))
    if pool := reader.get(Pool, project_id):
        own.append(Holding(pool_at(site), NOTHING, beyond(pool.source.edge.balance, pool.out)))
    return Statement(own, _estimates(reader, project_id))


async def survey_fleet(homes: Homes, tree: Tree, inquiry: Inquiry) -> list[Holding]:
    """Ask each holder through its own region, which is near it and already connected."""
    by_region: dict[str, list[Holding]] = {}
    for estimate in inquiry.estimates:
        by_region.setdefault(tree.region_of(estimate.holder), []).append(estimate)

    async def ask(region: str, estimates: list[Holding]) -> list[Holding]:
        part = Inquiry(inquiry.token, inquiry.project_id, estimates)
        if region != tree.region_of(homes.group):
            try:
                return await homes.rpc.call_group(region, SURVEY, part, REGION_TIMEOUT_S)
            except SkerryError:
                pass
        return await survey_region(homes, tree, part)

    parts = await asyncio.gather(*(ask(*item) for item in by_region.items()))
    holdings = sorted((holding for part in parts for holding in part), key=lambda h: h.holder)
    # A silent pool's rights include what it has lent to sites that answered.
    unseen = beyond(_total(inquiry.estimates), _total(h for h in holdings if not h.is_unavailable))
    for n, holding in enumerate(holdings):
        if holding.is_unavailable:
            used = _total([holding]).at_most(unseen)
            holdings[n], unseen = Holding(holding.holder, used, NOTHING, True), unseen - used
    return holdings


def _total(holdings: Iterable[Holding]) -> Size:
    return sum((holding.used + holding.idle for holding in holdings), NOTHING)


async def survey_region(homes: Homes, tree: Tree, inquiry: Inquiry) -> list[Holding]:
    question = Inquiry(inquiry.token, inquiry.project_id)
    estimates, statements = list(inquiry.estimates), dict[str, Statement | None]()

    async def read(site: str) -> None:
        try:
            statements[site] = await homes.read(site, READ_SITE, question, SITE_TIMEOUT_S)
        except SkerryError:
            statements[site] = None

    async def read_all(holders: Iterable[str]) -> None:
        sites = dict.fromkeys(map(group_of, holders))
        await asyncio.gather(
            *(read(s) for s in sites if s not in statements and not tree.is_retired(s))
        )

    await read_all(estimate.holder for estimate in estimates)
    borrowers: list[str] = []
    for pool in [estimate.holder for estimate in estimates if is_pool(estimate.holder)]:
        hub = statements.get(group_of(pool))
        estimates += hub.lent if hub else []
        borrowers += [loan.holder for loan in hub.lent] if hub else tree.sites_near(pool)
    await read_all(borrowers)

    found = {h.holder: h for site in statements.values() if site for h in site.own}
    for estimate in estimates:
        if statements.get(group_of(estimate.holder), True) is None:
            # A site may have borrowed from both its lenders.
            other = found.get(estimate.holder) or Holding("", NOTHING, NOTHING)
            used, idle = estimate.used + other.used, estimate.idle + other.idle
            found[estimate.holder] = Holding(estimate.holder, used, idle, is_unavailable=True)
    return [holding for holding in found.values() if holding.used or holding.idle]


def _estimates(reader: Reader, project_id: str) -> list[Holding]:
    estimates = []
    for loan in reader.query(Loan).where(project_id=project_id):
        if balance := loan.edge.balance:
            estimates.append(Holding(loan.holder, balance, NOTHING))
    return estimates


def _shown(limit: Size) -> Size:
    return Size(*(-1 if amount >= UNLIMITED else amount for amount in astuple(limit)))
