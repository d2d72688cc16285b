"""Telling tenants that nothing is known of their guests, as their host is down.

It is written on each server, so that every listing and every poll shows it too.
"""

from skerry.compute.site import hosts
from skerry.mapper import Transaction, replace
from skerry.models.hosts import Host


def is_behind(host: Host) -> bool:
    return host.is_shown_silent == host.up and bool(host.guests or host.is_shown_silent)


def show(tx: Transaction, name: str) -> bool:
    """One batch of the host's servers. Returns whether any are left."""
    host = tx.get(Host, name)
    if host is None or not is_behind(host):
        return False
    mark = None if host.up else name
    servers = hosts.servers_on(tx, name)
    behind = iter([each for each in servers if each.host == name and each.silent_host != mark])
    for server in tx.while_room(behind):
        tx.put(server.stamped(tx.now_ms), silent_host=mark)
    is_unfinished = next(behind, None) is not None
    # Halfway, it must count as behind whichever way the host then turns.
    if not is_unfinished or not host.up:
        tx.put(replace(host, is_shown_silent=not host.up))
    return is_unfinished
