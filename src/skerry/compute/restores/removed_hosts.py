"""Removing again a host that a restore has brought back, on the word of the hosts that noted that.

It was empty when it was removed, so the note stands for its inventory. The deletes that it knew of
were handed to other hosts then (`agents/safekeeping.py`), as far back as the site remembered them.
`survivors.py` shows the earlier ones.
"""

from skerry.compute import attachments, claims
from skerry.compute.orders import HostChange
from skerry.compute.restores import admin_changes, survivors
from skerry.compute.restores.reconcile import Reconciler
from skerry.compute.site import hosts
from skerry.compute.steps import delete, engine
from skerry.compute.steps.books import Books
from skerry.compute.steps.stage import in_error
from skerry.mapper import Reader, Transaction, replace
from skerry.models.deletions import AdminChange
from skerry.models.hosts import Claim, Host
from skerry.models.restores import Briefed
from skerry.models.servers import Server

HOST_REMOVED = (
    "Its host was emptied and removed after the backup that this site was restored from, and no "
    "other host has its guest. It may have been deleted. Delete it."
)


def due(reader: Reader) -> list[str]:
    """None while another host is unheard. It may have their servers, or know of a rejoining.

    Only the operator, who names the site's hosts (`hosts.expect`), knows of every rejoining. The
    region and all other hosts may have missed one.
    """
    briefed = reader.get(Briefed, reader.restored_at) if reader.restored_at else None
    if briefed is None or briefed.is_from_region:
        return []
    unheard = [host.name for host in reader.query(Host) if claims.is_unheard(reader, host.name)]
    return unheard if all(admin_changes.was_removed(reader, name) for name in unheard) else []


def rejoined(reader: Reader) -> list[str]:
    """Those that the restored site has heard all the same. A later restore must await them."""
    if not reader.restored_at:
        return []
    noted = reader.query(AdminChange).where(topic=admin_changes.REMOVED)
    names = (each.name for each in noted if each.is_set and reader.row(Host, each.name))
    return [name for name in names if not claims.is_unheard(reader, name)]


def note_rejoined(tx: Transaction) -> None:
    for name in rejoined(tx):
        admin_changes.note_joining(tx, name)


def remove_again(tx: Transaction, books: Books, name: str) -> bool:
    """One batch of that. Returns whether another is needed at once."""
    if name not in due(tx):
        return False
    host = hosts.existing(tx, name)
    if not claims.is_declared_off(tx, host):
        hosts.change(tx, books, name, HostChange(fenced=True))
        return True
    if hosts.awaiting_fenced(tx, name):
        hosts.write_off_tasks(tx, books, name)
        return True
    held = iter(tx.query(Claim).where(host=name).keep(lambda claim: not claim.tombstone).all())
    for claim in tx.while_room(held):
        Reconciler(books).miss(tx, claim)
        _take_off(tx, books, name, claim.server_id)
    if next(held, None):
        return True
    if not hosts.existing(tx, name).guests:
        hosts.remove(tx, name)
        survivors.forget(tx, name)
    return False


def _take_off(tx: Transaction, books: Books, name: str, server_id: str) -> None:
    claim, server = tx.get(Claim, name, server_id), tx.get(Server, server_id)
    if claim and server and server.host == name and not (server.task or server.move):
        claims.release(tx, claim)
        bare = replace(attachments.release(tx, server), host=None, power="absent")
        if survivors.was_deleted(tx, name, server_id):
            engine.save(tx, books, delete.start(tx, bare))
        else:
            engine.save(tx, books, in_error(tx, bare, HOST_REMOVED))
