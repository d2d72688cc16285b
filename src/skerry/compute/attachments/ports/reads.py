"""Reads of a site's stored ports and floating addresses."""

import asyncio
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from typing import TypeVar

from skerry.compute.attachments.ports import orders, promises
from skerry.compute.attachments.ports.guards import project_seen_by
from skerry.compute.attachments.ports.orders import Bound, Found, PortDetails, Scan
from skerry.compute.site.settings import require_all_known
from skerry.directory import Caller
from skerry.identity import Tokens
from skerry.mapper import Homes, Lagging, Reader, Record, encode_record, replace
from skerry.mapper.query import Query
from skerry.models.plans import Counts
from skerry.models.ports import FloatingRow, PortRow, Trail
from skerry.models.servers import Server
from skerry.net.channel import encode
from skerry.net.rpc import any_node
from skerry.networks import doubts, ids
from skerry.networks.protocol import HEAR_MOVES
from skerry.networks.shares import moves_heard, share_of
from skerry.runtime.batches import until_full
from skerry.runtime.errors import SkerryError

R = TypeVar("R", PortRow, FloatingRow, Trail)
Kept = TypeVar("Kept", bound=Record)

# About ten milliseconds of work.
MAX_ROWS_READ = 2000
# Of an answer to another site. The slowest link carries it in well under the time of a read.
PAGE_BYTES = 48 << 10
# A read waits so long for the region's word about a port that may have moved.
MOVE_WAIT_S = 2.0


def serve_reads(homes: Homes, tokens: Tokens) -> None:
    scan = partial(_scan, homes.site, tokens)
    own_network = ids.site_network_id(homes.topology.group(homes.site).number)

    def require_moves_heard(reader: Reader, project_id: str, version: int) -> None:
        """Nothing else tells a site that a port has come to it."""

        async def until_heard() -> None:
            with suppress(SkerryError):
                await homes.rpc.call_group(
                    homes.site, HEAR_MOVES, (project_id, version), MOVE_WAIT_S
                )
                await homes.sync()

        if moves_heard(reader, project_id) < version:
            raise Lagging(doubts.not_heard(homes.site), until_heard)

    def require_settled(reader: Reader, awaits: Callable[[Reader], bool]) -> None:
        async def until_settled() -> None:
            for _ in range(int(MOVE_WAIT_S / promises.LOOK_EVERY_S)):
                if not awaits(homes.local):
                    return
                await asyncio.sleep(promises.LOOK_EVERY_S)

        if awaits(reader):
            raise Lagging(doubts.not_heard(homes.site), until_settled)

    def frozen_among(reader: Reader, rows: list[PortRow]) -> tuple[str, ...]:
        """A promised one may have a server at another site already."""
        now_ms, free = homes.runtime.clock.wall() * 1000, [r for r in rows if not r.server_id]
        leaving = {key: share_of(reader, key).leaving for key in {row.project_id for row in free}}
        return tuple(
            row.id
            for row in free
            if row.id in leaving[row.project_id] or promises.holder_of(reader, row.id, now_ms)
        )

    def awaits_move(reader: Reader, asked: Scan) -> bool:
        named = (reader.get(PortRow, each) for each in asked.ids + asked.awaited)
        return bool(frozen_among(reader, [promises.as_shown(reader, r) for r in named if r]))

    def may_miss_a_port(asked: Scan, reader: Reader) -> bool:
        if not reader.restored_at or set(asked.network_ids) == {own_network}:
            return False
        if not asked.ids:
            return doubts.may_have_missed_moves(reader, asked.project_id)
        caller, rows = tokens.check(asked.token), (reader.get(PortRow, each) for each in asked.ids)
        has_all = all(row and caller.has("reader", row.project_id) for row in rows)
        seen = project_seen_by(caller)
        return not has_all and doubts.may_have_missed_moves(reader, seen)

    def trails(reader: Reader, asked: Scan) -> tuple[list[Trail], str | None]:
        found, reached = scan(reader, Trail, replace(asked, needles=(), limit=MAX_ROWS_READ))
        for project_id, version in asked.versions.items():
            require_moves_heard(reader, project_id, version)
        require_settled(reader, lambda now: awaits_move(now, asked) or may_miss_a_port(asked, now))
        return latest_away(found), reached

    def ports(reader: Reader, asked: Scan) -> Found:
        rows, reached = scan(reader, PortRow, asked)
        rows = [promises.as_shown(reader, row) for row in rows]
        require_settled(reader, partial(_may_any_be_gone, [row.id for row in rows]))
        moved, last_trail = trails(reader, asked)
        heard = moves_heard(reader, key := asked.project_id or "")
        versions = {key: heard} if heard else {}

        def answer(some: list[PortRow], last: str | None) -> Found:
            shown = [(row, is_active(reader, row)) for row in some]
            end, frozen = first_end(asked, last, reached, last_trail), frozen_among(reader, some)
            return Found(shown, reached=end, trails=moved, versions=versions, frozen=frozen)

        rows = list(map(_bare, rows)) if asked.is_bare else rows
        return page(asked, rows, answer, homes.rpc.own_group(reader.peer))

    def floating(reader: Reader, asked: Scan) -> Found:
        rows, reached = scan(reader, FloatingRow, asked)
        require_settled(reader, partial(_may_any_be_gone, [row.port_id for row in rows]))
        moved = trails(reader, replace(asked, ids=asked.port_ids))[0] if asked.port_ids else []

        def answer(some: list[FloatingRow], last: str | None) -> Found:
            shown = [bound(reader, row) for row in some]
            return Found(floating=shown, reached=last or reached, trails=moved)

        return page(asked, rows, answer, homes.rpc.own_group(reader.peer))

    def counts(reader: Reader, asked: tuple[str, str]) -> Counts:
        tokens.check(asked[0]).require("reader", asked[1])
        require_all_known(reader, homes.site)
        return share_of(reader, asked[1]).used

    homes.serve_read(orders.PORTS, ports, any_node)
    homes.serve_read(orders.FLOATING, floating, any_node)
    homes.serve_read(orders.COUNTS, counts, any_node)


