"""What src/native/replay.c must do, in plain Python."""

import msgspec

from skerry.store.interface import Writes
from skerry.store.prepared.rehearsal import RELEASE
from skerry.store.prepared.script import Acts, Script, Tally

_encode = msgspec.msgpack.Encoder().encode
_decode_script = msgspec.msgpack.Decoder(Script).decode
_decode_acts = msgspec.msgpack.Decoder(Acts).decode
# The first bytes of MessagePack's longer unsigned numbers.
_WIDTHS = {0xCC: 1, 0xCD: 2, 0xCE: 4, 0xCF: 8}


def replay(tx: Writes, data: bytes) -> tuple[bytes, bytes] | None:
    """The script's result and rest, or None if it has written nothing."""
    try:
        script = _decode_script(data)
    except msgspec.DecodeError:
        return None
    if (script.release, script.restored_at) != (RELEASE, tx.restored_at):
        return None
    if tx.revision < script.least_revision or tx.now_ms < script.least_ms:
        return None
    stamped, time = bytearray(script.acts), tx.now_ms.to_bytes(6)
    for place in script.time_places:
        stamped[place : place + 6] = time
    for place in script.id_places:
        stamped[place : place + 13] = time.hex("-", -4).encode()
    acts, revision = _decode_acts(stamped), _encode(tx.revision)
    if list(map(tx.get, acts.reads)) != list(acts.reads.values()):
        return None
    if any(next(tx.scan(start, end), None) for start, end in acts.empty_ranges):
        return None
    rows = [_added(tally, tx.get(tally.key) or b"", revision) for tally in acts.tallies]
    if None in rows:
        return None
    for tally, row in zip(acts.tallies, rows, strict=True):
        if tally.sums and row:
            tx.put(tally.key, row)
    for key, pieces in acts.writes.items():
        tx.put(key, None if pieces is None else revision.join(pieces))
    return revision.join(acts.result), acts.rest


def _added(tally: Tally, row: bytes, revision: bytes) -> bytes | None:
    at, parts = 0, list[bytes]()
    for number, piece in enumerate(tally.pieces[:-1]):
        if not row.startswith(piece, at) or (at := at + len(piece)) >= len(row):
            return None
        if (width := _WIDTHS.get(row[at], 0)) == 0 and row[at] >= 0x80:
            return None
        value = int.from_bytes(row[at + 1 : at + 1 + width]) if width else row[at]
        at += 1 + width
        if number and tally.sums:
            amount, most = tally.sums[number - 1]
            if not 0 <= (value := value + amount) <= most:
                return None
        parts += piece, _encode(value) if number else revision
    return b"".join([*parts, row[at:]]) if row[at:] == tally.pieces[-1] else None
