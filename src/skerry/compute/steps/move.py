"""Resizing and migrating. The guest stops before it starts elsewhere, so it never runs twice."""

from contextlib import suppress

from skerry.compute import claims
from skerry.compute.attachments.pins.wishes import wish_of
from skerry.compute.attachments.ports import ways_out
from skerry.compute.kept_room import places
from skerry.compute.launching import drivers
from skerry.compute.launching.placement import Need, suitable
from skerry.compute.servers.lifecycle import allowed_step
from skerry.compute.site.settings import require_heard
from skerry.compute.steps import confirm, revert
from skerry.compute.steps.books import Books
from skerry.compute.steps.stage import (
    Answer,
    Stage,
    Table,
    having_tried,
    hold_for,
    instructed,
    move_of,
    starting,
    with_fault,
)
from skerry.mapper import Transaction, replace
from skerry.models import operations
from skerry.models.directory import Image
from skerry.models.hosts import Host
from skerry.models.servers import Move, Server, ServerFlavor
from skerry.runtime.errors import Conflict, NoCapacity

# On one host a move has the first of these, and between hosts the other two.
RESIZING = Stage("resizing", "resize_migrating", operations.RESIZE)
LEAVING = Stage("leaving", "resize_migrating", operations.RESIZE)
ARRIVING = Stage("arriving", "resize_finish", operations.ARRIVE)


def start(
    tx: Transaction,
    books: Books,
    server: Server,
    flavor: ServerFlavor | None,
    named_host: str | None = None,
    confirms_itself: bool = False,
    heeds_group: bool = True,
) -> Server:
    """Resize, in place if there is room; or, with no flavor, migrate."""
    assert server.host is not None
    claim = claims.claim_on(tx, server.host, server.id)
    target = claims.host_named(tx, server.host)
    new = flavor or server.flavor
    either = claim.reserved.at_least(new.shape)
    if fills_place := flavor is not None and places.needs_room_of(tx, server):
        either = claim.reserved + new.shape  # What it has must go back to its reserve whole.
    stays = flavor and suitable(tx, new)(target) and (target.free + claim.reserved).covers(either)
    stays = stays and _can_change_in_place(target, server.flavor, new)
    if target.real_guests and new.disk_gb < server.flavor.disk_gb:
        raise Conflict(f"The disk of instance {server.id} cannot shrink. Nothing was done.")
    if not stays:
        require_may_leave(tx, target, server)
        need = need_of(server, target, new, named_host)
        need = need if heeds_group else need._replace(group=None)
        try:
            target = books.host_for(tx, server, need)
        except NoCapacity as refusal:
            if not fills_place:
                raise
            raise NoCapacity(
                f"{refusal.message} The project's reserve keeps this server's room for flavor "
                f"{server.flavor.name}, so the new flavor needs room of its own."
            ) from None
        ways_out.secure(tx, server, target.name, server.ports)
    move = Move(server.host, target.name, server.flavor, new, confirms_itself)
    moving = replace(starting(server, "resize"), move=move, host_was_named=named_host is not None)
    if growth := moving.charge - server.charge:
        books.quota.spend(tx, server.project_id, growth)
    if not stays:
        return _leave_for(tx, moving, target)
    claims.reserve(tx, claim, either)
    return instructed(tx, moving, RESIZING, target.name, flavor=new)


def require_may_migrate(
    tx: Transaction, books: Books, server: Server, verb: str = "migrate"
) -> None:
    allowed_step(server, verb)
    require_heard(tx, server)
    books.require_means(tx, server, server.flavor)
    source = claims.host_named(tx, server.host or "")
    if source.fenced or not source.up:
        raise Conflict(f"The host of instance {server.id} is down or fenced. Nothing was done.")
    require_may_leave(tx, source, server)


def require_may_leave(tx: Transaction, host: Host, server: Server) -> None:
    if obstacle := _why_it_cannot_leave(tx, host, server):
        raise Conflict(f"Instance {server.id} cannot leave its host: {obstacle}")


def _can_change_in_place(host: Host, old: ServerFlavor, new: ServerFlavor) -> bool:
    """A claim's pins never change, and only a root disk can be put back for a revert."""
    has_same_disks = (old.ephemeral_gb, old.swap_mb) == (new.ephemeral_gb, new.swap_mb)
    return wish_of(old) == wish_of(new) and (has_same_disks or not host.real_guests)


