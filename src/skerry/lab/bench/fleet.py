"""A lab as its clients see it: sites, their endpoints, and the distances between them."""

import asyncio
import math
import ssl
import time
from collections.abc import Awaitable, Callable, Container, Iterable, Sequence
from datetime import UTC, datetime
from pathlib import Path
from random import Random
from typing import Any, TypeVar
from urllib.parse import urlsplit

import msgspec

from skerry.lab.bench.client import MAX_CONNECTIONS, NOT_SENT, Answer, Endpoint
from skerry.lab.bench.workload import FLAVOR_CORES, small_sites
from skerry.lab.control import Lab
from skerry.lab.folder import Folder
from skerry.lab.geography import round_trip_ms
from skerry.lab.status import lab_status
from skerry.runtime.errors import Invalid, Unavailable

T = TypeVar("T")

SERVERS = "/compute/v2.1/servers"
PATIENCE_S = 120.0
# To each node of a large site.
KEPT_OPEN = 2


class Fleet:
    def __init__(
        self, directory: Path, spared: Container[str] = (), max_connections: int = MAX_CONNECTIONS
    ) -> None:
        """The nodes named in `spared` get no calls, unless their site has no other."""
        try:
            self.cluster = msgspec.json.decode((directory / "cluster.json").read_bytes())
        except (OSError, msgspec.DecodeError) as error:
            raise Invalid(f"No lab in {directory} ({error}). Run `skerry lab up` first.") from None
        spare_file = Folder(directory).spare_site
        spare = spare_file.read_text() if spare_file.exists() else None
        self.sites: list[dict[str, Any]] = [
            site for site in self.cluster["sites"] if site["name"] != spare
        ]
        tls = None
        if cacert := self.cluster.get("cacert"):
            # A copy that has never been up still names the place where the lab was made.
            tls = ssl.create_default_context(cafile=Folder(directory).fleet / Path(cacert).name)
        self.endpoints: list[list[Endpoint]] = []
        for site in self.sites:
            urls = [node["api"] for node in site["nodes"] if node["name"] not in spared]
            self.endpoints.append(
                [Endpoint(url, tls, max_connections) for url in urls or site["api"]]
            )
        self._random = Random()
        # A client keeps to one node of a small site, or most of its rare calls would be handshakes.
        sizes = [sum(host["vcpus"] for host in site["hosts"]) for site in self.sites]
        self._usual = {site: self._random.random() for site in small_sites(sizes)}

    def site_cores(self) -> list[int]:
        """Each site's capacity."""
        sizes = [[host["vcpus"] for host in site["hosts"]] for site in self.sites]
        if any(min(own, default=0) < max(FLAVOR_CORES) for own in sizes):
            raise Invalid(f"The load needs hosts of at least {max(FLAVOR_CORES)} cores.")
        return list(map(sum, sizes))

    def round_trip_ms(self, one: int, other: int) -> float:
        return round_trip_ms(self.sites[one]["position"], self.sites[other]["position"])

    async def call(
        self, site: int, method: str, path: str, token: str = "", body: Any = None, extra: str = ""
    ) -> Answer:
        """Call one of the site's nodes, moving on from any that refuses the connection."""
        endpoints = self.endpoints[site]
        first = int((self._usual.get(site) or self._random.random()) * len(endpoints))
        for step in range(len(endpoints)):
            answer = await endpoints[first - step].call(method, path, token, body, extra)
            if answer.status != NOT_SENT:
                break
        return answer

    async def open_ahead(self, site: int, calls: int) -> None:
        """Connect for that many calls at once, which fall on the site's nodes unevenly."""
        for endpoint in (endpoints := self.endpoints[site]):
            await endpoint.open_ahead(min(calls, math.ceil(1.3 * calls / len(endpoints))))

    async def connect(self) -> None:
        """Or a load would begin with more handshakes than its process can make."""

        async def connect_to(site: int) -> None:
            endpoints, usual = self.endpoints[site], self._usual.get(site)
            if usual is not None:
                return await endpoints[int(usual * len(endpoints))].open_ahead(1)
            for endpoint in endpoints:
                await endpoint.open_ahead(KEPT_OPEN)

        if self.cluster.get("cacert"):
            await for_each(range(len(self.sites)), connect_to, 16)

    async def insist(
        self, site: int, method: str, path: str, token: str, body: Any, wanted: Container[int]
    ) -> Answer:
        """Repeat a call that is safe to repeat until it gets one of the wanted statuses."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + PATIENCE_S
        while (answer := await self.call(site, method, path, token, body)).status not in wanted:
            if 400 <= answer.status < 429 or loop.time() > deadline:
                raise Unavailable(f"{method} {path} at {self.sites[site]['name']} gave {answer}")
            await asyncio.sleep(self._random.uniform(0.2, 1.0))
        return answer

    async def rows(self, site: int, path: str, token: str) -> list[dict[str, Any]]:
        """Every page of a listing of servers, with every site that the load uses available."""
        found: list[dict[str, Any]] = []
        path += "&freshness=true"
        while True:
            page = await self._fresh_page(site, path, token)
            found += page["servers"]
            if not page.get("servers_links"):
                return found
            path = path_of(page["servers_links"][0]["href"])

    async def count_missing(self, token: str, cut: str) -> int:
        """How many sites listings name while all that the load uses are well.

        It waits until they name the `cut` one. Some releases also name a site that is not built.
        """
        path = f"{SERVERS}?limit=1&freshness=true"
        page = await self._fresh_page(0, path, token, cut)
        return len(page["freshness"]["unavailable_sites"])

    async def _fresh_page(self, site: int, path: str, token: str, naming: str = "") -> Any:
        deadline = time.monotonic() + PATIENCE_S
        while True:
            page = (await self.insist(site, "GET", path, token, None, [200])).json()
            named = page["freshness"]["unavailable_sites"]
            if naming in ("", *named) and not any(s["name"] in named for s in self.sites):
                return page
            if time.monotonic() > deadline:
                wanted = f", and not {naming}, which should be cut" if naming else ""
                raise Unavailable(f"GET {path} still names {named} as unavailable{wanted}.")
            await asyncio.sleep(self._random.uniform(0.2, 1.0))

    async def log_in(self, site: int, user: str, password: str, project: str) -> str:
        domain = {"id": "default"}
        named = {"name": user, "domain": domain, "password": password}
        auth = {
            "identity": {"methods": ["password"], "password": {"user": named}},
            "scope": {"project": {"name": project, "domain": domain}},
        }
        path = "/identity/v3/auth/tokens?nocatalog"
        answer = await self.insist(site, "POST", path, "", {"auth": auth}, [201])
        return answer.headers[b"x-subject-token"].decode()


def poll_path(since_wall_s: float, limit: int) -> str:
    stamp = datetime.fromtimestamp(since_wall_s, UTC)
    return f"{SERVERS}/detail?limit={limit}&changes-since={stamp:%Y-%m-%dT%H:%M:%S}Z"


def path_of(url: str) -> str:
    link = urlsplit(url)
    return f"{link.path}?{link.query}"


def leaders_of(directory: Path) -> list[str]:
    return [node["name"] for node in lab_status(Lab(directory))["nodes"] if node["leader"]]


async def for_each(items: Iterable[T], work: Callable[[T], Awaitable[None]], at_once: int) -> None:
    remaining = iter(items)

    async def lane() -> None:
        for item in remaining:
            await work(item)

    await asyncio.gather(*(lane() for _ in range(at_once)))


async def for_each_over(
    least_s: float, items: Sequence[T], work: Callable[[T], Awaitable[None]], at_once: int
) -> None:
    """No item begins before its even share of `least_s` has passed."""
    began = time.monotonic()

    async def in_turn(number: int) -> None:
        if (early_s := began + least_s * (number + 1) / len(items) - time.monotonic()) > 0:
            await asyncio.sleep(early_s)
        await work(items[number])

    await for_each(range(len(items)), in_turn, at_once)
