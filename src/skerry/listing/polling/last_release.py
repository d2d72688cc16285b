"""Polls beside index nodes of 0.8.0, which go by notices and know nothing of votes.

While one of those may run, polls here list everything (`omissions.py`). Before a poll here leaves a
site out, most sites store a mark against all such nodes. One that hears most sites then lists
everything too, and so does one that does not.
"""

import asyncio
import math
import zlib
from contextlib import suppress
from typing import NamedTuple

from skerry.listing.polling.arrivals import Revisions
from skerry.listing.rounds import BOUND_S, SILENT_S
from skerry.listing.routes import index_nodes
from skerry.mapper import Homes, Procedure, Transaction
from skerry.models.untold import Untold
from skerry.net.rpc import Method
from skerry.net.topology import Identity, Topology
from skerry.runtime.errors import SkerryError

# As in 0.8.0: the name that stands for all, and how long a mark takes to be heard.
EVERYBODY, HEARD_S = "", 2.1
OTHER_KEEPERS = 6
MARK_S = 30


class Marking(NamedTuple):
    keepers: int
    until: dict[str, int]


_Notice = tuple[int, int, Revisions]
NOTICE = Method[_Notice, None]("listing.notice", _Notice, None)
MARK = Procedure[Marking, None]("listing.mark", Marking, None)


def store_marks(homes: Homes) -> None:
    """At a site, for any of its replicas that still runs 0.8.0 and feeds the index."""

    def mark(tx: Transaction, marking: Marking) -> None:
        record = tx.get(Untold, homes.site) or Untold(site=homes.site, restored_at=0, until={})
        later = {n: at for n, at in marking.until.items() if at > record.until.get(n, 0)}
        if later:
            tx.put(
                Untold(site=homes.site, restored_at=record.restored_at, until=record.until | later)
            )

    homes.serve_write(MARK, mark, index_nodes(homes.topology))


class Marks:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._now = homes, homes.runtime.clock.monotonic
        # Polls may leave sites out from then, if they are stamped no later than the second.
        self._from, self._until = math.inf, -math.inf
        self._is_marking = False
        homes.rpc.serve(NOTICE, self._serve_notice, index_nodes(homes.topology))

    def cover(self, stamp: float) -> bool:
        return self._now() >= self._from and stamp <= self._until

    def tend(self, time: float) -> None:
        """With the fleet's time, while a site lags."""
        if time + MARK_S / 2 > self._until and not self._is_marking:
            self._is_marking = True
            # Rounded, so that all index nodes ask for the same.
            until = int(math.ceil(time / BOUND_S) * BOUND_S) + MARK_S
            self._homes.runtime.spawn(self._mark(time, until), "mark the last release's indexes")

    async def _mark(self, time: float, until: int) -> None:
        sites = self._homes.topology.served_sites()
        sites, stored = sites[: (len(sites) - 1) | 1], 0
        marking = Marking(_digest_of_keepers(self._homes.topology), {EVERYBODY: until})

        async def write(site: str) -> None:
            nonlocal stored
            with suppress(SkerryError):
                await self._homes.write(site, MARK, marking, 2 * SILENT_S)
                if (stored := stored + 1) == len(sites) // 2 + 1:
                    if time + 2 * SILENT_S + HEARD_S > self._until:
                        self._from = self._now() + HEARD_S
                    self._until = until

        await asyncio.gather(asyncio.sleep(SILENT_S), *(write(site.name) for site in sites))
        self._is_marking = False

    async def _serve_notice(self, _peer: Identity, _notice: _Notice) -> None:
        """Its sender names no site until this has answered."""


def _digest_of_keepers(topology: Topology) -> int:
    members = [m for region in topology.regions() for m in region.members if m.token_keys]
    indexes = [m.name for m in members if m.keeps_index]
    others = [m.name for m in members if not (m.keeps_index or m.awaits_promotion)]
    parts = len(topology.index_parts())
    others = others[:OTHER_KEEPERS] if parts == 1 or len(indexes) <= OTHER_KEEPERS else []
    return zlib.crc32(" ".join(indexes + others).encode(), parts - 1)
