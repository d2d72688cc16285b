"""The way between two replicas whose own link is broken: through a third.

A leader reaches a majority. So any voter that reaches one too has a neighbour in common with it.

A voter that reaches a majority may also be too far behind to be elected, while none of the others
reaches one. It then carries their votes. The winner brings it up to date, and soon steps down.
"""

from skerry.store.timing import Timing

LEASE_BEATS = 4


class Detours:
    """Each lapses unless it is renewed."""

    def __init__(self, timing: Timing) -> None:
        self._lease_s = LEASE_BEATS * timing.heartbeat_s
        self.ways: dict[str, tuple[str, float]] = {}
        self._offers: dict[str, float] = {}

    def carrier_for(self, member: str, now: float) -> str | None:
        way = self.ways.get(member)
        return way[0] if way and now < way[1] else None

    def open(self, member: str, carrier: str, now: float) -> None:
        self.ways[member] = carrier, now + self._lease_s

    def close(self, member: str) -> None:
        self.ways.pop(member, None)

    def close_all(self) -> None:
        self.ways.clear()

    def take_offer(self, carrier: str, now: float) -> None:
        self._offers[carrier] = now + self._lease_s

    def vote_carriers(self, member: str, now: float) -> list[str]:
        return [name for name, until in self._offers.items() if now < until and name != member]
