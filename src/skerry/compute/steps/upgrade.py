"""The stage of a move that a release up to 0.6.0 wrote last, as those store none.

It is derived when the move is next needed, and not once for all, because a leader of 0.6.0 may
take turns with this one. Such a leader drops a stored stage, so none is ever stale.
"""

from skerry.compute import claims
from skerry.compute.steps import confirm, delete, move, revert
from skerry.compute.steps.books import Books
from skerry.compute.steps.stage import Answer, Stage, Table, entering, move_of
from skerry.mapper import Reader, Transaction
from skerry.models import operations
from skerry.models.servers import Server

# Up to 0.5.0, a revert began by removing the newer copy.
DISCARDING = Stage("discarding", "resize_reverting", operations.REVERT)


def with_stage(reader: Reader, server: Server) -> Server:
    if server.move is None or server.move.stage:
        return server
    return entering(server, _derived(reader, server))


def _derived(reader: Reader, server: Server) -> Stage:
    stored, held = move_of(server), claims.claims_of(reader, server)
    is_removing = any(claim.is_removal for claim in held)
    # The status tells it too, if a leader of 0.5.0 has dropped `goes_back`.
    goes_back = stored.goes_back or server.status == "REVERT_RESIZE"
    match server.task:
        case None:
            return confirm.UNCONFIRMED
        case "deleting":
            return delete.REMOVING
        case "resize_confirming":
            return confirm.ERASING if is_removing else confirm.CHECKING
        case "resize_reverting" if is_removing:
            return DISCARDING
        case "resize_reverting":
            return revert.RESUMING if stored.goes_back and len(held) == 2 else revert.STAYING
        case "resize_finish":
            return revert.RETURNING if goes_back else move.ARRIVING
    if stored.source == stored.target:
        return move.RESIZING
    return revert.TURNING if goes_back else move.LEAVING


def _restart(tx: Transaction, _: Books, server: Server, __: Answer) -> Server:
    return revert.restart_at_source(tx, server)


NEXT: Table = {DISCARDING: {"removed": _restart}}
