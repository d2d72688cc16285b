"""Running a transaction on this process's copy, for its leader to replay. See `store/prepared`."""

from collections.abc import Callable
from functools import cached_property
from typing import Any, NamedTuple

import msgspec

from skerry import native
from skerry.mapper.homes import Homes
from skerry.mapper.schema import Record, encode_record
from skerry.mapper.transaction import Transaction
from skerry.net.topology import Identity
from skerry.runtime.errors import Refused
from skerry.store.interface import Heavy, Postponed
from skerry.store.prepared.blanks import NeedsLeader as NeedsLeader
from skerry.store.prepared.blanks import encode_blank
from skerry.store.prepared.rehearsal import MARK_SECRET_BYTES, RELEASE, Marks, Rehearsal
from skerry.store.prepared.script import Tally

ANY_NUMBER = 1 << 61
_encode = msgspec.msgpack.Encoder(enc_hook=encode_blank).encode


class Counters(NamedTuple):
    """The numbers in a model's rows whose changes travel as amounts, in their stored order.

    A rehearsed transaction may ask nothing of them but whether they stay from 0 to their `most`.
    """

    kind: type[Record]
    of: Callable[[Any], tuple[int, ...]]
    most: Callable[[Any], tuple[int, ...]]
    # The record with its revision and all of them set to one number.
    levelled: Callable[[Any, int], Record]


class Rehearser:
    def __init__(self, homes: Homes, *counted: Counters) -> None:
        self._homes, self._runtime = homes, homes.runtime
        self._counted = [(each.kind.schema.primary.prefix, each) for each in counted]

    @cached_property
    def _marks(self) -> Marks:
        return Marks(self._runtime.secret_bytes(MARK_SECRET_BYTES))

    def script_of(
        self,
        body: Callable[[Transaction, bytes], object],
        peer: Identity,
        argument: bytes,
        rest: object,
    ) -> bytes:
        """Empty if the leader must run it. `rest` is encoded once `body` has filled it in."""
        homes = self._homes
        rehearsal = Rehearsal(homes.replica.view, self._marks, self._runtime.random)
        try:
            result = body(Transaction(rehearsal, peer, homes.rpc.identity.role), argument)
            tallies = [
                _tally_of(rehearsal, counters, key, row)
                for prefix, counters in self._counted
                for key, row in rehearsal.reads.items()
                if row and key.startswith(prefix)
            ]
            return rehearsal.script(argument, tallies, _encode(result), _encode(rest))
        except (NeedsLeader, Refused, Postponed, Heavy, msgspec.DecodeError):
            pass  # This copy may be stale, so not even a refusal is an answer.
        except Exception as error:
            self._runtime.report_bug(error, "a rehearsal")
        return b""


def replay(tx: Transaction, script: bytes) -> tuple[bytes, bytes] | None:
    """Write what a rehearsal wrote, and return its result and rest. On any doubt, do nothing."""
    draft: Any = tx._writes
    return native.replay(draft, script, RELEASE, draft.restored_at, draft.now_ms)


def _tally_of(rehearsal: Rehearsal, counters: Counters, key: bytes, row: bytes) -> Tally:
    cut, decode = rehearsal.marks.revision_number, counters.kind.schema.decode
    fixed, sums = counters.levelled(before := decode(row), cut), []
    if key in rehearsal.writes:
        written = rehearsal.writes[key]
        if written is None or counters.levelled(after := decode(written), cut) != fixed:
            raise NeedsLeader("a change to more than a row's counters")
        columns = zip(counters.of(before), counters.of(after), counters.most(before), strict=True)
        sums = [(new - old, most) for old, new, most in columns]
    return Tally(key, rehearsal.pieces_of(encode_record(fixed)), sums)
