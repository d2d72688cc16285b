"""A server's use of its present flavor is read off its record, and stored when that use ends."""

from skerry.compute.servers.lifecycle import DELETING
from skerry.mapper import Transaction, replace
from skerry.models.servers import Server, Shape
from skerry.models.usage import UsedSpan

# The `flavor_since` that 0.8.0 gave a server whose last span was stored before its record went.
_ENDED = 1 << 62


def span_of(server: Server, until_ms: int) -> UsedSpan | None:
    """As in Nova, a server counts from its first boot, whatever its power."""
    if server.launched_at is None or server.flavor_since == _ENDED:
        return None
    flavor, started_at = server.flavor, server.flavor_since or server.launched_at
    return UsedSpan(
        project_id=server.project_id,
        ended_at=max(server.delete_asked_at or until_ms, started_at),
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
        # While the clock is behind, two spans of no length would have one key.
        span = tx.put(span, ended_at=max(span.ended_at, span.started_at + 1))
        server = replace(server, flavor_since=span.ended_at)
    if server.task == DELETING and server.delete_asked_at is None:
        server = replace(server, delete_asked_at=tx.now_ms)
    if server.status == "DELETED" and (span := span_of(server, tx.now_ms)):
        tx.put(span)
    return server
