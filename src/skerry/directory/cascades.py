"""What a region deletes because of another region's change.

A grant is homed with its project and a credential with its user. So a deleted user's home cannot
remove all their grants, nor a project's home all the credentials that a lost role ends.

A region that may not write its own log just now notes what is due, and does it once it may.
"""

from skerry.directory import log
from skerry.directory.placement import home_of
from skerry.directory.rules import MAX_CASUALTIES, lost_credentials
from skerry.mapper import Homes, Transaction, decode_record
from skerry.models.directory import DirectoryRecord, DueCascade, Grant, User


class Cascades:
    def __init__(self, homes: Homes) -> None:
        self._topology, self._group = homes.topology, homes.topology.group(homes.group)

    def before(self, tx: Transaction, batch: log.LogBatch) -> None:
        for entry in log.news(tx, batch):
            if entry.kind == Grant.schema.name:
                project_id, user_id = log.entry_key(entry)
                due = DueCascade(user_id=user_id, project_id=project_id, sequence=entry.sequence)
                after = None if entry.body is None else decode_record(Grant, entry.body)
                self._follow(tx, due, tx.get(Grant, project_id, user_id), after)

    def after_deletion(self, tx: Transaction, user_id: str) -> None:
        self._follow(tx, DueCascade(user_id=user_id, project_id="", sequence=0), None, None)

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
        if self._group.kind != "region" or (due.project_id and not self._is_home(due.user_id)):
            return
        if log.is_restoring(tx):
            tx.put(due)
            return
        ended: list[DirectoryRecord] = []
        if due.project_id:
            ended += lost_credentials(tx, due.project_id, due.user_id, before, after, due.sequence)
        elif not tx.row(User, due.user_id):
            grants = tx.query(Grant).where(user_id=due.user_id)
            ended += (g for g in grants.limit(MAX_CASUALTIES) if self._is_home(g.project_id))
        for record in ended:
            log.append(tx, self._group.number, type(record), log.key_of(record), None)

    def _is_home(self, key: str) -> bool:
        return home_of(self._topology, key).name == self._group.name
