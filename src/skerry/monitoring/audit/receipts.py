"""Who asked for each write that a group has committed (journal/bugs/crash-lost-audit-entries.md).

A receipt is part of the write's log entry, so it shares the write's sync and is on a majority of
the group before any reply. Every replica moves its receipts to its trail before its log drops them.
They stand in for the entries that a crash or a lost disk takes from the node that answered.
"""

import asyncio
from contextlib import suppress
from contextvars import Context
from functools import partial

import msgspec

from skerry.mapper import Homes
from skerry.models.directory import User
from skerry.monitoring.audit.entries import Entry, body_outline, timestamp
from skerry.monitoring.audit.shelves import RECEIPTS, Series, Shelf
from skerry.monitoring.audit.trail import Trail
from skerry.store.outcomes import Outcome, Receipt

# Fewer may wait for any time, as a restart finds in the log those that were still in memory.
BATCH, MOST_HELD = 64, 256
AFTER_REPLIES_S = 0.02

_LAUNCHES, _ACT = ("compute.launch", "compute.recall"), "compute.act"
# The last revision on a shelf, and its requests there. A crash may have left part of a party.
_Shelved = tuple[int, set[str | None]]


class _Launched(msgspec.Struct, array_like=True):
    server_ids: tuple[str, ...]


_decode_launched = msgspec.msgpack.Decoder(_Launched | str | None).decode
_decode_entry = msgspec.json.Decoder(Entry).decode


class Receipts:
    def __init__(self, homes: Homes, trail: Trail) -> None:
        self._homes, self._trail, self._node = homes, trail, homes.rpc.name
        self._own_nodes = f"{homes.group}/"
        self._held: list[tuple[int, int, Receipt, Outcome]] = []
        # What each series had when this process first looked.
        self._found: dict[Series, _Shelved] = {}
        if not homes.is_worker:
            homes.replica.keep_receipts(self)

    def take(self, revision: int, at_ms: int, receipt: Receipt, outcome: Outcome) -> None:
        self._held.append((revision, at_ms, receipt, outcome))
        if len(self._held) == BATCH:
            asyncio.get_running_loop().call_later(AFTER_REPLIES_S, self.shelve, context=Context())
        elif len(self._held) >= MOST_HELD:
            self.shelve()

    def shelve(self) -> None:
        held, self._held = self._held, []
        admins, tenants, names = list[Entry](), list[Entry](), dict[str, str | None]()
        for revision, at_ms, receipt, outcome in held:
            asker, made, is_made = receipt.asker, tuple[str, ...](), False
            if asker.user_id not in names:
                user = self._homes.local.get(User, asker.user_id)
                names[asker.user_id] = user.name if user else None
            if not outcome.refusal:
                if receipt.procedure not in _LAUNCHES:
                    is_made = receipt.procedure == _ACT
                elif isinstance(launched := _decode_launched(outcome.result), _Launched):
                    made, is_made = launched.server_ids, True
            if (outline := asker.outline) and not receipt.peer.startswith(self._own_nodes):
                outline = body_outline(outline)  # Another site's bytes go into no file as they are.
            (admins if asker.is_admin else tenants).append(
                Entry(
                    time=timestamp(at_ms / 1000),
                    node=self._node,
                    request_id=receipt.request_id,
                    user_id=asker.user_id or None,
                    user=names[asker.user_id],
                    project_id=asker.project_id or None,
                    peer=receipt.peer,
                    action=asker.action,
                    outcome="receipt",
                    created=made[0] if made else None,
                    also_created=made[1:],
                    detail={receipt.procedure: "refused" if outcome.refusal else "done"},
                    revision=revision,
                    status=asker.status if is_made else 0,
                    body=msgspec.Raw(outline) if outline else None,
                )
            )
        for series, own in zip(RECEIPTS, (admins, tenants), strict=True):
            if own:
                self._trail.append(series, own, partial(self._unshelved, series))

    def _unshelved(self, series: Series, entries: list[Entry]) -> list[Entry]:
        if series not in self._found:
            self._found[series] = _last_shelved(self._trail.shelf, series)
        last, requests = self._found[series]
        if entries[0].revision > last:
            return entries
        return [e for e in entries if (e.revision, e.request_id not in requests) >= (last, True)]

    async def secure(self) -> None:
        self.shelve()
        for series in RECEIPTS:
            await self._trail.sync(series)


def _last_shelved(shelf: Shelf, series: Series) -> _Shelved:
    last, requests = 0, set[str | None]()
    with suppress(OSError):
        for line in reversed(shelf.tail(series).splitlines()):
            with suppress(ValueError):
                entry = _decode_entry(line)
                if entry.revision != (last := last or entry.revision):
                    break
                requests.add(entry.request_id)
    return last, requests
