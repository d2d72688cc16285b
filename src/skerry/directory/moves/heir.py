"""A region takes slots: it gathers their records and rows, logs them as its own, and opens them.

Nothing is decided in them until the Handover is confirmed. So a move that is interrupted before it
has logged that simply begins again, and one that has logged it only has to wait.
"""

import asyncio
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from typing import TypeVar

import msgspec

from skerry.directory import log, sweeping
from skerry.directory.copy import Copy
from skerry.directory.gate import Gate, await_confirmation
from skerry.directory.home import require_restored
from skerry.directory.moves import aftermath, fencing, giving
from skerry.directory.restore import RECORDS_A_STEP, Restorer
from skerry.directory.taking_back import RETRY_S
from skerry.mapper import Homes, Procedure, Reader, Transaction, leap, replace
from skerry.models.directory import (
    DirectoryRecord,
    KeyPair,
    LogPosition,
    NameClaim,
    Project,
)
from skerry.models.moves import Fence, Handover, Inheritance, Uncounted
from skerry.models.quota import Ledger
from skerry.net.rpc import operators
from skerry.net.slots import Move
from skerry.recovery import DEPOSITS, Deposits, Found, Taking, tenure
from skerry.recovery.chores import restarting
from skerry.recovery.deposits.estate import as_they_are
from skerry.recovery.deposits.taking_back import run_steps
from skerry.runtime.errors import Conflict, Invalid, SkerryError, Unavailable

T = TypeVar("T")

LAST_TERM = log.term_of(log.END) - 1


class Order(msgspec.Struct, frozen=True):
    """Either those slots, or all that the lost regions have."""

    slots: tuple[int, ...] = ()
    lost: tuple[str, ...] = ()
    given_up: tuple[str, ...] = ()
    trusted: tuple[str, ...] = ()


class Standing(msgspec.Struct, frozen=True):
    moves: list[Move]
    fenced: list[str]
    coming: Inheritance | None
    # About how many the fleet has.
    projects: int

    @property
    def obstacle(self) -> str:
        return self.coming.obstacle if self.coming else ""


INHERIT = Procedure[Order, None]("moves.inherit", Order, None)
STANDING = Procedure[None, Standing]("moves.standing", None, Standing)


def serve_standing(homes: Homes) -> None:
    def standing(reader: Reader, _: None) -> Standing:
        fenced = [fence.region for fence in reader.query(Fence)]
        coming = tenure.inheritance_in(reader, homes.group)
        return Standing(homes.topology.slots.moves, fenced, coming, _count_projects(reader))

    homes.serve_read(STANDING, standing, operators)


def _count_projects(reader: Reader) -> int:
    """Their ids are random, and one in 256 begins with 00."""
    return 256 * reader.query(Project).where(id__lt="01").count()


def serve_moves(homes: Homes, copy: Copy, deposits: Deposits) -> None:
    """For region nodes."""
    Restorer(homes, copy, Gate(homes, copy, deposits))
    Heir(homes, copy, deposits)
    giving.serve_giving(homes, deposits)
    aftermath.tidy_region(homes, copy, deposits.estate)


