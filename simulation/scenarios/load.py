"""Sends a random mix of requests, and hands each answer to its judge."""

import logging
from collections import Counter
from collections.abc import Callable

from simulation.checks import Violation
from simulation.fleet import Client, Fleet, Reply
from simulation.world import Pending

log = logging.getLogger(__name__)

LONGEST_ANSWER_S = 10.0
# A download is broken off after this long with no data, and the images here have one further piece.
LONGEST_STREAM_S = 30.0
# A request's deadline runs through these times, so waits for a core then cannot make it late.
UNEXCUSED_S = (2.0, 8.0)
NOT_SERVED = (429, 503, 504)

Habit = Callable[[], None]


class Load:
    def __init__(self, fleet: Fleet, sites_stay_up: bool) -> None:
        """With `sites_stay_up`, a site must serve whatever it can decide alone."""
        self.fleet, self.world = fleet, fleet.world
        self.chance = fleet.world.random_for("load")
        self.tally: Counter[str] = Counter()
        self.waiting = 0
        self.is_running = False
        self._sites_stay_up = sites_stay_up
        self._serial = 0

    def start(self, habits: dict[Habit, tuple[float, ...]], mean_gap_s: float) -> None:
        """Each habit lists the weights that it may have, and a seed picks one of them."""
        chance = self.chance
        weights = [chance.choice(choices) for choices in habits.values()]

        def carry_on() -> None:
            if self.is_running:
                (habit,) = chance.choices(list(habits), weights)
                for _ in range(chance.choice((1, 1, 1, 3))):
                    habit()
                self.world.after(chance.expovariate(1 / mean_gap_s), carry_on)

        self.is_running = True
        carry_on()

    def unique(self, prefix: str) -> str:
        self._serial += 1
        return f"{prefix}{self._serial}"

    def somewhere(self, client: Client, site: str | None = None) -> Client:
        nodes = self.fleet.nodes(site or self.chance.choice(self.fleet.sites))
        return client.at(self.chance.choice(nodes))

    def site_of(self, client: Client) -> str:
        return self.fleet[client.endpoint].identity.site

    def require_served(self, what: str, reply: Reply) -> None:
        if self._sites_stay_up and reply.status in NOT_SERVED:
            raise Violation("a cut site keeps serving", f"{what} got {reply}")

    def follow(
        self,
        what: str,
        client: Client,
        pending: Pending[Reply],
        statuses: tuple[int, ...],
        judge: Callable[[float, Reply], None],
        is_local: bool = False,
    ) -> None:
        """`judge` is given the time at which the request was sent, and its answer."""
        endpoint = self.fleet[client.endpoint]
        log.debug("%s -> %s", endpoint.name, what)
        loop, lacked_s = endpoint.loop, endpoint.loop.core_time.waited_s
        midway: list[float] = []
        for after_s in UNEXCUSED_S:
            self.world.after(after_s, lambda: midway.append(loop.core_time.waited_s))

        def answered(_: Pending[Reply]) -> None:
            self.waiting -= 1
            if isinstance(pending.error, ConnectionError):
                return
            reply = pending.result()
            log.debug("%s <- %s: %d %s", endpoint.name, what, reply.status, reply.body[:200])
            self.tally[f"answers {reply.status}"] += 1
            if reply.status not in statuses + NOT_SERVED:
                raise Violation("only documented answers", f"{what} got {reply}")
            if is_local:
                self.require_served(f"{endpoint.name}: {what}", reply)
            resumed_at = max(endpoint.resumed_at, pending.process.resumed_at)
            waited_s = self.world.now - max(pending.began_at, resumed_at)
            # The promise is for a node that has a core. Its waits for one count as a pause does.
            if len(midway) == len(UNEXCUSED_S):
                waited_s -= midway[0] - lacked_s + loop.core_time.waited_s - midway[1]
            streamed_s = min(reply.streamed_s, max(waited_s, 0.0))
            if waited_s - streamed_s > LONGEST_ANSWER_S or streamed_s > LONGEST_STREAM_S:
                raise Violation("every request is answered in time", f"{what}: {waited_s:.1f} s")
            judge(pending.began_at, reply)

        self.waiting += 1
        pending.then(answered)
