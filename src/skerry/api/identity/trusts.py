"""Keystone's OS-TRUST: a user lets another act with some of their roles in one project."""

import msgspec

from skerry.api.identity import long_lists, views
from skerry.api.identity.credentials import RoleReference, expiry_us
from skerry.api.identity.long_lists import Row
from skerry.api.identity.views import V3, Json
from skerry.api.messages import Request, Response, json_response
from skerry.api.routing import Access, Routes
from skerry.api.services import Services
from skerry.directory.caller import implied_roles, strongest
from skerry.models.directory import ROLES, ApplicationCredential, Name, User
from skerry.runtime.errors import Forbidden, Invalid, NotFound

PATH = "OS-TRUST/trusts"


class _Fields(msgspec.Struct, forbid_unknown_fields=True):
    trustor_user_id: Name
    trustee_user_id: Name
    impersonation: bool
    project_id: Name
    roles: list[RoleReference] = []
    expires_at: str | None = None
    remaining_uses: int | None = None
    allow_redelegation: bool | None = None
    redelegation_count: int | None = None


class _Body(msgspec.Struct):
    trust: _Fields


class TrustRoutes:
    def __init__(self, services: Services) -> None:
        self._trusts, self._accounts = services.identity.trusts, services.identity.accounts
        self._runtime = services.homes.runtime

    def add_to(self, routes: Routes) -> None:
        path = f"{V3}/{PATH}"
        routes.add("GET", path, self._list, Access.TOKEN)
        routes.add("POST", path, self._create, Access.READER)
        routes.add("GET", path + "/{id}", self._show, Access.TOKEN)
        routes.add("DELETE", path + "/{id}", self._delete, Access.TOKEN)
        routes.add("GET", path + "/{id}/roles", self._list_roles, Access.TOKEN)
        routes.add("GET", path + "/{id}/roles/{role}", self._show_role, Access.TOKEN)

    async def _list(self, request: Request) -> Response:
        names = "trustor_user_id", "trustee_user_id"
        wanted = views.filters(request, (*names, *long_lists.PAGING))
        trusts = self._trusts.all(request.caller, wanted.get(names[0]), wanted.get(names[1]))
        rows = (Row.of(trust.id, _view(request, trust)) if trust else None for trust in trusts)
        return await long_lists.answer(self._runtime, request, "trusts", rows)

    async def _create(self, request: Request) -> Response:
        caller, fields = request.caller, request.json(_Body).trust
        if (
            fields.allow_redelegation
            or fields.redelegation_count
            or fields.remaining_uses is not None
        ):
            raise Invalid("Skerry's trusts cannot be redelegated, or limited by remaining_uses.")
        if (fields.trustor_user_id, fields.project_id) != (caller.user_id, caller.project_id):
            raise Forbidden("Only its trustor can make a trust, with a token for its project.")
        wanted = {role.id or role.name for role in fields.roles}
        if not wanted <= set(ROLES):
            raise NotFound(f"The only roles are {', '.join(ROLES)}.")
        if not (wanted and wanted <= set(caller.roles)):
            raise Forbidden(f"Choose among the roles of your token: {', '.join(caller.roles)}.")
        role = strongest(tuple(role for role in ROLES if role in wanted))
        ends_us = expiry_us(self._runtime.clock, fields.expires_at)
        trustee = await self._accounts.get(User, fields.trustee_user_id)
        trust = await self._trusts.create(caller, trustee.id, role, fields.impersonation, ends_us)
        return json_response({"trust": _view(request, trust)}, 201)

    async def _show(self, request: Request) -> Response:
        return json_response({"trust": _view(request, await self._fetch(request))})

    async def _delete(self, request: Request) -> Response:
        await self._trusts.delete(request.caller, request.params["id"])
        return Response(204)

    async def _list_roles(self, request: Request) -> Response:
        return views.collection(request, "roles", _roles(request, await self._fetch(request)))

    async def _show_role(self, request: Request) -> Response:
        if request.params["role"] not in implied_roles((await self._fetch(request)).role):
            raise NotFound("The trust does not have that role.")
        return json_response({"role": views.role(request, request.params["role"])})

    async def _fetch(self, request: Request) -> ApplicationCredential:
        views.take_no_query(request)
        return await self._trusts.get(request.caller, request.params["id"])


def mention(trust: ApplicationCredential) -> Json:
    """For a token."""
    users = {"trustor_user": {"id": trust.user_id}, "trustee_user": {"id": trust.trustee_id}}
    return {"id": trust.id, "impersonation": not trust.acts_as_trustee, **users}


def _roles(request: Request, trust: ApplicationCredential) -> list[Json]:
    return [views.role(request, role) for role in implied_roles(trust.role)]


def _view(request: Request, trust: ApplicationCredential) -> Json:
    ends_us, path = trust.expires_at_us, f"{PATH}/{trust.id}"
    return {
        "id": trust.id,
        "trustor_user_id": trust.user_id,
        "trustee_user_id": trust.trustee_id,
        "project_id": trust.project_id,
        "impersonation": not trust.acts_as_trustee,
        "expires_at": None if ends_us is None else views.timestamp(ends_us / 1e6),
        "remaining_uses": None,
        "redelegation_count": 0,
        "redelegated_trust_id": None,
        "roles": _roles(request, trust),
        "roles_links": views.links(request, f"{path}/roles") | {"next": None, "previous": None},
        "links": views.links(request, path),
    }
