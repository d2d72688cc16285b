"""A restored region that went on without some sites asks each for its changes when it returns.

They are believed by the same rule as during the restore (`taking_back.py`). Each is then made again
as a new change, under whatever has been done since (`merging.py`). Making one twice is harmless.
"""

import asyncio
import logging
from collections.abc import Container
from contextlib import suppress

from skerry.directory import log, merging, set_aside
from skerry.directory.copy import STEP_TIMEOUT_S
from skerry.directory.editor import Editor
from skerry.directory.procedures import CHANGE_AGAIN, SET_QUOTA_AGAIN
from skerry.directory.set_aside import Inquiry
from skerry.directory.taking_back import believed_sites, search_of
from skerry.mapper import Homes, Reader, Transaction, decode_record, replace
from skerry.models.directory import (
    ApplicationCredential,
    DirectoryRecord,
    Grant,
    KeyPair,
    Membership,
    Project,
    Revocation,
    ServerGroup,
    User,
)
from skerry.models.restores import Gap, SetAside, Stragglers, Touched
from skerry.runtime.errors import Conflict, Invalid, SkerryError

ASK_EVERY_S = 2.0
MAX_NAME = 255

logger = logging.getLogger(__name__)


def awaited(reader: Reader) -> Stragglers | None:
    return reader.get(Stragglers, reader.restored_at)


def open_gap(tx: Transaction, origin: int, floor: int) -> None:
    """Before anything else is logged again."""
    gap = Gap(log.position(tx, origin).sequence, floor, search_of(tx).silent)
    tx.put(Stragglers(restored_at=tx.restored_at, gap=gap, sites=gap.sites, reached=gap.reached))
    log.append_gap(tx, origin, gap)


