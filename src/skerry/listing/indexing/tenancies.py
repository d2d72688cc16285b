"""Which projects have had servers at a silent site, for when no index has that site's last rows.

Rows from an index's disk can lack their last minutes, so alone they show nothing to be absent, and
one dead site would stop every project's listings once all indexes had restarted. So a node saves
each new pair of a project and a site before it lists that project. A project that is in no node's
file had nothing at that site, as far as any listing has shown.

Each pair is first saved by another node of the region too. So a region can do without any one of
its nodes' files.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from itertools import filterfalse, islice

from skerry.listing.copies.shelf import EVERY_PROJECT
from skerry.listing.copies.site_copy import Mark
from skerry.listing.endpoint.merge import UNKNOWN_AGE_S
from skerry.listing.indexing.tenant_file import ADD_TENANTS, TENANTS, TenantFile, packed
from skerry.listing.neighbours import ask_each
from skerry.listing.rounds import BOUND_S, ROUND_S, SILENT_S
from skerry.listing.streams.upstream import Intake
from skerry.net.topology import Group
from skerry.runtime.disk import Disk
from skerry.runtime.errors import SkerryError

# Each node of the region is asked this often whether it has restarted, and may have lost its file.
REPEAT_S = 60.0
PROJECTS_PER_CALL = 500
# Each site takes a call to every node of every region with an index.
MAX_GATHERED_AT_ONCE = 32


class Tenancies:
    def __init__(self, intake: Intake, disk: Disk | None) -> None:
        self._rpc, self._index, self._lateness = intake.rpc, intake.index, intake.lateness
        self._now, self.file = intake.rpc.runtime.clock.monotonic, TenantFile(intake.rpc, disk)
        # The sites whose last rows are not known, with when their projects were gathered.
        self._gathered_at: dict[int, float] = {}
        # By another node of the region, the projects with pairs that it has yet to be sent.
        self._unsent: dict[str, dict[bytes, None]] = {}
        self._pruned: defaultdict[str, dict[bytes, int]] = defaultdict(dict)
        # The pairs that no other node has saved, each with its site's state before it came.
        self._unshared: dict[bytes, dict[int, Mark]] = {}
        # It vouches only for these, or a node that had lost its file would for a dead site.
        self._in_touch = 0
        self._is_wanted, self._shared = asyncio.Event(), asyncio.Condition()
        intake.index.on_newcomer = self._add
        self.file.gathered, self.file.prune = self._gathered, self._prune

    def unshared(self, project: bytes) -> dict[tuple[bytes, int], Mark]:
        projects = [project] if project else self._unshared
        return {(p, n): at for p in projects for n, at in self._unshared.get(p, {}).items()}

    async def await_sharing(self, project: bytes) -> bool:
        awaited = self.unshared(project).keys()
        if not all(map(self._rpc.is_down, self._unsent)) or not self._unsent:
            with suppress(TimeoutError):
                async with asyncio.timeout(SILENT_S), self._shared:
                    await self._shared.wait_for(lambda: awaited.isdisjoint(self.unshared(project)))
                    return True
        return False

    def _add(self, project: bytes, site: int) -> None:
        if self.file.add(project, 1 << site) and self._rpc.topology.names_in(self._rpc.group)[1:]:
            self._unshared.setdefault(project, {})[site] = Mark(*self._index.state_before)
            self._is_wanted.set()
            self._is_wanted.clear()
            for unsent in self._unsent.values():
                unsent[project] = None

    def never_used(self, project: bytes) -> list[int]:
        """Of the sites whose last rows are not known. EVERY_PROJECT gives all that can be."""
        return [site for site in self._gathered() if not (project and self.file.has(project, site))]

    def is_unknown(self, project: bytes) -> bool:
        """Whether it has used one of those."""
        return any(self.file.has(project, site) for site in self._gathered())

    def unknown_among(self, projects: Iterable[bytes]) -> list[bytes]:
        return list(filter(self.is_unknown, projects)) if self._gathered() else []

    def blind_spots(self) -> list[int]:
        """The sites of which neither the last rows nor the projects are known."""
        gathered, old = self._gathered(), sorted(self._lateness.lacking(UNKNOWN_AGE_S - BOUND_S))
        return [site for site in old if not (site in gathered or self._has_last_rows(site))]

    async def start(self) -> None:
        """Once the index has all that it can get, and before it answers."""
        await self.file.is_loaded.wait()
        await self._gather()
        self._rpc.runtime.keep("note which projects use each site", self._keep_saving)
        self._rpc.runtime.keep("ask which projects used a silent site", self._keep_gathering)

    async def _keep_saving(self) -> None:
        while True:
            if self._index.held & ~self.file.pairs[EVERY_PROJECT]:
                for site in filter(self._has_last_rows, self._index.copies):
                    self.file.add(EVERY_PROJECT, 1 << site)
            self._in_touch = self._index.held & ~sum(map((1).__lshift__, self._lateness.lacking()))
            for name in self._rpc.topology.names_in(self._rpc.group):
                if name != self._rpc.name and name not in self._unsent:
                    self._unsent[name] = {}
                    self._rpc.runtime.keep("share which projects use each site", self._share, name)
            await self.file.save(EVERY_PROJECT)
            await asyncio.sleep(ROUND_S)

    async def _share(self, name: str) -> None:
        unsent, run, told_at, told_whole = self._unsent[name], b"", -math.inf, 0
        while self._rpc.topology.member(name):
            whole = self._in_touch
            if not (unsent or whole & ~told_whole or self._now() > told_at + REPEAT_S):
                with suppress(TimeoutError):
                    async with asyncio.timeout(ROUND_S):
                        await self._is_wanted.wait()
                continue
            pairs = {p: self.file.pairs.get(p, 0) for p in islice(unsent, PROJECTS_PER_CALL)}
            whole *= bool(run) and len(pairs) == len(unsent)
            # These are sent only once, as a pair that stays on file can cause no wrong answer.
            pruned = {project: self._pruned[name].pop(project, 0) for project in pairs}
            try:
                request = packed({**pairs, EVERY_PROJECT: whole}), run, packed(pruned)
                reply = await self._rpc.call(name, ADD_TENANTS, request, BOUND_S)
            except SkerryError:
                await asyncio.sleep(ROUND_S)
                continue
            for project, sites in pairs.items():
                if sites == self.file.pairs.get(project, 0):
                    del unsent[project]
                    self._unshared.pop(project, None)
            if not unsent:
                unsent.clear()  # Or each walk of it would pass all the places that it has had.
            told_at, told_whole = self._now(), told_whole | whole
            if reply != run:
                unsent.update(dict.fromkeys(filter(None, self.file.pairs)))
                run, told_whole = reply, 0
            async with self._shared:
                self._shared.notify_all()
            # Listings wait for only one node, so the others are sent a round's pairs together.
            if not unsent and name != max(filterfalse(self._rpc.is_down, self._unsent), default=""):
                await asyncio.sleep(ROUND_S)
        del self._unsent[name]

    async def _keep_gathering(self) -> None:
        while True:
            await asyncio.sleep(BOUND_S)
            await self._gather()

    async def _gather(self) -> None:
        sites = [site for site in self.blind_spots() if not self._lateness.is_owed(site)]
        if len(sites) > MAX_GATHERED_AT_ONCE:
            sites = self._rpc.runtime.random.sample(sites, MAX_GATHERED_AT_ONCE)
        await asyncio.gather(*map(self._gather_site, sites))

    async def _gather_site(self, site: int) -> None:
        """From every region with an index, or from one index that has done so."""
        asked_at, found = self._now(), list[tuple[list[bytes], bool]]()

        async def has_enough(region: Group) -> bool:
            members = [member for member in region.members if member.token_keys]
            asked = (ask_each(self._rpc, [m.name], TENANTS, site, SILENT_S) for m in members)
            files = [list(filter(None, replies)) for replies in await asyncio.gather(*asked)]
            found.extend(each for file in files for each in file)
            lacked = [member for member, file in zip(members, files, strict=True) if not file]
            # An index that stands at a cut site has shown its later rows to no other site.
            silent = self._lateness.live_sites.get(site)
            is_spare = len(lacked) == 1 and (len(members) > 1 or lacked[0].site == silent)
            return is_spare or not any(member.keeps_index for member in lacked)

        are_enough = await asyncio.gather(*map(has_enough, self._rpc.topology.index_regions()))
        if (found and all(are_enough)) or any(is_whole for _, is_whole in found):
            for projects, _ in found:
                for project in projects:
                    self.file.add(project, 1 << site)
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
        return self._index.as_of(site) > oldest

    async def _prune(self) -> None:
        """Of the projects that have left a site which is in touch."""
        pairs, copies = self.file.pairs, self._index.copies
        on_file = await self.file.projects_by_site()
        for site in list(copies):
            if site in copies and site not in self._lateness.lacking():
                copy = copies[site]
                here = {EVERY_PROJECT, *copy.late, *copy.shares}
                for project in [p for p in on_file[site] if p not in here]:
                    pairs[project] ^= 1 << site
                    for name, unsent in self._unsent.items():
                        unsent[project], pruned = None, self._pruned[name]
                        pruned[project] = pruned.get(project, 0) | 1 << site
                    if not pairs[project]:
                        del pairs[project]
            await asyncio.sleep(0)
