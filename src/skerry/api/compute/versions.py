"""The version documents, which clients read before they log in."""

from typing import Any

from skerry.api.compute.calls import NEWEST, OLDEST, ROOT
from skerry.api.messages import Request, Response, json_response
from skerry.api.routing import Access, Routes


def add_routes(routes: Routes) -> None:
    routes.add("GET", "/compute", list_versions, Access.PUBLIC)
    routes.add("GET", ROOT, show_version, Access.PUBLIC)


async def list_versions(request: Request) -> Response:
    return json_response({"versions": [_version(request)]})


async def show_version(request: Request) -> Response:
    return json_response({"version": _version(request)})


def _version(request: Request) -> dict[str, Any]:
    return {
        "id": "v2.1",
        "status": "CURRENT",
        "version": f"2.{NEWEST}",
        "min_version": f"2.{OLDEST}",
        "updated": "2013-07-23T11:33:21Z",
        "links": [{"rel": "self", "href": f"{request.base_url}{ROOT}/"}],
    }
