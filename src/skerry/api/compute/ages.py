"""Answers that are worked out from servers at many sites, and give their age as a listing does."""

from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

from skerry.api.compute.fields import switch
from skerry.api.compute.server_view import age_headers
from skerry.api.messages import Request, Response, json_response
from skerry.api.services import Services
from skerry.listing.query import Freshness
from skerry.listing.scans import Scan, scan

T = TypeVar("T")

AGE_PARAMETERS = ("freshness", "complete")


def wants_ages(request: Request) -> bool:
    return switch(request.args.get("freshness"), "freshness")


def wants_every_site(request: Request) -> bool:
    return switch(request.args.get("complete"), "complete")


async def scan_for(
    services: Services, request: Request, read: Callable[[Scan], Awaitable[T]]
) -> tuple[T, Freshness]:
    return await scan(services.listing, services.homes.runtime.clock, request.caller, read)


def aged_response(request: Request, body: dict[str, Any], freshness: Freshness) -> Response:
    stated = {"freshness": freshness} if wants_ages(request) else {}
    return json_response(body | stated, 200, age_headers(freshness))
