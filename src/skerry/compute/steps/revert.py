"""Undoing a move. Between hosts it is a move back, with the ends and flavors swapped.

A revert that fails leaves both copies as they were, even if their hosts are fenced.
"""

from skerry.compute import claims
from skerry.compute.server_groups import groups
from skerry.compute.servers import left_copies, migrations
from skerry.compute.steps import confirm, found
from skerry.compute.steps.books import Books
from skerry.compute.steps.stage import (
    Answer,
    Stage,
    Table,
    in_error,
    instructed,
    move_of,
    starting,
    with_fault,
)
from skerry.mapper import Transaction, replace
from skerry.models import operations
from skerry.models.servers import Server, UnconfirmedResize

# The newer copy stops, and then the older one starts. If that fails, the newer one starts again.
TURNING = Stage("turning", "resize_migrating", operations.RESIZE, goes_back=True)
RETURNING = Stage("returning", "resize_finish", operations.RETURN, goes_back=True)
RESUMING = Stage("resuming_newer", "resize_reverting", operations.REVERT, goes_back=True)
# Its only copy, which is at the move's source, starts again with the flavor that it had there.
STAYING = Stage("staying", "resize_reverting", operations.REVERT)
# Up to 0.5.0, a revert began by removing the newer copy. Only stored data has this stage.
DISCARDING = Stage("discarding", "resize_reverting", operations.REVERT)


def start(tx: Transaction, books: Books, server: Server) -> Server:
    move = move_of(server)
    if move.has_died:
        server = replace(server, power="running")
    if move.source == move.target:
        books.require_means(tx, server, move.old_flavor)
        tx.delete(UnconfirmedResize(server_id=server.id))
        return restart_at_source(tx, starting(server, "revert"))
    confirm.require_up(tx, server, move.source)
    groups.check_may_end_move(tx, server, move.source, move.target)
    tx.delete(UnconfirmedResize(server_id=server.id))
    return instructed(tx, turned(tx, server), TURNING, move.target, "stopped")


def turned(tx: Transaction, server: Server) -> Server:
    migrations.note_ends(tx, server, move_of(server))
    return replace(starting(server, "revert"), move=move_of(server).reversed(), host_was_named=True)


def start_older(tx: Transaction, _: Books, server: Server, __: Answer) -> Server:
    """Its host has the disk, or it must fail."""
    move = move_of(server)
    return instructed(tx, server, RETURNING, move.target, flavor=move.new_flavor)


def restart_at_source(tx: Transaction, server: Server, stage: Stage = STAYING) -> Server:
    move = move_of(server)
    return instructed(tx, server, stage, move.source, flavor=move.old_flavor)


def _not_stopped(tx: Transaction, books: Books, server: Server, answer: Answer) -> Server:
    if _stop_if_fenced(tx, answer) or answer.power in ("absent", "stopped"):
        return start_older(tx, books, server, answer)
    return confirm.awaiting(tx, with_fault(tx, server, answer.error))


def _not_returned(tx: Transaction, _: Books, server: Server, answer: Answer) -> Server:
    power = None if _stop_if_fenced(tx, answer) else answer.power
    server = with_fault(tx, server, answer.error)
    if power == "running":
        # It may run on a disk that is gone. The other copy must not start beside it.
        left_copies.stop(tx, answer.claim)
        return confirm.found_with(confirm.awaiting(tx, server), "stopped")
    if power == "absent":
        claims.release(tx, answer.claim)
    return restart_at_source(tx, server, STAYING if power == "absent" else RESUMING)


def _stop_if_fenced(tx: Transaction, answer: Answer) -> bool:
    """Its host may come back at any time, and must then stop it whatever else happens."""
    if is_fenced := claims.is_declared_off(tx, claims.host_named(tx, answer.claim.host)):
        left_copies.stop(tx, answer.claim)
    return is_fenced


def _await(tx: Transaction, _: Books, server: Server, __: Answer) -> Server:
    return confirm.awaiting(tx, server)


def _stay(tx: Transaction, books: Books, server: Server, _: Answer) -> Server:
    return confirm.end_at_source(tx, books, server)


def _not_restarted(tx: Transaction, books: Books, server: Server, answer: Answer) -> Server:
    move = move_of(server)
    is_unchanged = move.source == move.target and not answer.has_taken_effect
    flavor = server.flavor if is_unchanged else move.old_flavor
    server = confirm.end_move(tx, books, replace(server, power=answer.power), move.source, flavor)
    return in_error(tx, server, answer.error)


def _drop(tx: Transaction, books: Books, server: Server, answer: Answer) -> Server:
    return found.drop_task(tx, books, replace(server, move=move_of(server).reversed()), answer)


NEXT: Table = {
    TURNING: {"done": start_older, "failed": _not_stopped, "forgotten": _drop},
    RETURNING: {
        "done": confirm.erase_source,
        "failed": _not_returned,
        "doubtful": confirm.doubt,
        "forgotten": _drop,
    },
    RESUMING: {"done": _await, "failed": confirm.keep_both, "forgotten": _drop},
    STAYING: {"done": _stay, "failed": _not_restarted},
    DISCARDING: {"removed": lambda tx, _, server, __: restart_at_source(tx, server)},
}
