"""Glance's metadata definitions, from which a dashboard offers keys and their values.

Horizon's dialog for a kind of resource fails unless at least one namespace applies to that kind.
"""

from typing import Any

from skerry.api.errors import HttpRefusal
from skerry.api.image.document import Json
from skerry.api.messages import Request, Response, json_response
from skerry.api.routing import Access, Routes
from skerry.runtime.errors import NotFound

_METADEFS = "/image/v2/metadefs"


def _key(title: str, description: str, **schema: Any) -> Json:
    return {"title": title, "description": description, "type": "string"} | schema


def _namespace(resource_type: str, title: str, keys: Json, **association: str) -> Json:
    return {
        "namespace": f"Skerry::{resource_type.rpartition(':')[2]}",
        "display_name": title,
        "visibility": "public",
        "protected": True,
        "resource_type_associations": [{"name": resource_type} | association],
        "properties": keys,
    }


_PINS = {
    "hw:cpu_policy": _key(
        "CPU policy", "A dedicated guest gets whole cores.", enum=["shared", "dedicated"]
    ),
    "hw:cpu_thread_policy": _key(
        "Thread policy",
        "How a dedicated guest uses the threads of its cores.",
        enum=["prefer", "require", "isolate"],
    ),
    "hw:numa_nodes": _key("NUMA nodes", "How many NUMA nodes the guest has."),
    "hw:mem_page_size": _key("Page size", "One of large, small and any, or a size such as 2MB."),
    "pci_passthrough:alias": _key("PCI devices", "Aliases and counts, such as vf:2,gpu:1."),
}
_SITE = {"availability_zone": _key("Site", "The site that has the aggregate's hosts.")}
_SYSTEM = {
    "os_distro": _key("Distribution", "A label, such as debian."),
    "os_version": _key("Version", "A label, such as 12."),
}
_RECOVERY = {
    "HA_Enabled": _key(
        "Evacuate by itself",
        "Once its site has switched its dead host off, it starts on another with a new disk.",
        enum=["True", "False"],
    )
}
_BY_TYPE = {
    namespace["resource_type_associations"][0]["name"]: namespace
    for namespace in (
        _namespace("OS::Nova::Aggregate", "Place", _SITE),
        _namespace("OS::Nova::Flavor", "Dedicated CPUs, huge pages and devices", _PINS),
        _namespace("OS::Glance::Image", "Operating system", _SYSTEM),
        _namespace("OS::Nova::Server", "Recovery", _RECOVERY, properties_target="metadata"),
    )
}


def add_routes(routes: Routes) -> None:
    routes.add("GET", f"{_METADEFS}/namespaces", _list, Access.READER)
    routes.add("POST", f"{_METADEFS}/namespaces", _refuse, Access.MEMBER)
    routes.add("GET", f"{_METADEFS}/namespaces/{{name}}", _show, Access.READER)
    routes.add("GET", f"{_METADEFS}/resource_types", _list_types, Access.READER)


async def _list(request: Request) -> Response:
    """They are so few that one page has them all."""
    wanted = request.args.get("resource_types", ",".join(_BY_TYPE)).split(",")
    return json_response({"namespaces": [_BY_TYPE[name] for name in _BY_TYPE if name in wanted]})


async def _show(request: Request) -> Response:
    for namespace in _BY_TYPE.values():
        if namespace["namespace"] == request.params["name"]:
            return json_response(namespace)
    raise NotFound("There is no such namespace.")


async def _list_types(request: Request) -> Response:
    return json_response({"resource_types": [{"name": name} for name in _BY_TYPE]})


async def _refuse(request: Request) -> Response:
    raise HttpRefusal(400, "Skerry's metadata definitions are fixed. Nothing was done.")
