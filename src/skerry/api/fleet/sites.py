"""/fleet/v1: how near each site is, where a flavor fits, and which sites are a project's."""

from typing import Annotated

from msgspec import Meta
from msgspec.structs import asdict

from skerry.api.compute.ages import aged_response
from skerry.api.compute.fields import Fields, Key, Milliseconds, query
from skerry.api.messages import Request, Response, json_response
from skerry.api.services import Services
from skerry.compute.site.admin_calls import known_site
from skerry.mapper import replace
from skerry.mapper.ages import Age, Freshness, read_since
from skerry.models.directory import MAX_PROJECT_SITES, Project


class _Query(Fields):
    flavor: Key | None = None
    near: Key | None = None
    within_ms: Milliseconds | None = None
    limit: Annotated[int, Meta(ge=1, le=2**31 - 1)] | None = None


class _Sites(Fields):
    sites: Annotated[tuple[Key, ...], Meta(max_length=MAX_PROJECT_SITES)]


class _Put(Fields):
    project_sites: _Sites


async def show_project_sites(services: Services, request: Request) -> Response:
    request.caller.require("reader", project_id := request.params["project_id"])
    project = await services.identity.accounts.get(Project, project_id)
    return json_response({"project_sites": {"sites": project.sites}})


async def set_project_sites(services: Services, request: Request) -> Response:
    homes, named = services.homes, request.json(_Put).project_sites.sites
    await services.tokens.copy.learn_of_sites(*named)
    sites = tuple(known_site(homes, name) for name in dict.fromkeys(named))
    await services.identity.accounts.update(
        request.caller, Project, request.params["project_id"], lambda old: replace(old, sites=sites)
    )
    return json_response({"project_sites": {"sites": sites}})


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
