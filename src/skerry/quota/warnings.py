"""Fetching rights on the calls that tools make just before a launch. It is only advice.

Such a call does not say how large the launch will be, so a site fetches what most of the project's
launches have needed. The centre puts that on the map. See journal/design/quota-warnings.md.
"""

import math
from dataclasses import dataclass, field
from enum import Enum
from functools import reduce

from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.quota.exposure import MOST_WITHOUT_SERVERS
from skerry.quota.idle.map import IdleMap, key_of

# A warning was true if a launch follows within this long.
TRUE_WITHIN_MS = 2000
# After a false one, that sign is ignored for so many times longer than the last time.
WARIER = 8
# The rights that one warning asked for may take this long to come.
FETCH_MS = 300


class Sign(Enum):
    LOGIN = "login"
    IMAGE = "image"
    FLAVOR = "flavor"
    PORT = "port"


def draw_name(project_id: str) -> str:
    """Stands for a project on the map, where its entry is a draw and not idle rights."""
    return f"{project_id} draw"


def usual_draw(idle_map: IdleMap, project_id: str) -> Size:
    draws = (size for _, size in idle_map.holders(key_of(draw_name(project_id))))
    return reduce(Size.at_least, draws, NOTHING)


@dataclass(slots=True)
class _Doubt:
    pause_ms: int
    until_ms: int
    seen_at_ms: int


@dataclass(slots=True)
class Wariness:
    """Of one project at one site. A dashboard's polls are heeded ever more seldom."""

    doubts: dict[Sign, _Doubt] = field(default_factory=dict)
    fetched_at_ms: float = -math.inf

    def heeds(self, sign: Sign, now_ms: int) -> bool:
        if doubt := self.doubts.get(sign):
            doubt.seen_at_ms = now_ms
        return now_ms >= max(self.fetched_at_ms + FETCH_MS, doubt.until_ms if doubt else 0)

    def note_fetch(self, sign: Sign, now_ms: int) -> None:
        """The warning counts as false until a launch follows."""
        pause_ms = self.doubts[sign].pause_ms * WARIER if sign in self.doubts else TRUE_WITHIN_MS
        self.doubts[sign], self.fetched_at_ms = _Doubt(pause_ms, now_ms + pause_ms, now_ms), now_ms

    def note_launch(self, at_ms: int) -> None:
        for sign, doubt in list(self.doubts.items()):
            if 0 <= at_ms - doubt.seen_at_ms <= TRUE_WITHIN_MS:
                del self.doubts[sign]


@dataclass(slots=True)
class Ration:
    """What a site with servers has lately paid on the warnings of sites that have none.

    Those cannot bound it themselves, as their maps may be old and many may ask at once.
    """

    paid: Size = NOTHING
    until_ms: int = 0

    def take(self, wanted: Size, spare: Size, now_ms: int) -> Size:
        paid = self.paid if now_ms < self.until_ms else NOTHING
        if amount := wanted.at_most((spare + paid).part(MOST_WITHOUT_SERVERS).beyond(paid)):
            self.paid, self.until_ms = paid + amount, now_ms + TRUE_WITHIN_MS
        return amount
