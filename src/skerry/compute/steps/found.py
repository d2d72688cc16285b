"""Making a server's record match a guest that is found, whatever step the record was in."""

from skerry.compute import claims
from skerry.compute.steps import confirm
from skerry.compute.steps.books import Books
from skerry.compute.steps.power import erase_password
from skerry.compute.steps.stage import Answer, at_rest, guest_of, kept_power, settled
from skerry.mapper import Transaction, replace
from skerry.models import operations
from skerry.models.hosts import Claim, Guest, Stranded
from skerry.models.servers import Server, UnconfirmedResize


def follow(tx: Transaction, books: Books, server: Server, host: str, guest: Guest) -> Server:
    """Put the server at rest on that guest, and set its other copies aside."""
    flavor, move = server.flavor, server.move
    if move:
        flavors = (move.flavor_on(host), move.new_flavor, move.old_flavor)
        flavor = next((f for f in flavors if f.shape == guest.shape), flavors[0])
        tx.delete(UnconfirmedResize(server_id=server.id))
    for other in claims.claims_of(tx, server):
        if other.host != host:
            claims.drop(tx, other)
            is_seen = not claims.is_unheard(tx, other.host)
            if other.guest and not (is_seen and server.power == "absent"):
                power = "stopped" if other.is_removal else other.guest.power
                copy = replace(other.guest, shape=other.reserved, power=power)
                books.strays.set_aside(tx, other.host, copy, is_seen)
    if own := tx.get(Claim, host, server.id):
        books.strays.forget(tx, own)
    reserved = flavor.shape.at_least(guest.shape)
    found = Claim(
        host=host, server_id=server.id, reserved=reserved, guest=guest, group_id=server.group_id
    )
    claims.hold_found(tx, replace(found, pins=guest.pins))
    if server.host is None:
        tx.delete(Stranded(server_id=server.id))
    if server.has_setup and guest.generation >= server.generation:
        erase_password(tx, server)
    # A boot that a restore has forgotten was far nearer to the launch than to today.
    booted_at = server.created_at if claims.is_unheard(tx, host) else tx.now_ms
    server = replace(
        server,
        power=guest.power,
        generation=max(server.generation, guest.generation),
        launched_at=server.launched_at or booted_at,
        fault=None,
    )
    return settled(tx, books, server, host, flavor)


def note(tx: Transaction, books: Books, server: Server, guest: Guest) -> Server:
    """Hold room and quota for the server's own guest, whatever size its flavor has."""
    assert server.host is not None
    flavor = server.flavor
    is_real = claims.host_named(tx, server.host).real_guests
    if is_real and guest.shape.disk_gb > flavor.shape.disk_gb:
        # A real disk cannot shrink, so every later instruction must carry its size.
        flavor = replace(flavor, disk_gb=flavor.disk_gb + (guest.shape - flavor.shape).disk_gb)
    claims.cover(tx, claims.claim_on(tx, server.host, server.id), guest.shape, flavor.shape)
    shape = None if guest.shape == flavor.shape else guest.shape
    size = None if flavor.size.covers(guest.size) else guest.size.at_least(flavor.size)
    found = replace(server, flavor=flavor, found_shape=shape, found_size=size)
    if excess := found.charge.beyond(server.charge):
        books.quota.charge(tx, server.project_id, excess)
    books.quota.release(tx, server.project_id, server.charge.beyond(found.charge))
    return found


def drop_task(tx: Transaction, books: Books, server: Server, _: Answer) -> Server:
    """Give no further instruction for it. A move keeps both ends, until one is found empty."""
    move, held, server = server.move, claims.claims_of(tx, server), at_rest(server)
    for claim in held:
        is_left = move is not None and len(held) == 2 and claim.host == move.source
        power = "stopped" if is_left else kept_power(server)
        flavor = move.flavor_on(claim.host) if move else None
        guest = guest_of(server, operations.NOTHING, power, flavor)
        generation = claim.guest.generation if claim.guest else 0
        claims.withdraw(tx, claim, replace(guest, generation=generation))
    if move is None:
        return server
    if move.source != move.target and len(held) == 1:
        return confirm.end_at_source(tx, books, server)
    return confirm.awaiting(tx, server)


def lose_guest(tx: Transaction, books: Books, server: Server) -> Server:
    """End a resize on one host, whose guest is gone."""
    tx.delete(UnconfirmedResize(server_id=server.id))
    return confirm.end_at_source(tx, books, replace(server, power="absent"))
