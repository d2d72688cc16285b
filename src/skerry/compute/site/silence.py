"""Telling tenants that nothing is known of their guests, as their host is down.

It is written on each server, so that every listing and every poll shows it too. A server has that
mark exactly while its host is down, or has missed the site's return from a break. Whatever changes
that, or a server's host, writes the marks in the same transaction. Any that do not fit follow.
"""

import asyncio
from functools import partial

from skerry.compute import claims
from skerry.compute.servers.lifecycle import DELETING
from skerry.compute.site.settings import any_unheard
from skerry.mapper import Homes, Reader, Transaction, replace
from skerry.models.hosts import Claim, HalfDeleted, Host, QuietHost, UnmarkedHost
from skerry.models.servers import Server
from skerry.runtime.errors import SkerryError

RETRY_S = 1.0


def marked(tx: Transaction, server: Server) -> Server:
    if server.move and server.task == DELETING and not tx.get(Claim, server.host or "", server.id):
        tx.put(HalfDeleted(server_id=server.id))
    mark = mark_of(tx, server)
    return server if server.silent_host == mark else replace(server, silent_host=mark)


def put_host(tx: Transaction, host: Host) -> Host:
    """For any change that may take it up or down."""
    old = claims.host_named(tx, host.name)
    host = tx.put(host)
    if host.up != old.up:
        mark_servers(tx, host.name)
    return host


def mark_servers(tx: Transaction, name: str) -> None:
    """One batch of that host's. The leader sees to any that are left."""
    servers = claims.servers_on(tx, name)
    servers += [server for _, server in tx.query(HalfDeleted).join("server_id", Server)]
    marks = ((each, mark_of(tx, each)) for each in servers if each.host == name)
    behind = iter([(server, mark) for server, mark in marks if server.silent_host != mark])
    for server, mark in tx.while_room(behind):
        tx.put(server.stamped(tx.now_ms), silent_host=mark)
    if next(behind, None):
        tx.put(UnmarkedHost(name=name))
    elif finished := tx.get(UnmarkedHost, name):
        tx.delete(finished)


def finish_marking(homes: Homes) -> None:
    async def run() -> None:
        # A leader of an older version may have left a host's servers unmarked, and one of 0.8.0
        # marked others while a restored site had a host to hear.
        looks_at_all = any_unheard(homes.local) is not None
        names = [h.name for h in homes.local.query(Host) if h.guests and (looks_at_all or not h.up)]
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


def mark_of(reader: Reader, server: Server) -> str | None:
    if (host := reader.get(Host, server.host) if server.host else None) is None:
        return None
    quiet = reader.get(QuietHost, host.name)
    return host.name if not host.up or (quiet and quiet.hides_power) else None
