"""Showing that a removed host's servers were deleted, when the site no longer has those deletes.

At the removal the site notes which servers it still has. One that it had earlier, and that is not
among them, was deleted.
"""

from collections.abc import Generator
from hashlib import blake2b

from skerry.compute.restores import admin_changes
from skerry.compute.site.settings import holder_of_later_record
from skerry.listing import deletions
from skerry.mapper import Reader, Transaction
from skerry.mapper.large_tables import resumable
from skerry.models.deletions import AdminChange, Survivors
from skerry.models.servers import Server


def gather(reader: Reader, hosts: set[str]) -> Generator[None, None, list[Survivors]]:
    """In steps. There are none if every delete is on record, or an unheard host may have more."""
    removals = [
        removal
        for host in sorted(hosts)
        if (removal := reader.get(AdminChange, admin_changes.REMOVED, host)) and removal.is_set
    ]
    if not deletions.forgotten_revision(reader) or holder_of_later_record(reader, None):
        return []
    digests = bytearray()
    for server in resumable(reader.query(Server)):
        digests += _digest(server.id)
        yield
    return [
        Survivors(host=each.name, removed_at=each.changed_at, digests=bytes(digests))
        for each in removals
    ]


def take_back(tx: Transaction, noted: Survivors) -> None:
    held = tx.get(Survivors, noted.host)
    if held is None or held.removed_at < noted.removed_at:
        tx.put(noted)


def was_deleted(reader: Reader, host: str, server_id: str) -> bool:
    """For a server that a backup has on that host. A match by chance only keeps its record."""
    noted, removal = (
        reader.get(Survivors, host),
        reader.get(AdminChange, admin_changes.REMOVED, host),
    )
    if noted is None or removal is None or noted.removed_at != removal.changed_at:
        return False
    return _digest(server_id) not in noted.digests


def forget(tx: Transaction, host: str) -> None:
    if noted := tx.get(Survivors, host):
        tx.delete(noted)


def _digest(server_id: str) -> bytes:
    return blake2b(server_id.encode(), digest_size=5).digest()
