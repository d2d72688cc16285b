"""A region that was restored from a backup, while the fleet holds copies of what it forgot.

It decides nothing until it has taken its own log back (`taking_back.py`). Then it logs every record
again, deposits that, and tells all copies to drop whatever is older. So a confirmed change survives
unless its trustees' copies are lost too. Any other that it did not find is undone everywhere.

The operator has told its nodes the whole fleet map. That goes into the log in the same step, so
no copy ever hears of a revoked machine or a retired site as a member again.
"""

import asyncio
from contextlib import suppress
from functools import partial

from skerry.directory import log, marks, sweeping
from skerry.directory.copy import Copy
from skerry.directory.gate import Gate
from skerry.directory.moves.giving import close_again
from skerry.directory.placement import home_of
from skerry.directory.taking_back import RETRY_S, Search, search_of, unheard_name_holders
from skerry.mapper import Homes, Reader, Transaction, replace
from skerry.models.directory import (
    DirectoryRecord,
    EarlyEntry,
    KeyPair,
    LogEntry,
    Membership,
    NameClaim,
    Project,
    Republication,
)
from skerry.models.quota import Ledger
from skerry.net.topology import Group
from skerry.recovery import Resource, tenure
from skerry.runtime.errors import SkerryError

RECORDS_A_STEP = 150
_NAMES = Resource("unique names")