def page(
    asked: Scan,
    rows: list[R],
    answer: Callable[[list[R], str | None], Found],
    is_near: bool = False,
) -> Found:
    """The first rows that fit. `answer` also gets the last one's id, if any are left out."""
    rows = sorted(rows, key=lambda row: row.id, reverse=asked.is_descending)
    if after := asked.after:
        rows = [r for r in rows if (r.id < after if asked.is_descending else r.id > after)]
    count = len(list(until_full(rows, lambda row: len(encode_record(row)), orders.UNPACKED_BYTES)))
    while True:
        found = answer(rows[:count], rows[count - 1].id if count < len(rows) else None)
        if is_near:
            return found
        found = found.pack()
        if count <= 1 or (size := len(encode(found))) <= PAGE_BYTES:
            return found
        count = max(1, int(0.9 * count * PAGE_BYTES / size))


def first_end(asked: Scan, *ends: str | None) -> str | None:
    return (max if asked.is_descending else min)(filter(None, ends), default=None)


def latest_away(trails: list[Trail]) -> list[Trail]:
    """Of each network, the latest that leads to each other site."""
    away = sorted((each for each in trails if not each.is_here), key=lambda each: each.version)
    latest = {(each.network_id, each.site): each for each in away}
    return [replace(each, port=None) for each in latest.values()]


def is_active(reader: Reader, row: PortRow) -> bool:
    server = reader.get(Server, row.server_id) if row.server_id else None
    return server is not None and server.power == "running"


def bound(reader: Reader, row: FloatingRow) -> Bound:
    if (at := reader.get(PortRow, row.port_id)) is None:
        return Bound(row, "", "")
    details = PortDetails.of(at.port, reader.get(Server, at.server_id))
    return Bound(row, at.port.address, at.server_id, details)


def _bare(row: PortRow) -> PortRow:
    return replace(row, port=replace(row.port, name="", description="", tags=()))


def _may_any_be_gone(port_ids: list[str], reader: Reader) -> bool:
    rows = (reader.get(PortRow, each) for each in port_ids if reader.restored_at)
    return any(
        doubts.may_be_gone(reader, share_of(reader, row.project_id), row) for row in rows if row
    )


def _scan(
    site: str, tokens: Tokens, reader: Reader, kind: type[R], scan: Scan
) -> tuple[list[R], str | None]:
    caller = tokens.check(scan.token)
    require_all_known(reader, site)
    if scan.ids:
        named = filter(None, (reader.get(kind, each) for each in scan.ids))
        return [row for row in named if caller.has("reader", row.project_id)], None
    return first_matches(narrowed(caller, reader.query(kind), scan), scan)


def narrowed(caller: Caller, query: Query[Kept], scan: Scan) -> Query[Kept]:
    caller.require("admin" if scan.project_id is None else "reader", scan.project_id)
    query = query.order_by("-" * scan.is_descending + "id")
    if scan.project_id is not None:
        query = query.where(project_id=scan.project_id)
    if scan.after is not None:
        query = query.where(**{"id__lt" if scan.is_descending else "id__gt": scan.after})
    return query


def first_matches(rows: Iterable[R], scan: Scan) -> tuple[list[R], str | None]:
    found, needles = [], [[text.encode() for text in texts] for texts in scan.needles]
    for count, row in enumerate(rows, 1):
        stored = encode_record(row) if needles else b""
        if all(any(text in stored for text in texts) for texts in needles):
            found.append(row)
        if len(found) == scan.limit or count == MAX_ROWS_READ:
            return found, row.id
    return found, None
