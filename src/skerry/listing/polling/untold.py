"""The sites' marks against nodes that cannot be given a notice. See `notices.py`.

A mark says until when a node may be left untold. It is stored at most sites before anybody counts
on it, and each site's marks travel with its watermarks. Two majorities share a site, so a node that
hears most sites learns of every mark against it, whichever nodes are lost.
"""

import asyncio
import math
import zlib
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple

from skerry.listing.copies.site_copy import SiteCopy
from skerry.listing.rounds import LEASE_S, ROUND_S, SILENT_S
from skerry.listing.routes import index_nodes
from skerry.mapper import Homes, Procedure, Transaction
from skerry.mapper.ages import MAX_DRIFT
from skerry.models.untold import Untold
from skerry.net.rpc import Method
from skerry.net.topology import Identity, Topology
from skerry.runtime import Clock
from skerry.runtime.errors import SkerryError, Unavailable

# A node acts on marks that are this old, so a new one counts only after as long.
HEARD_S = 2.0
# Sites' answers to a marking count for this long.
MARKING_S = 2 * SILENT_S
# A mark against every node.
EVERYBODY = ""
# A time that is further ahead came from clocks that have since been mended, and is ignored.
MAX_SET_BACK_S = 86_400.0
# Index nodes may all restart together, so other region nodes keep notices too. In a large split
# index that would cost them too much traffic (journal/bugs/polls-refused-in-doubt.md).
OTHER_KEEPERS = 6

Until = dict[str, int]


class Keepers(NamedTuple):
    """The nodes that are given every notice, by one version of the fleet map."""

    indexes: list[str]
    others: list[str]
    digest: int

    @classmethod
    def of(cls, topology: Topology) -> "Keepers":
        members = [m for region in topology.regions() for m in region.members if m.token_keys]
        indexes = [m.name for m in members if m.keeps_index]
        others = [m.name for m in members if not (m.keeps_index or m.awaits_promotion)]
        is_cheap = len(topology.index_parts()) == 1 or len(indexes) <= OTHER_KEEPERS
        others = others[:OTHER_KEEPERS] if is_cheap else []
        digest = zlib.crc32(" ".join(indexes + others).encode(), len(topology.index_parts()) - 1)
        return cls(indexes, others, digest)

    def require(self, digest: int) -> None:
        if digest != self.digest:
            raise Unavailable("The asker has another version of the fleet map.")


class Marking(NamedTuple):
    keepers: int
    until: Until


# To a collector, which answers with those of its sites that have stored the marks.
MARK_SITES = Method[Marking, list[int]]("listing.mark_sites", Marking, list[int])
MARK = Procedure[Marking, None]("listing.mark", Marking, None)


class Marks:
    """All that one publisher knows of."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self.until: Until = {}
        self._rose_at: dict[str, float] = {}
        # For each site, a time before which every mark that it stored is among these.
        self.heard_at: dict[int, float] = {}
        # What each site that pushes here has stored. None if it was restored, and has no say.
        self.stored: dict[int, Until | None] = {}

    def against(self, name: str) -> int:
        return max(self.until.get(name, 0), self.until.get(EVERYBODY, 0))

    def add(self, marks: Until) -> None:
        for name, until in marks.items():
            latest = self._clock.wall() + MAX_SET_BACK_S
            held = self.until.get(name, 0)
            if (until < latest, until) > (0 < held < latest, held):
                self.until[name], self._rose_at[name] = until, self._clock.monotonic()

    def recent(self) -> Until:
        """Enough for a subscriber that has had no gap in its lease."""
        oldest = self._clock.monotonic() - 2 * LEASE_S
        self._rose_at = {name: at for name, at in self._rose_at.items() if at > oldest}
        return {name: self.until[name] for name in self._rose_at}

    def heard_earlier(self, copies: Iterable[SiteCopy]) -> dict[int, float | None]:
        """Of the sites whose marks are older than their rows."""
        heard = self.heard_at
        late = (copy.number for copy in copies if heard.get(copy.number, -math.inf) < copy.as_of)
        return {site: heard.get(site) for site in late}


class SiteMarks:
    """A site's part."""

    def __init__(self, homes: Homes, marks: Marks) -> None:
        self._homes, self._marks = homes, marks
        homes.serve_write(MARK, self._mark, index_nodes(homes.topology))

    def read(self, copy: SiteCopy) -> None:
        """After the read that gave the copy its watermark."""
        local = self._homes.local
        record = local.get(Untold, self._homes.site)
        if local.restored_at == (record.restored_at if record else 0):
            self._marks.add(record.until if record else {})
            self._marks.heard_at[copy.number] = copy.as_of
        else:
            self._marks.heard_at.clear()

    def _mark(self, tx: Transaction, marking: Marking) -> None:
        Keepers.of(topology := self._homes.topology).require(marking.keepers)
        site = self._homes.site
        record = tx.get(Untold, site) or Untold(site=site, restored_at=0, until={})
        if record.restored_at != tx.restored_at and EVERYBODY not in marking.until:
            raise Unavailable(f"{site} was restored, and may have forgotten some marks.")
        until = {n: at for n, at in record.until.items() if n == EVERYBODY or topology.member(n)}
        for name, at in marking.until.items():
            if not at <= until.get(name, 0) <= at + MAX_SET_BACK_S:
                until[name] = at
        if (until, tx.restored_at) != (record.until, record.restored_at):
            tx.put(Untold(site=site, restored_at=tx.restored_at, until=until))


