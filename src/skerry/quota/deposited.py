"""Ledgers and their accounts are deposited, so a region that goes back need not count them again.

A ledger's notes leave only once its trustees have the rows that they rest on. To the sites, going
back to the trustees' copy then looks like some lost notes. A ledger that is not found is recounted.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial

from skerry.directory.restore import with_quota_of
from skerry.mapper import Homes, Reader, RecordChange, Transaction, replace
from skerry.models.directory import Project
from skerry.models.quota import Account, Ledger
from skerry.models.recovery import Deposit
from skerry.quota.ledger import read_ledger
from skerry.quota.rights import last_restore
from skerry.recovery import DEPOSITS, Deposits, Found, Taking

MOST_PROJECTS_WATCHED = 10_000


def take_back(tx: Transaction, ledger: Ledger, accounts: list[Account], epoch: int) -> None:
    """From a copy of that epoch. The ledger may not have known what was out even then."""
    own = tx.get(Ledger, ledger.project_id)
    if ledger.incarnation < epoch or (own and _has_decided(tx, own)):
        return
    if own:
        _complete_record(tx, own)
    for account in tx.query(Account).where(project_id=ledger.project_id).all():
        tx.delete(account)
    for account in accounts:
        tx.put(account)
    latest = max(tx.restored_at, own.era.number if own else 0)
    tx.put(replace(ledger, incarnation=tx.restored_at, taken_back_at=latest, awaits_record=True))


def inherit(tx: Transaction, ledger: Ledger, accounts: list[Account], head: Deposit) -> None:
    """From another region. One that did not know what was out is left behind, and recounted."""
    if ledger.incarnation >= head.epoch:
        _complete_record(tx, ledger)
        for account in accounts:
            tx.put(account)
        lead = max(ledger.stamp_lead + head.through + 1 - tx.revision, 0)
        tx.put(replace(ledger, incarnation=tx.restored_at, awaits_record=True, stamp_lead=lead))


def _complete_record(tx: Transaction, ledger: Ledger) -> None:
    """Before a ledger is made to go by it. The restore or the move then logs it again."""
    project = tx.get(Project, ledger.project_id)
    if project and (whole := with_quota_of(ledger, project)) != project:
        tx.put(whole)


def _take_back(tx: Transaction, ledger: Ledger, accounts: list[Account], head: Deposit) -> None:
    take_back(tx, ledger, accounts, head.epoch)


def _merge(take: Callable[..., None], _: Reader, found: Found) -> Iterator[Taking]:
    accounts = defaultdict(list)
    for account in found.records(Account):
        accounts[account.project_id].append(account)
        yield None
    for ledger in found.records(Ledger):
        yield partial(take, ledger=ledger, accounts=accounts[ledger.project_id], head=found.head)


def _has_decided(reader: Reader, ledger: Ledger) -> bool:
    """In this epoch. Until then its notes only ask the sites to count."""
    return max(ledger.incarnation, ledger.counted_era) >= reader.restored_at


class DepositedLedgers:
    def __init__(self, homes: Homes, deposits: Deposits, wake: Callable[[str], None]) -> None:
        self._homes, self._deposits, self._wake = homes, deposits, wake
        self._changed_at: dict[str, int] = {}
        self._watched_from = homes.local.revision
        deposits.add(
            Ledger, Account, merge=partial(_merge, _take_back), inherit=partial(_merge, inherit)
        )
        homes.watch(Ledger, self._note)
        homes.watch(Account, self._note)

    def hold(self, project_id: str, send: Callable[[], None]) -> None:
        """Notes that cannot be deposited in time are dropped, as any may be."""
        local = self._homes.local
        if DEPOSITS.is_pending(local) and not _could_be_undone(local, project_id):
            return send()
        revision = self._changed_at.get(project_id, self._watched_from)
        self._deposits.when_stored(lambda failure: None if failure else send(), revision)

    def _note(
        self, changes: list[RecordChange[Ledger]] | list[RecordChange[Account]] | None
    ) -> None:
        if changes is None or len(self._changed_at) > MOST_PROJECTS_WATCHED:
            self._changed_at, self._watched_from = {}, self._homes.local.revision
        for change in changes or ():
            if row := change.after or change.before:
                self._changed_at[row.project_id] = change.revision
                if isinstance(row, Ledger) and row.awaits_record and self._homes.is_leader:
                    self._wake(row.project_id)


def _could_be_undone(reader: Reader, project_id: str) -> bool:
    """By a copy that is yet to be found. None has a project that is newer than the restore."""
    ledger = read_ledger(reader, project_id)
    is_new = not (ledger.taken_back_at or last_restore(reader, project_id))
    return _has_decided(reader, ledger) and not is_new