class Heir:
    def __init__(self, homes: Homes, copy: Copy, deposits: Deposits) -> None:
        self._homes, self._copy, self._estate = homes, copy, deposits.estate
        self._deposits = deposits
        self._origin = homes.topology.group(homes.group).number
        has_order = asyncio.Event()
        homes.serve_write(INHERIT, self._take_order, operators)
        homes.watch(Inheritance, lambda _: has_order.set())
        homes.while_leading(
            partial(restarting, homes, self._carry_out, has_order, self._ordered_at)
        )

    def _take_order(self, tx: Transaction, order: Order) -> None:
        self._check(tx, order)
        name, fields = self._homes.group, msgspec.structs.asdict(order)
        if (coming := tenure.inheritance_in(tx, name)) and coming.is_logged:
            raise Unavailable(f"{name} is ending another move.")
        fields["term"] = _next_term(tx, self._origin)
        tx.put(Inheritance(region=name, epoch=tx.restored_at, ordered_at=tx.revision, **fields))

    def _check(self, tx: Transaction, order: Order) -> None:
        topology = self._homes.topology
        require_restored(tx)
        DEPOSITS.require(tx)
        regions = topology.slots.homes().union(region.name for region in topology.regions())
        others = regions - {self._homes.group}
        is_known = all(0 <= slot < topology.slots.count for slot in order.slots)
        if bool(order.slots) == bool(order.lost) or not (is_known and others >= {*order.lost}):
            raise Invalid("A move needs either slots, or other regions that are lost.")
        if not others.isdisjoint(order.given_up):
            raise Invalid("Only a site can be given up. Name a region as lost instead.")

    def _ordered_at(self) -> int | None:
        """A new order, or a rival's fence, ends the work on the last one."""
        order = tenure.inheritance_in(self._homes.local, self._homes.group)
        return order.ordered_at if order else None

    async def _carry_out(self) -> None:
        homes, is_refused = self._homes, False
        while order := tenure.inheritance_in(homes.local, homes.group):
            try:
                if not (is_refused or order.is_logged):
                    await self._take(order)
                await await_confirmation(homes, homes.group)
                await self._write(order, partial(_end, order))
            except SkerryError as error:
                is_refused = isinstance(error, Conflict)
                await self._pause(order, error.message)

    async def _pause(self, order: Inheritance, obstacle: str) -> None:
        def note(tx: Transaction) -> None:
            if (held := tx.get(Inheritance, order.region)) and held.obstacle != obstacle:
                tx.put(replace(held, obstacle=obstacle))

        with suppress(SkerryError):
            await self._write(order, note)
        await asyncio.sleep(RETRY_S)

    async def _take(self, order: Inheritance) -> None:
        homes, estate = self._homes, self._estate
        found = await self._gather(order)
        table = homes.topology.slots
        slots = {*table.of(*order.lost), *order.slots}
        if any(table.home(slot) not in found for slot in slots):
            raise Conflict("Another move has taken some of those slots.")
        copies = [each for each in found.values() if each]
        whole = [each for each in copies if estate.is_whole_in(each)]
        uncounted = table.of(*found.keys() - {each.head.region for each in whole})

        def is_taken(_: Reader, id_or_name: str) -> bool:
            return table.slot_of(id_or_name) in slots

        def is_from(giver: Found, reader: Reader, id_or_name: str) -> bool:
            home = table.home(table.slot_of(id_or_name))
            return home == giver.head.region and is_taken(reader, id_or_name)

        def is_new(reader: Reader, id_or_name: str) -> bool:
            """Of a slot that it takes back from itself, it has the only rows."""
            home = table.home(table.slot_of(id_or_name))
            return home != homes.group and is_taken(reader, id_or_name)

        def note_uncounted(tx: Transaction) -> None:
            for slot in uncounted:
                tx.put(Uncounted(slot=slot))

        # The trustees must have this before the Handover is logged, which outlives a restore.
        await self._write(order, note_uncounted)
        await self._run(order, partial(estate.clearings, is_new))
        for each in copies:
            await self._run(order, partial(estate.takings, partial(is_from, each), each))
        await self._run(order, partial(_claims_of_records, is_taken))
        for each in copies:
            await self._run(order, partial(_claims_in, each))
        await self._deposits.until_stored(homes.local.revision)

        begun = (move.term for move in homes.topology.slots.moves if not move.is_done)
        term = max(order.term, *begun, _next_term(homes.local, self._origin, only_logs=True))
        seen = max([homes.local.revision, *(each.head.through for each in copies)])
        await self._write(order, lambda tx: log.enter_term(tx, self._origin, term))
        # Or a record of the fleet map would overtake that, and count as an earlier term's.
        await await_confirmation(homes, homes.group)
        era = leap(homes.runtime.clock.wall(), seen)
        await self._log_again(order, is_taken, era, lacks_ledgers=bool(order.lost or uncounted))

        def hand_over(tx: Transaction) -> None:
            move = Move(term, homes.group, tuple(sorted(slots)), is_done=True, lost=order.lost)
            giving.log_move(homes, tx, move)
            log.append_purge(tx, self._origin, 0)
            tx.put(replace(order, slots=move.slots, is_logged=True, obstacle=""))

        await self._write(order, hand_over)

    async def _gather(self, order: Inheritance) -> dict[str, Found | None]:
        homes, table = self._homes, self._homes.topology.slots
        if order.lost:
            return await fencing.seize(homes, self._copy, order, partial(self._pause, order))

        async def ask(giver: str) -> Found | None:
            if homes.local.row(Fence, giver):
                raise Conflict(f"{giver} was declared lost. Run `skerry region rehome {giver}`.")
            slots = tuple(slot for slot in order.slots if table.home(slot) == giver)
            move = Move(order.term, homes.group, slots, is_done=False)
            return await giving.ask_for(homes, self._copy, giver, move, order.ordered_at)

        givers = sorted({*map(table.home, order.slots)})
        return dict(zip(givers, await asyncio.gather(*map(ask, givers)), strict=True))

    async def _log_again(
        self,
        order: Inheritance,
        is_taken: Callable[[Reader, str], bool],
        era: int,
        lacks_ledgers: bool,
    ) -> None:
        """A project whose ledger may have been lost tells the sites to count again, in `era`."""
        homes = self._homes

        def log_some(first: int, tx: Transaction) -> int:
            for old in tx.while_room(records[first : first + RECORDS_A_STEP]):
                kind, key, first = type(old), log.key_of(old), first + 1
                match record := tx.get(kind, *key):
                    case Project() if not tx.row(Ledger, *key) and (
                        lacks_ledgers or record.restored_at
                    ):
                        record = replace(record, restored_at=max(era, record.restored_at + 1))
                    case KeyPair():
                        record = replace(record, number=record.number or record.sequence)
                log.append(tx, self._origin, kind, key, record)
            return first

        steps = (
            each
            if is_taken(homes.local, log.key_of(each)[0]) and type(each) is not Handover
            else None
            for each in sweeping.records_in(homes.local, sweeping.everything())
        )
        records, done = await homes.runtime.long_work.collect("directory", steps), 0
        while done < len(records):
            done = await self._write(order, partial(log_some, done))

    async def _run(self, order: Inheritance, takings: Callable[[Reader], Iterable[Taking]]) -> None:
        def guarded(reader: Reader) -> Iterator[Taking]:
            return (step and partial(_under, order, step) for step in takings(reader))

        await run_steps(self._homes, guarded)

    async def _write(self, order: Inheritance, step: Callable[[Transaction], T]) -> T:
        return await self._homes.write_now(partial(_under, order, step))


