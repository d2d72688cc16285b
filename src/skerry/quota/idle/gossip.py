"""Spreads bulletins between the sites' leaders. A fleet whose rights lie still sends none.

A leader passes what is news to it on to its other neighbours in the tree, and does so for a
neighbour that it cannot reach. A leader that is new, or was passed over, copies a neighbour's map.
"""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

import msgspec

from skerry.mapper import Homes
from skerry.models.size import Size
from skerry.net.channel import PATIENCE_S
from skerry.net.rpc import Method
from skerry.net.topology import Group, Identity, group_of
from skerry.quota.idle import tree
from skerry.quota.idle.announcer import HEADER_BYTES, MOST_CHANGES, Announcer, pause_after
from skerry.quota.idle.map import CHANGE, Bulletin, IdleMap, Page, unpack
from skerry.runtime.errors import Elsewhere, SkerryError

Request = TypeVar("Request")
Reply = TypeVar("Reply")

# Rights often move on at once, so a change waits this long to be announced.
SETTLE_S = 0.5
CALL_EVERY_S, TIMEOUT_S, AWAY_S, COPY_EVERY_S = 2.0, 3.0, 15.0, 60.0
# A node that is short of CPU has better things to do.
STRAINED_PAUSE_S = 10.0
MOST_QUEUED, BULLETINS_A_TURN = 4096, 256
# Or a cut site would try the whole fleet.
MOST_PASSED_OVER = 4
ROWS_A_PAGE, PAGE_PAUSE_S = 128, 0.05
# No later word could replace a stamp from the far future.
MOST_AHEAD_S = 3600


class Batch(msgspec.Struct, array_like=True, gc=False):
    bulletins: list[Bulletin]
    side: str
    """The receiver's neighbour from whose side they come: the sender, or one it passed over."""
    has_gap: bool
    """The receiver has missed earlier ones."""


SPREAD: Method[Batch, None] = Method("quota.spread_map", Batch, None)
COPY: Method[int, Page] = Method("quota.copy_map", int, Page)


@dataclass(slots=True)
class _Outbox:
    queue: deque[Bulletin] = field(default_factory=lambda: deque(maxlen=MOST_QUEUED))
    has_gap: bool = False
    away_until: dict[str, float] = field(default_factory=dict)


def _is_site(peer: Identity) -> bool:
    return peer.role == "site"


