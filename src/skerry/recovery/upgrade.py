"""0.6.0 marked the end of each resource's recovery with a record of its own.

Without these, a group that was restored long ago would wait for every holder again.
"""

from collections.abc import Callable

from skerry.mapper import Reader
from skerry.models.directory import Rollback
from skerry.models.hosts import SiteSettings
from skerry.models.servers import ConfirmedPins, RecoveredClaims, RecoveredPins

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


def has_ended(resource: str, reader: Reader) -> bool:
    # It had no deposits, and heard of its pins from every site.
    is_marked = _IS_MARKED.get("affinity pins" if resource == "deposits" else resource)
    return is_marked is not None and is_marked(reader, reader.restored_at)
