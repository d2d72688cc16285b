"""What is checked before any change to a stored port or floating address."""

from typing import TypeVar

from msgspec import UNSET

from skerry.compute.attachments.interface import SiteFacts
from skerry.compute.attachments.ports import promises
from skerry.compute.attachments.ports.orders import Labels
from skerry.compute.servers.edits import require_enforcing_host
from skerry.compute.site.settings import require_current
from skerry.directory import Caller
from skerry.mapper import Transaction, replace
from skerry.models.ports import Floating, FloatingRow, Port, PortRow
from skerry.models.servers import Server
from skerry.networks import doubts, edits

R = TypeVar("R", PortRow, FloatingRow)
T = TypeVar("T", Port, Floating)


def own_row(
    tx: Transaction, site: SiteFacts, caller: Caller, kind: type[R], row_id: str, request: str = ""
) -> R:
    """A port may be promised to that request."""
    row = tx.get(kind, row_id)
    if row is None or not caller.has("reader", row.project_id):
        if kind is PortRow:
            doubts.require_not_moved(tx, site.settings.site, row_id, project_seen_by(caller))
        raise edits.not_found(kind.schema.name.replace("_", " "), row_id)
    caller.require("member", row.project_id)
    if isinstance(row, PortRow):
        doubts.require_still_here(tx, row)
        promises.require_none(tx, row_id, request)
    return row


def project_seen_by(caller: Caller) -> str | None:
    """None for every project."""
    return None if caller.is_admin else caller.project_id


def require_changeable(tx: Transaction, server_id: str, is_enforced: bool = True) -> None:
    """Of a port's server, if it has one. Only a change that its host enforces needs that host."""
    if server := tx.get(Server, server_id):
        require_current(tx, server)
        if is_enforced:
            require_enforcing_host(tx, server)


def labelled(thing: T, labels: Labels) -> T:
    expected = None if labels.old_tags is UNSET else labels.old_tags
    tags = edits.retagged(thing.tags, labels.added_tag, labels.removed_tag, expected)
    given = {
        "description": labels.description,
        "tags": tags if labels.tags is UNSET else labels.tags,
    }
    return replace(thing, **{name: value for name, value in given.items() if value is not UNSET})
