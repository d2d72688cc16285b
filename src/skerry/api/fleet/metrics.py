"""/metrics in Prometheus's format, for this node or for any other through it."""

import base64
import hashlib
from collections.abc import Iterator
from contextlib import suppress
from typing import TYPE_CHECKING

from skerry.api.messages import Request, Response, json_response
from skerry.api.routing import Access, Routes
from skerry.api.services import Services
from skerry.identity.tokens import InDoubt
from skerry.monitoring.access import SCRAPE_PROJECT
from skerry.monitoring.metrics import METRICS, Family
from skerry.runtime.errors import NotFound, OutcomeUnknown, Unauthenticated, Unavailable

if TYPE_CHECKING:
    from prometheus_client import Metric

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
NODE_TIMEOUT_S = 4.0
MAX_REMEMBERED_LOGINS = 64


class MetricsRoutes:
    def __init__(self, services: Services) -> None:
        self._services, self._homes = services, services.homes
        # A scraper sends its password every time, and gets by on one token while that is valid.
        self._logins: dict[bytes, str] = {}

    def add_to(self, routes: Routes) -> None:
        # Prometheus sends its credential in the Authorization header, so these check their own.
        routes.add("GET", "/metrics", self._metrics, Access.PUBLIC)
        routes.add("GET", "/fleet/v1/scrape-targets", self._targets, Access.PUBLIC)

    async def _metrics(self, request: Request) -> Response:
        token, rpc = await self._admit(request), self._homes.rpc
        node = request.args.get("node", rpc.name)
        if self._homes.topology.member(node) is None:
            raise NotFound(f"There is no node {node[:100]!r}. A name looks like {rpc.name}.")
        try:
            families = await rpc.call(node, METRICS, token, NODE_TIMEOUT_S)
        except OutcomeUnknown as error:
            raise Unavailable(error.message) from None
        return Response(200, _Page(families).render(), content_type=CONTENT_TYPE)

    async def _targets(self, request: Request) -> Response:
        """For Prometheus's HTTP service discovery: every node, through this endpoint."""
        await self._admit(request)
        address, region = request.base_url.partition("//")[2], request.args.get("region")
        targets = []
        for group in self._homes.topology.groups():
            if not group.retired and region in (None, group.region):
                for member in group.members:
                    labels = {"__param_node": member.name, "instance": member.name}
                    labels |= {"group": group.name, "site": member.site, "region": group.region}
                    targets.append({"targets": [address], "labels": labels})
        return json_response(targets)

    async def _admit(self, request: Request) -> str:
        scheme, _, credential = request.headers.get("authorization", "").partition(" ")
        if scheme.lower() == "basic":
            token = await self._log_in(credential)
        elif scheme.lower() == "bearer":
            token = credential
        elif not (token := request.headers.get("x-auth-token", "")):
            raise Unauthenticated(
                "Metrics need an admin's token, or by basic authentication the name and password "
                f"of a user with a role in project {SCRAPE_PROJECT}."
            )
        await self._services.tokens.confirm(token)
        await self._services.monitoring.onlookers.require_scraper(self._homes.rpc.identity, token)
        return token

    async def _log_in(self, credential: str) -> str:
        try:
            pair = base64.b64decode(credential, validate=True)
            name, _, password = pair.decode().partition(":")
        except ValueError:
            raise Unauthenticated("Cannot read the Authorization header.") from None
        key = hashlib.sha256(pair).digest()
        if key in self._logins:
            with suppress(Unauthenticated, InDoubt):
                return (await self._services.tokens.confirm(self._logins[key])).token
        sign_in = self._services.identity.sign_in
        caller = await sign_in.with_password(name, password, SCRAPE_PROJECT)
        if len(self._logins) >= MAX_REMEMBERED_LOGINS:
            self._logins.clear()
        self._logins[key] = caller.token
        return caller.token


class _Page:
    """The library is imported here, so that a node which nobody scrapes never loads it."""

    def __init__(self, families: list[Family]) -> None:
        self._families = families

    def render(self) -> bytes:
        from prometheus_client import generate_latest

        return generate_latest(self)

    def collect(self) -> Iterator["Metric"]:
        from prometheus_client import Metric

        for family in self._families:
            name = f"skerry_{family.name}"
            metric = Metric(name, f"{family.name.replace('_', ' ').capitalize()}.", family.kind)
            for suffix, labels, value in family.samples:
                metric.add_sample(name + suffix, labels, value)
            yield metric
