"""What is left to do once slots have changed hands."""

import asyncio
from collections.abc import Iterator
from contextlib import suppress
from functools import partial

from skerry.directory import log
from skerry.directory.copy import STEP_TIMEOUT_S, Copy
from skerry.directory.nearby import unfenced
from skerry.directory.procedures import COPY_NOW
from skerry.directory.taking_back import GROUPS_AT_ONCE, RETRY_S
from skerry.mapper import Homes, Reader, Transaction, replace
from skerry.mapper.large_tables import resumable
from skerry.models.directory import ApplicationCredential, Grant
from skerry.models.moves import Handover, Uncounted
from skerry.recovery import Resource, Taking, tenure
from skerry.recovery.deposits.estate import Estate
from skerry.recovery.deposits.taking_back import run_steps
from skerry.runtime.errors import SkerryError

_REHOMED = Resource("re-homed projects' keys, pins and networks")


def tidy_region(homes: Homes, copy: Copy, estate: Estate) -> None:
    def has_left(reader: Reader, owner: str) -> bool:
        slots = homes.topology.slots
        is_abroad = slots.home(slots.slot_of(owner)) != homes.group
        return is_abroad and not tenure.inheritance_in(reader, homes.group)

    def cascades(reader: Reader) -> Iterator[Taking]:
        for kind in (Grant, ApplicationCredential):
            for record in resumable(reader.query(kind)):
                is_own = tenure.holds(homes, reader, log.key_of(record)[0])
                yield copy.cascades.missed_for(reader, record) if is_own else None

    async def tidy() -> None:
        while homes.topology.slots.moves or homes.local.query(Uncounted).first():
            if not log.is_restoring(homes.local) and estate.is_recovered(homes.local):
                with suppress(SkerryError):
                    await run_steps(homes, partial(estate.clearings, has_left))
                    await run_steps(homes, cascades)
                    return await _count(homes)
            await asyncio.sleep(RETRY_S)

    homes.while_leading(tenure.after_each_move(homes, tidy))


async def _count(homes: Homes) -> None:
    """For slots that came with no deposits, the region asks every site, as if it had lost its own.

    That stops its other projects' keys, pins and networks too. So it first waits until every site
    answers, and knows which projects to tell of.
    """
    rows, told = homes.local.query(Uncounted).all(), set[str]()
    if not rows or tenure.inheritance_in(homes.local, homes.group):
        return
    turns = asyncio.Semaphore(GROUPS_AT_ONCE)

    async def tell(site: str) -> None:
        with suppress(SkerryError):
            async with turns:
                await homes.rpc.call_group(site, COPY_NOW, homes.group, STEP_TIMEOUT_S)
            told.add(site)

    def untold() -> list[str]:
        return [site.name for site in homes.topology.enrolled_sites() if site.name not in told]

    def end(tx: Transaction) -> None:
        for row in over:
            tx.delete(row)

    def begin(tx: Transaction) -> None:
        for row in rows:
            tx.put(replace(row, epoch=tx.restored_at))

    def is_over(row: Uncounted) -> bool:
        """The move that was to bring the slot may have been given up."""
        is_counted = row.epoch is not None and row.epoch < homes.local.restored_at
        return is_counted or homes.topology.slots.home(row.slot) != homes.group

    if over := [*filter(is_over, rows)]:
        return await homes.write_now(end)
    while untold():
        await asyncio.gather(*map(tell, untold()))
        await homes.write_now(partial(_REHOMED.note, holders=untold()))
        await asyncio.sleep(RETRY_S)
    # Its search for the directory's changes would wait for the lost region.
    while len(unfenced(homes.local, homes.topology.regions())) < len(homes.topology.regions()):
        await asyncio.sleep(RETRY_S)
    await homes.write_now(begin)
    homes.replica.admit_loss("it took slots from a lost region, whose deposits were lost too")


def tidy_copy(homes: Homes) -> None:
    """A former home sweeps nothing more. Its heirs' logs have settled all of that."""
    local = homes.local

    def finish(origin: int, tx: Transaction) -> None:
        tx.put(replace(log.trim_of(tx, origin), missed=0))

    async def tidy() -> None:
        topology = homes.topology
        while topology.slots.moves:
            origins = {region.number for region in topology.homes()}
            if not (ended := sorted(log.unswept(local).keys() - origins)):
                return
            if all(
                _is_swept(local, each) for each in local.query(Handover) if each.origin in origins
            ):
                for origin in ended:
                    with suppress(SkerryError):
                        await homes.write_now(partial(finish, origin))
            await asyncio.sleep(RETRY_S / 4)

    homes.while_leading(tenure.after_each_move(homes, tidy))


def _is_swept(reader: Reader, handover: Handover) -> bool:
    held = log.position(reader, handover.origin)
    return held.settled >= max(log.trimmed_to(reader, handover.origin), handover.sequence)
