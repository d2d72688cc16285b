"""/floatingips. Each is an address of one site's own network, and binds only at that site."""

import re
from functools import partial
from typing import Final

from msgspec import UNSET, UnsetType
from msgspec.structs import asdict

from skerry.api.compute.ages import aged_response
from skerry.api.compute.fields import Fields, Key, Text
from skerry.api.messages import Request, Response, json_response
from skerry.api.network import model, port_changes, requests, sites, whereabouts
from skerry.api.network.canvass import Canvass, Leads, may_lack_sites
from skerry.api.network.requests import New, sent_fields
from skerry.api.network.routers import require_external
from skerry.api.network.selection import Row, next_link, owned_by, select, trim, values_of
from skerry.api.network.sites import Run
from skerry.api.network.walks import Walks
from skerry.api.services import Services
from skerry.compute.attachments.ports import orders
from skerry.compute.attachments.ports.floating import no_way_to
from skerry.compute.attachments.ports.orders import Bound, FloatingFields, PortDetails, Scan
from skerry.compute.launching.nearness import project_sites
from skerry.mapper import replace
from skerry.mapper.ages import Freshness
from skerry.models.ports import Floating, FloatingRow
from skerry.networks import edits, subnets
from skerry.networks.ids import EXTERNAL_NETWORK
from skerry.runtime.errors import Invalid, Unavailable

KIND: Final = "floatingip"
NOUN = "floating address"
_ADDRESS = re.compile(r"[0-9]{1,3}(\.[0-9]{1,3}){3}")


class _Changes(Fields):
    description: Text | UnsetType = UNSET
    port_id: Text | UnsetType | None = UNSET
    fixed_ip_address: Text | None = None


class _New(New, kw_only=True):
    floating_network_id: Key
    port_id: Text | UnsetType | None = UNSET
    fixed_ip_address: Text | None = None
    floating_ip_address: Text | None = None
    # A site's own subnet, which chooses that site.
    subnet_id: Text | None = None


async def list_all(walks: Walks, services: Services, request: Request) -> Response:
    port_id = request.args.get("port_id", "")
    if request.query == f"port_id={port_id}" and (ahead := walks.port(request.caller, port_id)):
        (port, listed), rows = ahead, []
        if floating := port.floating:
            row = FloatingRow(
                id=floating.id, project_id=listed.server.project_id, floating=floating
            )
            row, details = replace(row, port_id=port_id), PortDetails.of(port, listed.server)
            rows.append(_row(Bound(row, port.address, listed.server.id, details)))
        freshness = Freshness(listed.age.ms, dated_at=listed.age.dated_at)
        return aged_response(services, request, {f"{KIND}s": rows}, freshness)
    select(request, [_row(_SAMPLE)])  # A filter is refused even if there is no row.
    canvass = Canvass(services, request)
    rows, marker = await sites.page_of(request, partial(_after, services, request, canvass))
    if not (rows or "marker" in request.args):
        canvass.refuse_to_guess(NOUN)
    body: Row = {f"{KIND}s": [trim(request, row) for row in rows]}
    if marker:
        body[f"{KIND}s_links"] = next_link(request, marker)
    return aged_response(
        services, request, body, canvass.freshness, is_about_sites=may_lack_sites(request)
    )


async def _after(
    services: Services, request: Request, canvass: Canvass, marker: str | None, limit: int
) -> Run:
    caller, is_descending = request.caller, sites.is_descending(request)
    named = (tuple(values_of(request, name)) for name in ("port_id", "floating_ip_address"))
    scan = Scan(caller.token, None, tuple(values_of(request, "id")), tuple(filter(None, named)))
    scan = replace(scan, after=marker, is_descending=is_descending, limit=limit + 1)
    runs = []
    for project_id in sites.projects_listed(request):
        stand_in = None
        if scan.ids and all(scan.ids):
            homes = [await model.home_of_id(services, each) for each in scan.ids]
            leads = Leads({home.name: {} for home in homes if home})
        elif (port_ids := tuple(values_of(request, "port_id"))) and all(port_ids):
            leads = await whereabouts.leads_to(services, request, port_ids)
            scan = replace(scan, port_ids=port_ids)
        else:
            leads = Leads({site: {} for site in await canvass.sites_of(project_id, kind=KIND)})
            stand_in = None if scan.ids else orders.TOLD_FLOATING
        asked = replace(scan, project_id=project_id)
        for site, found in (await canvass.scan(leads, orders.FLOATING, asked, stand_in)).items():
            own = (each for each in found.floating if project_id in (None, each.row.project_id))
            rows = [_row(each) for each in own if sites.is_past(each.row.id, marker, is_descending)]
            unknown = {"status": "UNKNOWN"} if site in canvass.stood_in_for else {}
            runs.append(Run([row | unknown for row in select(request, rows)], found.reached))
    return sites.merged(runs, is_descending, limit)


async def of_project(services: Services, request: Request) -> tuple[list[Bound], Freshness]:
    """All of the caller's own."""
    caller, canvass, found = request.caller, Canvass(services, request), dict[str, Bound]()
    scan = Scan(caller.token, caller.project_id)
    leads = Leads({site: {} for site in await canvass.sites_of(caller.project_id, kind=KIND)})
    while leads:
        pages = await canvass.scan(leads, orders.FLOATING, scan, orders.TOLD_FLOATING)
        found |= {each.row.id: each for page in pages.values() for each in page.floating}
        reached = {site: page.reached for site, page in pages.items() if page.reached}
        leads = Leads({site: {} for site in reached})
        scan = replace(scan, after=min(reached.values(), default=None))
    if not found:
        canvass.refuse_to_guess(NOUN)
    return list(found.values()), canvass.freshness


