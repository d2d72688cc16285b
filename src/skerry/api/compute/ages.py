"""Answers that are worked out from servers at many sites, and give their age as a listing does."""

import re
from collections.abc import Callable
from operator import methodcaller
from typing import Any

import msgspec

from skerry.api.compute.fields import switch
from skerry.api.messages import Request, Response
from skerry.api.services import Services
from skerry.api.shown_names import SILENT_REGIONS as SILENT_REGIONS
from skerry.directory import basis
from skerry.listing import Showing
from skerry.mapper.ages import BOUND_MS, Age, Freshness, PastBound, some_of
from skerry.mapper.fleet import FleetReader
from skerry.runtime.errors import Unavailable

# A first guess at how long a small reply takes to render.
RENDER_S = 0.0009
_AGE_IN_A_BODY = re.compile(rb'age_ms":[1-9]')


def wants_ages(request: Request) -> bool:
    # `freshness=true` puts ages in the body, and gets a page that would be refused for a silent
    # site. It is off because stock clients take any page for whole. Send it from a client that
    # reads which sites are unavailable (journal/design/kept-rows-in-the-store.md).
    return switch(request.age_args.get("freshness"), "freshness")


def wants_every_site(request: Request) -> bool:
    # `complete=true` rules out a page with stale or missing sites. It is off because any cut site
    # then fails the call. Send it when absence will be acted on
    # (journal/design/absence-at-a-cut-site.md).
    return switch(request.age_args.get("complete"), "complete")


def fleet_for(services: Services, request: Request) -> FleetReader:
    showing = Showing(wants_row_ages=wants_ages(request))
    return services.listing.fleet(request.caller, wants_every_site(request), showing)


def sites_housing(services: Services, region: str) -> set[str]:
    """A reply names these for a region that is silent."""
    housing = set(services.homes.topology.group(region).housing)
    return housing - {services.homes.site} or housing


def with_copies(
    services: Services, request: Request, freshness: Freshness, is_about_sites: bool = False
) -> Freshness:
    """Together with that of the copies which the request has read at this site.

    An answer that `is_about_sites` lacks no row for a silent region, so it names only that region.
    """
    if (read := basis.current.get()) is None:
        return freshness
    now, read.is_stated = services.homes.runtime.clock.monotonic(), True
    age_ms, silent = read.age_at(now)
    lacked = [] if is_about_sites else silent
    if lacked and wants_every_site(request):
        # If only this answer has grown old, as it waited for other sites, it is made once more.
        refusal = Unavailable if read.afresh().age_at(now)[1] else PastBound
        raise refusal(
            f"Nothing recent is known of {some_of(silent)}. Leave out complete=true to get what "
            "this site last heard."
        )
    if silent:
        request.reply_headers[SILENT_REGIONS] = ", ".join(silent)
    named = set(freshness.unavailable_sites).union(*(sites_housing(services, r) for r in lacked))
    return Freshness(max(freshness.at(now).age_ms, age_ms), BOUND_MS, tuple(sorted(named)), now)


def dated_reply(
    services: Services, render: Callable[[float], Response], allowed_s: float = RENDER_S
) -> Response:
    """Every reply that states an age is made here, so that the age holds once the reply is whole.

    `render` states each age as it will be at the moment that it is given. If it ends later than
    that, it runs again with more time (journal/bugs/ages-left-out-the-rendering.md).
    """
    now = services.homes.runtime.clock.monotonic
    while True:
        whole_by = (began_at := now()) + allowed_s
        response = render(whole_by)
        if now() <= whole_by:
            return response
        allowed_s = min(2 * (now() - began_at), 16 * allowed_s)


def states_an_age(response: Response) -> bool:
    """Whether waiting makes it untrue. A page's own age can be 0 while its rows' are not."""
    in_headers = (age for name, age in response.headers.items() if name.endswith("-Age-Ms"))
    return any(age != "0" for age in in_headers) or bool(_AGE_IN_A_BODY.search(response.body))


def aged_response(
    services: Services,
    request: Request,
    body: dict[str, Any],
    freshness: Freshness,
    more_headers: dict[str, Age] | None = None,
    is_about_sites: bool = False,
) -> Response:
    """The body may hold an Age anywhere."""
    freshness = with_copies(services, request, freshness, is_about_sites)

    def render(moment: float) -> Response:
        aged = freshness.at(moment)
        headers = {name: str(age.at(moment)) for name, age in (more_headers or {}).items()}
        whole = body | {"freshness": stated(aged)} if wants_ages(request) else body
        return Response(200, json_at(moment, whole), age_headers(aged) | headers)

    return dated_reply(services, render)


def json_at(moment: float, body: object) -> bytes:
    """With each Age in it as a number."""
    return msgspec.json.encode(body, enc_hook=methodcaller("at", moment))


def with_age(row: dict[str, Any], dated_at: float, name: str = "age_ms") -> dict[str, Any]:
    """With the number under that name, if there is one, as an Age."""
    return row | {name: row[name] and Age(row[name], dated_at)}


def stated(freshness: Freshness) -> dict[str, object]:
    return {
        "age_ms": freshness.age_ms,
        "bound_ms": freshness.bound_ms,
        "unavailable_sites": freshness.unavailable_sites,
    }


def age_headers(freshness: Freshness) -> dict[str, str]:
    return {
        "Skerry-Age-Ms": str(freshness.age_ms),
        "Skerry-Age-Bound-Ms": str(freshness.bound_ms),
        "Skerry-Unavailable-Sites": str(len(freshness.unavailable_sites)),
    }
