"""One server: show, update, delete, and its addresses."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from msgspec import UNSET, UnsetType, field

from skerry.api.compute import host_statuses
from skerry.api.compute.ages import age_headers, dated_reply, stated, wants_ages
from skerry.api.compute.calls import Call, ComputeRoutes, after
from skerry.api.compute.fields import DiskConfig, Fields, Name, Text, ip_address, switch
from skerry.api.compute.server_view import (
    Detail,
    ServerView,
    bare_addresses,
    shared_view,
)
from skerry.api.messages import Response, json_response
from skerry.api.network import groups
from skerry.api.routing import Access
from skerry.api.shown_names import has_names
from skerry.compute.orders import Action, Edit
from skerry.compute.servers.actions import as_known, require_roll_called, visible_server
from skerry.compute.service import SHOW_TIMEOUT_S
from skerry.compute.site.settings import stays_current
from skerry.mapper.ages import BOUND_MS, EXACT, Age, Freshness
from skerry.mapper.schema import decode_record
from skerry.models.plans import Group
from skerry.models.servers import Server, site_number_of
from skerry.runtime.errors import NotFound, Unavailable

_ASK_AGAIN_AFTER_S = 0.25
_CURRENT = age_headers(EXACT)
# Before a kept answer that shows the names of groups or networks.
_NAMED = b"n"
# Clients repeat a search's `all_projects` here, where an admin sees every project anyway.
_SHOW_TAKES = ("freshness", "complete", "all_projects", "all_tenants")


class ServerChanges(Fields):
    name: Name | UnsetType = UNSET
    description: Text | UnsetType | None = UNSET
    access_ipv4: Text | UnsetType = field(default=UNSET, name="accessIPv4")
    access_ipv6: Text | UnsetType = field(default=UNSET, name="accessIPv6")
    disk_config: DiskConfig | UnsetType = field(default=UNSET, name="OS-DCF:diskConfig")

    def edit(self, call: Call) -> Edit:
        call.check_fields(self, description=19)
        ipv4, ipv6 = self.access_ipv4, self.access_ipv6
        return Edit(
            name=self.name,
            description=self.description,
            access_ipv4=UNSET if ipv4 is UNSET else ip_address(ipv4, 4),
            access_ipv6=UNSET if ipv6 is UNSET else ip_address(ipv6, 6),
            disk_config=self.disk_config,
        )


class _Update(Fields):
    server: ServerChanges


def add_routes(routes: ComputeRoutes) -> None:
    routes.add("GET", "/servers/{id}", show, Access.READER, takes=_SHOW_TAKES, glance=glance)
    routes.add("PUT", "/servers/{id}", update, Access.MEMBER)
    routes.add("DELETE", "/servers/{id}", delete, Access.MEMBER)
    routes.add("GET", "/servers/{id}/ips", list_addresses, Access.READER)
    routes.add("GET", "/servers/{id}/ips/{network}", list_addresses_on, Access.READER)
    routes.add("GET", "/servers/{id}/os-security-groups", list_security_groups, Access.READER)


def view_for(call: Call) -> ServerView:
    return shared_view(call.request.base_url, call.version, call.request.caller.is_admin)


async def fetch(call: Call) -> Server:
    """The path's server, from its home."""
    server = await call.services.compute.show(call.request.caller, call.request.params["id"])
    return await _with_latest_names(call, server) if has_names(server) else server


async def _with_latest_names(call: Call, server: Server) -> Server:
    server = await call.services.shown_names.as_latest(server)
    call.request.reply_headers |= call.services.shown_names.headers(server.project_id)
    return server


async def act(call: Call, action: Action) -> Server:
    request = call.request
    return await call.services.compute.act(request.caller, request.params["id"], action, request.id)


async def user_data_of(call: Call, server: Server) -> str | None:
    if not server.has_user_data:
        return None
    return await call.services.compute.user_data(call.request.caller, server.id)


