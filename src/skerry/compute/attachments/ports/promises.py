"""A free port is kept for one launch at another site, and moves only once that has been accepted.

So a refused launch moves nothing. A promise only spares two launches from both getting 202. Nothing
that must be safe rests on it, which is why it may lapse by the clock
(journal/design/moved-ports.md).
"""

import asyncio
from functools import partial

from skerry.mapper import Lagging, Reader, Transaction, replace
from skerry.models.ports import PortRow, Promise
from skerry.models.servers import Server
from skerry.runtime.errands import TIMEOUT_S

LASTS_MS = int(1000 * (TIMEOUT_S + 2))
LOOK_EVERY_S = 0.025


def holder_of(reader: Reader, port_id: str, now_ms: float) -> str | None:
    """The request for which it is kept."""
    promise = reader.get(Promise, port_id)
    is_kept = promise and (promise.server_id or abs(now_ms - promise.at_ms) < LASTS_MS)
    return promise.request_id if promise and is_kept else None


def as_shown(reader: Reader, row: PortRow) -> PortRow:
    """One that has come for a server is that server's, though it has yet to be attached."""
    promise = None if row.server_id else reader.get(Promise, row.id)
    if promise and reader.row(Server, promise.server_id):
        return replace(row, server_id=promise.server_id)
    return row


def require_none(tx: Transaction, port_id: str, but_for: str = "") -> None:
    """The transaction waits for the other launch's outcome."""
    if holder_of(tx, port_id, tx.now_ms) not in (None, but_for):
        message = f"Port {port_id} is kept for another launch. Nothing was done. Try again."
        raise Lagging(message, partial(asyncio.sleep, 2 * LOOK_EVERY_S))


def make(tx: Transaction, port_id: str, request_id: str, server_id: str = "") -> None:
    tx.put(Promise(id=port_id, request_id=request_id, at_ms=tx.now_ms, server_id=server_id))


def end(tx: Transaction, port_id: str, request_id: str | None = None) -> None:
    """With no request, whichever has it."""
    if (promise := tx.get(Promise, port_id)) and request_id in (None, promise.request_id):
        tx.delete(promise)
