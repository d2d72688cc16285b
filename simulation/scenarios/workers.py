"""Faults of API workers, which strike beside a storm's own."""

from collections import Counter
from random import Random

from simulation.faults import Storm
from simulation.fleet import Fleet
from simulation.fleet.workers import HEALTHY_DELAY_S, MOST_WORKERS, WorkerProcess
from skerry.node.workers.pool import POSTING_WAITS_PER_S

MEAN_GAP_S = 0.7
# Rounds are dear to simulate, so one node posts at a time.
POSTING_S = 2.0


class WorkerFaults:
    def __init__(self, fleet: Fleet, storm: Storm, may_end_connections: bool) -> None:
        self._fleet, self._storm = fleet, storm
        self._chance = fleet.world.random_for("worker faults")
        self._kinds = [self._slow, self._resize]
        if may_end_connections:
            self._kinds += [self._kill, self._freeze]
        self.counts: Counter[str] = Counter()
        if fleet.layout.workers:
            self._strike()
            self._post_by_turns(fleet.world.random_for("posting nodes"))

    def _post_by_turns(self, chance: Random) -> None:
        """As if each node in turn were very busy."""
        if self._storm.is_raging:
            pool, after = (
                chance.choice(list(self._fleet.crews.values())).pool,
                self._fleet.world.after,
            )
            after(POSTING_S, setattr, pool, "posting_waits_per_s", POSTING_WAITS_PER_S)
            after(POSTING_S, self._post_by_turns, chance)
            pool.posting_waits_per_s = 0

    def _strike(self) -> None:
        if self._storm.is_raging:
            nodes = [node for site in self._fleet.sites for node in self._fleet.nodes(site)]
            if workers := [child for node in nodes for child in node.children]:
                kind, worker = self._chance.choice(self._kinds), self._chance.choice(workers)
                self._storm.note("%s %s", kind.__name__[1:], worker.name)
                self.counts[f"{kind.__name__[1:]}_worker"] += 1
                kind(worker)
            self._fleet.world.after(self._chance.expovariate(1 / MEAN_GAP_S), self._strike)

    def _kill(self, worker: WorkerProcess) -> None:
        worker.kill()

    def _freeze(self, worker: WorkerProcess) -> None:
        worker.pause()
        self._storm.later(worker.resume)

    def _slow(self, worker: WorkerProcess) -> None:
        worker.delay_s = self._chance.choice((0.01, 0.05, 0.2))
        self._storm.later(lambda: setattr(worker, "delay_s", HEALTHY_DELAY_S))

    def _resize(self, worker: WorkerProcess) -> None:
        node = worker.parent
        wanted = self._chance.randint(1, MOST_WORKERS - 1)
        node.loop.after(0.0, self._fleet.crews[node.name].pool.want, wanted)
