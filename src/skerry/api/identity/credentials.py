"""Application credentials."""

from datetime import UTC, datetime
from typing import Any

import msgspec

from skerry.api.identity import views
from skerry.api.identity.views import V3, Json
from skerry.api.messages import Request, Response, json_response
from skerry.api.routing import Access, Routes
from skerry.api.services import Services
from skerry.directory import Caller
from skerry.directory.caller import implied_roles, strongest
from skerry.models.directory import ApplicationCredential, LongText, Name, Role
from skerry.runtime import Clock
from skerry.runtime.errors import Forbidden, Invalid

LAST_YEAR = 9000


class RoleReference(msgspec.Struct):
    id: str | None = None
    name: str | None = None


class _Fields(msgspec.Struct, forbid_unknown_fields=True):
    name: Name
    secret: str | None = None
    description: LongText | None = None
    expires_at: str | None = None
    roles: list[RoleReference] | None = None
    unrestricted: bool | None = None
    access_rules: list[Any] | None = None


class _Body(msgspec.Struct):
    application_credential: _Fields


class CredentialRoutes:
    def __init__(self, services: Services) -> None:
        self._credentials = services.identity.credentials
        self._clock = services.homes.runtime.clock

    def add_to(self, routes: Routes) -> None:
        path = f"{V3}/users/{{user}}/application_credentials"
        routes.add("GET", path, self._list, Access.TOKEN)
        routes.add("POST", path, self._create, Access.READER)
        routes.add("GET", f"{path}/{{id}}", self._show, Access.TOKEN)
        routes.add("DELETE", f"{path}/{{id}}", self._delete, Access.TOKEN)

    async def _list(self, request: Request) -> Response:
        name = views.filters(request, ("name",)).get("name")
        held = self._credentials.all(request.caller, request.params["user"])
        rows = [_view(request, each) for each in held if name in (None, each.name)]
        return views.collection(request, "application_credentials", rows)

    async def _create(self, request: Request) -> Response:
        if request.params["user"] != request.caller.user_id:
            raise Forbidden("An application credential can be made only by its own user.")
        fields = request.json(_Body).application_credential
        if fields.access_rules:
            raise Invalid("Skerry does not support access rules. Choose a weaker role instead.")
        named_roles = _named_roles(request.caller, fields.roles or [])
        credential, secret = await self._credentials.create(
            request.caller,
            name=fields.name,
            role=strongest(named_roles or request.caller.roles),
            named_roles=named_roles,
            secret=fields.secret,
            description=fields.description,
            expires_at_us=expiry_us(self._clock, fields.expires_at),
            unrestricted=bool(fields.unrestricted),
        )
        view = _view(request, credential) | {"secret": secret}
        return json_response({"application_credential": view}, 201)

    async def _show(self, request: Request) -> Response:
        views.take_no_query(request)
        user_id, credential_id = request.params["user"], request.params["id"]
        credential = await self._credentials.get(request.caller, user_id, credential_id)
        return json_response({"application_credential": _view(request, credential)})

    async def _delete(self, request: Request) -> Response:
        await self._credentials.delete(request.caller, request.params["user"], request.params["id"])
        return Response(204)


def expiry_us(clock: Clock, text: str | None) -> int | None:
    if text is None:
        return None
    try:
        moment = datetime.fromisoformat(text)
    except ValueError:
        raise Invalid("expires_at must be an ISO 8601 time.") from None
    seconds = (moment if moment.tzinfo else moment.replace(tzinfo=UTC)).timestamp()
    if seconds <= clock.wall() or moment.year > LAST_YEAR:
        raise Invalid(f"expires_at must be in the future, and by the year {LAST_YEAR}.")
    return round(seconds * 1_000_000)


def _named_roles(caller: Caller, roles: list[RoleReference]) -> tuple[Role, ...]:
    wanted = {role.id or role.name for role in roles}
    if not wanted <= set(caller.roles):
        raise Invalid(f"Choose among the roles of your token: {', '.join(caller.roles)}.")
    return tuple(role for role in caller.roles if role in wanted)


def _view(request: Request, credential: ApplicationCredential) -> Json:
    ends_us = credential.expires_at_us
    roles = credential.named_roles or implied_roles(credential.role)
    path = f"users/{credential.user_id}/application_credentials/{credential.id}"
    return {
        "id": credential.id,
        "name": credential.name,
        "description": credential.description,
        "user_id": credential.user_id,
        "project_id": credential.project_id,
        "expires_at": None if ends_us is None else views.timestamp(ends_us / 1e6)[:-1],
        "unrestricted": credential.unrestricted,
        "roles": [{"id": role, "name": role} for role in roles],
        "access_rules": [],
        "links": views.links(request, path),
    }
