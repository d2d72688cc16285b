"""Cinder's routes, its versions, its types and its quotas."""

import re
from collections import Counter
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

from skerry.api.compute.ages import aged_response
from skerry.api.compute.fields import Fields, convert, switch, unsupported
from skerry.api.errors import HttpRefusal
from skerry.api.messages import Request, Response, json_response
from skerry.api.network.selection import Row
from skerry.api.routing import Access, Routes
from skerry.api.services import Services
from skerry.api.volume import sites, volumes
from skerry.api.volume.volumes import ROOT
from skerry.compute.attachments.ports.orders import COUNTS
from skerry.mapper.ages import Freshness
from skerry.models.plans import VOLUME_LIMITS, Limits
from skerry.models.volumes import MAX_SIZE_GB, TYPES
from skerry.networks.shares import names_in
from skerry.runtime.errors import Conflict, Invalid

NEWEST = 42
_FIXED_LIMITS = dict.fromkeys(("snapshots", "backups", "backup_gigabytes", "groups"), 0) | {
    "per_volume_gigabytes": MAX_SIZE_GB
}
_DESCRIPTIONS = {
    2: "Two copies on two hosts of one site. It outlasts either host.",
    1: "One copy, which is lost with its host's disk. A site with one host has only this type.",
}
# Clients list these before they delete a volume or a project, and carry on when there are none.
_LACKED = {"snapshots": "snapshots of volumes", "backups": "backups of volumes"}

_Handler = Callable[[Services, Request], Awaitable[Response]]


class _Quota(Fields):
    quota_set: dict[str, Any]


def add_routes(routes: Routes, services: Services) -> None:
    def add(
        methods: str,
        path: str,
        handler: _Handler,
        takes: tuple[str, ...] | None = (),
        to_change: Access = Access.MEMBER,
    ) -> None:
        for method in methods.split():
            serve = partial(_serve, handler, takes, services)
            routes.add(
                method, ROOT + path, serve, Access.READER if method == "GET" else to_change, True
            )

    routes.add("GET", "/volume", _versions, Access.PUBLIC)
    routes.add("GET", ROOT, _versions, Access.PUBLIC)
    add("GET", "/volumes", partial(volumes.list_all, False), None)
    add("GET", "/volumes/detail", partial(volumes.list_all, True), None)
    add("POST", "/volumes", volumes.create)
    add("GET", "/volumes/{id}", volumes.show, ("all_tenants", "all_projects"))
    add("PUT", "/volumes/{id}", volumes.update)
    add("DELETE", "/volumes/{id}", volumes.delete, ("cascade", "force"))
    add("POST", "/volumes/{id}/action", volumes.act)
    add("GET POST PUT", "/volumes/{id}/metadata", volumes.all_metadata)
    add("GET PUT DELETE", "/volumes/{id}/metadata/{key}", volumes.metadata_item)
    add("GET", "/types", _list_types, ("is_public", "name"))
    add("GET", "/types/{id}", _show_type, ("is_public",))
    add("GET", "/os-availability-zone", _list_zones)
    add("GET", "/limits", _show_limits, ("project_id",))
    add("GET", "/os-quota-sets/{project}", _show_quota, ("usage",))
    add("GET", "/os-quota-sets/{project}/defaults", _show_default_quota)
    add("PUT DELETE", "/os-quota-sets/{project}", _set_quota, (), Access.ADMIN)
    for name, feature in _LACKED.items():
        add("GET", f"/{name}", partial(_list_none, name), None)
        add("GET", f"/{name}/detail", partial(_list_none, name), None)
        add("POST", f"/{name}", partial(_refuse, feature))


async def _serve(
    handler: _Handler, takes: tuple[str, ...] | None, services: Services, request: Request
) -> Response:
    asked = re.findall(r"(?i)\bvolume +([^\s,]+)", request.headers.get("openstack-api-version", ""))
    version = asked[-1].replace("latest", f"3.{NEWEST}") if asked else "3.0"
    if not (re.fullmatch(r"3\.[0-9]{1,2}", version) and int(version[2:]) <= NEWEST):
        raise HttpRefusal(406, f"Microversion {version[:40]!r} is outside 3.0 to 3.{NEWEST}.")
    request.reply_headers |= {
        "OpenStack-API-Version": f"volume {version}",
        "Vary": "OpenStack-API-Version",
    }
    if takes is not None:
        request.take_only(*takes)
    try:
        return await handler(services, request)
    except Conflict as refusal:
        if refusal.details.get("is_over_quota"):
            raise HttpRefusal(413, refusal.message) from None
        raise


