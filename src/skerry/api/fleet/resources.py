"""/fleet/v1: the fleet as an operator sees it, in JSON."""

from typing import Any

import msgspec
from msgspec.structs import asdict

from skerry.api.compute.ages import dated_reply, json_at, with_age
from skerry.api.messages import Request, Response, json_response
from skerry.api.routing import Access, Routes
from skerry.api.services import Services
from skerry.models.hosts import Host
from skerry.models.servers import Shape
from skerry.monitoring.audit.search import Search, search_groups
from skerry.monitoring.health import health_of
from skerry.monitoring.overview import (
    GROUP_TIMEOUT_S,
    Overviews,
    Standing,
    heard_only_at,
    host_troubles,
    seen_only_here,
)
from skerry.monitoring.reports import Ask, NodeReport, Room, ask_group
from skerry.monitoring.troubles import group_troubles
from skerry.net.topology import Group
from skerry.runtime.errors import Invalid, NotFound

ROOT = "/fleet/v1"


class FleetRoutes:
    def __init__(self, services: Services) -> None:
        self._services, self._homes = services, services.homes
        self._overviews = Overviews(services.homes, services.listing)

    def add_to(self, routes: Routes) -> None:
        routes.add("GET", ROOT, self._overview, Access.ADMIN)
        routes.add("GET", f"{ROOT}/login", self._login, Access.READER)
        routes.add("GET", f"{ROOT}/groups/{{name}}", self._group, Access.ADMIN)
        routes.add("GET", f"{ROOT}/groups/{{name}}/audit", self._audit, Access.ADMIN)

    async def _overview(self, request: Request) -> Response:
        # Each report was dated at some time after this.
        began_at = self._homes.runtime.clock.monotonic()
        overview = await self._overviews.overview(request.caller)
        regions, sites = (
            [with_age(_standing(s), began_at, "report_age_ms") for s in part]
            for part in (overview.regions, overview.sites)
        )
        body = asdict(overview) | {"regions": regions, "sites": sites}
        return dated_reply(self._services, lambda moment: Response(200, json_at(moment, body)))

    async def _login(self, request: Request) -> Response:
        return json_response(await self._overviews.logins.of(request.caller))

    async def _group(self, request: Request) -> Response:
        group = self._named_group(request)
        ask = Ask(request.caller.token, with_hosts=True)
        report = await ask_group(self._homes, group.name, ask, GROUP_TIMEOUT_S)
        sites = {member.name: member.site for member in group.members}
        replicas = [_replica(name, sites.get(name), node) for name, node in report.members.items()]
        body: dict[str, Any] = {"name": group.name, "kind": group.kind, "region": group.region}
        body["parent"] = group.parent or None
        troubles = [*group_troubles(group.name, report), *host_troubles(group.name, report.room)]
        if heard_only_at(group, report) == self._homes.site:
            troubles = [seen_only_here(group.name, self._homes.site)]
        return json_response(
            {
                **body,
                "troubles": troubles,
                "replicas": replicas,
                "room": _room(report.room),
                "hosts": [_host(host) for host in report.hosts],
            }
        )

    async def _audit(self, request: Request) -> Response:
        group = self._named_group(request)
        try:
            search = msgspec.convert(request.args, Search, strict=False)
        except msgspec.ValidationError as error:
            raise Invalid(f"Invalid query: {error}.") from None
        token = request.caller.token
        return json_response(await search_groups(self._homes, token, [group.name], search))

    def _named_group(self, request: Request) -> Group:
        name = request.params["name"]
        group = self._homes.topology.find(name)
        if group is None or group.retired:
            raise NotFound(f"There is no site or region {name[:100]!r}.")
        return group


def _standing(standing: Standing) -> dict[str, Any]:
    return asdict(standing) | {"room": _room(standing.room)}


def _room(room: Room | None) -> dict[str, Any] | None:
    if room is None:
        return None
    return {name: asdict(v) if isinstance(v, Shape) else v for name, v in asdict(room).items()}


def _replica(name: str, site: str | None, node: NodeReport | str) -> dict[str, Any]:
    known = {"name": name, "site": site}
    if isinstance(node, str):
        return known | {"health": "unreachable", "detail": node}
    left = {"certificate_seconds_left": node.certificate_seconds_left}
    return known | asdict(health_of(node.status)) | left


def _host(host: Host) -> dict[str, Any]:
    states = {"fenced": host.fenced, "down": not host.up, "disabled": host.disabled}
    states["failing"] = host.is_failing
    return {
        "name": host.name,
        "state": next((state for state, holds in states.items() if holds), "up"),
        "disabled_reason": host.disabled_reason,
        "bmc": host.bmc_state,
        "note": host.failure or host.bmc_note,
        "driver": host.driver,
        "has_kvm": host.hypervisor.has_kvm if host.hypervisor else None,
        "guests": host.guests,
        "capacity": asdict(host.capacity),
        "used": asdict(host.used),
    }
