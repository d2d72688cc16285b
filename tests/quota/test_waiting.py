"""A line of waiting launches, and a leader's queue of notes, cost no more for being long."""

import sys
from random import Random
from types import SimpleNamespace

import pytest

from skerry.models.quota import NOTHING, Appointment, Era
from skerry.models.size import Size
from skerry.quota.mail import STALE_S, SWAMPED, Mail
from skerry.quota.notes import Ask, Envelope, Pay, Verdict, Want
from skerry.quota.waiting import Line

PARKED = SimpleNamespace(patience_s=8.0, done=False)
SMALL, LARGE = Size(1, 1, 1024), Size(1, 16, 65536)


@pytest.mark.parametrize("seed", range(20))
def test_rights_go_to_the_oldest_launches_that_they_cover(seed):
    random = Random(seed)
    line = Line.begin(random)
    for _ in range(60):
        unit = Size(1, random.choice((1, 2, 8)), random.choice((1, 4)))
        line.add(unit, 1, random.choice((1, 1, 3)), PARKED, 0.0)
    for waiter in random.sample(list(line.waiters.values()), 20):
        line.remove(waiter)
    idle = left = Size(*(random.randrange(60) for _ in range(3)))
    expected = []
    for ticket, waiter in line.waiters.items():
        if left.covers(waiter.size):
            left -= waiter.size
            expected.append(ticket)
    ready, unspent = line.ready(idle)
    assert (list(ready), unspent) == (expected, left)
    assert [w.ticket for w in line.short(idle)[0]] == [t for t in line.waiters if t not in ready]
    assert line.size == sum((waiter.size for waiter in line.waiters.values()), NOTHING)


def calls_for_a_depots_step(length):
    line, calls = Line.begin(Random(1)), []
    line.speak_for("busy", 0, [Want(n, LARGE, 1, 1) for n in range(length)], 0.0)
    wants = [Want(1, SMALL, 1, 1)]
    sys.setprofile(lambda *_: calls.append(None))
    line.speak_for("quiet", 0, line.renew("quiet", wants, 0.0), 0.0)
    line.judge(Verdict(line.last_ticket, LARGE * 2, LARGE, [], []), "depot", NOTHING, "p")
    decided = line.decided(SMALL)
    sys.setprofile(None)
    assert [waiter.parked.site for waiter in decided] == ["quiet"]
    return len(calls)


def test_a_depots_step_does_not_walk_the_launches_that_go_on_waiting():
    assert calls_for_a_depots_step(1000) == calls_for_a_depots_step(10)


@pytest.mark.parametrize(
    ("asks", "waited_s", "asks_read"),
    [(200, 2 * STALE_S, SWAMPED), (200, STALE_S / 2, 200), (SWAMPED - 1, 5.0, SWAMPED - 1)],
)
def test_a_swamped_leader_skips_old_asks_and_no_payment(asks, waited_s, asks_read):
    clock = SimpleNamespace(monotonic=lambda: 0.0)
    rpc = SimpleNamespace(receive=lambda *_: None, own_group=None)
    homes = SimpleNamespace(runtime=SimpleNamespace(clock=clock), rpc=rpc, is_leader=True)
    mail = Mail(homes, lambda: None)
    notes = [Pay(SMALL, 0, 0), *[Ask("site", 0, SMALL, SMALL)] * asks]
    for number, note in enumerate(notes):
        mail._accept("site", (number, True, [Envelope("p", Era(), Appointment(), [note])]))
    clock.monotonic = lambda: waited_s
    read = [type(envelope.notes[0]) for _, envelope, _ in mail.take(len(notes))]
    assert read == [Pay] + [Ask] * asks_read
