"""Follows the site's filters for this machine, and hands them to its guard."""

import asyncio
import logging
from collections.abc import Callable

from skerry.agent.driver import GuestFailure
from skerry.agent.guard.protocol import Order, Outcome, enforce
from skerry.agent.libvirt.settings import LibvirtSettings
from skerry.compute.filters import FILTERS, FilterNews, FilterPoll
from skerry.compute.protocol import HOLD_S, MAX_ERROR_LENGTH
from skerry.models.hosts import Guest
from skerry.net.rpc import Rpc
from skerry.runtime import Runtime
from skerry.runtime.errors import SkerryError

CALL_TIMEOUT_S = 3.0
LEAST_GAP_S = 0.1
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
        self._has_users = True
        # None until the site has answered this process.
        self._news: FilterNews | None = None
        self._outcome = Outcome()
        self._turn = asyncio.Lock()

    @property
    def trouble(self) -> str | None:
        """Why guests on its bridge would not be kept apart."""
        if self._settings.bridge and not self._has_users:
            return "Its libvirt daemon is no system daemon, so its guests share a user"
        return self._outcome.error and self._outcome.error[:MAX_ERROR_LENGTH]

    async def open(self, has_users: bool) -> None:
        self._has_users = has_users
        await self._enforce()

    def follow(self, rpc: Rpc, hosts: list[str]) -> None:
        if self._settings.bridge:
            self._runtime.spawn(self._follow(rpc, frozenset(hosts)), "follow filters")

    async def require(self, guest: Guest) -> None:
        """Return once the guest's filters are in force, so that it may start."""
        if not (self._settings.bridge and guest.address):
            return
        now = self._runtime.clock.monotonic
        deadline = now() + PORT_WITHIN_S * self._has_users
        while not (await self._enforce() and guest.server_id in self._outcome.ports):
            if now() >= deadline:
                cause = self.trouble or "Its site has not given it the guest's rules"
                raise GuestFailure(f"The host cannot filter the guest's traffic. {cause}.")
            await asyncio.sleep(RETRY_S if self.trouble else LEAST_GAP_S)

    async def _follow(self, rpc: Rpc, hosts: frozenset[str]) -> None:
        while True:
            poll, gap_s = FilterPoll(hosts, self._news.digest if self._news else b""), LEAST_GAP_S
            try:
                news = await rpc.call_group(rpc.site, FILTERS, poll, HOLD_S + CALL_TIMEOUT_S)
                self._news = news or self._news
            except SkerryError as error:
                log.debug("cannot follow the site's filters: %s", error)
                gap_s = RETRY_S
            # Also with no news, which shows whether the guard still works.
            await self._enforce()
            await asyncio.sleep(gap_s)

    async def _enforce(self) -> bool:
        """Whether the guard has what the site last said."""
        if self._settings.bridge is None:
            return False
        async with self._turn:
            order, news, before = Order(self._settings.bridge), self._news, self.trouble
            if news is not None:
                order = Order(
                    order.site_bridge, news.filters, frozenset(self._held() - news.barred)
                )
            self._outcome = await enforce(self._settings.guard, order)
            if self.trouble != before:
                log.warning("filtering: %s", self.trouble or "works again")
                self._on_change()
            return news is not None and self.trouble is None
