"""The table of routes, and who may use each."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from enum import Enum
from urllib.parse import unquote

from skerry.api.errors import HttpRefusal
from skerry.api.messages import Request, Response
from skerry.runtime.errors import Invalid, NotFound

Handler = Callable[[Request], Awaitable[Response]]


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


@dataclass
class _Branch:
    literals: dict[str, "_Branch"] = field(default_factory=dict)
    variable: "_Branch | None" = None
    routes: dict[str, Route] = field(default_factory=dict)


class Routes:
    """Patterns look like "/servers/{id}/action". A literal segment wins over a variable one."""

    def __init__(self) -> None:
        self.all: list[Route] = []
        self._root = _Branch()

    def add(
        self,
        method: str,
        pattern: str,
        handler: Handler,
        access: Access,
        checks_query: bool = False,
    ) -> None:
        """A change with a query string is refused, unless its handler checks that as reads do."""
        checks_query = checks_query or method == "GET" or access is Access.PUBLIC
        branch, names = self._root, []
        for segment in _segments(pattern):
            if segment.startswith("{"):
                names.append(segment[1:-1])
                branch.variable = branch.variable or _Branch()
                branch = branch.variable
            else:
                branch = branch.literals.setdefault(segment, _Branch())
        assert method not in branch.routes, f"{method} {pattern} is routed twice"
        branch.routes[method] = Route(method, pattern, handler, access, tuple(names), checks_query)
        self.all.append(branch.routes[method])

    def match(self, method: str, path: str) -> tuple[Route, dict[str, str]]:
        branch, values = self._root, []
        for segment in _segments(path):
            if literal := branch.literals.get(segment):
                branch = literal
            elif branch.variable and segment:
                branch = branch.variable
                values.append(segment)
            else:
                raise NotFound(f"There is nothing at {path[:200]}.")
        route = branch.routes.get(method) or (method == "HEAD" and branch.routes.get("GET"))
        if not route:
            if not branch.routes:
                raise NotFound(f"There is nothing at {path[:200]}.")
            raise HttpRefusal(405, f"This path takes {', '.join(branch.routes)}, not {method}.")
        if "%" in path:
            try:
                values = [unquote(value, errors="strict") for value in values]
            except UnicodeDecodeError:
                raise Invalid("The path is not valid UTF-8.") from None
        return route, dict(zip(route.names, values, strict=True))


def _segments(path: str) -> list[str]:
    return path.removesuffix("/").split("/")[1:]
