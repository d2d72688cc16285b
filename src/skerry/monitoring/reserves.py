"""Setting and reading a project's reserves, for an admin at a site or for an operator."""

import asyncio
from contextlib import suppress
from functools import partial

from msgspec import Struct
from msgspec.structs import astuple

from skerry.directory import project_region
from skerry.directory.unconfirmed import showing
from skerry.mapper import Homes
from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.monitoring.quota_survey import survey
from skerry.quota.atlas import Atlas
from skerry.quota.region import SET_RESERVE, ReserveChange, check_reserve
from skerry.quota.usage import Holding, Inquirer, LedgerView, watch
from skerry.runtime.errors import Conflict, NotFound, OutcomeUnknown, SkerryError, Unavailable

UNITS = ("instances", "cores", "ram")


class Reserve(Struct, frozen=True):
    site: str
    size: Size
    # These two are None if the site did not answer.
    used: Size | None = None
    is_held: bool | None = None

    @classmethod
    def at(cls, holding: Holding, size: Size) -> "Reserve":
        is_held = holding.reserve == size and holding.held.covers(size)
        return cls(holding.holder, size, holding.used, is_held)


class Reserves:
    """Of one project. A token of None stands for an operator's certificate."""

    def __init__(self, homes: Homes, atlas: Atlas, token: str | None, project_id: str) -> None:
        self._homes, self._atlas, self._project_id = homes, atlas, project_id
        self._inquirer = Inquirer(homes, atlas, token, project_id)
        self._change = partial(ReserveChange, token, project_id)

    async def all(self) -> list[Reserve]:
        reserves = sorted((await self._inquirer.ledger()).reserves.items())
        live = [(site, size) for site, size in reserves if self._atlas.is_site(site)]
        return await asyncio.gather(*(self._at(site, size) for site, size in live))

    async def get(self, site: str) -> Reserve:
        """Without the ledger, a site that has a reserve speaks for it."""
        try:
            return await self._at(site, (await self._ledger_with(site)).reserves[site])
        except Unavailable:
            with suppress(SkerryError):
                if (holding := (await self._inquirer.site(site)).holding).reserve:
                    return Reserve.at(holding, holding.reserve)
            raise

    async def delete(self, site: str) -> None:
        ledger = await self._ledger_with(site)
        await self._write(site, NOTHING)
        await self._inquirer.await_copy(ledger.limits)

    async def set(self, site: str, size: Size) -> Reserve:
        """Return once the site holds that much, and keeps it."""
        check_reserve(size)
        self._require_site(site)
        ledger = await self._inquirer.ledger()
        if not ledger.reserves.get(site, NOTHING).covers(size):
            await self._check_room(ledger, site, size)
        await self._write(site, size)
        await self._inquirer.await_copy(ledger.limits)
        readings = 0

        async def read() -> Reserve:
            nonlocal readings
            holding, readings = (await self._inquirer.site(site)).holding, readings + 1
            # The notice may have met a change of leader, or come before a new project's record.
            if holding.reserve != size and readings > 1:
                await self._write(site, None)
            return Reserve.at(holding, size)

        found = await watch(self._homes.runtime.clock, read, lambda found: bool(found.is_held))
        if found is None or not found.is_held:
            cause = "the rest of the quota is in use or out of reach" if found else "it is silent"
            raise OutcomeUnknown(
                f"The reserve is recorded, but {site} does not hold it yet, as {cause}. It takes "
                "effect by itself once that changes.",
                sites=[site],
            )
        return found

    async def _check_room(self, ledger: LedgerView, site: str, size: Size) -> None:
        """A launch may slip in after this. The reserve then waits for a delete."""
        _, usage = await asyncio.gather(self._require_answer(site), survey(self._inquirer, ledger))
        taken = {name: kept for name, kept in ledger.reserves.items() if self._atlas.is_site(name)}
        for holding in usage.holdings:
            taken[holding.holder] = holding.used.at_least(taken.get(holding.holder, NOTHING))
        elsewhere = sum((part for name, part in taken.items() if name != site), NOTHING)
        if short := _shortfall(size, elsewhere, ledger.limits.requested):
            raise Conflict(
                f"The quota has no room for that reserve at {site}, as other sites use or reserve "
                f"the rest. {short}. Nothing was changed. Ask for less, or raise the limit."
            )
        silent = sum((taken[name] for name in usage.unavailable), NOTHING)
        at_worst = elsewhere + usage.unaccounted.beyond(silent)
        if usage.unavailable and _shortfall(size, at_worst, ledger.limits.requested):
            raise Unavailable(
                f"That reserve needs rights that are held by {', '.join(usage.unavailable)}, which "
                "did not answer. Nothing was changed. Try again later, or raise the limit."
            )

    async def _require_answer(self, site: str) -> None:
        try:
            await self._inquirer.site(site)
        except Unavailable:
            raise Unavailable(
                f"{site} did not answer, so it cannot take a reserve. Nothing was changed."
            ) from None

    async def _ledger_with(self, site: str) -> LedgerView:
        self._require_site(site)
        with showing():  # To a caller who repeats a deletion, 404 says that it has succeeded.
            if (ledger := await self._inquirer.ledger()).reserves.get(site):
                return ledger
        raise NotFound(f"Project {self._project_id} has no reserve at {site}.")

    async def _at(self, site: str, size: Size) -> Reserve:
        with suppress(SkerryError):
            return Reserve.at((await self._inquirer.site(site)).holding, size)
        return Reserve(site, size)

    async def _write(self, site: str, size: Size | None) -> None:
        await self._homes.write(self._inquirer.region, SET_RESERVE, self._change(site, size))

    def _require_site(self, site: str) -> None:
        if not self._atlas.is_site(site):
            raise NotFound(f"There is no site {site[:100]!r}.")


def atlas_of(homes: Homes) -> Atlas:
    return Atlas(homes.topology, partial(project_region, homes.topology))


def _shortfall(size: Size, elsewhere: Size, limit: Size) -> str:
    return "; ".join(
        f"For {unit}, {wanted} were asked for, but only {max(0, most - gone)} of {most} are free"
        for unit, wanted, gone, most in zip(
            UNITS, *map(astuple, (size, elsewhere, limit)), strict=True
        )
        if most >= 0 and wanted > max(0, most - gone)
    )
