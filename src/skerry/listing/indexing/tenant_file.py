"""A region node's file of which projects have had servers at which sites. See `tenancies.py`."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from itertools import compress, islice

from skerry.listing import files
from skerry.listing.copies.shelf import EVERY_PROJECT
from skerry.listing.rounds import ROUND_S
from skerry.listing.routes import index_nodes
from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Identity
from skerry.runtime.disk import Disk

# This many take about 2 ms to pack in a fleet of 5,000 sites.
PROJECTS_PER_PIECE = 1000
FILE = "listing-projects"

# By project, with bit n for site n. EVERY_PROJECT has the sites of which none is left out.
Pairs = dict[bytes, int]

# A site's projects, and whether those are every node's. None if some may be left out.
Tenants = tuple[list[bytes], bool] | None
TENANTS = Method[int, Tenants]("listing.tenants", int, Tenants)
# From an index node of the region, with the process that has had its earlier pairs. The reply
# names this process.
# Last come the pairs that the asker has pruned, as a node with no index cannot find them.
Addition = tuple[dict[bytes, bytes], bytes, dict[bytes, bytes]]
ADD_TENANTS = Method[Addition, bytes]("listing.add_tenants", Addition, bytes)


class TenantFile:
    def __init__(self, rpc: Rpc, disk: Disk | None) -> None:
        self._rpc, self._log = rpc, files.Log(rpc.runtime, disk, FILE)
        self._run = rpc.runtime.secret_bytes(8)
        self.pairs: defaultdict[bytes, int] = defaultdict(int)
        # Those that are yet to be written, and those that are being written.
        self._new: Pairs = {}
        self._writing: Pairs = {}
        self.is_loaded, self._is_wanted = asyncio.Event(), asyncio.Event()
        self._written = asyncio.Condition()
        # An index node says which sites' projects it has gathered, and prunes a full file.
        self.gathered: Callable[[], list[int]] = list
        self.prune: Callable[[], Awaitable[None]] | None = None
        rpc.serve(TENANTS, self._serve_tenants, index_nodes(rpc.topology))
        rpc.serve(ADD_TENANTS, self._serve_add, index_nodes(rpc.topology))
        rpc.runtime.keep("save which projects use each site", self._keep)

    def has(self, project: bytes, site: int) -> bool:
        return bool(self.pairs.get(project, 0) >> site & 1)

    def projects_at(self, site: int) -> list[bytes]:
        return list(compress(self.pairs, map((1 << site).__and__, self.pairs.values())))

    async def projects_by_site(self) -> defaultdict[int, list[bytes]]:
        """As they were when it was called."""
        found = defaultdict[int, list[bytes]](list)
        for count, (project, sites) in enumerate(self.pairs.copy().items(), 1):
            while sites:
                found[site := sites.bit_length() - 1].append(project)
                sites ^= 1 << site
            if not count % PROJECTS_PER_PIECE:
                await asyncio.sleep(0)
        return found

    def add(self, project: bytes, sites: int) -> bool:
        """Whether any of them is new."""
        if is_new := bool(sites & ~self.pairs[project]):
            self._new[project] = self.pairs[project] = self.pairs[project] | sites
        return is_new

    async def save(self, project: bytes) -> None:
        """It gives up if that takes too long, as a slow disk must not stop listings."""

        def is_saved() -> bool:
            return not any(project in p if project else p for p in (self._new, self._writing))

        if not is_saved():
            self._is_wanted.set()
            with suppress(TimeoutError):
                async with asyncio.timeout(ROUND_S), self._written:
                    await self._written.wait_for(is_saved)

    async def _serve_tenants(self, _index: Identity, site: int) -> Tenants:
        await self.is_loaded.wait()
        is_whole = self.has(EVERY_PROJECT, site)
        return (self.projects_at(site), site in self.gathered()) if is_whole else None

    async def _serve_add(self, _index: Identity, addition: Addition) -> bytes:
        pairs, run, pruned = addition
        for project, sites in pruned.items() if run == self._run and not self.prune else ():
            self._new[project] = self.pairs[project] = self.pairs[project] & ~int.from_bytes(sites)
            self._log.begin_anew()
        for project, sites in pairs.items() if run == self._run else ():
            self.add(project, int.from_bytes(sites))
        await self.save(EVERY_PROJECT)
        return self._run

    async def _keep(self) -> None:
        for saved in await self._log.load(dict[bytes, bytes]):
            for project, sites in saved.items():
                self.pairs[project] |= int.from_bytes(sites)
        self.is_loaded.set()
        while True:
            await self._is_wanted.wait()
            if self._log.is_full and self.prune:
                await self.prune()
            self._is_wanted.clear()
            # An attempt that failed has left its own unwritten.
            self._writing, self._new = self._writing | self._new, {}
            await self._log.add(packed(self._writing), _in_pieces(self.pairs))
            self._writing = {}
            async with self._written:
                self._written.notify_all()


def _in_pieces(pairs: Pairs) -> Iterator[dict[bytes, bytes]]:
    items = iter(pairs.copy().items())
    while piece := dict(islice(items, PROJECTS_PER_PIECE)):
        yield packed(piece)


def packed(pairs: Pairs) -> dict[bytes, bytes]:
    return {p: sites.to_bytes(sites.bit_length() // 8 + 1) for p, sites in pairs.items() if sites}