class Electorate:
    """An index node's part: it counts the sites that it hears, and has them store marks."""

    def __init__(self, homes: Homes, marks: Marks) -> None:
        self._homes, self._rpc, self._marks = homes, homes.rpc, marks
        self._now = homes.runtime.clock.monotonic
        self.keepers = Keepers.of(homes.topology)
        self._sites: set[int] = set()
        self._voters: list[int] = []
        # Those that are being readmitted.
        self._restored: set[int] = set()
        self._counted_at = self._most_heard_at = -math.inf
        self._writing = asyncio.Lock()
        homes.rpc.serve(MARK_SITES, self._serve_mark_sites, index_nodes(homes.topology))

    def follow(self, served_sites: set[int]) -> None:
        """Sites that are added on the smaller side of a split must not make it a majority too."""
        if served_sites is not self._sites:
            is_safe = not self._sites or self.is_in_touch(self._now())
            self._sites = served_sites if is_safe else self._sites & served_sites
            # An even number would allow a tie.
            self._voters = sorted(self._sites)[: (len(self._sites) - 1) | 1]

    def is_in_touch(self, at: float) -> bool:
        """Whether it knows of every mark that anybody had counted on by then."""
        if self._most_heard_at < at - HEARD_S and self._now() > self._counted_at + ROUND_S / 8:
            heard = self._marks.heard_at
            times = sorted(heard.get(site, -math.inf) for site in self._voters)
            self._most_heard_at = times[len(times) // 2] if times else -math.inf
            self._counted_at = self._now()
        return self._most_heard_at >= at - HEARD_S

    async def mark(self, until: Until) -> bool:
        """Whether most sites have stored it."""
        marking, lacking = Marking(self.keepers.digest, until), set(self._voters)
        ends_at = self._now() + MARKING_S

        def is_stored() -> bool:
            return 2 * len(lacking) < len(self._voters)

        async def ask(name: str) -> None:
            """Once a round, as it may be taking over the sites of a collector that is silent."""
            with suppress(SkerryError):
                while not is_stored() and (left_s := ends_at - self._now()) > 0:
                    stored = await self._rpc.call(name, MARK_SITES, marking, left_s)
                    lacking.difference_update(stored)
                    if not is_stored():
                        await asyncio.sleep(ROUND_S)

        for asking in asyncio.as_completed(
            [self._rpc.runtime.spawn(ask(name), "mark a node") for name in self.keepers.indexes]
        ):
            await asking
            if is_stored():
                return self._now() <= ends_at
        return False

    async def readmit_restored(self, until: int) -> None:
        """Such a site is given back every mark that counts, as most of the others show them all.

        If too few of those are heard, a mark against everybody stands for the forgotten ones.
        """
        stored = self._marks.stored
        restored = [site for site in stored if stored[site] is None and site not in self._restored]
        self._restored.update(restored)
        # By then, every marking has ended that the site had answered before its restore.
        ended_at = self._now() + MARKING_S * (1 + MAX_DRIFT)
        may_suffice = 2 * len({*self._voters} - self._restored) > len(self._voters)
        patient_until = ended_at + HEARD_S if restored and may_suffice else -math.inf
        while not self.is_in_touch(ended_at + HEARD_S) and self._now() < patient_until:
            await asyncio.sleep(ROUND_S)
        marks = {EVERYBODY: until}
        if self.is_in_touch(ended_at + HEARD_S):
            marks = {EVERYBODY: 0} | self._marks.until
        await asyncio.gather(
            *(self._write(n, Marking(self.keepers.digest, marks)) for n in restored)
        )
        for site in restored:
            self._restored.remove(site)
            if stored.get(site) is None:
                stored.pop(site, None)  # Its next push says whether this has worked.

    async def _serve_mark_sites(self, _peer: Identity, marking: Marking) -> list[int]:
        self.keepers.require(marking.keepers)
        marks, oldest = self._marks, self._now() - SILENT_S
        sites = [site for site in marks.stored if marks.heard_at.get(site, oldest) > oldest]

        def has(site: int) -> bool:
            stored = marks.stored.get(site) or {}
            return all(stored.get(name, 0) >= at for name, at in marking.until.items())

        # Every index node asks at about the same time, and one write serves them all.
        is_first = not self._writing.locked()
        async with self._writing:
            if is_first:
                await asyncio.gather(*(self._write(n, marking) for n in sites if not has(n)))
        return list(filter(has, sites))

    async def _write(self, site: int, marking: Marking) -> None:
        if group := self._homes.topology.site_by_number(site):
            with suppress(SkerryError):
                await self._homes.write(group.name, MARK, marking, 2 * ROUND_S)
                if (stored := self._marks.stored.get(site)) is not None:
                    stored.update(marking.until)
