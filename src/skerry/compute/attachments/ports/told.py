"""A region's copy of its sites' ports and floating addresses. Lists use it for a silent site.

A site's leader tells all its rows when it begins, and then its changes in batches. The copy is
only as recent as that, so nothing is decided by it (journal/design/ports-of-a-silent-site.md). It
lacks the ports that go with their servers, as the listing index has those.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from msgspec import Struct, msgpack

from skerry.compute.attachments.ports import orders, reads
from skerry.compute.attachments.ports.orders import Bound, Found, Scan
from skerry.compute.site.settings import require_all_known
from skerry.identity import Tokens
from skerry.mapper import Homes, Procedure, Reader, RecordChange, Transaction, replace
from skerry.mapper.large_tables import resumable
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.plans import Share
from skerry.models.ports import FloatingRow, PortRow, Telling, ToldRow, Trail
from skerry.net.rpc import any_node
from skerry.net.topology import Identity
from skerry.networks.asking import STEP_S, may_reach, serve_at_leader
from skerry.networks.shares import moves_heard
from skerry.runtime.batches import until_full
from skerry.runtime.errors import Conflict, Unavailable
from skerry.runtime.repeating import repeat

R = TypeVar("R", PortRow, FloatingRow, Trail)
# A model's name and a row's id.
Key = tuple[str, str]

# Changes wait so long for each other, unless an answer waits for one, as it may for so long.
GATHER_S, AWAIT_S = 3.0, 1.0
# An idle site finds out so soon that its region has been restored.
CHECK_EVERY_S = 600.0
BATCH_BYTES = 32 << 10
# Of a share, only how far the site has heard of its project's moves is told.
KINDS: dict[str, Any] = {k.schema.name: k for k in (FloatingRow, Share, PortRow, Trail)}
FIRST, LAST = ("", ""), ("~", "")


class Word(Struct, frozen=True, array_like=True):
    round: int
    # Its own number in that round, and that of the last which the region is known to have stored.
    number: int
    follows: int
    # Each with its key, its project and its record, which is empty if it has been deleted.
    rows: list[tuple[Key, str, bytes]]
    # The site has no other rows past the first key and up to the second.
    span: tuple[Key, Key] | None


# It gives a new round, which ends any other.
BEGIN = Procedure[None, int]("compute.begin_telling_ports", None, int)
TELL = Procedure[Word, None]("compute.tell_ports", Word, None)


class Teller:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._is_watching = homes, False
        # It is 0 if the region may lack any row.
        self._round = 0
        self._sent = self._answered = 0
        self._changed: dict[Key, None] = {}
        self._has_news, self._is_awaited = asyncio.Event(), asyncio.Event()
        self._is_hurried = False
        # It is set once the region has all that has changed so far.
        self._told = asyncio.Event()
        serve_at_leader(homes, orders.AWAIT_TOLD, self._await_told)
        homes.while_leading(self._run)

    async def _run(self) -> None:
        homes, self._round = self._homes, 0
        self._is_awaited.set()  # What the last leader left untold has waited already.
        if not self._is_watching:
            self._is_watching = True
            for name, kind in KINDS.items():
                homes.watch(kind, partial(self._note, name))
        while not fleet_uses(homes.local, V0_9):
            await homes.runtime.beat.sleep(STEP_S)
        await repeat(
            homes.runtime, "tell ports", self._tell, every_s=CHECK_EVERY_S, wake=self._has_news
        )

    def _note(self, name: str, changes: list[RecordChange[Any]] | None) -> None:
        if changes is None or not self._homes.is_leader:
            self._round = 0
            self._has_news.set()
            return
        for change in changes:
            before, after = change.before, change.after
            if isinstance(row := after or before, Share):
                if after and after.moved_at != (before.moved_at if before else 0):
                    self._changed[name, row.project_id] = None
            elif row and _is_told(row):
                self._changed[name, row.id] = None
            if isinstance(row, PortRow) and row.port.floating:
                self._changed[FloatingRow.schema.name, row.port.floating.id] = None
        if self._changed:
            self._has_news.set()
            if self._is_hurried:
                self._is_hurried = False
                self._is_awaited.set()

    def hurry(self) -> None:
        """Tell the next change at once, so that it leaves the site together with its answer."""
        self._is_hurried = True

    async def _await_told(self, _: Identity, __: None) -> None:
        homes = self._homes
        if homes.is_leader and may_reach(homes.rpc, self._region) and fleet_uses(homes.local, V0_9):
            self._has_news.set()
            self._is_awaited.set()
            await asyncio.wait([told := asyncio.create_task(self._told.wait())], timeout=AWAIT_S)
            told.cancel()

    async def _tell(self) -> None:
        with suppress(TimeoutError):
            await asyncio.wait_for(self._is_awaited.wait(), GATHER_S)
        self._is_awaited.clear()
        told, self._told = self._told, asyncio.Event()
        require_all_known(self._homes.local, self._homes.site)
        keys, self._changed = self._changed, {}
        try:
            await (self._send(self._round, list(keys)) if self._round else self._send_all())
        except BaseException as error:
            self._changed |= keys
            self._is_awaited.set()
            self._round = 0 if isinstance(error, Conflict) else self._round
            raise
        told.set()

    async def _send_all(self) -> None:
        homes, self._sent, self._answered = self._homes, 0, 0
        begun = await homes.write(self._region, BEGIN, None)
        found = (
            (name, row.schema.primary.values(row)[0]) if _is_told(row) else None
            for name, kind in KINDS.items()
            for row in resumable(homes.local.query(kind))
        )
        keys = sorted(await homes.runtime.long_work.collect("", found))
        await self._send(begun, keys, are_all=True)
        self._round = begun

    async def _send(self, round: int, keys: list[Key], are_all: bool = False) -> None:
        after = FIRST
        while after != LAST:
            rows = list(until_full(map(self._row, keys), lambda row: len(row[2]), BATCH_BYTES))
            keys, self._sent = keys[len(rows) :], self._sent + 1
            through = rows[-1][0] if keys else LAST
            span = (after, through) if are_all else None
            await self._homes.write(
                self._region, TELL, Word(round, self._sent, self._answered, rows, span)
            )
            after, self._answered = through, self._sent if rows or span else self._answered

    def _row(self, key: Key) -> tuple[Key, str, bytes]:
        local, kind = self._homes.local, KINDS[key[0]]
        if kind is Share:
            return key, key[1], msgpack.encode(moves_heard(local, key[1]))
        if (record := local.get(kind, key[1])) is None:
            return key, "", b""
        return key, record.project_id, msgpack.encode(_as_told(local, record))

    @property
    def _region(self) -> str:
        return self._homes.topology.group(self._homes.site).region


def _is_told(row: object) -> bool:
    return not isinstance(row, PortRow) or row.port.is_lasting


def _as_told(reader: Reader, row: PortRow | FloatingRow | Trail) -> Struct:
    """Without what no list shows."""
    if isinstance(row, FloatingRow):
        return reads.bound(reader, row)
    if isinstance(row, Trail):
        return replace(row, port=None)
    return replace(row, port=replace(row.port, names={}, needs=(), floating=None))


def serve_told_ports(homes: Homes, tokens: Tokens) -> None:
    homes.serve_write(BEGIN, _begin, lambda peer: peer.role == "site")
    homes.serve_write(TELL, _hear, lambda peer: peer.role == "site")
    homes.serve_read(orders.TOLD_PORTS, partial(_ports, tokens), any_node)
    homes.serve_read(orders.TOLD_FLOATING, partial(_floating, tokens), any_node)


def _begin(tx: Transaction, _: None) -> int:
    telling = tx.get(Telling, tx.peer.site) or Telling(site=tx.peer.site)
    return tx.put(telling, round=tx.revision, number=0).round


def _hear(tx: Transaction, word: Word) -> None:
    telling = tx.get(Telling, site := tx.peer.site)
    is_current = telling and telling.round == word.round > tx.restored_at
    if not (telling and is_current and word.follows <= telling.number < word.number):
        raise Conflict("The region lacks what this word follows, or has a later one.")
    if not (word.rows or word.span):
        return
    if word.span:
        (after, through), named = word.span, {key for key, _, _ in word.rows}
        for kind in (kind for kind in KINDS if after[0] <= kind <= through[0]):
            least = after[1] if kind == after[0] else ""
            for old in tx.query(ToldRow).where(site=site, kind=kind, id__gt=least):
                if (kind, old.id) > through:
                    break
                if (kind, old.id) not in named:
                    tx.delete(old)
        telling = replace(telling, whole_at=tx.revision) if through == LAST else telling
    for (kind, row_id), project_id, row in word.rows:
        held = tx.get(ToldRow, site, kind, row_id)
        if held and not row:
            tx.delete(held)
        elif row and not (held and held.row == row):
            tx.put(ToldRow(site=site, kind=kind, id=row_id, project_id=project_id, row=row))
    tx.put(telling, number=word.number)


def _ports(tokens: Tokens, reader: Reader, asked: tuple[str, Scan]) -> Found:
    site, scan = asked
    rows, reached = _scan(tokens, reader, site, PortRow, scan)
    every = replace(scan, needles=(), limit=reads.MAX_ROWS_READ)
    trails, last_trail = _scan(tokens, reader, site, Trail, every)
    for project_id, version in scan.versions.items():
        heard = reader.get(ToldRow, site, Share.schema.name, project_id)
        if not heard or msgpack.decode(heard.row, type=int) < version:
            raise Unavailable(f"{site} has not told of a port that has moved there.")

    def answer(some: list[PortRow], last: str | None) -> Found:
        end = reads.first_end(scan, last, reached, last_trail)
        return Found([(row, False) for row in some], reached=end, trails=reads.latest_away(trails))

    return reads.page(scan, rows, answer)


def _floating(tokens: Tokens, reader: Reader, asked: tuple[str, Scan]) -> Found:
    site, scan = asked
    shown = dict[str, Bound]()

    def read(row: bytes) -> FloatingRow:
        bound = msgpack.decode(row, type=Bound)
        shown[bound.row.id] = replace(
            bound, details=bound.details and replace(bound.details, status="UNKNOWN")
        )
        return bound.row

    def answer(some: list[FloatingRow], last: str | None) -> Found:
        return Found(floating=[shown[row.id] for row in some], reached=last or reached)

    rows, reached = _scan(tokens, reader, site, FloatingRow, scan, read)
    return reads.page(scan, rows, answer)


def _scan(
    tokens: Tokens,
    reader: Reader,
    site: str,
    kind: type[R],
    scan: Scan,
    read: Callable[[bytes], R] | None = None,
) -> tuple[list[R], str | None]:
    caller, telling = tokens.check(scan.token), reader.get(Telling, site)
    query = reads.narrowed(caller, reader.query(ToldRow), scan)
    if not (telling and telling.whole_at > reader.restored_at):
        raise Unavailable(f"{site} has not told its region of its ports.")
    told = (each.row for each in query.where(site=site, kind=kind.schema.name))
    return reads.first_matches(map(read or kind.schema.decode, told), scan)
