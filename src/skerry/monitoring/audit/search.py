"""Finding entries: each node searches its own, and a group's member merges its group's."""

import asyncio
import contextlib
from collections.abc import Iterable, Iterator
from itertools import islice
from typing import Annotated

import msgspec

from skerry.mapper import Homes
from skerry.monitoring.access import Onlookers
from skerry.monitoring.audit.entries import Entry
from skerry.monitoring.audit.shelves import SERIES, Series, Shelf
from skerry.monitoring.audit.trail import Trail
from skerry.net.rpc import Method, nodes_and_operators
from skerry.net.topology import Identity
from skerry.runtime.errors import Overloaded, SkerryError, Unavailable

MAX_ENTRIES = 1000
MAX_SEARCHES_AT_ONCE = 4
# Entries that other processes may write between the dating and the writing of one.
OUT_OF_ORDER = 256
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


_Signed = tuple[str | None, Search]
SEARCH_NODE = Method[_Signed, Found]("monitoring.audit_node", _Signed, Found)
SEARCH_GROUP = Method[_Signed, Found]("monitoring.audit", _Signed, Found)


async def search_groups(
    homes: Homes, token: str | None, groups: Iterable[str], search: Search
) -> Found:
    turns = asyncio.Semaphore(GROUPS_AT_ONCE)

    async def ask(group: str) -> Found:
        async with turns:
            try:
                return await homes.rpc.call_group(
                    group, SEARCH_GROUP, (token, search), GROUP_TIMEOUT_S, NODE_TIMEOUT_S / 2
                )
            except SkerryError:
                return Found([], [group])

    return _merged(await asyncio.gather(*map(ask, groups)), search.limit)


class Searches:
    def __init__(self, homes: Homes, onlookers: Onlookers, trail: Trail) -> None:
        self._homes, self._onlookers, self._trail = homes, onlookers, trail
        self._running = 0
        homes.rpc.serve(SEARCH_GROUP, self._search_group, nodes_and_operators)
        homes.rpc.serve(SEARCH_NODE, self._search_node, homes.rpc.own_group)

    async def _search_group(self, peer: Identity, request: _Signed) -> Found:
        token, search = request
        await self._onlookers.require_admin(peer, token)

        async def ask(member: str) -> Found:
            try:
                return await self._homes.rpc.call(member, SEARCH_NODE, request, NODE_TIMEOUT_S)
            except SkerryError:
                return Found([], [member])

        members = self._homes.topology.group(self._homes.group).members
        return _merged(await asyncio.gather(*(ask(m.name) for m in members)), search.limit)

    async def _search_node(self, _peer: Identity, request: _Signed) -> Found:
        if self._running >= MAX_SEARCHES_AT_ONCE:
            raise Overloaded("Too many searches of the audit trail are under way.")
        self._running += 1
        try:
            await self._trail.settle()
            return await self._homes.runtime.offload(_scan, self._trail.shelf, request[1])
        except OSError as error:
            raise Unavailable(f"Cannot read the audit trail: {error}.") from None
        finally:
            self._running -= 1


def _scan(shelf: Shelf, search: Search) -> Found:
    wanted = SERIES[:1] if search.only_admins else SERIES
    count = search.limit + OUT_OF_ORDER
    found = (Found(list(islice(_matches(shelf, s, search), count)), []) for s in wanted)
    return _merged(found, search.limit)


def _matches(shelf: Shelf, series: Series, search: Search) -> Iterator[Entry]:
    """Only the lines that hold the text are parsed."""
    needle = msgspec.json.encode(search.text)[1:-1] or b"{"
    for block in shelf.blocks(series):
        end = len(block)
        if search.before and _first_time(block) >= search.before:
            continue
        while (hit := block.rfind(needle, 0, end)) >= 0:
            start = block.rfind(b"\n", 0, hit) + 1
            # A line that a crash tore is passed over.
            with contextlib.suppress(ValueError):
                entry = _decode_entry(block[start : block.index(b"\n", hit)])
                if not search.before or entry.time < search.before:
                    yield entry
            end = start


def _first_time(block: bytes) -> str:
    try:
        return _decode_entry(block[: block.index(b"\n")]).time
    except ValueError:
        return ""


def _merged(parts: Iterable[Found], limit: int) -> Found:
    entries, unavailable = [], []
    for part in parts:
        entries += part.entries
        unavailable += part.unavailable
    entries.sort(key=lambda entry: entry.time, reverse=True)
    return Found(entries[:limit], unavailable)
