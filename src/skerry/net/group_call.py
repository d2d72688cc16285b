"""One request to whichever member of a group can serve it.

The request may reach several members, so it must be safe to repeat. Once any attempt has gone
unanswered it may still land, so giving up is then OutcomeUnknown, and never Unavailable.

There is one hedge. An attempt that is later than its way's round trip explains is joined by one at
the next member, by a way that avoids any carrier that has fallen silent. It is free once the
attempt is `PATIENCE_S` old. Anything sooner, or a second way to the same member, takes a permit,
and a late process gets none. A hedge that is answered in good time gives its permit back.

Overloaded ends the call, unless it only says that one member or carrier is slow.
"""

import asyncio
import math
from collections.abc import Callable, Collection
from typing import Any, Generic, TypeVar

from skerry.net.channel import DOUBT_S, PATIENCE_S, Call
from skerry.net.retries import KEPT_FOR_FAULTS, PERMITS_A_CALL
from skerry.net.routes import BEYOND_DOORS, THROUGH_DOORS, Routes
from skerry.net.slow_members import FULL, may_ask_elsewhere, slow_member_in
from skerry.runtime import Runtime
from skerry.runtime.budget import Budget
from skerry.runtime.errors import (
    OTHER_VERSION,
    Elsewhere,
    OutcomeUnknown,
    Overloaded,
    Refused,
    SkerryError,
    Unavailable,
)

Reply = TypeVar("Reply")

NEXT_ROUND_S = 0.08
# Beyond its round trip, an answer from a member that has time to spare.
PROMPT_S = 0.05
# A process that runs late sees every answer late, by several times its own lateness.
HEDGE_STRETCH = 4


