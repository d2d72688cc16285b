"""A server's use of its present flavor is read off its record, and stored when that use ends."""

from skerry.mapper import Transaction, replace
from skerry.models.servers import Server, Shape
from skerry.models.usage import UsedSpan


def span_of(server: Server, until_ms: int) -> UsedSpan | None:
    """As in Nova, a server counts from its first boot, whatever its power."""
    if server.launched_at is None:
        return None
    flavor, started_at = server.flavor, server.flavor_since or server.launched_at
    return UsedSpan(
        project_id=server.project_id,
        ended_at=max(until_ms, started_at),
        server_id=server.id,
        started_at=started_at,
        name=server.name,
        flavor=flavor.name,
        shape=Shape(flavor.vcpus, flavor.ram_mb, flavor.disk_gb + flavor.ephemeral_gb),
        was_deleted=server.status == "DELETED",
    )


def metered(tx: Transaction, server: Server) -> Server:
    """Before a server's record is replaced with this one, or deleted."""
    stored = tx.get(Server, server.id)
    if stored and stored.flavor != server.flavor and (span := span_of(stored, tx.now_ms)):
        tx.put(span)
        server = replace(server, flavor_since=span.ended_at)
    if server.status == "DELETED" and (span := span_of(server, tx.now_ms)):
        tx.put(span)
    return server


def as_kept(tx: Transaction, stored: Server, kept: Server) -> Server:
    """After a restore: the stored server, with a resize that only its host's record has dated."""
    since = kept.flavor_since
    if since is None or since <= (stored.flavor_since or 0):
        return stored
    if span := span_of(stored, since):
        tx.put(span)
    return replace(stored, flavor_since=since)
