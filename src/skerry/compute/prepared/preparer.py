"""Rehearses the usual transactions on this process's copy of the site's state."""

from collections.abc import Callable
from typing import Any, cast

import msgspec
from msgspec.structs import astuple

from skerry.compute.agents.protocol import Report
from skerry.compute.launch import LAUNCH, Launches
from skerry.compute.orders import Delete
from skerry.compute.prepared.stand_ins import Proposer, Rest, StandIn
from skerry.compute.servers.actions import ACT, Actions
from skerry.compute.steps import engine
from skerry.compute.steps.books import Books
from skerry.compute.steps.boot import CREATING
from skerry.compute.steps.delete import REMOVING
from skerry.identity import Tokens
from skerry.mapper import Homes, Transaction, replace
from skerry.mapper.rehearsing import ANY_NUMBER, Counters, NeedsLeader, Rehearser
from skerry.models.hosts import Host
from skerry.models.servers import Server, Shape
from skerry.net.topology import Identity

_HOSTS_USE = Counters(
    Host,
    of=lambda host: (*astuple(host.used), host.guests),
    most=lambda host: (*astuple(host.capacity), ANY_NUMBER),
    levelled=lambda host, n: replace(host, revision=n, used=Shape(n, n, n), guests=n),
)
_encode = msgspec.msgpack.Encoder().encode


class Preparer:
    """Each method returns a script, which is empty if the leader must run the transaction."""

    def __init__(self, homes: Homes, tokens: Tokens) -> None:
        self._homes, self._stand_in = homes, StandIn(tokens)
        self._rehearser = Rehearser(homes, _HOSTS_USE)
        service, scheduler = cast(Any, self._stand_in), Proposer(homes, self._stand_in)
        self._books = Books(service, scheduler, self._stand_in.append_deletion)
        self._launches = Launches(homes, service, service, scheduler)
        self._actions = Actions(service, self._books)

    def launch(self, peer: Identity, argument: bytes) -> bytes:
        return self._rehearse(self._launch, peer, argument)

    def act(self, peer: Identity, argument: bytes) -> bytes:
        return self._rehearse(self._delete, peer, argument)

    def report(self, report: Report) -> bytes:
        peer = self._homes.rpc.identity
        return self._rehearse(lambda tx, _: self._take(tx, report), peer, _encode(report))

    def _launch(self, tx: Transaction, argument: bytes) -> object:
        launch = LAUNCH.decode_request(argument)
        if launch.order.known or launch.order.nics:
            raise NeedsLeader("ports")
        return self._launches.launch_once(tx, launch)

    def _delete(self, tx: Transaction, argument: bytes) -> object:
        if not isinstance((act := ACT.decode_request(argument)).action, Delete):
            raise NeedsLeader("any other action")
        return self._actions.act(tx, act)

    def _take(self, tx: Transaction, report: Report) -> None:
        server = tx.get(Server, report.server_id)
        is_plain = server and not server.move and server.task in (CREATING.task, REMOVING.task)
        if report.error is not None or not is_plain:
            raise NeedsLeader("a failure, or any other step")
        engine.take_report(tx, self._books, report)

    def _rehearse(
        self, body: Callable[[Transaction, bytes], object], peer: Identity, argument: bytes
    ) -> bytes:
        self._stand_in.rest = rest = Rest()
        return self._rehearser.script_of(body, peer, argument, rest)
