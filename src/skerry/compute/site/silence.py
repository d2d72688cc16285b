"""Telling tenants that nothing is known of their guests, as their host is down.

It is written on each server, so that every listing and every poll shows it too. A server has that
mark exactly while its host is down, or has missed the site's return from a break. Whatever changes
that, or a server's host, writes the marks in the same transaction. Any that do not fit follow.

A restored site marks in the same way each server of which a fenced host may know more.
"""

import asyncio
from functools import partial

from skerry.compute import claims
from skerry.compute.servers.lifecycle import DELETING
from skerry.compute.site.settings import holder_of_later_record
from skerry.mapper import Homes, Reader, Transaction, replace
from skerry.models.hosts import Claim, HalfDeleted, Host, QuietHost, UnmarkedHost
from skerry.models.restores import UNHEARD_HOST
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
    changes_doubts = _restores_of(old) != _restores_of(host) and any(
        _is_passed_over(each) for each in (old, *tx.query(Host))
    )
    if changes_doubts:
        mark_all_soon(tx)
    if changes_doubts or host.up != old.up:
        mark_servers(tx, host.name)
    return host


def mark_all_soon(tx: Transaction) -> None:
    """A server whose guest was not found, on whatever host, may have moved to an unheard one."""
    for host in tx.query(Host).all():
        if host.guests:
            tx.put(UnmarkedHost(name=host.name))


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


def mark_of(reader: Reader, server: Server) -> str | None:
    if (host := reader.get(Host, server.host) if server.host else None) is None:
        return None
    holder = holder_of_later_record(reader, server) if reader.restored_at else None
    if holder and _is_passed_over(claims.host_named(reader, holder)):
        return UNHEARD_HOST
    quiet = reader.get(QuietHost, host.name)
    return host.name if not host.up or (quiet and quiet.hides_power) else None


def _is_passed_over(host: Host) -> bool:
    """It has had a fence since a restore, so listings may go on, but it is still unheard."""
    return host.reconciled_restore < host.fenced_restore


def _restores_of(host: Host) -> tuple[int, int]:
    return host.reconciled_restore, host.fenced_restore
