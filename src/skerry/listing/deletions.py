"""Deleted servers, which a poll must list: a site's record of the latest, and a copy's graves."""

from collections.abc import Iterator
from typing import Any

import msgspec
from msgspec.msgpack import encode

from skerry.listing import rows
from skerry.mapper import Reader, Transaction, replace
from skerry.mapper.schema import decode_record, encode_record
from skerry.models.deletions import Deletion
from skerry.models.servers import Server

# Of one site. Each new one displaces the oldest, so nothing has to sweep them.
MAX_KEPT = 10_000
MAX_ROWS_PER_READ = 64


class Grave(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    """It travels without its row to whoever has the living one, and can make it from that."""

    id: bytes
    revision: int
    at_ms: int
    row: rows.Row = b""


# A deleted server lacks its address and the bulky fields that no filter reads.
_LEFT: dict[str, Any] = {"status": "DELETED", "power": "absent", "generation": 0}
_LEFT |= dict.fromkeys(("task", "address", "description", "fault", "move"))
_LEFT |= {"ports": (), "metadata": {}}
# The same by position, for the native table.
BLANKS = tuple(encode(_LEFT[name]) if name in _LEFT else None for name in Server.__struct_fields__)


def remains(server: Server, revision: int, at_ms: int) -> Server:
    return replace(server, revision=revision, updated_at=at_ms, **_LEFT)


def record(tx: Transaction, server: Server) -> None:
    latest = tx.last(Deletion)
    deletion = Deletion(
        number=latest.number + 1 if latest else 0,
        at_ms=server.updated_at,
        project_id=server.project_id,
        server=encode_record(remains(server, 0, server.updated_at)),
    )
    tx.put(deletion)
    tx.delete(replace(deletion, number=deletion.number - MAX_KEPT))


def recorded_after(reader: Reader, revision: int) -> Iterator[Deletion]:
    """Newest first. The caller may await between two."""
    cursor, count = None, 1
    while True:
        count = min(4 * count, MAX_ROWS_PER_READ)
        deletions, cursor = reader.query(Deletion).order_by("-number").page(count, cursor)
        for deletion in deletions:
            if deletion.revision <= revision:
                return
            yield deletion
        if cursor is None:
            return


def forgotten_revision(reader: Reader) -> int:
    """Every later deletion is on record. A restore takes servers away and leaves none."""
    oldest = reader.query(Deletion).first()
    return max(oldest.revision if oldest and oldest.number else 0, reader.restored_at)


def server_of(deletion: Deletion) -> Server:
    server = decode_record(Server, deletion.server)
    return remains(server, deletion.revision, server.updated_at)


def grave_of(deletion: Deletion) -> Grave:
    row = rows.pack(server := server_of(deletion))
    return Grave(row[: rows.ID_BYTES], server.revision, server.updated_at, row)
