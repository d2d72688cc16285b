"""Flavors, their access lists and their extra specs."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from operator import attrgetter
from typing import Annotated, Any, Literal, TypeVar
from urllib.parse import quote

from msgspec import UNSET, Meta, UnsetType, field

from skerry.api import odd_labels
from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.compute.fields import (
    Count,
    Fields,
    Flag,
    Key,
    Name,
    Numeral,
    Text,
    convert,
    flag,
    given,
    number,
    query,
)
from skerry.api.compute.paging import Paged, rendered_page
from skerry.api.messages import Response, json_response
from skerry.api.routing import Access
from skerry.directory.editor import not_found
from skerry.mapper import replace
from skerry.models.directory import MAX_PROPERTIES, Flavor, LongText, Project
from skerry.models.labels import require_removable
from skerry.models.servers import Server
from skerry.quota.warnings import Sign
from skerry.runtime.errors import Conflict, Invalid, NotFound

T = TypeVar("T")

_FlavorId = Annotated[str, Meta(max_length=255, pattern=r"\A(?! )[a-zA-Z0-9. _-]*(?<! )\Z")]
_Specs = Annotated[dict[Key, Text | int | float], Meta(max_length=MAX_PROPERTIES)]
_Factor = Annotated[float, Meta(gt=0, le=1e38)]
_SERVERS_EMBED_FLAVORS_SINCE = 47
_SORT_KEYS = {
    "flavorid": "id",
    "id": "id",
    "name": "name",
    "vcpus": "vcpus",
    "memory_mb": "ram_mb",
    "root_gb": "disk_gb",
    "ephemeral_gb": "ephemeral_gb",
    "swap": "swap_mb",
}


class _Filters(Paged):
    is_public: Text = "true"
    min_ram: Count = field(default=0, name="minRam")
    min_disk: Count = field(default=0, name="minDisk")
    sort_key: Text = "flavorid"
    sort_dir: Literal["asc", "desc"] = "asc"


class _New(Fields):
    name: Name
    ram: Numeral
    vcpus: Numeral
    disk: Numeral
    id: _FlavorId | Count | None = None
    ephemeral: Numeral = field(default=0, name="OS-FLV-EXT-DATA:ephemeral")
    swap: Numeral = 0
    rxtx_factor: float | Text = 1.0
    is_public: Flag = field(default=True, name="os-flavor-access:is_public")
    description: LongText | UnsetType | None = UNSET


class _Create(Fields):
    flavor: _New


class _Description(Fields):
    description: LongText | None


class _Update(Fields):
    flavor: _Description


class _Tenant(Fields):
    tenant: Key


class _Action(Fields):
    add: _Tenant | None = field(default=None, name="addTenantAccess")
    remove: _Tenant | None = field(default=None, name="removeTenantAccess")


class _ManySpecs(Fields):
    extra_specs: _Specs


def add_routes(routes: ComputeRoutes) -> None:
    one, specs = "/flavors/{flavor}", "/flavors/{flavor}/os-extra_specs"
    routes.add("GET", "/flavors", list_brief, Access.READER, takes=None)
    routes.add("GET", "/flavors/detail", list_detail, Access.READER, takes=None)
    routes.add("POST", "/flavors", create, Access.ADMIN)
    routes.add("GET", one, show, Access.READER)
    routes.add("PUT", one, update, Access.ADMIN, since=55)
    routes.add("DELETE", one, delete, Access.ADMIN)
    routes.add("GET", one + "/os-flavor-access", list_access, Access.ADMIN)
    routes.add("POST", one + "/action", change_access, Access.ADMIN)
    routes.add("GET", specs, list_specs, Access.READER)
    routes.add("POST", specs, merge_specs, Access.ADMIN)
    routes.add("GET", specs + "/{key}", show_spec, Access.READER)
    routes.add("PUT", specs + "/{key}", set_spec, Access.ADMIN)
    routes.add("DELETE", specs + "/{key}", delete_spec, Access.ADMIN)


async def list_brief(call: Call) -> Response:
    return await _list(call, _brief)


async def list_detail(call: Call) -> Response:
    return await _list(call, _detail)


async def show(call: Call) -> Response:
    call.services.quota.lookout.warn(call.request.caller, Sign.FLAVOR)
    return json_response({"flavor": _detail(call, await _fetch(call))})


async def create(call: Call) -> Response:
    sent = call.request.json(_Create).flavor
    call.check_fields(sent, description=55)
    flavor = Flavor(
        id="" if sent.id is None else str(sent.id),
        name=sent.name,
        vcpus=number(sent.vcpus, "vcpus", least=1),
        ram_mb=number(sent.ram, "ram", least=1),
        disk_gb=number(sent.disk, "disk"),
        ephemeral_gb=number(sent.ephemeral, "ephemeral"),
        swap_mb=number(sent.swap or 0, "swap"),
        rxtx_factor=convert(sent.rxtx_factor, _Factor, "rxtx_factor"),
        is_public=flag(sent.is_public, "is_public"),
        description=given(sent.description, None),
    )
    created = await call.services.directory.flavors.create(call.request.caller, flavor)
    return json_response({"flavor": _detail(call, created)})


async def update(call: Call) -> Response:
    description = call.request.json(_Update).flavor.description
    flavor = await _change(call, lambda old: replace(old, description=description))
    return json_response({"flavor": _detail(call, flavor)})


async def delete(call: Call) -> Response:
    await call.services.directory.flavors.delete(call.request.caller, call.request.params["flavor"])
    return Response(202)


async def list_access(call: Call) -> Response:
    def of_private(flavor: Flavor) -> Response:
        if flavor.is_public:
            raise NotFound("A public flavor has no access list.")
        return _access_list(flavor)

    return await _fetch_part(call, of_private)


async def change_access(call: Call) -> Response:
    match call.request.json(_Action):
        case _Action(add=_Tenant(tenant=project_id), remove=None):
            await _check_project(call, project_id)
            return _access_list(await _change(call, lambda old: _admit(call, old, project_id)))
        case _Action(add=None, remove=_Tenant(tenant=project_id)):
            return _access_list(await _change(call, lambda old: _bar(old, project_id)))
    raise Invalid("The body must name exactly one of addTenantAccess and removeTenantAccess.")


async def list_specs(call: Call) -> Response:
    return json_response({"extra_specs": (await _fetch(call)).extra_specs})


async def merge_specs(call: Call) -> Response:
    return json_response(
        {"extra_specs": await _merge(call, call.request.json(_ManySpecs).extra_specs)}
    )


async def show_spec(call: Call) -> Response:
    key = call.request.params["key"]
    return json_response({key: await _fetch_part(call, lambda flavor: _spec(flavor, key))})


async def set_spec(call: Call) -> Response:
    sent = convert(call.request.json(dict[str, str | int | float]), _Specs, "extra spec")
    if list(sent) != [call.request.params["key"]]:
        raise Invalid("The body must hold exactly the one key that the path names.")
    return json_response(await _merge(call, sent))


async def delete_spec(call: Call) -> Response:
    key = call.request.params["key"]

    def remove(old: Flavor) -> Flavor:
        odd_labels.require_unmistakable(call.request, key, old.extra_specs)
        _spec(old, key)
        return replace(old, extra_specs={k: v for k, v in old.extra_specs.items() if k != key})

    await _change(call, remove)
    return Response(200)


async def _list(call: Call, render: Callable[[Call, Flavor], dict[str, Any]]) -> Response:
    filters, caller = query(call.request, _Filters), call.request.caller
    if filters.sort_key not in _SORT_KEYS:
        raise Invalid(f"Flavors sort by one of {', '.join(_SORT_KEYS)}.")
    flavors = [
        flavor
        for flavor in await call.services.directory.flavors.all(caller)
        if flavor.ram_mb >= filters.min_ram and flavor.disk_gb >= filters.min_disk
    ]
    if filters.is_public.lower() != "none":
        if flag(filters.is_public, "is_public"):
            # Nova counts the private flavors that a project was given among its public ones.
            flavors = [f for f in flavors if f.is_public or caller.project_id in f.access]
        else:
            flavors = [flavor for flavor in flavors if not flavor.is_public]
    if filters.marker is not None and all(flavor.id != filters.marker for flavor in flavors):
        # One that was deleted meanwhile, or that a filter drops, still has its place in the order.
        with suppress(NotFound):
            flavors.append(await call.services.directory.flavors.show(caller, filters.marker))
    order = attrgetter(_SORT_KEYS[filters.sort_key], "id")
    flavors.sort(key=order, reverse=filters.sort_dir == "desc")
    return rendered_page(call.request, filters, flavors, partial(render, call), "flavors")


async def _fetch(call: Call) -> Flavor:
    return await _fetch_part(call, lambda flavor: flavor)


async def _fetch_part(call: Call, pick: Callable[[Flavor], T]) -> T:
    flavors, id_or_name = call.services.directory.flavors, call.request.params["flavor"]

    async def look() -> T:
        flavor = await flavors.show(call.request.caller, id_or_name)
        if flavor.deleted and not await _is_still_named(call, flavor):
            raise not_found(Flavor, flavor.id)
        return pick(flavor)

    return await flavors.without_false_404(id_or_name, look)


async def _is_still_named(call: Call, flavor: Flavor) -> bool:
    """Whether a server of the caller's shows only this id, which OpenTofu then has to look up."""
    if call.version >= _SERVERS_EMBED_FLAVORS_SINCE:
        return False
    caller = call.request.caller
    servers = call.services.listing.fleet(caller).query(Server)
    page = await servers.where(project_id=caller.project_id, flavor__id=flavor.id).page(1)
    return bool(page.rows)


