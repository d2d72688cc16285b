"""Each project's use of its quota at other sites, for a cut that finds its kept rows outdated.

A total is a few bytes where the rows are thousands, so a site can afford it for a busy project. Its
leader asks only while some rows are not current
(journal/bugs/cut-site-refuses-a-busy-projects-use.md).
"""

import asyncio
import math
from contextlib import suppress

import msgspec

from skerry.listing.endpoint.asking import Indexes, Patience
from skerry.listing.endpoint.keeper import contact_key, is_current
from skerry.listing.endpoint.merge import LAST_KNOWN_AGE_S, Copy
from skerry.listing.endpoint.mirror import Mirror
from skerry.listing.endpoint.moments import Moments
from skerry.listing.indexing.provisions import MAX_PROJECTS
from skerry.listing.parts import is_in, part_holding
from skerry.listing.protocol import ADD_UP, AddUp, Ages
from skerry.listing.rounds import BOUND_S
from skerry.listing.rows import key_of
from skerry.mapper import Homes, RecordChange
from skerry.mapper.large_tables import resumable
from skerry.models.kept import Dating, IndexContact, KeptProject, KeptTotals, Moment
from skerry.models.quota import ReserveHolder, Rights
from skerry.models.size import Size
from skerry.net.channel import encode
from skerry.net.topology import IndexPart
from skerry.runtime.errors import SkerryError

ASK_EVERY_S = 30.0
# Totals count only if contact ended at most this long after them. That allows for one lost round.
GOOD_FOR_S = 75.0


class Totals:
    def __init__(self, homes: Homes, mirror: Mirror, indexes: Indexes, moments: Moments) -> None:
        self._homes, self._mirror, self._indexes, self._moments = homes, mirror, indexes, moments
        self._was_outdated = asyncio.Event()
        if not homes.is_worker:
            homes.watch(KeptProject, self._note)
            homes.while_leading(self._lead)

    async def elsewhere(self, project_id: str) -> tuple[Size, Copy] | None:
        """With a copy that has no rows, and only dates the total."""
        if await self._mirror.sync(math.inf) is None:
            return None
        homes, local = self._homes, self._homes.local
        key = contact_key(homes.site, part_holding(homes.topology, project_id))
        kept, contact = local.get(KeptTotals, key), local.get(IndexContact, key)
        if not (kept and contact) or contact.is_doubted or kept.revision <= local.restored_at:
            return None
        used, moment = kept.used.get(key_of(project_id.encode())), kept.dating.asked_at
        now = homes.runtime.clock.monotonic()
        lost_at = contact.lost_at or self._moments.of(now)
        if used is None or await self._between(moment, lost_at) > GOOD_FOR_S:
            return None
        if (asked_at := await self._moments.place(moment)) is None:
            asked_at = now - LAST_KNOWN_AGE_S
        ages = msgspec.msgpack.decode(kept.dating.ages, type=Ages)
        return used, Copy((), True, int.from_bytes(ages.held), ages, asked_at)

    async def _between(self, first: Moment, last: Moment) -> float:
        if first.run == last.run:
            return last.reading - first.reading
        began, ended = await self._moments.place(first), await self._moments.place(last)
        return math.inf if began is None or ended is None else ended - began

    def _note(self, changes: list[RecordChange[KeptProject]] | None) -> None:
        if any(each.after and each.after.outdated for each in changes or ()):
            self._was_outdated.set()

    async def _lead(self) -> None:
        while True:
            self._was_outdated.clear()
            if parts := await self._parts_with_lacked_rows():
                await asyncio.gather(asyncio.sleep(ASK_EVERY_S), *map(self._ask, parts))
            else:
                with suppress(TimeoutError):
                    async with asyncio.timeout(ASK_EVERY_S):
                        await self._was_outdated.wait()

    async def _parts_with_lacked_rows(self) -> list[IndexPart]:
        homes, local = self._homes, self._homes.local

        def if_lacked(rights: Rights) -> str | None:
            if not (rights.used or rights.reserve):
                return None
            project = local.get(KeptProject, rights.project_id)
            return None if project and is_current(local, project) else rights.project_id

        steps = map(if_lacked, resumable(local.query(Rights)))
        lacked = await homes.runtime.long_work.collect("totals", steps)
        return [n for n in homes.topology.index_parts() if any(is_in(n, each) for each in lacked)]

    async def _ask(self, part: IndexPart) -> None:
        homes, asked_at = self._homes, self._moments.of(self._homes.runtime.clock.monotonic())
        holders = homes.local.query(ReserveHolder).limit(MAX_PROJECTS)
        request = AddUp(tuple(h.project_id for h in holders if is_in(part, h.project_id)), part)
        with suppress(SkerryError):
            if found := await self._indexes.ask_any(ADD_UP, request, part, Patience(BOUND_S, None)):
                key, dating = contact_key(homes.site, part), Dating(encode(found.ages), asked_at)
                kept = KeptTotals(site=key, dating=dating, used=found.used)
                await homes.write_now(lambda tx: tx.put(kept))
