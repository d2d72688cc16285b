"""A node's end of the talk with hosts. No node calls an agent, so each keeps a long poll open.

A witness polls every node of its site. Any other host polls only the leader, to offer itself.
"""

import asyncio
import logging
import math
from collections.abc import Callable
from typing import Annotated

from msgspec import Meta, Struct

from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Identity, Topology
from skerry.runtime.errors import Elsewhere
from skerry.store.messages import Stage, Statement
from skerry.store.raft import Raft
from skerry.store.waiting import settle
from skerry.store.witnesses.panel import host_of

log = logging.getLogger(__name__)

# The leader must soon notice that its witnesses are gone, while it can still do without them.
LEADERS_HOLD_S = 1.0
HOLD_S = 5.0
# For a host that has no seat, or rests in it. Its link still shows it when the node has died.
LONG_HOLD_S = 60.0
# A host that has been answered is absent unless it is back this soon.
RETURN_S = 1.0
# And one whose connection has closed. A power cut closes none, so there is little to wait for.
RECONNECT_S = 0.1
# A host that made a number up counts as absent for this long, or it would be named again at once.
DISTRUST_S = 600.0


class Poll(Struct, frozen=True, array_like=True):
    # Names the host's file, so that a host with a new disk is not taken for the same witness.
    token: Annotated[str, Meta(pattern="^[0-9a-f]{1,32}$")]
    stored: Statement
    # The last question of this node's that it has stored.
    nonce: int = 0
    # It then counts as absent, but is still asked for as long as it has its seat.
    has_disk_trouble: bool = False
    # Only from a lab's agent, which stands for several machines: the one that this is from.
    host: Annotated[str, Meta(max_length=255)] = ""
    # It has a seat, but none of the watchful ones. A question still reaches it at once.
    is_resting: bool = False


# The reply is a nonce and what to store, or None if there is no question.
POLL = Method[Poll, tuple[int, Statement] | None](
    "store.witness", Poll, tuple[int, Statement] | None
)


# To a node of a hub's parent, for the far replica that it may have. It takes the hub too.
FAR_POLL = Method[tuple[str, Poll], tuple[int, Statement] | None](
    "hubs.store.witness", tuple[str, Poll], tuple[int, Statement] | None
)


def seat_of(host: str, token: str) -> str:
    return f"{host}#{token}"


def outsiders_of(topology: Topology, name: str) -> list[str]:
    """The nodes that may be that site's witnesses. One that stands there may share a disk."""
    site = topology.find(name)
    group = (
        topology.find(site.parent or site.region)
        if site and site.kind == "site" and not site.retired
        else None
    )
    return [member.name for member in group.members if member.site != name] if group else []


