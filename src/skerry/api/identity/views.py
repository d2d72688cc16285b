"""Keystone's shapes for records, lists and the service catalog."""

from collections.abc import Collection
from datetime import UTC, datetime, timedelta
from typing import Any

from skerry.api.messages import Request, Response, json_response
from skerry.models.directory import Project, User
from skerry.runtime.errors import Invalid

V3 = "/identity/v3"
DOMAIN = {"id": "default", "name": "Default"}
REGION = "RegionOne"
"""OpenStack's word: the whole fleet is one of its regions."""
SERVICES = {
    "identity": ("keystone", V3),
    "compute": ("nova", "/compute/v2.1"),
    "image": ("glance", "/image"),
    "network": ("neutron", "/network"),
    "block-storage": ("cinder", "/volume/v3"),
    # For clients that are older than that name.
    "volumev3": ("cinderv3", "/volume/v3"),
    "placement": ("placement", "/placement"),
}
INTERFACES = ("public", "internal", "admin")
TAG_FILTERS = ("tags", "tags-any", "not-tags", "not-tags-any")
_FREE_TEXT = ("name", *TAG_FILTERS)
EPOCH = datetime(1970, 1, 1, tzinfo=UTC)

Json = dict[str, Any]


def take_no_query(request: Request) -> None:
    """For one record. Clients repeat a search's domain when they try its name as an id."""
    request.take_only("domain_id=default")


def links(request: Request, path: str) -> Json:
    return {"self": f"{request.base_url}{V3}/{path}"}


def collection(request: Request, name: str, rows: list[Json]) -> Response:
    return json_response({name: rows, "links": paging_links(request, None)})


def paging_links(request: Request, next_url: str | None) -> Json:
    return {"self": request.base_url + request.path, "next": next_url, "previous": None}


def filters(request: Request, supported: Collection[str]) -> dict[str, str]:
    """The query's fields. Stock clients spell an absent one as None, but that is a name too."""
    given = {n: value for n, value in request.args.items() if value != "None" or n in _FREE_TEXT}
    if unknown := sorted(given.keys() - set(supported)):
        raise Invalid(
            f"This list cannot be filtered by {unknown[0][:50]!r}. "
            f"It takes: {', '.join(supported) or 'no filters'}."
        )
    return given


def is_true(flag: str) -> bool:
    """As in Keystone, anything that does not say no."""
    return flag.strip().lower() not in ("0", "f", "false", "off", "n", "no")


def timestamp(seconds: float) -> str:
    return (EPOCH + timedelta(seconds=seconds)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def role(request: Request, name: str) -> Json:
    """A role's id is its name."""
    return {
        "id": name,
        "name": name,
        "domain_id": None,
        "description": None,
        "options": {"immutable": True},
        "links": links(request, f"roles/{name}"),
    }


def project(request: Request, record: Project) -> Json:
    return {
        "id": record.id,
        "name": record.name,
        "description": record.description,
        "enabled": record.enabled,
        "tags": record.tags,
        "domain_id": DOMAIN["id"],
        "parent_id": DOMAIN["id"],
        "is_domain": False,
        "options": {},
        "links": links(request, f"projects/{record.id}"),
    }


def domain(request: Request) -> Json:
    details = {"description": "The only domain", "enabled": True, "tags": [], "options": {}}
    return {**DOMAIN, **details, "links": links(request, "domains/default")}


def domain_as_project(request: Request) -> Json:
    """In Keystone a domain is also a project: the parent of those that have no other."""
    place = {"domain_id": None, "parent_id": None, "is_domain": True}
    return domain(request) | place | {"links": links(request, "projects/default")}


def user(request: Request, record: User) -> Json:
    optional = {
        "email": record.email,
        "description": record.description,
        "default_project_id": record.default_project_id,
    }
    return {
        "id": record.id,
        "name": record.name,
        "enabled": record.enabled,
        "domain_id": DOMAIN["id"],
        "password_expires_at": None,
        "options": {},
        "links": links(request, f"users/{record.id}"),
    } | {name: value for name, value in optional.items() if value is not None}


def mention(record: Project | User) -> Json:
    return {"id": record.id, "name": record.name, "domain": DOMAIN}


def endpoints(request: Request, service: str) -> list[Json]:
    """Every service is at the address that the client is already talking to."""
    return [
        {
            "id": f"{service}-{interface}",
            "interface": interface,
            "region": REGION,
            "region_id": REGION,
            "url": request.base_url + SERVICES[service][1],
        }
        for interface in INTERFACES
    ]


def catalog(request: Request) -> list[Json]:
    return [
        {"id": service, "type": service, "name": name, "endpoints": endpoints(request, service)}
        for service, (name, _) in SERVICES.items()
    ]
