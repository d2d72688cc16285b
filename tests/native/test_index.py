import random
import sys
from bisect import bisect_left

import pytest

from skerry.native import Draft, KeyIndex, Layers, key, record_changes, take_pairs


def name(chance):
    return bytes(chance.choices(b"\0\1ab\xff", k=chance.randrange(8)))


def apply(layers, values, writes):
    layers.apply(0, writes)
    for written, value in writes.items():
        values[written] = value
        if value is None:
            del values[written]
        assert layers.get(written) == value
    assert layers.size == len(values)


@pytest.mark.parametrize("seed", range(5))
def test_it_stays_sorted_while_it_grows_to_many_leaves_and_shrinks_to_nothing(seed):
    chance, values = random.Random(seed), {}
    layers = Layers(values)
    for share_added in (0.9, 0.9, 0.5, 0.1, 0.0, 0.0, 0.0, 0.9):
        present = chance.sample(list(values), len(values))
        for _ in range(3000):
            if chance.random() < share_added:
                apply(layers, values, {name(chance): b""})
            elif present:
                apply(layers, values, {present.pop(): None})
        assert dict(layers.scan(b"", b"\xff" * 9, False)) == values
        ordered = sorted(values)
        for start, end in [(b"", b"\xff" * 9), *((name(chance), name(chance)) for _ in range(40))]:
            inside = ordered[bisect_left(ordered, start) : bisect_left(ordered, end)]
            assert list(layers.index.between(start, end, False)) == inside
            assert list(layers.index.between(start, end, True)) == inside[::-1]
            assert layers.index.count(start, end) == len(inside)


@pytest.mark.parametrize("reverse", [False, True])
def test_a_scan_goes_on_from_its_last_key_whatever_changes(reverse):
    chance = random.Random(1)
    values = {name(chance): b"" for _ in range(1500)}
    layers, last = Layers(values), b"\xff" * 9 if reverse else None
    scan = layers.scan(b"", b"\xff" * 9, reverse)
    while ahead := [k for k in values if last is None or (k < last if reverse else k > last)]:
        last, _ = next(scan)
        assert last == (max if reverse else min)(ahead)
        apply(layers, values, {last: chance.choice([None, b""]), name(chance): b""})
        apply(layers, values, dict.fromkeys(chance.sample(list(values), 2)))
    assert next(scan, None) is None


def test_nothing_keeps_a_key_or_a_value_once_it_is_gone():
    held = stored, value = b"table\0%d" % 1, b"value %d" % 1
    before = list(map(sys.getrefcount, held))
    layers = Layers({})
    for ending in ("apply", "abort", "discard"):
        draft = Draft(layers, 5)
        draft.put(stored, value)
        later = Draft(layers, 6)
        later.delete(stored)
        later.abort()
        assert next(draft.between(stored, b"u", False)) == held
        if ending == "apply":
            followed = {b"table\0": ([], set(), [0], 0)}
            record_changes(set(), followed, lambda *_: None, 5, draft.writes, layers)
            layers.apply(5, draft.writes)
            layers.apply(6, {stored: None})
        draft.abort() if ending == "abort" else layers.discard_in_flight()
        del draft, later
        assert list(map(sys.getrefcount, held)) == before
    KeyIndex([stored])
    take_pairs(Layers({stored: value}).scan(b"", b"u", False), 1)
    assert list(map(sys.getrefcount, held)) == before


@pytest.mark.parametrize(
    "call",
    [
        lambda: KeyIndex([b"a", "b"]),
        lambda: KeyIndex(None),
        lambda: Layers({"a": b""}),
        lambda: Layers({}).apply(1, {1: b""}),
        lambda: Layers({}).apply(1, []),
        lambda: Layers({}).scan(b"", None, False),
        lambda: Layers({}).get("a"),
        lambda: record_changes(set(), {}, tuple, 1, {}, {}),
        lambda: take_pairs(iter([b"ab"]), 1),
        lambda: take_pairs(iter([(b"a", None)]), 1),
        lambda: take_pairs(None, 1),
        lambda: Draft({}, 1),
        lambda: Draft(Layers({}), "1"),
        lambda: Draft(Layers({}), 1).get([]),
        lambda: Draft(Layers({}), 1).put(b"a"),
        lambda: key(),
        lambda: key(b"", None),
        lambda: key(b"", 1.5),
    ],
)
def test_a_wrong_argument_is_an_error_and_no_crash(call):
    with pytest.raises(TypeError):
        call()


def test_keys_have_the_stored_format_at_any_length():
    assert key(b"t\0", "å\0", -1, True, b"\0\0", "\ud800") == (
        b"t\0s\xc3\xa5\0\1\0\0i\x7f\xff\xff\xff\xff\xff\xff\xffi\x80\0\0\0\0\0\0\1"
        b"s\0\1\0\1\0\0s\xed\xa0\x80\0\0"
    )
    assert key(b"", "a\0" * 5000, "b") == b"s" + b"a\0\1" * 5000 + b"\0\0sb\0\0"
    with pytest.raises(OverflowError):
        key(b"", 1 << 63)
