"""Dating what operators do to hosts and aggregates, and doing it again after a restore.

Hosts keep a note of each such change (`free_ports.py`). Those come back in any order.
"""

from skerry.compute.site.settings import settings_of
from skerry.mapper import Reader, Transaction, replace
from skerry.models.deletions import AdminChange
from skerry.models.hosts import NUMBERS_PER_SITE, Aggregate, Host

# What fits in an aggregate's name beside its UUID.
_NAME_LENGTH = 218


def set_disabled(tx: Transaction, host: Host, disabled: bool, reason: str | None = None) -> Host:
    """It is the caller's to save."""
    reason = reason if disabled else None
    tx.put(AdminChange(host=host.name, changed_at=tx.revision, disabled=disabled, reason=reason))
    return as_last_set(tx, host)


def as_last_set(reader: Reader, host: Host) -> Host:
    last = reader.get(AdminChange, host.name, 0)
    return replace(host, disabled=last.disabled, disabled_reason=last.reason) if last else host


def note_aggregate(tx: Transaction, number: int) -> None:
    tx.put(AdminChange(aggregate=number, changed_at=tx.revision))


def redo(tx: Transaction, site: str, change: AdminChange, aggregate: Aggregate | None) -> None:
    held = tx.get(AdminChange, change.host, change.aggregate)
    if held and held.changed_at >= change.changed_at:
        return
    tx.put(change)
    if change.host:
        if host := tx.get(Host, change.host):
            tx.put(as_last_set(tx, host))
        return
    settings, serial = settings_of(tx, site), change.aggregate % NUMBERS_PER_SITE
    if serial > settings.last_serial:
        tx.put(settings, last_serial=serial)
    if aggregate:
        _take_back(tx, aggregate, change.changed_at)
    elif deleted := tx.get(Aggregate, change.aggregate):
        tx.delete(deleted)


def _take_back(tx: Transaction, noted: Aggregate, changed_at: int) -> None:
    """Of two with one name, the one that changed later has it. A note of the other may follow."""
    if (rival := tx.query(Aggregate).where(name=noted.name).first()) and rival.id != noted.id:
        dated = tx.get(AdminChange, "", rival.id)
        if dated and dated.changed_at > changed_at:
            noted = _with_spare_name(noted)
        else:
            tx.put(_with_spare_name(rival))
    tx.put(noted, hosts=tuple(name for name in noted.hosts if tx.row(Host, name)))


def _with_spare_name(aggregate: Aggregate) -> Aggregate:
    return replace(aggregate, name=f"{aggregate.name[:_NAME_LENGTH]}-{aggregate.uuid}")
