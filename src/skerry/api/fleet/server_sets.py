"""/fleet/v1/server-sets."""

from contextlib import suppress
from typing import Annotated, Any, Literal

from msgspec import UNSET, Meta, UnsetType, field
from msgspec.structs import asdict

from skerry.api.compute.ages import aged_response, with_age
from skerry.api.compute.fields import (
    Fields,
    Flag,
    Key,
    Metadata,
    Numeral,
    Tag,
    Text,
    flag,
    query,
    reference,
    show_time,
)
from skerry.api.compute.launches import MAX_LIST_ITEMS
from skerry.api.fleet.resources import ROOT
from skerry.api.messages import Request, Response, json_response
from skerry.api.network import groups
from skerry.api.routing import Access, Routes
from skerry.api.services import Services
from skerry.compute.sets import templates
from skerry.compute.sets.status import statuses
from skerry.listing import Showing
from skerry.models.server_sets import (
    MaxUnavailable,
    PerSite,
    ReadySeconds,
    ServerSet,
    SetName,
    Sites,
    Template,
)
from skerry.runtime.errors import Invalid, NotFound

PATH = f"{ROOT}/server-sets"


class _SecurityGroup(Fields):
    name: Key


class _Server(Fields, kw_only=True, omit_defaults=True):
    """Those of Nova's fields that can hold for many servers at many sites."""

    flavor: Numeral = field(name="flavorRef")
    image: Key = field(name="imageRef")
    networks: Literal["auto", "none"] | list[Any] = "auto"
    security_groups: Annotated[tuple[_SecurityGroup, ...], Meta(max_length=MAX_LIST_ITEMS)] = ()
    key_name: Key | None = None
    user_data: str | None = None
    description: Text | None = None
    metadata: Metadata = field(default_factory=dict)
    tags: tuple[Tag, ...] = ()
    config_drive: Flag = False


class _Set(Fields):
    name: SetName | UnsetType = UNSET
    sites: Sites | UnsetType = UNSET
    per_site: PerSite | UnsetType = UNSET
    server: _Server | UnsetType = UNSET
    max_unavailable: MaxUnavailable | UnsetType = UNSET
    min_ready_s: ReadySeconds | UnsetType = UNSET


class _Body(Fields):
    server_set: _Set


class _OfProject(Fields):
    project_id: Key | None = None


class _AtSite(Fields):
    site: Key | None = None


class SetRoutes:
    def __init__(self, services: Services) -> None:
        self._services, self._sets = services, services.compute.sets

    def add_to(self, routes: Routes) -> None:
        routes.add("GET", PATH, self._list, Access.READER)
        routes.add("POST", PATH, self._create, Access.MEMBER)
        routes.add("GET", PATH + "/{id}", self._show, Access.READER)
        routes.add("PUT", PATH + "/{id}", self._update, Access.MEMBER)
        routes.add("DELETE", PATH + "/{id}", self._delete, Access.MEMBER)

    async def _list(self, request: Request) -> Response:
        project_id = query(request, _OfProject).project_id or request.caller.project_id
        found = self._sets.of_project(request.caller, project_id)
        return json_response({"server_sets": list(map(_outline, found))})

    async def _create(self, request: Request) -> Response:
        sent = request.json(_Body).server_set
        if UNSET in (sent.name, sent.sites, sent.per_site, sent.server):
            raise Invalid("A new server set needs name, sites, per_site and server.")
        made = await self._sets.create(request.caller, **await self._fields(request, sent))
        location = {"Location": f"{request.base_url}{PATH}/{made.id}"}
        return json_response({"server_set": _whole(request, made)}, 201, location)

    async def _show(self, request: Request) -> Response:
        homes, caller, only = self._services.homes, request.caller, query(request, _AtSite).site
        wish = await self._sets.get(caller, request.params["id"])
        if only and only not in wish.sites:
            raise Invalid(f"The set does not name the site {only!r}.")
        fleet = self._services.listing.fleet(caller, False, Showing(wants_row_ages=True))
        found, freshness = await statuses(homes, fleet, caller.token, wish, only)
        paused = templates.obstacle(homes.local, wish)
        is_whole = not paused and all(each.is_whole and not each.reason for each in found)
        rows = [with_age(asdict(each), freshness.dated_at) for each in found]
        body = _whole(request, wish) | {"paused": paused, "is_whole": is_whole, "status": rows}
        return aged_response(
            self._services, request, {"server_set": body}, freshness, is_about_sites=True
        )

    async def _update(self, request: Request) -> Response:
        fields = await self._fields(request, request.json(_Body).server_set)
        changed = await self._sets.update(request.caller, request.params["id"], **fields)
        return json_response({"server_set": _whole(request, changed)})

    async def _delete(self, request: Request) -> Response:
        await self._sets.delete(request.caller, request.params["id"])
        return Response(204)

    async def _fields(self, request: Request, sent: _Set) -> dict[str, Any]:
        fields = {name: value for name, value in asdict(sent).items() if value is not UNSET}
        if server := fields.pop("server", None):
            fields["template"] = await self._template(request, server)
        return fields

    async def _template(self, request: Request, sent: _Server) -> Template:
        services, caller, keys = self._services, request.caller, set()
        for group in sent.security_groups:
            if (key := await groups.find_key(services, caller.project_id, group.name)) is None:
                raise Invalid(groups.no_such_group(group.name))
            keys.add(key)
        public_key = None
        if sent.key_name:
            with suppress(NotFound):  # The set may have its own copy.
                pair = await services.directory.key_pairs.get(caller, caller.user_id, sent.key_name)
                public_key = pair.public_key
        return Template(
            flavor_id=reference(sent.flavor),
            image_id=reference(sent.image),
            wants_address=_wants_address(sent),
            security_groups=tuple(sorted(keys)),
            key_name=sent.key_name,
            public_key=public_key,
            user_data=sent.user_data or None,
            description=sent.description,
            metadata=sent.metadata,
            tags=tuple(dict.fromkeys(sent.tags)),
            config_drive=flag(sent.config_drive, "config_drive"),
        )


def _wants_address(sent: _Server) -> bool:
    if isinstance(sent.networks, list):
        raise Invalid(
            'A set\'s servers are on their own site\'s network, so "networks" is "auto" or "none". '
            "Nothing was done."
        )
    return sent.networks == "auto"


def _outline(wish: ServerSet) -> dict[str, Any]:
    return {
        "id": wish.id,
        "name": wish.name,
        "project_id": wish.project_id,
        "user_id": wish.user_id,
        "sites": wish.sites,
        "per_site": wish.per_site,
        "max_unavailable": wish.max_unavailable,
        "min_ready_s": wish.min_ready_s,
        "created": show_time(wish.created_at),
        "updated": show_time(wish.updated_at),
    }


def _whole(request: Request, wish: ServerSet) -> dict[str, Any]:
    """User data may hold secrets, so a mere reader is not shown it."""
    template, may_change = wish.template, request.caller.has("member", wish.project_id)
    server = _Server(
        flavor=template.flavor_id,
        image=template.image_id,
        networks="auto" if template.wants_address else "none",
        security_groups=tuple(_SecurityGroup(name=key) for key in template.security_groups),
        key_name=template.key_name,
        user_data=template.user_data if may_change else None,
        description=template.description,
        metadata=template.metadata,
        tags=template.tags,
        config_drive=template.config_drive,
    )
    return _outline(wish) | {"server": server}
