"""The rows that a site kept for a cut, for a node that restarted or lost touch before it.

It takes its neighbours' with their ages, and its own from its disk with an age of years, as no
monotonic clock spans a reboot. Either may be outdated, so they are listed and prove nothing absent.
"""

import asyncio
from collections.abc import Iterable, Mapping
from contextlib import suppress

import msgspec

from skerry.listing import files
from skerry.listing.merge import UNKNOWN_AGE_S
from skerry.listing.neighbours import ask_neighbours
from skerry.listing.protocol import Ages, Kept
from skerry.listing.provisions import MAX_SITE_BYTES
from skerry.listing.rounds import SILENT_S
from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Identity
from skerry.runtime.batches import until_full
from skerry.runtime.disk import Disk
from skerry.runtime.errors import SkerryError

FILE = "listing-kept"
# The file is written whole, so a larger one is written less often.
SAVED_BYTES_PER_S = 50_000
AFTER_FAILURE_S = 300.0


class _Left(msgspec.Struct, array_like=True):
    key: int
    packed: bytes
    ages: Ages
    # Since those ages were true.
    elapsed_s: float


# Of one project, by its key, or of all.
LEFTOVERS = Method[int | None, list[_Left]]("listing.leftovers", int | None, list[_Left])


class Leftovers:
    def __init__(self, rpc: Rpc, disk: Disk | None, live: Mapping[int, Kept]) -> None:
        """`live` has the rows that this process has had from an index."""
        self._rpc, self._now, self._live = rpc, rpc.runtime.clock.monotonic, live
        self._projects: dict[int, Kept] = {}
        self._gathered, self._changed = asyncio.Event(), asyncio.Event()
        rpc.serve(LEFTOVERS, self._serve, rpc.own_group)
        rpc.runtime.spawn(self._run(disk), "keep this site's rows for a cut across restarts")

    async def get(self, key: int) -> Kept | None:
        await self._gathered.wait()
        return self._projects.get(key)

    async def newest(self, key: int, own: Kept | None) -> Kept | None:
        """Of this node's rows and its neighbours'."""
        asked_at, copies = self._now(), [own] if own else []
        for rows in await ask_neighbours(self._rpc, LEFTOVERS, key):
            copies += [
                Kept(None, left.packed, left.ages, asked_at - left.elapsed_s) for left in rows
            ]
        return max(copies, key=_true_at, default=None)

    def replace(self, keys: Iterable[int] | None) -> None:
        """An index has sent or dropped these projects, or with None has no more to send."""
        for key in list(self._projects) if keys is None else keys:
            self._projects.pop(key, None)
            self._changed.set()

    async def _run(self, disk: Disk | None) -> None:
        rpc = self._rpc
        if disk:
            self._take(await files.load(rpc.runtime, disk, FILE, list[_Left]) or [], None)
        neighbours = [name for name in rpc.topology.names_in(rpc.group) if name != rpc.name]
        await asyncio.gather(*map(self._ask, neighbours))
        self._gathered.set()
        while disk:
            await self._changed.wait()
            self._changed.clear()
            left = self._all()
            rest_s = max(sum(map(_size_of, left)) / SAVED_BYTES_PER_S, SILENT_S)
            await asyncio.sleep(rest_s if await files.save(disk, FILE, left) else AFTER_FAILURE_S)

    async def _ask(self, neighbour: str) -> None:
        with suppress(SkerryError):
            asked_at = self._now()
            self._take(await self._rpc.call(neighbour, LEFTOVERS, None, SILENT_S), asked_at)

    def _take(self, rows: list[_Left], asked_at: float | None) -> None:
        for left in rows:
            at = self._now() - UNKNOWN_AGE_S if asked_at is None else asked_at - left.elapsed_s
            if left.key not in self._projects or at > self._projects[left.key].asked_at + SILENT_S:
                self._projects[left.key] = Kept(None, left.packed, left.ages, at)
                if asked_at is not None:
                    self._changed.set()

    async def _serve(self, _neighbour: Identity, key: int | None) -> list[_Left]:
        if key is None:
            return self._all()
        kept = self._live.get(key) or self._projects.get(key)
        return [_Left(key, kept.packed, kept.ages, self._now() - kept.asked_at)] if kept else []

    def _all(self) -> list[_Left]:
        now, live = self._now(), self._live
        kept = [*live.items(), *(each for each in self._projects.items() if each[0] not in live)]
        left = (_Left(key, k.packed, k.ages, now - k.asked_at) for key, k in kept)
        return list(until_full(left, _size_of, MAX_SITE_BYTES))


def _true_at(kept: Kept) -> float:
    """A request can stand for minutes before it is answered."""
    return kept.asked_at - kept.ages.others / 1000


def _size_of(left: _Left) -> int:
    return len(left.packed) + len(left.ages.held) + 8 * len(left.ages.by_site)
