"""A user of the HTTP API, without the sockets."""

import asyncio
import math
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import TYPE_CHECKING, Any

import msgspec

from simulation.world import Pending, Process, TimedOut
from skerry.api.messages import Request
from skerry.api.request_reader import IMAGE_FILE
from skerry.api.streams import Inflow, Outflow
from skerry.api.unread_time import counted_s
from skerry.runtime.errors import SkerryError

if TYPE_CHECKING:
    from simulation.fleet.fleet import Fleet

COMPUTE = "/compute/v2.1"
IMAGE_ID = "00000000-0000-4000-8000-000000000001"
POLL_S = 0.05


def flavor_id(cores: int) -> str:
    return f"c{cores}"


@dataclass
class Reply:
    """Header names are in lower case."""

    status: int
    body: bytes
    headers: dict[str, str] = field(repr=False)
    # When the node sent it. On a starved core its client, which shares that core, gets it later.
    sent_at: float = field(default=math.inf, repr=False, compare=False)
    # How long the rest of a download took, after its status and its first piece.
    streamed_s: float = field(default=0.0, repr=False, compare=False)

    @cached_property
    def json(self) -> Any:
        return msgspec.json.decode(self.body)

    @property
    def server(self) -> dict[str, Any]:
        assert self.status < 300, self
        return self.json["server"]

    @property
    def id(self) -> str:
        return self.server["id"]

    def expect(self, *statuses: int) -> "Reply":
        assert self.status in statuses, f"expected {statuses}, got {self}"
        return self


