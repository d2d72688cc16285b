"""/quotas: how many of each resource a project may have in the whole fleet."""

from collections import Counter
from typing import Any

from skerry.api.compute.ages import aged_response
from skerry.api.compute.fields import Fields, convert
from skerry.api.messages import Request, Response, json_response
from skerry.api.network.canvass import Canvass, Leads
from skerry.api.network.selection import owned_by
from skerry.api.services import Services
from skerry.compute.attachments.ports.orders import COUNTS, PORTS, Scan
from skerry.mapper.large_tables import resumable
from skerry.models.plans import DEFAULT_LIMITS, VOLUME_LIMITS, Limits, NetworkNames
from skerry.networks.edits import counts_in
from skerry.networks.shares import names_in
from skerry.runtime.errors import Invalid

# A limit below the present use is always taken, so these change nothing.
_IGNORED = ("force", "check_limit")


class _Body(Fields):
    quota: dict[str, Any]


def _shown(limits: Limits) -> Limits:
    return {kind: limits.get(kind, usual) for kind, usual in DEFAULT_LIMITS.items()}


async def list_all(services: Services, request: Request) -> Response:
    """Those of the projects that do not have the defaults."""
    rows = (
        _shown(names.limits) | owned_by(names.project_id)
        if names.limits.keys() & DEFAULT_LIMITS.keys()
        else None
        for names in resumable(services.tokens.copy.local.query(NetworkNames))
    )
    found = await services.homes.runtime.long_work.collect(request.caller.project_id, rows)
    return json_response({"quotas": found})


async def show(services: Services, request: Request) -> Response:
    request.caller.require("reader", project_id := request.params["project"])
    limits = names_in(services.tokens.copy.local, project_id).limits
    return json_response({"quota": _shown(limits)})


async def show_defaults(services: Services, request: Request) -> Response:
    return json_response({"quota": DEFAULT_LIMITS})


async def show_details(services: Services, request: Request) -> Response:
    caller, project_id = request.caller, request.params["project"]
    plan = await services.networks.plan(caller, project_id)
    used: Counter[Any] = counts_in(plan)
    canvass = Canvass(services, request)
    asked = await canvass.sites_of(project_id)
    for counts in await canvass.ask(asked, COUNTS, (caller.token, project_id)):
        used.update(counts)
    used["port"] = await _count_ports_by_id(canvass, asked, caller.token, project_id)
    rows = {k: {"limit": plan.limit(k), "used": used[k], "reserved": 0} for k in DEFAULT_LIMITS}
    return aged_response(services, request, {"quota": rows}, canvass.freshness)


async def _count_ports_by_id(canvass: Canvass, sites: list[str], token: str, owner: str) -> int:
    """As a list finds them, for the sites' own counts may have a moving port twice, or never."""
    ids, leads, after = set[str](), Leads({site: {} for site in sites}), ""
    while True:
        scan = Scan(token, owner, after=after, is_bare=True)
        answers = (await canvass.scan(leads, PORTS, scan)).values()
        ids |= {row.id for found in answers for row, _ in found.ports if row.port.is_lasting}
        if not (after := min((found.reached for found in answers if found.reached), default="")):
            return len(ids)


async def update(services: Services, request: Request) -> Response:
    sent = {name: n for name, n in request.json(_Body).quota.items() if name not in _IGNORED}
    limits, project_id = convert(sent, Limits, "quota"), request.params["project"]
    if others := sorted(limits.keys() & VOLUME_LIMITS.keys()):
        raise Invalid(f"The quota of {others[0]} is set through Cinder's API. Nothing was done.")
    plan = await services.networks.set_limits(request.caller, project_id, limits)
    return json_response({"quota": _shown(plan.limits)})


async def reset(services: Services, request: Request) -> Response:
    networks, project_id = services.networks, request.params["project"]
    await networks.set_limits(request.caller, project_id, DEFAULT_LIMITS)
    return Response(204)
