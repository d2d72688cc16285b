"""The last known rows elsewhere of the projects that use this site, for when no index answers.

They are in the site's store (`keeper.py`), so every node gives the same answer. Outdated rows are
still listed, but do not show that any other server is absent.
"""

import asyncio
import math
from collections.abc import Iterable
from contextlib import suppress

import msgspec

from skerry.listing.copies.search import Sought
from skerry.listing.endpoint.asking import Indexes
from skerry.listing.endpoint.keeper import OUTDATE, contact_key, is_current, keep_rows
from skerry.listing.endpoint.merge import LAST_KNOWN_AGE_S, Copy
from skerry.listing.endpoint.mirror import Mirror
from skerry.listing.endpoint.moments import Moments
from skerry.listing.endpoint.totals import Totals
from skerry.listing.parts import part_holding
from skerry.listing.protocol import Ages, Codec
from skerry.listing.query import Rendered
from skerry.listing.rounds import ROUND_S, SILENT_S
from skerry.listing.spare_time import spare_s
from skerry.mapper import Homes
from skerry.models.kept import IndexContact, KeptProject, KeptRows
from skerry.models.servers import Server
from skerry.net.topology import IndexPart
from skerry.runtime.errors import SkerryError

RENEWAL_ROUNDS = 5


class Kept:
    def __init__(self, homes: Homes, mirror: Mirror, indexes: Indexes, codec: Codec) -> None:
        self._homes, self._mirror, self._codec = homes, mirror, codec
        self._moments, self._outdating = Moments(homes), set[str]()
        self.totals = Totals(homes, mirror, indexes, self._moments)
        if not homes.is_worker:
            keep_rows(homes, indexes, self._moments, codec)
            homes.watch(IndexContact, lambda _: self._learn_leaders_clock())

    async def copies(self, sought: Sought) -> list[Copy]:
        """One with every match past the position, or none."""
        (query, filters, after, *_), local = sought, self._homes.local
        if (project_id := query.project_id) is None:
            return []
        await self._await_renewal(part_holding(topology := self._homes.topology, project_id))
        has_quorum = await self._mirror.sync(math.inf) is not None
        project, rows = local.get(KeptProject, project_id), local.get(KeptRows, project_id)
        contact = self._contact(part_holding(topology, project_id))
        if not (project and rows and contact):
            return []
        is_outdated = not has_quorum or contact.is_doubted or not is_current(local, project)
        dating, found = project.outdated or contact.dating, []
        for server in self._codec.unpack_servers(rows.packed):
            if query.is_past(query.position(server), after) and filters.admit(server):
                found.append(server)
            if not filters.is_empty:
                await asyncio.sleep(0)  # A pattern can take a millisecond over one name.
        if (asked_at := await self._moments.place(dating.asked_at)) is None:
            asked_at = self._homes.runtime.clock.monotonic() - LAST_KNOWN_AGE_S
        ages = msgspec.msgpack.decode(dating.ages, type=Ages)
        sites = int.from_bytes(ages.held) & ~(1 << self._mirror.copy.number)
        return [Copy(found, True, sites, ages, asked_at, is_outdated=is_outdated, slack_s=0)]

    async def _await_renewal(self, part: IndexPart) -> None:
        """At a heal the site is in touch for a moment before its leader follows an index."""
        for _ in range(min(RENEWAL_ROUNDS, int(spare_s(self._homes.runtime.clock) / ROUND_S))):
            if not ((contact := self._contact(part)) and contact.is_doubted):
                return
            await asyncio.sleep(ROUND_S)

    async def was_in_touch_after(self, at: float, part: IndexPart) -> bool:
        """Whether the site heard from an index elsewhere after that, or may have."""
        contact = self._contact(part) if await self._mirror.sync(math.inf) is not None else None
        if not (contact and contact.lost_at) or contact.revision <= self._homes.local.restored_at:
            return True
        lost_at = await self._moments.place(contact.lost_at)
        return lost_at is None or lost_at > at

    def note_shown(self, project_id: str | None, shown: Iterable[Server | Rendered]) -> bool:
        """Of other sites' rows that a client is given. True if the kept rows have all of them.

        If not, they are marked as outdated, as a cut may come before an index has said so.
        """
        local = self._homes.local
        project = local.get(KeptProject, project_id) if project_id else None
        rows = project and is_current(local, project) and local.get(KeptRows, project.project_id)
        if not rows:
            return next(iter(shown), None) is None
        if all(_is_among(row, rows.names) for row in shown):
            return True
        if rows.project_id not in self._outdating:
            self._outdating.add(rows.project_id)
            self._homes.runtime.keep("outdate kept rows", self._outdate, rows.project_id)
        return False

    async def _outdate(self, project_id: str) -> None:
        while True:
            with suppress(SkerryError):
                await self._homes.write(self._homes.site, OUTDATE, project_id)
                return self._outdating.remove(project_id)
            await asyncio.sleep(SILENT_S)

    def _contact(self, part: IndexPart) -> IndexContact | None:
        return self._homes.local.get(IndexContact, contact_key(self._homes.site, part))

    def _learn_leaders_clock(self) -> None:
        for contact in filter(None, map(self._contact, self._homes.topology.index_parts())):
            moment = contact.lost_at or contact.dating.asked_at
            self._homes.runtime.spawn(self._moments.place(moment), "learn the leader's clock")


def _is_among(row: Server | Rendered, names: dict[str, str]) -> bool:
    if (name := names.get(row.id)) is None:
        return False
    return name == row.name if isinstance(row, Server) else msgspec.json.encode(name) in row.text
