"""The attempts of one group call, and what they show about the nodes that carry them.

An attempt that its carrier may have lost says nothing about its member. So that member gets one
more, by another way. Overloaded carriers fall silent too, so a node has only so many permits for
this, and none while it runs late itself. A carrier that keeps talking is never gone around.
"""

from collections.abc import Collection
from typing import Any

from skerry.net.channel import Call
from skerry.runtime.budget import Budget
from skerry.runtime.strain import Strain

# Longer than the slowest round trip, and shorter than the time between two hedges.
CARRIER_SILENCE_S = 0.4
# In calls. A frozen neighbour catches about three of a node's calls at the peak.
PERMITS_PER_S = 0.5
MAX_PERMITS_SAVED = 16


class Attempts:
    """Times are seconds since the group call began."""

    def __init__(self, members: list[str], permits: Budget, strain: Strain) -> None:
        self.untried = list(members)
        self.began_s: dict[Call[Any], float] = {}
        self.silent_carriers: Collection[str] = ()
        self.has_permit = False
        self._members, self._permits, self._strain = members, permits, strain
        self._no_second_way: tuple[str, ...] = ()

    def look_at_carriers(self, running: list[Call[Any]], now_s: float) -> None:
        if self._strain.was_late_lately:
            self.silent_carriers = ()
            return
        stuck = [
            call
            for call in running
            if call.is_carried
            and now_s - self.began_s[call] >= CARRIER_SILENCE_S
            and not (call.channel and call.channel.has_heard_within(CARRIER_SILENCE_S))
        ]
        self.silent_carriers = [call.next_hop for call in stuck]
        for call in stuck:
            self.try_another_way(call.target)

    def try_another_way(self, member: str) -> None:
        if self._strain.was_late_lately:
            return
        self.has_permit = self.has_permit or self._permits.take()
        if self.has_permit and member not in self._no_second_way and member not in self.untried:
            self._no_second_way += (member,)
            self.untried.append(member)

    def follow(self, hint: str | None) -> None:
        if hint in self.untried:
            self.untried.remove(hint)
            self.untried.insert(0, hint)

    def start_round(self, running: list[Call[Any]]) -> None:
        busy = [call.target for call in running]
        self.untried = [member for member in self._members if member not in busy]

    def try_no_more(self) -> None:
        self.untried, self._no_second_way = [], tuple(self._members)
