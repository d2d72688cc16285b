"""Carrying steps on: a report or a fence is an event, and the stage's table says what follows."""

from skerry.compute import claims
from skerry.compute.agents.protocol import Report
from skerry.compute.attachments import volumes
from skerry.compute.kept_room import places
from skerry.compute.servers import left_copies
from skerry.compute.servers.lifecycle import AWAITING_IMAGE
from skerry.compute.site import silence
from skerry.compute.steps import (
    boot,
    confirm,
    delete,
    found,
    live,
    move,
    power,
    rebuild,
    revert,
    snapshot,
    together,
)
from skerry.compute.steps.books import Books
from skerry.compute.steps.stage import Answer, Event, Follow, Stage, in_error, is_awaited
from skerry.compute.usage.meter import metered
from skerry.mapper import Transaction, replace
from skerry.models import operations
from skerry.models.hosts import Claim, Host
from skerry.models.servers import Server

_KINDS = (boot, power, rebuild, move, live, together, confirm, revert, snapshot, delete)
_UNLESS_LISTED: dict[Event, Follow] = {"forgotten": found.drop_task}
STAGES = {stage.name: stage for kind in _KINDS for stage in kind.NEXT}
NEXT: dict[tuple[str, Event], Follow] = {
    (stage.name, event): follow
    for kind in _KINDS
    for stage, row in kind.NEXT.items()
    for event, follow in (_UNLESS_LISTED | row).items()
}
assert len(STAGES) == sum(len(kind.NEXT) for kind in _KINDS), "two stages have one name"

_FENCED = "Its host was fenced."


def save(tx: Transaction, books: Books, server: Server) -> Server:
    """Write the server, once every instruction to a fenced host has been answered for it."""
    while server.task is not None and (claim := _stuck_on_fence(tx, server)):
        server = _answer_for_fenced(tx, books, server, claim)
    server = metered(tx, server)
    places.follow(tx, server)
    if server.status == "DELETED":
        return delete.erase_records(tx, books, server)
    if server.volumes:
        volumes.follow(tx, server)
    return tx.put(silence.marked(tx, server).stamped(tx.now_ms))


def take_report(tx: Transaction, books: Books, report: Report) -> None:
    claim = tx.get(Claim, report.host, report.server_id)
    if claim is None or claim.guest is None or claim.guest.generation != report.generation:
        return
    is_removal = claim.is_removal
    if is_removal and (report.error or report.power != "absent"):
        return
    if claim.tombstone:
        if report.power == "absent":
            claims.clear_tombstone(tx, claim)
    elif claim.unknown:
        if report.power == "absent":
            books.strays.release(tx, claim)
    elif (server := tx.get(Server, claim.server_id)) and is_awaited(server, claim):
        wanted = claim.guest
        server = rebuild.as_reported(tx, server, wanted, report)
        image_id = report.other_image_id or wanted.image_id
        if image_id != server.image_id and report.power != "absent":
            server = replace(server, image_id=image_id, image_minimum=None)
        if image_id != wanted.image_id:
            claim = tx.put(replace(claim, guest=replace(wanted, image_id=image_id)))
        event: Event = "done" if report.error is None else "failed"
        if is_removal:
            event = "removed"
        elif wanted.task == operations.ARRIVE.code and (
            report.has_taken_effect if report.error else report.power != wanted.power
        ):
            event = "doubtful"
        answer = Answer(claim, report.power, report.error or "", report.has_taken_effect)
        if report.error is not None:
            answer = replace(answer, blame="guest" if report.is_guests_fault else "host")
        if (
            event in ("done", "failed")
            and wanted.operation.brings_guest
            and answer.blame != "guest"
        ):
            books.scheduler.standing.note_boot(tx, claims.host_named(tx, claim.host), report.error)
        take(tx, books, server, event, answer)
        if server.group is not None:
            carry_on_group(tx, books, server)


def carry_on_group(tx: Transaction, books: Books, member: Server) -> None:
    """After an event, for which others of its group may wait. `member` is as it was before."""
    if member.group is not None and boot.is_being_built(member):
        resume_boots(tx, books, member.group.id)
    elif member.group is not None and member.move is not None:
        resume_group_move(tx, books, member.group.id)


def resume_group_move(tx: Transaction, books: Books, group_id: str) -> None:
    """One batch. The next report, or else the leader's upkeep, sees to any that are left."""
    for server in together.carried_on(tx, books, group_id):
        save(tx, books, server)


def take(tx: Transaction, books: Books, server: Server, event: Event, answer: Answer) -> Server:
    return save(tx, books, advance(tx, books, server, event, answer))


def advance(tx: Transaction, books: Books, server: Server, event: Event, answer: Answer) -> Server:
    server, stage = staged(server, answer.claim)
    if event == "removed":
        claims.release(tx, answer.claim)
    elif event == "done":
        # Its guest has obeyed, so it has the size that it was told, and is the copy to keep.
        if server.found_size or server.found_shape:
            charge, server = server.charge, replace(server, found_size=None, found_shape=None)
            books.quota.release(tx, server.project_id, charge - server.charge)
        if server.left_on:
            server = left_copies.erase(tx, server)
    return NEXT[stage.name, event](tx, books, server, answer)


def resume_boots(tx: Transaction, books: Books, group_id: str) -> None:
    """One batch of the members that wait. The leader's upkeep sees to any that are left."""
    for server in boot.resumed(tx, books, group_id):
        save(tx, books, server)


def staged(server: Server, awaited: Claim) -> tuple[Server, Stage]:
    """A busy server with its stage stored, and that stage."""
    if server.move is None and server.task == AWAITING_IMAGE and awaited.guest is not None:
        server = replace(server, task=awaited.guest.task)
    return server, STAGES[server.move.stage if server.move else server.task or ""]


def _answer_for_fenced(tx: Transaction, books: Books, server: Server, claim: Claim) -> Server:
    server, stage = staged(server, claim)
    is_older = claim.instructed_at < tx.restored_at and not live.outlasts_restores(tx, server)
    if is_older and stage is not delete.REMOVING:
        server = advance(tx, books, server, "forgotten", Answer(claim, server.power))
        return server if server.move else in_error(tx, server, _FENCED)
    if claim.is_removal:
        return advance(tx, books, server, "removed", Answer(claim, "absent"))
    if (moving := server.move) and moving.source == moving.target:
        # Its guest may have either size, until its host says which.
        server = replace(server, found_size=server.charge, found_shape=claim.reserved)
    answer = Answer(claim, "absent" if stage.operation.brings_guest else server.power, _FENCED)
    return advance(tx, books, server, "failed", answer)


def _stuck_on_fence(tx: Transaction, server: Server) -> Claim | None:
    for name in claims.hosts_of(server):
        if (host := tx.get(Host, name)) and claims.is_declared_off(tx, host):
            for claim in claims.claims_of(tx, server):
                if claim.host == name and is_awaited(server, claim):
                    return claim
    return None