def glance(call: Call) -> Callable[[], Response] | None:
    """The usual status call: a tenant asks a server's own site, and for nothing more."""
    request, compute = call.request, call.services.compute
    caller, server_id = request.caller, request.params["id"]
    if request.query or caller.is_admin or not compute.may_read_here(server_id):
        return None

    homes = call.services.homes

    def render() -> bytes:
        server, mark = as_known(homes, visible_server(homes.local, caller, server_id)), b""
        if (server.ports or server.own_groups) and has_names(server):
            server, mark = call.services.shown_names.as_known(server), _NAMED
        row = shared_view(request.base_url, call.version, False).single(server)
        return mark + json_response({"server": row}).body

    def with_names(body: bytes, is_kept: bool) -> Response:
        shown, project_id = call.services.shown_names, caller.project_id
        body = render() if is_kept and shown.may_have_changed(project_id) else body
        return Response(200, body.removeprefix(_NAMED), _CURRENT | shown.headers(project_id))

    def answer() -> Response:
        require_roll_called(homes)
        if not (commons := homes.runtime.commons) or homes.replica.has_stalled:
            if (body := render())[:1] == _NAMED:
                return with_names(body, is_kept=False)
            return Response(200, body, _CURRENT.copy())
        local = homes.local
        # A restore brings back rows that were once current, and their answers must not come too.
        stored, era = local.row(Server, server_id) or b"", local.restored_at
        key = f"show {era} {call.version} {caller.project_id} {request.base_url} ".encode() + stored
        if (kept := commons.rows.get(key)) is not None:
            body = kept
        else:
            body, server = render(), decode_record(Server, stored)
            # A member's answer changes when its group is deleted, although its row does not.
            if server.group is None and stays_current(local, server):
                commons.rows.put(key, body)
        if body[:1] == _NAMED:
            return with_names(body, kept is not None)
        return Response(200, body, _CURRENT.copy())

    return answer


async def show(call: Call) -> Response:
    request = call.request
    caller = request.caller
    try:
        server = await call.services.compute.show(caller, request.params["id"])
    except Unavailable as error:
        return await _show_last_known(call, error)
    return await _show_current(call, server)


async def _show_current(call: Call, server: Server) -> Response:
    if has_names(server):
        server = await _with_latest_names(call, server)
    row = view_for(call).single(server)
    await _add_for_admin(call, row, server)
    if call.request.query:
        return _with_age(call, row, EXACT)
    return json_response({"server": row}, 200, _CURRENT.copy())


async def _add_for_admin(call: Call, row: Detail, server: Server) -> None:
    """What the server's record does not hold."""
    if call.request.caller.is_admin and call.version >= 3:
        row.admin_user_data = await user_data_of(call, server)
    await host_statuses.add_to(call, row, server)


async def after_change(call: Call, server: Server) -> Detail:
    """The reply to an update or a rebuild."""
    row = view_for(call).after_change(server)
    if call.version >= 75:
        with after("The server was changed"):
            await _add_for_admin(call, row, server)
    return row


async def _show_last_known(call: Call, why: Unavailable) -> Response:
    """Only a server's home may call it missing, so without a row the answer stays 503."""
    request = call.request
    homes = call.services.homes
    # A read at the server's own site is linearizable or refused.
    is_home = site_number_of(request.params["id"]) == homes.topology.group(homes.site).number
    if is_home or switch(request.age_args.get("complete"), "complete"):
        raise why
    known = await call.services.listing.last_known(request.caller, request.params["id"])
    if known is None:
        raise why
    # After a heal, the index may reach the home again some seconds before this node does.
    now, age = homes.runtime.clock.monotonic, Age(known.age.ms or 1, known.age.dated_at)
    while not known.is_unavailable and age.at(now()) < SHOW_TIMEOUT_S * 1000:
        await asyncio.sleep(_ASK_AGAIN_AFTER_S)
        with suppress(Unavailable):
            server = await call.services.compute.show(request.caller, known.server.id)
            return await _show_current(call, server)
    row = view_for(call).single(known.server)
    row.status, row.power_state = "UNKNOWN", 0
    if host_statuses.is_shown(call):
        row.host_status = "UNKNOWN"
    moment = now()
    return _with_age(call, row, Freshness(age.at(moment), BOUND_MS, (known.server.site,), moment))


def _with_age(call: Call, row: Detail, freshness: Freshness) -> Response:
    def render(moment: float) -> Response:
        aged, body = freshness.at(moment), dict[str, object](server=row)
        if wants_ages(call.request):
            row.age_ms, body["freshness"] = aged.age_ms, stated(aged)
        return json_response(body, 200, age_headers(aged))

    return dated_reply(call.services, render)


async def update(call: Call) -> Response:
    server = await act(call, call.request.json(_Update).server.edit(call))
    return json_response({"server": await after_change(call, server)})


async def delete(call: Call) -> Response:
    request = call.request
    await call.services.compute.delete(request.caller, request.params["id"], request.id)
    return Response(204)


async def list_addresses(call: Call) -> Response:
    return json_response({"addresses": bare_addresses(await fetch(call))})


async def list_addresses_on(call: Call) -> Response:
    addresses, network = bare_addresses(await fetch(call)), call.request.params["network"]
    if network not in addresses:
        raise NotFound(f"The server has no address on network {network[:255]}.")
    return json_response(addresses)


async def list_security_groups(call: Call) -> Response:
    server = await fetch(call)
    services, project_id, keys = call.services, server.project_id, server.all_groups
    plan = await groups.of_server(services, call.request.caller, project_id, keys.keys())
    found = filter(None, (plan.find(Group, key) for key in keys))
    rows = [groups.nova_row(services.homes.local, project_id, plan, group) for group in found]
    return json_response({"security_groups": rows})
