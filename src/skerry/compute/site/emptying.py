"""Draining working hosts and evacuating fenced ones, a few servers to each transaction."""

from collections.abc import Callable
from functools import partial

import msgspec

from skerry.compute import claims
from skerry.compute.attachments.volumes import copies
from skerry.compute.orders import Emptied, Outcome
from skerry.compute.server_groups import groups
from skerry.compute.servers import history
from skerry.compute.servers.lifecycle import DELETING, STEPS
from skerry.compute.site import hosts
from skerry.compute.site.departures import Departures
from skerry.compute.site.settings import reconciled_settings
from skerry.compute.steps import engine, live, move, together
from skerry.compute.steps.books import Books
from skerry.compute.steps.evacuate import rescue
from skerry.compute.steps.stage import is_awaited
from skerry.mapper import Reader, Transaction
from skerry.models.hosts import Claim, Host, Stranded
from skerry.models.servers import PastAction, Server
from skerry.runtime.errors import Conflict, NoCapacity, Unavailable

# Each one reads every host, and the site commits nothing else meanwhile.
SERVERS_PER_TRANSACTION = 16
_MOVES_COLD = "Its affinity group can only move as one, with a reboot. Drain without --live."
_RUNS_UNKNOWN = "Its guest runs here, and no server accounts for it. See `skerry doctor`."


class EmptyingOrder(msgspec.Struct, frozen=True):
    host: str
    user_id: str
    project_id: str
    # The servers that earlier batches dealt with.
    skip: tuple[str, ...] = ()
    # The other hosts of the same job.
    others: tuple[str, ...] = ()

    @property
    def hosts(self) -> tuple[str, ...]:
        return self.host, *self.others


def drain(tx: Transaction, books: Books, batch: EmptyingOrder, is_live: bool = False) -> Emptied:
    """All of the hosts are disabled first, so that no server moves from one to another."""
    for name in batch.hosts:
        host = hosts.existing(tx, name)
        if host.fenced and host.up:
            raise Conflict(f"{name} is fenced. Nothing was done. Lift the fence, and then drain.")
        if host.refusal:
            raise Conflict(f"{name} is down. {host.trouble}. See `skerry doctor`.")
        if not host.up:
            raise Conflict(f"{name} is down, so its guests cannot stop. Fence and evacuate it.")
        reconciled_settings(tx, host.site)
        if not (host.disabled and host.disabled_reason):
            tx.put(host, disabled=True, disabled_reason=host.disabled_reason or "drained")

    def migrate(server: Server) -> Server:
        moving = server.move
        if moving and moving.confirms_itself and moving.target not in batch.hosts:
            return server  # An earlier drain is moving it.
        if is_live and server.status == "ACTIVE":
            return _migrate_live(tx, books, server)
        if moving is None and server.group and together.must_move_together(tx, server):
            if is_live:
                raise Conflict(_MOVES_COLD)
            if not together.is_moving(tx, server):
                together.plan(tx, books, server, _action(tx, batch, "migrate"))
                engine.resume_group_move(tx, books, server.group.id)
            return server
        if moving is None and together.is_moving(tx, server):
            return server
        move.require_may_migrate(tx, books, server)
        return move.start(tx, books, server, None, confirms_itself=True)

    return _send_away(tx, books, batch, "migrate", migrate, _servers_on(tx, batch.hosts))


def _migrate_live(tx: Transaction, books: Books, server: Server) -> Server:
    if server.group and together.must_move_together(tx, server):
        raise Conflict(_MOVES_COLD)
    move.require_may_migrate(tx, books, server, "live_migrate")
    return live.start(tx, books, server)


def evacuate(tx: Transaction, books: Books, batch: EmptyingOrder) -> Emptied:
    for name in batch.hosts:
        host = hosts.existing(tx, name)
        if not claims.is_declared_off(tx, host):
            since = " since its site was restored" * host.fenced
            raise Conflict(
                f"{name} is not fenced{since}. Nothing was done. Make sure that it is off and "
                "fence it, so that its guests cannot run twice."
            )
        if host.guests:
            hosts.require_not_working(host)
        reconciled_settings(tx, host.site)

    stranded = [server for _, server in tx.query(Stranded).join("server_id", Server)]
    return rescue_each(tx, books, batch, _servers_on(tx, batch.hosts) + stranded)


