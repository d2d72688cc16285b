"""Draining a working host and evacuating a fenced one, a few servers to each transaction."""

from collections.abc import Callable

import msgspec

from skerry.compute import history, hosts
from skerry.compute.lifecycle import STEPS, allowed_step
from skerry.compute.orders import Emptied
from skerry.compute.progress import Progress
from skerry.compute.settings import reconciled_settings
from skerry.mapper import Transaction, replace
from skerry.models.servers import PastAction, Server
from skerry.runtime.errors import Conflict, NoCapacity

# Each one reads every host, and the site commits nothing else meanwhile.
SERVERS_PER_TRANSACTION = 16


class EmptyingOrder(msgspec.Struct, frozen=True):
    host: str
    user_id: str
    project_id: str
    # The servers that earlier batches dealt with.
    skip: tuple[str, ...] = ()


def drain(tx: Transaction, progress: Progress, batch: EmptyingOrder) -> Emptied:
    host = hosts.existing(tx, batch.host)
    if host.fenced or not host.up:
        raise Conflict(f"{host.name} is down, so its guests cannot stop. Fence and evacuate it.")
    reconciled_settings(tx, host.site)
    tx.put(replace(host, disabled=True, disabled_reason=host.disabled_reason or "drained"))

    def migrate(server: Server) -> Server:
        if (move := server.move) and move.confirms_itself and move.target != host.name:
            return server  # An earlier drain is moving it.
        allowed_step(server, "migrate")
        return progress.move(tx, server, None, confirms_itself=True)

    return _send_away(tx, progress, batch, "migrate", migrate)


def evacuate(tx: Transaction, progress: Progress, batch: EmptyingOrder) -> Emptied:
    host = hosts.existing(tx, batch.host)
    if not host.fenced:
        raise Conflict(
            f"{host.name} is not fenced. Nothing was done. Make sure that it is off and fence it, "
            "so that its guests cannot run twice."
        )
    reconciled_settings(tx, host.site)

    def rescue(server: Server) -> Server:
        move = server.move
        if move is not None and server.task is None:
            # Of an unconfirmed resize, keep the copy that is not on this host, if there is one.
            if move.source != host.name:
                return progress.revert(tx, server)
            server = progress.confirm(tx, server)
            if move.target != host.name:
                return server
            server = progress.save(tx, server)
        allowed_step(server, "evacuate")
        return progress.evacuate(tx, server, None)

    return _send_away(tx, progress, batch, "evacuate", rescue)


def _send_away(
    tx: Transaction,
    progress: Progress,
    batch: EmptyingOrder,
    verb: str,
    start: Callable[[Server], Server],
) -> Emptied:
    action = PastAction(STEPS[verb].action, "", batch.user_id, batch.project_id, tx.now_ms)
    left = [server for server in hosts.servers_on(tx, batch.host) if server.id not in batch.skip]
    moving, staying = [], {}
    # The largest first, while the other hosts still have their biggest gaps.
    left.sort(key=lambda server: -server.flavor.vcpus)
    for server in tx.while_room(left[:SERVERS_PER_TRANSACTION]):
        try:
            leaving = start(server)
        except (Conflict, NoCapacity) as refusal:
            staying[server.id] = refusal.message
        else:
            if leaving is not server:
                history.record(tx, server, action)
                progress.save(tx, leaving)
            moving.append(server.id)
    return Emptied(tuple(moving), staying)
