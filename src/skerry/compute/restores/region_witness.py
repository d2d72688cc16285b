"""A site's region remembers how far that site has come, as its hosts do (`agent/witness.py`).

After a blackout the site asks before it tells any more. So a revision at or past its mark can only
be one that its disks have lost.
"""

import asyncio
from contextlib import suppress
from functools import partial

from skerry.compute.site.settings import awaited_host, region_doubt, settings_of
from skerry.mapper import Homes, Lagging, Procedure, Reader, Transaction, replace
from skerry.models.archives import ArchiveHold, runs_of
from skerry.models.hosts import KnownRevision
from skerry.net.topology import Identity
from skerry.runtime.company import Company
from skerry.runtime.errors import SkerryError

TELL_GAP_S, ASK_GAP_S, TIMEOUT_S = 2.0, 0.5, 2.0
# A region's sites tell it at the same moment, and it waits so long to store their words together.
GATHER_S = 0.05

_TELL = Procedure[int, None]("compute.tell_revision", int, None)
_ASK = Procedure[None, int]("compute.known_revision", None, int)


def serve_site_revisions(homes: Homes) -> None:
    """For region nodes."""

    def is_site(peer: Identity) -> bool:
        return peer.role == "site"

    homes.serve_write(_TELL, partial(_store, Company()), is_site)
    homes.serve_read(_ASK, _known, is_site)


def _store(company: Company, tx: Transaction, reached: int) -> None:
    if not tx.was_postponed:
        raise Lagging("The region was too slow to store it.", partial(company.wait, GATHER_S))
    tx.put(KnownRevision(site=tx.peer.site, reached=reached))


def _known(reader: Reader, _: None) -> int:
    known = reader.get(KnownRevision, reader.peer.site)
    return known.reached if known else 0


async def keep_region_told(homes: Homes) -> None:
    """For a site's leader."""
    told = homes.topology.group(homes.site).region, 0
    # Its restore may have begun below a loss that it once noticed under a fast clock.
    may_be_behind = bool(homes.local.restored_at)
    while True:
        region, revision = homes.topology.group(homes.site).region, homes.replica.last_written
        doubted_at = region_doubt(homes.local, homes.site)
        with suppress(SkerryError):
            if doubted_at or may_be_behind:
                seen = await _ask(homes, region)
                # A later leader may have told it that much.
                local = await homes.sync(TIMEOUT_S)
                if seen >= (region_doubt(local, homes.site) or local.revision + 1):
                    return await admit_loss(homes, f"{region} has seen revision {seen}", seen)
                if doubted_at:
                    await homes.write_now(partial(_end_doubt, homes.site))
                may_be_behind = False
            elif (region, revision) != told:
                await homes.write(region, _TELL, revision, TIMEOUT_S)
                told = region, revision
        await asyncio.sleep(ASK_GAP_S if doubted_at else _until_turn_s(homes, region))


def _until_turn_s(homes: Homes, region: str) -> float:
    """Regions differ in their moments. A timer that rings early does not begin a second turn."""
    moment = homes.topology.group(region).number * GATHER_S
    return GATHER_S + (moment - homes.runtime.clock.wall()) % TELL_GAP_S


async def admit_loss(homes: Homes, evidence: str, seen: int = 0) -> None:
    """If the site has gone on since, what it lost cannot be replayed, and its bills must say so."""
    if not homes.local.row(ArchiveHold, homes.site):
        await homes.write_now(lambda tx: tx.put(runs_of(tx, homes.site), forked_at=tx.revision))
    homes.replica.admit_loss(evidence, seen)


async def _ask(homes: Homes, region: str) -> int:
    return await homes.read(region, _ASK, None, TIMEOUT_S)


def _end_doubt(site: str, tx: Transaction) -> None:
    tx.put(replace(settings_of(tx, site), doubted_at=0))
    awaited_host(tx, site)  # Ends the wait now if it can, so that no launch has to.
