"""Tells the site what this machine's cache holds, and keeps the images that are staged there.

A staged image is held by a hard link, so it stays through a restart that precedes any word from
the site.
"""

import asyncio
import logging
import os
from contextlib import suppress
from pathlib import Path

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.images import Demand, ImageCache, NoRoom
from skerry.compute.agents.protocol import MAX_ERROR_LENGTH, STOCK, StageOrder, Stock
from skerry.models.hosts import Download, HostImages
from skerry.net.rpc import Rpc
from skerry.runtime.backoff import Backoff
from skerry.runtime.errors import SkerryError

TELL_EVERY_S = 2.0
LEAST_GAP_S = 0.2
CALL_TIMEOUT_S = 3.0
# An image with a wrong checksum crosses the WAN at each try.
FIRST_RETRY_S, LAST_RETRY_S = 5.0, 3600.0

log = logging.getLogger(__name__)


class Staging:
    def __init__(
        self, rpc: Rpc, hosts: list[str], cache: ImageCache, links: Path, waiting: dict[str, int]
    ) -> None:
        """`waiting` is kept current with the generation of each server that waits for an image."""
        self._rpc, self._runtime, self._hosts = rpc, rpc.runtime, hosts
        self._cache, self._links, self._waiting = cache, links, waiting
        self._orders: dict[str, StageOrder] = {}
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._failures: dict[str, Download] = {}
        links.mkdir(exist_ok=True)
        self._runtime.keep("staging", self._run)

    async def _run(self) -> None:
        rpc, has_changed = self._rpc, self._cache.has_changed
        while True:
            has_changed.clear()
            try:
                self._obey(await rpc.call_group(rpc.site, STOCK, self._stock(), CALL_TIMEOUT_S))
            except (SkerryError, OSError) as error:
                log.debug("cannot tell the site of this host's images: %s", error)
            await asyncio.sleep(LEAST_GAP_S)
            with suppress(TimeoutError):
                await asyncio.wait_for(has_changed.wait(), TELL_EVERY_S)

    def _stock(self) -> Stock:
        downloads = dict(self._failures)
        for sha256 in self._tasks.keys() - downloads.keys():
            demand = self._cache.demands.get(sha256) or Demand()
            downloads[sha256] = Download(
                self._orders[sha256].asked_at, demand.received, demand.size
            )
        held, kept = self._cache.held(), tuple(sorted(os.listdir(self._links)))
        reports = [
            HostImages(host=h, held=held, kept=kept, downloads=downloads) for h in self._hosts
        ]
        return Stock(reports, dict(self._waiting))

    def _obey(self, orders: list[StageOrder]) -> None:
        # Two images may have the same data, and then the later order counts.
        wanted = {o.image.sha256: o for o in sorted(orders, key=lambda order: order.asked_at)}
        for sha256, former in self._orders.items():
            order = wanted.get(sha256)
            if order is None or order.asked_at != former.asked_at:
                self._failures.pop(sha256, None)
            if sha256 in self._tasks and (order is None or _gist(order) != _gist(former)):
                self._tasks.pop(sha256).cancel()
        for link in self._links.iterdir():
            # The cache drops or replaces a file that it finds damaged.
            cached = self._cache.path_of(link.name)
            if link.name not in wanted or not (cached.exists() and cached.samefile(link)):
                link.unlink()
        self._orders, kept = wanted, set(os.listdir(self._links))
        for sha256, order in wanted.items():
            if order.may_fetch and sha256 not in kept and sha256 not in self._tasks:
                self._tasks[sha256] = self._runtime.keep("stage an image", self._keep, sha256)

    async def _keep(self, sha256: str) -> None:
        backoff = Backoff(self._runtime.random, FIRST_RETRY_S, LAST_RETRY_S)
        while True:
            order = self._orders[sha256]
            self._failures.pop(sha256, None)
            try:
                async with self._cache.holding(order.image, may_overflow=False) as path:
                    os.link(path, self._links / sha256)
                del self._tasks[sha256]
                return
            except (GuestFailure, OSError) as failure:
                log.warning("cannot stage %s: %s", order.image.location, failure)
                cause, lacks_room = str(failure)[:MAX_ERROR_LENGTH], isinstance(failure, NoRoom)
                self._failures[sha256] = Download(order.asked_at, 0, 0, cause, lacks_room)
            finally:
                self._cache.has_changed.set()
            await backoff.pause()


def _gist(order: StageOrder) -> tuple[object, ...]:
    """What is worth breaking a download off for: a first neighbour is, and a second is not."""
    return order.asked_at, order.may_fetch, order.image.location, bool(order.image.neighbours)
