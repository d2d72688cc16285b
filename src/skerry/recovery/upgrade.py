"""0.6.0 marked the end of each resource's recovery with a record of its own.

Without these, a group that was restored long ago would wait for every holder again.
"""

from collections.abc import Callable

from skerry.mapper import Reader, Transaction
from skerry.models.hosts import SiteSettings
from skerry.models.servers import ConfirmedPins, RecoveredClaims, RecoveredPins
from skerry.recovery.resources import Resource

_IS_MARKED: dict[str, Callable[[Reader, int], bool]] = {
    "affinity pins": lambda reader, epoch: reader.row(RecoveredPins, epoch) is not None,
    "key claims": lambda reader, epoch: any(
        row.restored_at == epoch and not row.unheard for row in reader.query(RecoveredClaims)
    ),
    "affinity members": lambda reader, epoch: any(
        row.restored_at == epoch for row in reader.query(ConfirmedPins)
    ),
    "servers": lambda reader, epoch: any(
        row.reconciled_restore == epoch for row in reader.query(SiteSettings)
    ),
}


def convert_mark(resource: Resource, tx: Transaction) -> None:
    is_marked = _IS_MARKED.get(resource.name)
    if is_marked and resource.is_pending(tx) and is_marked(tx, tx.restored_at):
        resource.note(tx, ())
