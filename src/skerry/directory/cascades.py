"""What a region deletes because of another region's change.

A grant is homed with its project and a credential with its user. So a deleted user's home cannot
remove all their grants, nor a project's home all the credentials that a lost role ends.
A credential from 0.6.0 is not in its user's slot, so a move may part those two as well.

A region that may not write its own log just now notes what is due, and does it once it may.
"""

from functools import partial

import msgspec

from skerry.directory import log
from skerry.directory.rules import MAX_CASUALTIES, lost_credentials
from skerry.mapper import Homes, Reader, Transaction, decode_record
from skerry.models.directory import (
    ApplicationCredential,
    DirectoryRecord,
    DueCascade,
    Grant,
    LogEntry,
    User,
)
from skerry.recovery import Taking, tenure


class Cascades:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._group = homes, homes.topology.group(homes.group)

    def before(self, tx: Transaction, batch: log.LogBatch) -> None:
        for entry in log.news(tx, batch):
            if entry.kind == Grant.schema.name:
                project_id, user_id = log.entry_key(entry)
                due = DueCascade(user_id=user_id, project_id=project_id, sequence=entry.sequence)
                after = None if entry.body is None else decode_record(Grant, entry.body)
                self._follow(tx, due, tx.get(Grant, project_id, user_id), after)
            elif entry.kind == User.schema.name and entry.body:
                user = decode_record(User, entry.body)
                if (old := tx.get(User, user.id)) and old.disabled_at < user.disabled_at:
                    self._follow(tx, _due_for(user.id, user.disabled_at), None, None)

    def missed_for(self, reader: Reader, record: DirectoryRecord) -> Taking:
        """What is due for a record that has moved here, as for a while it had no working home."""

        def was_deleted(kind: type[DirectoryRecord], *key: str) -> bool:
            entry = reader.get(LogEntry, kind.schema.name, msgspec.msgpack.encode(key))
            return entry is not None and entry.body is None

        if isinstance(record, Grant | ApplicationCredential) and was_deleted(User, record.user_id):
            return partial(self.after_deletion, user_id=record.user_id)
        if not isinstance(record, ApplicationCredential):
            return None
        key = project_id, user_id = record.project_id, record.user_id
        grant = reader.get(Grant, *key)
        if (
            grant.has_ended(record.project_sequence, record.role)
            if grant
            else was_deleted(Grant, *key)
        ):
            sequence = log.version(reader, self._group.number, Grant, key)
            due = DueCascade(user_id=user_id, project_id=project_id, sequence=sequence)
            # One from before 0.6.0 does not say when it was made.
            if record.project_sequence:
                return lambda tx: self._follow(tx, due, None, tx.get(Grant, *key))
        return None

    def after_deletion(self, tx: Transaction, user_id: str) -> None:
        self._follow(tx, _due_for(user_id, 0), None, None)

    def after_trim(self, tx: Transaction, gone: DirectoryRecord, floor: int) -> None:
        if isinstance(gone, User):
            self.after_deletion(tx, gone.id)
        elif isinstance(gone, Grant):
            due = DueCascade(user_id=gone.user_id, project_id=gone.project_id, sequence=floor + 1)
            self._follow(tx, due, gone, None)

    def do_some_due(self, tx: Transaction) -> None:
        for due in tx.while_room(tx.query(DueCascade).limit(log.MAX_BATCH_ENTRIES).all()):
            tx.delete(due)
            self._follow(tx, due, None, tx.get(Grant, due.project_id, due.user_id))

    def _follow(
        self, tx: Transaction, due: DueCascade, before: Grant | None, after: Grant | None
    ) -> None:
        if self._group.kind != "region":
            return
        held = tx.query(ApplicationCredential).where(user_id=due.user_id)
        if due.project_id and not (self._is_home(tx, due.user_id) or held.first()):
            return
        if log.is_restoring(tx):
            tx.put(due)
            return
        ended: list[DirectoryRecord] = []
        if due.project_id:
            ended += lost_credentials(tx, due.project_id, due.user_id, before, after, due.sequence)
        elif not tx.row(User, due.user_id):
            ended += (*tx.query(Grant).where(user_id=due.user_id).limit(MAX_CASUALTIES), *held)
        elif due.sequence:
            slot_of = self._homes.topology.slots.slot_of
            ended += (each for each in held if slot_of(each.id) != slot_of(due.user_id))
        for record in ended:
            origin, kind, key = self._group.number, type(record), log.key_of(record)
            if self._is_home(tx, key[0]) and not log.is_taken_over(tx, origin, kind, key):
                log.append(tx, origin, kind, key, None)

    def _is_home(self, tx: Transaction, key: str) -> bool:
        return tenure.holds(self._homes, tx, key)


def _due_for(user_id: str, disabled_at: int) -> DueCascade:
    return DueCascade(user_id=user_id, project_id="", sequence=disabled_at)
