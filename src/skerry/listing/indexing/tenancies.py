"""Which projects have had servers at a silent site, for when no index has that site's last rows.

Rows from an index's disk can lack their last minutes, so alone they show nothing to be absent, and
one dead site would stop every project's listings once all indexes had restarted. So a node saves
each new pair of a project and a site before it lists that project. A project that is in no node's
file had nothing at that site, as far as any listing has shown.

An index node's disk is out of reach whenever its own site is. So the other nodes of its region
save that site's projects too.
"""

import asyncio
import math
from contextlib import suppress

from skerry.listing.copies.shelf import EVERY_PROJECT
from skerry.listing.endpoint.merge import UNKNOWN_AGE_S
from skerry.listing.indexing.tenant_file import ADD_TENANTS, TENANTS, TenantFile
from skerry.listing.neighbours import ask_each
from skerry.listing.rounds import BOUND_S, ROUND_S, SILENT_S
from skerry.listing.rows import project_of
from skerry.listing.streams.upstream import Intake
from skerry.runtime.disk import Disk
from skerry.runtime.errors import SkerryError

# Each node of the region is asked this often whether it has lost its file.
REPEAT_S = 60.0


class Tenancies:
    def __init__(self, intake: Intake, disk: Disk | None) -> None:
        self._rpc, self._index, self._lateness = intake.rpc, intake.index, intake.lateness
        self._now, self.file = intake.rpc.runtime.clock.monotonic, TenantFile(intake.rpc, disk)
        # The sites whose last rows are not known, with when their projects were gathered.
        self._gathered_at: dict[int, float] = {}
        # For each other node of the region, when it last took this site's projects, and which.
        self._told: dict[str, tuple[float, set[bytes]]] = {}
        intake.index.on_new_row = self.file.add
        self.file.gathered, self.file.prune = self._gathered, self._prune

    def never_used(self, project: bytes) -> list[int]:
        """Of the sites whose last rows are not known. EVERY_PROJECT gives all that can be."""
        return [site for site in self._gathered() if not (project and self.file.has(project, site))]

    def is_unknown(self, project: bytes) -> bool:
        """Whether it has used one of those."""
        return any(self.file.has(project, site) for site in self._gathered())

    def blind_spots(self) -> list[int]:
        """The sites of which neither the last rows nor the projects are known."""
        gathered, old = self._gathered(), sorted(self._lateness.lacking())
        return [site for site in old if not (site in gathered or self._has_last_rows(site))]

    async def start(self) -> None:
        """Once the index has all that it can get, and before it answers."""
        await self.file.is_loaded.wait()
        await self._gather()
        self._rpc.runtime.spawn(self._keep_saving(), "note which projects use each site")
        self._rpc.runtime.spawn(self._keep_sharing(), "share which projects use each site")

    async def _keep_saving(self) -> None:
        while True:
            if self._index.held & ~self.file.pairs[EVERY_PROJECT]:
                for site in filter(self._has_last_rows, self._index.copies):
                    self.file.add(EVERY_PROJECT, site)
            await self.file.save(EVERY_PROJECT)
            await asyncio.sleep(ROUND_S)

    async def _keep_sharing(self) -> None:
        rpc, seen, gathered_at = self._rpc, None, self._now()
        site = rpc.topology.group(rpc.site).number
        while True:
            await asyncio.sleep(SILENT_S)
            copy = self._index.copies.get(site)
            if seen != (seen := (copy and copy.digest, self.file.has(EVERY_PROJECT, site))):
                projects = set(self.file.projects_at(site))
            others = (name for name in rpc.topology.names_in(rpc.group) if name != rpc.name)
            await asyncio.gather(*(self._tell(name, projects) for name in others))
            if self._now() > gathered_at + BOUND_S:
                await self._gather()
                gathered_at = self._now()

    async def _tell(self, name: str, projects: set[bytes]) -> None:
        told_at, told = self._told.get(name, (-math.inf, set()))
        if (new := projects - told) or self._now() > told_at + REPEAT_S:
            with suppress(SkerryError):
                has_all = await self._rpc.call(name, ADD_TENANTS, sorted(new), SILENT_S)
                is_taken = has_all or EVERY_PROJECT not in projects
                self._told[name] = self._now(), projects if is_taken else set()

    async def _gather(self) -> None:
        await asyncio.gather(*map(self._gather_site, self.blind_spots()))

    async def _gather_site(self, site: int) -> None:
        """From every node that saves its projects, or from one index that has done so."""
        asked_at, silent, names = self._now(), self._lateness.live_sites.get(site), []
        for region in self._rpc.topology.regions():
            stands_in = any(m.keeps_index and m.site == silent for m in region.members)
            members = (m for m in region.members if m.token_keys and m.site != silent)
            names += [member.name for member in members if member.keeps_index or stands_in]
        found = list(filter(None, await ask_each(self._rpc, names, TENANTS, site, SILENT_S)))
        if 0 < len(found) == len(names) or any(is_whole for _, is_whole in found):
            for projects, _ in found:
                for project in projects:
                    self.file.add(project, site)
            self._gathered_at[site] = asked_at

    def _gathered(self) -> list[int]:
        """While this node was away, such a site may have come back and gone again."""
        for site, at in list(self._gathered_at.items()):
            is_left = site not in self._lateness.live_sites or self._has_last_rows(site)
            if is_left or at < self._lateness.cut_off_at():
                del self._gathered_at[site]
        return list(self._gathered_at)

    def _has_last_rows(self, site: int) -> bool:
        oldest = self._now() - UNKNOWN_AGE_S
        return self._index.watermarks.get(site, oldest) > oldest

    async def _prune(self) -> None:
        """Of the projects that have left a site which is in touch."""
        pairs, copies = self.file.pairs, self._index.copies
        for site in list(copies):
            if site in copies and site not in self._lateness.lacking():
                copy = copies[site]
                here = {EVERY_PROJECT, *copy.late, *map(project_of, copy.rows.values())}
                for project in [p for p in self.file.projects_at(site) if p not in here]:
                    pairs[project] ^= 1 << site
                    if not pairs[project]:
                        del pairs[project]
            await asyncio.sleep(0)
