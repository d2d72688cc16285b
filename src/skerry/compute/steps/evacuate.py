"""Giving a host again to a server that is stranded, or whose host is fenced.

It goes back to a disk of its own if one is within reach, and is otherwise built again.
"""

from contextlib import suppress

from skerry.compute import claims
from skerry.compute.attachments import volumes
from skerry.compute.server_groups import groups
from skerry.compute.server_groups.restored_members import require_group_here
from skerry.compute.servers import left_copies
from skerry.compute.servers.lifecycle import allowed_step
from skerry.compute.site.settings import require_heard
from skerry.compute.steps import boot, confirm, found, power, rebuild, revert
from skerry.compute.steps.books import Books
from skerry.compute.steps.stage import settled, starting
from skerry.mapper import Transaction, replace
from skerry.models.hosts import Claim, Host, Stranded
from skerry.models.servers import Server, UnconfirmedResize
from skerry.runtime.errors import Conflict, NoCapacity


def start(
    tx: Transaction, books: Books, server: Server, named_host: str | None, starts: bool = False
) -> Server:
    """A refusal writes nothing."""
    move = server.move
    for holder in (claims.host_named(tx, name) for name in claims.hosts_of(server)):
        if holder.fenced and not claims.is_declared_off(tx, holder):
            raise Conflict(
                f"Instance {server.id} still has its disk on {holder.name}, whose fence is older "
                "than its site's restore. Nothing was done. Lift that fence, or give it again."
            )
    if move and not claims.host_named(tx, move.source).fenced:
        check_named_host(server, named_host, move.source)
        return revert.start(tx, books, server)
    volumes.require_can_follow(tx, server)
    host = None if named_host else _host_for_its_group(tx, books, server)
    host = host or books.host_for(tx, server, boot.need_of(tx, server, named_host))
    for claim in claims.claims_of(tx, server):
        server = left_copies.leave(tx, server, replace(claim, evacuated_at=tx.revision))
    if move is not None:
        tx.delete(UnconfirmedResize(server_id=server.id))
        server = settled(tx, books, server, move.target, move.new_flavor)
    server = starting(_no_longer_stranded(tx, server, starts), "evacuate")
    server = replace(server, host_was_named=named_host is not None, found_shape=None)
    return boot.boot_on(tx, server, host)


def rescue(tx: Transaction, books: Books, server: Server) -> Server:
    """Whatever suits a server of a fenced host, when no request says how."""
    require_heard(tx, server)
    if server.host is not None:
        allowed_step(server, "evacuate")
        if not claims.is_declared_off(tx, claims.host_named(tx, server.host)):
            # Its move is unconfirmed, and the copy that is left is the newer one.
            return confirm.start(tx, books, server)
    require_group_here(tx, server)
    if left := left_copies.to_return_to(tx, server):
        return take_back(tx, books, server, left)
    books.require_means(tx, server, server.flavor)
    return start(tx, books, server, None)


def take_back(
    tx: Transaction, books: Books, server: Server, left: Claim, starts: bool = False
) -> Server:
    """Return a server that has no guest to the disk that it left."""
    assert left.guest is not None
    for claim in claims.claims_of(tx, server):
        claims.release(tx, claim)
    is_stopped = _no_longer_stranded(tx, server, starts).power == "stopped"
    server = replace(server, host=None, left_on=server.left_on[1:])
    server = found.follow(tx, books, server, left.host, left.guest)
    server = found.note(tx, books, rebuild.end(tx, server, left.guest.generation), left.guest)
    return power.start(tx, server, "stop" if is_stopped else "hard_reboot")


def check_named_host(server: Server, named_host: str | None, holder: str) -> None:
    if named_host not in (None, holder):
        raise Conflict(
            f"Instance {server.id} still has its disk on {holder}. Nothing was done. "
            "Name that host or none."
        )


def _host_for_its_group(tx: Transaction, books: Books, server: Server) -> Host | None:
    """The first member of an affinity group to leave binds the others, so it finds room for all."""
    rule = server.group
    if rule is None or rule.policy != "affinity" or server.host is None:
        return None
    members = groups.members_on(tx, rule, server.host)
    if len(members) > 1 and not groups.Members(tx, rule, server.id).binding_hosts():
        with suppress(NoCapacity):
            return books.scheduler.choose_for_all(tx, [boot.need_of(tx, each) for each in members])
    return None


def _no_longer_stranded(tx: Transaction, server: Server, starts: bool) -> Server:
    if stranded := tx.get(Stranded, server.id):
        tx.delete(stranded)
        if stranded.was_stopped and not starts:
            return replace(server, power="stopped")
    return server
