"""Serves the web console: static files, whose scripts use the public API with the user's token."""

import zlib
from functools import cache
from importlib import resources

from skerry.api.messages import Request, Response
from skerry.api.routing import Access, Routes
from skerry.api.services import Services
from skerry.runtime.errors import NotFound

# Trusted Types make the browser refuse innerHTML and its kin, so text cannot become markup.
POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types 'none'"
)
HEADERS = {
    "Content-Security-Policy": POLICY,
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}
CONTENT_TYPES = {
    "html": "text/html; charset=utf-8",
    "css": "text/css; charset=utf-8",
    "js": "text/javascript; charset=utf-8",
    "svg": "image/svg+xml",
}


def add_routes(routes: Routes, _services: Services) -> None:
    routes.add("GET", "/console", _serve, Access.PUBLIC)
    routes.add("GET", "/console/{file}", _serve, Access.PUBLIC)


async def _serve(request: Request) -> Response:
    name = request.params.get("file", "index.html")
    if (body := _files().get(name)) is None:
        raise NotFound(f"The console has no file {name[:100]!r}.")
    tag, content_type = f'"{zlib.crc32(body):08x}"', CONTENT_TYPES[name.rpartition(".")[2]]
    if request.headers.get("if-none-match") == tag:
        return Response(304, b"", HEADERS | {"ETag": tag}, content_type)
    return Response(200, body, HEADERS | {"ETag": tag}, content_type)


@cache
def _files() -> dict[str, bytes]:
    found = (resources.files(__name__) / "static").iterdir()
    return {f.name: f.read_bytes() for f in found if f.name.rpartition(".")[2] in CONTENT_TYPES}
