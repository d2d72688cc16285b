"""The parts of Keystone that never change here, and plain refusals for those that are absent."""

from collections.abc import Callable

import msgspec

from skerry.api.errors import HttpRefusal
from skerry.api.identity import views
from skerry.api.identity.views import REGION, SERVICES, V3, Json
from skerry.api.messages import Request, Response, json_response
from skerry.api.routing import Access, Handler, Routes
from skerry.models.directory import ROLES
from skerry.runtime.errors import Conflict, Forbidden, NotFound

OTHER_SCOPES = "roles on a domain or the system; grant the role in a project"
UNSUPPORTED = {
    "groups": "user groups",
    "credentials": "stored credentials",
    "policies": "policy documents",
    "limits": "unified limits; use the compute API's quotas",
    "registered_limits": "unified limits; use the compute API's quotas",
    "role_inferences": "custom role inferences",
    "roles/{id}/implies": "custom role inferences",
    "users/{id}/groups": "user groups",
    "users/{id}/access_rules": "access rules",
    "users/{id}/credentials/OS-EC2": "stored credentials",
    "projects/{id}/groups/{group}/roles": "user groups",
    "domains/{id}/users/{user}/roles": OTHER_SCOPES,
    "system/users/{user}/roles": OTHER_SCOPES,
}


class _NewRole(msgspec.Struct):
    name: str


class _NewRoleBody(msgspec.Struct):
    role: _NewRole


def add_fixed_routes(routes: Routes) -> None:
    routes.add("GET", "/identity", _versions, Access.PUBLIC)
    routes.add("GET", V3, _version, Access.PUBLIC)
    _add_table(routes, "domain", _domains, ("name", "enabled"))
    _add_table(routes, "role", _roles, ("name", "domain_id"), create=_create_role)
    _add_table(routes, "region", _regions, ("parent_region_id",))
    _add_table(routes, "service", _services, ("name", "type"))
    _add_table(routes, "endpoint", _endpoints, ("service_id", "interface", "region_id"))
    routes.add("GET", f"{V3}/groups", list_groups, Access.TOKEN)
    for path, feature in UNSUPPORTED.items():
        for method in ("POST",) if path in ("groups", "users/{id}/groups") else ("GET", "POST"):
            routes.add(method, f"{V3}/{path}", refusal(feature), Access.TOKEN)


async def list_groups(request: Request) -> Response:
    """None can be made, so there are none."""
    views.filters(request, ("name", "domain_id", "limit", "marker"))
    return views.collection(request, "groups", [])


def refusal(feature: str) -> Handler:
    async def refuse(request: Request) -> Response:
        raise HttpRefusal(400, f"Skerry does not support {feature}. Nothing was done.")

    return refuse


def _add_table(
    routes: Routes,
    noun: str,
    rows: Callable[[Request], list[Json]],
    filters: tuple[str, ...],
    create: Handler | None = None,
) -> None:
    async def index(request: Request) -> Response:
        wanted = views.filters(request, filters).items()
        found = [row for row in rows(request) if all(_is(row[n], text) for n, text in wanted)]
        return views.collection(request, f"{noun}s", found)

    async def show(request: Request) -> Response:
        views.take_no_query(request)
        for row in rows(request):
            if row["id"] == request.params["id"]:
                return json_response({noun: row})
        raise NotFound(f"{noun.capitalize()} {request.params['id'][:255]} could not be found.")

    async def change(request: Request) -> Response:
        raise Forbidden(f"Skerry's {noun}s are fixed. Nothing was changed.")

    routes.add("GET", f"{V3}/{noun}s", index, Access.TOKEN)
    routes.add("GET", f"{V3}/{noun}s/{{id}}", show, Access.TOKEN)
    routes.add("POST", f"{V3}/{noun}s", create or change, Access.ADMIN)
    for method in ("PATCH", "DELETE"):
        routes.add(method, f"{V3}/{noun}s/{{id}}", change, Access.ADMIN)


def _is(value: str | bool | None, text: str) -> bool:
    if isinstance(value, bool):
        return value == views.is_true(text)
    return value is not None and value.lower() == text.lower()


async def _create_role(request: Request) -> Response:
    name = request.json(_NewRoleBody).role.name
    if name in ROLES:
        raise Conflict(f"The role {name} already exists.")
    raise Forbidden(f"Skerry's roles are fixed: {', '.join(ROLES)}. Nothing was changed.")


async def _versions(request: Request) -> Response:
    return json_response({"versions": {"values": [_version_document(request)]}}, 300)


async def _version(request: Request) -> Response:
    return json_response({"version": _version_document(request)})


def _version_document(request: Request) -> Json:
    return {
        "id": "v3.14",
        "status": "stable",
        "updated": "2020-04-07T00:00:00Z",
        "links": [{"rel": "self", "href": f"{request.base_url}{V3}/"}],
        "media-types": [
            {"base": "application/json", "type": "application/vnd.openstack.identity-v3+json"}
        ],
    }


def _domains(request: Request) -> list[Json]:
    return [views.domain(request)]


def _roles(request: Request) -> list[Json]:
    return [views.role(request, name) for name in ROLES]


def _regions(request: Request) -> list[Json]:
    links = views.links(request, f"regions/{REGION}")
    return [{"id": REGION, "description": "", "parent_region_id": None, "links": links}]


def _services(request: Request) -> list[Json]:
    return [
        {"id": kind, "type": kind, "name": name, "enabled": True}
        | {"links": views.links(request, f"services/{kind}")}
        for kind, (name, _) in SERVICES.items()
    ]


def _endpoints(request: Request) -> list[Json]:
    return [
        endpoint
        | {"service_id": service, "enabled": True}
        | {"links": views.links(request, f"endpoints/{endpoint['id']}")}
        for service in SERVICES
        for endpoint in views.endpoints(request, service)
    ]
