"""An agent's part in the images that the fleet keeps: it reads them, and sends snapshots."""

import asyncio
import hashlib
from collections.abc import AsyncGenerator
from contextlib import aclosing
from weakref import WeakValueDictionary

from skerry.agent.driver import Driver, GuestFailure
from skerry.compute.agents.protocol import Blueprint
from skerry.images import transfer
from skerry.models.images import ImageFile
from skerry.net.rpc import Rpc
from skerry.runtime.errors import OutcomeUnknown, Overloaded, SkerryError, Unavailable

SNAPSHOT_TRIES, RETRY_S = 3, 5.0
PATIENCE_S, READ_AGAIN_S = 15.0, 1.0


async def send_snapshot(rpc: Rpc, driver: Driver, key: tuple[str, str], stem: str) -> None:
    """It tries again, as an upgrade restarts each of the site's nodes in turn."""
    for tries_left in reversed(range(SNAPSHOT_TRIES)):
        try:
            async with aclosing(driver.read_disk(*key)) as parts:
                await transfer.send(rpc, stem, parts)
            return
        except SkerryError as error:
            if error.details.get("is_stored"):  # The step is repeated if its report was lost.
                return
            if not (tries_left and isinstance(error, Unavailable | OutcomeUnknown)):
                cause = f"Cannot store the snapshot: {error}"
                raise GuestFailure(cause, is_guests_fault=True) from None
        await asyncio.sleep(RETRY_S)


async def read_patiently(rpc: Rpc, file: ImageFile, offset: int) -> AsyncGenerator[bytes, None]:
    """It waits out a passing fault, which another host would only meet too."""
    now = rpc.runtime.clock.monotonic
    give_up_at = now() + PATIENCE_S
    while True:
        try:
            async for data in transfer.read(rpc, file, offset):
                yield data
                offset, give_up_at = offset + len(data), now() + PATIENCE_S
            return
        except (Unavailable, Overloaded):
            if now() >= give_up_at:
                raise
        await asyncio.sleep(READ_AGAIN_S)


class FakeCache:
    """It keeps no data. But a fake host too boots such an image only once it has read all of it."""

    def __init__(self, rpc: Rpc) -> None:
        self._rpc, self._read = rpc, set[str]()
        self._turns: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def fetch(self, plan: Blueprint) -> None:
        if plan.image is None or (file := plan.image.file) is None:
            return
        async with self._turns.setdefault(file.sha256, asyncio.Lock()):
            if file.sha256 not in self._read:
                await self._read_whole(file)
                self._read.add(file.sha256)

    async def _read_whole(self, file: ImageFile) -> None:
        total = hashlib.sha256()
        try:
            async for data in read_patiently(self._rpc, file, 0):
                await self._rpc.runtime.offload(total.update, data)
        except SkerryError as error:
            raise GuestFailure(f"Cannot fetch the image: {error}", is_guests_fault=True) from None
        if total.hexdigest() != file.sha256:
            raise GuestFailure(
                "Cannot fetch the image: its checksum is wrong.", is_guests_fault=True
            )
