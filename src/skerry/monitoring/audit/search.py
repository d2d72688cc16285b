"""Finding entries: each node searches its own, and a group's member merges its group's."""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import Iterable, Iterator
from itertools import islice
from typing import Annotated

import msgspec
from msgspec.structs import replace

from skerry.mapper import Homes
from skerry.monitoring.access import Onlookers
from skerry.monitoring.audit.entries import Entry
from skerry.monitoring.audit.receipts import Receipts
from skerry.monitoring.audit.shelves import RECEIPTS, SERIES, Shelf
from skerry.monitoring.audit.trail import Trail
from skerry.net.rpc import Method, nodes_and_operators
from skerry.net.topology import Identity
from skerry.runtime.batches import until_full
from skerry.runtime.errors import Overloaded, SkerryError, Unavailable

MAX_ENTRIES = 1000
MAX_SEARCHES_AT_ONCE = 4
# After a scan, the next waits for this many times as long as that one took.
RESTS_A_SCAN, LONGEST_REST_S = 4, 0.25
# Entries that other processes may write between the dating and the writing of one.
OUT_OF_ORDER = 256
# A launch that searches for a site leaves several receipts in one group.
RECEIPTS_A_REQUEST = 4
FOLLOWING_BYTES = 128 << 10
# Of one series. A search then goes on in another round, so that each node answers in time.
BYTES_A_SCAN = 320 << 20
GROUPS_AT_ONCE = 128
NODE_TIMEOUT_S = 3.0
GROUP_TIMEOUT_S = 6.0

_decode_entry = msgspec.json.Decoder(Entry).decode


class Search(msgspec.Struct, frozen=True):
    # Anywhere in the entry: a request's, user's, project's or server's id, a name, an action.
    text: Annotated[str, msgspec.Meta(max_length=255)] = ""
    # A timestamp; only older entries match.
    before: Annotated[str, msgspec.Meta(max_length=40)] = ""
    only_admins: bool = False
    limit: Annotated[int, msgspec.Meta(ge=1, le=MAX_ENTRIES)] = 100


class Found(msgspec.Struct, frozen=True):
    """Newest first. The entries of `unavailable` nodes or groups are missing."""

    entries: list[Entry]
    unavailable: list[str]


class Part(Found, frozen=True):
    # Requests whose entries are just too new to match. Their receipts are a little older.
    newer: list[str | None] = []
    # A timestamp. It has every match from then on, and may lack any that is older.
    whole_from: str = ""


_Signed = tuple[str | None, Search]
SEARCH_NODE = Method[_Signed, Part]("monitoring.audit_node", _Signed, Part)
SEARCH_GROUP = Method[_Signed, Part]("monitoring.audit", _Signed, Part)


async def search_groups(
    homes: Homes, token: str | None, groups: Iterable[str], search: Search
) -> Found:
    turns = asyncio.Semaphore(GROUPS_AT_ONCE)

    async def ask(group: str) -> Part:
        async with turns:
            try:
                return await homes.rpc.call_group(
                    group, SEARCH_GROUP, (token, search), GROUP_TIMEOUT_S, NODE_TIMEOUT_S / 2
                )
            except SkerryError:
                return Part([], [group])

    found, asked, limit = Found([], []), list(groups), search.limit
    # A round can come short, as receipts fill the parts and then give way to their entries.
    while True:
        page = _merged(await asyncio.gather(*map(ask, asked)), limit - len(found.entries))
        found.entries.extend(page.entries)
        found.unavailable.extend(name for name in page.unavailable if name not in found.unavailable)
        if len(found.entries) >= limit or not page.whole_from:
            return found
        search = replace(search, before=page.whole_from)
        asked = [group for group in asked if group not in found.unavailable]


class Searches:
    def __init__(
        self, homes: Homes, onlookers: Onlookers, trail: Trail, receipts: Receipts
    ) -> None:
        self._receipts = receipts
        self._homes, self._onlookers, self._trail = homes, onlookers, trail
        self._running, self._turn, self._rests_until = 0, asyncio.Lock(), -math.inf
        homes.rpc.serve(SEARCH_GROUP, self._search_group, nodes_and_operators)
        homes.rpc.serve(SEARCH_NODE, self._search_node, homes.rpc.own_group)

    async def _search_group(self, peer: Identity, request: _Signed) -> Part:
        token, search = request
        await self._onlookers.require_admin(peer, token)

        async def ask(member: str) -> Part:
            try:
                return await self._homes.rpc.call(member, SEARCH_NODE, request, NODE_TIMEOUT_S)
            except SkerryError:
                return Part([], [member])

        members = self._homes.topology.group(self._homes.group).members
        return _merged(await asyncio.gather(*(ask(m.name) for m in members)), search.limit)

    async def _search_node(self, _peer: Identity, request: _Signed) -> Part:
        if self._running >= MAX_SEARCHES_AT_ONCE:
            raise Overloaded("Too many searches of the audit trail are under way.")
        self._running += 1
        try:
            self._receipts.shelve()
            await self._trail.settle()
            return await self._scan_in_turn(request[1])
        except OSError as error:
            raise Unavailable(f"Cannot read the audit trail: {error}.") from None
        finally:
            self._running -= 1

    async def _scan_in_turn(self, search: Search) -> Part:
        """A thread's work is charged to no project, and yet it takes the event loop's time."""
        runtime, now = self._homes.runtime, self._homes.runtime.clock.monotonic
        async with self._turn:
            await asyncio.sleep(max(self._rests_until - now(), 0))
            began_at = now()
            part = await runtime.offload(_scan, self._trail.shelf, search)
            self._rests_until = now() + min(RESTS_A_SCAN * (now() - began_at), LONGEST_REST_S)
            return part


