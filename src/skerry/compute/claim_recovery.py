"""A region that went back in time has forgotten the claims of keyed launches (`key_claims.py`).

It outwaits the launches that may still be acting on one, and asks every site which have landed.
It takes no claim until it has asked once. A site that is silent, or runs 0.5.0, is asked until it
answers, but holds nobody up, as one is always cut. So each claim is also noted at a second site,
and those notes stand in for a silent one.
"""

import asyncio
from collections.abc import Container
from contextlib import suppress
from functools import partial

import msgspec

from skerry.compute.key_life import ROWS_A_STEP
from skerry.directory.placement import project_region
from skerry.mapper import Homes, Procedure, Reader, Transaction
from skerry.models.servers import KeyClaim, KeyNote, LaunchKey, RecoveredClaims
from skerry.net.topology import group_of
from skerry.runtime import errands
from skerry.runtime.errors import SkerryError, Unavailable

RETRY_S, PAGE_TIMEOUT_S = 1.0, 3.0
# Their pages must fit among the transactions that a store has in flight.
SITES_AT_ONCE = 16
# The entry site of a claim that was made from a note. Its attempt may never have landed.
NOTED = "?"


class Page(msgspec.Struct, frozen=True):
    claims: list[KeyClaim]
    cursor: str | None


_LANDED = Procedure[str | None, Page]("compute.landed_keys", str | None, Page)
_NOTED = Procedure[str | None, Page]("compute.noted_keys", str | None, Page)
NOTE = Procedure[KeyNote, None]("compute.note_key", KeyNote, None)


def require_claims(reader: Reader) -> None:
    if reader.restored_at and not reader.row(RecoveredClaims, reader.restored_at):
        raise Unavailable("It was restored, and is asking the sites which keys they have.")


def serve_landed_keys(homes: Homes) -> None:
    """For site nodes."""

    def landed(reader: Reader, cursor: str | None) -> Page:
        rows, cursor = reader.query(LaunchKey).page(ROWS_A_STEP, cursor)
        # With no entry site, no later attempt can take it for an earlier one of its own.
        claims = [_claim(row, row.claim_fingerprint, "", homes.site) for row in rows]
        return page(reader, [claim for claim in claims if claim.fingerprint], cursor)

    def noted(reader: Reader, cursor: str | None) -> Page:
        rows, cursor = reader.query(KeyNote).page(ROWS_A_STEP, cursor)
        return page(reader, [_claim(r, r.fingerprint, NOTED, r.sent_to) for r in rows], cursor)

    def page(reader: Reader, claims: list[KeyClaim], cursor: str | None) -> Page:
        region, topology = group_of(reader.peer.name), homes.topology
        return Page([c for c in claims if project_region(topology, c.project_id) == region], cursor)

    def note(tx: Transaction, row: KeyNote) -> None:
        tx.put(row)

    homes.serve_read(_LANDED, landed, lambda peer: peer.role == "region")
    homes.serve_read(_NOTED, noted, lambda peer: peer.role == "region")
    homes.serve_write(NOTE, note, lambda peer: peer.role == "site")


def _claim(row: LaunchKey | KeyNote, fingerprint: bytes, entry: str, sent_to: str) -> KeyClaim:
    return KeyClaim(
        project_id=row.project_id,
        key=row.key,
        fingerprint=fingerprint,
        entry=entry,
        sent_to=sent_to,
        attempt=0,
    )


class ClaimRecovery:
    """For region nodes."""

    def __init__(self, homes: Homes) -> None:
        self._homes, self._turns = homes, asyncio.Semaphore(SITES_AT_ONCE)
        homes.while_leading(self._run)

    async def _run(self) -> None:
        homes, heard = self._homes, set[str]()

        async def hear(site: str) -> None:
            if await self._learn_from(site, _LANDED, "", [site]):
                heard.add(site)

        while restored_at := homes.local.restored_at:
            before = homes.local.get(RecoveredClaims, restored_at)
            if before and not before.unheard:
                return
            await asyncio.sleep(RETRY_S if before or heard else errands.TIMEOUT_S + RETRY_S)
            served = [site.name for site in homes.topology.served_sites()]
            sites = [name for name in served if before is None or name in before.unheard]
            await asyncio.gather(*(hear(name) for name in sites if name not in heard))
            unheard = tuple(name for name in sites if name not in heard)
            if before is None or unheard != before.unheard:
                others = [name for name in sites if unheard and name in heard]
                await asyncio.gather(*(self._learn_from(s, _NOTED, NOTED, unheard) for s in others))
                with suppress(SkerryError):
                    await homes.write_now(partial(_note_progress, unheard))

    async def _learn_from(
        self, site: str, source: Procedure[str | None, Page], entry: str, about: Container[str]
    ) -> bool:
        """Whether it has given all the claims that lead to those sites."""
        homes, cursor = self._homes, None
        with suppress(SkerryError):
            async with self._turns:
                while True:
                    page = await homes.read(site, source, cursor, PAGE_TIMEOUT_S)
                    claims = [c for c in page.claims if c.sent_to in about and c.entry == entry]
                    # One in a transaction, as `key_life.py` knows a row by its revision.
                    await asyncio.gather(*(homes.write_now(partial(_store, c)) for c in claims))
                    if (cursor := page.cursor) is None:
                        return True
        return False


def _store(claim: KeyClaim, tx: Transaction) -> None:
    held = tx.get(KeyClaim, claim.project_id, claim.key, claim.fingerprint)
    is_weak = held is not None and (held.revision <= tx.restored_at or held.entry == NOTED)
    if held is None or (is_weak and claim.entry != NOTED):
        tx.put(claim)


def _note_progress(unheard: tuple[str, ...], tx: Transaction) -> None:
    tx.put(RecoveredClaims(restored_at=tx.restored_at, unheard=unheard))
