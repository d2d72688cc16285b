"""A server's use of its present flavor is read off its record, and stored when that use ends.

A restored site may end a span before a host has told it that the backup's flavor was out of date.
Such a span is only a guess, and the host's account takes its place.
"""

from collections.abc import Sequence

from skerry.compute import claims
from skerry.compute.servers.lifecycle import DELETING
from skerry.compute.usage import lapses
from skerry.mapper import Reader, Transaction, replace
from skerry.models.servers import Server, ServerFlavor, Shape
from skerry.models.usage import EndedUse, Lapse, UsageSum, UsedSpan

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
        claims.touch(tx, server)
    if server.task == DELETING and server.delete_asked_at is None:
        server = replace(server, delete_asked_at=tx.now_ms)
    if server.status == "DELETED" and (span := span_of(server, tx.now_ms)):
        tx.put(span)
        lapse = tx.last(Lapse) if tx.restored_at else None
        if lapse and lapse.is_open and server.created_at <= lapse.until_ms:
            tx.put(EndedUse(server_id=server.id, ended_at=span.ended_at))
    return server


def final_spans(reader: Reader, server: Server) -> tuple[UsedSpan, ...]:
    """The latest of a server whose delete has been asked for, with the one that this ends."""
    if server.flavor_since == _ENDED and (ended := reader.get(EndedUse, server.id)):
        return earlier_spans(reader, replace(server, flavor_since=ended.ended_at))
    last = span_of(server, server.updated_at)
    return (*earlier_spans(reader, server), replace(last, was_deleted=True)) if last else ()


def earlier_spans(reader: Reader, server: Server) -> tuple[UsedSpan, ...]:
    """The latest of those that its resizes ended, in the order of time."""
    spans: tuple[UsedSpan, ...] = ()
    until_ms = server.flavor_since
    while until_ms is not None and len(spans) < SPANS_KEPT:
        if (span := _ending_at(reader, server.project_id, server.id, until_ms)) is None:
            break
        spans, until_ms = (span, *spans), span.started_at
    return spans


def as_kept(
    tx: Transaction, stored: Server, kept: Server, spans: Sequence[UsedSpan], flavor: ServerFlavor
) -> Server:
    """After a restore: the stored server, dated for the flavor that it is about to be given."""
    known, lapse = stored, lapses.first_after(tx, kept.revision)
    if (since := kept.flavor_since) is not None:
        if since > (stored.flavor_since or 0):
            known = replace(_caught_up(tx, stored, spans, since), flavor=kept.flavor)
        elif lapse and stored.generation <= lapse.restored_at:
            # It has had no step since the restore, so no span that ended since then is true.
            guesses = _guesses(tx, stored.project_id, stored.id, stored.flavor_since, lapse)
            if guesses and guesses[0].started_at <= since:
                _replace_guesses(tx, guesses, spans)
                known = replace(stored, flavor_since=since, flavor=kept.flavor)
    known = replace(known, launched_at=stored.launched_at or kept.launched_at)
    if known.flavor != flavor and (span := span_of(known, tx.now_ms)):
        known = replace(known, flavor_since=tx.put(span).ended_at)
    return replace(known, flavor=stored.flavor)


def amend(tx: Transaction, kept: Server, spans: Sequence[UsedSpan]) -> None:
    """Take a host's account of the time until the restore, whatever has become of the server."""
    lapse, since = lapses.first_after(tx, kept.revision), kept.flavor_since
    if lapse is None or since is None or (last := span_of(kept, lapse.until_ms)) is None:
        return
    stored, ended = tx.get(Server, kept.id), tx.get(EndedUse, kept.id)
    if stored and stored.flavor_since != _ENDED:
        until_ms = stored.flavor_since or 0
        if until_ms < since:
            known = _caught_up(tx, stored, spans, since)
            if kept.flavor != stored.flavor:
                known = replace(known, flavor_since=tx.put(last).ended_at)
            claims.touch(tx, tx.put(known.stamped(tx.now_ms)))
            return
    elif ended:
        until_ms = ended.ended_at
    else:
        return None if lapse.is_open else _note_lost(tx, lapse, since)
    if until_ms < lapse.until_ms or until_ms == since:
        return  # The site has this account already, or a later one.
    if not (guesses := _guesses(tx, kept.project_id, kept.id, until_ms, lapse)):
        _note_lost(tx, lapse, since)
    elif (guess := guesses[0]).started_at < since:
        _replace_guesses(tx, [guess], spans)
        if guess.ended_at > last.ended_at:
            tx.put(guess, started_at=last.ended_at)
        tx.put(last, was_deleted=guess.was_deleted and guess.ended_at <= last.ended_at)


def as_deleted(
    tx: Transaction, stored: Server, spans: Sequence[UsedSpan], at_ms: int, deleted_by: int
) -> Server:
    """After a restore: the stored server, whose use ended with a delete that a host recalls."""
    if stored.flavor_since != _ENDED:
        lapse, since = lapses.first_after(tx, deleted_by), stored.flavor_since or 0
        if spans and lapse and since >= lapse.until_ms:
            _end_sooner(tx, spans, since, lapse)
        else:
            _caught_up(tx, stored if spans else replace(stored, status="DELETED"), spans, at_ms)
        tx.put(EndedUse(server_id=stored.id, ended_at=spans[-1].ended_at if spans else at_ms))
    return replace(stored, flavor_since=_ENDED)