class WitnessPolls:
    def __init__(self, rpc: Rpc, raft: Raft, hear: Callable[[str, int, Statement], None]) -> None:
        self._rpc, self._raft, self._panel, self._hear = rpc, raft, raft.panel, hear
        self._now = rpc.runtime.clock.monotonic
        self._held: dict[str, asyncio.Future[None]] = {}
        self._agent_of: dict[str, str] = {}
        self._announced = 0, False
        self._distrusted_until: dict[str, float] = {}
        rpc.serve(POLL, self._poll, self._may_witness)
        rpc.on_disconnect(self._lose)

    def _may_witness(self, peer: Identity) -> bool:
        """A former parent's node may go on until it has been told that it lost its seat."""
        if peer.role == "agent":
            return peer.site == self._rpc.group
        is_known = peer.name in self._agent_of or peer.name in map(
            host_of, self._raft.witnessing.seats
        )
        return is_known or peer.name in outsiders_of(self._rpc.topology, self._rpc.group)

    def announce(self) -> None:
        """Pass on a new question. A change of leader ends every poll, as their holds differ."""
        state = self._panel.nonce, self._raft.leadership is not None
        if state != self._announced:
            for seat, held in self._held.items():
                if state[1] != self._announced[1] or self._panel.awaits(seat):
                    settle(held, None)
            self._announced = state

    async def _poll(self, agent: Identity, poll: Poll) -> tuple[int, Statement] | None:
        # A host's own certificate has no such name, so one machine cannot take two seats.
        is_host = agent.role == "agent"
        is_shared = is_host and poll.host and agent.name.startswith(f"{agent.site}/")
        host = poll.host if is_shared else agent.name
        raft, panel, seat = self._raft, self._panel, seat_of(host, poll.token)
        self._agent_of[host] = agent.name
        if seat in poll.stored.seats and not poll.is_resting:
            hold_s = LEADERS_HOLD_S if raft.leadership else HOLD_S
        elif raft.leadership or poll.is_resting:
            hold_s = LONG_HOLD_S
        else:
            raise Elsewhere(f"{self._rpc.name} does not lead its site.", raft.leader)
        is_forged = panel.is_forged(poll.stored, raft.witnessing)
        if is_forged:
            self._distrust(host)
        is_unfit = poll.has_disk_trouble or self._is_distrusted(host)
        # It would take no question from this leader.
        is_unfit |= raft.leadership is not None and poll.stored.since > raft.log.position
        if not is_host:
            panel.outsiders.add(host)
            is_unfit |= host not in outsiders_of(self._rpc.topology, self._rpc.group)
        if seat not in panel.present_until or is_unfit:
            for former in self._seats_of(host):
                del panel.present_until[former]
        if not is_unfit:
            panel.present_until[seat] = self._now() + hold_s + RETURN_S
        if not is_forged:
            self._hear(seat, poll.nonce, poll.stored)
        if not self._question_for(seat, poll):
            self._held[seat] = held = asyncio.get_running_loop().create_future()
            await self._rpc.runtime.beat.sleep(hold_s, held)
            if self._held.get(seat) is not held:
                return None
            del self._held[seat]
        self._expect_back(seat, RETURN_S)
        return self._question_for(seat, poll)

    def _question_for(self, seat: str, poll: Poll) -> tuple[int, Statement] | None:
        panel, witnessing = self._panel, self._raft.witnessing
        if panel.question and panel.awaits(seat) and poll.nonce != panel.nonce:
            return panel.nonce, panel.question
        is_replaced = seat in poll.stored.seats and poll.stored.since < witnessing.since
        is_unaware = seat in witnessing.seats and poll.stored.since < witnessing.since
        if (is_replaced or is_unaware) and witnessing.stage is Stage.ACTIVE:
            return 0, Statement(witnessing.since, witnessing.seats)
        if seat in poll.stored.seats and self._has_no_witnesses():
            # It may have been dismissed by a vouch or a restore, and must be no evidence again.
            ended_by = witnessing.since if any(witnessing.since) else (self._raft.state.term, 0)
            return (0, Statement(ended_by)) if poll.stored.since < ended_by else None
        return None

    def _has_no_witnesses(self) -> bool:
        raft = self._raft
        is_settled = raft.leadership is not None and raft.log.config_is_committed
        return is_settled and not raft.witnessing.seats

    def _distrust(self, host: str) -> None:
        if not self._is_distrusted(host):
            log.warning("%s is no witness for now: it holds numbers that no replica gave it", host)
        self._distrusted_until[host] = self._now() + DISTRUST_S

    def _is_distrusted(self, host: str) -> bool:
        return self._now() < self._distrusted_until.get(host, -math.inf)

    def _lose(self, agent: str) -> None:
        if not self._rpc.links_from(agent):
            for seat in [seat for seat in self._held if self._agent_of[host_of(seat)] == agent]:
                settle(self._held.pop(seat), None)
                self._expect_back(seat, RECONNECT_S)

    def _expect_back(self, seat: str, within_s: float) -> None:
        if seat in self._panel.present_until:
            self._panel.present_until[seat] = self._now() + within_s

    def _seats_of(self, host: str) -> list[str]:
        return [seat for seat in self._panel.present_until if host_of(seat) == host]
