"""Every read that may answer from this site's copies says how old they are.

`Routes` does this to each GET, so a new route is dated unless it is named here.
"""

import re
from collections.abc import Awaitable, Callable

import msgspec

from skerry.api.compute.ages import RENDER_S, age_headers, stated, wants_ages, with_copies
from skerry.api.messages import JSON, Request, Response
from skerry.api.services import Services
from skerry.directory import project_region
from skerry.directory.basis import Basis, noted_in
from skerry.mapper.ages import EXACT

_Handler = Callable[[Request], Awaitable[Response]]

# Their records' homes answer these, or an index that states its own age.
_FROM_NO_COPY = re.compile(
    r"/compute/v2\.1/servers(?!.*/os-security-groups).*"
    r"|/compute/v2\.1/(os-(hypervisors|services|aggregates|simple-tenant-usage).*|limits)"
    r"|/compute/v2\.1/os-quota-sets/\{project\}(/detail)?"
    r"|/placement/.*"
    r"|/fleet/v1(/login|/groups/.*|/quotas/\{project_id\})?"
    r"|(/network/v2\.0/floatingips|/compute/v2\.1/os-floating-ips)/.*"
    r"|/volume/v3/volumes/\{id\}.*"
)
# Sites answer these. They rest on a copy only if they read a project's networks.
_MAY_BE_EXACT = re.compile(
    r"/network/v2\.0/(ports.*|floatingips)|/compute/v2\.1/os-floating-ips|/volume/v3/volumes.*"
)


class DatedReads:
    def __init__(self, services: Services) -> None:
        self._services, self._dates = services, services.dates

    def __call__(self, pattern: str, handler: _Handler) -> _Handler:
        may_be_exact, topology = (
            bool(_MAY_BE_EXACT.fullmatch(pattern)),
            self._services.homes.topology,
        )

        async def handle(request: Request) -> Response:
            if request.query:
                request.set_ages_aside()
            if may_be_exact and not request.caller.is_admin:
                await self._dates.prepare([project_region(topology, request.caller.project_id)])
            else:
                await self._dates.prepare(home.name for home in topology.homes())
            with noted_in(basis := Basis(self._dates, may_be_exact)):
                response = await handler(request)
                if not basis.is_stated:
                    return self._stated(request, response)
            return response

        return handler if _FROM_NO_COPY.fullmatch(pattern) else handle

    def _stated(self, request: Request, response: Response) -> Response:
        """The handler may have stated figures of its own, and the larger one holds."""
        freshness = with_copies(self._services, request, EXACT)
        freshness = freshness.at(freshness.dated_at + RENDER_S)
        figures = age_headers(freshness)
        for name, figure in figures.items():
            own = request.reply_headers.get(name) or response.headers.get(name, "0")
            request.reply_headers[name] = max(own, figure, key=int)
        is_object = response.content_type == JSON and response.body.startswith(b"{")
        if wants_ages(request) and is_object and figures.items() <= request.reply_headers.items():
            body = msgspec.json.decode(response.body, type=dict[str, msgspec.Raw])
            whole = msgspec.json.encode({"freshness": stated(freshness)} | body)
            return msgspec.structs.replace(response, body=whole)
        return response