def _leave_for(tx: Transaction, server: Server, target: Host) -> Server:
    move = replace(move_of(server), target=target.name)
    hold_for(tx, target, server, move.new_flavor, None)
    return instructed(tx, replace(server, move=move), LEAVING, move.source, "stopped")


def _arrive(tx: Transaction, books: Books, server: Server, _: Answer) -> Server:
    """If its target has been drained or lost while it stopped, another saves it a second move."""
    move = move_of(server)
    is_lost = books.scheduler.standing.is_lost(move.target)
    if (is_lost or claims.host_named(tx, move.target).disabled) and not server.host_was_named:
        with suppress(NoCapacity):
            need = need_of(server, claims.host_named(tx, move.source), move.new_flavor)
            target = books.host_for(tx, server, need)
            claims.release(tx, claims.claim_on(tx, move.target, server.id))
            hold_for(tx, target, server, move.new_flavor, None)
            server = replace(server, move=(move := replace(move, target=target.name)))
    return instructed(tx, server, ARRIVING, move.target, flavor=move.new_flavor)


def _moved(tx: Transaction, books: Books, server: Server, answer: Answer) -> Server:
    if move_of(server).confirms_itself:
        return confirm.erase_source(tx, books, server, answer)
    return confirm.awaiting(tx, server)


def _not_resized(tx: Transaction, books: Books, server: Server, answer: Answer) -> Server:
    confirm.hold_only(tx, server, answer.claim.host, move_of(server).old_flavor)
    server = having_tried(server, answer)
    moving = None if answer.power == "absent" else _elsewhere(tx, books, server)
    return moving or _give_up(tx, books, server, answer)


def not_left(tx: Transaction, books: Books, server: Server, answer: Answer) -> Server:
    claims.release(tx, claims.claim_on(tx, move_of(server).target, server.id))
    return _give_up(tx, books, server, answer)


def not_arrived(tx: Transaction, books: Books, server: Server, answer: Answer) -> Server:
    if answer.power == "absent":
        claims.release(tx, answer.claim)
        server = having_tried(server, answer)
        moving = _elsewhere(tx, books, server)
        return moving or revert.restart_at_source(tx, with_fault(tx, server, answer.error))
    new_flavor = move_of(server).new_flavor
    server = with_fault(tx, revert.turned(tx, server), answer.error)
    if answer.power == "stopped":
        return revert.start_older(tx, books, server, answer)
    return instructed(tx, server, revert.TURNING, answer.claim.host, "stopped", new_flavor)


def _elsewhere(tx: Transaction, books: Books, server: Server) -> Server | None:
    move = move_of(server)
    source = claims.host_named(tx, move.source)
    if _why_it_cannot_leave(tx, source, server):
        return None
    host = books.next_host(tx, server, need_of(server, source, move.new_flavor, None))
    return _leave_for(tx, server, host) if host else None


def _give_up(tx: Transaction, books: Books, server: Server, answer: Answer) -> Server:
    server = replace(with_fault(tx, server, answer.error), power=answer.power)
    return confirm.end_at_source(tx, books, server)


def need_of(
    server: Server, source: Host, flavor: ServerFlavor, named_host: str | None = None
) -> Need:
    runs_on = drivers.for_move(server, source)
    return Need(flavor, server.group, named_host, server.id, server.failed_hosts, runs_on)


def _why_it_cannot_leave(tx: Transaction, host: Host, server: Server) -> str | None:
    if host.real_guests and not (host.hypervisor and host.hypervisor.address):
        return "its agent cannot send disks, so a move would lose the disk. Nothing was done."
    if not host.real_guests and (image := tx.get(Image, server.image_id)) and image.location:
        return "the fake driver never ran its image. Nothing was done. Evacuate it instead."
    return None


NEXT: Table = {
    RESIZING: {"done": _moved, "failed": _not_resized},
    LEAVING: {"done": _arrive, "failed": not_left},
    ARRIVING: {"done": _moved, "failed": not_arrived, "doubtful": confirm.doubt},
}
