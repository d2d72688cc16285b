"""A restored region that went on without some sites asks each for its changes when it returns.

They are believed by the same rule as during the restore (`taking_back.py`). Each is then made again
as a new change, under whatever has been done since (`merging.py`). Making one twice is harmless.

Whom it awaits is copied with its log, so a second restore goes on waiting for the same sites.
"""

import asyncio
import logging
from collections.abc import Callable, Container, Iterator
from contextlib import suppress
from functools import partial

from skerry.directory import log, set_aside, stamps
from skerry.directory.copy import STEP_TIMEOUT_S
from skerry.directory.editor import Editor
from skerry.directory.merging import merged
from skerry.directory.placement import home_of
from skerry.directory.procedures import CHANGE_AGAIN, SET_QUOTA_AGAIN
from skerry.directory.set_aside import Inquiry
from skerry.directory.stamps import Version
from skerry.directory.taking_back import believed_sites, search_of
from skerry.mapper import Homes, Transaction, decode_record, replace
from skerry.models.directory import (
    ApplicationCredential,
    Deletion,
    DirectoryRecord,
    Grant,
    KeyPair,
    Project,
    Revocation,
    ServerGroup,
    User,
)
from skerry.models.restores import Gap, SetAside
from skerry.runtime.errors import OTHER_VERSION, Conflict, Invalid, SkerryError

ASK_EVERY_S = 2.0
MAX_NAME = 255

Kind = type[DirectoryRecord]

logger = logging.getLogger(__name__)


def open_gap(tx: Transaction, origin: int, floor: int) -> None:
    """Before anything is logged again."""
    reached, silent = log.position(tx, origin).sequence, search_of(tx).silent
    gaps = (*stamps.open_gaps(tx, origin), Gap(reached, floor, silent, reached))
    log.append_gaps(tx, origin, gaps)


