"""One request to whichever member of a group can serve it.

The request may reach several members, so it must be safe to repeat. Once any attempt has gone
unanswered it may still land, so giving up is then OutcomeUnknown, and never Unavailable.
"""

import asyncio
import math
from collections.abc import Callable, Collection
from typing import Any, TypeVar

from skerry.net.attempts import MAX_PERMITS_SAVED, PERMITS_PER_S, Attempts
from skerry.net.channel import Call
from skerry.net.failure_log import FailureLog
from skerry.runtime import Clock, Runtime
from skerry.runtime.budget import Budget
from skerry.runtime.errors import (
    Elsewhere,
    OutcomeUnknown,
    Overloaded,
    Refused,
    SkerryError,
    Unavailable,
)

Reply = TypeVar("Reply")

NEXT_ROUND_S = 0.08
# A group that is leaderless for longer than an election takes may stay so, and is asked less often.
ELECTION_S = 1.0
LONGEST_ROUND_S = 1.0
# Three round trips on the slowest link: a connection that takes longer is in trouble.
SLOW_CONNECT_S = 1.0
# A hedge that comes sooner only saves time, so it is rationed. A later one passes a frozen member.
EARLY_HEDGE_S = 1.0
EARLY_HEDGES_A_CALL = 0.1
EARLY_HEDGES_PER_S = 0.2
MAX_EARLY_HEDGES_SAVED = 4.0
# A process that runs late sees every answer late, by several times its own lateness.
HEDGE_STRETCH = 4
# A call can meet a frozen neighbour, hub and member in turn, so after a silent carrier it hurries.
HURRIED_SHARE = 0.5


class HedgeBudget:
    """When every answer is slow, asking twice would only double the load that made it so."""

    def __init__(self) -> None:
        self._saved, self._earned_at = 0.0, -math.inf

    def earn(self, now: float) -> None:
        earned = EARLY_HEDGES_A_CALL + EARLY_HEDGES_PER_S * (now - self._earned_at)
        self._saved, self._earned_at = min(self._saved + earned, MAX_EARLY_HEDGES_SAVED), now

    def spend(self) -> bool:
        if self._saved < 1:
            return False
        self._saved -= 1
        return True


class Rations:
    """What all the group calls of one process share."""

    def __init__(self, clock: Clock) -> None:
        self.early_hedges = HedgeBudget()
        self.other_ways = Budget(clock, PERMITS_PER_S, MAX_PERMITS_SAVED)
        self.failure_log = FailureLog(clock)


async def call_any(
    runtime: Runtime,
    group: str,
    members: list[str],
    attempt: Callable[[str, float, Collection[str]], Call[Reply]],
    timeout_s: float,
    hedge_after_s: float | None,
    has_effects: bool,
    rations: Rations,
) -> tuple[str, Reply]:
    """Try the members in order, following hints. Returns who answered, and the answer.

    `attempt` is given a member, the time left, and the carriers to avoid.
    """
    clock, hedges = runtime.clock, rations.early_hedges
    deadline = clock.monotonic() + timeout_s
    attempts = Attempts(members, rations.other_ways, runtime.strain)
    if hedge_after_s is not None:
        if hedge_after_s < EARLY_HEDGE_S:
            hedges.earn(clock.monotonic())
        hedge_after_s += HEDGE_STRETCH * runtime.strain.late_s
    is_hedge_early = False
    running: list[Call[Reply]] = []
    may_land = worth_another_round = has_answer = False
    failure: SkerryError = Unavailable("No time was left." if members else "It has no members.")
    try:
        while (left_s := deadline - clock.monotonic()) > 0 or running:
            wait_s = hedge_after_s or SLOW_CONNECT_S
            if attempts.began_s:
                attempts.look_at_carriers(running, timeout_s - left_s)
            untried = attempts.untried
            if untried and left_s > 0 and (not running or _may_start(running, hedge_after_s)):
                if running and is_hedge_early and not hedges.spend():
                    wait_s, hedge_after_s = EARLY_HEDGE_S - wait_s, EARLY_HEDGE_S
                else:
                    running.append(attempt(untried.pop(0), left_s, attempts.silent_carriers))
                    attempts.began_s[running[-1]] = timeout_s - left_s
            if attempts.has_permit and attempts.silent_carriers and wait_s >= EARLY_HEDGE_S:
                wait_s *= HURRIED_SHARE
            if left_s <= 0:
                for call in running:
                    call.give_up()
            elif running:
                has_news = await _first_done(running, min(wait_s, left_s + 0.001))
                is_hedge_early = not has_news and (hedge_after_s or EARLY_HEDGE_S) < EARLY_HEDGE_S
            for call in [call for call in running if call.answer.done()]:
                running.remove(call)
                try:
                    return call.target, call.answer.result()
                except (OutcomeUnknown, Unavailable, Overloaded) as error:
                    if call.is_sent or not has_answer:
                        failure, has_answer = error, call.is_sent
                    may_land |= isinstance(error, OutcomeUnknown)
                    worth_another_round |= isinstance(error, Elsewhere | OutcomeUnknown)
                    if isinstance(error, Elsewhere):
                        attempts.follow(error.hint)
                    elif isinstance(error, Overloaded):
                        attempts.try_no_more()
                        worth_another_round = False
                    elif call.is_carried and not call.is_sent:
                        attempts.try_another_way(call.target)
                except Refused as error:
                    if has_effects and (may_land or any(other.is_sent for other in running)):
                        raise OutcomeUnknown(f"An earlier attempt may land: {error}") from None
                    raise
            if not attempts.untried and worth_another_round:
                left_s = max(0.0, deadline - clock.monotonic())
                pause_s = _pause_s(timeout_s - left_s) * runtime.random.uniform(0.5, 1.5)
                pause_s = min(pause_s, left_s)
                if not running:
                    await asyncio.sleep(pause_s)
                elif await _first_done(running, pause_s):
                    continue
                attempts.start_round(running)
                worth_another_round = False
            elif not attempts.untried and not running:
                break
    finally:
        for call in running:
            call.forget()
            call.answer.cancel()
    rations.failure_log.write(group, attempts.began_s, clock.monotonic() - deadline + timeout_s)
    if may_land:
        raise OutcomeUnknown(f"{group} did not answer, so the outcome is unknown: {failure}")
    if isinstance(failure, Overloaded):
        raise failure
    details = {name: value for name, value in failure.details.items() if name != "hint"}
    raise Unavailable(f"{group} is unavailable: {failure}", **details)


def _pause_s(waited_s: float) -> float:
    return min(max(NEXT_ROUND_S, (waited_s - ELECTION_S) / 4), LONGEST_ROUND_S)


def _may_start(running: list[Call[Any]], hedge_after_s: float | None) -> bool:
    return hedge_after_s is not None or not any(call.is_sent for call in running)


async def _first_done(calls: list[Call[Any]], timeout_s: float) -> bool:
    loop = asyncio.get_running_loop()
    alert = loop.create_future()
    for call in calls:
        if call.answer.done():
            return True
        call.alert = alert
    timer = loop.call_later(timeout_s, _ring, alert)
    try:
        return await alert is None
    finally:
        timer.cancel()


def _ring(alert: asyncio.Future[Any]) -> None:
    if not alert.done():
        alert.set_result("timed out")
