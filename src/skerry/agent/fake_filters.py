"""Fake hosts fetch their filters as real ones do, and enforce nothing.

A host begins once it has a guest with a stored port. So a load with networks costs a lab's sites
what it would cost real ones, and a plain load pays nothing for that.
"""

import asyncio
from contextlib import suppress

from skerry.compute.agents.protocol import HOLD_S
from skerry.compute.filters import FILTERS, FilterPoll
from skerry.compute.filters.feed import CALL_TIMEOUT_S, LEAST_GAP_S
from skerry.models.hosts import Guest
from skerry.net.rpc import Rpc
from skerry.runtime.errors import SkerryError


class FakeFilters:
    def __init__(self, rpc: Rpc) -> None:
        self._rpc, self._following = rpc, set[str]()

    def note(self, host: str, guest: Guest) -> None:
        if guest.options and guest.options.ports and host not in self._following:
            self._following.add(host)
            self._rpc.runtime.spawn(self._follow(host), "follow filters")

    async def _follow(self, host: str) -> None:
        rpc, digest = self._rpc, b""
        while True:
            with suppress(SkerryError):
                poll = FilterPoll(frozenset([host]), digest, asks_for_ways=True)
                if news := await rpc.call_group(rpc.site, FILTERS, poll, HOLD_S + CALL_TIMEOUT_S):
                    digest = news.digest
            await asyncio.sleep(LEAST_GAP_S)
