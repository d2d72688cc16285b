"""Counted time, by which a token ends whatever any wall clock shows.

Each region that has slots counts spans of TICK_S by its monotonic clocks, in a record that every
site copies. A login names the count at which it ends. The record is homed by its id like any other,
so it keeps counting if its hash slot gets another home.

The end of an upgrade is told by `Tick.format`.
"""

import asyncio
import itertools
import math
from contextlib import suppress
from functools import partial

from skerry.directory.editor import Editor
from skerry.directory.log import is_restoring
from skerry.directory.placement import home_of
from skerry.directory.upgrade import ASK_EVERY_S, is_new_fleet, until_all_use_format
from skerry.mapper import Homes, Reader, RecordChange, replace
from skerry.models.directory import Tick
from skerry.models.formats import fleet_uses
from skerry.net.topology import Topology
from skerry.recovery import tenure
from skerry.runtime.errors import SkerryError
from skerry.runtime.release import FORMAT

TOKEN_LIFE_S = 12 * 3600
TICK_S = 300.0
"""Each tick is one small write at every site. A wrong clock can prolong a token by this much."""
RETRY_S, RESTORE_POLL_S = 5.0, 0.25


def tick_id_beside(topology: Topology, id_or_name: str) -> str:
    return first_tick_of(topology, home_of(topology, id_or_name).name)


def first_tick_of(topology: Topology, region: str) -> str:
    ids = (f"tick-{number}" for number in itertools.count())
    return next(each for each in ids if home_of(topology, each).name == region)


def count_of(reader: Reader, tick_id: str) -> int:
    tick = reader.get(Tick, tick_id)
    return tick.count if tick else 0


def ticks_in(seconds: float) -> int:
    return math.ceil(max(seconds, 0) / TICK_S)


def has_begun(reader: Reader) -> bool:
    return reader.query(Tick).first() is not None


class Ticker:
    """Followers time the last tick too, so that frequent elections do not stop the count."""

    def __init__(self, homes: Homes) -> None:
        self._homes, self._editor, self._now = homes, Editor(homes), homes.runtime.clock.monotonic
        self._ticked_at = self._now()
        homes.watch(Tick, self._note)
        homes.while_leading(tenure.after_each_move(homes, self._run))
        homes.while_leading(self._announce_format)

    def _note(self, changes: list[RecordChange[Tick]] | None) -> None:
        if changes is None or any(c.after and self._is_home(c.after.id) for c in changes):
            self._ticked_at = self._now()

    async def _run(self) -> None:
        homes = self._homes
        while is_restoring(homes.local):
            await asyncio.sleep(RESTORE_POLL_S)
        while homes.group in homes.topology.slots.homes():
            with suppress(SkerryError):
                await self._tick_if_due()
            await asyncio.sleep(max(self._ticked_at + TICK_S - self._now(), min(RETRY_S, TICK_S)))

    async def _announce_format(self) -> None:
        local = self._homes.local
        is_announced = partial(fleet_uses, local, FORMAT)
        while not is_announced():
            if own := local.query(Tick).keep(lambda tick: self._is_home(tick.id)).first():
                await until_all_use_format(self._homes, is_announced)
                with suppress(SkerryError):
                    await self._editor.update(
                        None, Tick, (own.id,), lambda old: replace(old, format=FORMAT)
                    )
            await asyncio.sleep(ASK_EVERY_S)

    async def _tick_if_due(self) -> None:
        homes = self._homes
        if not homes.local.row(Tick, first := first_tick_of(homes.topology, homes.group)):
            is_new = is_new_fleet(homes.local) and not has_begun(homes.local)
            await self._editor.create(None, Tick(id=first, format=FORMAT if is_new else 0))
        elif self._now() >= self._ticked_at + TICK_S:
            for tick in homes.local.query(Tick).keep(lambda tick: self._is_home(tick.id)).all():
                await self._editor.update(
                    None, Tick, (tick.id,), lambda old: replace(old, count=old.count + 1)
                )

    def _is_home(self, tick_id: str) -> bool:
        return home_of(self._homes.topology, tick_id).name == self._homes.group