class Restorer:
    def __init__(self, homes: Homes, copy: Copy, gate: Gate) -> None:
        self._homes, self._copy, self._gate = homes, copy, gate
        self._region = homes.topology.group(homes.group)
        # A region has no hosts, and only a silent site may know that its disks went back.
        homes.replica.take_blackouts_for_losses()
        self._keep_names = tenure.after_each_move(homes, self._recover_names)
        homes.while_leading(self._run)

    async def _run(self) -> None:
        homes = self._homes
        if log.is_restoring(homes.local) and not homes.local.row(
            Republication, homes.local.restored_at
        ):
            await Search(homes, self._copy).run()
        while log.is_restoring(homes.local):
            try:
                if await homes.write_now(self._republish_some):
                    await self._claim_names()
                    await homes.write_now(self._purge)
                    await self._gate.until_deposited()
                    await homes.write_now(self._end)
            except SkerryError:
                await asyncio.sleep(RETRY_S)
        await self._keep_names()

    async def _recover_names(self) -> None:
        homes = self._homes
        while unheard := unheard_name_holders(homes.local, homes.topology):
            with suppress(SkerryError):
                await homes.write_now(lambda tx: _NAMES.note(tx, (each.name for each in unheard)))
                for region in unheard:
                    if region.name in homes.topology.slots.lost:
                        await self._copy.catch_up_everywhere()
                    else:
                        await self._copy.catch_up(region)
                await self._claim_names()
                await homes.write_now(_note_every_name)
            await asyncio.sleep(RETRY_S)

    async def _claim_names(self) -> None:
        homes = self._homes

        def claim(records: list[DirectoryRecord], tx: Transaction) -> None:
            for each in records:
                if lacked := self._lacked_claim(tx, tx.get(type(each), *log.key_of(each))):
                    tx.put(lacked)

        records = sweeping.records_in(homes.local, sweeping.everything())
        steps = (each if self._lacked_claim(homes.local, each) else None for each in records)
        named = await homes.runtime.long_work.collect("directory", steps)
        for first in range(0, len(named), RECORDS_A_STEP):
            await homes.write_now(partial(claim, named[first : first + RECORDS_A_STEP]))

    def _republish_some(self, tx: Transaction) -> bool:
        """True once all is logged again."""
        origin = self._region.number
        if (progress := tx.get(Republication, tx.restored_at)) is None:
            floor = log.next_sequence(tx, origin) - 1
            progress = tx.put(Republication(restored_at=tx.restored_at, floor=floor))
            marks.begin_again(tx, origin, floor, is_whole=search_of(tx).has_log)
        if (
            previewed := tx.query(EarlyEntry)
            .where(origin=origin)
            .limit(log.MAX_BATCH_ENTRIES)
            .all()
        ):
            for early in tx.while_room(previewed):
                _put_in_turn(tx, early)
            return False
        old = tx.query(LogEntry).where(origin=origin, sequence__lte=progress.floor)
        entries = old.limit(RECORDS_A_STEP).all()
        for entry in tx.while_room(entries):
            if (kind := log.KINDS.get(entry.kind)) and not log.is_outdated(tx, entry):
                key = log.entry_key(entry)
                match record := tx.get(kind, *key):
                    case Project() if not _has_its_ledger(tx, record):
                        record = with_quota_of(tx.get(Ledger, record.id), record)
                        record = replace(record, restored_at=tx.restored_at)
                    case KeyPair():
                        record = replace(record, number=record.number or record.sequence)
                    case Membership():
                        record = self._as_mapped(tx, record)
                log.append(tx, origin, kind, key, record)
            else:
                tx.delete(entry)
        if entries:
            return False
        groups = self._unrecorded_groups(tx)
        for group in tx.while_room(groups):
            record = self._as_mapped(tx, Membership(name=group.name, group=group))
            log.append(tx, origin, Membership, (group.name,), record)
        return not groups

    def _purge(self, tx: Transaction) -> None:
        if progress := tx.get(Republication, tx.restored_at):
            log.append_purge(tx, self._region.number, progress.floor)

    def _end(self, tx: Transaction) -> None:
        if progress := tx.get(Republication, tx.restored_at):
            tx.put(replace(progress, is_done=True))
            close_again(self._homes, tx)

    def _unrecorded_groups(self, tx: Transaction) -> list[Group]:
        """One with no version has never changed, and is as the map file has it."""
        topology = self._homes.topology
        return [
            group
            for group in topology.groups()
            if group.version
            and home_of(topology, group.name).name == self._region.name
            and not tx.row(Membership, group.name)
        ]

    def _as_mapped(self, tx: Transaction, record: Membership) -> Membership:
        """The map has the latest version of the group that this node has heard of."""
        group = self._homes.topology.group(record.name)
        has_opened = record.has_opened or self._may_have_opened(tx, group)
        return replace(record, group=group, has_opened=has_opened)

    def _may_have_opened(self, tx: Transaction, site: Group) -> bool:
        """Unknown to the groups that answered. Any other home would have known."""
        topology, search = self._homes.topology, search_of(tx)
        unheard = {*search.silent, *search.given_up}
        founders = {region.name for region in topology.homes()}
        if not (site.must_open and site.is_enrolled) or founders - unheard - {self._region.name}:
            return False
        witnesses = founders.union(other.name for other in topology.served_sites()) - {site.name}
        return site.name not in unheard or not witnesses.isdisjoint(unheard)

    def _lacked_claim(self, reader: Reader, record: DirectoryRecord | None) -> NameClaim | None:
        if record is None or not (name := record.unique_name):
            return None
        if home_of(self._homes.topology, name).name != self._region.name:
            return None
        kind, owner_id = record.schema.name, log.key_of(record)[0]
        if (claim := reader.get(NameClaim, kind, name)) and claim.owner_id == owner_id:
            return None
        return NameClaim(kind=kind, name=name, owner_id=owner_id, basis=0)


def _note_every_name(tx: Transaction) -> None:
    tx.put(replace(search_of(tx), has_every_name=True))
    _NAMES.note(tx, ())


def with_quota_of(ledger: Ledger | None, project: Project) -> Project:
    """Up to 0.5.0 only the ledger had the reserves, so such a record does not say "none"."""
    if not ledger or ledger.awaits_record or project.reserves_era or not ledger.reserves:
        return project
    if project.limit not in (None, ledger.limit):
        return project
    reserves = tuple(ledger.reserves.items())
    return replace(project, limit=ledger.limit, reserves=reserves, reserves_era=ledger.era.number)


def _has_its_ledger(reader: Reader, project: Project) -> bool:
    """From the region's trustees. If not, its record must tell the sites to count again."""
    ledger = reader.get(Ledger, project.id)
    return ledger is not None and ledger.incarnation >= reader.restored_at


def _put_in_turn(tx: Transaction, early: EarlyEntry) -> None:
    origin, kind, key = early.origin, early.kind, early.key
    tx.put(LogEntry(kind=kind, key=key, origin=origin, sequence=early.sequence, body=early.body))
    tx.delete(early)
