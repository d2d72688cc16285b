"""Every order of the notes behind a pooled project's 403, around the real `Depot` too.

Customer `a` has a server, no rights and two launches. Its depot `d` speaks for them, and reads `a`
and `b` for the centre `c`. Site `b` launches and deletes at will. One
note at a time is held back and repeated, and so is the depot's last verdict. `a` or `d` may lose
its memory.
"""

import pickle
from functools import cache
from typing import NamedTuple

from skerry.mapper import replace
from skerry.models.quota import NOTHING
from skerry.quota.notes import Count, Counted, Position, Reach, Reading, Verdict, Want
from skerry.quota.pools.depot import Depot
from skerry.quota.waiting import Line
from skerry.runtime.errors import OverQuota
from verification.escrow import refusals
from verification.escrow.stage import FALSE, LEDGER, ONE, PROJECT, Broken

LIMIT = 2


class PooledRace(NamedTuple):
    """How often each may happen."""

    censuses: int
    changes: int
    elections: int
    delays: tuple[type, ...]
    """The kinds of note that may be held back."""

    def model(self):
        return Model(*self)


LATE_READINGS = PooledRace(censuses=2, changes=1, elections=0, delays=(Reading,))
LATE_ANSWERS = LATE_READINGS._replace(delays=(Counted,))
SPOKEN_FOR = PooledRace(censuses=1, changes=1, elections=0, delays=(Position, Verdict))


class State(NamedTuple):
    census: int
    line: int
    depot: int
    """Its line, and the counts that it has passed on."""
    at_b: int
    worst: tuple = ()
    """For each launch, the most that `b` has used since it came."""
    held: int | None = None
    onward: int | None = None
    left: tuple = ()


class Model(refusals.Model):
    def __init__(self, censuses, changes, elections, delays):
        super().__init__(censuses, changes, elections, finds_room=False)
        self._depot, self._delays = cache(self._depot), delays
        depot = self._values.number((Line.begin(refusals.Draws(5)), {}))
        self.start = State(*self.start[:2], depot, 1, left=(2, changes, elections))

    def check(self, state):
        waiters = self._values[state.line].waiters.values()
        for waiter, at_b in zip(waiters, state.worst, strict=True):
            if isinstance(waiter.refusal, OverQuota) and 1 + at_b < LIMIT:
                raise Broken(FALSE, waiter.refusal)

    def moves(self, state):
        launches, changes, elections = state.left
        if launches:
            line, worst = self._asker(state.line, None), (*state.worst, state.at_b)
            left = launches - 1, changes, elections
            yield ("launch",), state._replace(line=line, worst=worst, left=left)
        if changes:
            at_b, left = 1 - state.at_b, (launches, changes - 1, elections)
            worst = tuple(max(most, at_b) for most in state.worst)
            yield ("change",), state._replace(at_b=at_b, worst=worst, left=left)
        if elections:
            fresh, left = Line.begin(refusals.Draws(elections)), (launches, changes, elections - 1)
            line, depot = map(self._values.number, (fresh, (fresh, {})))
            yield ("elect at a",), state._replace(line=line, worst=(), left=left)
            yield ("elect at d",), state._replace(depot=depot, left=left)
        for move, after, note in self._notes(state):
            yield move, after
            if note is not None:
                if isinstance(self._values[note][1], self._delays):
                    yield (*move, "(delayed)"), after._replace(held=note)
                yield (*move, "(heard)"), self._deliver(after, note)
        if state.held is not None:
            yield ("the delayed note comes",), self._deliver(state, state.held)
        if state.onward is not None:
            yield ("d tells a",), state._replace(line=self._asker(state.line, state.onward, ONE))

    def _notes(self, state):
        number, (line, relayed) = self._values.number, self._values[state.depot]
        if wants := [Want(ticket, ONE, 1, 1) for ticket in self._values[state.line].waiters]:
            position = Position(0, NOTHING, NOTHING, ONE, 0.0, None, True, wants=wants)
            yield ("a asks",), state, number(("a", position))
        if line.waiters:
            yield ("d asks",), state, self._note("d", "ask", line.last_ticket, 0)
        for action in ("begin", "conclude"):
            census, verdict = self._centre(state.census, action)
            for count in self._values[census][1][-1:] if action == "begin" else ():
                standing = self._note(LEDGER, "answer", count, LIMIT)
                census = self._centre(census, "hear", standing)[0]
            yield (action,), state._replace(census=census), verdict
        for count in self._values[state.census][1]:
            action = "finish" if count in relayed else "relay"
            depot, counted = self._depot(state.depot, action, count)
            yield ("d", action, count), state._replace(depot=depot), counted
            if count in relayed:
                yield ("b answers", count), state, number(("b", Reading(count, ONE * state.at_b)))

    def _deliver(self, state, note):
        if isinstance(self._values[note][1], Position | Reading | Verdict):
            depot, onward = self._depot(state.depot, "hear", note)
            return state._replace(depot=depot, onward=state.onward if onward is None else onward)
        return state._replace(census=self._centre(state.census, "hear", note)[0])

    def _depot(self, number, action, argument):
        """Its next state, and any note that it sends. `a` answers each count at once."""
        depot, sent = Depot(self._site, 0.0, lambda *_: None), None
        line, depot._relayed = pickle.loads(pickle.dumps(self._values[number]))
        sender, note = self._values[argument] if action == "hear" else ("c", None)
        if action == "relay":
            count = Count(argument, 0, NOTHING, reach=Reach.REGION)
            depot.relay("c", count, replace(count, reach=Reach.READING), 0.0, lambda *_: None)
            depot.take_reading("a", Reading(argument, ONE))
        elif action == "finish":
            readings = depot._relayed.pop(argument).readings
            sent = Counted(argument, NOTHING, NOTHING, [], readings=readings)
        elif isinstance(note, Reading):
            depot.take_reading(sender, note)
        elif isinstance(note, Verdict):
            # With a silent site to name, it passes on even a verdict that refuses nothing.
            sent = line.judge(replace(note, silent=["c"]), "d", NOTHING, PROJECT).get("a")
            for waiter in list(line.refused.values()):
                line.remove(waiter)
        elif line.last_ticket < line.first_ticket + 2:  # Or a repeat could queue them for ever.
            line.speak_for(sender, 0, line.renew(sender, note.wants, 0.0), 0.0)
        return self._values.number((line, depot._relayed)), sent and self._values.number(
            ("d", sent)
        )
