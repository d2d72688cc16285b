"""Projects and users."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, Literal

import msgspec
from msgspec import UNSET, UnsetType

from skerry.api import odd_labels
from skerry.api.compute.fields import convert
from skerry.api.identity import long_lists, views
from skerry.api.identity.long_lists import Row
from skerry.api.identity.views import DOMAIN, V3, Json
from skerry.api.messages import Request, Response, json_response
from skerry.api.routing import Access, Routes
from skerry.identity import Identities
from skerry.identity.accounts import Account
from skerry.mapper import replace
from skerry.models.directory import LongText, Name, Project, Tags, Text, User
from skerry.runtime import Runtime
from skerry.runtime.errands import Asker
from skerry.runtime.errors import Invalid, NotFound, OutcomeUnknown

_ACCOUNT_FILTERS = ("name", "enabled", "domain_id", *long_lists.PAGING)
_PROJECT_FILTERS = (*_ACCOUNT_FILTERS, "parent_id", "is_domain", *views.TAG_FILTERS)


class _Fields(msgspec.Struct, forbid_unknown_fields=True):
    id: str | UnsetType = UNSET
    name: Name | UnsetType = UNSET
    description: LongText | UnsetType | None = UNSET
    enabled: bool | UnsetType = UNSET
    domain_id: Literal["default"] | None = None
    options: dict[str, Any] | None = None

    def given(self, request: Request, *names: str) -> Json:
        if self.id not in (UNSET, request.params.get("id")):
            raise Invalid("An id cannot be chosen or changed.")
        if any((self.options or {}).values()):
            raise Invalid("Skerry supports no options on projects or users.")
        if self.name is not UNSET and not self.name.strip():
            raise Invalid("A name cannot be blank.")
        values = {name: getattr(self, name) for name in ("name", "description", "enabled", *names)}
        return {name: value for name, value in values.items() if value is not UNSET}


class _ProjectFields(_Fields):
    tags: Tags | UnsetType = UNSET
    parent_id: str | None = None
    is_domain: bool = False


class _UserFields(_Fields):
    password: str | UnsetType | None = UNSET
    email: Text | UnsetType | None = UNSET
    default_project_id: Name | UnsetType | None = UNSET
    # Keystone v2's name for the default project, which Tempest still sends.
    project_id: Name | None = None


class _ProjectBody(msgspec.Struct):
    project: _ProjectFields


class _TagsBody(msgspec.Struct):
    tags: Tags


class _UserBody(msgspec.Struct):
    user: _UserFields


class _PasswordChange(msgspec.Struct):
    original_password: str
    password: str


class _PasswordBody(msgspec.Struct):
    user: _PasswordChange


class AccountRoutes:
    def __init__(self, identity: Identities, runtime: Runtime) -> None:
        self._identity, self._accounts, self._runtime = identity, identity.accounts, runtime

    def add_to(self, routes: Routes) -> None:
        for method, path, handler, access in (
            ("GET", "projects", self._list_projects, Access.TOKEN),
            ("POST", "projects", self._create_project, Access.ADMIN),
            ("GET", "projects/{id}", self._show_project, Access.TOKEN),
            ("PATCH", "projects/{id}", self._update_project, Access.ADMIN),
            ("DELETE", "projects/{id}", self._delete_project, Access.ADMIN),
            ("GET", "projects/{id}/tags", self._show_tags, Access.TOKEN),
            ("PUT", "projects/{id}/tags", self._set_tags, Access.ADMIN),
            ("DELETE", "projects/{id}/tags", self._clear_tags, Access.ADMIN),
            ("GET", "projects/{id}/tags/{tag}", self._check_tag, Access.TOKEN),
            ("PUT", "projects/{id}/tags/{tag}", self._add_tag, Access.ADMIN),
            ("DELETE", "projects/{id}/tags/{tag}", self._remove_tag, Access.ADMIN),
            ("GET", "users", self._list_users, Access.TOKEN),
            ("POST", "users", self._create_user, Access.ADMIN),
            ("GET", "users/{id}", self._show_user, Access.TOKEN),
            ("PATCH", "users/{id}", self._update_user, Access.ADMIN),
            ("DELETE", "users/{id}", self._delete_user, Access.ADMIN),
            ("POST", "users/{id}/password", self._change_password, Access.PUBLIC),
            ("GET", "users/{id}/projects", self._projects_of_user, Access.TOKEN),
        ):
            routes.add(method, f"{V3}/{path}", handler, access)

    async def _list_projects(self, request: Request) -> Response:
        wanted = views.filters(request, _PROJECT_FILTERS)
        if views.is_true(wanted.get("is_domain", "false")):
            request.caller.require("admin")
            rows = _rows([views.domain_as_project(request)], wanted)
            return await long_lists.answer(self._runtime, request, "projects", rows)
        projects = await self._candidates(request, Project, wanted)
        return await _projects(self._runtime, request, projects, wanted)

    async def _projects_of_user(self, request: Request) -> Response:
        request.caller.require_user(request.params["id"])
        user = await self._accounts.get(User, request.params["id"])
        wanted = views.filters(request, _PROJECT_FILTERS)
        grants = self._accounts.all_grants(None, user.id, long_lists.marker_of(request))
        projects = (project for _, project, _ in filter(None, grants))
        return await _projects(self._runtime, request, projects, wanted)

    async def _create_project(self, request: Request) -> Response:
        fields = _named(_project_fields(request))
        limit = self._accounts.default_limit.copied
        project = await self._accounts.create(request.caller, Project(id="", limit=limit, **fields))
        if limit not in (None, project.limit):
            raise OutcomeUnknown(
                f"Project {project.id} was made, but its region is not upgraded yet, and did not "
                "give it the limits of the default quota class. Set its quota."
            )
        return json_response({"project": views.project(request, project)}, 201)

    async def _show_project(self, request: Request) -> Response:
        views.take_no_query(request)
        is_domain = request.params["id"] == DOMAIN["id"] and request.caller.is_admin
        # Clients try a name as an id first, and must not be given the domain for a project.
        if is_domain and not self._accounts.is_known(Project, DOMAIN["id"]):
            return json_response({"project": views.domain_as_project(request)})
        return json_response({"project": views.project(request, await self._project(request))})

    async def _update_project(self, request: Request) -> Response:
        project = await self._update(request, Project, _project_fields(request))
        return json_response({"project": views.project(request, project)})

    async def _delete_project(self, request: Request) -> Response:
        await self._accounts.delete(request.caller, Project, request.params["id"])
        return Response(204)

    async def _show_tags(self, request: Request) -> Response:
        views.take_no_query(request)
        return json_response({"tags": (await self._project(request)).tags})

    async def _set_tags(self, request: Request) -> Response:
        tags = _checked_tags(request.json(_TagsBody).tags)
        return json_response({"tags": (await self._update(request, Project, {"tags": tags})).tags})

    async def _clear_tags(self, request: Request) -> Response:
        await self._update(request, Project, {"tags": ()})
        return Response(204)

    async def _check_tag(self, request: Request) -> Response:
        views.take_no_query(request)
        project, tag = await self._project(request), request.params["tag"]
        await self._accounts.check_project(project.id, lambda found: _require_tag(found, tag))
        return Response(204)

    async def _add_tag(self, request: Request) -> Response:
        (tag,) = _checked_tags([request.params["tag"]])

        def add(old: Project) -> Project:
            return replace(old, tags=convert(tuple(dict.fromkeys((*old.tags, tag))), Tags, "tags"))

        await self._accounts.update(request.caller, Project, request.params["id"], add)
        return Response(201, headers={"Location": request.base_url + request.path})

    async def _remove_tag(self, request: Request) -> Response:
        def remove(old: Project) -> Project:
            odd_labels.require_unmistakable(request, tag := request.params["tag"], old.tags)
            _require_tag(old, tag)
            return replace(old, tags=tuple(each for each in old.tags if each != tag))

        await self._accounts.update(request.caller, Project, request.params["id"], remove)
        return Response(204)

    async def _list_users(self, request: Request) -> Response:
        wanted = views.filters(request, _ACCOUNT_FILTERS)
        users = await self._candidates(request, User, wanted)
        rows = _rows((views.user(request, user) for user in users), wanted)
        return await long_lists.answer(self._runtime, request, "users", rows)

    async def _create_user(self, request: Request) -> Response:
        fields = _named(await self._user_fields(request))
        user = await self._accounts.create(request.caller, User(id="", **fields))
        return json_response({"user": views.user(request, user)}, 201)

    async def _show_user(self, request: Request) -> Response:
        views.take_no_query(request)
        request.caller.require_user(request.params["id"])
        user = await self._accounts.get(User, request.params["id"])
        return json_response({"user": views.user(request, user)})

    async def _update_user(self, request: Request) -> Response:
        user = await self._update(request, User, await self._user_fields(request))
        return json_response({"user": views.user(request, user)})

    async def _delete_user(self, request: Request) -> Response:
        await self._accounts.delete(request.caller, User, request.params["id"])
        return Response(204)

    async def _change_password(self, request: Request) -> Response:
        change = request.json(_PasswordBody).user
        token = request.headers.get("x-auth-token", "")
        sign_in, user_id = self._identity.sign_in, request.params["id"]
        await sign_in.change_password(user_id, change.original_password, change.password, token)
        request.proven = Asker("", user_id, is_admin=sign_in.has_admin_role(user_id))
        return Response(204)

    async def _project(self, request: Request) -> Project:
        request.caller.require("reader", request.params["id"])
        return await self._accounts.get(Project, request.params["id"])

    async def _candidates(
        self, request: Request, kind: type[Account], wanted: dict[str, str]
    ) -> Iterable[Account]:
        """Only an admin lists, but anybody may find their own user or project by its name."""
        caller = request.caller
        own_id = caller.user_id if kind is User else caller.project_id
        if not caller.is_admin and own_id and "name" in wanted:
            own = await self._accounts.get(kind, own_id)
            if own.name == wanted["name"]:
                return [own]
        caller.require("admin")
        if "name" not in wanted:
            return self._accounts.all(kind, long_lists.marker_of(request))
        found = await self._accounts.named(kind, wanted["name"])
        return [] if found is None else [found]

    async def _update(self, request: Request, kind: type[Account], fields: Json) -> Account:
        return await self._accounts.update(
            request.caller, kind, request.params["id"], lambda old: replace(old, **fields)
        )

    async def _user_fields(self, request: Request) -> Json:
        user = request.json(_UserBody).user
        fields = user.given(request, "password", "email", "default_project_id")
        if user.project_id is not None:
            fields.setdefault("default_project_id", user.project_id)
        if fields.get("password") is not None:
            resetter = request.caller.user_id if request.method == "PATCH" else None
            passwords = self._identity.passwords
            fields["password"] = await passwords.hash(fields["password"], urgent_for=resetter)
        return fields


def _project_fields(request: Request) -> Json:
    project = request.json(_ProjectBody).project
    if project.is_domain or project.parent_id not in (None, DOMAIN["id"]):
        raise Invalid("Skerry has one domain, and its projects do not nest.")
    fields = project.given(request, "tags")
    if "description" in fields:
        fields["description"] = fields["description"] or ""
    if "tags" in fields:
        fields["tags"] = _checked_tags(fields["tags"])
    return fields


def _checked_tags(tags: Sequence[str]) -> tuple[str, ...]:
    if any("," in tag or "/" in tag for tag in tags):
        raise Invalid("A project's tag cannot hold a comma or a slash, as no filter could name it.")
    return tuple(dict.fromkeys(tags))


def _require_tag(project: Project, tag: str) -> None:
    if tag not in project.tags:
        raise NotFound(f"The project has no tag {tag[:255]!r}.")


def _named(fields: Json) -> Json:
    if "name" not in fields:
        raise Invalid("Invalid request body: a name is required.")
    return fields


def _test(name: str, text: str) -> Callable[[Json], bool]:
    if name not in views.TAG_FILTERS:
        wanted = views.is_true(text) if name in ("enabled", "is_domain") else text
        return lambda shown: bool(shown[name] == wanted)
    tags, is_negated = set(filter(None, text.split(","))), name.startswith("not-")
    has = tags.intersection if name.endswith("-any") else tags.issubset
    return lambda shown: not tags or bool(has(shown["tags"])) != is_negated


def _rows(accounts: Iterable[Json], wanted: dict[str, str]) -> Iterator[Row | None]:
    tests = [_test(name, text) for name, text in wanted.items() if name not in long_lists.PAGING]
    for shown in accounts:
        yield Row.of(shown["id"], shown) if all(test(shown) for test in tests) else None


async def _projects(
    runtime: Runtime, request: Request, projects: Iterable[Project], wanted: dict[str, str]
) -> Response:
    rows = _rows((views.project(request, project) for project in projects), wanted)
    return await long_lists.answer(runtime, request, "projects", rows)
