"""The one excuse for a site with a majority: it lost a replica and its witnesses at once."""

from collections import defaultdict

from simulation.faults import LONGEST_FAULT_S
from simulation.fleet import Reply
from simulation.world import World

# As docs/guarantees.md states it.
AT_ONCE_S = 2.0
RESUMES_WITHIN_S = 1.0


class HoldUps:
    def __init__(self, world: World) -> None:
        self._world = world
        self._replica_lost_at: dict[str, float] = {}
        self._witnesses_lost_at: dict[str, list[float]] = defaultdict(list)

    def lose_replica(self, site: str) -> None:
        self._replica_lost_at[site] = self._world.now

    def lose_witnesses(self, site: str) -> None:
        self._witnesses_lost_at[site].append(self._world.now)

    def explain(self, reply: Reply) -> bool:
        """Only a refusal that gives this cause, and only while the replica may still be away."""
        text = reply.body.decode()
        return any(
            f"{site}/" in text
            and "is held up: it has lost a replica" in text
            and self._world.now - lost_at <= LONGEST_FAULT_S + RESUMES_WITHIN_S
            and any(abs(at - lost_at) <= AT_ONCE_S for at in self._witnesses_lost_at[site])
            for site, lost_at in self._replica_lost_at.items()
        )
