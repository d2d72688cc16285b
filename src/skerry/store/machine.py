"""What the log is applied to: keys, request outcomes and feeds.

An entry holds a transaction's resulting puts and deletes, never the transaction, so replicas of
different versions cannot diverge.
"""

import math
from collections.abc import Sequence

import msgspec

from skerry.store.feeds import Feeds
from skerry.store.outcomes import Outcome, Outcomes, Receipt, ReceiptKeeper
from skerry.store.snapshot import Snapshot
from skerry.store.tables import (
    RESTORED_AT,
    REVISION_LEAD,
    WENT_BACK_FROM,
    KeyWrites,
    Tables,
    unstaged,
)


class Effect(msgspec.Struct, array_like=True, frozen=True, gc=False):
    writes: KeyWrites
    request_id: bytes = b""
    stamp_ms: int = 0
    outcome: Outcome | None = None
    receipt: Receipt | None = None
    # Those of a party's members.
    receipts: Sequence[tuple[Receipt, Outcome]] = ()


NO_EFFECT = Effect({})
encode_effect = msgspec.msgpack.Encoder().encode
decode_effect = msgspec.msgpack.Decoder(Effect).decode


class Machine:
    def __init__(self, snapshot: Snapshot | None, now: float) -> None:
        self.feeds = Feeds()
        self.receipts: ReceiptKeeper | None = None
        # The index of the last entry that is applied.
        self.applied = 0
        # And that of the last which was a transaction.
        self.written = 0
        self.tables, self.outcomes = Tables({}, 0), Outcomes(0, now)
        # When this replica learnt of its group's latest loss or restore.
        self._went_back_at = -math.inf
        if snapshot:
            self.load(snapshot, now)

    def load(self, snapshot: Snapshot, now: float) -> None:
        self.applied = snapshot.head.base.index
        self.written = self.applied - snapshot.head.unwritten
        self._load_tables(snapshot.values, now)
        self.outcomes = Outcomes(snapshot.head.stamp_floor_ms, now)
        self.feeds.restart(self.tables.revision)

    def _load_tables(self, values: dict[bytes, bytes], now: float) -> None:
        before = self.tables.restored_at
        self.tables.load(values, self.applied)
        if self.tables.restored_at != before:
            self._went_back_at = now

    def unbroken_s(self, now: float) -> float:
        """For at least this long, the group is not known to have lost an outcome."""
        return now - self._went_back_at

    def as_if_restored(self, index: int, revision: int) -> Effect:
        """For the entry at `index`: whoever saw a later state than this one must learn so."""
        tables = self.tables
        revision = max(revision, index + tables.revision_lead)
        writes: KeyWrites = {
            RESTORED_AT: b"%d" % revision,
            REVISION_LEAD: b"%d" % (revision - index),
        }
        if tables.get(WENT_BACK_FROM) is None:
            reached = self.written + tables.revision_lead
            writes[WENT_BACK_FROM] = b"%d %d" % (tables.restored_at, reached)
        return Effect(writes)

    def apply(self, effects: list[Effect], now: float) -> None:
        """Those of the next entries."""
        tables, record = self.tables, self.feeds.record
        for effect in effects:
            self.applied += 1
            tables.revision = revision = self.applied + tables.revision_lead
            if effect is not NO_EFFECT:
                self.written = self.applied
            if writes := effect.writes:
                record(revision, writes, tables.layers)
                tables.apply(revision, writes)
                if REVISION_LEAD in writes:
                    self._load_tables(unstaged(tables.copy()), now)
                    self.feeds.restart(tables.revision)
            if effect.outcome is not None:
                self.outcomes.record(effect.request_id, effect.stamp_ms, effect.outcome, now)
                if (keeper := self.receipts) is not None:
                    if receipt := effect.receipt:
                        at_ms = receipt.at_ms or effect.stamp_ms
                        keeper.take(revision, at_ms, receipt, effect.outcome)
                    for receipt, outcome in effect.receipts:
                        keeper.take(revision, receipt.at_ms or effect.stamp_ms, receipt, outcome)
