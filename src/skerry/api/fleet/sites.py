"""/fleet/v1/sites: how near each site is, and where a flavor fits."""

from typing import Annotated

from msgspec import Meta
from msgspec.structs import asdict

from skerry.api.compute.ages import aged_response
from skerry.api.compute.fields import Fields, Key, Milliseconds, query
from skerry.api.messages import Request, Response
from skerry.api.services import Services
from skerry.mapper.ages import Age, Freshness, read_since


class _Query(Fields):
    flavor: Key | None = None
    near: Key | None = None
    within_ms: Milliseconds | None = None
    limit: Annotated[int, Meta(ge=1, le=2**31 - 1)] | None = None


async def list_sites(services: Services, request: Request) -> Response:
    asked = query(request, _Query)
    origin, began_at = asked.near or services.homes.site, services.homes.runtime.clock.monotonic()
    rows = await services.compute.sites_near(
        request.caller, origin, asked.within_ms, asked.limit, asked.flavor
    )
    silent = tuple(row.name for row in rows if asked.flavor and row.fits is None)
    is_any_heard = any(row.fits is not None for row in rows)
    freshness = (
        read_since(began_at, silent) if is_any_heard else Freshness(0, unavailable_sites=silent)
    )
    age = Age(freshness.age_ms, began_at)
    sites = [asdict(row) | {"age_ms": None if row.fits is None else age} for row in rows]
    return aged_response(services, request, {"sites": sites}, freshness, is_about_sites=True)
