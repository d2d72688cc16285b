"""Fake hosts fetch their filters as real ones do, and enforce nothing.

A host begins once it has a guest with a stored port. So a load with networks costs a lab's sites
what it would cost real ones, and a plain load pays nothing for that.
"""

import asyncio
from contextlib import suppress

from skerry.compute.filters.protocol import LEAST_GAP_S, HeldFilters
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
        held, hosts = HeldFilters(), frozenset([host])
        while True:
            with suppress(SkerryError):
                await held.renew(self._rpc, hosts, {})
            await asyncio.sleep(LEAST_GAP_S)