def _under(order: Inheritance, step: Callable[[Transaction], T], tx: Transaction) -> T:
    present = tenure.inheritance_in(tx, order.region)
    if not (present and present.ordered_at == order.ordered_at):
        raise Unavailable("Another move has taken this one's place.")
    return step(tx)


def _end(order: Inheritance, tx: Transaction) -> None:
    tx.delete(order)


def _next_term(reader: Reader, origin: int, only_logs: bool = False) -> int:
    """Past every other log's, and every one that a lost region may have begun to use."""
    terms = [log.term_of(held.reach) for held in reader.query(LogPosition) if held.origin != origin]
    if not only_logs:
        terms += (each.move.term for each in reader.query(Handover))
        terms += (fence.term for fence in reader.query(Fence))
    if (term := max(terms, default=0) + 1) > LAST_TERM:
        raise Conflict(f"A fleet can make at most {LAST_TERM} moves. Nothing was done.")
    return term


def _claims_of_records(is_taken: Callable[[Reader, str], bool], reader: Reader) -> Iterator[Taking]:
    """All that is left of a lost region's claims. Each is challenged before it is given away."""

    def claim(record: DirectoryRecord, name: str, tx: Transaction) -> None:
        owner_id = log.key_of(record)[0]
        tx.put(NameClaim(kind=record.schema.name, name=name, owner_id=owner_id, basis=0))

    for record in sweeping.records_in(reader, sweeping.everything()):
        name = record.unique_name
        yield partial(claim, record, name) if name and is_taken(reader, name) else None


def _claims_in(found: Found, reader: Reader) -> Iterator[Taking]:
    return as_they_are(NameClaim, reader, found)
