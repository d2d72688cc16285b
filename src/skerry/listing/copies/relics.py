"""Each project's latest graves of those that its sites' copies have had to drop.

A small project polls seldom and deletes little, so these serve it for long after the busy projects
have filled the room for graves. They stay on the shelves, and are not passed on to other nodes.
"""

from collections import OrderedDict, defaultdict, deque
from collections.abc import Iterator
from itertools import count

from skerry.listing.rows import Row, project_of

# Its project and its row, and the time by which it had arrived.
Relic = tuple[bytes, Row, float]


class Relics:
    def __init__(self) -> None:
        # Both have the oldest first.
        self._by_number: OrderedDict[int, Relic] = OrderedDict()
        self._numbers_of = defaultdict[bytes, deque[int]](deque)
        self._numbers, self._size_bytes = count(), 0

    def add(self, row: Row, heard_at: float, most: int, most_bytes: float) -> Iterator[Relic]:
        """Yields those that it displaces. `most` is of one project."""
        (own := self._numbers_of[project := project_of(row)]).append(next(self._numbers))
        self._by_number[own[-1]] = project, row, heard_at
        self._size_bytes += len(row)
        if len(own) > most:
            yield self._take_oldest(project)
        while self._size_bytes > most_bytes:
            yield self._take_oldest(next(iter(self._by_number.values()))[0])

    def _take_oldest(self, project: bytes) -> Relic:
        relic = self._by_number.pop((own := self._numbers_of[project]).popleft())
        self._size_bytes -= len(relic[1])
        if not own:
            del self._numbers_of[project]
        return relic