def _scan(shelf: Shelf, search: Search) -> Part:
    parts = []
    for kinds, each in ((SERIES, 1), (RECEIPTS, RECEIPTS_A_REQUEST)):
        for series in kinds[:1] if search.only_admins else kinds:
            newer = deque[str | None](maxlen=OUT_OF_ORDER)
            reach = _Reach()
            blocks = _blocks_near(shelf.blocks(series, search.before), search.before)
            found = _matches(reach.within(blocks, search.before), search, newer)
            entries = list(islice(found, most := each * search.limit + OUT_OF_ORDER))
            times = sorted(entry.time for entry in entries)
            whole_from = times[OUT_OF_ORDER] if len(entries) == most else reach.whole_from
            parts.append(Part(entries, [], list(newer) if series in SERIES else [], whole_from))
    return _merged(parts, search.limit)


class _Reach:
    """How far back a scan has gone, if it has stopped short of the oldest block."""

    whole_from = ""

    def within(self, blocks: Iterator[bytes], before: str) -> Iterator[bytes]:
        """It reads one block more than it vouches for, as entries may be a little out of order."""
        left, reached = BYTES_A_SCAN, ""
        for block in filter(None, blocks):
            yield block
            if left <= 0 and reached and reached < (before or "~"):
                self.whole_from = reached
                return
            left, reached = left - len(block), _first_time(block)


def _matches(blocks: Iterator[bytes], search: Search, newer: deque[str | None]) -> Iterator[Entry]:
    """Only the lines that hold the text are parsed."""
    needle = msgspec.json.encode(search.text)[1:-1] or b"{"
    for block in blocks:
        end = len(block)
        while (hit := block.rfind(needle, 0, end)) >= 0:
            start = block.rfind(b"\n", 0, hit) + 1
            # A line that a crash tore is passed over.
            with contextlib.suppress(ValueError):
                entry = _decode_entry(block[start : block.index(b"\n", hit)])
                if not search.before or entry.time < search.before:
                    yield entry
                elif not entry.peer:
                    newer.append(entry.request_id)
            end = start


def _blocks_near(blocks: Iterator[bytes], before: str) -> Iterator[bytes]:
    """Those with older entries, and the first lines that follow them."""
    following = b""
    for block in blocks:
        if before and _first_time(block) >= before:
            following = (block[:FOLLOWING_BYTES] + following)[:FOLLOWING_BYTES]
        else:
            yield from (following, block)
            following = b""
    yield following


def _first_time(block: bytes) -> str:
    try:
        return _decode_entry(block[: block.index(b"\n")]).time
    except ValueError:
        return ""


def _merged(parts: list[Part], limit: int) -> Part:
    """A request's receipts show as one entry, and only if the entry of its own node is missing."""
    found = [entry for part in parts for entry in part.entries]
    newer = [request_id for part in parts for request_id in part.newer]
    answered = {*newer, *(entry.request_id for entry in found if not entry.peer)}
    receipts: dict[str | None, Entry] = {}
    for entry in sorted(found, key=lambda entry: entry.time):
        if entry.revision and entry.request_id not in answered:
            first = receipts.get(entry.request_id, entry)
            made = first if first.status or (first.created and not entry.created) else entry
            receipts[entry.request_id] = replace(
                made, time=entry.time, detail=first.detail | entry.detail
            )
    entries = [*(entry for entry in found if not entry.revision), *receipts.values()]
    entries.sort(key=lambda entry: entry.time, reverse=True)
    # The next page has only older entries, so this one has all that are as old as its last.
    fitting = list(until_full(entries[:limit], lambda entry: len(msgspec.json.encode(entry))))
    oldest = fitting[-1].time if len(fitting) < len(entries) else ""
    oldest = max([oldest, *(part.whole_from for part in parts)])
    page = [entry for entry in entries if entry.time >= oldest]
    return Part(page, [name for part in parts for name in part.unavailable], newer, oldest)
