"""A busy leader has its followers rehearse its agents' reports.

A script comes only as the answer to the leader's own call, so an agent has no way to send one.
"""

import asyncio
import math
from collections.abc import Callable

from skerry.compute.agents.protocol import Report
from skerry.mapper import Homes
from skerry.net.rpc import Method
from skerry.net.topology import Identity
from skerry.runtime.errors import SkerryError

# A follower that takes longer, or is of 0.6.0, is left alone for a while.
ANSWER_WITHIN_S, LEFT_ALONE_S = 0.15, 2.0
# About half a millisecond's work, after which the follower sees to its log and its clients.
REPORTS_A_TURN = 8

# The revision that the follower should have first, and the reports. It returns a script for each.
Asked = tuple[int, list[Report]]
REHEARSE: Method[Asked, list[bytes]] = Method("compute.rehearse_reports", Asked, list[bytes])


def serve_rehearsals(homes: Homes, prepare: Callable[[Report], bytes]) -> None:
    async def rehearse(_: Identity, asked: Asked) -> list[bytes]:
        revision, reports = asked
        if homes.local.revision < revision:
            await homes.sync(ANSWER_WITHIN_S)
        scripts = []
        for report in reports:
            scripts.append(prepare(report))
            if len(scripts) % REPORTS_A_TURN == 0:
                await asyncio.sleep(0)
        return scripts

    homes.rpc.serve(REHEARSE, rehearse, homes.rpc.own_group)


class Rehearsers:
    """The leader's followers, which take turns."""

    def __init__(self, homes: Homes) -> None:
        self._homes, self._rpc, self._now = homes, homes.rpc, homes.runtime.clock.monotonic
        self._failed_at: dict[str, float] = {}
        self._turn = 0

    async def scripts_for(self, reports: list[Report]) -> list[bytes]:
        """Each is empty if nobody has made one."""
        homes, rpc, since = self._homes, self._rpc, self._now() - LEFT_ALONE_S
        others = (name for name in homes.topology.names_in(homes.group) if name != rpc.name)
        rested = (name for name in others if self._failed_at.get(name, -math.inf) < since)
        if able := list(filter(rpc.is_connected, rested)):
            self._turn += 1
            name, asked = able[self._turn % len(able)], (homes.local.revision, reports)
            try:
                return await rpc.call(name, REHEARSE, asked, ANSWER_WITHIN_S)
            except SkerryError:
                self._failed_at[name] = self._now()
        return [b""] * len(reports)
