"""Deleting: it interrupts any step, and ends when every copy of the guest is gone."""

from skerry.compute import attachments, claims
from skerry.compute.servers import history, image_properties, left_copies
from skerry.compute.sets import members
from skerry.compute.steps.books import Books
from skerry.compute.steps.stage import Answer, Table, entering, guest_of, only_stage
from skerry.listing import deletions
from skerry.mapper import Transaction, replace
from skerry.models import operations
from skerry.models.hosts import HalfDeleted, Stranded
from skerry.models.servers import BeforeRebuild, GuestSetup, Server, UnconfirmedResize

REMOVING = only_stage("delete", operations.REMOVE)


def start(tx: Transaction, server: Server) -> Server:
    if server.task == REMOVING.task:
        return server
    if server.status == "VERIFY_RESIZE":
        tx.delete(UnconfirmedResize(server_id=server.id))
    if server.left_on:
        server = left_copies.erase(tx, server)
    generation, is_waiting = claims.next_generation(tx, server.generation), False
    server = replace(entering(server, REMOVING), generation=generation)
    for claim in claims.claims_of(tx, server):
        if claim.guest is None:
            claims.release(tx, claim)
        else:
            claims.instruct(tx, claim, guest_of(server, REMOVING.operation, "absent"))
            is_waiting = True
    if is_waiting:
        return server
    tx.delete(Stranded(server_id=server.id))
    return replace(server, status="DELETED", task=None)


def erase_records(tx: Transaction, books: Books, server: Server) -> Server:
    server = replace(server.stamped(tx.now_ms), revision=tx.revision)
    books.quota.release(tx, server.project_id, server.charge)
    attachments.release(tx, server)
    history.forget(tx, server)
    image_properties.forget(tx, server)
    members.forget(tx, server)
    if before := tx.get(BeforeRebuild, server.id):
        tx.delete(before)
    if server.move:
        tx.delete(HalfDeleted(server_id=server.id))
    if server.has_setup:
        tx.delete(GuestSetup(server_id=server.id))
    tx.delete(server)
    deletions.record(tx, server)
    return server


def _end(tx: Transaction, _: Books, server: Server, __: Answer) -> Server:
    is_waiting = server.move is not None and claims.claims_of(tx, server)
    return server if is_waiting else replace(server, status="DELETED", task=None)


NEXT: Table = {REMOVING: {"removed": _end}}
