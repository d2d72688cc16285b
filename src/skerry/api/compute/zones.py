"""Sites, as Nova's availability zones."""

from typing import Any

from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.compute.host_services import BINARY
from skerry.api.compute.hypervisors import all_hosts
from skerry.api.messages import Response, json_response
from skerry.api.routing import Access
from skerry.compute.launching.nearness import project_sites


def add_routes(routes: ComputeRoutes) -> None:
    routes.add("GET", "/os-availability-zone", list_zones, Access.READER)
    routes.add("GET", "/os-availability-zone/detail", list_zones_with_hosts, Access.ADMIN)


async def list_zones(call: Call) -> Response:
    own = project_sites(call.services.homes, call.request.caller.project_id)
    zones = [zone for zone in await _zones(call) if not own or zone["zoneName"] in own]
    return json_response({"availabilityZoneInfo": zones})


async def list_zones_with_hosts(call: Call) -> Response:
    zones: dict[str, Any] = {zone["zoneName"]: zone | {"hosts": {}} for zone in await _zones(call)}
    # A zone that lacks its hosts says that it is unavailable.
    for host in await all_hosts(call, is_enough=lambda _: True):
        agent = {"available": host.up, "active": not host.disabled, "updated_at": None}
        if host.site in zones:
            zones[host.site]["hosts"][host.name] = {BINARY: agent}
    return json_response({"availabilityZoneInfo": list(zones.values())})


async def _zones(call: Call) -> list[dict[str, Any]]:
    """A zone is available when a listing from here is current for it."""
    unavailable = set(await call.services.listing.unavailable_sites(call.request.caller))
    return [
        {
            "zoneName": site.name,
            "zoneState": {"available": site.name not in unavailable},
            "hosts": None,
        }
        for site in call.services.homes.topology.sites()
    ]
