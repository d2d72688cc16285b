"""A region signs what it sends to sites, so that they can pass it on, but not forge it.

A home's keepers, the sites where its nodes stand (`copied.py`), store more of it than the others.
To its next reader such a batch is a late answer from that region, and `log.py` makes those
harmless. That needs a reader that is settled as far as the first was, with no restore or trim
since (journal/design/keepers-pass-changes-on.md).
"""

import msgspec

from skerry.directory import log
from skerry.directory.log import Cursor, LogBatch, Signature
from skerry.mapper import Homes, Reader, Transaction, decode_record, replace
from skerry.models.directory import EarlyEntry, LogEntry, LogPosition, SignedBatch, User
from skerry.net.channel import MALFORMED
from skerry.net.signatures import signer_of
from skerry.net.topology import Identity

KEPT_BYTES = 4 << 20
"""Of each log: a minute of the worst link, or some thousands of ordinary edits."""
KEPT_ELSEWHERE_BYTES = 256 << 10
"""Some hundreds of ordinary edits. A site stores that much for each region of the fleet."""
DROPS_AT_ONCE = 250
SEARCHED_BATCHES = 1000
"""More than any site keeps, except one where a region's node stands."""


class _Statement(msgspec.Struct, frozen=True, array_like=True, tag="skerry log batch"):
    origin: int
    since: int
    after: int
    entries: list[tuple[str, bytes, int, bytes | None]]
    settled: int | None
    horizon: int


def _statement(batch: LogBatch, since: int) -> bytes:
    entries = [(each.kind, each.key, each.sequence, each.body) for each in batch.entries]
    said = _Statement(batch.origin, since, batch.after, entries, batch.settled, batch.horizon)
    return msgspec.msgpack.encode(said)


def signed_for(
    peer: Identity, homes: Homes, reader: Reader, cursors: list[Cursor], batches: list[LogBatch]
) -> list[LogBatch]:
    """At a region: its answer to those cursors, signed if it is for a site."""
    if peer.role != "site":
        return batches
    network = homes.rpc.network

    def signed(batch: LogBatch) -> LogBatch:
        since = next(cursor.settled for cursor in cursors if cursor.origin == batch.origin)
        has_news = batch.entries or (batch.after != log.END and (batch.settled or 0) > since)
        if not has_news or batch.floor or log.was_restored_after(reader, batch.origin, since):
            return batch
        proof = network.key.sign(_statement(batch, since))
        return replace(batch, signature=Signature(since, network.credential, proof))

    return list(map(signed, batches))


def keep(homes: Homes, tx: Transaction, batch: LogBatch, before: LogPosition) -> None:
    """At a site that has just applied the batch. The oldest ones make room."""
    held, signature = log.position(tx, batch.origin), batch.signature
    if signature is None or (held.sequence, held.settled) == (before.sequence, before.settled):
        return
    kept = tx.query(SignedBatch).where(origin=batch.origin)
    last = kept.order_by("-settled").first()
    row = SignedBatch(
        origin=batch.origin,
        settled=held.settled,
        sequence=held.sequence,
        since=signature.since,
        horizon=batch.horizon,
        statement=_statement(batch, signature.since),
        credential=signature.credential,
        proof=signature.proof,
        bytes_before=last.bytes_before + size_of(last) if last else 0,
    )
    home = homes.topology.region_by_number(batch.origin)
    most_bytes = KEPT_BYTES if home and homes.group in home.housing else KEPT_ELSEWHERE_BYTES
    for _ in range(DROPS_AT_ONCE):
        if not (oldest := kept.first()) or row.bytes_before - oldest.bytes_before <= most_bytes:
            break
        tx.delete(oldest)
    tx.put(row)


def forget_open_salts(tx: Transaction, batch: LogBatch) -> None:
    """At a site. A kept batch may have the open form of a password that this one hides."""
    entries: list[LogEntry | EarlyEntry] = [*batch.entries, *batch.early]
    users = (decode_record(User, e.body) for e in entries if e.kind == User.schema.name and e.body)
    # Hiding ends no token, and a password that was hidden from the first has no open form.
    edited = (user.password for user in users if user.tokens_from < user.sequence)
    if hidden := [password for password in edited if password and password.hidden_by]:
        kept = tx.query(SignedBatch).where(origin=batch.origin).order_by("-settled")
        for row in kept.limit(SEARCHED_BATCHES).all():
            if any(row.statement.count(h.digest) > row.statement.count(h.salt) for h in hidden):
                tx.delete(row)


def size_of(row: SignedBatch) -> int:
    return len(row.statement) + len(row.credential) + len(row.proof)


def opened(homes: Homes, row: SignedBatch) -> tuple[LogBatch, Signature] | None:
    """As a confirmed batch. None unless a present node of a region signed it."""
    signer = signer_of(homes.rpc.network, row.credential, row.proof, row.statement)
    if signer is None or signer.role != "region" or not homes.topology.admits(signer):
        return None
    try:
        said = msgspec.msgpack.decode(row.statement, type=_Statement)
    except MALFORMED:
        return None
    entries = [
        LogEntry(kind=kind, key=key, origin=said.origin, sequence=sequence, body=body)
        for kind, key, sequence, body in said.entries
    ]
    batch = LogBatch(said.origin, said.after, entries, said.settled)
    signature = Signature(said.since, row.credential, row.proof)
    return replace(batch, horizon=said.horizon, confirmed=said.horizon), signature
