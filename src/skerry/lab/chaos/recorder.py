"""Sends tenants' calls, and writes down each one with its answer. It judges nothing."""

import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random
from typing import Any, NamedTuple, TypeVar

import msgspec
from msgspec import Struct

from skerry.lab.bench.accounts import IMAGE_ID, Access, flavor_id, quota_order
from skerry.lab.bench.calls import Link
from skerry.lab.bench.client import BROKEN, NOT_SENT, Answer
from skerry.lab.bench.fleet import SERVERS, Fleet, path_of, poll_path
from skerry.lab.chaos.history import (
    NO_SITE,
    Action,
    Call,
    Census,
    Change,
    Event,
    History,
    Launch,
    Limit,
    Login,
    Read,
    Row,
    Stream,
)

C = TypeVar("C", bound=Call)

# Like a load balancer, a client passes over a node that has just failed it.
SHUN_S = 2.0
MESSAGE_BYTES = 400
LARGEST_PAGE = 1000
LARGEST_BATCH = 500
TOKENS = "/identity/v3/auth/tokens"


@dataclass(eq=False)
class Account:
    number: int
    project_id: str
    token: str
    instances_limit: int
    cores_limit: int
    # Only for a tenant whose flavors' RAM does not follow from their cores.
    ram_limit_mb: int = 0
    vms: dict[str, "Vm"] = field(default_factory=dict)  # Until each is seen to be gone.


@dataclass(eq=False, slots=True)
class Vm:
    account: Account
    id: str
    site: int
    seen: Row | None = None
    unknown_changes: int = 0


class Order(NamedTuple):
    label: str
    cores: int
    site: int = NO_SITE
    key: str = ""
    min_count: int = 1
    max_count: int = 1
    ram_mb: int = 0


class _Flavor(Struct, gc=False):
    vcpus: int
    ram: int


class _Image(Struct, gc=False):
    id: str


class _Metadata(Struct, gc=False):
    launch: str = ""
    mark: str = ""


class _Server(Struct, gc=False):
    id: str
    name: str
    status: str
    flavor: _Flavor
    image: _Image
    metadata: _Metadata
    zone: str = msgspec.field(name="OS-EXT-AZ:availability_zone")
    task: str | None = msgspec.field(name="OS-EXT-STS:task_state")
    age_ms: int = msgspec.field(name="skerry:age_ms")


class _Freshness(Struct, gc=False):
    age_ms: int
    bound_ms: int
    unavailable_sites: list[str]


class _Found(Struct, gc=False):
    freshness: _Freshness
    server: _Server | None = None
    servers: list[_Server] = []
    servers_links: list[Link] = []


_decode_found = msgspec.json.Decoder(_Found).decode


