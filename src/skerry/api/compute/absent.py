"""Nova's resources that Skerry does not have. Each answers 501 and names the feature.

A read that Skerry can answer truly, if only with an empty list, is answered.
"""

from functools import partial

from skerry.api.compute.calls import Call, CallHandler, ComputeRoutes
from skerry.api.compute.fields import unsupported
from skerry.api.messages import Response, json_response
from skerry.api.routing import Access
from skerry.runtime.errors import NotFound

_PROXIES = "Nova's old proxies for other services; use the image and network APIs"
_COLLECTIONS = {
    "/extensions": "the old list of extensions",
    "/os-networks": _PROXIES,
    "/os-tenant-networks": _PROXIES,
    "/os-security-groups": _PROXIES,
    "/os-security-group-rules": _PROXIES,
    "/os-floating-ips": "floating addresses",
    "/os-floating-ip-pools": "floating addresses",
    "/os-volumes": "volumes",
    "/os-snapshots": "volumes",
    "/os-hosts": "the old os-hosts API; use os-services and os-hypervisors",
    "/os-migrations": "migration records; a server's action history shows its moves",
    "/os-simple-tenant-usage": "usage reports",
    "/os-instance_usage_audit_log": "usage reports",
    "/os-server-external-events": "events from other services",
    "/servers/{id}/diagnostics": "guest diagnostics",
    "/servers/{id}/migrations": "live migration",
    "/servers/{id}/os-interface": "attaching or detaching interfaces",
    "/servers/{id}/os-server-password": "guest passwords",
    "/servers/{id}/remote-consoles": "consoles",
    "/servers/{id}/topology": "NUMA topology",
}
_NONE_OF = {"/os-floating-ips": "floating_ips", "/os-floating-ip-pools": "floating_ip_pools"}
REFUSED = [
    (method, path + item, feature)
    for path, feature in _COLLECTIONS.items()
    for item in ("", "/{item}")
    for method in ("GET", "POST", "PUT", "DELETE")
    if not (method == "GET" and path in (*_NONE_OF, "/servers/{id}/os-interface"))
]


def add_routes(routes: ComputeRoutes) -> None:
    for method, path, feature in REFUSED:
        routes.add(method, path, _refuse(feature), Access.READER, takes=None)
    for path, member in _NONE_OF.items():
        routes.add("GET", path, partial(_list_none, member), Access.READER, until=35, takes=None)
    routes.add("GET", "/os-floating-ips/{item}", _show_floating_address, Access.READER, until=35)
    routes.add("POST", "/servers/{id}/os-volume_attachments", _refuse("volumes"), Access.READER)


async def _list_none(member: str, call: Call) -> Response:
    return json_response({member: []})


async def _show_floating_address(call: Call) -> Response:
    raise NotFound("Skerry has no floating addresses.")


def _refuse(feature: str) -> CallHandler:
    async def refuse(call: Call) -> Response:
        raise unsupported(feature)

    return refuse
