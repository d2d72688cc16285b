"""Nova's resources that Skerry does not have. Each answers 501 and names the feature."""

from skerry.api.compute.calls import Call, CallHandler, ComputeRoutes
from skerry.api.compute.fields import unsupported
from skerry.api.messages import Response
from skerry.api.routing import Access

_PROXIES = "Nova's old proxies for other services; use the image, network and volume APIs"
_COLLECTIONS = {
    "/extensions": "the old list of extensions",
    "/os-networks": _PROXIES,
    "/os-tenant-networks": _PROXIES,
    "/os-floating-ips": _PROXIES,
    "/os-floating-ip-pools": _PROXIES,
    "/os-volumes": _PROXIES,
    "/os-snapshots": "snapshots of volumes",
    "/os-hosts": "the old os-hosts API; use os-services and os-hypervisors",
    "/os-instance_usage_audit_log": "the log of usage audits; use os-simple-tenant-usage",
    "/os-server-external-events": "events from other services",
    "/servers/{id}/diagnostics": "guest diagnostics",
    "/servers/{id}/migrations": "aborting or forcing a live migration; os-migrations lists them",
    "/servers/{id}/os-server-password": "guest passwords",
    "/servers/{id}/topology": "NUMA topology",
}
_READ_ONLY = ("/os-floating-ips", "/os-floating-ip-pools")
REFUSED = [
    (method, path + item, feature)
    for path, feature in _COLLECTIONS.items()
    for item in ("", "/{item}")
    for method in ("GET", "POST", "PUT", "DELETE")
    if not (method == "GET" and path in _READ_ONLY)
]


def add_routes(routes: ComputeRoutes) -> None:
    for method, path, feature in REFUSED:
        routes.add(method, path, _refuse(feature), Access.READER, takes=None)
    swap = _refuse("swapping a volume")
    routes.add("PUT", "/servers/{id}/os-volume_attachments/{item}", swap, Access.READER)


def _refuse(feature: str) -> CallHandler:
    async def refuse(call: Call) -> Response:
        raise unsupported(feature)

    return refuse
