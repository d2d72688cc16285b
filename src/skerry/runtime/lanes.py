"""Where work waits at a node's door: a lane for each project and kind, served in fair shares."""

import math
from collections import deque
from collections.abc import Callable
from heapq import heappop, heappush
from itertools import count

import msgspec

from skerry.runtime.budget import Budget
from skerry.runtime.charges import Ticket
from skerry.runtime.errors import Overloaded

# So many requests keep a gate in use until more have come.
ENOUGH = 48
# It is called once: with None to begin, or with the refusal.
Then = Callable[[Overloaded | None], None]


class Kind(msgspec.Struct, eq=False, frozen=True):
    # Lanes that wait are served in inverse proportion to this.
    price: float
    # It is refused only by a lane that is full, or after its longest wait.
    is_spared: bool = False
    # A change needs the rest of its ten seconds, or its outcome would be unknown.
    longest_wait_s: float = 3.0
    # It needs nothing but this process, and so takes no turn.
    is_glance: bool = False


# A read of one server: from this replica, or from anywhere. A poll reads a server that is new.
GLANCE, POLLING_GLANCE = Kind(16, is_glance=True), Kind(1, True, 8.0, is_glance=True)
LOOKUP, POLL = Kind(2), Kind(1, True, 8.0)
# A delete frees more than it costs, and a revocation must not wait for the flood that it ends.
URGENT = Kind(1, is_spared=True)
CHANGE, READ = Kind(4), Kind(16)


class Lane:
    def __init__(self, project_id: str, kind: Kind, gate: "Gate", now: float) -> None:
        self.project_id, self.kind, self.gate = project_id, kind, gate
        self.waiting: deque[tuple[Ticket, Then]] = deque()
        # When one of its requests last began, or it began to wait.
        self.served_at = now
        # The first and the latest of a run of newcomers that found it crowded.
        self.crowded_since = self.crowded_at = -math.inf
        self.paid, self.is_listed = 0.0, False
        # Since the door last looked.
        self.joined = self.served = 0
        # Set while it is overrun.
        self.refusals: Budget | None = None

    def is_crowded(self, but_for: int = 0) -> bool:
        """Whether enough wait at its gate to keep that in use, and it has its share of them."""
        gate, length = self.gate, len(self.waiting) - but_for
        is_enough = gate.waiting - but_for >= gate.enough
        return is_enough and length > 0 and length * (len(gate.order) + 1) >= gate.enough


class Gate:
    """Start-time fair queueing. A lane that was empty has paid nothing, so it is served first."""

    def __init__(self, most_places: int, fewest_places: int) -> None:
        self.places, self._most, self._fewest = most_places, most_places, fewest_places
        self.waiting, self.enough = 0, ENOUGH
        self.order: list[tuple[float, int, Lane]] = []
        self._paid, self._numbers = 0.0, count()

    def fit(self, narrowing: float) -> None:
        self.places = max(round(self._most / narrowing), self._fewest)
        self.enough = max(round(ENOUGH / narrowing), self._fewest)

    def list(self, lane: Lane) -> None:
        lane.is_listed, lane.paid = True, max(lane.paid, self._paid)
        heappush(self.order, (lane.paid, next(self._numbers), lane))

    def take(self, is_due: Callable[[Lane], bool]) -> tuple[Lane, Ticket, Then] | None:
        """The first request of the first lane that is due."""
        order, passed, taken = self.order, [], None
        while order and not taken:
            entry = heappop(order)
            if not (lane := entry[2]).waiting:
                lane.is_listed = False
            elif is_due(lane):
                taken = lane, *lane.waiting.popleft()
                self._paid = max(self._paid, lane.paid)
                lane.paid, lane.is_listed = self._paid + lane.kind.price, False
                if lane.waiting:
                    self.list(lane)
            else:
                passed.append(entry)
        for entry in passed:
            heappush(order, entry)
        return taken
