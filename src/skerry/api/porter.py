"""Says which lane of the door a request belongs in, and turns the commonest away unparsed.

Past a node's capacity most calls are refused, so what a refusal costs decides what is left for the
rest (journal/design/one-door.md).
"""

import re
from collections.abc import Callable

from skerry.api.errors import RETRY_AFTER_S, fault_response
from skerry.api.messages import JSON, Request, Response
from skerry.api.routing import Access, Route
from skerry.monitoring.metrics import MAX_UNCOUNTED, Meter
from skerry.runtime import Runtime
from skerry.runtime.door import OVERLOADED, TOO_MUCH, Door
from skerry.runtime.lanes import CHANGE, GLANCE, LOOKUP, POLL, READ, URGENT, Kind

# For this long after its launch, a read of a server is a poll.
NEW_FOR_S = 10.0
_SERVERS = "/compute/v2.1/servers"
_COMMON_LINE = re.compile(
    rb"(?:GET %b/([0-9a-f-]{36})|(POST) %b|GET %b(/detail)?(?:\?[\w.:/%%=&+-]*)?) HTTP/1\.1"
    % ((re.escape(_SERVERS).encode(),) * 3)
).fullmatch
# By the group of that pattern that matched.
_COMMON = {
    1: (GLANCE, "GET", f"{_SERVERS}/{{id}}"),
    2: (CHANGE, "POST", _SERVERS),
    3: (READ, "GET", f"{_SERVERS}/detail"),
    None: (READ, "GET", _SERVERS),
}


class Porter:
    def __init__(
        self,
        runtime: Runtime,
        door: Door,
        meter: Meter,
        project_of: Callable[[dict[str, str]], str],
        id_stem: str,
    ) -> None:
        self.door, self._meter, self._project_of = door, meter, project_of
        self._wall, self._random_bits = runtime.clock.wall, runtime.random.getrandbits
        self._bodies = [fault_response(429, why, _SERVERS).body for why in (OVERLOADED, TOO_MUCH)]
        self._replies = [_whole_reply(body, id_stem) for body in self._bodies]

    def kind_of(self, request: Request, route: Route) -> Kind:
        """Of a request that takes a turn."""
        if route.method != "GET":
            # An edit may disable an account or set its password.
            may_end_access = route.method == "PATCH" and route.pattern.startswith("/identity/")
            return URGENT if route.method == "DELETE" or may_end_access else CHANGE
        if route.glance:
            return POLL if self.is_new(request.params["id"]) else LOOKUP
        is_for_operators = route.access is Access.ADMIN and route.pattern.startswith("/fleet/")
        return URGENT if is_for_operators or route.pattern in ("/healthz", "/metrics") else READ

    def is_new(self, server_id: str | bytes) -> bool:
        """An id begins with the milliseconds of its launch, by its own site's clock."""
        try:
            made_at_ms = int(server_id[:8], 16) << 16 | int(server_id[9:13], 16)
        except ValueError:
            return False
        return abs(self._wall() - made_at_ms / 1000) < NEW_FOR_S

    def turn_away(self, line: bytes, headers: dict[str, str]) -> bytes | None:
        """A whole reply, if the door refuses a request with this first line."""
        is_flood = self._refuses(line, headers, is_parsed=False)
        return None if is_flood is None else self._replies[is_flood] % self._random_bits(48)

    def refusal_of(self, request: Request) -> Response | None:
        """The same for one that had to be parsed, as when its body came apart from its head."""
        line = f"{request.method} {request.path} HTTP/1.1".encode(errors="replace")
        if (is_flood := self._refuses(line, request.headers, is_parsed=True)) is None:
            return None
        headers = {"Retry-After": f"{RETRY_AFTER_S}", "X-OpenStack-Request-Id": request.id}
        return Response(429, self._bodies[is_flood], headers)

    def _refuses(self, line: bytes, headers: dict[str, str], is_parsed: bool) -> bool | None:
        """None lets it go on. Otherwise, whether its project is a flood."""
        if not (match := _COMMON_LINE(line)):
            return None
        kind, method, pattern = _COMMON[match.lastindex]
        if kind is GLANCE and self.is_new(match[1]):
            return None
        project_id = self._project_of(headers)
        if not (project_id and self.door.turns_away(project_id, kind, is_parsed)):
            return None
        uncounted = self._meter.uncounted
        uncounted.append((method, pattern, 429, False, 0.0))
        if len(uncounted) >= MAX_UNCOUNTED:
            self._meter.add_up()
        return self.door.is_flood(project_id)


def _whole_reply(body: bytes, id_stem: str) -> bytes:
    head = (
        f"HTTP/1.1 429 Too Many Requests\r\nRetry-After: {RETRY_AFTER_S}\r\n"
        f"X-OpenStack-Request-Id: {id_stem}000-%012x\r\n"
        f"Content-Type: {JSON}\r\nContent-Length: {len(body)}\r\n\r\n"
    )
    return head.encode() + body
