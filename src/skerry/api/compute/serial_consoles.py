"""Nova's two ways to ask for a serial console's URL, and the websocket that the URL leads to."""

import re
from collections import Counter
from typing import TypeVar

from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.compute.fields import Fields, Key, unsupported
from skerry.api.compute.servers import fetch
from skerry.api.messages import Request, Response, json_response
from skerry.api.routing import Access, Routes
from skerry.api.services import Services
from skerry.api.streams import Switch
from skerry.api.websocket import WebSocket
from skerry.compute.serial.end import End
from skerry.compute.serial.protocol import ISSUE, OPEN
from skerry.compute.serial.switchboard import NO_SUCH_SECRET
from skerry.compute.servers.actions import About
from skerry.mapper import Homes
from skerry.models.servers import site_number_of
from skerry.net.rpc import Method
from skerry.runtime.errands import time_left
from skerry.runtime.errors import (
    Forbidden,
    Invalid,
    NotFound,
    OutcomeUnknown,
    Overloaded,
    Unavailable,
)

Asked = TypeVar("Asked")
Answer = TypeVar("Answer")

PATH = "/compute/serial-console"
OTHER_CONSOLES = "graphical consoles; ask for the serial console"
# The microversion at which remote-consoles replaced the actions.
REMOTE_CONSOLES_SINCE = 6
# In one process, whichever sites they lead to.
MAX_SOCKETS, MAX_SOCKETS_A_PROJECT = 256, 32

_GRAPHICAL = {
    "vnc": ("novnc", "xvpvnc"),
    "spice": ("spice-html5",),
    "rdp": ("rdp-html5",),
    "mks": ("webmks",),
}
_SECRET = re.compile(r"([0-9a-f-]{36})\.[0-9a-f]{32}")


class Kind(Fields):
    type: Key


class _RemoteConsole(Kind):
    protocol: Key


class _Body(Fields):
    remote_console: _RemoteConsole


def add_routes(routes: Routes, services: Services) -> None:
    ComputeRoutes(routes, services).add(
        "POST", "/servers/{id}/remote-consoles", _create, Access.MEMBER, REMOTE_CONSOLES_SINCE
    )
    routes.add("GET", PATH, _Sockets(services.homes).connect, Access.PUBLIC)


async def get_serial_console(call: Call, kind: Kind) -> Response:
    if call.version >= REMOTE_CONSOLES_SINCE:
        raise NotFound("os-getSerialConsole ends at microversion 2.5. POST to remote-consoles.")
    return json_response({"console": await _console(call, "serial", kind.type)})


async def _create(call: Call) -> Response:
    sent = call.request.json(_Body).remote_console
    console = await _console(call, sent.protocol, sent.type)
    return json_response({"remote_console": {"protocol": "serial", **console}})


async def _console(call: Call, protocol: str, kind: str) -> dict[str, str]:
    if kind in _GRAPHICAL.get(protocol, ()):
        await fetch(call)
        raise unsupported(OTHER_CONSOLES)
    if not protocol == kind == "serial":
        raise Invalid("Skerry's only console has the protocol 'serial' and the type 'serial'.")
    request, services = call.request, call.services
    about = About(request.caller.token, request.params["id"])
    home = await services.compute.site_of(about.server_id)
    secret = await _ask(services.homes, home, ISSUE, about)
    # The secret is in the query, which no log and no audit entry holds.
    url = f"ws{request.base_url.removeprefix('http')}{PATH}?token={secret}"
    return {"type": "serial", "url": url}


async def _ask(homes: Homes, home: str, method: Method[Asked, Answer], asked: Asked) -> Answer:
    try:
        return await homes.rpc.call_group(home, method, asked, time_left(homes.runtime.clock))
    except (OutcomeUnknown, Unavailable) as error:
        if f"does not serve {method.name!r}" in error.message:
            raise Unavailable(
                f"A node of {home} is too old for serial consoles. Finish the upgrade."
            ) from None
        raise Unavailable(f"Cannot reach the console at {home}: {error}") from None


class _Sockets:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._open = homes, Counter[str]()

    async def connect(self, request: Request) -> Response:
        if not request.path.startswith(PATH):
            # A worker would have passed it on, and only the client's own process has its socket.
            raise NotFound(f"A console's URL has the path {PATH}.")
        homes, socket = self._homes, WebSocket(request)
        secret = _SECRET.fullmatch(request.args.get("token", ""))
        number = site_number_of(secret[1]) if secret else None
        site = None if number is None else homes.topology.site_by_number(number)
        if secret is None or site is None or site.retired:
            raise Forbidden(NO_SUCH_SECRET)
        opened = await _ask(homes, site.name, OPEN, secret[0])
        end, socket.project_id = End(homes.rpc, opened.leader, opened.line), opened.project_id
        is_greedy = self._open[opened.project_id] >= MAX_SOCKETS_A_PROJECT
        if is_greedy or self._open.total() >= MAX_SOCKETS:
            reason = "This endpoint has too many open consoles. Ask another for a new URL."
            await end.hang_up(reason)
            raise Overloaded(reason)
        self._open[opened.project_id] += 1
        homes.runtime.spawn(self._carry(end, socket), "carry a serial console")
        return Switch(101, successor=socket)

    async def _carry(self, end: End, socket: WebSocket) -> None:
        reason = await end.carry(socket)
        socket.close(reason)
        self._open -= Counter([socket.project_id])
        await end.hang_up(reason)
