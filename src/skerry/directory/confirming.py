"""A site that holds a change, and is not told that it is confirmed, finds that out for itself.

The home may have died just after its answer. So the site asks the groups that the home would ask,
and counts them by the same rule (`copied.py`, journal/bugs/false-404-from-a-copy.md).
Some of those may have failed since, so it is also enough that one knows the change to be confirmed.
"""

import asyncio
from contextlib import suppress

import msgspec

from skerry.directory import log
from skerry.directory.copied import keepers_of
from skerry.directory.copy import Copy
from skerry.directory.nearby import LOOK_TIMEOUT_S, abandon, other_regions, unfenced
from skerry.directory.permits import PROMPT_S, Permits
from skerry.directory.procedures import CONFIRMED, may_read
from skerry.mapper import Homes, Procedure, Reader
from skerry.models.directory import LogPosition
from skerry.net.rpc import any_node
from skerry.net.topology import Group, Identity
from skerry.runtime.errors import SkerryError

LOOK_EVERY_S = 1.25
"""A live home's word comes sooner. Two of these and one round of calls fit the bound of 5 s."""
NEAREST_REGIONS = 3


class _Asker(msgspec.Struct, frozen=True, array_like=True):
    origin: int
    settled: int


class _Holding(msgspec.Struct, frozen=True, array_like=True):
    settled: int = 0
    confirmed: int = 0


_COPIED_TO = Procedure[_Asker, _Holding]("directory.copied_to", _Asker, _Holding)


class Confirmer:
    def __init__(self, homes: Homes, copy: Copy, permits: Permits) -> None:
        self._homes, self._copy, self._has_moved = homes, copy, asyncio.Event()
        self._permits = permits
        homes.serve_read(_COPIED_TO, self._copied_to, may_read)
        if homes.topology.group(homes.group).kind == "site":
            homes.watch(LogPosition, lambda _: self._has_moved.set())
            homes.while_leading(self._run)
            homes.rpc.serve(CONFIRMED, self._take_word, any_node)

    def _copied_to(self, reader: Reader, asker: _Asker) -> _Holding:
        """Nothing if the log was restored past the asker, whose changes may be among those undone.

        All of a former home's log ends up marked as confirmed, so that mark says nothing.
        """
        held, topology = log.position(reader, asker.origin), self._homes.topology
        if log.trimmed_to(reader, asker.origin) > asker.settled or not held.is_whole:
            return _Holding()
        home = topology.region_by_number(asker.origin)
        is_home = home is not None and home.name in topology.slots.homes()
        return _Holding(held.settled, min(held.settled, held.confirmed) if is_home else 0)

    async def _take_word(self, _peer: Identity, word: tuple[str, int]) -> None:
        """A copy that has not got so far may still hold a change that a restore has undone."""
        region, confirmed = word
        home = self._homes.topology.group(region)
        if log.position(await self._homes.sync(), home.number).settled >= confirmed:
            await self._copy.note_confirmed(home, confirmed)

    async def _run(self) -> None:
        while True:
            self._has_moved.clear()
            if not (before := self._in_doubt()):
                await self._has_moved.wait()
                continue
            await asyncio.sleep(LOOK_EVERY_S)
            stuck = [name for name, at in self._in_doubt().items() if before.get(name) == at]
            await asyncio.gather(*(self._find_out(self._homes.topology.group(n)) for n in stuck))

    def _in_doubt(self) -> dict[str, int]:
        """For each home with unconfirmed changes here, how far it is confirmed."""
        local, topology = self._homes.local, self._homes.topology
        doubted = {
            held.origin: held.confirmed
            for held in local.query(LogPosition)
            if held.unconfirmed_after is not None
        }
        regions = unfenced(local, (each for each in topology.regions() if each.number in doubted))
        return {region.name: doubted[region.number] for region in regions}

    async def _find_out(self, home: Group) -> None:
        homes, topology = self._homes, self._homes.topology
        held, keepers = log.position(homes.local, home.number), keepers_of(topology, home.housing)
        regions = other_regions(homes, home.name)[:NEAREST_REGIONS]
        asker, copied = _Asker(home.number, held.settled), dict[str, _Holding]()

        async def ask(group: str) -> None:
            with suppress(SkerryError):
                copied[group] = await homes.read(group, _COPIED_TO, asker, LOOK_TIMEOUT_S)
                self._permits.give_back(homes.runtime.clock.monotonic() < prompt_by)

        groups, prompt_by = (*sorted(keepers), *regions), homes.runtime.clock.monotonic() + PROMPT_S
        asked = [asyncio.ensure_future(ask(group)) for group in groups if self._permits.take()]
        try:
            while asked and log.position(homes.local, home.number).confirmed < held.reach:
                await asyncio.wait(asked, return_when=asyncio.FIRST_COMPLETED)
                asked = [each for each in asked if not each.done()]
                at_sites = sorted(copied.get(site, _Holding()).settled for site in keepers)
                at_half = at_sites[len(at_sites) // 2] if at_sites else 0
                vouched = (h.settled if g in regions else h.confirmed for g, h in copied.items())
                safe_to = max([at_half, *vouched])
                with suppress(SkerryError):
                    await self._copy.note_confirmed(home, safe_to)
        finally:
            abandon(asked)
