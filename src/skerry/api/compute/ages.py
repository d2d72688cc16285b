"""Answers that are worked out from servers at many sites, and give their age as a listing does."""

from typing import Any

from skerry.api.compute.fields import switch
from skerry.api.compute.server_view import age_headers
from skerry.api.messages import Request, Response, json_response
from skerry.api.services import Services
from skerry.listing import Showing
from skerry.mapper.ages import Freshness
from skerry.mapper.fleet import FleetReader

AGE_PARAMETERS = ("freshness", "complete")


def wants_ages(request: Request) -> bool:
    # `freshness=true` puts ages in the body, and gets a page that would be refused for a silent
    # site. It is off because stock clients take any page for whole. Send it from a client that
    # reads which sites are unavailable (journal/design/kept-rows-in-the-store.md).
    return switch(request.args.get("freshness"), "freshness")


def wants_every_site(request: Request) -> bool:
    # `complete=true` rules out a page with stale or missing sites. It is off because any cut site
    # then fails the call. Send it when absence will be acted on
    # (journal/design/absence-at-a-cut-site.md).
    return switch(request.args.get("complete"), "complete")


def fleet_for(services: Services, request: Request) -> FleetReader:
    showing = Showing(wants_row_ages=wants_ages(request))
    return services.listing.fleet(request.caller, wants_every_site(request), showing)


def aged_response(request: Request, body: dict[str, Any], freshness: Freshness) -> Response:
    stated = {"freshness": freshness} if wants_ages(request) else {}
    return json_response(body | stated, 200, age_headers(freshness))
