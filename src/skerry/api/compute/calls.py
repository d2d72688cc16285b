"""Microversion negotiation, and what a compute handler is given.

A microversion is held as its minor number: 47 stands for 2.47.
"""

import re
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import TypeVar

import msgspec

from skerry.api.errors import HttpRefusal
from skerry.api.messages import Request, Response
from skerry.api.routing import Access, Routes
from skerry.api.services import Services
from skerry.runtime.errors import Invalid, NotFound, OutcomeUnknown, Refused

T = TypeVar("T")

ROOT = "/compute/v2.1"
OLDEST, NEWEST = 1, 79

_MINORS = {f"2.{minor}": minor for minor in range(OLDEST, NEWEST + 1)} | {"latest": NEWEST}
_USUAL: dict[str | None, int] = {f"compute {text}": minor for text, minor in _MINORS.items()}
_WELL_FORMED = re.compile(r"[1-9][0-9]{0,8}\.(0|[1-9][0-9]{0,8})")
_VERSION_HEADERS = {
    minor: {
        "OpenStack-API-Version": f"compute 2.{minor}",
        "X-OpenStack-Nova-API-Version": f"2.{minor}",
        "Vary": "OpenStack-API-Version, X-OpenStack-Nova-API-Version",
    }
    for minor in _MINORS.values()
}


class Call(msgspec.Struct):
    request: Request
    version: int
    services: Services

    @property
    def root_url(self) -> str:
        return self.request.base_url + ROOT

    def needs(self, version: int, what: str) -> None:
        if self.version < version:
            raise _too_old(self.version, version, what)

    def check_fields(self, sent: msgspec.Struct, **since: int) -> None:
        check_fields(self.version, sent, since)


def check_fields(version: int, sent: msgspec.Struct, since: dict[str, int]) -> None:
    """Refuse each named field that was sent to a microversion older than the field."""
    for name, needed in since.items():
        if version < needed and getattr(sent, name) is not msgspec.UNSET:
            raise _too_old(version, needed, f"The field {name}")


def _too_old(version: int, needed: int, what: str) -> Invalid:
    return Invalid(f"{what} needs microversion 2.{needed}, and this is 2.{version}.")


CallHandler = Callable[[Call], Awaitable[Response]]
CallGlance = Callable[[Call], Callable[[], Response] | None]


class ComputeRoutes:
    """Adds routes under ROOT, each for the microversions `since` to `until`."""

    def __init__(self, routes: Routes, services: Services) -> None:
        self._routes, self._services = routes, services

    def add(
        self,
        method: str,
        path: str,
        handler: CallHandler,
        access: Access,
        since: int = OLDEST,
        until: int = NEWEST,
        takes: tuple[str, ...] | None = (),
        glance: CallGlance | None = None,
    ) -> None:
        """`takes` names its query parameters; None leaves the handler to refuse unknown ones."""
        services = self._services

        def negotiate(serve: Callable[[Call], T], request: Request) -> T:
            headers = request.headers
            version = _USUAL.get(headers.get("openstack-api-version")) or _requested_version(
                headers
            )
            request.reply_headers |= _VERSION_HEADERS[version]
            if method != "GET":
                request.reply_headers["X-Compute-Request-Id"] = request.id
            if not since <= version <= until:
                raise NotFound(f"{method} {path} exists in microversions 2.{since} to 2.{until}.")
            if request.query and takes is not None:
                request.take_only(*takes)
            return serve(Call(request, version, services))

        handle, look = partial(negotiate, handler), glance and partial(negotiate, glance)
        self._routes.add(
            method,
            ROOT + path,
            handle,
            access,
            checks_query=True,
            glance=look,
            takes_key=path == "/servers",
        )


@contextmanager
def after(effect: str) -> Iterator[None]:
    """For a step that follows an effect. A refusal would wrongly say that nothing was done."""
    try:
        yield
    except Refused as error:
        raise OutcomeUnknown(f"{effect}, but a later step failed: {error.message}") from None


def _requested_version(headers: dict[str, str]) -> int:
    """Of several, the last counts."""
    text = headers.get("x-openstack-nova-api-version", "2.1").rpartition(",")[2].strip()
    if services := headers.get("openstack-api-version"):
        for entry in services.split(","):
            service, _, version = entry.strip().partition(" ")
            if service.lower() == "compute":
                text = version.strip()
    if minor := _MINORS.get(text):
        return minor
    if _WELL_FORMED.fullmatch(text):
        raise HttpRefusal(406, f"Microversion {text} is outside 2.{OLDEST} to 2.{NEWEST}.")
    raise Invalid(f"A microversion looks like 2.{NEWEST}, not like {text[:40]!r}.")
