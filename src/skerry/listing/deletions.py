"""A site's latest deletions. Each new one displaces the oldest, so nothing has to sweep them."""

import asyncio
from collections.abc import AsyncIterator

from skerry.mapper import Reader, Transaction, replace
from skerry.mapper.schema import decode_record, encode_record
from skerry.models.deletions import Deletion
from skerry.models.servers import Server

MAX_KEPT = 10_000
ROWS_PER_TURN = 100


def record(tx: Transaction, server: Server) -> None:
    """Keep a deleted server, less its address and the bulky fields that no filter reads."""
    latest = tx.last(Deletion)
    slim = replace(
        server, address=None, metadata={}, description=None, fault=None, move=None, power="absent"
    )
    deletion = Deletion(
        number=latest.number + 1 if latest else 0,
        at_ms=max(server.updated_at, latest.at_ms if latest else 0),
        project_id=server.project_id,
        server=encode_record(slim),
    )
    tx.put(deletion)
    tx.delete(replace(deletion, number=deletion.number - MAX_KEPT))


def forgotten_until_ms(reader: Reader) -> int | None:
    """Every deletion after this time is still kept. None if all of them are."""
    oldest = reader.query(Deletion).first()
    return oldest.at_ms if oldest and oldest.number else None


async def find(reader: Reader, server_id: str) -> Server | None:
    """A poll's marker is seldom far back."""
    wanted = server_id.encode()
    async for deletion in _kept(reader, None):
        # Any text may spell an id, so the bytes only spare decoding the others.
        if wanted in deletion.server and (server := _server_of(deletion)).id == server_id:
            return server
    return None


async def newest_first(
    reader: Reader, project_id: str | None, since_ms: int | None
) -> AsyncIterator[Server]:
    async for deletion in _kept(reader, since_ms):
        if project_id in (None, deletion.project_id):
            yield _server_of(deletion)


def _server_of(deletion: Deletion) -> Server:
    return decode_record(Server, deletion.server)


async def _kept(reader: Reader, since_ms: int | None) -> AsyncIterator[Deletion]:
    cursor = None
    while True:
        deletions, cursor = reader.query(Deletion).order_by("-number").page(ROWS_PER_TURN, cursor)
        for deletion in deletions:
            if since_ms is not None and deletion.at_ms < since_ms:
                return
            yield deletion
        if cursor is None:
            return
        await asyncio.sleep(0)
