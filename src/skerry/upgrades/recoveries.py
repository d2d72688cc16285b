"""0.6.0 marked the end of each resource's recovery with a record of its own.

Without these, a group that was restored long ago would wait for every holder again.
"""

from collections.abc import Callable

from skerry.mapper import Reader, Transaction
from skerry.models.directory import Rollback
from skerry.models.hosts import SiteSettings
from skerry.models.servers import ConfirmedPins, RecoveredClaims, RecoveredPins
from skerry.recovery import Resource

_IS_MARKED: dict[str, Callable[[Reader, int], bool]] = {
    "affinity pins": lambda reader, epoch: reader.row(RecoveredPins, epoch) is not None,
    "key claims": lambda reader, epoch: any(
        row.restored_at == epoch and not row.unheard for row in reader.query(RecoveredClaims)
    ),
    "affinity members": lambda reader, epoch: any(
        row.restored_at == epoch for row in reader.query(ConfirmedPins)
    ),
    "directory's changes": lambda reader, epoch: any(
        row.restored_at == epoch and row.has_caught_up for row in reader.query(Rollback)
    ),
    "servers": lambda reader, epoch: any(
        row.reconciled_restore == epoch for row in reader.query(SiteSettings)
    ),
}


def convert(tx: Transaction) -> None:
    # It had no deposits, and heard of its pins from every site.
    for name, is_marked in (_IS_MARKED | {"deposits": _IS_MARKED["affinity pins"]}).items():
        resource = Resource(name)
        if tx.restored_at and not resource.state(tx) and is_marked(tx, tx.restored_at):
            resource.note(tx, ())
