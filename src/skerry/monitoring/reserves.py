"""Setting and reading a project's reserves, for an admin at a site or for an operator."""

import asyncio
from contextlib import suppress
from functools import partial

from msgspec import Struct
from msgspec.structs import astuple

from skerry.compute.attachments.pins.wishes import wish_of
from skerry.compute.kept_room.keeper import KEPT_ROOM, RoomAsk
from skerry.compute.launching.demands import promised
from skerry.directory import project_region
from skerry.directory.catalog import is_flavor_for
from skerry.directory.editor import Editor
from skerry.mapper import Homes, replace
from skerry.models.directory import Flavor
from skerry.models.kept_room import MAX_FLAVORS, MAX_PLACES, KeptRoom, RoomWanted
from skerry.models.quota import NOTHING
from skerry.models.servers import ServerFlavor
from skerry.models.size import Size
from skerry.monitoring.quota_survey import survey
from skerry.quota.atlas import Atlas
from skerry.quota.region import SET_RESERVE, ReserveChange, check_reserve
from skerry.quota.usage import SITE_TIMEOUT_S, Holding, Inquirer, LedgerView, watch
from skerry.runtime.errors import (
    OTHER_VERSION,
    Conflict,
    Invalid,
    NotFound,
    OutcomeUnknown,
    SkerryError,
    Unavailable,
)

UNITS = ("instances", "cores", "ram")


class Reserve(Struct, frozen=True):
    site: str
    size: Size
    # These two are None if the site did not answer.
    used: Size | None = None
    is_held: bool | None = None
    # By flavor, the servers for which the site keeps room. Only the site says.
    room: dict[str, int] | None = None

    @classmethod
    def at(cls, holding: Holding, size: Size, kept: KeptRoom) -> "Reserve":
        is_held = holding.reserve == size and holding.held.covers(size) and not kept.lacking
        room = {flavor.id: count for flavor, count in kept.wanted}
        return cls(holding.holder, size, holding.used, is_held, room)


class Reserves:
    """Of one project. A token of None stands for an operator's certificate."""

    def __init__(self, homes: Homes, atlas: Atlas, token: str | None, project_id: str) -> None:
        self._homes, self._atlas, self._project_id = homes, atlas, project_id
        self._inquirer = Inquirer(homes, atlas, token, project_id)
        self._token = token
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
                holding, kept = await self._read(site)
                if holding.reserve:
                    return Reserve.at(holding, holding.reserve, kept)
            raise

    async def delete(self, site: str) -> None:
        ledger = await self._ledger_with(site)
        await self._write(site, NOTHING)
        await self._inquirer.await_copy(ledger.limits)

    async def set(self, site: str, size: Size, room: dict[str, int] | None = None) -> Reserve:
        """Return once the site holds that much, and keeps it, with room for those flavors."""
        check_reserve(size)
        self._require_site(site)
        ledger = await self._inquirer.ledger(is_shown=False)
        wanted = await self._checked_room(site, size, room) if room else ()
        if not ledger.reserves.get(site, NOTHING).covers(size):
            await self._check_quota(ledger, site, size)
        await self._write(site, size, wanted)
        await self._inquirer.await_copy(ledger.limits)
        readings = 0

        async def read() -> Reserve:
            nonlocal readings
            (holding, kept), readings = await self._read(site), readings + 1
            # The notice may have met a change of leader, or come before a new project's record.
            if holding.reserve != size and readings > 1:
                await self._write(site, None)
            found = Reserve.at(holding, size, kept)
            return found if kept.wanted == wanted else replace(found, is_held=False)

        found = await watch(self._homes.runtime.clock, read, lambda found: bool(found.is_held))
        if found is None or not found.is_held:
            what = "the quota, or of its hosts' room," if wanted else "the quota"
            cause = f"the rest of {what} is in use or out of reach" if found else "it is silent"
            raise OutcomeUnknown(
                f"The reserve is recorded, but {site} does not hold it yet, as {cause}. It takes "
                "effect by itself once that changes.",
                sites=[site],
            )
        return found

    async def _checked_room(self, site: str, size: Size, room: dict[str, int]) -> RoomWanted:
        """A launch may slip in after this. The reserve then waits for a delete."""
        if len(room) > MAX_FLAVORS or min(room.values()) < 1 or sum(room.values()) > MAX_PLACES:
            raise Invalid(
                f"A reserve keeps room for 1 to {MAX_PLACES} servers, of at most {MAX_FLAVORS} "
                "flavors. Nothing was changed."
            )
        flavors = await asyncio.gather(*map(self._flavor, sorted(room)))
        wanted = tuple((flavor, room[flavor.id]) for flavor in flavors)
        needed = sum((flavor.size * count for flavor, count in wanted), NOTHING)
        if not size.covers(needed):
            raise Invalid(
                f"That room is for {needed.instances} instances, {needed.cores} cores and "
                f"{needed.ram_mb} MB, which is more than the reserve. Nothing was changed."
            )
        ask = RoomAsk(self._token, self._project_id, wanted)
        if lacking := (await self._homes.read(site, KEPT_ROOM, ask, SITE_TIMEOUT_S)).lacking:
            raise Conflict(
                f"The hosts of {site} have no room for {lacking} of those servers. Nothing was "
                "changed."
            )
        return wanted

    async def _flavor(self, flavor_id: str) -> ServerFlavor:
        flavor, _ = await Editor(self._homes).fetch(Flavor, (flavor_id,))
        if flavor is None or flavor.deleted or not is_flavor_for(self._project_id, flavor):
            raise Invalid(f"The project has no flavor with the id {flavor_id[:255]!r}.")
        if wish_of(kept := promised(flavor)):
            raise Invalid(f"Flavor {flavor_id} has pins, which a reserve cannot keep.")
        return kept

    async def _read(self, site: str) -> tuple[Holding, KeptRoom]:
        view, kept = await asyncio.gather(self._inquirer.site(site), self._kept_at(site))
        return view.holding, kept

    async def _kept_at(self, site: str) -> KeptRoom:
        ask = RoomAsk(self._token, self._project_id)
        try:
            return await self._homes.read(site, KEPT_ROOM, ask, SITE_TIMEOUT_S)
        except Unavailable as error:
            if OTHER_VERSION in error.message:
                return KeptRoom(project_id=self._project_id)
            raise

    async def _check_quota(self, ledger: LedgerView, site: str, size: Size) -> None:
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
        if (ledger := await self._inquirer.ledger()).reserves.get(site):
            return ledger
        raise NotFound(f"Project {self._project_id} has no reserve at {site}.")

    async def _at(self, site: str, size: Size) -> Reserve:
        with suppress(SkerryError):
            holding, kept = await self._read(site)
            return Reserve.at(holding, size, kept)
        return Reserve(site, size)

    async def _write(self, site: str, size: Size | None, room: RoomWanted = ()) -> None:
        await self._homes.write(self._inquirer.region, SET_RESERVE, self._change(site, size, room))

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
