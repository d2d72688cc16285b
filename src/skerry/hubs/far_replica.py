"""A hub's replica inside a node of its parent. It stores and votes, and serves nobody."""

from collections.abc import Awaitable, Callable
from typing import Any, cast

from skerry.hubs.far_state import FarCompaction, FarFiles, thinned
from skerry.hubs.protocol import PIECE_OF_HUB, TO_HUB, Letter
from skerry.net.rpc import Allow, Method, Rpc
from skerry.net.topology import Group, Identity
from skerry.runtime import Runtime
from skerry.runtime.errors import TooLarge
from skerry.store import timing
from skerry.store.files import Loaded
from skerry.store.leadership import Leadership
from skerry.store.messages import Append, Copy, Message, Offer, RollCall, far_name, node_of
from skerry.store.operations import Operations
from skerry.store.replica import Replica
from skerry.store.transfer import PieceRequest

# On disk. A stolen hub must not be able to fill its parent.
MAX_BYTES = 1 << 30
# Nobody waits for a learner to miss its leader, which sends it a heartbeat only now and then.
_LEARNER = timing.SITE._replace(election_s=(3.0, 4.0))


class _Wire:
    """As much of an `Rpc` as a replica uses, over the links of the node that it is in."""

    def __init__(self, rpc: Rpc, runtime: Runtime, hub: str) -> None:
        self._rpc, self.runtime, self.topology = rpc, runtime, rpc.topology
        self.name, self.group = far_name(hub, rpc.name), hub
        self.identity = Identity("site", hub, self.name)
        self.own_group = None
        self.reflexes: dict[str, list[bytes]] = {}
        self.handlers: dict[str, Callable[[Identity, Any], Awaitable[Any]]] = {}
        self._downloaded = 0

    def serve(self, method: Method[Any, Any], run: Callable[..., Any], _: Allow) -> None:
        """Its node decides who may call."""
        self.handlers[method.name] = run

    def receive(self, *_: object) -> None:
        """Its node hands it each message."""

    def on_disconnect(self, _: object) -> None:
        """Its node tells it."""

    async def call(self, member: str, _: object, request: PieceRequest, timeout_s: float) -> bytes:
        """A replica calls others only for their snapshots."""
        piece = await self._rpc.call(member, PIECE_OF_HUB, request, timeout_s)
        self._downloaded = len(piece) + (self._downloaded if request.number else 0)
        if self._downloaded > MAX_BYTES:
            raise TooLarge(f"A parent keeps at most {MAX_BYTES >> 20} MiB for {self.group}.")
        return piece


class FarReplica(Replica):
    _compaction_type = FarCompaction

    def __init__(
        self, rpc: Rpc, runtime: Runtime, hub: Group, files: FarFiles, loaded: Loaded
    ) -> None:
        """`runtime` is its own, so that it can fail and end without its node."""
        self.wire, self._send_to_hub = _Wire(rpc, runtime, hub.name), rpc.send_directly
        self._last_heard = ""
        pace = _LEARNER if len(hub.members) == 1 else timing.SITE
        super().__init__(runtime, cast(Rpc, self.wire), pace, files, loaded)
        Operations(self._rpc, self)

    @property
    def is_writing(self) -> bool:
        return self.raft.stable.writing is not None

    def take(self, peer: Identity, letter: Letter) -> None:
        (node, message), self._last_heard = letter, peer.name
        if node:
            peer = Identity("site", peer.site, far_name(self.wire.group, node))
        is_full = self._files.log_bytes + self._files.snapshot_bytes > MAX_BYTES
        # An answer to a roll call would offer it as the carrier of a detour.
        if not (type(message) is RollCall or (is_full and isinstance(message, Append | Copy))):
            self._receive(peer, message)

    def lose(self, member: str) -> None:
        self._lose_connection(member)

    def _send(self, member: str, message: Message, now: float) -> None:
        way = self._last_heard if (node := node_of(member)) else member
        if way and type(message) is not Offer:
            self._send_to_hub(way, TO_HUB.name, (node, message))

    def _apply(self, now: float) -> None:
        log, machine = self.raft.log, self.machine
        machine.apply(list(map(thinned, log.between(machine.applied, log.commit))), now)

    def _learn_reflex(self, *_: object) -> None:
        """Its links are its node's."""

    def _may_begin(self, leadership: Leadership) -> bool:
        """It leads only until one of the hub's own replicas has its log."""
        if not leadership.successor and (heirs := leadership.heirs()):
            leadership.hand_over(heirs[0], "far_voter", self._now())
            self.wake()
        return False