def as_revived(tx: Transaction, kept: Server, spans: Sequence[UsedSpan]) -> Server:
    """After a restore: a server that only its host had a record of."""
    # Its host is usually sent the record before the boot, which is far nearer than today.
    server = replace(kept, launched_at=kept.launched_at or kept.created_at)
    if ended := tx.get(EndedUse, kept.id):
        return replace(server, flavor_since=_ENDED if kept.task == DELETING else ended.ended_at)
    _store(tx, spans, kept.launched_at or 0)
    return server


def is_forgotten(reader: Reader, server_id: str, deleted_by: int) -> bool:
    """Whether a restore took the delete of a server that has no record, and no host has told it."""
    lapse, ended = lapses.that_lost(reader, deleted_by), reader.get(EndedUse, server_id)
    return lapse is not None and (ended is None or ended.ended_at >= lapse.until_ms)


def recall(tx: Transaction, server_id: str, spans: Sequence[UsedSpan], deleted_by: int) -> None:
    """After a restore: store the use of a server that has no record, and went since the backup."""
    spans, lapse = [s for s in spans if s.server_id == server_id], lapses.that_lost(tx, deleted_by)
    if not (spans and lapse):
        return
    if ended := tx.get(EndedUse, server_id):
        if ended.ended_at >= lapse.until_ms > spans[-1].ended_at:  # It was deleted a second time.
            _end_sooner(tx, spans, ended.ended_at, lapse)
            tx.put(ended, ended_at=spans[-1].ended_at)
        return
    # An older backup may have been restored before this one, and the server deleted once more.
    if spans[0].started_at <= lapse.since_ms and _may_be_stored(tx, spans[0]):
        return
    if lapse.is_open:
        _store(tx, spans, lapse.since_ms)
        tx.put(EndedUse(server_id=server_id, ended_at=spans[-1].ended_at))
    else:
        tx.put(lapse, is_short=True)


def _guesses(
    reader: Reader, project_id: str, server_id: str, until_ms: int | None, lapse: Lapse
) -> list[UsedSpan]:
    """Its spans from the one that the restore fell in until that time. None once one is summed."""
    spans: list[UsedSpan] = []
    while until_ms is not None and until_ms >= lapse.until_ms:
        if (span := _ending_at(reader, project_id, server_id, until_ms)) is None:
            return []
        spans, until_ms = [span, *spans], span.started_at
    return spans


def _ending_at(reader: Reader, project_id: str, server_id: str, at_ms: int) -> UsedSpan | None:
    ended = reader.query(UsedSpan).where(project_id=project_id, ended_at=at_ms, server_id=server_id)
    span = ended.first()
    return span if span and span.started_at != at_ms else None


def _replace_guesses(tx: Transaction, guesses: list[UsedSpan], spans: Sequence[UsedSpan]) -> None:
    for guess in guesses:
        tx.delete(guess)
    known_to_ms, server_id = guesses[0].started_at, guesses[0].server_id
    lost = [s for s in spans if s.server_id == server_id and s.ended_at > known_to_ms]
    _store(tx, lost, known_to_ms)


def _end_sooner(tx: Transaction, spans: Sequence[UsedSpan], until_ms: int, lapse: Lapse) -> None:
    """For a server that was deleted before the restore, and has been metered until after it."""
    last = spans[-1]
    if guesses := _guesses(tx, last.project_id, last.server_id, until_ms, lapse):
        _replace_guesses(tx, guesses, spans)
    else:
        _note_lost(tx, lapse, last.ended_at)


def _note_lost(tx: Transaction, lapse: Lapse, changed_at_ms: int) -> None:
    """A guess that has gone into a sum cannot be taken out again."""
    if changed_at_ms > lapse.since_ms:
        tx.put(lapse, is_short=True)


def _may_be_stored(reader: Reader, span: UsedSpan) -> bool:
    later = reader.query(UsedSpan).where(project_id=span.project_id, ended_at__gt=span.started_at)
    sums = reader.query(UsageSum).where(project_id=span.project_id)
    return any(row.last_at > span.started_at for row in sums) or any(
        each.server_id == span.server_id for each in later
    )


def _store(tx: Transaction, spans: Sequence[UsedSpan], known_to_ms: int) -> None:
    """A host keeps only the latest, which may not reach back to what the site knows."""
    if len(spans) >= SPANS_KEPT and spans[0].started_at > known_to_ms:
        lapses.note_untold(tx, known_to_ms, spans[0].started_at)
    for span in spans:
        tx.put(span)


def _caught_up(tx: Transaction, stored: Server, spans: Sequence[UsedSpan], until_ms: int) -> Server:
    """Store its use up to that time. Before the first of those spans it had its stored flavor."""
    own = (s for s in spans if (s.project_id, s.server_id) == (stored.project_id, stored.id))
    lost = [span for span in own if span.started_at >= (stored.flavor_since or 0)]
    first = span_of(stored, min(lost[0].started_at if lost else until_ms, tx.now_ms))
    is_whole_life = not stored.flavor_since and 0 < len(lost) < SPANS_KEPT
    if first and first.ended_at > first.started_at and not is_whole_life:
        tx.put(first)
    _store(tx, lost, stored.flavor_since or stored.launched_at or 0)
    return replace(stored, flavor_since=until_ms)
