"""How a new site makes itself known before it serves.

Nobody waits for a site that has never served. So it takes no quota right, and hence no server,
until every region that keeps ledgers has stored its word that it is about to.
"""

import asyncio
from contextlib import suppress
from functools import partial

from skerry.directory import log
from skerry.directory.placement import home_of
from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.models.directory import Membership, Opening
from skerry.net.topology import Identity, group_of
from skerry.recovery import tenure
from skerry.runtime.errors import SkerryError, Unavailable

RETRY_S, MOST_RETRY_S = 0.2, 5.0

_OPEN = Procedure[None, None]("directory.open", None, None)
_KNOWS = Procedure[None, bool]("directory.knows_open", None, bool)


def is_open(homes: Homes) -> bool:
    must_open = homes.topology.group(homes.group).must_open
    return not must_open or homes.local.get(Opening, homes.group) is not None


def serve_openings(homes: Homes) -> None:
    def record(tx: Transaction, _: None) -> None:
        name, topology = group_of(tx.peer.name), homes.topology
        if log.is_restoring(tx) or not tenure.holds(homes, tx, name):
            raise Unavailable(f"{homes.group} cannot record that {name} serves. Try again.")
        known = tx.get(Membership, name) or Membership(name=name, group=topology.group(name))
        if not known.has_opened:
            origin = topology.group(homes.group).number
            log.append(tx, origin, Membership, (name,), replace(known, has_opened=True))

    homes.serve_write(_OPEN, record, _is_site)
    homes.serve_read(
        _KNOWS, lambda reader, _: _has_opened(reader, group_of(reader.peer.name)), _is_site
    )


def _is_site(peer: Identity) -> bool:
    return peer.role == "site"


def _has_opened(reader: Reader, site: str) -> bool:
    membership = reader.get(Membership, site)
    return membership is not None and membership.has_opened


class Opener:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._changed = homes, asyncio.Event()
        homes.watch(Membership, lambda _: self._changed.set())
        homes.while_leading(self._keep_open)

    async def _keep_open(self) -> None:
        """It speaks again if the restore of a region has undone its word."""
        homes, pause_s = self._homes, RETRY_S
        while True:
            self._changed.clear()
            must_open = homes.topology.group(homes.group).must_open
            if not must_open or (is_open(homes) and _has_opened(homes.local, homes.group)):
                await self._changed.wait()
                continue
            with suppress(SkerryError):
                await self._open()
            await asyncio.sleep(pause_s)
            pause_s = min(1.2 * pause_s, MOST_RETRY_S)

    async def _open(self) -> None:
        homes = self._homes
        await homes.write(home_of(homes.topology, homes.group).name, _OPEN, None)
        if not is_open(homes):
            regions = homes.topology.possible_homes()
            if all(await asyncio.gather(*(homes.read(r.name, _KNOWS, None) for r in regions))):
                await homes.write_now(partial(_note_opening, homes.group))


def _note_opening(site: str, tx: Transaction) -> None:
    tx.put(Opening(site=site))
