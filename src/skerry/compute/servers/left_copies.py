"""The disk that a server leaves on a fenced host. It is erased last.

Its tombstone only stops it, until the server has a guest elsewhere or is deleted. If it never gets
one, and the host comes back into service, the server returns to that disk. Even then a host is not
told to erase it until its fence is lifted, as its agent starts at boot, before anyone can copy it.
"""

from skerry.compute import claims
from skerry.compute.attachments.pins import books as pins
from skerry.compute.server_groups import groups
from skerry.compute.servers.lifecycle import DELETING
from skerry.mapper import Reader, Transaction, replace
from skerry.models.hosts import Claim, Guest, Host
from skerry.models.operations import SET_ASIDE, SET_ASIDE_UNRUN
from skerry.models.servers import Server

# Of those that a server was evacuated from, so that a restored site can fence them again.
HOSTS_KEPT = 4


def leave(tx: Transaction, server: Server, claim: Claim) -> Server:
    """Free a claim on a fenced host, and keep its guest. The newest copy must be left last."""
    if claim.guest is None or server.power == "absent":
        claims.release(tx, claim)
        return server
    claims.entomb(tx, claim, stopped(claim.guest))
    evacuated_from = ((claim.host, claim.guest.generation), *server.evacuated_from)[:HOSTS_KEPT]
    return replace(server, left_on=(claim.host, *server.left_on), evacuated_from=evacuated_from)


def stop(tx: Transaction, claim: Claim) -> None:
    """For one end of a move. It keeps its claim, as the server may yet stay on it."""
    assert claim.guest is not None
    claims.instruct(tx, claim, stopped(claim.guest))


def keep(tx: Transaction, tombstone: Claim, found: Guest) -> None:
    if found.is_on:
        claims.instruct(tx, tombstone, stopped(found))
    elif tombstone.guest != found:
        claims.withdraw(tx, tombstone, found)


def erase(tx: Transaction, server: Server) -> Server:
    for host in server.left_on:
        if (claim := tx.get(Claim, host, server.id)) and claim.guest and claim.is_left_copy:
            claims.instruct(tx, claim, claims.removal_of(tx, claim.guest))
    return replace(server, left_on=())


def as_told(reader: Reader, claim: Claim) -> Claim:
    """What its host is told of a claim. Lifting a fence has the host told everything again."""
    if not (claim.tombstone and claim.guest and claim.is_removal):
        return claim
    server = reader.get(Server, claim.server_id)
    was_never_used = claim.guest.operation.disk == "create"
    is_wanted = claim.evacuated_at or (server and server.task != DELETING and not was_never_used)
    host = reader.get(Host, claim.host)
    if is_wanted and host and host.fenced and not host.gives_up_disks:
        return replace(claim, guest=stopped(claim.guest))
    return claim


def to_return_to(reader: Reader, server: Server) -> Claim | None:
    """The newest copy that a server with no guest left, if its host can take the server back."""
    if not server.left_on or server.power != "absent":
        return None
    claim = reader.get(Claim, server.left_on[0], server.id)
    if claim is None or claim.guest is None or not claim.is_left_copy:
        return None
    host, shape = claims.host_named(reader, claim.host), claim.guest.shape
    host = pins.as_if_holding(reader, host, claim.guest.pins)
    is_open = host.up and not host.fenced and host.has_room_for(shape.at_least(server.flavor.shape))
    return claim if is_open and not groups.is_bound_elsewhere(reader, server, host.name) else None


def stopped(guest: Guest) -> Guest:
    stop = SET_ASIDE_UNRUN if guest.operation.has_never_run else SET_ASIDE
    return replace(guest, power="stopped", task=stop.code)
