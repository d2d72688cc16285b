"""Charges each project for the processor time that it causes here, and paces one that takes most.

Nothing is timed call by call. A request's ticket goes with whatever is done for it, in any task and
on any node, and a few hundred times in each second of CPU the process looks whose work is running.
So every route is covered, and a request pays only for carrying its ticket
(journal/design/charges.md).
"""

import asyncio
import math
import signal
import time
from collections import Counter
from collections.abc import Callable
from contextvars import Context, ContextVar

import msgspec

SAMPLE_EVERY_S = 0.005
# Below this share of its core a process paces nobody, and each look finds its caches cold.
QUIET_SHARE, QUIET_SAMPLE_EVERY_S = 0.1, 0.025
REVIEW_EVERY_S = 0.025
# How far back it looks, for shares of the core and for the cost of a request.
SHARE_MEMORY_S, COST_MEMORY_S = 0.2, 1.0
# Shares of the core. A process has room below the first, and for a lone project below the second.
ROOM_SHARED, ROOM_ALONE = 0.7, 0.95
# Only a flood then begins to be paced, and other projects share a full core by taking turns.
ROOM_SHORT_HANDED = 1.0
# A project is never held below this share of the core, nor below this share of all projects' use.
LEAST_SHARE, FAIR_SHARE = 0.1, 0.4
# Nor is it paced while it has had less than this of all projects' use over COST_MEMORY_S. In a
# general overload each project fills some moment, and the door's lanes are fair to them all.
LEAST_FLOOD = 0.33
# A project is alone once no other has been seen for this long.
COMPANY_S, MAX_SEEN = 2.0, 256
# A paced project may catch up by this much, since timers ring late.
SLACK_S = 0.002
# A request that has begun has a deadline, and others may be queued behind it.
LONGEST_GIVING_WAY_S = 0.1
# Its pacing ends once none of its requests has had to wait for this long.
RELEASE_AFTER_S = 1.0
# For this long after a change of leader, a full core is what the election held up, and no flood.
CATCH_UP_S = 3.0
# From the first share of its core to the second, a process makes its batches up to so much longer.
STRETCH_FROM, STRETCH_FULLY_AT, MOST_STRETCH = 0.55, 0.8, 2.5
# A timer that a request has set keeps its ticket, and may go on setting itself for ever.
TICKET_LIFE_S = 10.0


class Ticket(msgspec.Struct, eq=False):
    project_id: str
    is_delete: bool
    since: float
    was_shed: bool = False


ticket: ContextVar[Ticket | None] = ContextVar("ticket", default=None)


class Pace(msgspec.Struct):
    waited_at: float
    gap_s: float = 0.0
    began_at: float = -math.inf
    # Both fade, so their ratio is what a request has lately cost.
    spent_s: float = 0.0
    begun: float = 0.0


