"""What a hub, its parent and an operator say to each other about a far replica."""

import asyncio
from contextlib import suppress
from typing import Annotated, Any

import msgspec

from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Group, Topology, group_of
from skerry.runtime.errors import SkerryError
from skerry.store.interface import Status
from skerry.store.messages import Message, Position, far_name, node_of
from skerry.store.operations import STATUS, VOUCH, Vouch
from skerry.store.transfer import PIECE, PieceRequest, Reply, Request

ASK_WITHIN_S = 3.0
Name = Annotated[str, msgspec.Meta(max_length=255)]


class Holding(msgspec.Struct, frozen=True, array_like=True):
    """What one node has of a hub."""

    last: Position
    # The files of histories that the hub went on without.
    set_aside: tuple[str, ...]
    # As in `Config`.
    turn: int = 0


class Lost(msgspec.Struct, frozen=True, array_like=True, order=True):
    """A log that has been set aside: the term that ends its gap, and its last entry."""

    gap_end: int
    last: Position


# While a far replica moves there are two, which talk through the hub. The name is then that of the
# other one's node, and otherwise empty.
Letter = tuple[Name, Message]
# For a far replica that may have moved there without the sender's knowing. It founds none.
IF_THERE: Method[Letter, None] = Method("hubs.if_there", Letter, None)
TO_PARENT: Method[Letter, None] = Method("hubs.to_parent", Letter, None)
TO_HUB: Method[Letter, None] = Method("hubs.to_hub", Letter, None)
PIECE_OF_HUB = Method[PieceRequest, bytes]("hubs.snapshot_piece", PieceRequest, bytes)
# Each takes a hub, and the request of the store's call of that name.
FAR_STATUS = Method[Any, Status]("hubs.store.status", tuple[Name, None], Status)
FAR_VOUCH = Method[Any, Status]("hubs.store.vouch", tuple[Name, Vouch], Status)
FAR_PIECE = Method[Any, bytes]("hubs.store.snapshot_piece", tuple[Name, PieceRequest], bytes)
FAR_CALLS: dict[str, Method[Any, Any]] = {
    STATUS.name: FAR_STATUS,
    VOUCH.name: FAR_VOUCH,
    PIECE.name: FAR_PIECE,
}
HOLDING = Method[str, Holding]("hubs.holding", Name, Holding)
# From a hub of one. A log that ends in one of these gaps is set aside.
Gaps = tuple[tuple[Position, int], ...]
COMPARE = Method[Gaps, Lost | None]("hubs.compare", Gaps, Lost | None)


def places(topology: Topology, hub: Group, since_turn: int | None = None) -> list[str]:
    """Where its far replica may go, the best first. Hubs differ in that, which spreads them.

    With `since_turn`, also where it may have been since the hub had left so many parents.
    """
    found = []
    for name in (hub.parent, *hub.former_parents[since_turn:] * (since_turn is not None)):
        parent = topology.find(name)
        nodes = parent.possible_voters if parent and not parent.retired else []
        first = hub.number % max(len(nodes), 1)
        found += [far_name(hub.name, node) for node in nodes[first:] + nodes[:first]]
    return list(dict.fromkeys(found))


def first_voters(topology: Topology, group: Group) -> list[str]:
    """Two are never all of a group's voters: one could then add a third behind the other's back,
    and that other's word would still be taken for all that a rebooted replica has to hear."""
    names = [member.name for member in group.members]
    return names + places(topology, group)[:1] if len(names) == 2 else names


async def holdings(rpc: Rpc, far_names: list[str]) -> dict[str, Holding]:
    """Of those whose nodes answer, in the same order."""

    async def ask(name: str) -> Holding | None:
        with suppress(SkerryError):
            return await rpc.call(node_of(name), HOLDING, group_of(name), ASK_WITHIN_S)
        return None

    answers = zip(far_names, await asyncio.gather(*map(ask, far_names)), strict=True)
    return {name: holding for name, holding in answers if holding}


class AnyReplica:
    """Calls a replica by its name, whether it is a member or a far one."""

    def __init__(self, rpc: Rpc) -> None:
        self._rpc = rpc

    async def call(
        self, member: str, method: Method[Request, Reply], request: Request, timeout_s: float
    ) -> Reply:
        if not (node := node_of(member)):
            return await self._rpc.call(member, method, request, timeout_s)
        far: Method[Any, Reply] = FAR_CALLS[method.name]
        return await self._rpc.call(node, far, (group_of(member), request), timeout_s)
