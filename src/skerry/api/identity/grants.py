"""Roles of users in projects."""

from skerry.api.identity import long_lists, views
from skerry.api.identity.fixed import OTHER_SCOPES, list_groups, refusal
from skerry.api.identity.long_lists import Row
from skerry.api.identity.views import V3
from skerry.api.messages import Request, Response
from skerry.api.routing import Access, Routes
from skerry.directory.caller import implied_roles, strongest
from skerry.identity.accounts import Accounts
from skerry.models.directory import ROLES, Project, Role, User
from skerry.runtime import Runtime
from skerry.runtime.errors import Invalid, NotFound

_FLAGS = ("effective", "include_names", "include_subtree")
_FILTERS = ("user.id", "scope.project.id", "role.id", *_FLAGS)
_NEVER_MATCHED = ("group.id", "scope.domain.id", "scope.system", "scope.OS-INHERIT:inherited_to")
"""Kinds of assignment of which Skerry has none."""


class GrantRoutes:
    def __init__(self, accounts: Accounts, runtime: Runtime) -> None:
        self._accounts, self._runtime = accounts, runtime

    def add_to(self, routes: Routes) -> None:
        roles = f"{V3}/projects/{{project}}/users/{{user}}/roles"
        routes.add("GET", roles, self._list, Access.ADMIN)
        routes.add("GET", f"{roles}/{{role}}", self._check, Access.ADMIN)
        routes.add("PUT", f"{roles}/{{role}}", self._grant, Access.ADMIN)
        routes.add("DELETE", f"{roles}/{{role}}", self._withdraw, Access.ADMIN)
        routes.add("GET", f"{V3}/role_assignments", self._assignments, Access.ADMIN)
        routes.add("GET", f"{V3}/users/{{id}}/groups", self._groups, Access.TOKEN)
        elsewhere = refusal(OTHER_SCOPES)
        for scope in ("domains/{domain}", "system"):
            routes.add(
                "PUT", f"{V3}/{scope}/users/{{user}}/roles/{{role}}", elsewhere, Access.ADMIN
            )

    async def _list(self, request: Request) -> Response:
        views.take_no_query(request)
        held = await self._accounts.roles(*_pair(request))
        return views.collection(request, "roles", [views.role(request, role) for role in held])

    async def _check(self, request: Request) -> Response:
        views.take_no_query(request)
        await self._accounts.require_role(*_pair(request), _role(request))
        return Response(204)

    async def _grant(self, request: Request) -> Response:
        await self._accounts.grant(request.caller, *_pair(request), _role(request))
        return Response(204)

    async def _withdraw(self, request: Request) -> Response:
        await self._accounts.withdraw(request.caller, *_pair(request), _role(request))
        return Response(204)

    async def _groups(self, request: Request) -> Response:
        request.caller.require_user(request.params["id"])
        await self._accounts.get(User, request.params["id"])
        return await list_groups(request)

    async def _assignments(self, request: Request) -> Response:
        wanted = views.filters(request, _FILTERS + _NEVER_MATCHED + long_lists.PAGING)
        is_effective, with_names, with_subtree = (
            views.is_true(wanted.get(flag, "false")) for flag in _FLAGS
        )
        project_id = wanted.get("scope.project.id")
        if with_subtree and not project_id:
            raise Invalid("include_subtree needs scope.project.id.")
        # The domain is every project's parent, and nothing else has children.
        is_whole_tree = with_subtree and project_id == views.DOMAIN["id"]
        pair = None if is_whole_tree else project_id, wanted.get("user.id")
        from_project_id = long_lists.marker_of(request).partition(":")[0]
        grants = self._accounts.all_grants(*pair, from_project_id)
        rows = (
            _assignment(request, project, user, role, with_names)
            if wanted.get("role.id", role) == role and wanted.keys().isdisjoint(_NEVER_MATCHED)
            else None
            for grant, project, user in filter(None, grants)
            for role in sorted(
                implied_roles(strongest(grant.roles)) if is_effective else grant.roles
            )
        )
        return await long_lists.answer(self._runtime, request, "role_assignments", rows)


def _pair(request: Request) -> tuple[str, str]:
    return request.params["project"], request.params["user"]


def _role(request: Request) -> Role:
    for role in ROLES:
        if role == request.params["role"]:
            return role
    raise NotFound(f"There is no such role. The roles are {', '.join(ROLES)}.")


def _assignment(
    request: Request, project: Project, user: User, role: Role, with_names: bool
) -> Row:
    link = views.links(request, f"projects/{project.id}/users/{user.id}/roles/{role}")["self"]
    marker = f"{project.id}:{user.id}:{role}"
    view = {
        # Keystone has none, but openstacksdk takes its next marker from it.
        "id": marker,
        "role": {"id": role, "name": role} if with_names else {"id": role},
        "user": views.mention(user) if with_names else {"id": user.id},
        "scope": {"project": views.mention(project) if with_names else {"id": project.id}},
        "links": {"assignment": link},
    }
    return Row.of(marker, view)