class Recorder:
    def __init__(self, fleet: Fleet, access: Access, history: History, part: int) -> None:
        self.events = Stream[Event](history.stream_path("events", part))
        self.rows: list[Row] = []
        self._reads = Stream[Read](history.stream_path("reads", part))
        self._new_rows = Stream[Row](history.stream_path("rows", part))
        self._row_numbers: dict[tuple[Any, ...], int] = {}
        self._fleet, self._access, self._began = fleet, access, history.began
        self._site_numbers = {site["name"]: number for number, site in enumerate(fleet.sites)}
        self._shunned_until: dict[tuple[int, int], float] = {}
        self._random = Random()

    def now(self) -> float:
        return time.monotonic() - self._began

    def close(self) -> None:
        for stream in (self.events, self._reads, self._new_rows):
            stream.close()

    async def launch(self, account: Account, order: Order, entry: int) -> Launch:
        server: dict[str, Any] = {
            "name": order.label,
            "flavorRef": flavor_id(order.cores, order.ram_mb or None),
            "imageRef": IMAGE_ID,
            "networks": "auto",
            "metadata": {"launch": order.label},
        }
        if order.site != NO_SITE:
            server["availability_zone"] = self._fleet.sites[order.site]["name"]
        if order.max_count > 1:
            server |= {"min_count": order.min_count, "max_count": order.max_count}

        def record(answer: Answer, **call: Any) -> Launch:
            made = answer.json()["server"]["id"] if answer.status == 202 else ""
            asked = order._asdict()
            return Launch(server=made, home=asked.pop("site"), **asked, **call)

        extra = f"Idempotency-Key: {order.key}\r\n" if order.key else ""
        request = ("POST", SERVERS, account.token, {"server": server}, extra)
        return await self._send(account.number, entry, None, request, record, self.events.add)

    async def change(
        self,
        vm: Vm,
        action: Action,
        entry: int,
        *,
        text: str = "",
        cores: int = 0,
        node: int | None = None,
    ) -> Change:
        def record(_: Answer, **call: Any) -> Change:
            return Change(server=vm.id, home=vm.site, action=action, text=text, cores=cores, **call)

        method, path, body = self._request_for(action, text, cores)
        request = (method, f"{SERVERS}/{vm.id}{path}", vm.account.token, body)
        change = await self._send(vm.account.number, entry, node, request, record, self.events.add)
        vm.unknown_changes += change.is_unknown
        return change

    async def show(self, vm: Vm, entry: int, node: int | None = None) -> Read:
        def record(answer: Answer, **call: Any) -> Read:
            return self._read(answer, Read(server=vm.id, home=vm.site, **call))

        request = ("GET", f"{SERVERS}/{vm.id}?freshness=true", vm.account.token)
        read = await self._send(vm.account.number, entry, node, request, record, self._reads.add)
        if read.rows:
            vm.seen = self.rows[read.rows[0]]
            vm.site = vm.seen.site
        elif read.status == 404:
            vm.account.vms.pop(vm.id, None)
        return read

    async def page(
        self,
        account: Account,
        entry: int,
        limit: int,
        *,
        home: int = NO_SITE,
        after: str = "",
        label: str = "",
        complete: bool = False,
    ) -> Read:
        def record(answer: Answer, **call: Any) -> Read:
            asked = Read(home=home, after=after, label=label, wants_complete=complete, **call)
            return self._read(answer, asked)

        options = {
            "availability_zone": home != NO_SITE and self._fleet.sites[home]["name"],
            "marker": after,
            "name": label,
            "complete": complete and "true",
        }
        query = "".join(f"&{name}={value}" for name, value in options.items() if value)
        request = ("GET", f"{SERVERS}/detail?freshness=true&limit={limit}{query}", account.token)
        return await self._send(account.number, entry, None, request, record, self._reads.add)

    async def poll(
        self, account: Account, entry: int, limit: int, poller: str, since: float
    ) -> Read:
        """Follows every `next` link, and returns the last page or the first that failed."""
        path, after = poll_path(time.time() - self.now() + since, limit) + "&freshness=true", ""

        def record(answer: Answer, **call: Any) -> Read:
            nonlocal path
            read = self._read(answer, Read(poller=poller, since=since, after=after, **call))
            if read.has_more:
                path = path_of(_decode_found(answer.body).servers_links[0].href)
            return read

        while True:
            request = ("GET", path, account.token)
            read = await self._send(account.number, entry, None, request, record, self._reads.add)
            if not read.has_more:
                return read
            after = self.rows[read.rows[-1]].id if read.rows else after or "~"

    async def set_limits(self, account: Account, entry: int, instances: int, cores: int) -> Limit:
        def record(_: Answer, **call: Any) -> Limit:
            return Limit(instances=instances, cores=cores, ram_mb=account.ram_limit_mb, **call)

        path, limits = quota_order(account.project_id, instances, cores, account.ram_limit_mb)
        request = ("PUT", path, self._access.admin_token, limits)
        return await self._send(account.number, entry, None, request, record, self.events.add)

    async def log_in(self, account: Account, site: int) -> Login:
        def record(_: Answer, **call: Any) -> Login:
            return Login(home=site, **call)

        request = ("POST", f"{TOKENS}?nocatalog", "", login_order(self._access, account))
        return await self._send(account.number, site, None, request, record, self.events.add)

    async def census(self, account: Account, site: int, host: str = "") -> Census:
        """Only a single page is one moment's truth, so a large site is asked for one host."""

        def record(answer: Answer, **call: Any) -> Census:
            census = Census(home=site, **call)
            if answer.status == 200 and answer.headers[b"skerry-unavailable-sites"] == b"0":
                _count_hosts(answer.json()["servers"], census)
            return census

        query = f"all_tenants=1&availability_zone={self._fleet.sites[site]['name']}"
        query += f"&limit={LARGEST_PAGE}" + (host and f"&host={host}")
        request = ("GET", f"{SERVERS}/detail?{query}", self._access.admin_token)
        return await self._send(account.number, site, None, request, record, self.events.add)

    async def _send(
        self,
        tenant: int,
        site: int,
        only_node: int | None,
        request: tuple[Any, ...],
        record: Callable[..., C],
        keep: Callable[[C], None],
    ) -> C:
        """Moves on from a node that refuses the connection, which is recorded too."""
        for node in self._nodes_of(site) if only_node is None else [only_node]:
            sent = self.now()
            answer = await self._fleet.endpoints[site][node].call(*request)
            answered, status = self.now(), answer.status
            if status in (NOT_SENT, BROKEN):
                self._shunned_until[site, node] = answered + SHUN_S
            message = "" if 200 <= status < 300 else _message_of(answer)
            when = {"sent": sent, "answered": answered, "status": status, "message": message}
            keep(call := record(answer, tenant=tenant, site=site, node=node, **when))
            if status != NOT_SENT:
                break
        return call

    def _nodes_of(self, site: int) -> list[int]:
        count, now = len(self._fleet.endpoints[site]), self.now()
        first = self._random.randrange(count)
        nodes = [(first + step) % count for step in range(count)]
        return sorted(nodes, key=lambda node: self._shunned_until.get((site, node), 0.0) > now)

    def _read(self, answer: Answer, read: Read) -> Read:
        if answer.status != 200:
            return read
        found = _decode_found(answer.body)
        servers = [found.server] if found.server else found.servers
        read.rows = [self._number_of(server) for server in servers]
        read.row_ages_ms = [server.age_ms for server in servers]
        read.age_ms, read.bound_ms = found.freshness.age_ms, found.freshness.bound_ms
        named, numbers = found.freshness.unavailable_sites, self._site_numbers
        read.unavailable = [numbers[name] for name in named if name in numbers]
        read.others_named = [name for name in named if name not in numbers]
        read.has_more = bool(found.servers_links)
        return read

    def _number_of(self, server: _Server) -> int:
        label, image = server.metadata.launch, server.image.id
        fields = (
            server.id,
            label,
            self._site_numbers.get(server.zone, NO_SITE),
            server.status,
            server.task or "",
            server.flavor.vcpus,
            "" if server.name.startswith(label) else server.name,
            "" if image == IMAGE_ID else image,
            server.metadata.mark,
        )
        if (number := self._row_numbers.get(fields)) is None:
            row = Row(*fields)
            number = self._row_numbers[row] = len(self.rows)
            self.rows.append(row)
            self._new_rows.add(row)
        return number

    def _request_for(self, action: Action, text: str, cores: int) -> tuple[str, str, Any]:
        match action:
            case "delete":
                return "DELETE", "", None
            case "rename":
                return "PUT", "", {"server": {"name": text}}
            case "mark":
                return "PUT", "/metadata/mark", {"meta": {"mark": text}}
        orders = {
            "stop": {"os-stop": None},
            "start": {"os-start": None},
            "reboot": {"reboot": {"type": "SOFT"}},
            "rebuild": {"rebuild": {"imageRef": text or IMAGE_ID}},
            "resize": {"resize": {"flavorRef": flavor_id(cores)}},
            "confirm": {"confirmResize": None},
            "revert": {"revertResize": None},
        }
        return "POST", "/action", orders[action]


def login_order(access: Access, account: Account) -> object:
    user = {"id": access.user_id, "password": access.password}
    identity = {"methods": ["password"], "password": {"user": user}}
    return {"auth": {"identity": identity, "scope": {"project": {"id": account.project_id}}}}


def _message_of(answer: Answer) -> str:
    if answer.status == 404:
        return ""
    return answer.body.rpartition(b'"message":')[2][:MESSAGE_BYTES].decode(errors="replace")


def _count_hosts(servers: list[dict[str, Any]], census: Census) -> None:
    for server in servers:
        if host := server["OS-EXT-SRV-ATTR:host"]:
            cores, ram_mb = census.hosts.get(host, (0, 0))
            census.hosts[host] = cores + server["flavor"]["vcpus"], ram_mb + server["flavor"]["ram"]
    addresses = Counter(
        port["addr"]
        for server in servers
        for ports in server["addresses"].values()
        for port in ports
    )
    census.shared_addresses = [address for address, count in addresses.items() if count > 1]
