"""Host aggregates. Each lives at one site, so its availability zone can only be that site."""

from functools import partial
from typing import Any

from skerry.api.compute.calls import Call, ComputeRoutes, after
from skerry.api.compute.fields import MAX_INTEGER, Fields, Key, Name, Text, show_exact_time
from skerry.api.compute.silent_sites import note_silent_sites
from skerry.api.messages import Response, json_response
from skerry.api.routing import Access
from skerry.compute.orders import AggregateChange
from skerry.compute.site.outlines import is_heard, named
from skerry.models.hosts import Aggregate
from skerry.runtime.errors import Invalid, NotFound

# As in Nova, a zone that was asked for is kept among the metadata.
ZONE = "availability_zone"


class _New(Fields):
    name: Name
    availability_zone: Key | None = None


class _Create(Fields):
    aggregate: _New


class _Changes(Fields):
    name: Name | None = None
    availability_zone: Key | None = None


class _Update(Fields):
    aggregate: _Changes


class _Host(Fields):
    host: Key


class _Metadata(Fields):
    metadata: dict[Key, Text | None]


class _Action(Fields):
    add_host: _Host | None = None
    remove_host: _Host | None = None
    set_metadata: _Metadata | None = None


def add_routes(routes: ComputeRoutes) -> None:
    path = "/os-aggregates"
    routes.add("GET", path, list_aggregates, Access.ADMIN, takes=("partial",))
    routes.add("POST", path, create, Access.ADMIN)
    routes.add("GET", path + "/{aggregate}", show, Access.ADMIN)
    routes.add("PUT", path + "/{aggregate}", update, Access.ADMIN)
    routes.add("DELETE", path + "/{aggregate}", delete, Access.ADMIN)
    routes.add("POST", path + "/{aggregate}/action", run_action, Access.ADMIN)


async def list_aggregates(call: Call) -> Response:
    found, silent, lacking = await call.services.compute.aggregates.everywhere(call.request.caller)
    note_silent_sites(call.request, silent, lacking)
    return json_response({"aggregates": [_render(call, each) for each in found]})


async def create(call: Call) -> Response:
    sent, caller = call.request.json(_Create).aggregate, call.request.caller
    aggregates, zone = call.services.compute.aggregates, sent.availability_zone
    if zone and all(site.name != zone for site in call.services.homes.topology.sites()):
        raise Invalid(f"There is no site {zone}. A zone is a site; an aggregate cannot make one.")
    site = zone or call.services.homes.site

    async def make() -> Aggregate:
        aggregate = await aggregates.create(caller, sent.name, site)
        if not zone:
            return aggregate
        with after("The aggregate was created"):
            change = AggregateChange(metadata={ZONE: zone})
            return await aggregates.change(caller, aggregate.id, change)

    row = _render(call, await named(call.services.homes, site, make))
    del row["hosts"], row["metadata"]
    return json_response({"aggregate": row})


async def show(call: Call) -> Response:
    found = await _named_in_a_cut(call) or await _fetch(call)
    return json_response({"aggregate": _render(call, found)})


async def _named_in_a_cut(call: Call) -> Aggregate | None:
    """Stock clients try a name as an id, and then look in the list, which a cut site refuses."""
    name, services = call.request.params["aggregate"], call.services
    if name.isdigit():
        return None
    found, _, lacking = await services.compute.aggregates.everywhere(call.request.caller)
    matches = [each for each in found if each.name == name]
    is_only_here = [each.site for each in matches] == [services.homes.site]
    return matches[0] if lacking and is_only_here else None


async def update(call: Call) -> Response:
    sent = call.request.json(_Update).aggregate
    if not (sent.name or sent.availability_zone):
        raise Invalid("Give a name or an availability_zone.")
    homes, metadata = call.services.homes, {ZONE: sent.availability_zone}
    change = AggregateChange(metadata=metadata if sent.availability_zone else {})
    if not sent.name:
        return await _change(call, change)
    before = await _fetch(call)
    # The same name may be the repeat of a rename that was not confirmed.
    if sent.name == before.name and await is_heard(homes, before):
        return await _change(call, change)
    rename = partial(_changed, call, AggregateChange(name=sent.name, metadata=change.metadata))
    renamed = await named(homes, before.site, rename)
    return json_response({"aggregate": _render(call, renamed)})


async def delete(call: Call) -> Response:
    await call.services.compute.aggregates.delete(call.request.caller, _id(call))
    return Response(200)


async def run_action(call: Call) -> Response:
    match call.request.json(_Action):
        case _Action(add_host=_Host(host=host), remove_host=None, set_metadata=None):
            aggregates = call.services.compute.aggregates
            changed = await aggregates.add_host(call.request.caller, _id(call), host)
            return json_response({"aggregate": _render(call, changed)})
        case _Action(add_host=None, remove_host=_Host(host=host), set_metadata=None):
            return await _change(call, AggregateChange(remove_host=host))
        case _Action(add_host=None, remove_host=None, set_metadata=_Metadata(metadata=metadata)):
            return await _change(call, AggregateChange(metadata=metadata))
    raise Invalid("The body must name exactly one of add_host, remove_host and set_metadata.")


async def _change(call: Call, change: AggregateChange) -> Response:
    return json_response({"aggregate": _render(call, await _changed(call, change))})


async def _changed(call: Call, change: AggregateChange) -> Aggregate:
    if (zone := change.metadata.get(ZONE)) and zone != (site := (await _fetch(call)).site):
        raise Invalid(f"This aggregate lives at {site}, so that is the only zone it can have.")
    return await call.services.compute.aggregates.change(call.request.caller, _id(call), change)


async def _fetch(call: Call) -> Aggregate:
    return await call.services.compute.aggregates.get(call.request.caller, _id(call))


def _id(call: Call) -> int:
    text = call.request.params["aggregate"]
    if not (text.isascii() and text.isdigit() and len(text) <= len(str(MAX_INTEGER))):
        raise NotFound(f"There is no aggregate with the id {text[:255]}.")
    return int(text)


def _render(call: Call, aggregate: Aggregate) -> dict[str, Any]:
    return {
        "id": aggregate.id,
        "name": aggregate.name,
        ZONE: aggregate.metadata.get(ZONE),
        "hosts": aggregate.hosts,
        "metadata": aggregate.metadata,
        "created_at": show_exact_time(aggregate.created_at),
        "updated_at": aggregate.updated_at and show_exact_time(aggregate.updated_at),
        "deleted": False,
        "deleted_at": None,
    } | ({"uuid": aggregate.uuid} if call.version >= 41 else {})
