"""Deleted servers, which a poll must list: a site's record of the latest, and a copy's graves."""

from collections.abc import Iterator

import msgspec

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
    # The revision of a living row from which it can be made, or else its own.
    basis: int = 0

    def for_holder_of(self, revision: int) -> "Grave":
        row = self.row if self.basis > revision else b""
        return Grave(self.id, self.revision, self.at_ms, row)

    def beside(self, living: rows.Row | None) -> "Grave":
        """As a copy keeps it, given the row that it replaces there."""
        if self.row or not living:
            basis = self.revision
            if living and self.row == self._made_from(living):
                basis = int.from_bytes(living[rows.REVISION])
            return Grave(self.id, self.revision, self.at_ms, self.row, basis)
        basis = int.from_bytes(living[rows.REVISION])
        return Grave(self.id, self.revision, self.at_ms, self._made_from(living), basis)

    def _made_from(self, living: rows.Row) -> rows.Row:
        return rows.pack(remains(rows.unpack(living), self.revision, self.at_ms))


def remains(server: Server, revision: int, at_ms: int) -> Server:
    """Less its address, the bulky fields that no filter reads, and all that a deletion changes."""
    return replace(
        server,
        revision=revision,
        updated_at=at_ms,
        status="DELETED",
        power="absent",
        task=None,
        generation=0,
        address=None,
        ports=(),
        metadata={},
        description=None,
        fault=None,
        move=None,
    )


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
