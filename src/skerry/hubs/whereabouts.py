"""Where a hub's far replica may be, and whom a rebooted hub of one must hear before it serves."""

import asyncio
from contextlib import suppress

from msgspec.structs import replace

from skerry.hubs.protocol import ASK_WITHIN_S, places
from skerry.net.rpc import Rpc
from skerry.net.topology import Group
from skerry.runtime.errors import SkerryError
from skerry.runtime.repeating import Then, repeat
from skerry.store.founding import leap
from skerry.store.messages import HardState, node_of
from skerry.store.parents import PARENTS
from skerry.store.recovery import Recovery

# After this much silence, a hub of one takes itself for cut off.
PATIENCE_S = 3.0
ASK_AGAIN_S = 0.25, 10.0


class Whereabouts:
    def __init__(self, rpc: Rpc) -> None:
        self._rpc = rpc
        # The longest list of its parents that another node has given.
        self._told: tuple[str, ...] = ()
        self._has_heard_region = False
        # The silent node that has its copy, while the others of that site answer.
        self.awaited = ""

    @property
    def hub(self) -> Group:
        hub, told = self._rpc.topology.group(self._rpc.group), self._told
        if len(told) > len(hub.parents):
            return replace(hub, parent=told[-1], former_parents=told[:-1])
        return hub

    def places(self, since_turn: int | None = None) -> list[str]:
        return places(self._rpc.topology, self.hub, since_turn)

    async def ask_for_parents(self) -> None:
        async def ask(group: str) -> None:
            told = await self._rpc.call_group(group, PARENTS, None, ASK_WITHIN_S)
            self._told = max(self._told, told, key=len)

        async def ask_parent() -> None:
            with suppress(SkerryError):
                await ask(self.hub.parent)

        async def ask_region() -> None:
            await ask(self.hub.region)
            self._has_heard_region = True

        async def step() -> Then:
            await asyncio.gather(ask_parent(), ask_region())
            return Then.STOP

        await repeat(self._rpc.runtime, "ask for the hub's parents", step, retry_s=ASK_AGAIN_S)

    def may_resume(self, recovery: Recovery, state: HardState, waited_s: float) -> bool:
        """Once it has heard all that may have a later log, or has given the silent ones up."""
        config, self.awaited = recovery.config, ""
        silent = set(self.places(config.turn)) - recovery.heard - (recovery.given_up or set())
        if not silent and (self._has_heard_region or recovery.given_up is not None):
            return True
        if not recovery.is_vouched_for:
            if state.damaged or waited_s < PATIENCE_S:
                return False
            for node in map(node_of, silent.intersection(config.learners)):
                if self._hears_a_neighbour_of(node):
                    self.awaited = node
                    return False
        recovery.do_without(silent, leap(self._rpc.runtime.clock.wall(), state.term))
        return True

    def _hears_a_neighbour_of(self, node: str) -> bool:
        neighbours = self._rpc.topology.names_in(node.partition("/")[0])
        return any(self._rpc.has_heard_within(name, PATIENCE_S) for name in neighbours)
