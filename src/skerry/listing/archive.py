"""Sites' last known rows on an index node's disk, in case it restarts with no peer to ask.

A saved copy is used only for a site that nobody can supply. No monotonic clock spans a reboot, so
its age is given as years: too great rather than too small, and any live copy outranks it.
"""

import asyncio
import logging
import math
import re
from collections.abc import Iterator
from contextlib import suppress
from typing import TypeVar

import msgspec
import zstandard

from skerry.listing.merge import UNKNOWN_AGE_S
from skerry.listing.protocol import COMPRESSION_LEVEL
from skerry.listing.rounds import BOUND_S, SILENT_S
from skerry.listing.site_copy import SiteCopy, Update
from skerry.listing.upstream import Intake
from skerry.runtime.disk import Disk

# In one pass. Sites past the bound are saved in haste, and the others in the background.
MAX_LAGGING_SAVES = 32
MAX_OTHER_SAVES = 1
REFRESH_S = 300.0
# For a copy that was saved while its site was past the bound, and so has all that was known of it.
LAST_KNOWN_AGE_S = UNKNOWN_AGE_S / 2
UNREADABLE = (OSError, zstandard.ZstdError, msgspec.DecodeError)

T = TypeVar("T")
_NAME = re.compile(r"listing-([0-9]{1,5})")
_NEVER = None, -math.inf

log = logging.getLogger(__name__)


class Archive:
    def __init__(self, intake: Intake, disk: Disk) -> None:
        self._intake, self._disk, self._runtime = intake, disk, intake.rpc.runtime
        # For each site that has a file, what this process last saved, and when.
        self._saved: dict[int, tuple[tuple[int, bool] | None, float]] = {}

    async def recall(self) -> None:
        """Give the index what was saved of the sites that it lacks."""
        intake = self._intake
        with suppress(OSError):
            matches = map(_NAME.fullmatch, sorted(await self._disk.names()))
            self._saved = {int(match[1]): _NEVER for match in matches if match}
        for site in [site for site in intake.lateness.lacking() if site in self._saved]:
            try:
                saved = await self._disk.read(_name(site))
                update = await self._runtime.offload(unpack, saved, Update)
            except UNREADABLE as error:
                log.warning("cannot read the saved listing of site number %d: %s", site, error)
                continue
            if site in intake.lateness.live_sites:
                age_s = LAST_KNOWN_AGE_S if update.as_of == -math.inf else UNKNOWN_AGE_S
                update.as_of = self._runtime.clock.monotonic() - age_s
                intake.index.apply(update)

    async def keep(self) -> None:
        """Save each site once it passes the bound or returns, and otherwise from time to time."""
        lateness = self._intake.lateness
        while True:
            await asyncio.sleep(SILENT_S)
            try:
                for retired in [site for site in self._saved if site not in lateness.live_sites]:
                    await self._disk.remove(_name(retired))
                    del self._saved[retired]
                was_lacking = [n for n, (saved, _) in self._saved.items() if not saved or saved[1]]
                await self._save(
                    [*{*lateness.lacking(), *was_lacking}], SILENT_S, MAX_LAGGING_SAVES
                )
                await self._save(list(lateness.live_sites), REFRESH_S, MAX_OTHER_SAVES)
            except OSError as error:
                log.warning("cannot save a site's listing: %s", error)
                await asyncio.sleep(REFRESH_S)

    async def _save(self, sites: list[int], gap_s: float, most: int) -> None:
        copies, now = self._intake.index.copies, self._runtime.clock.monotonic()
        due = []
        for site in filter(copies.__contains__, sites):
            saved, saved_at = self._saved.get(site, _NEVER)
            if now - saved_at > gap_s and self._state(copies[site]) != saved:
                due.append((saved_at, site))
        for _, site in sorted(due)[:most]:
            if copy := copies.get(site):
                update, state = copy.whole(), self._state(copy)
                update.as_of = -math.inf if state[1] else 0.0
                await self._disk.replace(_name(site), packed(update))
                self._saved[site] = state, now

    def _state(self, copy: SiteCopy) -> tuple[int, bool]:
        """Its digest, and whether it is the last that any index has heard of its site."""
        lateness, age_s = self._intake.lateness, self._runtime.clock.monotonic() - copy.as_of
        is_last = BOUND_S < age_s < UNKNOWN_AGE_S and not lateness.is_in_minority()
        return copy.digest, is_last


def _name(site: int) -> str:
    return f"listing-{site}"


def packed(value: object) -> Iterator[bytes]:
    """A generator, so that the disk's thread does the work."""
    compressor = zstandard.ZstdCompressor(COMPRESSION_LEVEL, write_checksum=True)
    yield compressor.compress(msgspec.msgpack.encode(value))


def unpack(saved: bytes, kind: type[T]) -> T:
    # As a stream, because `decompress` would allocate whatever a damaged header claims.
    stream = zstandard.ZstdDecompressor().decompressobj()
    return msgspec.msgpack.decode(stream.decompress(saved), type=kind)
