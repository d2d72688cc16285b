"""Gives a stage to each move that a release up to 0.6.0 wrote last, as those store none."""

from skerry.compute import claims
from skerry.compute.steps import confirm, delete, move, revert
from skerry.compute.steps.stage import Stage, entering, move_of
from skerry.mapper import Reader, Transaction
from skerry.models.servers import Server

SERVERS_A_STEP = 500


def convert(tx: Transaction, after: str | None) -> str | None:
    """A page of the servers. Returns where the next one begins, if any is left."""
    servers, cursor = tx.query(Server).page(SERVERS_A_STEP, after)
    for server in servers:
        if server.move and not server.move.stage:
            tx.put(with_stage(tx, server))
    return cursor


def with_stage(reader: Reader, server: Server) -> Server:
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
            return revert.DISCARDING
        case "resize_reverting":
            return revert.RESUMING if stored.goes_back and len(held) == 2 else revert.STAYING
        case "resize_finish":
            return revert.RETURNING if goes_back else move.ARRIVING
    if stored.source == stored.target:
        return move.RESIZING
    return revert.TURNING if goes_back else move.LEAVING
