"""What all of Neutron's handlers share: reading bodies, whose project is meant, and plain lists."""

from collections.abc import Awaitable, Callable
from typing import Annotated, Any, TypeVar
from urllib.parse import urlencode

from msgspec import UNSET, Meta, Struct, UnsetType
from msgspec.structs import replace

from skerry.api.compute.fields import Fields, Key, Text, convert
from skerry.api.messages import Request, Response, json_response
from skerry.api.network.selection import (
    Row,
    in_order,
    next_link,
    page_in,
    select,
    trim,
    values_of,
)
from skerry.api.services import Services
from skerry.directory.placement import UUID_ID
from skerry.models.plans import Item, ItemT, Plan
from skerry.networks import edits
from skerry.networks.edits import Edit
from skerry.runtime.errors import Invalid

B = TypeVar("B", bound=Fields)

MAX_AT_ONCE = 100
MAX_IDS = 100
# What Neutron's further fields are for, by how their names begin.
_LACKED = {
    "ipv6_": "IPv6 subnets",
    **dict.fromkeys(("provider:", "segment"), "provider networks or segments"),
    **dict.fromkeys(("subnetpool_id", "use_default_subnetpool", "prefixlen"), "subnet pools"),
    **dict.fromkeys(("dns_domain", "dns_publish"), "DNS service"),
    "qos_": "QoS policies",
    "vlan_transparent": "VLANs inside a network",
    "service_types": "service subnets",
}
# It gives every row that the request could mean. It is told the id that a path names, if any.
Source = Callable[[Services, Request, str | None], Awaitable[list[Row]]]


class Labelled(Fields):
    name: Text | UnsetType = UNSET
    description: Text | UnsetType = UNSET


class New(Labelled):
    """An admin may make it for another project."""

    project_id: Key | None = None
    tenant_id: Key | None = None


def body_of(request: Request, kind: str, shape: type[B]) -> B:
    """As in Neutron, numbers and booleans may come in quotes."""
    sent = request.json(dict[str, Any])
    if sent.keys() != {kind}:
        raise Invalid(f"The body must have one member, which is {kind!r}.")
    _require_supported(sent[kind])
    return convert(sent[kind], shape, kind.replace("_", " "))


def bodies_of(request: Request, kind: str, shape: type[B]) -> list[B]:
    """One, or under the plural several, which are then made together or not at all."""
    if not _is_bulk(request, kind):
        return [body_of(request, kind, shape)]
    several: Any = Annotated[list[shape], Meta(min_length=1, max_length=MAX_AT_ONCE)]  # type: ignore[valid-type]
    sent = request.json(dict[str, Any])[f"{kind}s"]
    for each in sent if isinstance(sent, list) else ():
        _require_supported(each)
    return list(convert(sent, several, f"{kind}s"))


def _require_supported(sent: object) -> None:
    for name in sent if isinstance(sent, dict) else ():
        if lacked := next(
            (what for start, what in _LACKED.items() if name.startswith(start)), None
        ):
            raise Invalid(f"Skerry has no {lacked}, so it takes no {name[:50]}. Nothing was done.")


def created(request: Request, kind: str, rows: list[Row]) -> Response:
    request.made = tuple(row["id"] for row in rows)
    return json_response({f"{kind}s": rows} if _is_bulk(request, kind) else {kind: rows[0]}, 201)


def _is_bulk(request: Request, kind: str) -> bool:
    return request.json(dict[str, Any]).keys() == {f"{kind}s"}


def sent_fields(body: Struct, *names: str, **renamed: str) -> dict[str, Any]:
    """Those that the client sent. A keyword gives the body's name for one of a record's fields."""
    pairs = (*((name, name) for name in names), *renamed.items())
    return {ours: value for ours, theirs in pairs if (value := getattr(body, theirs)) is not UNSET}


def labels_of(body: Labelled) -> dict[str, Any]:
    return sent_fields(body, "name", "description")


def owner_of(request: Request, *bodies: New, otherwise: str = "") -> str:
    named = {each for body in bodies for each in (body.project_id, body.tenant_id) if each}
    if len(named := named | {otherwise} - {""}) > 1:
        raise Invalid("All that a request makes and names must be of one project.")
    owner = named.pop() if named else request.caller.project_id
    request.caller.require("member", owner)
    return owner


async def find_item(
    services: Services, request: Request, kind: type[ItemT], item_id: str = ""
) -> tuple[str, Plan, ItemT]:
    """With its project and that project's plan. By default it is the one that the path names."""
    item_id = item_id or request.params["id"]
    found = await services.networks.plan_with(request.caller, item_id)
    project_id, plan = found or ("", Plan())
    return project_id, plan, edits.required(plan, kind, item_id)


async def change(services: Services, request: Request, project_id: str, **parts: Any) -> Plan:
    return await services.networks.change(request.caller, project_id, Edit(**parts))


async def delete_item(kind: type[Item], services: Services, request: Request) -> Response:
    project_id, _, item = await find_item(services, request, kind)
    await change(services, request, project_id, remove=(item.id,))
    return Response(204)


def named_projects(request: Request) -> list[str] | None:
    """Those that the caller may read. None if it names none."""
    named = values_of(request, "project_id") or values_of(request, "tenant_id")
    return sorted({p for p in named if p and request.caller.has("reader", p)}) if named else None


async def projects_meant(
    services: Services, request: Request, wanted: str | None, *id_filters: str
) -> list[str]:
    """The caller's, unless an admin names others, or items of theirs."""
    if wanted and not UUID_ID.fullmatch(wanted):
        return []  # Stock clients try a name as an id first.
    if (named := named_projects(request)) is not None:
        # Only the region can say that it does not exist.
        await services.networks.plan_with(request.caller, wanted or "")
        return named
    given = {wanted or "", *(each for name in id_filters for each in values_of(request, name))}
    if len(given) > MAX_IDS:
        raise Invalid(f"Name at most {MAX_IDS} ids at once.")
    owners, caller = [request.caller.project_id], request.caller
    for item_id in sorted(given):
        if found := await services.networks.plan_with(caller, item_id):
            owners.append(found[0])
    return list(dict.fromkeys(owners))


async def list_rows(services: Services, kind: str, source: Source, request: Request) -> Response:
    rows = select(request, in_order(request, await source(services, request, None)))
    page, marker = page_in(request, rows)
    body = {f"{kind}s": [trim(request, row) for row in page]}
    if marker:
        body[f"{kind}s_links"] = next_link(request, marker)
    return json_response(body)


def unfiltered(request: Request) -> Request:
    """For a read by id, whose 404 says that the item has gone."""
    kept = request.age_args
    return replace(request, query=urlencode(kept))


async def show_row(services: Services, kind: str, source: Source, request: Request) -> Response:
    wanted = request.params["id"]
    for row in await source(services, unfiltered(request), wanted):
        if row["id"] == wanted:
            select(request, [row])  # A bad query is still refused.
            return json_response({kind: trim(request, row)})
    raise edits.not_found(kind.replace("_", " "), wanted)
