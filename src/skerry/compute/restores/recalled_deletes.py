"""Doing again the deletes that a restore has undone, on the word of the hosts that remember them.

A guest that is missing proves nothing, as its disk may have been lost.
"""

from skerry.compute import claims
from skerry.compute.agents.protocol import Deleted
from skerry.compute.restores import free_ports, recalled_keys
from skerry.compute.servers.lifecycle import DELETING
from skerry.compute.steps import delete, engine
from skerry.compute.steps.books import Books
from skerry.compute.usage import lapses, meter
from skerry.mapper import Reader, Transaction
from skerry.models.deletions import RecalledDelete
from skerry.models.hosts import Host
from skerry.models.servers import Server, site_number_of
from skerry.net.topology import Group


def known_to(reader: Reader, hosts: tuple[str, ...]) -> int:
    """The site has every delete that those hosts were told of up to this revision."""
    return min((claims.host_named(reader, name).stepped_at for name in hosts), default=0)


def was_told(reader: Reader, server: Server) -> bool:
    """Whether a server that has just gone had a host that carried its delete out."""
    host = reader.get(Host, server.host) if server.host else None
    return host is not None and not host.fenced


def matters(reader: Reader, site: Group, deleted: Deleted) -> bool:
    """A host also names deletes that the site knows of, and those of a site that it has left."""
    if deleted.port:
        return free_ports.was_lost(reader, site.name, deleted)
    if site_number_of(deleted.server_id) != site.number:
        return False
    if deleted.may_have_copy or reader.row(Server, deleted.server_id):
        return True
    has_more = bool(deleted.used or deleted.key)
    return has_more and meter.is_forgotten(reader, deleted.server_id, deleted.revision)


def redo(tx: Transaction, books: Books, hosts: list[str], told: list[Deleted]) -> list[Deleted]:
    """One batch of what the agent of those unheard hosts has told. Returns the rest."""
    rest = iter(told)
    is_late = all(claims.is_declared_off(tx, claims.host_named(tx, name)) for name in hosts)
    for deleted in tx.while_room(rest):
        if deleted.port:
            free_ports.redo(tx, deleted)
            continue
        server = tx.get(Server, deleted.server_id)
        if server and _is_wanted_again(tx, server, deleted, is_late):
            if deleted.at_ms is not None:  # Its one open span runs through the time it was gone.
                lapses.note_untold(tx, deleted.at_ms, deleted.at_ms + 1)
            continue
        if deleted.may_have_copy:
            tx.put(RecalledDelete(server_id=deleted.server_id))
        if server is None:
            if deleted.key and lapses.that_lost(tx, deleted.revision):
                recalled_keys.take_back_deleted(tx, deleted.key, deleted.server_id)
            meter.recall(tx, deleted.server_id, deleted.used, deleted.revision)
        elif deleted.at_ms is not None:
            server = meter.as_deleted(tx, server, deleted.used, deleted.at_ms, deleted.revision)
            server = tx.put(server.stamped(tx.now_ms))
        if server and server.task != DELETING:
            engine.save(tx, books, delete.start(tx, server))
    return list(rest)


def _is_wanted_again(reader: Reader, server: Server, deleted: Deleted, is_late: bool) -> bool:
    """It may hold new data if it has had a step since a restore, which numbers it above every
    revision that was lost, or has had a guest while the site did without the host that tells."""
    if server.task == DELETING:
        return False
    if server.generation > deleted.revision:
        return True
    is_seen = server.host is not None and not claims.is_unheard(reader, server.host)
    return is_late and is_seen and server.power != "absent"
