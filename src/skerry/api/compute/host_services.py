"""Host agents, as Nova's `nova-compute` services. Forcing one down fences its host."""

from typing import Any, Literal

from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.compute.fields import Fields, Flag, Key, Text, convert, flag, show_exact_time
from skerry.api.compute.hypervisors import (
    all_hosts,
    find_host,
    health,
    host_named,
    in_slices,
    public_id,
)
from skerry.api.messages import Response, json_response
from skerry.api.routing import Access
from skerry.compute.orders import HostChange
from skerry.compute.site.host_admin import number_in
from skerry.models.hosts import Host
from skerry.runtime.errors import Invalid, NotFound

BINARY = "nova-compute"


class _Filters(Fields):
    host: Text | None = None
    binary: Text | None = None
    partial: Text | None = None


class _Change(Fields):
    status: Literal["enabled", "disabled"] | None = None
    disabled_reason: Key | None = None
    forced_down: Flag | None = None


class _OldChange(Fields):
    host: Key
    binary: Key
    disabled_reason: Key | None = None
    forced_down: Flag | None = None


def add_routes(routes: ComputeRoutes) -> None:
    routes.add("GET", "/os-services", list_services, Access.ADMIN, takes=None)
    routes.add("PUT", "/os-services/{host}", update, Access.ADMIN)
    routes.add("DELETE", "/os-services/{host}", delete, Access.ADMIN)


async def list_services(call: Call) -> Response:
    sent = call.request.args
    if call.version < 75:
        # Nova's reference promises this, and Tempest holds it to that on this one route.
        sent = {name: value for name, value in sent.items() if name in _Filters.__struct_fields__}
    filters = convert(sent, _Filters, "query parameter")
    # Nova has none, but openstacksdk sends one after a list that had a limit.
    marker = call.request.args.get("marker")

    def is_sought(host: Host) -> bool:
        if filters.host is not None:
            return host.name == filters.host
        return str(public_id(call, host)) == marker

    def is_enough(some: list[Host]) -> bool:
        return any(host.name == filters.host for host in some)

    is_search = marker or filters.host is not None
    hosts = [
        host
        for host in await all_hosts(call, is_sought if is_search else None, is_enough)
        if filters.host in (None, host.name) and filters.binary in (None, BINARY)
    ]
    if marker:
        ids = await in_slices(call, (str(public_id(call, host)) for host in hosts))
        if marker not in ids:
            raise Invalid(f"The marker {marker[:100]!r} is not in this list.")
        hosts = hosts[ids.index(marker) + 1 :]
    return json_response({"services": await in_slices(call, (_render(call, h) for h in hosts))})


async def update(call: Call) -> Response:
    if call.version < 53:
        return await _update_by_verb(call, call.request.params["host"])
    sent = call.request.json(_Change)
    if sent.disabled_reason and sent.status != "disabled":
        raise Invalid("A disabled_reason goes with the status disabled.")
    if sent.status is None and sent.forced_down is None:
        raise Invalid("Give a status, or forced_down, or both.")
    change = HostChange(
        disabled=None if sent.status is None else sent.status == "disabled",
        disabled_reason=sent.disabled_reason,
        fenced=None if sent.forced_down is None else flag(sent.forced_down, "forced_down"),
    )
    host = await _change(call, await _host_in_path(call), change)
    now = show_exact_time(int(call.services.homes.runtime.clock.wall() * 1000))
    return json_response({"service": _render(call, host) | {"updated_at": now}})


async def delete(call: Call) -> Response:
    await call.services.compute.hosts.remove(call.request.caller, await _host_in_path(call))
    return Response(204)


async def _update_by_verb(call: Call, verb: str) -> Response:
    """Before 2.53 the path names the change, and the body names the host."""
    sent = call.request.json(_OldChange)
    if sent.binary != BINARY:
        raise NotFound(f"The only service on a host is {BINARY}.")
    reply: dict[str, Any]
    if verb == "force-down" and sent.forced_down is not None:
        call.needs(11, "force-down")
        change = HostChange(fenced=flag(sent.forced_down, "forced_down"))
        reply = {"forced_down": change.fenced}
    elif verb == "disable-log-reason" and sent.disabled_reason:
        change = HostChange(disabled=True, disabled_reason=sent.disabled_reason)
        reply = {"status": "disabled", "disabled_reason": sent.disabled_reason}
    elif verb in ("enable", "disable"):
        change, reply = HostChange(disabled=verb == "disable"), {"status": verb + "d"}
    else:
        raise Invalid(
            "Use enable, disable, disable-log-reason with a disabled_reason, "
            "or force-down with forced_down."
        )
    await _change(call, await host_named(call, sent.host), change)
    return json_response({"service": reply | {"host": sent.host, "binary": BINARY}})


async def _host_in_path(call: Call) -> Host:
    """Digits are an id here, or a repeated delete would take a host that has them as its name."""
    wanted = call.request.params["host"]
    host = await find_host(call, wanted)
    if number_in(wanted) not in (None, host.number):
        raise NotFound(f"No service has the id {wanted}. That host's is {public_id(call, host)}.")
    return host


async def _change(call: Call, host: Host, change: HostChange) -> Host:
    return await call.services.compute.hosts.change(call.request.caller, host, change)


def _render(call: Call, host: Host) -> dict[str, Any]:
    return {
        "id": public_id(call, host),
        "binary": BINARY,
        "host": host.name,
        "zone": host.site,
        "disabled_reason": host.disabled_reason,
        # Heartbeats stay out of the store, so the time of the last one is not known here.
        "updated_at": None,
        **health(host),
        **({"forced_down": host.fenced} if call.version >= 11 else {}),
    }
