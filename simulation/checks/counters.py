"""A workload of counters whose every answer can be judged, and the judging.

A bump adds one to a counter and records its own number beside the new count. Counts only rise, so
an answer is linearizable if its count is at least every count that was told before it was asked,
and at most the count that is committed.
"""

import asyncio

import msgspec

from simulation.checks import Violation
from simulation.checks.order import Order
from simulation.checks.replication import KeyChange
from skerry.net.topology import Identity
from skerry.runtime.errors import Conflict
from skerry.store.interface import Parked, Postponed, Store, View, Writes

COUNTER, RECEIPT = b"counter\0", b"receipt\0"
COUNTERS = 2
# Receipts share a few keys, so that the state and its snapshots stay small.
RECEIPT_KEYS = 16
# Its revision and each bump of the latest entry, as a party's members may share a receipt's key.
BUMPS = b"bumps\0"


class Bump(msgspec.Struct, array_like=True):
    number: int
    counter: int
    only_if_even: bool
    # If set, the transaction parks itself for this long on its first run.
    park_s: float | None


def serve_counters(store: Store) -> None:
    store.serve_write("bump", _bump, lambda _: True)
    store.let_share("bump", lambda _: True)
    store.serve_read("count", lambda view, _, key: b"%d" % _count(view, int(key)), lambda _: True)


def _count(view: View, counter: int) -> int:
    return int(view.get(COUNTER + b"%d" % counter) or 0)


def _bump(tx: Writes, _: Identity, argument: bytes) -> bytes:
    bump = msgspec.msgpack.decode(argument, type=Bump)
    count = _count(tx, bump.counter)
    # Written before any refusal, which must then take it back.
    receipt = msgspec.msgpack.encode((bump.number, bump.counter, count + 1))
    tx.put(RECEIPT + b"%d" % (bump.number % RECEIPT_KEYS), receipt)
    revision, earlier = msgspec.msgpack.decode(tx.get(BUMPS) or b"\x92\x00\x90")
    bumps = [*earlier * (revision == tx.revision), (bump.number, bump.counter, count + 1)]
    tx.put(BUMPS, msgspec.msgpack.encode((tx.revision, bumps)))
    if bump.park_s is not None and not tx.was_postponed:

        def hold(parked: Parked) -> None:
            asyncio.get_running_loop().call_later(bump.park_s or 0.0, parked.retry)

        raise Postponed(hold)
    if bump.only_if_even and count % 2:
        raise Conflict("The count is odd.", count=count)
    tx.put(COUNTER + b"%d" % bump.counter, b"%d" % (count + 1))
    tx.delete(RECEIPT + b"%d" % ((bump.number + 3) % RECEIPT_KEYS))
    return b"%d" % (count + 1)


def _bumps_in(changes: list[KeyChange]) -> list[list[int]]:
    rows = (after for key, _, after in changes if key == BUMPS and after is not None)
    return [bump for row in rows for bump in msgspec.msgpack.decode(row)[1]]


class CounterCheck:
    def __init__(self, order: Order) -> None:
        self._order = order
        self.told = [0] * COUNTERS
        self._committed = [0] * COUNTERS
        self._landed: dict[int, int] = {}
        self._refused: set[int] = set()
        # Rises with each accepted loss. A request that spans one may be answered from either side.
        self.history = 0

    def go_back(self, undone: list[KeyChange]) -> None:
        """`undone` has the lost changes, the latest first."""
        self.history += 1
        self._refused.clear()
        for change in undone:
            for number, counter, count in reversed(_bumps_in([change])):
                del self._landed[number]
                self._committed[counter] = count - 1
                self.told[counter] = min(self.told[counter], count - 1)

    def commit(self, changes: list[KeyChange]) -> None:
        for number, counter, count in _bumps_in(changes):
            if number in self._landed:
                raise Violation("one request has one effect", f"bump {number} committed twice")
            if number in self._refused:
                raise Violation("nothing refused appears", f"bump {number} committed afterwards")
            if count != self._committed[counter] + 1:
                evidence = f"counter {counter} went from {self._committed[counter]} to {count}"
                raise Violation("transactions are serial", evidence)
            self._landed[number] = self._committed[counter] = count
            self._order.landed(number)

    def acknowledged(self, bump: Bump, count: int, floor: int) -> None:
        if self._landed.get(bump.number) != count:
            evidence = f"{bump} was told {count}, but committed {self._landed.get(bump.number)}"
            raise Violation("what is acknowledged is committed", evidence)
        self.saw(bump.counter, count, floor + 1)

    def refused(self, bump: Bump, error: Exception) -> None:
        if bump.number in self._landed:
            raise Violation("nothing refused appears", f"{bump} committed, but got {error!r}")
        self._refused.add(bump.number)

    def saw(self, counter: int, count: int, floor: int) -> None:
        """`floor` is what `told` held for this counter when the request began."""
        if not floor <= count <= self._committed[counter]:
            evidence = f"counter {counter} read {count}, not {floor} to {self._committed[counter]}"
            raise Violation("reads are linearizable", evidence)
        self.told[counter] = max(self.told[counter], count)
