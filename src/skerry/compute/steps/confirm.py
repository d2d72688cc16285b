"""The end of a move: it awaits confirmation, and then gives up the copy that it left.

A confirmation begins by asking the new host whether it still has its copy.
"""

from skerry.compute import claims
from skerry.compute.server_groups import groups
from skerry.compute.steps.books import Books
from skerry.compute.steps.stage import (
    Answer,
    Stage,
    Table,
    entering,
    guest_of,
    in_error,
    instructed,
    move_of,
    settled,
    starting,
    with_fault,
)
from skerry.mapper import Transaction, replace
from skerry.models import operations
from skerry.models.hosts import Claim
from skerry.models.servers import Power, Server, ServerFlavor, Shape, UnconfirmedResize
from skerry.runtime.errors import Conflict

UNCONFIRMED = Stage("unconfirmed", None, operations.NOTHING)
CHECKING = Stage("checking", "resize_confirming", operations.CONFIRM)
ERASING = Stage("erasing", "resize_confirming", operations.CONFIRM)

_STOPPED_AFTER_MOVE = (
    "Its guest may have run on its new host, which then failed to keep it running. Both copies of "
    "its disk are kept. Confirm the move or revert it."
)
_LOST_AFTER_MOVE = (
    "Its new host no longer has its guest. Its former host has its disk as it was before the move, "
    "which a hard reboot starts."
)


def start(tx: Transaction, books: Books, server: Server) -> Server:
    move = move_of(server)
    if move.source != move.target:
        require_up(tx, server, move.target)
        groups.check_may_end_move(tx, server, move.target, move.source)
    tx.delete(UnconfirmedResize(server_id=server.id))
    if move.source == move.target:
        return end_move(tx, books, server, move.target, move.new_flavor)
    server = replace(starting(server, "confirm"), move=replace(move, confirms_itself=True))
    target = claims.claim_on(tx, move.target, server.id)
    assert target.guest is not None
    if (target.guest.generation, target.guest.task) != (server.generation, operations.ARRIVE.code):
        return instructed(tx, server, CHECKING, move.target, target.guest.power)
    # An agent answers an instruction that it has carried out, and only looks at the disk.
    claims.instruct(tx, target, guest_of(server, operations.ARRIVE, target.guest.power))
    return entering(server, CHECKING)


def require_up(tx: Transaction, server: Server, keeper: str) -> None:
    """Or the step would hold up the server until that host came back."""
    if not claims.host_named(tx, keeper).up:
        raise Conflict(
            f"The host whose copy of instance {server.id} would be kept is down. Nothing was done."
        )


def awaiting(tx: Transaction, server: Server) -> Server:
    """On the move's new host, with both copies kept."""
    move = move_of(server).reversed() if move_of(server).goes_back else move_of(server)
    tx.put(UnconfirmedResize(server_id=server.id))
    server = replace(server, host=move.target, flavor=move.new_flavor, status="VERIFY_RESIZE")
    return entering(replace(server, move=replace(move, confirms_itself=False)), UNCONFIRMED)


def found_with(server: Server, power: Power) -> Server:
    """For one that awaits confirmation. If its guest was to run, a revert still runs it."""
    move = move_of(server)
    has_died = move.has_died or (power == "stopped" != server.power)
    return replace(server, power=power, move=replace(move, has_died=has_died))


def erase_source(tx: Transaction, _: Books, server: Server, answer: Answer) -> Server:
    move, kept = move_of(server), answer.claim.guest
    assert kept is not None
    server = replace(server, power=kept.power)
    if not move.goes_back:
        server = replace(server, host=move.target, flavor=move.new_flavor)
    return instructed(tx, server, ERASING, move.source, "absent")


def keep_both(tx: Transaction, books: Books, server: Server, answer: Answer) -> Server:
    """The host whose copy was to be kept has failed, so the other copy stays."""
    if answer.power == "absent":
        return lose_copy(tx, books, server, answer.claim)
    return found_with(awaiting(tx, with_fault(tx, server, answer.error)), answer.power)


def doubt(tx: Transaction, _: Books, server: Server, answer: Answer) -> Server:
    """The server stays on the host that answered, whichever way it was moving."""
    assert answer.claim.guest is not None
    claims.withdraw(tx, answer.claim, replace(answer.claim.guest, power=answer.power))
    server = with_fault(tx, entering(server, UNCONFIRMED), answer.error or _STOPPED_AFTER_MOVE)
    return found_with(awaiting(tx, server), answer.power)


def lose_copy(tx: Transaction, books: Books, server: Server, lost: Claim) -> Server:
    """End a move between hosts with no instruction, as that end has no guest."""
    (kept,) = (claim for claim in claims.claims_of(tx, server) if claim.host != lost.host)
    assert kept.guest is not None
    tx.delete(UnconfirmedResize(server_id=server.id))
    claims.release(tx, lost)
    was_live = lost.host == server.host and not claims.is_unheard(tx, lost.host)
    # The claim stays as it is, since a guest that has yet to be seen may need it all.
    server = replace(server, power=kept.guest.power)
    server = settled(tx, books, server, kept.host, move_of(server).flavor_on(kept.host))
    return in_error(tx, server, _LOST_AFTER_MOVE) if was_live else server


def end_move(
    tx: Transaction, books: Books, server: Server, host: str, flavor: ServerFlavor
) -> Server:
    hold_only(tx, server, host, flavor)
    return settled(tx, books, server, host, flavor)


def end_at_source(tx: Transaction, books: Books, server: Server) -> Server:
    return end_move(tx, books, server, move_of(server).source, move_of(server).old_flavor)


def hold_only(tx: Transaction, server: Server, host: str, flavor: ServerFlavor) -> None:
    """What the guest may occupy there, if it should have that flavor."""
    shape = flavor.shape.at_least(server.found_shape or Shape())
    claims.reserve(tx, claims.claim_on(tx, host, server.id), shape)


def _end(tx: Transaction, books: Books, server: Server, _: Answer) -> Server:
    return end_move(tx, books, server, move_of(server).target, move_of(server).new_flavor)


NEXT: Table = {
    UNCONFIRMED: {},
    CHECKING: {"done": erase_source, "failed": keep_both, "doubtful": doubt},
    ERASING: {"removed": _end},
}
