"""Every order of the notes behind a 403, around the real `Census` and `Line`.

Site `a` has no rights, and two launches. The centre `c` and site `b` launch and delete at will, and
the limit changes. Any one note at a time is held back and repeated, and the others come at once or
never. Either end may lose its memory. Each site counts for its most while a launch waited.

With `finds_room` the first census may find room, and `a` answers counts too. So the centre learns
tickets from answers, begins rounds unasked, and judges an ended round again by later readings.
Only `a`'s answers are then held back, and only `b`'s use changes.
"""

import pickle
from functools import cache
from types import SimpleNamespace
from typing import NamedTuple

from skerry.mapper import replace
from skerry.models.quota import NOTHING
from skerry.quota.census import Census
from skerry.quota.notes import Ask, Count, Counted, Standing, Verdict
from skerry.quota.picture import Picture
from skerry.quota.policy import Policy
from skerry.quota.step import Site
from skerry.quota.waiting import Line
from skerry.runtime.errors import OverQuota
from verification.escrow import stage
from verification.escrow.search import Numbering
from verification.escrow.stage import FALSE, LEDGER, ONE, PROJECT, Broken

PARKED = SimpleNamespace(patience_s=8.0)
# A census's other fields only say when to act and whom to ask, and here it may act at any time.
EVIDENCE = "_number", "_askers", "_uncounted", "_rounds", "_undecided"


class Race(NamedTuple):
    """How often each may happen."""

    censuses: int
    changes: int
    elections: int
    finds_room: bool = False

    def model(self):
        return Model(*self)


class Model:
    """A state is (census, line, use at b and c and the limit, each launch's worst, held, left)."""

    def __init__(self, censuses, changes, elections, finds_room):
        self._values, self._most_censuses, self._finds_room = Numbering(), censuses, finds_room
        self._changing = ("b",) if finds_room else ("b", "c", "limit")
        self._site = Site(
            "c", stage.atlas_of(stage.topology_of("abcd")), Policy(), stage.runtime_of(), bool
        )
        self._centre, self._asker = cache(self._centre), cache(self._asker)
        self._note = cache(self._note)
        census, line = self._centre(None, "elect", 0)[0], self._values.number(Line.begin(Draws(0)))
        self.start = census, line, (int(not finds_room), 1, 2), (), None, (2, changes, elections)

    def check(self, state):
        line = self._values[state[1]]
        for waiter, (at_b, at_c, limit) in zip(line.waiters.values(), state[3], strict=True):
            if isinstance(waiter.refusal, OverQuota) and at_b + at_c < limit:
                raise Broken(FALSE, waiter.refusal)

    def moves(self, state):
        census, line, now, worst, held, (launches, changes, elections) = state
        if launches:
            left = launches - 1, changes, elections
            yield ("launch",), (census, self._asker(line, None), now, (*worst, now), held, left)
        for place, name in enumerate(self._changing if changes else ()):
            then = (*now[:place], (5 if name == "limit" else 1) - now[place], *now[place + 1 :])
            seen = tuple((max(b, then[0]), max(c, then[1]), min(n, then[2])) for b, c, n in worst)
            yield (
                ("change", name),
                (census, line, then, seen, held, (launches, changes - 1, elections)),
            )
        if elections:
            left = launches, changes, elections - 1
            elected = self._centre(census, "elect", elections)[0]
            yield ("elect at c",), (elected, line, now, worst, held, left)
            fresh = self._values.number(Line.begin(Draws(elections)))
            yield ("elect at a",), (census, fresh, now, (), held, left)
        for move, after, note in self._notes(state):
            yield move, after
            if note is not None:
                if not self._finds_room or move[0] == "a answers":
                    yield (*move, "(delayed)"), (*after[:4], note, after[5])
                yield (*move, "(heard)"), self._deliver(after, note)
        if held is not None:
            yield ("the delayed note comes",), self._deliver(state, held)

    def _notes(self, state):
        census, line, (at_b, at_c, limit), worst = state[:4]
        ticket = self._values[line].last_ticket
        if worst:
            yield ("a asks",), state, self._note("a", "ask", ticket, 0)
        for action in ("begin", "conclude", "judge"):
            after, verdict = self._centre(census, action)
            yield (action,), (after, *state[1:]), verdict
        # A count may come late too, and is then answered with an old number.
        for count in self._values[census][1]:
            for name, amount in (("b", at_b), ("c", at_c), (LEDGER, limit)):
                yield (name, "answers", count), state, self._note(name, "answer", count, amount)
            if worst and self._finds_room:
                yield ("a answers", count), state, self._note("a", "answer", count, ticket)

    def _note(self, sender, kind, number, amount):
        if kind == "ask":
            note = Ask(sender, 0, ONE, ONE, number, is_stuck=True)
        elif sender == "a":
            note = Counted(number, NOTHING, NOTHING, [ONE], ticket=amount)
        elif sender == LEDGER:
            note = Standing(number, ONE * amount, NOTHING, {}, [])
        else:
            note = Counted(number, ONE * amount, NOTHING, [])
        return self._values.number((sender, note))

    def _deliver(self, state, note):
        if isinstance(self._values[note][1], Verdict):
            return state[0], self._asker(state[1], note), *state[2:]
        return self._centre(state[0], "hear", note)[0], *state[1:]

    def _asker(self, number, note, used=NOTHING):
        line = pickle.loads(pickle.dumps(self._values[number]))
        if note is None:
            line.add(ONE, 1, 1, PARKED, 0.0)
        else:
            line.judge(self._values[note][1], "a", used, PROJECT)
        return self._values.number(line)

    def _centre(self, number, action, argument=None):
        """The next state, which is a census's fields and the counts sent, and any verdict."""
        fields, counts = ({}, ()) if number is None else self._values[number]
        picture, sent = Picture(self._site, PROJECT), []
        picture.entry("b").may_hold = True
        census = Census(picture, 100 * argument if action == "elect" else 0)
        if action != "elect":
            vars(census).update(pickle.loads(pickle.dumps(fields)))

        def send(_group, note, _is_urgent):
            sent.append(note)

        if action == "hear":
            sender, note = self._values[argument]
            census.enrol(replace(note)) if isinstance(note, Ask) else census.hear(sender, note)
        elif action == "begin" and census._uncounted and len(counts) < self._most_censuses:
            census._begin(0.0, send)
            counts += (next(note.census for note in sent if isinstance(note, Count)),)
        elif action == "conclude" and census._rounds:
            census._conclude(census._rounds.pop(0), 0.0, send)
        elif action == "judge" and census._undecided:
            census._judge_again(census._undecided[0], send)
        fields = {name: vars(census)[name] for name in EVIDENCE}
        verdicts = [self._values.number(("c", n)) for n in sent if isinstance(n, Verdict)]
        return self._values.number((fields, counts)), verdicts[0] if verdicts else None


class Draws:
    """Random numbers that never come close to one another."""

    def __init__(self, serial):
        self._serial = serial

    def getrandbits(self, _bits):
        return 100 * self._serial