async def _change(call: Call, change: Callable[[Flavor], Flavor]) -> Flavor:
    caller, flavor_id = call.request.caller, call.request.params["flavor"]
    return await call.services.directory.flavors.update(caller, flavor_id, change)


async def _check_project(call: Call, project_id: str) -> None:
    try:
        await call.services.identity.accounts.get(Project, project_id)
    except NotFound as error:
        raise Invalid(error.message) from None


def _admit(call: Call, flavor: Flavor, project_id: str) -> Flavor:
    if flavor.is_public and call.version >= 7:
        raise Conflict("A public flavor has no access list.")
    if project_id in flavor.access:
        raise Conflict(f"Project {project_id} already has access to the flavor.")
    return replace(flavor, access=(*flavor.access, project_id))


def _bar(flavor: Flavor, project_id: str) -> Flavor:
    if project_id not in flavor.access:
        raise NotFound(f"Project {project_id} is not on the flavor's access list.")
    return replace(flavor, access=tuple(each for each in flavor.access if each != project_id))


def _access_list(flavor: Flavor) -> Response:
    rows = [{"flavor_id": flavor.id, "tenant_id": project_id} for project_id in flavor.access]
    return json_response({"flavor_access": rows})


def _spec(flavor: Flavor, key: str) -> str:
    if key not in flavor.extra_specs:
        raise NotFound(f"The flavor has no extra spec {key[:255]!r}.")
    return flavor.extra_specs[key]