class Charges:
    def __init__(self, now: Callable[[], float], counts: Counter[str]) -> None:
        self.paced: dict[str, Pace] = {}
        # The projects that have asked since the last review. Samples would miss the modest ones.
        self.seen: dict[str, None] = {}
        self._latest_seen: list[tuple[str, float]] = []
        self._now, self._counts, self._reviewed_at = now, counts, now()
        self._busy = 0.0
        # A message costs the same however much it carries, and a full core delays all of them.
        self.stretch = 1.0
        # While its group lacks a member, it needs its spare room for that member's clients.
        self.is_short_handed: Callable[[], bool] = lambda: False
        self._leader: str | None = None
        self.catches_up_until = -math.inf
        self._shares: dict[str, float] = {}
        self._lately_s: dict[str, float] = {}
        # Since the last review. Work that no project caused is under None.
        self._spent_s: dict[str | None, float] = {}

    def charge(self, running: Ticket | None, cpu_s: float) -> None:
        now = self._now()
        payer = running.project_id if running and now - running.since < TICKET_LIFE_S else None
        self._spent_s[payer] = self._spent_s.get(payer, 0.0) + cpu_s
        self._review(now)

    def see(self, project_id: str) -> None:
        if len(self.seen) >= MAX_SEEN:
            self.seen.clear()
        self.seen[project_id] = None

    def is_dear(self, project_id: str, share: float) -> bool:
        """Whether it is paced, or has lately taken more than that share of the core."""
        return project_id in self.paced or self._shares.get(project_id, 0.0) > share

    def unpaid_share(self) -> float:
        """Of the core, for work that no project was charged for."""
        return self._busy - sum(self._shares.values())

    def note_leader(self, leader: str | None) -> None:
        if leader and leader != self._leader:
            if self._leader:
                self.catches_up_until = self._now() + CATCH_UP_S
            self._leader = leader

    def wait_s(self, project_id: str, now: float) -> float:
        """How long until a request of this project may begin. With 0, one is taken to begin."""
        self._review(now)
        if (pace := self.paced.get(project_id)) is None:
            return 0.0
        if (wait_s := pace.began_at + pace.gap_s - now) > 0:
            pace.waited_at = now
            return min(wait_s, REVIEW_EVERY_S)
        pace.began_at = max(pace.began_at + pace.gap_s, now - SLACK_S)
        pace.begun += 1
        return 0.0

    async def give_way(self) -> None:
        """For a request that has queued since it began, as its project may be paced by now."""
        if (running := ticket.get()) and (pace := self.paced.get(running.project_id)):
            await asyncio.sleep(min(pace.gap_s, LONGEST_GIVING_WAY_S))

    def _review(self, now: float) -> None:
        if (span_s := now - self._reviewed_at) < REVIEW_EVERY_S:
            return
        spent_s, self._spent_s, self._reviewed_at = self._spent_s, {}, now
        kept = math.exp(-span_s / SHARE_MEMORY_S)
        weight = (1 - kept) / span_s
        self._busy = self._busy * kept + weight * sum(spent_s.values())
        fullness = (self._busy - STRETCH_FROM) / (STRETCH_FULLY_AT - STRETCH_FROM)
        self.stretch = 1 + (MOST_STRETCH - 1) * min(max(fullness, 0.0), 1.0)
        shares = {name: share * kept for name, share in self._shares.items() if share > 1e-4}
        for name, cpu_s in spent_s.items():
            if name is not None:
                shares[name] = shares.get(name, 0.0) + weight * cpu_s
        self._note_company([*self.seen, *filter(None, spent_s)], now)
        self._shares, everybodys = shares, sum(shares.values())
        kept = math.exp(-span_s / COST_MEMORY_S)
        lately_s = {name: cpu_s * kept for name, cpu_s in self._lately_s.items() if cpu_s > 1e-4}
        for name in filter(None, spent_s):
            lately_s[name] = lately_s.get(name, 0.0) + spent_s[name]
        self._lately_s, flood_s = lately_s, LEAST_FLOOD * sum(lately_s.values())
        for name, pace in list(self.paced.items()):
            if now - pace.waited_at > RELEASE_AFTER_S or lately_s.get(name, 0.0) < 0.9 * flood_s:
                del self.paced[name]
                continue
            pace.spent_s, pace.begun = pace.spent_s * kept + spent_s.get(name, 0), pace.begun * kept
            allowed = self._allowed(name, everybodys)
            # Its requests may have become cheaper, which the few that begin would be slow to show.
            used = min(1.0, shares.get(name, 0.0) / allowed)
            pace.gap_s = used * pace.spent_s / max(pace.begun, 0.5) / allowed
        if self._busy > ROOM_SHARED and now >= self.catches_up_until:
            # Pacing has its own cost, which would keep a core with little to spare full.
            least = ROOM_SHARED if self.is_short_handed() else LEAST_SHARE
            for name, share in shares.items():
                is_new = (
                    share > least and name not in self.paced and lately_s.get(name, 0) > flood_s
                )
                if is_new and share > self._allowed(name, everybodys):
                    self.paced[name] = Pace(now)
                    self._counts["projects_paced"] += 1

    def _note_company(self, names: list[str], now: float) -> None:
        """Two are enough to tell whether any project is alone. Public routes pay under a path."""
        self.seen.clear()
        latest = {name: now for name in names if not name.startswith("/")}
        before = [
            (n, at) for n, at in self._latest_seen if n not in latest and now - at < COMPANY_S
        ]
        self._latest_seen = [*latest.items(), *before][:2]

    def _allowed(self, project_id: str, everybodys: float) -> float:
        """All the room that the rest of the process's work leaves."""
        own = self._shares.get(project_id, 0.0)
        is_alone = all(name == project_id for name, _ in self._latest_seen)
        most = ROOM_SHORT_HANDED if self.is_short_handed() else ROOM_SHARED
        room = max(most, ROOM_ALONE * is_alone) - (self._busy - own)
        return max(room, LEAST_SHARE, (everybodys - own) * FAIR_SHARE / (1 - FAIR_SHARE))


def start_sampling(charges: Charges) -> None:
    """For a real process. The timer counts CPU time, so it never wakes one that is idle."""
    loop, context, used_s = asyncio.get_running_loop(), Context(), time.thread_time()
    sampled_at, is_quiet = time.monotonic(), False

    def sample(*_: object) -> None:
        nonlocal used_s, sampled_at, is_quiet
        before_s, used_s = used_s, time.thread_time()
        since, sampled_at = sampled_at, time.monotonic()
        # One look says too little about so long a span to blame anybody for it.
        payer = None if is_quiet else ticket.get()
        # This runs between any two bytecodes, so it must change nothing itself.
        loop.call_soon_threadsafe(charges.charge, payer, used_s - before_s, context=context)
        if is_quiet != (used_s - before_s < QUIET_SHARE * (sampled_at - since)):
            is_quiet = not is_quiet
            every_s = QUIET_SAMPLE_EVERY_S if is_quiet else SAMPLE_EVERY_S
            # A signal may be handled just after `stop_sampling`.
            if signal.getitimer(signal.ITIMER_PROF)[1]:
                signal.setitimer(signal.ITIMER_PROF, every_s, every_s)

    signal.signal(signal.SIGPROF, sample)
    signal.siginterrupt(signal.SIGPROF, False)
    signal.setitimer(signal.ITIMER_PROF, SAMPLE_EVERY_S, SAMPLE_EVERY_S)


def stop_sampling() -> None:
    """The timer would outlive an exec, and kill the new program."""
    signal.setitimer(signal.ITIMER_PROF, 0)