class Latecomers:
    """One leader's."""

    def __init__(self, homes: Homes) -> None:
        self._homes, self._editor = homes, Editor(homes, procedure=CHANGE_AGAIN)
        self._origin = homes.topology.group(homes.group).number

    async def run(self) -> None:
        while waiting := awaited(self._homes.local):
            with suppress(SkerryError):
                if waiting.sites:
                    await self._ask_all(waiting)
                else:
                    await self._homes.write_now(self._close_gap)
                    continue
            await asyncio.sleep(ASK_EVERY_S)

    async def _ask_all(self, waiting: Stragglers) -> None:
        homes, search = self._homes, search_of(self._homes.local)
        present = {site.name for site in homes.topology.enrolled_sites()}
        sites = [name for name in waiting.sites if name in present and name not in search.given_up]
        inquiry, heard = Inquiry(self._origin, waiting.gap, waiting.reached), dict[str, int]()

        async def ask(site: str) -> None:
            with suppress(SkerryError):
                heard[site] = await homes.read(site, set_aside.HOW_FAR, inquiry, STEP_TIMEOUT_S)

        await asyncio.gather(*map(ask, sites))
        ahead = [site for site in heard if heard[site] > waiting.reached]
        ahead.sort(key=lambda site: (heard[site], site), reverse=True)
        believed = believed_sites(homes.topology, search)
        # Another's copy may be older, and would undo what has been taken from this one so far.
        taking = waiting.taking if waiting.taking in {*sites} - {*heard} | {*ahead} else ""
        now = replace(
            waiting,
            sites=tuple(site for site in sites if site in ahead or site not in heard),
            doubted=tuple(site for site in ahead if site not in believed),
            taking=taking or next((site for site in ahead if site in believed), ""),
        )
        if now != waiting:
            await homes.write_now(lambda tx: tx.put(now))
        if now.taking in ahead:
            await self._take(now.taking, inquiry)
            done = replace(now, reached=heard[now.taking], taking="")
            await homes.write_now(lambda tx: tx.put(done))

    async def _take(self, site: str, inquiry: Inquiry) -> None:
        homes = self._homes
        records, kept = await self._fetch(site, inquiry)
        if kept.settled >= inquiry.after:
            survivors = set(kept.survivors)
            for record in list(log.homed_in(homes.topology, homes.local, self._origin)):
                if log.tag_of_record(record) not in survivors:
                    await self._make_again(type(record), log.key_of(record), None)
        owners_first = list(log.KINDS.values())
        names = {(type(record), record.unique_name) for record in records}
        misnamed = [
            record
            for record in sorted(records, key=lambda each: owners_first.index(type(each)))
            if not await self._make_again(type(record), log.key_of(record), record, names)
        ]
        # By now each has let go of any name that another of them is to have.
        for record in misnamed:
            kind, key = type(record), log.key_of(record)
            if not await self._make_again(kind, key, record):
                logger.warning("the name of %s %s was given away", kind.schema.name, key[0])
        logger.info("took back the changes that only %s held", site)

    async def _fetch(self, site: str, inquiry: Inquiry) -> tuple[list[DirectoryRecord], SetAside]:
        records: list[DirectoryRecord] = []
        while (page := await self._homes.read(site, set_aside.READ, inquiry)).last is None:
            known = (entry for entry in page.entries if entry.kind in log.KINDS)
            records += [decode_record(log.KINDS[entry.kind], entry.body) for entry in known]
            inquiry = replace(inquiry, after=page.entries[-1].sequence)
        return records, page.last

    async def _make_again(
        self,
        kind: type[DirectoryRecord],
        key: log.Key,
        lost: DirectoryRecord | None,
        names_to_free: Container[tuple[type[DirectoryRecord], str | None]] = (),
    ) -> bool:
        """False if its name was taken, so that it has another."""
        homes, has_its_name = self._homes, True
        if kind is Membership:
            return True  # The operator has told the region the whole map.

        def wanted(ours: DirectoryRecord | None) -> DirectoryRecord | None:
            record = merging.merged(homes.local, kind, key, ours, lost)
            if ours is None and record is not None and _is_orphan(homes.local, record):
                return None
            if isinstance(record, User | Project | Grant):
                since = max(getattr(each, "tokens_from", 0) for each in (ours, lost))
                return replace(record, tokens_from=since)
            return record

        def renamed(ours: DirectoryRecord | None) -> DirectoryRecord | None:
            record = wanted(ours)
            name = f"{getattr(record, 'name', '')}-{key[0]}"[-MAX_NAME:]
            if ours is not None and (kind, ours.unique_name) not in names_to_free:
                name = getattr(ours, "name", name)
            return record and replace(record, name=name)

        ours = homes.local.get(kind, *key)
        record = wanted(ours)
        has_ended_tokens = getattr(record, "tokens_from", 0) > getattr(ours, "tokens_from", 0)
        try:
            if has_ended_tokens or not merging.is_same(ours, record):
                try:
                    await self._editor.edit(None, kind, key, wanted)
                except Conflict:
                    has_its_name = False
                    await self._editor.edit(None, kind, key, renamed)
            if isinstance(lost, Project):
                await homes.write(homes.group, SET_QUOTA_AGAIN, lost)
        except (Conflict, Invalid) as error:
            logger.warning("a lost change to %s %s no longer fits: %s", kind.__name__, key, error)
        return has_its_name

    def _close_gap(self, tx: Transaction) -> None:
        if notes := tx.query(Touched).limit(log.MAX_BATCH_ENTRIES).all():
            for note in notes:
                tx.delete(note)
            return
        for waiting in tx.query(Stragglers).all():
            tx.delete(waiting)
            if waiting.restored_at == tx.restored_at and waiting.gap.sites:
                log.append_gap(tx, self._origin, replace(waiting.gap, sites=()))


def _is_orphan(reader: Reader, record: DirectoryRecord) -> bool:
    """Whether a change since the restore would have deleted it."""
    match record:
        case Grant() | ServerGroup():
            return not reader.row(Project, record.project_id)
        case KeyPair() | Revocation():
            return not reader.row(User, record.user_id)
        case ApplicationCredential():
            user = reader.get(User, record.user_id)
            grant = reader.get(Grant, record.project_id, record.user_id)
            made_at = record.project_sequence or record.sequence
            was_disabled = "enabled" in merging.touched(reader, User, (record.user_id,))
            return was_disabled or not (user and grant and grant.tokens_from <= made_at)
    return False
