"""Dating what operators do to a site and its hosts, and doing it again after a restore.

Hosts keep a note of each such change (`free_ports.py`). Those come back in any order.
"""

from contextlib import suppress

from msgspec.structs import asdict

from skerry.compute.orders import SettingsChange
from skerry.compute.server_groups import groups
from skerry.compute.site import settings
from skerry.compute.site.settings import settings_of
from skerry.mapper import Reader, Transaction, replace
from skerry.models.deletions import AdminChange
from skerry.models.fencing import Bmc
from skerry.models.hosts import NUMBERS_PER_SITE, Aggregate, Host
from skerry.runtime.errors import Invalid

# What fits in an aggregate's name beside its UUID.
_NAME_LENGTH = 218
REMOVED = "removed"
_OF_A_HOST = "disabled", "fenced", "bmc"
# Its region keeps a site's network (`own_network.py`).
_SETTINGS = "cpu_ratio", "ram_ratio", "disk_ratio", "confirm_resize_after_s"


def set_disabled(tx: Transaction, host: Host, disabled: bool, reason: str | None = None) -> Host:
    """It is the caller's to save."""
    reason = reason if disabled else None
    tx.put(_now(tx, "disabled", host.name), is_set=disabled, reason=reason)
    return replace(host, disabled=disabled, disabled_reason=reason)


def note_fence(tx: Transaction, name: str, is_fenced: bool) -> None:
    tx.put(_now(tx, "fenced", name), is_set=is_fenced)


def note_bmc(tx: Transaction, name: str, bmc: Bmc | None) -> None:
    """Without the bare password, which a host could hand back with another BMC's address."""
    tx.put(_now(tx, "bmc", name), bmc=bmc and replace(bmc, sealed_password={}))


def note_removal(tx: Transaction, name: str) -> None:
    """So that nothing passes to the next host of that name."""
    for topic in _OF_A_HOST:
        tx.put(_now(tx, topic, name))
    tx.put(_now(tx, REMOVED, name), is_set=True)


def note_joining(tx: Transaction, name: str) -> None:
    if tx.row(AdminChange, REMOVED, name):
        tx.put(_now(tx, REMOVED, name))


def note_enrolled(tx: Transaction, name: str) -> None:
    """As of the restore. It outranks any earlier removal, as a note of a rejoining may be lost."""
    last = tx.get(AdminChange, REMOVED, name)
    if last is None or last.changed_at < tx.restored_at:
        tx.put(AdminChange(topic=REMOVED, name=name, changed_at=tx.restored_at))


def was_removed(reader: Reader, name: str) -> bool:
    last = reader.get(AdminChange, REMOVED, name)
    return last is not None and last.is_set


def note_settings(tx: Transaction, change: SettingsChange) -> None:
    for name, value in asdict(change).items():
        if name in _SETTINGS and value is not None:
            tx.put(_now(tx, "setting", name), value=value)


def note_aggregate(tx: Transaction, number: int) -> None:
    tx.put(_now(tx, "aggregate", str(number)))


def _now(tx: Transaction, topic: str, name: str) -> AdminChange:
    return AdminChange(topic=topic, name=name, changed_at=tx.revision)


def aggregate_of(reader: Reader, change: AdminChange) -> Aggregate | None:
    return reader.get(Aggregate, int(change.name)) if change.topic == "aggregate" else None


def as_last_set(tx: Transaction, host: Host) -> Host:
    """For a host that registers after its notes have come back. It is the caller's to save."""
    for topic in _OF_A_HOST:
        if change := tx.get(AdminChange, topic, host.name):
            host = _changed(tx, host, change)
    return host


def redo(tx: Transaction, site: str, change: AdminChange, aggregate: Aggregate | None) -> None:
    held = tx.get(AdminChange, change.topic, change.name)
    if held and held.changed_at >= change.changed_at:
        return
    if change.topic in _OF_A_HOST:
        if host := tx.get(Host, change.name):
            tx.put(_changed(tx, host, change))
    elif change.topic == "setting" and change.name in _SETTINGS:
        with suppress(Invalid, ValueError, OverflowError):
            settings.take_back(tx, site, change.name, change.value)
    elif change.topic == "aggregate" and change.name.isdecimal():
        _redo_aggregate(tx, site, change, aggregate)
    elif change.topic != REMOVED:
        return
    tx.put(change)


def _changed(tx: Transaction, host: Host, change: AdminChange) -> Host:
    if change.topic == "disabled":
        return replace(host, disabled=change.is_set, disabled_reason=change.reason)
    if change.topic == "fenced":
        return _with_fence(tx, host, change.is_set)
    if change.bmc:
        tx.put(change.bmc, host=host.name, sealed_password={})
        # It switches nothing off until it has passed a check.
        return replace(host, bmc_state="unproven", bmc_note=None)
    if forgotten := tx.get(Bmc, host.name):
        tx.delete(forgotten)
    return replace(host, bmc_state=None, bmc_note=None)


def _with_fence(reader: Reader, host: Host, is_fenced: bool) -> Host:
    """Like a backup's, such a fence keeps the host out of service and frees nothing: the note that
    lifted it may be missing. An operator's word since the restore stands."""
    if host.fenced == is_fenced or host.fenced_restore >= reader.restored_at:
        return host
    if is_fenced:
        return replace(host, fenced=True)
    if groups.left_behind(reader, host.name):
        return host
    state = host.bmc_state and "unproven"
    return replace(host, fenced=False, gives_up_disks=False, bmc_state=state, bmc_note=None)


def _redo_aggregate(
    tx: Transaction, site: str, change: AdminChange, aggregate: Aggregate | None
) -> None:
    chosen, serial = settings_of(tx, site), int(change.name) % NUMBERS_PER_SITE
    if serial > chosen.last_serial:
        tx.put(chosen, last_serial=serial)
    if aggregate:
        _take_back(tx, aggregate, change.changed_at)
    elif deleted := aggregate_of(tx, change):
        tx.delete(deleted)


def _take_back(tx: Transaction, noted: Aggregate, changed_at: int) -> None:
    """Of two with one name, the one that changed later has it. A note of the other may follow."""
    if (rival := tx.query(Aggregate).where(name=noted.name).first()) and rival.id != noted.id:
        dated = tx.get(AdminChange, "aggregate", str(rival.id))
        if dated and dated.changed_at > changed_at:
            noted = _with_spare_name(noted)
        else:
            tx.put(_with_spare_name(rival))
    tx.put(noted, hosts=tuple(name for name in noted.hosts if tx.row(Host, name)))


def _with_spare_name(aggregate: Aggregate) -> Aggregate:
    return replace(aggregate, name=f"{aggregate.name[:_NAME_LENGTH]}-{aggregate.uuid}")
