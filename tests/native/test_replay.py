"""A script is carried out whole if all that it rests on holds, and otherwise not at all."""

import random
from collections import Counter
from itertools import islice

import pytest
from msgspec.msgpack import encode

from skerry import native
from skerry.store.prepared.blanks import BlankTime, NeedsLeader
from skerry.store.prepared.rehearsal import MARK_SECRET_BYTES, RELEASE, Marks, Rehearsal
from skerry.store.prepared.script import Tally
from skerry.store.tables import RESTORED_AT, Tables
from tests.native import plain_replay

MARKS = Marks(random.Random(1).randbytes(MARK_SECRET_BYTES))
NOW_MS = 1_800_000_000_123
# On both sides of each of MessagePack's widths.
NUMBERS = [each + step for each in (1, 1 << 7, 1 << 8, 1 << 16, 1 << 32) for step in (-1, 0, 1)]
CHANGES = {
    "read": {b"read": b"other"},
    "absent": {b"absent": b""},
    "range": {b"range-1": b"new"},
    "beside a counter": {b"tally": encode([7, "other", 5, "end"])},
    "after a counter": {b"tally": encode([7, "name", 5, "end"]) + b"more"},
    "restore": {RESTORED_AT: b"9"},
}


def replay(tx, script):
    return native.replay(tx, script, RELEASE, tx.restored_at, tx.now_ms)


def state(counter=5):
    return {b"read": b"x" * 300, b"gone": b"y", b"tally": encode([7, "name", counter, "end"])}


def script_of(sums):
    tx = Rehearsal(Tables(state(), 0), MARKS, random.Random())
    assert tx.get(b"read") and tx.get(b"tally") and not tx.get(b"absent")
    assert not tx.count(b"range", b"rangf") and not tx.now_ms < NOW_MS
    revision, time = MARKS.revision_number, MARKS.time_number
    tx.put(b"id " + MARKS.id, encode([revision, time, MARKS.id, revision]))
    tx.delete(b"gone")
    tally = Tally(b"tally", tx.pieces_of(encode([revision, "name", revision, "end"])), sums)
    return tx.script(b"", [tally], encode([revision, MARKS.id]), encode(time))


def outcome(how, script, values, index=9, now_ms=NOW_MS):
    tx = Tables(values, 0).begin(index, now_ms, random.Random())
    return how(tx, script), tx.writes


def test_the_leader_adds_and_stamps():
    text = b"01a3185c-507b"
    assert outcome(replay, script_of([(2, 300)]), state(254)) == (
        (encode([9, text]), encode(NOW_MS)),
        {
            b"tally": encode([9, "name", 256, "end"]),
            b"id " + text: encode([9, NOW_MS, text, 9]),
            b"gone": None,
        },
    )


@pytest.mark.parametrize("change", CHANGES)
def test_any_change_to_what_was_read_is_a_doubt(change):
    assert outcome(replay, script_of([(1, 9)]), state() | CHANGES[change]) == (None, {})


def test_so_is_a_passed_bound_or_a_clock_that_has_gone_back():
    assert outcome(replay, script_of([(5, 9)]), state()) == (None, {})
    assert outcome(replay, script_of([(-6, 9)]), state()) == (None, {})
    assert outcome(replay, script_of([]), state(), now_ms=NOW_MS - 1) == (None, {})


def test_it_agrees_with_plain_python_at_every_width():
    chance, seen = random.Random(2), Counter()
    for _ in range(3000):
        counter, amount, most, index = chance.choices(NUMBERS, k=4)
        script = script_of([(amount * chance.choice((1, -1)), most)][: chance.randrange(5)])
        found = outcome(replay, script, state(counter), index)
        assert found == outcome(plain_replay.replay, script, state(counter), index)
        seen[found[0] is None] += 1
    assert min(seen[True], seen[False]) > 500


def test_a_damaged_script_is_never_carried_out_in_part():
    chance, script = random.Random(3), script_of([(1, 9)])
    for length in range(len(script)):
        assert outcome(replay, script[:length], state()) == (None, {})
    for _ in range(20_000):
        damaged = bytearray(script)
        damaged[chance.randrange(len(script))] = chance.randrange(256)
        result, writes = outcome(replay, bytes(damaged), state())
        assert result or not writes


def test_nothing_can_be_worked_out_from_a_blank():
    now = BlankTime(MARKS.time_number)
    assert max(now, 5) is now and min(now, 7) == 7 and now.least == 8
    for derive in (lambda: now + 1, lambda: 9 - now, lambda: now / 1000, lambda: f"{now}"):
        with pytest.raises(NeedsLeader):
            derive()


def test_a_scan_holds_exactly_if_the_leader_would_have_found_the_same():
    chance, seen = random.Random(4), Counter()
    keys = [b"a", b"b", b"b\0", b"c", b"c\0", b"cc", b"d", b"e"]
    for _ in range(3000):
        before = dict.fromkeys(chance.sample(keys, chance.randrange(5)), b"old")
        changed = before | {chance.choice(keys): chance.choice((b"new", b""))}
        after = {key: value for key, value in changed.items() if value}
        span, count = (b"b", b"e", chance.random() < 0.5), chance.randrange(5)
        tx = Rehearsal(Tables(before, 0), MARKS, chance)
        found = list(islice(tx.scan(*span), count))
        holds = found == list(islice(Tables(after, 0).scan(*span), count))
        assert bool(outcome(replay, tx.script(b"", [], b"", b""), after)[0]) == holds
        seen[holds] += 1
    assert min(seen[True], seen[False]) > 500
