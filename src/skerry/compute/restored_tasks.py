"""A task that a backup caught, as each of its hosts is first heard after the restore.

The server may have been deleted since, or the task may have failed, and its quota may have been
spent at another site. So the task goes on only if it needs no more quota than a guest that is found
already uses. Otherwise it ends here, and a new one must pass `Progress.require_quota`.
"""

from skerry.compute import claims
from skerry.compute.lifecycle import ARRIVING, STEPS, kept_power
from skerry.compute.progress import Progress, guest_of, is_awaited
from skerry.mapper import Transaction, replace
from skerry.models.hosts import Claim, Guest
from skerry.models.servers import Move, Server, ServerFlavor

NOT_GROWN = "Its site was restored from a backup before its guest had grown. Ask for that again."


def hold_back(
    tx: Transaction, progress: Progress, server: Server, claim: Claim, guest: Guest | None
) -> Server:
    """Leaves a server that has no guest and no move for the caller to put in ERROR."""
    move = server.move
    if move and (kept := _where_move_ended(tx, server, move, claim, guest)):
        return progress.save(tx, _end_on(tx, progress, server, move, kept))
    if move and claim.host != move.source and server.task in (STEPS["resize"].task, ARRIVING):
        if guest is None and server.charge != move.old_flavor.size:
            arriving = replace(server, task=ARRIVING)
            return progress.save(tx, progress.failed(tx, arriving, claim, "absent", NOT_GROWN))
        if guest and claim.guest is None:
            # It can have arrived only after it stopped at the source.
            source = claims.claim_on(tx, move.source, server.id)
            return progress.save(tx, progress.succeeded(tx, server, source))
    wanted = claim.guest if is_awaited(server, claim) and not claim.is_removal else None
    if guest and wanted and _would_grow(guest, wanted):
        claim = _withdraw(tx, claim, guest)
        return progress.save(tx, progress.failed(tx, server, claim, guest.power, NOT_GROWN))
    return server


def _would_grow(guest: Guest, wanted: Guest) -> bool:
    return guest.generation <= wanted.generation and not guest.size.covers(wanted.size)


def _where_move_ended(
    tx: Transaction, server: Server, move: Move, claim: Claim, guest: Guest | None
) -> Claim | None:
    """The claim to keep, if this host lacks the guest that the move counts on."""
    if guest:
        is_later = guest.generation > server.generation and move.source != move.target
        was_resized = is_later and guest.shape != _flavor_on(claim.host, move).shape
        return claim if was_resized else None
    needed_on = move.target if server.task == STEPS["confirm"].task else move.source
    if claim.host != needed_on or server.task is None:
        return None
    for other in _others(tx, server, claim):
        if claims.is_unheard(tx, other.host) or (other.guest and not other.is_removal):
            return other
    return claim


def _end_on(tx: Transaction, progress: Progress, server: Server, move: Move, kept: Claim) -> Server:
    flavor, others = _flavor_on(kept.host, move), _others(tx, server, kept)
    kept = _withdraw(tx, kept, guest_of(server, kept_power(server), flavor))
    server = progress.keep_only(tx, server, kept, flavor)
    for other in others:
        if other.guest and not claims.is_unheard(tx, other.host):
            # That host has shown its copy, whose room and quota stay taken until it is removed.
            copy = replace(other.guest, shape=other.reserved, address=None)
            progress.hold_unknown(tx, other.host, copy)
    return server


def _flavor_on(host: str, move: Move) -> ServerFlavor:
    return move.old_flavor if host == move.source else move.new_flavor


def _others(tx: Transaction, server: Server, claim: Claim) -> list[Claim]:
    return [other for other in claims.claims_of(tx, server) if other.host != claim.host]


def _withdraw(tx: Transaction, claim: Claim, guest: Guest) -> Claim:
    """Replace the claim's instruction with a guest that is no news to the agent."""
    return tx.put(replace(claim, guest=guest, instructed_at=0))
