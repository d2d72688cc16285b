"""/fleet/v1/sites: how near each site is, and where a flavor fits."""

from typing import Annotated

from msgspec import Meta

from skerry.api.compute.fields import Fields, Key, Milliseconds, query
from skerry.api.compute.server_view import age_headers
from skerry.api.messages import Request, Response, json_response
from skerry.api.services import Services
from skerry.mapper.ages import BOUND_MS, Freshness


class _Query(Fields):
    flavor: Key | None = None
    near: Key | None = None
    within_ms: Milliseconds | None = None
    limit: Annotated[int, Meta(ge=1, le=2**31 - 1)] | None = None


async def list_sites(services: Services, request: Request) -> Response:
    asked = query(request, _Query)
    origin = asked.near or services.homes.site
    rows = await services.compute.sites_near(
        request.caller, origin, asked.within_ms, asked.limit, asked.flavor
    )
    silent = tuple(row.name for row in rows if asked.flavor and row.fits is None)
    freshness = Freshness(max((row.age_ms or 0 for row in rows), default=0), BOUND_MS, silent)
    return json_response({"sites": rows}, 200, age_headers(freshness))