def rescue_each(
    tx: Transaction, books: Books, batch: EmptyingOrder, servers: list[Server]
) -> Emptied:
    return _send_away(tx, books, batch, "evacuate", partial(rescue, tx, books), servers)


def outcome(reader: Reader, host: str, server_ids: tuple[str, ...]) -> Outcome:
    """A server is in neither list only if it is deleted, or rests on another host that is up.

    One that has left `host` for one that has since gone down is not waited for. An unknown guest
    that runs on `host` has failed to leave it.
    """
    waiting, failed = {}, dict.fromkeys(_running_unknown(reader, host), _RUNS_UNKNOWN)
    for server in filter(None, (reader.get(Server, server_id) for server_id in server_ids)):
        held = claims.claims_of(reader, server)
        is_here = any(claim.host == host for claim in held)
        awaited = [claim.host for claim in held if is_awaited(server, claim)]
        at = next(iter(awaited), server.host)
        is_up = at is not None and claims.host_named(reader, at).up
        state = f"{server.task or server.status} on {at or 'no host'}"
        state += ", which is down" * (at is not None and not is_up)
        has_stayed = is_here and server.move is None and server.task != DELETING
        is_between_hosts = at is None
        if server.task is not None and not has_stayed and (is_up or is_here or is_between_hosts):
            waiting[server.id] = state
        elif server.task is None and server.fault is not None:
            failed[server.id] = server.fault.message
        elif is_here:
            failed[server.id] = still_on(host)
        elif not is_up or server.status == "ERROR":
            failed[server.id] = f"It is at {state}."
    if (record := reader.get(Host, host)) and record.disabled and record.up and not record.fenced:
        moving, stuck = copies.left_on(reader, host)
        waiting, failed = waiting | moving, failed | stuck
    return Outcome(waiting, failed)


def _running_unknown(reader: Reader, host: str) -> list[str]:
    if claims.is_declared_off(reader, hosts.existing(reader, host)):
        return []
    held = reader.query(Claim).where(host=host)
    return [each.server_id for each in held if each.unknown and each.guest and each.guest.is_on]


def still_on(host: str) -> str:
    return f"It is still on {host}."


def _send_away(
    tx: Transaction,
    books: Books,
    batch: EmptyingOrder,
    verb: str,
    start: Callable[[Server], Server],
    servers: list[Server],
) -> Emptied:
    """`start` must refuse before it writes, as the batch commits whatever it refuses."""
    skip = set(batch.skip)
    departures = Departures(tx, books.scheduler, [s for s in servers if s.id not in skip])
    left = [server.id for server in departures.in_order[:SERVERS_PER_TRANSACTION]]
    moving, staying, busy = [], {}, []
    for position, server_id in tx.while_room(enumerate(left)):
        server = tx.get(Server, server_id)  # Again, as it may have left with its group.
        assert server is not None
        try:
            with books.scheduler.sparing(departures.needed_after(position)):
                leaving = start(server)
        except (Conflict, NoCapacity, Unavailable) as refusal:
            staying[server_id] = refusal.message
            busy += [server_id] * _is_busy(tx, server)
        else:
            if leaving is not server:
                step = "live_migrate" if leaving.task == live.TASK else verb
                history.record(tx, server, _action(tx, batch, step))
                engine.save(tx, books, leaving)
            moving.append(server_id)
    return Emptied(tuple(moving), staying, tuple(busy))


def _action(tx: Transaction, batch: EmptyingOrder, verb: str) -> PastAction:
    return PastAction(STEPS[verb].action, "", batch.user_id, batch.project_id, tx.now_ms)


def _servers_on(reader: Reader, names: tuple[str, ...]) -> list[Server]:
    return list({s.id: s for name in names for s in claims.servers_on(reader, name)}.values())


def _is_busy(reader: Reader, server: Server) -> bool:
    if server.group and server.host and together.must_move_together(reader, server):
        return any(each.task for each in groups.members_on(reader, server.group, server.host))
    return server.task is not None