async def show(services: Services, request: Request) -> Response:
    own = await _unlistable(services, request, request.params["id"])
    row = _row(own) if own else await current(services, request)
    return json_response({KIND: trim(request, row)})


async def _unlistable(services: Services, request: Request, address: str) -> Bound | None:
    """The one with that address at this site, if a list that has it would be refused.

    Stock clients try an address as an id, and then list them all, which a cut site cannot do. While
    the list works they go by that, as only it shows whether another site has the same address.
    """
    if not _ADDRESS.fullmatch(address):
        return None
    homes, caller = services.homes, request.caller
    project_id = None if caller.is_admin else caller.project_id
    scan = Scan(caller.token, project_id, needles=((address,),))
    own, canvass = None, Canvass(services, request)
    try:
        here = await _all_at(services, homes.site, scan)
        if own := next((each for each in here if each.row.floating.address == address), None):
            await canvass.ask(await canvass.sites_of(project_id, kind=KIND), orders.FLOATING, scan)
    except Unavailable:
        return own
    return None


async def _all_at(services: Services, site: str, scan: Scan) -> list[Bound]:
    found: list[Bound] = []
    while True:
        page = await services.homes.read(site, orders.FLOATING, scan)
        found += page.floating
        if not page.reached:
            return found
        scan = replace(scan, after=page.reached)


async def current(services: Services, request: Request) -> Row:
    return _row(await find(services, request, request.params["id"]))


async def find(services: Services, request: Request, floating_id: str) -> Bound:
    site, scan = (
        await _site_of(services, floating_id),
        Scan(request.caller.token, ids=(floating_id,)),
    )
    for found in (await services.homes.read(site, orders.FLOATING, scan)).floating:
        return found
    raise edits.not_found(NOUN, floating_id)


async def create(services: Services, request: Request) -> Response:
    body, topology = requests.body_of(request, KIND, _New), services.homes.topology
    if body.name is not UNSET:
        raise Invalid("A floating address has no name. Nothing was done.")
    await require_external(services, request, body.floating_network_id)
    site = None
    if body.subnet_id:
        home = model.site_of_id(topology, body.subnet_id)
        if home is None or model.subnet_id(home) != body.subnet_id:
            raise Invalid("A floating address comes from a site's own subnet, and that is none.")
        site = home.name
    wanted = (
        str(subnets.parse_address(body.floating_ip_address)) if body.floating_ip_address else ""
    )
    order = orders.MakeFloating(requests.owner_of(request, body), wanted, _fields(body))
    return json_response({KIND: await _send(services, request, site, order)}, 201)


async def update(services: Services, request: Request) -> Response:
    fields = _fields(requests.body_of(request, KIND, _Changes))
    return json_response({KIND: await edit(services, request, fields)})


async def edit(services: Services, request: Request, fields: FloatingFields) -> Row:
    site = await _site_of(services, floating_id := request.params["id"])
    return await _send(services, request, site, orders.EditFloating(floating_id, fields))


async def delete(services: Services, request: Request) -> Response:
    site = await _site_of(services, floating_id := request.params["id"])
    await sites.send(services, request, site, orders.EditFloating(floating_id, None))
    return Response(204)


async def _send(
    services: Services,
    request: Request,
    site: str | None,
    order: orders.MakeFloating | orders.EditFloating,
) -> Row:
    port_id = (order.fields and order.fields.port_id) or ""

    async def attempt() -> orders.Done:
        chosen = await _site_with_port(services, request, port_id, site)
        if chosen is None and isinstance(order, orders.MakeFloating):
            chosen = next(iter(project_sites(services.homes, order.project_id)), None)
        return await sites.send(services, request, chosen or services.homes.site, order)

    done = await whereabouts.chasing(services, request, attempt)
    assert done.floating is not None
    return _row(done.floating)


async def _site_of(services: Services, floating_id: str) -> str:
    if (home := await model.home_of_id(services, floating_id)) is None:
        raise edits.not_found(NOUN, floating_id)
    return home.name


async def _site_with_port(
    services: Services, request: Request, port_id: str, site: str | None
) -> str | None:
    if not port_id:
        return site
    if server_id := model.server_id_of(port_id):
        await port_changes.server_with_port(services, request, server_id)
        raise no_way_to(port_id)
    if (found := await whereabouts.site_of(services, request, port_id)) is None:
        raise edits.not_found("port", port_id)
    if site is None or site == found:
        return found
    found, row, _ = await whereabouts.find(services, request, port_id)
    if found != site and (row.server_id or not row.port.can_follow):
        raise Invalid(
            f"The floating address is at {site}, and the port is at {found}. Nothing was done. "
            "Make one with that port_id, or with the subnet_id of that site's own subnet."
        )
    await whereabouts.bring(services, request, row.project_id, [port_id], site)
    return site


def _fields(body: _New | _Changes) -> FloatingFields:
    port_id = UNSET if body.port_id is UNSET else body.port_id or ""
    labels = sent_fields(body, "description")
    return FloatingFields(port_id=port_id, fixed_address=body.fixed_ip_address or "", **labels)


def _row(bound: Bound) -> Row:
    row, floating = bound.row, bound.row.floating
    return {
        "id": row.id,
        "description": floating.description,
        "floating_network_id": EXTERNAL_NETWORK,
        "floating_ip_address": floating.address,
        "port_id": row.port_id or None,
        "port_details": asdict(bound.details) if bound.details else None,
        "fixed_ip_address": bound.fixed_address or None,
        "router_id": floating.needs[0] if row.port_id else None,
        "status": "ACTIVE" if row.port_id else "DOWN",
        "tags": list(floating.tags),
        **model.times_of(row.id, floating.updated_at),
        **owned_by(row.project_id),
    }


_SAMPLE = Bound(FloatingRow(id="0", project_id="", floating=Floating(id="0", address="")), "", "")