class GroupCall(Generic[Reply]):
    def __init__(
        self,
        runtime: Runtime,
        retries: Budget,
        routes: Routes,
        members: list[str],
        attempt: Callable[[str, float, Collection[str]], Call[Reply]],
        hedge_after_s: float | None,
    ) -> None:
        """`attempt` is given a member, the time left, and the carriers to shun."""
        self._runtime, self._retries, self._attempt = runtime, retries, attempt
        self._slow, self._members, self._untried = routes.slow, members, list(members)
        self._round_trip_s, self._hedge_after_s = routes.round_trip_s, hedge_after_s
        self._now, self._past_sound_doors = runtime.clock.monotonic, routes.past_sound_doors
        self._began_at = self._next_at = self._now()
        self.attempts: dict[Call[Reply], float] = {}
        self._running: list[Call[Reply]] = []
        self._shunned: list[str] = []
        self._needed_s = math.inf
        self._failure: SkerryError | None = None
        # The refusals of members that do not know the request.
        self._outdated: dict[str | None, SkerryError] = {}
        self._may_land = self._is_worth_another_round = self._has_answer = False
        self._is_hedge_next = self._has_permit = self._is_full = False
        retries.give(PERMITS_A_CALL)

    async def run(self, group: str, timeout_s: float, has_effects: bool) -> tuple[str, Reply]:
        """Try the members in order, following hints. Returns who answered, and the answer."""
        ends_at, running = self._began_at + timeout_s, self._running
        try:
            while (now := self._now()) < ends_at and (self._untried or running):
                if now >= self._next_at:
                    self._next_at = self._go_on(now, ends_at - now)
                if running or self._untried:
                    await _first_done(running, max(min(self._next_at, ends_at) - now, 0.001))
                for call in running if self._now() >= ends_at else ():
                    call.give_up()
                for call in [call for call in running if call.answer.done()]:
                    running.remove(call)
                    try:
                        reply = call.answer.result()
                        self._note_success(call)
                        return call.target, reply
                    except (OutcomeUnknown, Unavailable, Overloaded) as error:
                        if call.method.has_older_way and _is_unknown(call, error):
                            raise Unavailable(f"{call.target} lacks it: {OTHER_VERSION}.") from None
                        self._note_failure(call, error)
                    except Refused as error:
                        if has_effects and self._may_have_landed():
                            raise OutcomeUnknown(f"An earlier attempt may land: {error}") from None
                        raise
            for call in running:
                call.give_up()
            raise self._verdict(group)
        finally:
            for call in running:
                call.forget()
                call.answer.cancel()

    def _go_on(self, now: float, left_s: float) -> float:
        """Start the next attempt if that is allowed. Returns when to think again."""
        running, longest_s = self._running, math.inf
        if self._hedge_after_s is None and any(call.is_sent for call in running):
            return math.inf
        if running and self._is_hedge_next:
            free_at = self.attempts[running[-1]] + PATIENCE_S
            if now < free_at and not (self._untried and self._untried[0] in self._slow):
                self._permit(KEPT_FOR_FAULTS if len(self.attempts) == 1 else 0)
            is_stuck = self._shun_silent_carriers(now)
            if now < free_at and not self._has_permit:
                return free_at
            # A call can meet a frozen door, relay and member in turn, so from now on it hurries.
            if is_stuck:
                longest_s = PATIENCE_S / 2
            # The round may have ended at a frozen leader, whose attempt will not fail in time.
            self._begins_another_round()
        # An attempt whose answer cannot come in time would only turn a refusal into a doubt.
        if left_s < self._needed_s < math.inf:
            self._untried = []
        if self._untried:
            running.append(self._attempt(self._untried.pop(0), left_s, self._shunned))
            self.attempts[running[-1]] = now
        self._is_hedge_next = True
        return now + min(self._wait_s(), longest_s)

    def _wait_s(self) -> float:
        if (wait_s := self._hedge_after_s) is None:
            return PATIENCE_S
        if self._running and wait_s < PATIENCE_S:
            wait_s = min(wait_s + self._round_trip_s(self._running[-1].target), PATIENCE_S)
        return wait_s + HEDGE_STRETCH * self._runtime.strain.late_s

    def _permit(self, leaving: float = 0.0) -> bool:
        if not (self._has_permit or self._runtime.strain.was_late_lately):
            self._has_permit = self._retries.take(leaving)
        return self._has_permit

    def _shun_silent_carriers(self, now: float) -> bool:
        """A late process does so too. With no permit, that moves its next attempt and adds none."""
        patience_s = DOUBT_S / 2 + HEDGE_STRETCH * self._runtime.strain.late_s
        for call in self._running:
            waited_s = now - self.attempts[call]
            silence_s = min(waited_s, DOUBT_S) / 2
            if (
                call.is_carried
                and call.next_hop not in self._shunned
                and (self._has_permit or waited_s >= patience_s)
                and not any(channel.has_spoken_within(silence_s) for channel in call.channels)
            ):
                self._shun(call, may_try_again=self._permit())
        return bool(self._shunned) and self._has_permit

    def _shun(self, call: Call[Reply], may_try_again: bool) -> None:
        """An attempt that its carrier may have lost says nothing about its member."""
        self._shunned.append(call.next_hop)
        tries = sum(other.target == call.target for other in self.attempts)
        if may_try_again and tries == 1 and call.target not in self._untried:
            self._untried.append(call.target)

    def _note_success(self, call: Call[Reply]) -> None:
        """The others were then at fault, and there is no overload that hedges could feed."""
        if self._has_permit and self._running and call is next(reversed(self.attempts)):
            usual_s = min(self._round_trip_s(call.target) + PROMPT_S, PATIENCE_S / 2)
            if self._now() - self.attempts[call] < usual_s:
                self._retries.give(1)

    def _note_failure(self, call: Call[Reply], error: SkerryError) -> None:
        now = self._next_at = self._now()
        self._is_hedge_next = False
        if OTHER_VERSION in error.message:
            self._outdated[call.target] = error
        elif isinstance(error, Elsewhere):
            # Another round would only end at that member again, and hide why the call failed.
            error = self._outdated.get(error.hint, error)
        if isinstance(error, Elsewhere):
            self._needed_s = min(self._needed_s, 2 * (now - self.attempts[call]))
        if call.is_sent or not self._has_answer:
            self._failure, self._has_answer = error, call.is_sent
        self._may_land |= isinstance(error, OutcomeUnknown)
        self._is_worth_another_round |= isinstance(error, Elsewhere | OutcomeUnknown)
        if isinstance(error, Overloaded):
            if not self._may_go_around(call, error):
                self._untried, self._members, self._next_at = [], [], math.inf
                self._is_full = True
        elif isinstance(error, Elsewhere) and error.hint in self._untried:
            self._untried.remove(error.hint)
            self._untried.insert(0, error.hint)
        elif error.details.pop(BEYOND_DOORS, False):
            if not isinstance(error, Elsewhere) and self._past_sound_doors.take():
                self._shun(call, may_try_again=True)
        elif call.name in THROUGH_DOORS or (call.is_carried and not call.is_sent):
            self._shun(call, may_try_again=True)
        if self._begins_another_round():
            # A group that is leaderless for longer than an election takes may stay so.
            pause_s = min(max(NEXT_ROUND_S, (now - self._began_at - PATIENCE_S) / 4), PATIENCE_S)
            self._next_at += pause_s * self._runtime.random.uniform(0.5, 1.5)

    def _begins_another_round(self) -> bool:
        if self._untried or not self._is_worth_another_round:
            return False
        busy = [call.target for call in self._running]
        self._untried = [member for member in self._members if member not in busy]
        self._is_worth_another_round = False
        return True

    def _may_go_around(self, call: Call[Reply], error: Overloaded) -> bool:
        slow = slow_member_in(error)
        if slow is None or slow not in (call.target, call.next_hop):
            return False
        self._slow.add(slow)
        if not (self._members and may_ask_elsewhere(error, self._runtime)):
            return False
        if slow != call.target:
            self._shun(call, may_try_again=True)
            return True
        return not self._slow.are_most_of(self._members)

    def _may_have_landed(self) -> bool:
        return self._may_land or any(call.is_sent for call in self._running)

    def _verdict(self, group: str) -> SkerryError:
        failure = self._failure or Unavailable("No member answered in the time that was left.")
        if self._may_have_landed():
            message = f"{group} did not answer, so the outcome is unknown: {failure}"
            return OutcomeUnknown(message, **({FULL: True} if self._is_full else {}))
        if isinstance(failure, Overloaded):
            return failure
        details = {name: value for name, value in failure.details.items() if name != "hint"}
        return Unavailable(f"{group} is unavailable: {failure}", **details)


def _is_unknown(call: Call[Any], error: SkerryError) -> bool:
    """Every release refuses a method that it lacks in these words."""
    return f"does not serve {call.method.name!r}" in error.message


async def _first_done(calls: list[Call[Any]], timeout_s: float) -> None:
    loop = asyncio.get_running_loop()
    alert = loop.create_future()
    for call in calls:
        if call.answer.done():
            return
        call.alert = alert
    timer = loop.call_later(timeout_s, _ring, alert)
    try:
        await alert
    finally:
        timer.cancel()


def _ring(alert: asyncio.Future[None]) -> None:
    if not alert.done():
        alert.set_result(None)
