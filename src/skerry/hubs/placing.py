"""The leader of a hub of one or two keeps one far replica, on a live node of its parent."""

import asyncio
import math
from contextlib import suppress

from msgspec.structs import replace

from skerry.hubs.protocol import ASK_WITHIN_S, COMPARE, holdings
from skerry.hubs.whereabouts import Whereabouts
from skerry.net.rpc import Rpc
from skerry.runtime.errors import SkerryError
from skerry.runtime.repeating import repeat
from skerry.store.leadership import Leadership
from skerry.store.messages import Config, node_of
from skerry.store.replica import Replica

LOOK_EVERY_S = 0.5
# Longer than a node's restart. A move copies the hub's whole state across the WAN.
MOVE_AFTER_S = 15.0
# While it has no far replica in place, and while it only awaits a silent node or a file's removal.
ASK_EVERY_S, ASK_SELDOM_S = 2.0, 20.0
FEWEST_VOTERS = 3


class Placing:
    def __init__(self, rpc: Rpc, replica: Replica, whereabouts: Whereabouts) -> None:
        self._rpc, self._replica, self._whereabouts = rpc, replica, whereabouts
        self._log, self._now = replica.raft.log, rpc.runtime.clock.monotonic
        self._asked_at = -math.inf
        # In this term: the places whose copies lie in none of the log's gaps.
        self._compared: set[str] = set()
        self._set_aside: dict[str, tuple[str, ...]] | None = None

    async def run(self) -> None:
        self._asked_at, self._compared, self._set_aside = -math.inf, set(), None
        await repeat(self._rpc.runtime, "place the far replica", self._step, every_s=LOOK_EVERY_S)

    def troubles(self, leadership: Leadership) -> list[str]:
        config, parent = self._log.config, self._whereabouts.hub.parent
        is_lone, committed = len(config.voters) == 1, self._log.base_at(self._log.commit).config
        far = [config.keeper] if is_lone else list(filter(node_of, config.voters))
        live = [name for name in far if name and leadership.followers[name].is_live]
        troubles = [
            f"Its disk once went back. {node_of(name)} keeps the writes that it lost in {file}."
            for name, files in (self._set_aside or {}).items()
            for file in files
        ]
        if not live or config.keeper != committed.keeper:
            cost = "new writes are on one disk" if is_lone else "it needs both of its servers"
            troubles.append(f"It has no replica that keeps up at its parent {parent}, so {cost}.")
        elif committed.turn < len(self._whereabouts.hub.former_parents):
            troubles.append(f"Its replica has yet to move to its new parent {parent}.")
        return troubles

    async def _step(self) -> None:
        is_adrift, answering = not any(map(self._is_in_place, self._far())), list[str]()
        is_open = self._log.config.gaps or self._set_aside is None or any(self._set_aside.values())
        rest_s = ASK_EVERY_S if is_adrift else ASK_SELDOM_S if is_open else math.inf
        if rest_s < math.inf and self._now() >= self._asked_at + rest_s:
            answering = await self._ask()
            self._asked_at = self._now()
        if (transactions := self._replica.transactions) and self._log.config_is_committed:
            config = self._next_members(transactions.leadership, answering)
            if config.gaps and self._compared.issuperset(self._everywhere()):
                config = replace(config, gaps=())
            if config != self._log.config:
                transactions.leadership.reconfigure(config)
                self._replica.wake()

    def _everywhere(self) -> list[str]:
        """A gap's copy may be at any parent, as the disk may have gone back past a change."""
        return self._whereabouts.places(since_turn=0)

    async def _ask(self) -> list[str]:
        """Returns the places that may take the far replica."""
        if gaps := self._log.config.gaps:
            unheard = (name for name in self._everywhere() if name not in self._compared)
            await asyncio.gather(*map(self._compare, unheard))
        usual = self._whereabouts.places()
        if held := await holdings(
            self._rpc, list(dict.fromkeys([*usual, *sorted(self._compared)]))
        ):
            self._set_aside = {name: each.set_aside for name, each in held.items()}
        return [name for name in usual if name in held and (not gaps or name in self._compared)]

    async def _compare(self, name: str) -> None:
        with suppress(SkerryError):
            lost = await self._rpc.call(node_of(name), COMPARE, self._log.config.gaps, ASK_WITHIN_S)
            # An epoch that began since that gap has already answered for it.
            if lost and self._replica.view.restored_at < lost.gap_end:
                evidence = f"{node_of(name)} had its log up to entry {lost.last[1]}"
                return self._replica.admit_loss(evidence, max(lost.gap_end, *lost.last))
            self._compared.add(name)

    def _far(self) -> list[str]:
        return list(filter(node_of, self._log.config.voters + self._log.config.learners))

    def _is_in_place(self, name: str) -> bool:
        raft = self._replica.raft
        silent_beats = raft.leadership.followers[name].silent_beats if raft.leadership else 0
        is_heard = silent_beats * raft.timing.heartbeat_s < MOVE_AFTER_S
        return is_heard and name in self._whereabouts.places()

    def _next_members(self, leadership: Leadership, answering: list[str]) -> Config:
        """One step: a new far replica learns, takes the old one's part, and then that one goes."""
        config, far = self._log.config, self._far()
        near_voters = sum(name not in far for name in config.voters)
        if near_voters >= FEWEST_VOTERS:
            return _without(config, far[0]) if far else config
        if not (chosen := next(filter(self._is_in_place, reversed(far)), None)):
            # In a cut none answers, and the old one stays, as it has most of the log.
            if not (new := next((name for name in answering if name not in far), None)):
                return config
            if failed := [name for name in far if name not in (*config.voters, config.keeper)]:
                return _without(config, failed[0])
            return replace(config, learners=(*config.learners, new))
        if chosen not in (*config.voters, config.keeper):
            if len(far) == 1 or not leadership.is_level(chosen):
                return config  # A lone leader awaits its only learner by itself.
            if near_voters == 1:
                return replace(config, keeper=chosen)
            return replace(_without(config, chosen), voters=(*config.voters, chosen))
        if others := [name for name in far if name != chosen]:
            return _without(config, others[0])
        return replace(config, turn=len(self._whereabouts.hub.former_parents))


def _without(config: Config, name: str) -> Config:
    voters = tuple(each for each in config.voters if each != name)
    learners = tuple(each for each in config.learners if each != name)
    keeper = "" if config.keeper == name else config.keeper
    return replace(config, voters=voters, learners=learners, keeper=keeper)
