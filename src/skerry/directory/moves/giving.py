"""A home that works closes its slots for good, and then shows their rows to their heir."""

from collections.abc import Iterator
from functools import partial
from itertools import islice

import msgspec

from skerry.directory import log
from skerry.directory.copy import Copy
from skerry.directory.gate import await_confirmation
from skerry.directory.home import require_restored
from skerry.directory.procedures import READ_LOG
from skerry.directory.taking_back import unheard_name_holders
from skerry.mapper import Homes, Procedure, Reader, Record, Transaction, encode_record
from skerry.models.directory import NameClaim
from skerry.models.moves import Closure, Handover
from skerry.models.recovery import Deposit
from skerry.net.rpc import regions
from skerry.net.slots import Move
from skerry.net.topology import group_of
from skerry.recovery import Deposits, Found, tenure
from skerry.recovery.deposits.estate import Estate, owner_of
from skerry.recovery.deposits.service import Then
from skerry.recovery.deposits.taking_back import in_tables
from skerry.recovery.deposits.trustee import Row, first_page, size_of
from skerry.runtime.errors import Conflict, Forbidden, Unavailable

ROWS_SCANNED_A_PAGE = 2000


class _Page(msgspec.Struct, frozen=True, array_like=True):
    head: Deposit
    rows: list[Row]
    # The last key that it looked at. None at the end.
    reached: bytes | None


_CLOSE = Procedure[tuple[Move, int], None]("moves.close", tuple[Move, int], None)
_ROWS = Procedure[tuple[Move, bytes], _Page]("moves.rows", tuple[Move, bytes], _Page)


def serve_giving(homes: Homes, deposits: Deposits) -> None:
    def once_deposited(then: Then) -> None:
        """It waits for no later change, so that a repeat ends even while the trustees lag."""
        closure = homes.local.get(Closure, homes.group)
        deposits.when_stored(then, closure.revision if closure else None)

    homes.serve_write(_CLOSE, partial(_close, homes, deposits.estate), regions)
    homes.hold_results(_CLOSE, once_deposited)
    homes.serve_read(_ROWS, partial(_rows, homes, deposits.estate), regions)


async def ask_for(homes: Homes, copy: Copy, giver: str, move: Move, ordered_at: int) -> Found:
    """At the heir. Its copy of the directory then has all that the giver's had."""
    await homes.write(giver, _CLOSE, (move, ordered_at))
    await await_confirmation(homes, giver)
    others = [region for region in homes.topology.regions() if region.name != homes.group]
    while batches := await homes.read(giver, READ_LOG, copy.cursors(others)):
        await copy.store(batches)
        if batches[-1].settled is not None:
            break
    pages = [await homes.read(giver, _ROWS, (move, b""))]
    await copy.read_to_the_end(homes.topology.group(giver))
    while (reached := pages[-1].reached) is not None:
        pages.append(await homes.read(giver, _ROWS, (move, reached)))
    if pages[0].head.epoch != pages[-1].head.epoch or move not in homes.topology.slots.moves:
        raise Unavailable(f"{giver} was restored meanwhile.")
    return Found(pages[-1].head, in_tables(row for page in pages for row in page.rows))


def log_move(homes: Homes, tx: Transaction, move: Move) -> None:
    origin, count = homes.topology.group(homes.group).number, homes.topology.slots.count
    name = f"{origin}/{log.next_sequence(tx, origin)}"
    record = Handover(id=name, origin=origin, move=move, slot_count=count)
    log.append(tx, origin, Handover, (name,), record)


def close_again(homes: Homes, tx: Transaction) -> None:
    """After a restore that has lost its deposits, only the directory says what it had closed."""
    origin = homes.topology.group(homes.group).number
    if begun := [h.move for h in tx.query(Handover) if h.origin == origin and not h.move.is_done]:
        _store_closure(homes, tx, begun)


