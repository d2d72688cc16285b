"""What a region erases after a change, its own or another region's, in steps of a bounded size.

A grant is homed with its project and a credential with its user. So a deleted user's home cannot
remove all their grants, nor a project's home all the credentials that a lost role ends.
A credential from 0.6.0 is not in its user's slot, so a move may part those two as well.

No limit bounds how much that is. So the change only notes what is due, and can always be stored or
copied. What waits to be erased gives no access, and no client sees it (`lapses.py`).
"""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from functools import partial

from skerry.directory import lapses, log
from skerry.directory.rules import left_by
from skerry.mapper import Homes, Reader, Transaction, decode_record
from skerry.models.directory import (
    ApplicationCredential,
    DirectoryRecord,
    DueCascade,
    Grant,
    Project,
    User,
)
from skerry.recovery import Taking, tenure
from skerry.runtime.errors import SkerryError

ERASED_A_STEP, PAUSE_S = 100, 0.25
"""Deletions are sent ahead of other changes. These take under half of the worst link."""
READ_A_STEP = 2000

_CAUSES = {kind.schema.name: kind for kind in (User, Project, Grant)}


class Cascades:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._group = homes, homes.topology.group(homes.group)

    def follow(self) -> None:
        """At a region, whose leader does what is due whenever it may write its own log."""
        homes, has_changed = self._homes, asyncio.Event()

        async def run() -> None:
            while True:
                has_changed.clear()
                if not homes.local.query(DueCascade).first():
                    await has_changed.wait()
                with suppress(SkerryError):
                    await homes.write_now(self.do_some_due)
                await asyncio.sleep(PAUSE_S)

        homes.watch(DueCascade, lambda _: has_changed.set())
        homes.while_leading(run)

    def before(self, tx: Transaction, news: list[log.Entry]) -> None:
        for entry in news:
            if kind := _CAUSES.get(entry.kind):
                key = log.entry_key(entry)
                after = None if entry.body is None else decode_record(kind, entry.body)
                self.note(tx, kind, key, tx.get(kind, *key), after, entry.sequence)

    def note(
        self,
        tx: Transaction,
        kind: type[DirectoryRecord],
        key: log.Key,
        before: DirectoryRecord | None,
        after: DirectoryRecord | None,
        sequence: int,
    ) -> None:
        if self._group.kind != "region" or not _may_end_others(kind, before, after):
            return
        due = _due_for(kind, key, sequence)
        # A restored region may have yet to take back what the change ends.
        if log.is_restoring(tx) or any(_suspects(tx, due, is_deleted=after is None)):
            tx.put(due)

    def missed_for(self, reader: Reader, record: DirectoryRecord) -> Taking:
        """What is due for a record that has moved here, as for a while it had no working home."""
        if not isinstance(record, Grant | ApplicationCredential):
            return None
        project_id, user_id = record.project_id, record.user_id
        causes: list[tuple[type[DirectoryRecord], log.Key]] = [(User, (user_id,))]
        if isinstance(record, Grant):
            causes.append((Project, (project_id,)))
        elif record.project_sequence:  # One from before 0.6.0 does not say when it was made.
            causes.append((Grant, (project_id, user_id)))
        for kind, key in causes:
            if entry := log.logged(reader, kind, key):
                due = _due_for(kind, key, entry.sequence)
                if self._is_ended(reader, due, record):
                    return partial(_put, due=due)
        return None

    def do_some_due(self, tx: Transaction) -> None:
        if log.is_restoring(tx):
            return
        to_erase, to_read = ERASED_A_STEP, READ_A_STEP
        for due in tx.query(DueCascade).limit(log.MAX_BATCH_ENTRIES).all():
            ended, is_read = [], False
            with self._homes.runtime.isolated("find what a change has ended"):
                for record in _suspects(tx, due, _is_deleted(tx, due)):
                    to_read -= 1
                    if self._is_own(tx, record) and self._is_ended(tx, due, record):
                        ended.append(record)
                        if len(ended) == to_erase:
                            break
                is_read = True
            for record in tx.while_room(ended):
                self.erase(tx, record)
                to_erase -= 1
            if not (to_erase and tx.has_room):
                return
            if is_read:
                tx.delete(due)
            if to_read <= 0:
                return

    def erase(self, tx: Transaction, record: DirectoryRecord) -> None:
        """Unless it is another region's, which then does so itself."""
        if self._is_own(tx, record):
            origin, kind, key = self._group.number, type(record), log.key_of(record)
            self.note(tx, kind, key, record, None, log.next_sequence(tx, origin))
            log.append(tx, origin, kind, key, None)

    def _is_own(self, tx: Transaction, record: DirectoryRecord) -> bool:
        origin, key = self._group.number, log.key_of(record)
        is_home = tenure.holds(self._homes, tx, key[0])
        return is_home and not log.is_taken_over(tx, origin, type(record), key)

    def _is_ended(self, reader: Reader, due: DueCascade, record: DirectoryRecord) -> bool:
        """By the cause as it is now. A credential made since access was given again is spared."""
        if not isinstance(record, ApplicationCredential):
            return _is_deleted(reader, due)
        if not due.project_id:
            user = reader.get(User, due.user_id)
            return not user or lapses.went_with_a_disabling(self._homes.topology, record, user)
        if record.project_id != due.project_id:
            return False
        if grant := reader.get(Grant, due.project_id, due.user_id):
            return grant.has_ended(record.project_sequence, record.role)
        return record.project_sequence < due.sequence


def _may_end_others(
    kind: type[DirectoryRecord], before: DirectoryRecord | None, after: DirectoryRecord | None
) -> bool:
    if isinstance(after, Grant):
        return not (isinstance(before, Grant) and _demotion(before) == _demotion(after))
    if isinstance(after, User):
        return isinstance(before, User) and before.disabled_at < after.disabled_at
    return after is None and kind in _CAUSES.values()


def _demotion(grant: Grant) -> tuple[int, int]:
    return grant.tokens_from, grant.demoted_at or grant.tokens_from


def _due_for(kind: type[DirectoryRecord], key: log.Key, sequence: int) -> DueCascade:
    user_id, project_id = "" if kind is Project else key[-1], "" if kind is User else key[0]
    return DueCascade(user_id=user_id, project_id=project_id, sequence=sequence)


def _put(tx: Transaction, due: DueCascade) -> None:
    tx.put(due)


def _is_deleted(reader: Reader, due: DueCascade) -> bool:
    """Of a user or project."""
    return not (reader.row(User, due.user_id) or reader.row(Project, due.project_id))


def _suspects(tx: Transaction, due: DueCascade, is_deleted: bool) -> Iterable[DirectoryRecord]:
    if is_deleted and not (due.user_id and due.project_id):
        return left_by(tx, User if due.user_id else Project, due.user_id or due.project_id)
    return tx.query(ApplicationCredential).where(user_id=due.user_id)
