"""Follows the site's filters for this machine, and hands them to its guard."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress

from msgspec.structs import replace

from skerry.agent.driver import GuestFailure
from skerry.agent.guard.protocol import Order, Outcome, await_wants, enforce, wants_socket
from skerry.agent.libvirt.domains import StoredPorts
from skerry.agent.libvirt.settings import LibvirtSettings
from skerry.compute.agents.protocol import MAX_ERROR_LENGTH
from skerry.compute.far_ports.protocol import WANT, Wants
from skerry.compute.filters.protocol import CALL_TIMEOUT_S, LEAST_GAP_S, FilterNews, HeldFilters
from skerry.models.filters import Filters, server_of
from skerry.models.hosts import Guest, GuestOptions
from skerry.net.rpc import Rpc
from skerry.runtime import Runtime
from skerry.runtime.errors import SkerryError

RETRY_S = 0.5
# Long enough for the guard to restart, or the site to elect a leader.
PORT_WITHIN_S = 20.0

log = logging.getLogger(__name__)


class Ports:
    def __init__(
        self,
        runtime: Runtime,
        settings: LibvirtSettings,
        held: Callable[[], set[str]],
        on_change: Callable[[], None],
    ) -> None:
        """`held` gives the servers that have guests here. `on_change` follows `trouble`."""
        self._runtime, self._settings, self._held = runtime, settings, held
        self._on_change = on_change
        self.on_enforced: Callable[[frozenset[str], dict[str, StoredPorts]], None] = lambda *_: None
        self._has_users = True
        # None until the site has answered this process.
        self._news: FilterNews | None = None
        self._heard_at = 0.0
        self._outcome = Outcome()
        # As its guard last gave them. Its routers go on while it is down.
        self.outlets: dict[str, str] = {}
        self.tunnel_key = b""
        # The servers whose guests have a QEMU here, and still run on another host.
        self.arriving: set[str] = set()
        self._turn = asyncio.Lock()
        self._saved_taps: frozenset[str] = frozenset()

    @property
    def trouble(self) -> str | None:
        """Why guests on its bridge would not be kept apart."""
        if self._settings.bridge and not self._has_users:
            return "Its libvirt daemon is no system daemon, so its guests share a user"
        return self._outcome.error and self._outcome.error[:MAX_ERROR_LENGTH]

    @property
    def has_old_guard(self) -> bool:
        return bool(self._settings.bridge) and not (self.tunnel_key or self._outcome.error)

    async def open(self, has_users: bool) -> None:
        self._has_users = has_users
        await self._enforce()

    def follow(self, rpc: Rpc, hosts: list[str]) -> None:
        if self._settings.bridge:
            self._runtime.spawn(self._follow(rpc, frozenset(hosts)), "follow filters")
            self._runtime.spawn(self._pass_wants_on(rpc, frozenset(hosts)), "ask for far ports")

    @asynccontextmanager
    async def providing(self, taps: frozenset[str]) -> AsyncIterator[None]:
        """A guest may have been saved before it let go of a NIC that was detached."""
        self._saved_taps |= taps
        try:
            deadline = (now := self._runtime.clock.monotonic)() + PORT_WITHIN_S
            while taps and not await self._enforce() and now() < deadline:
                await asyncio.sleep(RETRY_S)
            yield
        finally:
            self._saved_taps -= taps

    async def require(self, guest: Guest) -> Guest:
        """Return once its filters are in force, so that it may start, with the ports that it has.

        They may have changed since its instruction.
        """
        options, server_id = guest.options or GuestOptions(), guest.server_id
        if not (self._settings.bridge and (guest.address or options.ports)):
            return guest
        now = self._runtime.clock.monotonic
        deadline = now() + PORT_WITHIN_S * self._has_users
        while True:
            ports = self._ready().get(server_id) if await self._enforce() else None
            if ports is not None and (server_id in self._outcome.ports or not guest.address):
                return replace(guest, options=replace(options, ports=ports))
            if now() >= deadline:
                cause = self.trouble or "Its site has not given it the guest's rules"
                raise GuestFailure(f"The host cannot filter the guest's traffic. {cause}.")
            await asyncio.sleep(RETRY_S if self.trouble else LEAST_GAP_S)

    async def announce(self, server_id: str) -> None:
        """Its guest has arrived, and runs here now."""
        self.arriving.discard(server_id)
        await self._enforce()

    def _marked(self, filters: Filters) -> Filters:
        ports = {
            key: replace(port, is_arriving=True) if server_of(key) in self.arriving else port
            for key, port in filters.ports.items()
        }
        return replace(filters, ports=ports)

    def _ready(self) -> dict[str, StoredPorts]:
        """The stored ports of each guest that the site speaks of, if the guard has them all."""
        if self._news is None:
            return {}
        found: dict[str, StoredPorts] = dict.fromkeys(self._news.barred, ())
        for key, port in self._news.filters.ports.items():
            server_id, _, port_id = key.partition("/")
            found[server_id] = found.get(server_id, ()) + ((port_id, port.nic.mac),) * bool(port_id)
        waiting = set(map(server_of, self._news.filters.ports.keys() - self._outcome.ports.keys()))
        return {server_id: ports for server_id, ports in found.items() if server_id not in waiting}

    async def _follow(self, rpc: Rpc, hosts: frozenset[str]) -> None:
        held = HeldFilters()
        while True:
            asks, gap_s = wants_socket(self._settings.guard).exists(), LEAST_GAP_S
            try:
                asked_at = self._runtime.clock.monotonic()
                await held.renew(rpc, hosts, self.outlets, asks)
                self._news, self._heard_at = held.news or self._news, asked_at
            except SkerryError as error:
                log.debug("cannot follow the site's filters: %s", error)
                gap_s = RETRY_S
            # Also with no news, which shows whether the guard still works.
            if await self._enforce():
                self.on_enforced(hosts, self._ready())
            await asyncio.sleep(gap_s)

    async def _pass_wants_on(self, rpc: Rpc, hosts: frozenset[str]) -> None:
        """One that is lost comes again with the guest's next packet."""
        while True:
            if addresses := await await_wants(self._settings.guard):
                with suppress(SkerryError):
                    await rpc.call_group(rpc.site, WANT, Wants(hosts, addresses), CALL_TIMEOUT_S)
            else:
                await asyncio.sleep(RETRY_S)

    async def _enforce(self) -> bool:
        """Whether the guard has what the site last said."""
        if self._settings.bridge is None:
            return False
        async with self._turn:
            order = Order(self._settings.bridge, tunnel_address=self._settings.tunnel_address)
            news, before = self._news, self.trouble
            if news is not None:
                kept = frozenset(self._held() - news.barred)
                order = replace(
                    order,
                    filters=self._marked(news.filters),
                    kept=kept,
                    saved_taps=self._saved_taps,
                )
                order = replace(order, age_s=self._runtime.clock.monotonic() - self._heard_at)
            self._outcome = await enforce(self._settings.guard, order)
            if self._outcome.outlets or not self._outcome.error:
                self.outlets = self._outcome.outlets
            if self._outcome.key not in (b"", self.tunnel_key):
                self.tunnel_key = self._outcome.key
                self._on_change()
            if self.trouble != before:
                log.warning("filtering: %s", self.trouble or "works again")
                self._on_change()
            return news is not None and self.trouble is None
