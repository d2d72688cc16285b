"""Sites' last known rows on an index node's disk, in case every index restarts during a cut.

A saved copy is used only for a site that nobody can supply. No monotonic clock spans a reboot, so
its age is given as UNKNOWN_AGE_S: too great rather than too small, and any live copy outranks it.
"""

import asyncio
import logging
import math
import re
from collections.abc import Callable, Iterator
from contextlib import suppress

import msgspec
import zstandard

from skerry.listing.index import Update
from skerry.listing.protocol import COMPRESSION_LEVEL
from skerry.listing.upstream import Intake
from skerry.runtime.disk import Disk

# At most one site is saved in each round.
ROUND_S = 0.5
# How stale the saved copy of a nearby site may be if it fails together with every index node.
REFRESH_S = 120.0
# A site that lags keeps changing, and the node is probably busy already.
LAGGING_REFRESH_S = 10.0
UNKNOWN_AGE_S = 10 * 365 * 86_400.0

_NAME = re.compile(r"listing-([0-9]{1,5})")
_NEVER = None, -math.inf

log = logging.getLogger(__name__)


class Archive:
    def __init__(self, intake: Intake, disk: Disk) -> None:
        self._intake, self._disk, self._runtime = intake, disk, intake.rpc.runtime
        # For each site that has a file, the digest that this process last saved, and when.
        self._saved: dict[int, tuple[int | None, float]] = {}

    async def recall(self) -> None:
        """Give the index what was saved of the sites that it lacks."""
        intake = self._intake
        with suppress(OSError):
            matches = map(_NAME.fullmatch, sorted(await self._disk.names()))
            self._saved = {int(match[1]): _NEVER for match in matches if match}
        for site in [site for site in intake.lacking() if site in self._saved]:
            try:
                update = await self._runtime.offload(_unpack, await self._disk.read(_name(site)))
            except (OSError, zstandard.ZstdError, msgspec.DecodeError) as error:
                log.warning("cannot read the saved listing of site number %d: %s", site, error)
                continue
            if site in intake.live_sites:
                update.as_of = self._runtime.clock.monotonic() - UNKNOWN_AGE_S
                intake.index.apply(update)

    async def keep(self, nearby_sites: Callable[[], list[int]]) -> None:
        """Save any site once it passes the bound, and the nearby ones from time to time."""
        while True:
            await asyncio.sleep(ROUND_S)
            try:
                await self._save_one(nearby_sites())
            except OSError as error:
                log.warning("cannot save a site's listing: %s", error)
                await asyncio.sleep(REFRESH_S)

    async def _save_one(self, nearby: list[int]) -> None:
        copies, now = self._intake.index.copies, self._runtime.clock.monotonic()
        wanted = dict.fromkeys(self._intake.lacking(), LAGGING_REFRESH_S)
        wanted |= {site: REFRESH_S for site in nearby if site not in wanted}
        for site in [site for site in self._saved if site not in wanted]:
            await self._disk.remove(_name(site))
            del self._saved[site]
        for site, gap_s in wanted.items():
            copy, (digest, saved_at) = copies.get(site), self._saved.get(site, _NEVER)
            if copy is not None and copy.digest != digest and now - saved_at > gap_s:
                update = copy.whole()
                await self._disk.replace(_name(site), _packed(update))
                self._saved[site] = update.digest, now
                return


def _name(site: int) -> str:
    return f"listing-{site}"


def _packed(update: Update) -> Iterator[bytes]:
    """A generator, so that the disk's thread does the work."""
    compressor = zstandard.ZstdCompressor(COMPRESSION_LEVEL, write_checksum=True)
    yield compressor.compress(msgspec.msgpack.encode(update))


def _unpack(packed: bytes) -> Update:
    # As a stream, because `decompress` would allocate whatever a damaged header claims.
    stream = zstandard.ZstdDecompressor().decompressobj()
    return msgspec.msgpack.decode(stream.decompress(packed), type=Update)