@dataclass(frozen=True)
class Client:
    """Each `begin_*` call returns at once; its plain twin runs the world until the answer.

    `endpoint` is a node, or a site, which stands for its first node that is up.
    """

    fleet: "Fleet" = field(repr=False)
    endpoint: str
    token: str = field(default="", repr=False)
    project_id: str = ""
    user_id: str = ""
    microversion: str = "2.79"
    # The node or one of its workers. By default, each request reaches any of them.
    connected_to: Process | None = None

    def at(self, endpoint: "str | Process") -> "Client":
        name = endpoint if isinstance(endpoint, str) else endpoint.name
        return replace(self, endpoint=name, connected_to=None)

    def through(self, process: Process) -> "Client":
        return replace(self.at(process.parent or process), connected_to=process)

    def using(self, microversion: str) -> "Client":
        return replace(self, microversion=microversion)

    def login(self, user: str, password: str, project: str) -> "Client":
        return self.logged_in(self.try_login(user, password, project).expect(201))

    def logged_in(self, reply: Reply) -> "Client":
        token = reply.json["token"]
        return replace(
            self,
            token=reply.headers["x-subject-token"],
            project_id=token["project"]["id"],
            user_id=token["user"]["id"],
        )

    def try_login(self, user: str, password: str, project: str) -> Reply:
        return self.begin_login(user, password, project).result()

    def begin_login(self, user: str, password: str, project: str) -> Pending[Reply]:
        domain = {"id": "default"}
        credentials = {"user": {"name": user, "domain": domain, "password": password}}
        auth = {
            "identity": {"methods": ["password"], "password": credentials},
            "scope": {"project": {"name": project, "domain": domain}},
        }
        return self.begin("POST", "/identity/v3/auth/tokens", {"auth": auth})

    def begin(
        self, method: str, url: str, body: Any = None, headers: dict[str, str] | None = None
    ) -> Pending[Reply]:
        """A body of bytes is sent as it is, and any other as JSON."""
        process = self.fleet.endpoint(self.endpoint)
        sent = {"openstack-api-version": f"compute {self.microversion}"}
        if self.token:
            sent["x-auth-token"] = self.token
        if body is not None:
            sent["content-type"] = "application/json"
        sent |= {name.lower(): value for name, value in (headers or {}).items()}
        if not isinstance(body, bytes):
            body = b"" if body is None else msgspec.json.encode(body)
        path, _, query = url.partition("?")
        base_url = f"http://{process.name.replace('/', '.')}"
        crew = self.fleet.crews.get(process.name)
        process = self.connected_to or (crew.any_process() if crew else process)
        request = Request(method, path, query, sent, body, base_url)
        return process.begin(_handle(self.fleet, process, request, self.fleet.world.now))

    def request(
        self, method: str, url: str, body: Any = None, headers: dict[str, str] | None = None
    ) -> Reply:
        return self.begin(method, url, body, headers).result()

    def get(self, url: str, headers: dict[str, str] | None = None) -> Reply:
        return self.request("GET", url, None, headers)

    def post(self, url: str, body: Any = None, headers: dict[str, str] | None = None) -> Reply:
        return self.request("POST", url, body, headers)

    def put(self, url: str, body: Any = None, headers: dict[str, str] | None = None) -> Reply:
        return self.request("PUT", url, body, headers)

    def delete(self, url: str, headers: dict[str, str] | None = None) -> Reply:
        return self.request("DELETE", url, None, headers)

    def begin_launch(
        self,
        cores: int = 1,
        site: str | None = None,
        key: str | None = None,
        group: str | None = None,
        **fields: Any,
    ) -> Pending[Reply]:
        """`fields` are further members of the request's "server"."""
        server = {"name": "vm", "flavorRef": flavor_id(cores), "imageRef": IMAGE_ID}
        server |= {"networks": "none", **({"availability_zone": site} if site else {}), **fields}
        body = {"server": server, **({"os:scheduler_hints": {"group": group}} if group else {})}
        headers = {"idempotency-key": key} if key else None
        return self.begin("POST", f"{COMPUTE}/servers", body, headers)

    def launch(
        self, cores: int = 1, site: str | None = None, key: str | None = None, **fields: Any
    ) -> Reply:
        return self.begin_launch(cores, site, key, **fields).result()

    def boot(self, cores: int = 1, site: str | None = None, **fields: Any) -> str:
        """Launch a server, wait until it is ACTIVE, and return its id."""
        server_id = self.launch(cores, site, **fields).expect(202).id
        self.wait_for(server_id, "ACTIVE")
        return server_id

    def show(self, server_id: str) -> Reply:
        return self.get(f"{COMPUTE}/servers/{server_id}")

    def list(self, query: str = "") -> Reply:
        return self.get(f"{COMPUTE}/servers/detail?{query}")

    def begin_act(self, server_id: str, action: str, argument: Any = None) -> Pending[Reply]:
        return self.begin("POST", f"{COMPUTE}/servers/{server_id}/action", {action: argument})

    def act(self, server_id: str, action: str, argument: Any = None) -> Reply:
        return self.begin_act(server_id, action, argument).result()

    def resize(self, server_id: str, cores: int) -> Reply:
        return self.act(server_id, "resize", {"flavorRef": flavor_id(cores)})

    def begin_destroy(self, server_id: str) -> Pending[Reply]:
        return self.begin("DELETE", f"{COMPUTE}/servers/{server_id}")

    def destroy(self, server_id: str) -> Reply:
        return self.begin_destroy(server_id).result()

    def begin_set_limits(self, project_id: str, **limits: int) -> Pending[Reply]:
        return self.begin("PUT", f"{COMPUTE}/os-quota-sets/{project_id}", {"quota_set": limits})

    def set_limits(self, project_id: str, **limits: int) -> Reply:
        """Takes `instances`, `cores` and `ram`."""
        return self.begin_set_limits(project_id, **limits).result()

    def wait_for(self, server_id: str, status: str, within_s: float = 30.0) -> Reply:
        """Wait for a status with no task under way. "DELETED" waits for the 404."""
        world = self.fleet.world
        deadline = world.now + within_s
        while True:
            reply = self.show(server_id)
            if reply.status == 404 and status == "DELETED":
                return reply
            if reply.status == 200:
                server = reply.server
                if server["status"] == status and not server.get("OS-EXT-STS:task_state"):
                    return reply
            if world.now > deadline:
                raise TimedOut(f"waited {within_s:g} s for {status}, and last saw {reply}")
            world.run_for(POLL_S)


async def _handle(fleet: "Fleet", process: Process, request: Request, came_at: float) -> Reply:
    if process.program is None:
        raise ConnectionRefusedError(f"{process.name} is still starting")
    # A pause stops the whole machine, so its kernel takes the request only when it wakes.
    request.waited_s = counted_s(fleet.world.now - max(came_at, process.resumed_at))
    answered = asyncio.get_running_loop().create_future()
    if request.method == "PUT" and IMAGE_FILE.match(request.path):
        request.inflow = inflow = Inflow()
        inflow.put(request.body)
        inflow.end()
        request.body = b""
    door = process if process.parent else fleet.crews[process.name].pool
    door.handle(request, lambda r: answered.done() or answered.set_result((r, fleet.world.now)))
    response, sent_at = await answered
    streamed_s = 0.0
    if isinstance(response, Outflow):
        try:
            response.body += b"".join([piece async for piece in response.rest])
        except SkerryError as error:
            raise ConnectionResetError(f"the download was broken off: {error}") from None
        streamed_s = fleet.world.now - sent_at
    headers = {name.lower(): value for name, value in response.headers.items()}
    return Reply(response.status, response.body, headers, sent_at, streamed_s)
