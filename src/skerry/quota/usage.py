"""A project's limits and use, as the API and operators see them. Reading them moves no rights."""

import asyncio

import msgspec
from msgspec.structs import astuple

from skerry.directory import Tokens
from skerry.mapper import Homes, Procedure, Reader
from skerry.models.quota import NOTHING, UNLIMITED, Account, Ledger, Pair
from skerry.models.size import Size
from skerry.quota.atlas import Atlas
from skerry.quota.ledger import read_ledger, uncounted_sites
from skerry.quota.rights import read_rights
from skerry.runtime.errors import SkerryError

SITE_TIMEOUT_S = 1.5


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
    def of(cls, ledger: Ledger, blocked_by: tuple[str, ...] = ()) -> "Limits":
        return cls(_shown(ledger.limit), _shown(ledger.enforced), blocked_by)


class Holding(msgspec.Struct, frozen=True):
    holder: str
    used: Size
    idle: Size
    is_unavailable: bool = False
    """If so, all that it may hold is shown as used, since it may have been."""
    reserve: Size = NOTHING


class Usage(msgspec.Struct, frozen=True):
    limits: Limits
    unassigned: Size
    """What the ledger has not minted; -1 if unlimited."""
    holdings: list[Holding]

    @property
    def used(self) -> Size:
        return sum((holding.used for holding in self.holdings), NOTHING)

    @property
    def unavailable(self) -> list[str]:
        return [holding.holder for holding in self.holdings if holding.is_unavailable]


class Inquiry(msgspec.Struct, frozen=True, array_like=True):
    token: str
    project_id: str


class LedgerView(msgspec.Struct, frozen=True, array_like=True):
    limits: Limits
    out: Size
    unassigned: Size
    reserves: dict[str, Size]
    sites: list[str]
    """Every holder is one of these, or was paid by one."""
    asks_everybody: bool


class SiteView(msgspec.Struct, frozen=True, array_like=True):
    holding: Holding
    peers: list[str]


READ_LEDGER: Procedure[Inquiry, LedgerView] = Procedure("quota.read_ledger", Inquiry, LedgerView)
READ_SITE: Procedure[Inquiry, SiteView] = Procedure("quota.read_site", Inquiry, SiteView)


def ledger_view(reader: Reader, project_id: str) -> LedgerView:
    ledger = read_ledger(reader, project_id)
    is_pending = ledger.enforced != ledger.limit
    limits = Limits.of(ledger, tuple(uncounted_sites(reader, ledger)) if is_pending else ())
    units = zip(astuple(ledger.limit.beyond(ledger.out)), astuple(ledger.limit), strict=True)
    unassigned = Size(*(-1 if limit >= UNLIMITED else left for left, limit in units))
    sites = [account.site for account in reader.query(Account).where(project_id=project_id)]
    sites += [ledger.centre.site, *ledger.reserves]
    is_unsure = ledger.asks_everybody or ledger.incarnation < reader.restored_at
    return LedgerView(limits, ledger.out, unassigned, ledger.reserves, sites, is_unsure)


def site_view(tokens: Tokens, site: str, reader: Reader, inquiry: Inquiry) -> SiteView:
    tokens.check(inquiry.token).require("reader", inquiry.project_id)
    rights = read_rights(reader, inquiry.project_id)
    pairs = reader.query(Pair).where(project_id=inquiry.project_id)
    holding = Holding(site, rights.used, rights.idle, reserve=rights.reserve)
    return SiteView(holding, list(dict.fromkeys(pair.peer for pair in pairs if pair.paid)))


async def survey(homes: Homes, atlas: Atlas, inquiry: Inquiry, ledger: LedgerView) -> Usage:
    """Read the ledger's sites, and whomever they paid."""
    found: dict[str, Holding | None] = {}

    async def read(site: str) -> None:
        try:
            view = await homes.read(site, READ_SITE, inquiry, SITE_TIMEOUT_S)
        except SkerryError:
            return
        found[site] = view.holding
        await read_all(view.peers)

    async def read_all(sites: list[str]) -> None:
        new = [site for site in dict.fromkeys(sites) if site not in found and atlas.is_site(site)]
        found.update(dict.fromkeys(new))
        await asyncio.gather(*map(read, new))

    def unseen() -> Size:
        return ledger.out.beyond(sum((h.used + h.idle for h in found.values() if h), NOTHING))

    await read_all(ledger.sites)
    holders = [site for site, holding in found.items() if holding is None]
    if ledger.asks_everybody or (
        unseen() and (holders or not all(map(atlas.is_site, filter(None, ledger.sites))))
    ):
        # A site that is silent or retired cannot say whom it paid.
        await read_all(atlas.sites())
    holdings, left = [], unseen()
    for site, holding in sorted(found.items()):
        if holding is None and (left or site in holders):
            holding, left = (
                Holding(site, left, NOTHING, True, ledger.reserves.get(site, NOTHING)),
                NOTHING,
            )
        if holding and (holding.used or holding.idle or holding.reserve or holding.is_unavailable):
            holdings.append(holding)
    return Usage(ledger.limits, ledger.unassigned, holdings)


def _shown(limit: Size) -> Size:
    return Size(*(-1 if amount >= UNLIMITED else amount for amount in astuple(limit)))