async def _merge(call: Call, sent: _Specs) -> dict[str, str]:
    specs = {key: str(value) for key, value in sent.items()}

    def merge(old: Flavor) -> Flavor:
        require_removable(specs, old.extra_specs)
        return replace(old, extra_specs=old.extra_specs | specs)

    await _change(call, merge)
    return specs


def _brief(call: Call, flavor: Flavor) -> dict[str, Any]:
    link = {"rel": "self", "href": f"{call.root_url}/flavors/{quote(flavor.id)}"}
    row: dict[str, Any] = {"id": flavor.id, "name": flavor.name, "links": [link]}
    if call.version >= 55:
        row["description"] = flavor.description
    return row


def _detail(call: Call, flavor: Flavor) -> dict[str, Any]:
    row = _brief(call, flavor) | {
        "vcpus": flavor.vcpus,
        "ram": flavor.ram_mb,
        "disk": flavor.disk_gb,
        "swap": flavor.swap_mb or (0 if call.version >= 75 else ""),
        "rxtx_factor": flavor.rxtx_factor,
        "OS-FLV-EXT-DATA:ephemeral": flavor.ephemeral_gb,
        "OS-FLV-DISABLED:disabled": False,
        "os-flavor-access:is_public": flavor.is_public,
    }
    if call.version >= 61:
        row["extra_specs"] = flavor.extra_specs
    return row
