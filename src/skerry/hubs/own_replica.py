"""A hub's own replica, which also talks to the far one, and as leader decides where that is."""

import asyncio
import logging
import math
from contextlib import suppress

from msgspec.structs import replace

from skerry.hubs.protocol import (
    ASK_WITHIN_S,
    COMPARE,
    IF_THERE,
    PIECE_OF_HUB,
    TO_HUB,
    TO_PARENT,
    AnyReplica,
    Letter,
    holdings,
    places,
)
from skerry.net.rpc import Rpc
from skerry.net.topology import Group, Identity
from skerry.runtime import Runtime
from skerry.runtime.errors import SkerryError
from skerry.runtime.repeating import repeat
from skerry.store.files import Loaded, ReplicaFiles
from skerry.store.interface import Status
from skerry.store.leadership import Leadership
from skerry.store.messages import (
    Config,
    Copy,
    Message,
    Position,
    Survey,
    SurveyReply,
    VoteRequest,
    far_name,
    node_of,
)
from skerry.store.replica import Replica
from skerry.store.timing import Timing
from skerry.store.transfer import PieceRequest

log = logging.getLogger(__name__)

LOOK_EVERY_S = 0.5
# Longer than a node's restart. A move copies the hub's whole state across the WAN.
MOVE_AFTER_S = 15.0
ASK_EVERY_S = 2.0
ASK_OF_FILES_EVERY_S = 30.0
FEWEST_VOTERS = 3


def replica_for(rpc: Rpc) -> type[Replica]:
    return HubReplica if rpc.topology.group(rpc.group).parent else Replica


