"""A region that was restored from a backup, while the fleet holds copies of what it forgot.

It decides nothing until it has taken its own log back from the other regions. Then it logs every
record again, and tells all copies to drop whatever is older. So a change that some region had
survives, and one that only sites had is undone there too, as a site's word cannot be trusted.
"""

import asyncio
import logging

from skerry.directory import log
from skerry.directory.copy import STEP_TIMEOUT_S, Copy
from skerry.directory.placement import home_of
from skerry.directory.procedures import READ_LOG
from skerry.mapper import Homes, Transaction, replace
from skerry.models.directory import (
    DirectoryRecord,
    LogEntry,
    Membership,
    NameClaim,
    Project,
    Republication,
)
from skerry.net.topology import Group
from skerry.runtime.errors import SkerryError

PATIENCE_S = 30.0
"""How long to wait for the remaining regions, once one has answered."""
RETRY_S = 1.0

logger = logging.getLogger(__name__)


class Restorer:
    def __init__(self, homes: Homes, copy: Copy) -> None:
        self._homes, self._copy = homes, copy
        self._region = homes.topology.group(homes.group)
        homes.while_leading(self._run)

    async def _run(self) -> None:
        homes = self._homes
        while log.is_restoring(homes.local):
            if homes.local.get(Republication, homes.local.restored_at) is None:
                await self._ask_every_region()
            try:
                await homes.write_now(self._republish_some)
            except SkerryError:
                await asyncio.sleep(RETRY_S)

    async def _ask_every_region(self) -> None:
        homes, clock = self._homes, self._homes.runtime.clock
        silent = [region for region in homes.topology.regions() if region.name != homes.group]
        give_up_at = float("inf")
        while silent and clock.monotonic() < give_up_at:
            for region in list(silent):
                try:
                    await self._take_back_from(region)
                    give_up_at = min(give_up_at, clock.monotonic() + PATIENCE_S)
                    await self._copy.catch_up(region)  # Its records may hold names settled here.
                    silent.remove(region)
                except SkerryError as error:
                    logger.warning(
                        "restoring the directory: waiting for %s: %s", region.name, error
                    )
                    await asyncio.sleep(RETRY_S)

    async def _take_back_from(self, region: Group) -> None:
        while batches := await self._homes.read(
            region.name, READ_LOG, self._copy.cursors([self._region]), STEP_TIMEOUT_S
        ):
            await self._copy.store(batches)

    def _republish_some(self, tx: Transaction) -> None:
        origin = self._region.number
        progress = tx.get(Republication, tx.restored_at) or tx.put(
            Republication(restored_at=tx.restored_at, floor=log.next_sequence(tx, origin) - 1)
        )
        old = tx.query(LogEntry).where(origin=origin, sequence__lte=progress.floor)
        entries = old.limit(log.MAX_BATCH_ENTRIES).all()
        for entry in tx.while_room(entries):
            if kind := log.KINDS.get(entry.kind):
                key = log.entry_key(entry)
                record = self._assuming_opened(tx.get(kind, *key))
                if isinstance(record, Project):
                    record = replace(record, restored_at=tx.restored_at)
                log.append(tx, origin, kind, key, record)
            else:
                tx.delete(entry)
        if entries:
            return
        names = self._unclaimed_names(tx)
        for claim in tx.while_room(names):
            tx.put(claim)
        if not names:
            log.append_purge(tx, origin, progress.floor)
            tx.put(replace(progress, is_done=True))

    def _assuming_opened(self, record: DirectoryRecord | None) -> DirectoryRecord | None:
        """With no other founding region, nobody can say which sites opened after the backup."""
        topology = self._homes.topology
        if not isinstance(record, Membership) or sum(r.founding for r in topology.regions()) > 1:
            return record
        site = topology.group(record.name)
        return replace(record, has_opened=True) if site.must_open and site.is_enrolled else record

    def _unclaimed_names(self, tx: Transaction) -> list[NameClaim]:
        owners = {}
        for label, kind in log.KINDS.items():
            for record in tx.query(kind).all():
                name, owner_id = record.unique_name, log.key_of(record)[0]
                if name and home_of(self._homes.topology, name).name == self._region.name:
                    owners[label, name] = owner_id
        return [
            NameClaim(kind=label, name=name, owner_id=owner_id, basis=0)
            for (label, name), owner_id in owners.items()
            if (claim := tx.get(NameClaim, label, name)) is None or claim.owner_id != owner_id
        ]
