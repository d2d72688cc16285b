"""A server's use of its present flavor is read off its record, and stored when that use ends."""

from collections.abc import Sequence

from skerry.compute import claims
from skerry.mapper import Reader, Transaction, replace
from skerry.models.servers import Server, ServerFlavor, Shape
from skerry.models.usage import UsedSpan

# A host keeps so many of a server's earlier spans, for a restore of its site.
SPANS_KEPT = 16
# The `flavor_since` of a server whose last span is stored, though its record has yet to go.
_ENDED = 1 << 62


def span_of(server: Server, until_ms: int) -> UsedSpan | None:
    """As in Nova, a server counts from its first boot, whatever its power."""
    if server.launched_at is None or server.flavor_since == _ENDED:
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
        claims.touch(tx, server)
    if server.status == "DELETED" and (span := span_of(server, tx.now_ms)):
        tx.put(span)
    return server


def earlier_spans(reader: Reader, server: Server) -> tuple[UsedSpan, ...]:
    """The latest of those that its resizes ended, in the order of time."""
    spans: tuple[UsedSpan, ...] = ()
    until_ms = server.flavor_since
    while until_ms is not None and len(spans) < SPANS_KEPT:
        ended = reader.query(UsedSpan).where(
            project_id=server.project_id, ended_at=until_ms, server_id=server.id
        )
        if (span := ended.first()) is None or span.started_at == until_ms:
            break
        spans, until_ms = (span, *spans), span.started_at
    return spans


def as_kept(
    tx: Transaction, stored: Server, kept: Server, spans: Sequence[UsedSpan], flavor: ServerFlavor
) -> Server:
    """After a restore: the stored server, dated for the flavor that it is about to be given."""
    known = stored
    if kept.flavor_since is not None and kept.flavor_since > (stored.flavor_since or 0):
        known = replace(_caught_up(tx, stored, spans, kept.flavor_since), flavor=kept.flavor)
    known = replace(known, launched_at=stored.launched_at or kept.launched_at)
    if known.flavor != flavor and (span := span_of(known, tx.now_ms)):
        known = replace(known, flavor_since=tx.put(span).ended_at)
    return replace(known, flavor=stored.flavor)


def as_deleted(tx: Transaction, stored: Server, spans: Sequence[UsedSpan], at_ms: int) -> Server:
    """After a restore: the stored server, whose use ended with a delete that a host recalls."""
    gone = stored if spans else replace(stored, status="DELETED")
    _caught_up(tx, gone, spans, at_ms)
    return replace(stored, flavor_since=_ENDED)


def _caught_up(tx: Transaction, stored: Server, spans: Sequence[UsedSpan], until_ms: int) -> Server:
    """Store its use up to that time. Before the first of those spans it had its stored flavor."""
    own = (s for s in spans if (s.project_id, s.server_id) == (stored.project_id, stored.id))
    lost = [span for span in own if span.started_at >= (stored.flavor_since or 0)]
    first = span_of(stored, min(lost[0].started_at if lost else until_ms, tx.now_ms))
    for span in [first, *lost] if first and first.ended_at > first.started_at else lost:
        tx.put(span)
    return replace(stored, flavor_since=until_ms)