class Latecomers:
    """One leader's."""

    def __init__(self, homes: Homes) -> None:
        self._homes, self._editor = homes, Editor(homes, procedure=CHANGE_AGAIN)
        self._origin = homes.topology.group(homes.group).number

    async def run(self) -> None:
        homes = self._homes
        while gaps := stamps.open_gaps(homes.local, self._origin):
            if not any(gap.sites for gap in gaps):
                with suppress(SkerryError):
                    await homes.write_now(partial(log.append_gaps, origin=self._origin, gaps=()))
                    continue
            for gap in gaps:
                with suppress(SkerryError):
                    await self._ask_all(gap)
            await asyncio.sleep(ASK_EVERY_S)
        while self._deletions():
            with suppress(SkerryError):
                await self._log_deletions(lambda deletion: None)
            await asyncio.sleep(ASK_EVERY_S)

    async def _ask_all(self, gap: Gap) -> None:
        homes, search = self._homes, search_of(self._homes.local)
        present = {site.name for site in homes.topology.enrolled_sites()}
        sites = [name for name in gap.sites if name in present and name not in search.given_up]
        inquiry, heard = Inquiry(self._origin, replace(gap, sites=()), gap.taken), dict[str, int]()
        outdated = set(gap.outdated)

        async def ask(site: str) -> None:
            try:
                heard[site] = await homes.read(site, set_aside.HOW_FAR, inquiry, STEP_TIMEOUT_S)
            except SkerryError as error:
                if OTHER_VERSION in error.message:
                    outdated.add(site)

        await asyncio.gather(*map(ask, sites))
        if outdated.intersection(heard):
            # It stored none of them, and a second restore may take the directory back from it.
            await self._log_deletions(lambda deletion: deletion)
        ahead = [site for site in heard if heard[site] > gap.taken]
        ahead.sort(key=lambda site: (heard[site], site), reverse=True)
        believed = believed_sites(homes.topology, search)
        now = replace(
            gap,
            sites=tuple(site for site in sites if site in ahead or site not in heard),
            doubted=tuple(site for site in ahead if site not in believed),
            outdated=tuple(site for site in sites if site in outdated and site not in heard),
        )
        if now != gap:
            await homes.write_now(partial(self._note, now, ()))
        if site := next((site for site in ahead if site in believed), None):
            kept = await self._take(site, inquiry)
            left = tuple(other for other in now.sites if other != site)
            done = replace(now, sites=left, taken=kept.settled)
            await homes.write_now(partial(self._note, done, kept.gaps))

    def _note(self, changed: Gap, learnt: tuple[Gap, ...], tx: Transaction) -> None:
        """A site may know of a restore that a later one made the region forget."""
        known = stamps.open_gaps(tx, self._origin)
        latest = {gap.floor: gap for gap in (*learnt, *known, changed)}
        for gap in (*learnt, *known):
            kept = latest[gap.floor]
            latest[gap.floor] = replace(kept, taken=max(kept.taken, gap.taken))
        log.append_gaps(tx, self._origin, tuple(gap for _, gap in sorted(latest.items())))

    async def _take(self, site: str, inquiry: Inquiry) -> SetAside:
        records, kept = await self._fetch(site, inquiry)
        for kind, key, absence in list(self._absent(records, kept)):
            await self._make_again(kind, key, absence)
        owners_first = list(log.KINDS.values())
        records = [record for record in records if stamps.is_stamped(type(record))]
        names = {(type(record), record.unique_name) for record in records}
        misnamed = [
            record
            for record in sorted(records, key=lambda each: owners_first.index(type(each)))
            if not await self._make_again(
                type(record), log.key_of(record), Version.of(record), names
            )
        ]
        # By now each has let go of any name that another of them is to have.
        for record in misnamed:
            kind, key = type(record), log.key_of(record)
            if not await self._make_again(kind, key, Version.of(record)):
                logger.warning("the name of %s %s was given away", kind.schema.name, key[0])
        for record in records:
            if isinstance(record, KeyPair):
                await self._keep_beside_namesake(record)
        logger.info("took back the changes that only %s held", site)
        return kept

    async def _keep_beside_namesake(self, lost: KeyPair) -> None:
        """A key pair's name is its key, so it gives way to a later one without a conflict."""
        later = self._homes.local.get(KeyPair, *log.key_of(lost))
        if later and later.fingerprint != lost.fingerprint:
            name = f"{lost.name}-{lost.fingerprint.replace(':', '')}"[-MAX_NAME:]
            # With its own stamps, it would pass for deleted at the next site that lacks it.
            renamed = Version(replace(lost, name=name), Version.of(later).set_at)
            await self._make_again(KeyPair, (lost.user_id, name), renamed)

    async def _fetch(self, site: str, inquiry: Inquiry) -> tuple[list[DirectoryRecord], SetAside]:
        records: list[DirectoryRecord] = []
        while (page := await self._homes.read(site, set_aside.READ, inquiry)).last is None:
            known = (entry for entry in page.entries if entry.kind in log.KINDS)
            records += [decode_record(log.KINDS[entry.kind], entry.body) for entry in known]
            inquiry = replace(inquiry, after=page.entries[-1].sequence)
        return records, page.last

    def _absent(
        self, records: list[DirectoryRecord], kept: SetAside
    ) -> Iterator[tuple[Kind, log.Key, Version]]:
        """What the site lacked, of the records that the region has or that it saw deleted."""
        homes, survivors = self._homes, set(kept.survivors)
        since = min(kept.settled, stamps.stamped_after(kept.gaps)) if kept.gaps else kept.settled
        ours = log.homed_in(homes.topology, homes.local, self._origin)
        deletions: dict[tuple[Kind, log.Key], Deletion | None]
        deletions = {(type(record), log.key_of(record)): None for record in ours}
        for record in records:
            if isinstance(record, Deletion) and (kind := log.KINDS.get(record.kind)):
                key = (record.first, record.second)[: len(kind.schema.primary.fields)]
                deletions[kind, key] = record
        for (kind, key), deletion in deletions.items():
            if stamps.is_stamped(kind) and log.tag_of_key(kind, key) not in survivors:
                yield kind, key, Version.absent(deletion, since)

    async def _make_again(
        self,
        kind: Kind,
        key: log.Key,
        lost: Version,
        names_to_free: Container[tuple[Kind, str | None]] = (),
    ) -> bool:
        """False if its name was taken, so that it has another."""
        homes, has_its_name = self._homes, True

        def ours(record: DirectoryRecord | None) -> Version:
            return (
                Version.of(record) if record else stamps.held(homes.local, self._origin, kind, key)
            )

        def wanted(old: DirectoryRecord | None) -> DirectoryRecord | None:
            joined = merged(kind, ours(old), lost)
            if joined.record is None or (old is None and _is_orphan(homes, joined.record)):
                return None
            return replace(joined.record, stamps=joined.stamps)

        def renamed(old: DirectoryRecord | None) -> DirectoryRecord | None:
            record = wanted(old)
            name = f"{getattr(record, 'name', '')}-{key[0]}"[-MAX_NAME:]
            if old is not None and (kind, old.unique_name) not in names_to_free:
                name = getattr(old, "name", name)
            return record and replace(record, name=name)

        joined = merged(kind, before := ours(None), lost)
        if joined.record is None and joined != before:
            deletion = stamps.deletion_of(kind, key, joined.stamps)
            await homes.write_now(partial(self._put_deletion, deletion))
        try:
            if wanted(old := homes.local.get(kind, *key)) != old:
                try:
                    await self._editor.edit(None, kind, key, wanted)
                except Conflict:
                    has_its_name = False
                    await self._editor.edit(None, kind, key, renamed)
            if isinstance(lost.record, Project):
                await homes.write(homes.group, SET_QUOTA_AGAIN, lost.record)
        except (Conflict, Invalid) as error:
            logger.warning("a lost change to %s %s no longer fits: %s", kind.__name__, key, error)
        return has_its_name

    def _put_deletion(self, deletion: Deletion, tx: Transaction) -> None:
        """One that a request has left meanwhile keeps its later stamps."""
        key = log.key_of(deletion)
        both = (Version.absent(each, 0) for each in (tx.get(Deletion, *key), deletion))
        joined = merged(log.KINDS[deletion.kind], *both)
        log.append(tx, self._origin, Deletion, key, replace(deletion, stamps=joined.stamps))

    def _deletions(self) -> list[Deletion]:
        topology, everything = self._homes.topology, self._homes.local.query(Deletion)
        return [each for each in everything if home_of(topology, each.first).number == self._origin]

    async def _log_deletions(self, change: Callable[[Deletion], Deletion | None]) -> None:
        keys = list(map(log.key_of, self._deletions()))

        def log_some(tx: Transaction) -> int:
            for key in tx.while_room(some := keys[: log.MAX_BATCH_ENTRIES]):
                if deletion := tx.get(Deletion, *key):
                    log.append(tx, self._origin, Deletion, key, change(deletion))
            return some.index(key) + 1

        while keys:
            del keys[: await self._homes.write_now(log_some)]


def _is_orphan(homes: Homes, record: DirectoryRecord) -> bool:
    """Whether a later change would have deleted it."""
    reader = homes.local
    match record:
        case Grant() | ServerGroup():
            return not reader.row(Project, record.project_id)
        case KeyPair() | Revocation():
            return not reader.row(User, record.user_id)
        case ApplicationCredential():
            user = reader.get(User, record.user_id)
            grant = reader.get(Grant, record.project_id, record.user_id)
            made_at = Version.of(record).when(stamps.WHOLE)
            if not user or dict(user.stamps).get(stamps.DISABLING, 0) > made_at:
                return True
            if grant is None:
                return not _may_lack_grant(homes, record)
            return grant.has_ended(record.project_sequence or made_at, record.role)
    return False


def _may_lack_grant(homes: Homes, credential: ApplicationCredential) -> bool:
    """Another region's may be yet to come. If it comes as deleted, `cascades.py` follows that."""
    home, key = (
        home_of(homes.topology, credential.project_id),
        (credential.project_id, credential.user_id),
    )
    is_behind = log.position(homes.local, home.number).settled < credential.project_sequence
    may_return = log.may_return(homes.local, home.number, Grant, key)
    return home.name != homes.group and (is_behind or may_return)
