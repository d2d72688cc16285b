"""The native reads and writes of one record, and the cache of decoded ones."""

import gc
import sys
import tracemalloc
from contextlib import suppress
from random import Random

import pytest

from skerry.mapper import Reader, Record, Transaction, model, replace
from skerry.net.topology import Identity
from skerry.runtime.errors import Conflict
from skerry.store.tables import Tables

PEER = Identity("site", "a", "a/1")


@model("crate", home="site", key=("shelf", "number"), unique=[("label",)], is_cached=True)
class Crate(Record, kw_only=True, frozen=True):
    shelf: str
    number: int
    label: str | None = None
    filling: str = ""


@model("crate", home="site", key=("shelf", "number"), unique=[("label",)], is_cached=True)
class NewerCrate(Crate, kw_only=True, frozen=True):
    colour: str = "grey"


@model("crate", home="site", key=("shelf", "number"), unique=[("label",)], is_cached=True)
class BusyCrate(Crate, kw_only=True, frozen=True):
    """It has its own cache, so the test of references never evicts what another has left there."""


@model("permit", home="region", key=("name",))
class Permit(Record, kw_only=True, frozen=True):
    name: str


def test_the_cache_never_shows_what_was_overwritten_deleted_or_aborted():
    tables, chance, truth = Tables({}, 0), Random(1), {}
    for index in range(1, 4000):
        draft = tables.begin(index, 0, chance)
        tx, changed = Transaction(draft, PEER, "site"), dict(truth)
        for number in chance.choices(range(chance.choice((5, 3000))), k=4):
            assert tx.get(BusyCrate, "a", number) == changed.get(number)
            crate = BusyCrate(shelf="a", number=number, filling="x" * chance.choice((0, 9, 2000)))
            if chance.random() < 0.2:
                tx.delete(crate)
                changed.pop(number, None)
            else:
                changed[number] = replace(crate, revision=index)
                assert (tx.put(crate), crate.revision) == (changed[number], 0)
        if chance.random() < 0.2:
            draft.abort()
        else:
            tables.apply(index, draft.writes)
            truth = changed
    assert Reader(tables, PEER).query(BusyCrate).all() == [truth[n] for n in sorted(truth)]


def test_only_a_small_record_is_spared_its_decoding(new_home):
    tx, _ = new_home()
    small, large = (tx.put(Crate(shelf="a", number=n, filling="x" * n)) for n in (1, 2000))
    assert tx.get(Crate, "a", 1) is small
    assert tx.get(Crate, "a", 2000) is not large


def test_a_newer_versions_fields_survive_many_rewrites_of_a_cached_record(new_home):
    tx, _ = new_home()
    tx.add(NewerCrate(shelf="a", number=1, colour="red"))
    for filling in "xyz":
        tx.put(tx.get(Crate, "a", 1), filling=filling)
    found = tx.get(NewerCrate, "a", 1)
    assert (found.filling, found.colour) == ("z", "red")


def mistakes(tx):
    taken = tx.put(Crate(shelf="a", number=1, label="taken"))
    return [
        (Conflict, lambda: tx.add(taken)),
        (Conflict, lambda: tx.put(taken, number=2)),
        (TypeError, lambda: tx.put(Permit(name="homed elsewhere"))),
        (TypeError, lambda: tx.put(replace(taken, filling=object()))),
        (TypeError, lambda: tx.delete(replace(taken, shelf=None))),
        (TypeError, lambda: tx.get(Crate, 1.5)),
        (TypeError, lambda: tx.get(Crate, *"too many parts")),
        (TypeError, tx.get),
        (TypeError, tx.put),
        (AttributeError, lambda: tx.put(taken, no_such_field=1)),
        (OverflowError, lambda: tx.row(Crate, "a", 2**64)),
        (AttributeError, lambda: tx.put("no record")),
    ]


def test_a_mistake_raises_and_writes_nothing(new_home):
    tx, keys = new_home()
    attempts, before = mistakes(tx), dict(keys.pairs)
    for error, attempt in attempts:
        with pytest.raises(error):
            attempt()
    assert keys.pairs == before


def test_no_call_keeps_or_drops_a_reference(new_home):
    _, keys = new_home()

    def work():
        tx = Transaction(keys, PEER, "site")
        for error, attempt in mistakes(tx):
            with suppress(error):
                attempt()
        crate = tx.add(NewerCrate(shelf="b" * 300, number=2**40, label="new"))
        tx.put(replace(tx.get(Crate, crate.shelf, crate.number), label=None))
        # Or the cache would keep a reference to None for each place that it happens to fill.
        tx.put(replace(tx.get(Crate, crate.shelf, crate.number), label="old"))
        tx.delete(crate), tx.delete(crate), tx.row(Crate, "c"), Reader(keys, PEER).revision

    def counts(rounds):
        for _ in range(rounds):
            work()
        gc.collect()
        shared = None, PEER, keys, Crate._table, Transaction, Reader
        return [*map(sys.getrefcount, shared), tracemalloc.get_traced_memory()[0] // 1000]

    tracemalloc.start()
    try:
        before, after = counts(6000), counts(30_000)
    finally:
        tracemalloc.stop()
    assert after[:-1] == pytest.approx(before[:-1], abs=60)
    # The cache of decoded records holds up to 1,300 kB, as the rows' addresses happen to fall.
    assert after[-1] == pytest.approx(before[-1], abs=1500)
