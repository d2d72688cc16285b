"""What the log is applied to: keys, request outcomes and feeds.

An entry holds a transaction's resulting puts and deletes, never the transaction, so replicas of
different versions cannot diverge.
"""

import msgspec

from skerry.store.feeds import Feeds
from skerry.store.outcomes import Outcome, Outcomes
from skerry.store.snapshot import Snapshot
from skerry.store.tables import KeyWrites, Tables


class Effect(msgspec.Struct, array_like=True, frozen=True, gc=False):
    writes: KeyWrites
    request_id: bytes = b""
    stamp_ms: int = 0
    outcome: Outcome | None = None


encode_effect = msgspec.msgpack.Encoder().encode
decode_effect = msgspec.msgpack.Decoder(Effect).decode


class Machine:
    def __init__(self, snapshot: Snapshot | None, now: float) -> None:
        self.feeds = Feeds()
        self.tables, self.outcomes = Tables({}, 0), Outcomes(0, now)
        if snapshot:
            self.load(snapshot, now)

    def load(self, snapshot: Snapshot, now: float) -> None:
        self.tables.load(snapshot.values, snapshot.head.base.index)
        self.outcomes = Outcomes(snapshot.head.stamp_floor_ms, now)
        self.feeds.restart(self.tables.revision)

    def apply(self, revision: int, effect: Effect | None, now: float) -> None:
        tables = self.tables
        if effect is not None:
            self.feeds.record(revision, effect.writes, tables.values)
            tables.apply(revision, effect.writes)
            if effect.outcome is not None:
                self.outcomes.record(effect.request_id, effect.stamp_ms, effect.outcome, now)
        tables.revision = revision
