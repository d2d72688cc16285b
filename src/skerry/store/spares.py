"""A site's leader gives the vote of a replica that stays dead to a spare.

A spare is any running node of the site that is enrolled but has no vote. The leader lets it follow
as soon as it finds it. The two change places by the same single steps that an operator would take,
and nothing is erased or revoked. So if the dead replica returns, it catches up and is the next
spare.
"""

import logging
from contextlib import suppress

from msgspec.structs import replace

from skerry.net.rpc import Rpc
from skerry.runtime.errors import SkerryError
from skerry.store.leadership import Leadership
from skerry.store.messages import Config, node_of
from skerry.store.operations import STATUS, MemberChange, changed_members
from skerry.store.replica import Replica

log = logging.getLogger(__name__)

DEAD_AFTER_S = 60.0
LOOK_EVERY_S = 5.0
# Between the promotion and the demotion the group survives no further failure, so that is brief.
NEXT_STEP_S = 0.05
STATUS_TIMEOUT_S = 2.0


class Spares:
    def __init__(self, rpc: Rpc, replica: Replica) -> None:
        self._rpc, self._replica, self._raft = rpc, replica, replica.raft
        replica.while_leading(self._keep_the_voters_alive)

    async def _keep_the_voters_alive(self) -> None:
        sleep = self._rpc.runtime.beat.sleep
        while True:
            await sleep(NEXT_STEP_S if self._half_replaced() else LOOK_EVERY_S)
            # A step that is refused, as when the spare has not caught up, is tried again.
            with suppress(SkerryError):
                self._step(await self._running_outsiders())

    def _step(self, outsiders: list[str]) -> None:
        transactions = self._replica.transactions
        if transactions is None or not self._raft.log.config_is_committed:
            return
        if config := self._next_members(transactions.leadership, outsiders):
            transactions.leadership.reconfigure(config)
            self._replica.wake()

    def _next_members(self, leadership: Leadership, outsiders: list[str]) -> Config | None:
        config, followers = self._raft.log.config, leadership.followers
        if pair := self._half_replaced():
            return self._demote_one(leadership, config, *pair)
        near = (name for name in config.learners if not node_of(name))
        spare = next((name for name in near if followers[name].is_live), None)
        if removed := next(filter(self._was_removed, config.learners), None):
            return changed_members(self._rpc, self._raft, MemberChange("remove", removed))
        if spare and (dead := self._dead_voter()):
            promoted = changed_members(self._rpc, self._raft, MemberChange("promote", spare))
            return replace(promoted, replaced=(dead, spare))
        if outsiders and self._rpc.name in config.voters:
            return changed_members(self._rpc, self._raft, MemberChange("add_learner", outsiders[0]))
        return None

    def _was_removed(self, name: str) -> bool:
        """`skerry group remove` changes the map last, so its node may have been taken in again."""
        topology, site = self._rpc.topology, self._rpc.group
        return topology.member(name) is None and name in dict(topology.group(site).revoked)

    def _demote_one(self, leadership: Leadership, config: Config, dead: str, spare: str) -> Config:
        is_back = dead == self._rpc.name or leadership.followers[dead].is_live
        loser = spare if is_back and spare != self._rpc.name else dead
        smaller = changed_members(self._rpc, self._raft, MemberChange("remove", loser))
        if loser == dead:
            self._rpc.runtime.counts["store_replacements"] += 1
            log.warning("%s has stayed dead, so its vote goes to the spare %s", dead, spare)
        replaced = config.replaced if loser == dead else None
        return replace(smaller, learners=(*smaller.learners, loser), replaced=replaced)

    def _half_replaced(self) -> tuple[str, str] | None:
        config = self._raft.log.config
        return config.replaced if set(config.replaced or ()) <= set(config.voters) else None

    def _dead_voter(self) -> str | None:
        """One that is only recovering, or is reached by a detour, is silent but not dead."""
        raft, now = self._raft, self._rpc.runtime.clock.monotonic()
        if not raft.leadership or raft.name not in raft.log.config.voters:
            return None
        for name, follower in raft.leadership.followers.items():
            if (
                follower.is_voter
                and not node_of(name)
                and follower.silent_beats * raft.timing.heartbeat_s >= DEAD_AFTER_S
                and not self._rpc.has_heard_within(name, DEAD_AFTER_S)
                and not raft.detours.carrier_for(name, now)
            ):
                return name
        return None

    async def _running_outsiders(self) -> list[str]:
        rpc, config, running = self._rpc, self._raft.log.config, []
        for name in () if self._half_replaced() else rpc.topology.names_in(rpc.group):
            if name not in config.voters + config.learners:
                with suppress(SkerryError):
                    running.append((await rpc.call(name, STATUS, None, STATUS_TIMEOUT_S)).name)
        return running
