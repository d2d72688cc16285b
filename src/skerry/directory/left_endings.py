"""A region that has closed all its slots still takes endings of access, for its heir.

That is safe although the heir may already decide there, as an ending has a fresh id and never
changes. Such an ending names the region in whose log it is, so no copy drops it for being unknown
to the heir. The slot's next home logs it as its own once it hears of it, and a region is retired
only after that home has read its whole log.
"""

import asyncio
from functools import partial

from skerry.directory import log
from skerry.directory.placement import home_of
from skerry.mapper import Homes, Reader, RecordChange, Transaction, replace
from skerry.mapper.large_tables import resumable
from skerry.models.endings import Ending
from skerry.recovery import tenure
from skerry.runtime.errors import Unavailable

RETRY_S = 1.0


def require_can_leave(homes: Homes, reader: Reader, ending: Ending) -> None:
    """Not once the region has heard that the move has ended, as it may then be retired."""
    home = home_of(homes.topology, ending.id)
    if (home.name, home.number) != (homes.group, ending.origin):
        raise Unavailable(f"{homes.group} cannot take this now. Nothing was done. Try again.")


def adopt_left_endings(homes: Homes) -> None:
    origin, has_news = homes.topology.group(homes.group).number, asyncio.Event()

    def is_due(reader: Reader, ending: Ending) -> bool:
        return bool(ending.origin) and tenure.holds(homes, reader, ending.id)

    def adopt(its_id: str, tx: Transaction) -> None:
        if (ending := tx.get(Ending, its_id)) and is_due(tx, ending) and not log.is_restoring(tx):
            log.append(tx, origin, Ending, (its_id,), replace(ending, origin=0))

    def note(changes: list[RecordChange[Ending]] | None) -> None:
        if changes is None or any(each.after and each.after.origin for each in changes):
            has_news.set()

    async def run() -> None:
        while homes.topology.slots.moves:
            has_news.clear()
            every = resumable(homes.local.query(Ending))
            found = (ending.id if is_due(homes.local, ending) else None for ending in every)
            due = await homes.runtime.long_work.collect("directory", found)
            for its_id in due:
                with homes.runtime.isolated("adopt an ending"):
                    await homes.write_now(partial(adopt, its_id))
            await (asyncio.sleep(RETRY_S) if due else has_news.wait())

    homes.watch(Ending, note)
    homes.while_leading(tenure.after_each_move(homes, run))