class Gossip:
    def __init__(self, homes: Homes, step: float) -> None:
        self._homes, self._runtime, self._step = homes, homes.runtime, step
        self.map = IdleMap()
        self._announcer: Announcer | None = None
        self._tree: dict[str, list[str]] | None = None
        self._outboxes: dict[str, _Outbox] = {}
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._has_news, self._copied_at = asyncio.Event(), -math.inf
        homes.topology.watch(self._forget_tree)
        homes.rpc.serve(SPREAD, self._receive, _is_site)
        homes.rpc.serve(COPY, self._show, _is_site)
        homes.while_leading(self._lead)

    def announce(self, project_id: str, spare: Size) -> None:
        if announcer := self._announcer:
            announcer.note(project_id, spare)
            if announcer.due:
                self._has_news.set()

    async def catch_up(self) -> None:
        """For a new leader, which should then announce all that its site holds."""
        await self._copy_one_of(self._neighbours(self._homes.group))

    async def _lead(self) -> None:
        topology = self._homes.topology
        announcer = Announcer(topology.group(self._homes.group).number, self.map, self._step)
        self._announcer = announcer
        try:
            while await self._has_news.wait():
                await asyncio.sleep(SETTLE_S)
                while announcer.due:
                    self._pass_on(bulletin := announcer.bulletin(self._runtime.clock.wall()), "")
                    await asyncio.sleep(pause_after(bulletin, len(topology.served_sites())))
                self._has_news.clear()
        finally:
            for task in self._tasks.values():
                task.cancel()
            self._announcer, self._outboxes, self._tasks = None, {}, {}

    async def _receive(self, peer: Identity, batch: Batch) -> None:
        self._require_lead()
        clock = self._runtime.clock
        if batch.has_gap and clock.monotonic() > self._copied_at + COPY_EVERY_S:
            self._copied_at = clock.monotonic()
            self._start(
                partial(self._copy_one_of, [group_of(peer.name)]), "copy the map of idle rights"
            )
        latest = clock.wall() + MOST_AHEAD_S
        for count, bulletin in enumerate(batch.bulletins, 1):
            self._runtime.counts["quota_map_bytes"] += HEADER_BYTES + len(bulletin.changes)
            changes, rest = divmod(len(bulletin.changes), CHANGE.size)
            is_sound = not rest and changes <= 2 * MOST_CHANGES and bulletin.stamp < latest
            if is_sound and self.map.hear(bulletin):
                self._pass_on(bulletin, batch.side)
            if count % BULLETINS_A_TURN == 0:
                await asyncio.sleep(0)
                self._require_lead()

    def _pass_on(self, bulletin: Bulletin, side: str) -> None:
        for name in self._neighbours(self._homes.group):
            if name != side:
                if name not in self._outboxes:
                    self._outboxes[name] = _Outbox()
                    self._start(partial(self._empty_outbox, name), f"tell {name} of idle rights")
                self._outboxes[name].queue.append(bulletin)

    async def _empty_outbox(self, name: str) -> None:
        outbox = self._outboxes[name]
        while (outbox.queue or outbox.has_gap) and name in self._neighbours(self._homes.group):
            if self._runtime.strain.was_late_lately:
                await asyncio.sleep(STRAINED_PAUSE_S * self._runtime.random.uniform(0.5, 1.5))
            bulletins = list(outbox.queue)
            outbox.queue.clear()
            if not await self._deliver(name, outbox, bulletins):
                outbox.queue = deque((*bulletins, *outbox.queue), MOST_QUEUED)
            await asyncio.sleep(CALL_EVERY_S)
        del self._outboxes[name]

    async def _deliver(self, neighbour: str, outbox: _Outbox, bulletins: list[Bulletin]) -> bool:
        """To that neighbour, or else to those beyond it. True if anybody took them."""
        now, is_taken, passed_over = self._runtime.clock.monotonic, False, 0
        ways = deque([(neighbour, self._homes.group)])
        while ways:
            name, side = ways.popleft()
            if now() >= outbox.away_until.get(name, -math.inf):
                has_gap = outbox.has_gap and name == neighbour
                try:
                    await self._call(name, SPREAD, Batch(bulletins, side, has_gap))
                    is_taken, outbox.has_gap = True, name != neighbour
                    continue
                except SkerryError:
                    outbox.away_until[name] = now() + AWAY_S
            outbox.has_gap, passed_over = True, passed_over + 1
            if bulletins and passed_over <= MOST_PASSED_OVER:
                ways.extend((beyond, name) for beyond in self._neighbours(name) if beyond != side)
        return is_taken

    async def _copy_one_of(self, sources: list[str]) -> None:
        for source in sources:
            if await self._copy(source):
                return

    async def _copy(self, source: str) -> bool:
        """True if that site showed a whole map, with something on it."""
        start = 0
        while True:
            try:
                page = await self._call(source, COPY, start)
            except SkerryError:
                return False
            latest = self._runtime.clock.wall() + MOST_AHEAD_S
            for key, entries in page:
                for site, stamp, level in map(unpack, entries):
                    if stamp < latest:
                        self.map.put(key, site, stamp, level)
            start += len(page)
            if len(page) < ROWS_A_PAGE:
                return start > 0
            await asyncio.sleep(PAGE_PAUSE_S)

    async def _show(self, _peer: Identity, start: int) -> Page:
        self._require_lead()
        return self.map.page(start & 0xFFFF_FFFF, ROWS_A_PAGE)

    async def _call(self, site: str, method: Method[Request, Reply], request: Request) -> Reply:
        return await self._homes.rpc.call_group(site, method, request, TIMEOUT_S, PATIENCE_S)

    def _start(self, work: Callable[[], Awaitable[None]], name: str) -> None:
        if earlier := self._tasks.get(name):
            earlier.cancel()
        self._tasks[name] = self._runtime.keep(name, work)

    def _require_lead(self) -> None:
        if self._announcer is None:
            raise Elsewhere("Only a site's leader has the map of idle rights.", self._homes.leader)

    def _neighbours(self, site: str) -> list[str]:
        if self._tree is None:
            self._tree = tree.neighbours(self._homes.topology)
        return self._tree.get(site, [])

    def _forget_tree(self, _changed: list[Group]) -> None:
        self._tree = None
