"""Who asked for each write that a group has committed (journal/bugs/crash-lost-audit-entries.md).

A receipt is part of the write's log entry, so it shares the write's sync and is on a majority of
the group before any reply. Every replica moves its receipts to its trail before its log drops them.
They stand in for the entries that a power cut or a lost disk takes from the node that answered.
"""

import re
from contextlib import suppress
from functools import partial

import msgspec

from skerry.mapper import Homes
from skerry.models.directory import User
from skerry.monitoring.audit.entries import Entry, timestamp
from skerry.monitoring.audit.shelves import RECEIPTS, Series, Shelf
from skerry.monitoring.audit.trail import Trail
from skerry.store.outcomes import Outcome, Receipt

# They need no timer, as a restart finds in the log those that were still in memory.
BATCH = 64

_SERVER_ID = re.compile(rb"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
_decode_entry = msgspec.json.Decoder(Entry).decode


class Receipts:
    def __init__(self, homes: Homes, trail: Trail) -> None:
        self._homes, self._trail = homes, trail
        self._held: list[tuple[int, int, Receipt, Outcome]] = []
        # The last revision that each series had when this process first looked.
        self._found: dict[Series, int] = {}
        if not homes.is_worker:
            homes.replica.keep_receipts(self)

    def take(self, revision: int, at_ms: int, receipt: Receipt, outcome: Outcome) -> None:
        self._held.append((revision, at_ms, receipt, outcome))
        if len(self._held) >= BATCH:
            self.shelve()

    def shelve(self) -> None:
        held, self._held = self._held, []
        for series, is_admin in zip(RECEIPTS, (True, False), strict=True):
            if own := [self._entry(*each) for each in held if each[2].asker.is_admin == is_admin]:
                self._trail.append(series, own, partial(self._shelved_up_to, series))

    def _shelved_up_to(self, series: Series) -> int:
        if series not in self._found:
            self._found[series] = _last_revision(self._trail.shelf, series)
        return self._found[series]

    async def secure(self) -> None:
        self.shelve()
        for series in RECEIPTS:
            await self._trail.sync(series)

    def _entry(self, revision: int, at_ms: int, receipt: Receipt, outcome: Outcome) -> Entry:
        asker = receipt.asker
        user = self._homes.local.get(User, asker.user_id)
        made = _SERVER_ID.search(outcome.result) if receipt.procedure == "compute.launch" else None
        return Entry(
            time=timestamp(at_ms / 1000),
            node=self._homes.rpc.name,
            request_id=receipt.request_id,
            user_id=asker.user_id or None,
            user=user.name if user else None,
            project_id=asker.project_id or None,
            peer=receipt.peer,
            action=asker.action,
            outcome="receipt",
            created=made[0].decode() if made else None,
            detail={receipt.procedure: "refused" if outcome.refusal else "done"},
            revision=revision,
        )


def _last_revision(shelf: Shelf, series: Series) -> int:
    with suppress(OSError):
        for line in reversed(shelf.tail(series).splitlines()):
            with suppress(ValueError):
                return _decode_entry(line).revision
    return 0
