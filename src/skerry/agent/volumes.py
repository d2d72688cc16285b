"""An agent's part in volumes: it hands its site's orders to a driver, and sends the reports."""

import asyncio
from collections.abc import Callable, Iterable
from itertools import islice
from typing import Protocol

from skerry.compute.agents.protocol import MAX_REPORTS, VOLUME_ORDERS, VOLUME_REPORTS, Welcome
from skerry.models.volumes import VolumeOrder, VolumeReport
from skerry.net.rpc import Rpc
from skerry.runtime.errors import SkerryError

CALL_TIMEOUT_S, RETRY_S = 3.0, 0.2


class VolumeDriver(Protocol):
    def follow(self, orders: list[VolumeOrder], report: Callable[[VolumeReport], None]) -> None:
        """Begin to carry them out, and return at once. A volume with no order is left alone.

        A guest's instruction comes only after every order that its site had given by then. So a
        guest has the volumes that the latest orders give it, and must not start without them.
        Each session begins with all of its hosts' orders.
        """


class FakeVolumes:
    """It keeps no data, so it has obeyed at once."""

    def follow(self, orders: list[VolumeOrder], report: Callable[[VolumeReport], None]) -> None:
        for order in orders:
            has_joined = order.host == order.front and order.joining is not None
            report(
                VolumeReport(order.host, order.volume_id, order.generation, has_joined=has_joined)
            )


class VolumeFollower:
    def __init__(self, rpc: Rpc, driver: VolumeDriver) -> None:
        self._rpc, self._driver, self._is_sending = rpc, driver, False
        # By host and volume. An order that came with an attach may be followed by older news.
        self._generations: dict[tuple[str, str], int] = {}
        self._unsent: dict[tuple[str, str], VolumeReport] = {}

    def begin(self, welcome: Welcome) -> None:
        self._welcome = welcome
        self._generations.clear()
        self._unsent.clear()

    async def attach(self, host: str) -> None:
        welcome = self._welcome
        asked = welcome.session, host
        orders = await self._rpc.call(welcome.leader, VOLUME_ORDERS, asked, CALL_TIMEOUT_S)
        if welcome is self._welcome:
            self.follow(orders)

    def follow(self, orders: Iterable[VolumeOrder]) -> None:
        latest = {}
        for order in orders:
            if order.generation > self._generations.get(key := (order.host, order.volume_id), 0):
                self._generations[key], latest[key] = order.generation, order
        self._driver.follow(list(latest.values()), self._report)

    def _report(self, report: VolumeReport) -> None:
        if report.generation == self._generations.get(key := (report.host, report.volume_id)):
            self._unsent[key] = report
            if not self._is_sending:
                self._is_sending = True
                self._rpc.runtime.spawn(self._send(), "report on volumes")

    async def _send(self) -> None:
        while batch := dict(islice(self._unsent.items(), MAX_REPORTS)):
            welcome = self._welcome
            asked = welcome.session, list(batch.values())
            try:
                await self._rpc.call(welcome.leader, VOLUME_REPORTS, asked, CALL_TIMEOUT_S)
            except SkerryError:
                await asyncio.sleep(RETRY_S)
                continue
            for key, report in batch.items():
                if self._unsent.get(key) is report:
                    del self._unsent[key]
        self._is_sending = False
