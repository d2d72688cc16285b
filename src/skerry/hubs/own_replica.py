"""A hub's own replica, which also talks to the far one."""

from msgspec.structs import replace

from skerry.hubs.placing import FEWEST_VOTERS, Placing
from skerry.hubs.protocol import IF_THERE, PIECE_OF_HUB, TO_HUB, TO_PARENT, AnyReplica, Letter
from skerry.hubs.whereabouts import Whereabouts
from skerry.net.rpc import Rpc
from skerry.net.topology import Identity
from skerry.runtime import Runtime
from skerry.store.files import Loaded, ReplicaFiles
from skerry.store.interface import Status
from skerry.store.messages import Copy, Message, Survey, SurveyReply, VoteRequest, far_name, node_of
from skerry.store.replica import Replica
from skerry.store.timing import Timing
from skerry.store.transfer import PieceRequest


def replica_for(rpc: Rpc) -> type[Replica]:
    return HubReplica if rpc.topology.group(rpc.group).parent else Replica


class HubReplica(Replica):
    def __init__(
        self, runtime: Runtime, rpc: Rpc, timing: Timing, files: ReplicaFiles, loaded: Loaded
    ) -> None:
        self._whereabouts, self._has_started = Whereabouts(rpc), False
        super().__init__(runtime, rpc, timing, files, loaded)
        self._placing, self._has_started = Placing(rpc, self, self._whereabouts), True
        self.compaction.caller = AnyReplica(rpc)
        rpc.receive(TO_HUB, self._receive_from_afar, self._may_keep_far_replica)
        rpc.serve(PIECE_OF_HUB, self._serve_piece, self._keeps_far_replica)
        if self._servers < FEWEST_VOTERS:
            self.while_leading(self._placing.run)
            runtime.spawn(self._whereabouts.ask_for_parents(), "ask for the hub's parents")
        if self._servers == 1:
            self.raft.may_resume, rpc.is_alone = self._whereabouts.may_resume, self._is_alone

    @property
    def _servers(self) -> int:
        return len(self._whereabouts.hub.members)

    @property
    def leader(self) -> str | None:
        """Nothing can be sent to a far leader, which is about to hand over."""
        leader = self.raft.leader
        return None if leader and node_of(leader) else leader

    def _is_alone(self) -> bool:
        log = self.raft.log
        return not (log.config.keeper and log.base_at(log.commit).config.keeper)

    def status(self) -> Status:
        if self._servers >= FEWEST_VOTERS or not (leadership := self.raft.leadership):
            return super().status()
        return replace(super().status(), at_parent=tuple(self._placing.troubles(leadership)))

    def _obstacle(self) -> str | None:
        recovery = self.raft.recovery
        if self._withdrawn or not recovery or recovery.accepts_entries:
            return super()._obstacle()
        if self._servers < FEWEST_VOTERS and self.raft.state.damaged:
            return (
                "its disk is empty or went back in time; unless another server of the hub has its "
                "data, see `skerry group restore --from-parent`"
            )
        if node := self._whereabouts.awaited:
            return (
                f"it rebooted, and needs to hear from {node}, which has its copy; if that cannot "
                "be mended, vouch for the disk with `skerry group vouch`"
            )
        is_lone = self._servers == 1
        return "it is comparing its disk with its parent's copy" if is_lone else super()._obstacle()

    def _acquaintances(self) -> list[str]:
        """The far voter of a hub of two may have moved while this server was away."""
        own = super()._acquaintances()
        if not self._has_started:
            return own
        if len(own) == 1 and (recovery := self.raft.recovery):
            return own + self._whereabouts.places(recovery.config.turn)
        return own + self._whereabouts.places() if len(own) == 2 and self.is_stranded else own

    def _named(self) -> tuple[str, ...]:
        config, recovery = self.raft.log.config, self.raft.recovery
        return config.voters + config.learners + (recovery.config.voters if recovery else ())

    def _keeps_far_replica(self, peer: Identity) -> bool:
        return far_name(self._rpc.group, peer.name) in self._named()

    def _may_keep_far_replica(self, peer: Identity) -> bool:
        if self._keeps_far_replica(peer):
            return True
        hub = self._whereabouts.hub
        parents = hub.parents if self.raft.recovery else (hub.parent,)
        return len(hub.members) < FEWEST_VOTERS and peer.role == "site" and peer.site in parents

    def _as_far(self, peer: Identity) -> Identity:
        return Identity("site", self._rpc.site, far_name(self._rpc.group, peer.name))

    def _receive_from_afar(self, peer: Identity, letter: Letter) -> None:
        node, message = letter
        if node:
            if far_name(self._rpc.group, node) in self._named():
                self._rpc.send(node, TO_PARENT, (peer.name, message))
        elif (
            len(self.raft.log.config.voters) > 1
            or isinstance(message, SurveyReply | Copy)
            # Another replica of a hub of one would take this history before the two are compared.
            or self._keeps_far_replica(peer)
        ):
            self._receive(self._as_far(peer), message)

    async def _serve_piece(self, peer: Identity, request: PieceRequest) -> bytes:
        return await self.compaction.exports.serve(self._as_far(peer), request)

    def _send(self, member: str, message: Message, now: float) -> None:
        if not (node := node_of(member)):
            return super()._send(member, message, now)
        is_a_guess = type(message) is Survey and member not in self._named()
        self._rpc.send_directly(node, (IF_THERE if is_a_guess else TO_PARENT).name, ("", message))
        if type(message) is VoteRequest and message.is_pre_vote and self.is_stranded:
            # A far voter with a better log stands once it has refused this.
            for other in (name for name in self._whereabouts.places() if name != member):
                self._rpc.send_directly(node_of(other), IF_THERE.name, ("", message))

    def _lose_connection(self, member: str) -> None:
        super()._lose_connection(member)
        super()._lose_connection(far_name(self._rpc.group, member))