async def _versions(request: Request) -> Response:
    links = [{"rel": "self", "href": f"{request.base_url}{ROOT}/"}]
    row = {"id": "v3.0", "status": "CURRENT", "version": f"3.{NEWEST}", "min_version": "3.0"}
    kinds = [
        {"base": "application/json", "type": "application/vnd.openstack.volume+json;version=3"}
    ]
    more = {"updated": "2017-09-19T20:18:14Z", "links": links, "media-types": kinds}
    return json_response({"versions": [row | more]}, 200 if ROOT in request.path else 300)


async def _list_none(name: str, services: Services, request: Request) -> Response:
    return json_response({name: []})


async def _refuse(feature: str, services: Services, request: Request) -> Response:
    raise unsupported(feature)


def _type(name: str) -> Row:
    public = dict.fromkeys(("is_public", "os-volume-type-access:is_public"), True)
    return {
        "id": sites.type_id(name),
        "name": name,
        "description": _DESCRIPTIONS[TYPES[name]],
        "extra_specs": {},
    } | public


async def _list_types(services: Services, request: Request) -> Response:
    meant = (name for name in TYPES if request.args.get("name", name) == name)
    return json_response({"volume_types": list(map(_type, meant))})


async def _show_type(services: Services, request: Request) -> Response:
    return json_response({"volume_type": _type(sites.type_named(request.params["id"]))})


async def _list_zones(services: Services, request: Request) -> Response:
    silent = set(await services.listing.unavailable_sites(request.caller))
    names = (site.name for site in services.homes.topology.sites())
    zones = [{"zoneName": name, "zoneState": {"available": name not in silent}} for name in names]
    return json_response({"availabilityZoneInfo": zones})


def _shown(limits: Limits) -> Limits:
    return {kind: limits.get(kind, usual) for kind, usual in VOLUME_LIMITS.items()} | _FIXED_LIMITS


def _limits_of(services: Services, request: Request, project_id: str) -> Limits:
    request.caller.require("reader", project_id)
    return _shown(names_in(services.tokens.copy.local, project_id).limits)


async def _use_of(
    services: Services, request: Request, project_id: str
) -> tuple[Counter[Any], Freshness]:
    canvass, used = sites.canvass_for(services, request), Counter[Any]()
    asked = await canvass.sites_of(project_id)
    for counts in await canvass.ask(asked, COUNTS, (request.caller.token, project_id)):
        used.update(counts)
    return used, canvass.freshness


async def _show_quota(services: Services, request: Request) -> Response:
    limits = _limits_of(services, request, project_id := request.params["project"])
    if not switch(request.args.get("usage"), "usage"):
        return json_response({"quota_set": {"id": project_id} | limits})
    used, freshness = await _use_of(services, request, project_id)
    rows = {kind: {"limit": n, "in_use": used[kind], "reserved": 0} for kind, n in limits.items()}
    return aged_response(services, request, {"quota_set": {"id": project_id} | rows}, freshness)


async def _show_default_quota(services: Services, request: Request) -> Response:
    return json_response({"quota_set": {"id": request.params["project"]} | _shown({})})


async def _set_quota(services: Services, request: Request) -> Response:
    sites.require_upgraded(services)
    sent: dict[str, Any] = (
        request.json(_Quota).quota_set if request.method == "PUT" else VOLUME_LIMITS
    )
    sent = {
        k: n for k, n in sent.items() if k not in ("tenant_id", "id") and _FIXED_LIMITS.get(k) != n
    }
    if others := sorted(sent.keys() - VOLUME_LIMITS.keys()):
        raise Invalid(
            f"Only volumes and gigabytes can be set, not {others[0][:60]!r}. Nothing was done."
        )
    limits, project_id = convert(sent, Limits, "quota"), request.params["project"]
    plan = await services.networks.set_limits(request.caller, project_id, limits)
    shown = {"quota_set": _shown(plan.limits)}
    return json_response(shown) if request.method == "PUT" else Response(200)


async def _show_limits(services: Services, request: Request) -> Response:
    project_id = request.args.get("project_id", request.caller.project_id)
    limits = _limits_of(services, request, project_id)
    used, freshness = await _use_of(services, request, project_id)
    absolute = {
        "maxTotalVolumes": limits["volumes"],
        "maxTotalVolumeGigabytes": limits["gigabytes"],
        "totalVolumesUsed": used["volumes"],
        "totalGigabytesUsed": used["gigabytes"],
    }
    for lacked in ("Snapshots", "Backups", "BackupGigabytes"):
        absolute |= {f"maxTotal{lacked}": 0, f"total{lacked}Used": 0}
    return aged_response(
        services, request, {"limits": {"rate": [], "absolute": absolute}}, freshness
    )
