"""A project's use of its quota, also while sites or its ledger are out of reach.

A holder that answers gives its exact use. For any other, the listing's last known rows stand in,
with their age, and the answer names the site. With no such rows the use is unknown.
Without the ledger, the directory gives the limit, and the answer names the ledger's sites.
"""

from typing import Any, NamedTuple

from msgspec.structs import astuple, replace

from skerry.api.compute.ages import aged_response, sites_housing, wants_every_site
from skerry.api.messages import Request, Response
from skerry.api.services import Services
from skerry.mapper.ages import EXACT, Age, Freshness, some_of
from skerry.models.directory import Project
from skerry.models.quota import NOTHING, UNLIMITED
from skerry.models.size import Size
from skerry.monitoring.quota_survey import Usage, survey
from skerry.quota.usage import Holding, Inquirer, Limits, shown
from skerry.runtime.errors import Unavailable


class KnownUse(NamedTuple):
    usage: Usage
    freshness: Freshness
    # Why the ledger could not be read, if it could not.
    fault: str | None = None
    # Why the use is unknown, if it is. The holdings are then only those of the sites that answered.
    doubt: str | None = None
    # At a cut site that has only a total for the other sites, which no holding then includes.
    elsewhere: Size = NOTHING
    elsewhere_age_ms: int = 0

    @property
    def used(self) -> Size:
        """Rights may have come here since that total, and would then be seen twice."""
        used, ceiling = self.usage.used, _ceiling(self.usage.limits)
        return (used + self.elsewhere).at_most(ceiling.at_least(used).at_least(self.elsewhere))


async def known_use(
    services: Services, request: Request, project_id: str, is_thorough: bool
) -> KnownUse:
    """If thorough, it looks at every site for idle rights that a silent one may have paid."""
    inquirer = services.quota.inquirer(request.caller, project_id)
    found = await _count(services, request, project_id, inquirer, is_thorough)
    if found.fault is None:
        return found
    # The limit may have changed there, however fresh the listing is.
    named = {*found.freshness.unavailable_sites, *sites_housing(services, inquirer.region)}
    freshness = replace(found.freshness, unavailable_sites=tuple(sorted(named)))
    return found._replace(freshness=freshness)


async def _count(
    services: Services, request: Request, project_id: str, inquirer: Inquirer, is_thorough: bool
) -> KnownUse:
    fault = None
    try:
        usage = await survey(inquirer, await inquirer.ledger(), is_thorough)
        if not usage.unavailable:
            return KnownUse(_fitted(usage), EXACT)
    except Unavailable as error:
        if wants_every_site(request) or not (limits := last_known_limits(services, project_id)):
            raise
        here = (await inquirer.site(services.homes.site)).holding
        usage, fault = Usage(limits, NOTHING, [here]), error.message
    if usage.unavailable and wants_every_site(request):
        raise Unavailable(
            f"The project's use cannot be counted without {some_of(usage.unavailable)}. Leave out "
            "complete=true to get the last known use."
        )
    exact = {holding.holder for holding in usage.holdings if not holding.is_unavailable}
    try:
        known, freshness = await services.listing.last_known_use(request.caller, project_id, exact)
    except Unavailable as error:
        if fault and (total := await services.listing.last_known_total(request.caller, project_id)):
            elsewhere, age_ms, freshness = total
            return KnownUse(usage, freshness, fault, None, elsewhere, age_ms)
        cause = fault or f"{some_of(usage.unavailable)} did not answer."
        silent = usage.unavailable or {*inquirer.atlas.sites()} - {services.homes.site}
        doubt = f"The project's use cannot be counted. {cause} {error}"
        return KnownUse(usage, Freshness(0, unavailable_sites=tuple(sorted(silent))), fault, doubt)
    listed = {s: Holding(s, used, NOTHING, age_ms=age_ms) for s, (used, age_ms) in known.items()}
    return _filled_in(usage, listed, freshness, fault is None)._replace(fault=fault)


def last_known_limits(services: Services, project_id: str) -> Limits | None:
    project = services.tokens.copy.local.get(Project, project_id)
    limit = None if project is None or project.limit is None else shown(project.limit)
    return None if limit is None else Limits(limit, limit)


def use_response(
    services: Services, request: Request, body: dict[str, Any], found: KnownUse
) -> Response:
    ages = [h.age_ms or 0 for h in found.usage.holdings if h.is_unavailable]
    oldest = Age(max([found.elsewhere_age_ms, *ages]), found.freshness.dated_at)
    headers = {"Skerry-Last-Known-Age-Ms": oldest} if oldest.ms else {}
    return aged_response(services, request, body, found.freshness, headers)


def _filled_in(
    usage: Usage, listed: dict[str, Holding], freshness: Freshness, has_ledger: bool
) -> KnownUse:
    holdings = {holding.holder: holding for holding in usage.holdings}
    exact = {site for site, holding in holdings.items() if not holding.is_unavailable}
    unavailable = {*usage.unavailable, *freshness.unavailable_sites} - exact
    # Rows of different ages may show one right twice, at its old site and at its new one.
    room, unaccounted = _ceiling(usage.limits).beyond(usage.used), usage.unaccounted
    is_within = has_ledger and _ceiling(usage.limits).covers(usage.used + unaccounted)
    for site in sorted(listed.keys() - exact, key=lambda site: (listed[site].age_ms, site)):
        used = listed[site].used.at_most(room) if is_within else listed[site].used
        room, unaccounted = room.beyond(used), unaccounted.beyond(used)
        reserve = holdings[site].reserve if site in holdings else NOTHING
        holdings[site] = replace(
            listed[site], used=used, is_unavailable=site in unavailable, reserve=reserve
        )
    ordered = [holding for _, holding in sorted(holdings.items())]
    return KnownUse(
        _fitted(replace(usage, holdings=ordered, unaccounted=unaccounted)),
        replace(freshness, unavailable_sites=tuple(sorted(unavailable))),
    )


def _fitted(usage: Usage) -> Usage:
    """Holders answer at different moments, so rights that moved meanwhile may be seen twice."""
    room = _ceiling(usage.limits).beyond(usage.used)

    def take(size: Size) -> Size:
        nonlocal room
        size = size.at_most(room)
        room -= size.at_least(NOTHING)
        return size

    unassigned = take(usage.unassigned)
    holdings = [replace(holding, idle=take(holding.idle)) for holding in usage.holdings]
    return Usage(usage.limits, unassigned, holdings, take(usage.unaccounted))


def _ceiling(limits: Limits) -> Size:
    return Size(*(UNLIMITED if limit < 0 else limit for limit in astuple(limits.enforced)))