def _closed(homes: Homes, reader: Reader) -> dict[int, Move]:
    found, term = reader.get(Closure, homes.group), homes.topology.slots.term
    moves = found.moves if found else ()
    return {slot: move for move in moves for slot in move.slots if move.term > term(slot)}


def _store_closure(homes: Homes, tx: Transaction, begun: list[Move], ordered_at: int = 0) -> None:
    term, moves = homes.topology.slots.term, dict.fromkeys([*_closed(homes, tx).values(), *begun])
    unfinished = (move for move in moves if any(move.term > term(slot) for slot in move.slots))
    in_turn = tuple(sorted(unfinished, key=lambda move: move.term))
    held = tx.get(Closure, homes.group)
    if not held or (held.moves, held.ordered_at) != (in_turn, ordered_at):
        tx.put(Closure(region=homes.group, moves=in_turn, ordered_at=ordered_at))


def _close(homes: Homes, estate: Estate, tx: Transaction, asked: tuple[Move, int]) -> None:
    (move, ordered_at), slots = asked, homes.topology.slots
    _require_fit(homes, estate, tx, move)
    coming = tenure.inheritance_in(tx, homes.group)
    if coming and move.heir != homes.group and not set(coming.slots).isdisjoint(move.slots):
        raise Unavailable(f"{homes.group} is still taking those slots.")
    closed = _closed(homes, tx)
    for slot in move.slots:
        if not (0 <= slot < slots.count and slots.home(slot) == homes.group):
            raise Conflict(f"{homes.group} is not the home of slot {slot}.")
        if move.term <= slots.term(slot):
            raise Conflict(f"Slot {slot} has moved since this move was planned.")
        closure = closed.get(slot)
        if closure and closure.heir != move.heir and closure.heir not in slots.lost:
            raise Conflict(f"Slot {slot} is on its way to {closure.heir}.")
    _store_closure(homes, tx, [move], ordered_at)
    if move not in slots.moves:
        log_move(homes, tx, move)


def _require_fit(homes: Homes, estate: Estate, reader: Reader, move: Move) -> None:
    if move.heir != group_of(reader.peer.name) or move.is_done:
        raise Forbidden("A region may ask for slots only for itself.")
    require_restored(reader)
    # Its doubts about closed slots can only be settled at their next home, so they go along.
    is_closed = _closed(homes, reader).keys() >= {*move.slots}
    is_fit = estate.is_recovered(reader) and (is_closed or not estate.doubts_in(reader))
    if not is_fit or unheard_name_holders(reader, homes.topology):
        raise Unavailable(f"{homes.group} is recovering. `skerry doctor` says whom it awaits.")


def _rows(homes: Homes, estate: Estate, reader: Reader, asked: tuple[Move, bytes]) -> _Page:
    (move, after), slot_of = asked, homes.topology.slots.slot_of
    _require_fit(homes, estate, reader, move)
    wanted = set(move.slots)
    if not wanted <= _closed(homes, reader).keys():
        raise Unavailable(f"{homes.group} has not closed those slots.")

    def scan() -> Iterator[Row]:
        kinds: list[type[Record]] = [NameClaim, *estate.kinds]
        for kind in sorted(kinds, key=lambda kind: kind.schema.primary.prefix):
            for row in reader.query(kind).stored_in(after, log.LAST_KEY):
                owner = row.name if isinstance(row, NameClaim) else owner_of(row)
                yield (
                    row.schema.key_of(row),
                    encode_record(row) if slot_of(owner) in wanted else b"",
                )

    rows = scan()
    seen = first_page(islice(rows, ROWS_SCANNED_A_PAGE), lambda row: size_of(row) * bool(row[1]))
    head = Deposit(region=homes.group, epoch=reader.restored_at, through=homes.local.revision)
    doubts = [] if move.heir == homes.group else estate.doubts_in(reader)
    page = [*seen, *((row.schema.key_of(row), encode_record(row)) for row in doubts)]
    return _Page(head, [row for row in page if row[1]], seen[-1][0] if seen else None)
