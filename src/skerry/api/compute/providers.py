"""As much of Placement's API as shows each host's room and use. Read-only."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

from msgspec.structs import astuple

from skerry.api.compute.calls import Call
from skerry.api.compute.fields import Fields, Text, query
from skerry.api.compute.hypervisors import all_hosts, host_named, in_slices
from skerry.api.errors import HttpRefusal
from skerry.api.messages import Request, Response, json_response
from skerry.api.network import model
from skerry.api.routing import Access, Routes
from skerry.api.services import Services
from skerry.models.hosts import Host
from skerry.runtime.errors import NotFound

ROOT = "/placement"
# The first microversion that says whether a provider has a parent, which Horizon asks for.
NEWEST = 14

_MINORS = {f"1.{minor}": minor for minor in range(NEWEST + 1)} | {"latest": NEWEST}
_PROVIDERS = f"{ROOT}/resource_providers"
# In the order of a Shape's fields.
_CLASSES = ("VCPU", "MEMORY_MB", "DISK_GB")

_Json = dict[str, Any]


class _Filters(Fields):
    name: Text | None = None
    uuid: Text | None = None
    partial: Text | None = None


def add_routes(routes: Routes, services: Services) -> None:
    routes.add("GET", ROOT, _list_versions, Access.PUBLIC)
    for path, read in (
        ("", _list),
        ("/{uuid}", _show),
        ("/{uuid}/inventories", _inventories),
        ("/{uuid}/usages", _usages),
    ):
        routes.add("GET", _PROVIDERS + path, partial(_answer, services, read), Access.ADMIN)


def _requested_version(request: Request) -> str:
    named = map(str.split, request.headers.get("openstack-api-version", "").lower().split(","))
    return ["1.0", *(words[-1] for words in named if words[:1] == ["placement"])][-1]


async def _list_versions(request: Request) -> Response:
    version = {"id": "v1.0", "min_version": "1.0", "max_version": f"1.{NEWEST}"}
    if _requested_version(request) not in _MINORS:
        # The stock client asks for its newest here, and falls back to `max_version`.
        error = {"status": 406, "title": "Not Acceptable", "detail": "No such microversion."}
        return json_response({"errors": [error | version]}, 406)
    links = [{"rel": "self", "href": ""}]
    return json_response({"versions": [version | {"status": "CURRENT", "links": links}]})


async def _answer(
    services: Services, read: Callable[[Call], Awaitable[_Json]], request: Request
) -> Response:
    text = _requested_version(request)
    if (version := _MINORS.get(text)) is None:
        raise HttpRefusal(406, f"Microversion {text[:40]} is outside 1.0 to 1.{NEWEST}.")
    request.reply_headers["OpenStack-API-Version"] = f"placement 1.{version}"
    request.reply_headers["Vary"] = "OpenStack-API-Version"
    if request.params:
        request.take_only()
    return json_response(await read(Call(request, version, services)))


async def _list(call: Call) -> _Json:
    sent = query(call.request, _Filters)

    def is_wanted(host: Host) -> bool:
        return sent.name in (None, host.name) and (sent.uuid is None or sent.uuid == host.id)

    if sent.name is None and sent.uuid is None:
        hosts = await all_hosts(call)
    else:
        hosts = await all_hosts(call, is_wanted, lambda some: any(map(is_wanted, some)))
    rows = (_provider(call, host) if is_wanted(host) else None for host in hosts)
    return {"resource_providers": await in_slices(call, rows)}


async def _show(call: Call) -> _Json:
    return _provider(call, await _host(call))


async def _inventories(call: Call) -> _Json:
    site, settings_of = _site(call), call.services.compute.hosts.settings
    host, settings = await asyncio.gather(_host(call), settings_of(site))
    columns = zip(
        _CLASSES, *map(astuple, (host.physical, host.capacity, settings.ratios)), strict=True
    )
    inventories = {
        name: {"total": total, "reserved": 0, "allocation_ratio": ratio}
        | {"min_unit": 1, "max_unit": capacity, "step_size": 1}
        for name, total, capacity, ratio in columns
    }
    return {"resource_provider_generation": host.revision, "inventories": inventories}


async def _usages(call: Call) -> _Json:
    host = await _host(call)
    usages = dict(zip(_CLASSES, astuple(host.used), strict=True))
    return {"resource_provider_generation": host.revision, "usages": usages}


async def _host(call: Call) -> Host:
    _site(call)
    return await host_named(call, call.request.params["uuid"])


def _site(call: Call) -> str:
    uuid = call.request.params["uuid"]
    if site := model.site_of_id(call.services.homes.topology, uuid):
        return site.name
    raise NotFound(f"There is no resource provider with the uuid {uuid[:255]}.")


def _provider(call: Call, host: Host) -> _Json:
    uuid = host.id
    links = [{"rel": "self", "href": (url := f"{_PROVIDERS}/{uuid}")}]
    links += [{"rel": part, "href": f"{url}/{part}"} for part in ("inventories", "usages")]
    row: _Json = {"uuid": uuid, "name": host.name, "generation": host.revision, "links": links}
    if call.version >= 14:
        row |= {"parent_provider_uuid": None, "root_provider_uuid": uuid}
    return row
