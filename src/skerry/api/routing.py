"""The table of routes, and who may use each."""

import re
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from enum import Enum
from urllib.parse import unquote

from skerry.api import odd_labels
from skerry.api.errors import HttpRefusal
from skerry.api.messages import Request, Response
from skerry.runtime.errors import Invalid, NotFound

Handler = Callable[[Request], Awaitable[Response]]
# For a request that needs only a linearizable read of this node's own replica, a glance returns
# what answers it once that read is confirmed. Such a request costs no task. For others it returns
# None, and the handler runs.
Glance = Callable[[Request], Callable[[], Response] | None]
# For a route that takes no token: whose request this is known to be. Empty for a stranger's.
Payer = Callable[[Request], str]

# These read the directory only one record at a time, if at all, which a node can have another do.
# So they are served even while this node's copy is not level. Every other route waits for that.
_PASSED_ON = re.compile(
    r"\w+ /compute/v2\.1/servers(/.*)?"
    r"|(PUT|POST|DELETE) /(compute/v2\.1/os-(services|aggregates|quota-sets)|fleet/v1/quotas).*"
    r"|GET /fleet/v1(/login|/groups/.*)?"
)
# Stock clients do not escape the slashes of a key such as "k8s.io/role".
_TAKES_THE_REST = "/metadata/{key}"


class Access(Enum):
    """The least that a caller needs. Each role includes those above it here."""

    PUBLIC = "public"
    TOKEN = "any valid token"
    READER = "reader"
    MEMBER = "member"
    ADMIN = "admin"


@dataclass(frozen=True)
class Route:
    method: str
    pattern: str
    handler: Handler
    access: Access
    names: tuple[str, ...]
    checks_query: bool
    glance: Glance | None
    needs_own_copy: bool
    payer: Payer | None


@dataclass
class _Branch:
    literals: dict[str, "_Branch"] = field(default_factory=dict)
    variable: "_Branch | None" = None
    routes: dict[str, Route] = field(default_factory=dict)
    takes_the_rest: bool = False


class Routes:
    """Patterns look like "/servers/{id}/action". A literal segment wins over a variable one."""

    def __init__(self, dated: Callable[[str, Handler], Handler] | None = None) -> None:
        """`dated` is given the pattern and the handler of each read that takes a token."""
        self._dated = dated
        self.all: list[Route] = []
        self._root = _Branch()
        self._by_path: dict[tuple[str, str], Route] = {}
        # The routes whose only variable is their last segment, by method and the path before it.
        self._by_stem: dict[tuple[str, str], tuple[Route, _Branch]] = {}

    def add(
        self,
        method: str,
        pattern: str,
        handler: Handler,
        access: Access,
        checks_query: bool = False,
        glance: Glance | None = None,
        takes_key: bool = False,
        payer: Payer | None = None,
    ) -> None:
        """A change with a query string is refused, unless its handler checks that as reads do.

        So is a POST with an idempotency key, unless its handler makes a repeat safe.
        """
        if method == "POST" and access is not Access.PUBLIC and not takes_key:
            handler = _refusing_keys(handler)
        if method == "DELETE":
            handler = _refusing_cut_paths(handler)
        checks_query = checks_query or method == "GET" or access is Access.PUBLIC
        branch = parent = self._root
        names = []
        for segment in _segments(pattern):
            parent = branch
            if segment.startswith("{"):
                names.append(segment[1:-1])
                branch.variable = branch.variable or _Branch()
                branch = branch.variable
            else:
                branch = branch.literals.setdefault(segment, _Branch())
        assert method not in branch.routes, f"{method} {pattern} is routed twice"
        needs_copy = not _PASSED_ON.fullmatch(f"{method} {pattern}")
        if self._dated and method == "GET" and access is not Access.PUBLIC:
            handler = self._dated(pattern, handler)
        route = Route(
            method, pattern, handler, access, tuple(names), checks_query, glance, needs_copy, payer
        )
        branch.routes[method] = route
        branch.takes_the_rest = pattern.endswith(_TAKES_THE_REST)
        self.all.append(route)
        if not names:
            self._by_path[method, pattern] = route
        elif len(names) == 1 and branch is parent.variable:
            self._by_stem[method, pattern.rpartition("/")[0]] = route, parent

    def match(self, method: str, path: str) -> tuple[Route, dict[str, str]]:
        stem, _, last = path.rpartition("/")
        found = self._by_stem.get((method, stem))
        if found and last and "%" not in last and last not in found[1].literals:
            return found[0], {found[0].names[0]: last}
        if fixed := self._by_path.get((method, path)):
            return fixed, {}
        branch, values, segments = self._root, [], iter(_segments(path))
        for segment in segments:
            if literal := branch.literals.get(segment):
                branch = literal
            elif branch.variable and segment:
                branch = branch.variable
                values.append(segment)
            elif branch.takes_the_rest:
                values[-1] = "/".join((values[-1], segment, *segments))
            else:
                raise NotFound(f"There is nothing at {path[:200]}.")
        route = branch.routes.get(method) or (method == "HEAD" and branch.routes.get("GET"))
        if not route:
            if not branch.routes:
                raise NotFound(f"There is nothing at {path[:200]}.")
            allowed = ", ".join(sorted({*branch.routes, *["HEAD"] * ("GET" in branch.routes)}))
            raise HttpRefusal(405, f"This path takes {allowed}, not {method}.", {"Allow": allowed})
        if "%" in path:
            try:
                values = [unquote(value, errors="strict") for value in values]
            except UnicodeDecodeError:
                raise Invalid("The path is not valid UTF-8.") from None
        return route, dict(zip(route.names, values, strict=True))


def _refusing_keys(handler: Handler) -> Handler:
    async def handle(request: Request) -> Response:
        if "idempotency-key" in request.headers:
            raise Invalid(
                "Only a create of servers takes an Idempotency-Key, so a repeat of this request "
                "would not be recognised. Nothing was done. Send it without that header."
            )
        return await handler(request)

    return handle


def _refusing_cut_paths(handler: Handler) -> Handler:
    def handle(request: Request) -> Awaitable[Response]:
        if request.path.endswith("/"):
            odd_labels.require_whole_path(request)
        return handler(request)

    return handle


def _segments(path: str) -> list[str]:
    return path.removesuffix("/").split("/")[1:]
