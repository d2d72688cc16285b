"""Telling tenants that nothing is known of their guests, as their host is down.

It is written on each server, so that every listing and every poll shows it too. A server has that
mark exactly while its host is down, so whatever changes a server's host, or a host's `up`, writes
the marks in the same transaction. Those that do not fit in it follow at once.
"""

import asyncio
from functools import partial

from skerry.compute import claims
from skerry.compute.servers.lifecycle import DELETING
from skerry.mapper import Homes, Reader, Transaction, replace
from skerry.models.hosts import Claim, HalfDeleted, Host, UnmarkedHost
from skerry.models.servers import Server
from skerry.runtime.errors import SkerryError

RETRY_S = 1.0


def marked(tx: Transaction, server: Server) -> Server:
    if server.move and server.task == DELETING and not tx.get(Claim, server.host or "", server.id):
        tx.put(HalfDeleted(server_id=server.id))
    mark = _mark_of(tx, server.host)
    return server if server.silent_host == mark else replace(server, silent_host=mark)


def put_host(tx: Transaction, host: Host) -> Host:
    """For any change that may take it up or down."""
    was_up = claims.host_named(tx, host.name).up
    host = tx.put(host)
    if host.up != was_up:
        mark_servers(tx, host.name)
    return host


def mark_servers(tx: Transaction, name: str) -> None:
    """One batch of that host's. The leader sees to any that are left."""
    mark, servers = _mark_of(tx, name), claims.servers_on(tx, name)
    servers += [server for _, server in tx.query(HalfDeleted).join("server_id", Server)]
    behind = iter([each for each in servers if each.host == name and each.silent_host != mark])
    for server in tx.while_room(behind):
        tx.put(server.stamped(tx.now_ms), silent_host=mark)
    if next(behind, None):
        tx.put(UnmarkedHost(name=name))
    elif finished := tx.get(UnmarkedHost, name):
        tx.delete(finished)


def finish_marking(homes: Homes) -> None:
    async def run() -> None:
        # A leader of an older version may have left a host's servers unmarked.
        names = [host.name for host in homes.local.query(Host) if host.guests and not host.up]
        while True:
            has_news.clear()
            names = names or [each.name for each in homes.local.query(UnmarkedHost)]
            if not names:
                await has_news.wait()
                continue
            try:
                await homes.write_now(partial(mark_servers, name=names[-1]))
                names.pop()
            except SkerryError:
                await asyncio.sleep(RETRY_S)

    has_news = asyncio.Event()
    homes.watch(UnmarkedHost, lambda _: has_news.set())
    homes.while_leading(run)


def _mark_of(reader: Reader, name: str | None) -> str | None:
    host = reader.get(Host, name) if name else None
    return name if host and not host.up else None