class HubReplica(Replica):
    def __init__(
        self, runtime: Runtime, rpc: Rpc, timing: Timing, files: ReplicaFiles, loaded: Loaded
    ) -> None:
        self._has_started = False
        super().__init__(runtime, rpc, timing, files, loaded)
        self._has_started = True
        self.compaction.caller = AnyReplica(rpc)
        self._asks_at = -math.inf
        # Since when some of its parent's nodes have compared their copies, but not all.
        self._compared_since = math.inf
        self._set_aside: dict[str, tuple[str, ...]] | None = None
        rpc.receive(TO_HUB, self._receive_from_afar, self._keeps_far_replica)
        rpc.serve(PIECE_OF_HUB, self._serve_piece, self._is_trusted_with_state)
        if len(self._hub.members) < FEWEST_VOTERS:
            self.while_leading(
                lambda: repeat(runtime, "tend the far replica", self._tend, every_s=LOOK_EVERY_S)
            )

    @property
    def _hub(self) -> Group:
        return self._rpc.topology.group(self._rpc.group)

    @property
    def leader(self) -> str | None:
        """Nothing can be sent to a far leader, which is about to hand over."""
        leader = self.raft.leader
        return None if leader and node_of(leader) else leader

    def status(self) -> Status:
        is_small = len(self._hub.members) < FEWEST_VOTERS
        if not (is_small and (leadership := self.raft.leadership)):
            return super().status()
        return replace(super().status(), at_parent=tuple(self._troubles(leadership)))

    def _troubles(self, leadership: Leadership) -> list[str]:
        config, parent = self.raft.log.config, self._hub.parent
        is_lone = len(config.voters) == 1
        far = [config.keeper] if is_lone else list(filter(node_of, config.voters))
        live = [name for name in far if name and leadership.followers[name].is_live]
        troubles = [
            f"Its disk once went back. {node_of(name)} keeps the writes that it lost in {file}."
            for name, files in (self._set_aside or {}).items()
            for file in files
        ]
        if not live or (is_lone and not self.raft.log.config_is_committed):
            cost = "new writes are on one disk" if is_lone else "it needs both of its servers"
            troubles.append(f"It has no replica that keeps up at its parent {parent}, so {cost}.")
        elif set(live).isdisjoint(self._places()):
            troubles.append(f"Its replica has yet to move to its new parent {parent}.")
        return troubles

    def _places(self) -> list[str]:
        return places(self._rpc.topology, self._hub)

    def _acquaintances(self) -> list[str]:
        """The far voter of a hub of two may have moved while this server was away."""
        own = super()._acquaintances()
        is_lost = len(own) == 2 and self._has_started and self.is_stranded
        return own + self._places() if len(own) == 1 or is_lost else own

    def _named(self) -> tuple[str, ...]:
        config, recovery = self.raft.log.config, self.raft.recovery
        return config.voters + config.learners + (recovery.voters if recovery else ())

    def _keeps_far_replica(self, peer: Identity) -> bool:
        """Or may do so next. A node of another parent counts if a log names it, as this map may
        be older than that log, or newer."""
        is_named = far_name(self._rpc.group, peer.name) in self._named()
        is_small = len(self._hub.members) < FEWEST_VOTERS
        return is_named or (is_small and peer.role == "site" and peer.site == self._hub.parent)

    def _is_trusted_with_state(self, peer: Identity) -> bool:
        return self._keeps_far_replica(peer) and not self.raft.state.unchecked

    def _as_far(self, peer: Identity) -> Identity:
        return Identity("site", self._rpc.site, far_name(self._rpc.group, peer.name))

    def _receive_from_afar(self, peer: Identity, letter: Letter) -> None:
        node, message = letter
        if node:
            if far_name(self._rpc.group, node) in self._far():
                self._rpc.send(node, TO_PARENT, (peer.name, message))
        # A replica that is recovering would take this history before it had been compared.
        elif not self.raft.state.unchecked or isinstance(message, SurveyReply | Copy):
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
            for other in (name for name in self._places() if name != member):
                self._rpc.send_directly(node_of(other), IF_THERE.name, ("", message))

    def _lose_connection(self, member: str) -> None:
        super()._lose_connection(member)
        super()._lose_connection(far_name(self._rpc.group, member))

    async def _tend(self) -> None:
        if resumed_at := self.raft.state.unchecked:
            return await self._compare(resumed_at)
        answering: list[str] = []
        is_adrift = not any(map(self._is_in_place, self._far()))
        has_files = self._set_aside is None or any(self._set_aside.values())
        if (is_adrift or has_files) and self._now() >= self._asks_at:
            held = await holdings(self._rpc, self._places())
            answering = list(held)
            if held:
                self._set_aside = {name: each.set_aside for name, each in held.items()}
            self._asks_at = self._now() + (ASK_EVERY_S if is_adrift else ASK_OF_FILES_EVERY_S)
        elif not is_adrift and not has_files:
            self._asks_at = -math.inf
        transactions = self.transactions
        if transactions and self.raft.log.config_is_committed:
            config = self._next_members(transactions.leadership, answering)
            if config != self.raft.log.config:
                transactions.leadership.reconfigure(config)
                self.wake()

    def _far(self) -> list[str]:
        config = self.raft.log.config
        return list(filter(node_of, config.voters + config.learners))

    def _is_in_place(self, name: str) -> bool:
        leadership = self.raft.leadership
        silent_beats = leadership.followers[name].silent_beats if leadership else 0
        return silent_beats * self.raft.timing.heartbeat_s < MOVE_AFTER_S and name in self._places()

    def _next_members(self, leadership: Leadership, answering: list[str]) -> Config:
        """One step: a new far replica learns, takes the old one's part, and then that one goes."""
        config, far = self.raft.log.config, self._far()
        near_voters = tuple(name for name in config.voters if name not in far)

        def without(name: str) -> Config:
            voters, learners = (
                tuple(each for each in names if each != name)
                for names in (config.voters, config.learners)
            )
            keeper = "" if config.keeper == name else config.keeper
            return replace(config, voters=voters, learners=learners, keeper=keeper)

        if len(near_voters) >= FEWEST_VOTERS:
            return without(far[0]) if far else config
        if not (chosen := next(filter(self._is_in_place, reversed(far)), None)):
            # In a cut none answers, and the old one stays, as it has most of the log.
            if not (new := next((name for name in answering if name not in far), None)):
                return config
            failed = [name for name in config.learners if name in far and name != config.keeper]
            return (
                without(failed[0]) if failed else replace(config, learners=(*config.learners, new))
            )
        if chosen not in (*config.voters, config.keeper):
            if len(far) == 1 or not leadership.is_level(chosen):
                return config  # A lone leader awaits its only learner by itself.
            if len(near_voters) == 1:
                return replace(config, keeper=chosen)
            return replace(without(chosen), voters=(*config.voters, chosen))
        others = [name for name in far if name != chosen]
        return without(others[0]) if others else config

    async def _compare(self, resumed_at: Position) -> None:
        """Each node that has a later log sets it aside. Only then is it sent this one."""

        async def ask(name: str) -> list[Position | None]:
            with suppress(SkerryError):
                return [await self._rpc.call(node_of(name), COMPARE, resumed_at, ASK_WITHIN_S)]
            return []

        asked = self._places()
        answers = [each for found in await asyncio.gather(*map(ask, asked)) for each in found]
        self._compared_since = min(self._compared_since, self._now()) if answers else math.inf
        lost = max(filter(None, answers), default=None)
        has_waited = self._now() - self._compared_since > MOVE_AFTER_S
        if not (lost or has_waited or len(answers) == len(asked) > 0):
            return await asyncio.sleep(ASK_EVERY_S - LOOK_EVERY_S)
        # One write stores the end of the doubt together with any loss.
        self.raft.state.unchecked, self.raft.stable.is_dirty = None, True
        self._compared_since, self._set_aside = math.inf, None
        if lost:
            self.admit_loss(
                f"its parent had entry {lost[1]}, and it resumed at {resumed_at[1]}", max(lost)
            )
        self.wake()
