import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from skerry.store.tables import Tables, Transaction

keys = st.sampled_from([b"a", b"b", b"c", b"d"])
edits = st.lists(st.tuples(keys, st.sampled_from([None, b"", b"1", b"2"])), max_size=4)
steps = st.tuples(st.sampled_from(["run", "run", "abort", "apply", "depose"]), edits)


def assert_shows(view, expected):
    assert list(view.scan(b"", b"z")) == sorted(expected.items())
    inner = [pair for pair in sorted(expected.items(), reverse=True) if b"b" <= pair[0] < b"d"]
    assert list(view.scan(b"b", b"d", reverse=True)) == inner
    assert view.get(b"a") == expected.get(b"a")
    if isinstance(view, Transaction):
        assert view.count(b"b", b"d") == len(inner)


@given(st.lists(steps, max_size=20))
@settings(max_examples=300, deadline=None)
def test_views_and_transactions_agree_with_plain_dictionaries(script):
    tables, applied, in_flight, frozen = Tables({}, 0), {}, [], []
    for revision, (step, changes) in enumerate(script, start=1):
        if step == "apply" and in_flight:
            tx, applied = in_flight.pop(0)
            tables.apply(tx.revision, tx.writes)
        elif step == "depose":
            # The next leader's entry may be applied before this one's writes are discarded.
            tables.apply(in_flight[0][0].revision if in_flight else revision, dict(changes))
            applied = {k: v for k, v in (applied | dict(changes)).items() if v is not None}
            tables.discard_in_flight()
            in_flight.clear()
        else:
            tx = tables.begin(revision, 0, random.Random(0))
            state = dict(in_flight[-1][1] if in_flight else applied)
            for key, value in changes:
                if value is None:
                    tx.delete(key)
                    state.pop(key, None)
                else:
                    tx.put(key, value)
                    state[key] = value
            assert_shows(tx, state)
            tx.abort() if step == "abort" else in_flight.append((tx, state))
        assert_shows(tables, applied)
        frozen.append((tables.frozen(), applied))
        for view, then in frozen:
            assert_shows(view, then)
        assert list(tables.index.between(b"", b"\xff" * 99, False)) == sorted(
            applied.keys() | tables.in_flight.keys()
        )
        assert tables.layers.size == len(applied)


@pytest.mark.parametrize("reverse", [False, True])
@pytest.mark.parametrize("seed", range(10))
def test_a_scan_of_a_frozen_view_shows_nothing_that_is_applied_during_it(seed, reverse):
    chance, names = random.Random(seed), [b"%03d" % n for n in range(600)]
    then = dict.fromkeys(chance.sample(names, 400), b"old")
    tables, seen = Tables(dict(then), 1), []
    for revision, pair in enumerate(tables.frozen().scan(b"", b"z", reverse), start=2):
        seen.append(pair)
        tables.apply(
            revision, {key: chance.choice([None, None, b"new"]) for key in chance.sample(names, 5)}
        )
        if revision == 300:
            tables.load(tables.copy() if seed % 2 else {}, revision)
    assert seen == sorted(then.items(), reverse=reverse)


@pytest.mark.parametrize("seed", range(10))
def test_the_chunks_of_a_frozen_view_hold_each_of_its_pairs_once(seed, monkeypatch):
    monkeypatch.setattr("skerry.store.snapshot.CHUNK_BYTES", 50)
    chance, names = random.Random(seed), [b"%03d" % n for n in range(600)]
    then = dict.fromkeys(chance.sample(names, 400), b"old")
    tables, seen = Tables(then, 1), []
    frozen = tables.frozen()
    amended = {key: chance.choice([None, b""]) for key in chance.sample(names, 5 * seed)}
    frozen.amend(amended)
    for revision, chunk in enumerate(frozen.chunks(), start=2):
        seen += chunk.items()
        assert sum(len(key + value) for key, value in chunk.items()) < 60
        tables.begin(10**6, 0, chance).put(chance.choice(names), b"in flight")
        tables.apply(
            revision, {key: chance.choice([None, None, b"new"]) for key in chance.sample(names, 20)}
        )
        if revision == 30 and seed % 2:
            tables.load({}, revision)
    assert sorted(seen) == sorted(p for p in (then | amended).items() if p[1] is not None)
    assert frozen.size == len(seen)
