"""Migrating a guest while it runs (journal/design/live-migration.md).

It arrives paused. Its source then says that it has not run since, and will not unless it is told
to. Only after that is the target told to run it, and from then on the target's copy is the newer.
"""

from skerry.compute import claims
from skerry.compute.attachments.ports import ways_out
from skerry.compute.launching.placement import Need
from skerry.compute.servers import left_copies
from skerry.compute.steps import confirm, move
from skerry.compute.steps.books import Books
from skerry.compute.steps.stage import (
    OLD_AGENT,
    Answer,
    Stage,
    Table,
    having_tried,
    hold_for,
    instructed,
    is_known_at,
    move_of,
    starting,
    with_fault,
)
from skerry.mapper import Reader, Transaction, replace
from skerry.models import operations
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.hosts import Host
from skerry.models.servers import Move, Server
from skerry.models.usage import has_lost_nothing_since
from skerry.runtime.errors import Conflict, Unavailable

TASK = "migrating"
RECEIVING = Stage("live_receiving", TASK, operations.RECEIVE)
DEPARTING = Stage("live_departing", TASK, operations.DEPART)
TAKING_OVER = Stage("live_taking_over", TASK, operations.TAKE_OVER)
ERASING = Stage("live_erasing", TASK, operations.REMOVE)
# It runs on at its source, and then any copy at the target goes.
STAYING = Stage("live_staying", TASK, operations.STAY)
DISCARDING = Stage("live_discarding", TASK, operations.REMOVE)

_OUT_OF_DATE = "The copy on its new host may lack the guest's last writes."


def start(tx: Transaction, books: Books, server: Server, named_host: str | None = None) -> Server:
    """A refusal writes nothing."""
    source = claims.host_named(tx, server.host or "")
    move.require_may_leave(tx, source, server)
    if claims.claim_on(tx, source.name, server.id).pins:
        raise Conflict(
            f"Instance {server.id} has dedicated CPUs, huge pages or devices, so it cannot move "
            "while it runs. Nothing was done. Migrate it cold."
        )
    if not (fleet_uses(tx, V0_9) and is_known_at(tx, source.name, operations.DEPART)):
        raise Unavailable(f"{OLD_AGENT} Nothing was done. Try again once the fleet is upgraded.")
    target = books.host_for(tx, server, _need(tx, server, source, named_host))
    ways_out.secure(tx, server, target.name, server.ports)
    moving = Move(source.name, target.name, server.flavor, server.flavor, confirms_itself=True)
    server = replace(starting(server, "live_migrate"), move=moving, host_was_named=bool(named_host))
    return _send_to(tx, server, target)


def outlasts_restores(reader: Reader, server: Server) -> bool:
    """If the site has lost none of its orders. To drop the move might leave its guest paused."""
    if server.task != TASK:
        return False
    if not all(claims.is_unheard(reader, host) for host in claims.hosts_of(server)):
        return True  # It has gone on at that end, whose claim now holds an order and not its guest.
    latest = max(claim.instructed_at for claim in claims.claims_of(reader, server))
    return has_lost_nothing_since(reader, latest)


def _need(reader: Reader, server: Server, source: Host, named_host: str | None = None) -> Need:
    need = move.need_of(server, source, server.flavor, named_host)
    old = tuple(host.name for host in reader.query(Host) if host.format < V0_9)
    if named_host in old:
        raise Conflict(f"{named_host} runs an older release, which cannot take a running guest.")
    return need._replace(avoid=need.avoid + old)


def _send_to(tx: Transaction, server: Server, target: Host) -> Server:
    hold_for(tx, target, server, server.flavor, None)
    server = replace(server, move=replace(move_of(server), target=target.name))
    return instructed(tx, server, RECEIVING, target.name, "paused")


def _not_received(tx: Transaction, books: Books, server: Server, answer: Answer) -> Server:
    if answer.power == "absent":
        claims.release(tx, answer.claim)
        server, source = having_tried(server, answer), claims.host_named(tx, move_of(server).source)
        if source.up and (host := books.next_host(tx, server, _need(tx, server, source))):
            return _send_to(tx, server, host)
    return _stay(tx, server, answer)


def _depart(tx: Transaction, _: Books, server: Server, __: Answer) -> Server:
    return instructed(tx, server, DEPARTING, move_of(server).source, "paused")


def _not_departed(tx: Transaction, _: Books, server: Server, answer: Answer) -> Server:
    """If the source is fenced or has lost its guest, the target has all that may be left of it."""
    if answer.blame != "nobody" and answer.power != "absent":
        return _stay(tx, server, answer)
    left_copies.stop(tx, answer.claim)
    # The source may have run on, so the target's memory must never run, least of all on a volume.
    target = claims.claim_on(tx, move_of(server).target, server.id)
    assert target.guest is not None
    left_copies.stop(tx, replace(target, guest=replace(target.guest, task=operations.RECEIVE.code)))
    server = with_fault(tx, server, f"{answer.error} {_OUT_OF_DATE}")
    return confirm.found_with(confirm.awaiting(tx, server), "stopped")


def _take_over(tx: Transaction, _: Books, server: Server, __: Answer) -> Server:
    target = move_of(server).target
    return instructed(tx, replace(server, host=target), TAKING_OVER, target, "running")


def _not_taken_over(tx: Transaction, books: Books, server: Server, answer: Answer) -> Server:
    """A target records the instruction before its guest runs, so it knows if that never has."""
    if answer.blame != "nobody" and not answer.has_taken_effect and answer.power != "absent":
        return _stay(tx, replace(server, host=move_of(server).source), answer)
    left_copies.stop(tx, claims.claim_on(tx, move_of(server).source, server.id))
    return confirm.keep_both(tx, books, server, answer)


def _erase_source(tx: Transaction, _: Books, server: Server, __: Answer) -> Server:
    return instructed(tx, server, ERASING, move_of(server).source, "absent")


def _moved(tx: Transaction, books: Books, server: Server, _: Answer) -> Server:
    return confirm.end_move(tx, books, server, move_of(server).target, server.flavor)


def _stay(tx: Transaction, server: Server, answer: Answer) -> Server:
    server = with_fault(tx, server, answer.error)
    return instructed(tx, server, STAYING, move_of(server).source, "running")


def _discard(tx: Transaction, books: Books, server: Server, answer: Answer) -> Server:
    server = replace(server, power=answer.power)
    if len(claims.claims_of(tx, server)) == 1:
        return _stayed(tx, books, server, answer)
    return instructed(tx, server, DISCARDING, move_of(server).target, "absent")


def _not_stayed(tx: Transaction, books: Books, server: Server, answer: Answer) -> Server:
    is_lost = answer.blame == "nobody" or answer.power == "absent"
    if is_lost and len(claims.claims_of(tx, server)) == 2:
        return _not_departed(tx, books, server, answer)
    return _discard(tx, books, server, answer)


def _stayed(tx: Transaction, books: Books, server: Server, _: Answer) -> Server:
    return confirm.end_at_source(tx, books, server)


NEXT: Table = {
    RECEIVING: {"done": _depart, "failed": _not_received},
    DEPARTING: {"done": _take_over, "failed": _not_departed},
    TAKING_OVER: {"done": _erase_source, "failed": _not_taken_over},
    ERASING: {"removed": _moved},
    STAYING: {"done": _discard, "failed": _not_stayed},
    DISCARDING: {"removed": _stayed},
}
