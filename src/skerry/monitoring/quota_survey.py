"""Finding every holder of a project's rights, and what each uses. It moves no rights."""

import asyncio
from contextlib import suppress

import msgspec

from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.quota.usage import Holding, Inquirer, LedgerView, Limits
from skerry.runtime.errors import SkerryError


class Usage(msgspec.Struct, frozen=True):
    limits: Limits
    unassigned: Size
    """What the ledger has not minted; -1 if unlimited."""
    holdings: list[Holding]
    unaccounted: Size = NOTHING
    """Minted, and in none of the holdings: on its way, or at a silent site and perhaps in use."""

    @property
    def used(self) -> Size:
        return sum((holding.used for holding in self.holdings), NOTHING)

    @property
    def unavailable(self) -> list[str]:
        return [holding.holder for holding in self.holdings if holding.is_unavailable]


async def survey(inquirer: Inquirer, ledger: LedgerView, is_thorough: bool = True) -> Usage:
    """Read the ledger's sites, and whomever they paid.

    A silent site cannot say whom it paid. Only a thorough survey then asks every site.
    """
    atlas, found = inquirer.atlas, dict[str, Holding | None]()

    async def read(site: str) -> None:
        with suppress(SkerryError):
            view = await inquirer.site(site)
            found[site] = None if view.holding.is_unavailable else view.holding
            await read_all(view.peers)

    async def read_all(sites: list[str]) -> None:
        new = [s for s in dict.fromkeys(sites) if s not in found and atlas.is_site(s)]
        found.update(dict.fromkeys(new))
        await asyncio.gather(*map(read, new))

    def unseen() -> Size:
        return ledger.out.beyond(sum((h.held for h in found.values() if h), NOTHING))

    await read_all(ledger.sites)
    silent = [site for site, holding in found.items() if holding is None]
    has_gaps = (is_thorough and silent) or any(map(atlas.is_retired, ledger.sites))
    if ledger.asks_everybody or (has_gaps and unseen()):
        await read_all(atlas.sites())
    holdings, left = [], unseen()
    for site, holding in sorted(found.items()):
        if holding is None and (left or site in silent):
            reserve = ledger.reserves.get(site, NOTHING)
            holdings.append(Holding(site, NOTHING, NOTHING, True, reserve, age_ms=None))
        elif holding and (holding.held or holding.reserve):
            holdings.append(holding)
    return Usage(ledger.limits, ledger.unassigned, holdings, left)
