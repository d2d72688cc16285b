"""How changes travel: from their home to each other region, and from a region to its sites.

Each leader keeps one long poll open for each source. Every region holds every log, so while a
source is silent the nearest other that answers stands in; `log.py` makes the overlap harmless.

A leader that hears no other region has a follower read for it. If that goes on working, the group
is not cut and only the leader is. It then hands over, as quotas and listings need the WAN too.

A region that does not hear another cannot know that nothing is new there. It says so to its sites,
which may have a way of their own, and poll that region themselves meanwhile.

A group that has no word from a home also asks that home's keepers (`passing_on.py`).
"""

import asyncio
import logging
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from skerry.directory import log, sweeping
from skerry.directory.copy import Copy
from skerry.directory.lease import Lease
from skerry.directory.log import Cursor, LogBatch
from skerry.directory.nearby import first_answer, first_region, other_regions, unfenced
from skerry.directory.passing_on import PassingOn
from skerry.directory.procedures import READ_LOG
from skerry.directory.signed_batches import signed_for
from skerry.mapper import Homes
from skerry.models.directory import LogPosition
from skerry.models.moves import Fence
from skerry.net.rpc import HEDGE_AFTER_S, Method, any_node, regions
from skerry.net.topology import Group, Identity
from skerry.recovery.chores import restarting
from skerry.runtime.errors import Elsewhere, SkerryError

HOLD_S = 2.0
"""An empty answer this often is how a reader tells a quiet source from a lost one."""
OVERDUE_S = 2.5
POLL_TIMEOUT_S = 12.0
PACE_S = 0.4
"""The pause after a batch, so that a burst of changes costs each reader few transactions."""
RETRY_S = 0.5
HAND_OVER_AFTER_S = 4.0
"""Longer than the leader's own links take to come back, when a cut has healed."""
UNHEARD_AFTER_S = 3.0
"""Longer than a quiet source takes over the worst link, and leaves a site 2 s of the bound."""
TELL_EVERY_S = 1.0
SURVIVORS_REGIONS = 3

POLL = Method[list[Cursor], list[LogBatch]]("directory.poll", list[Cursor], list[LogBatch])
_READ_FOR_LEADER = Method[list[Cursor], list[LogBatch]](
    "directory.read_for_leader", list[Cursor], list[LogBatch]
)
_UNHEARD = Method[str, None]("directory.unheard", str, None)

logger = logging.getLogger(__name__)


class FeedSource:
    """A region's end. Only its leader says that nothing is new, as it knows that it is not cut off.

    Any replica passes on what it has, since the news may be who the leader is.
    """

    def __init__(self, homes: Homes, lease: Lease) -> None:
        self._homes, self._lease = homes, lease
        self._origin = homes.topology.group(homes.group).number
        self._waiting: dict[asyncio.Future[None], list[Cursor]] = {}
        homes.rpc.serve(POLL, self._poll, any_node)
        homes.watch(LogPosition, lambda changes: self._wake())

    async def _poll(self, peer: Identity, cursors: list[Cursor]) -> list[LogBatch]:
        if any(cursor.origin == self._origin for cursor in cursors):
            self._lease.note_poll(peer.name)
        if batches := await self._read(peer, cursors):
            return batches
        news: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiting[news] = cursors
        try:
            await asyncio.wait([news], timeout=HOLD_S)
        finally:
            del self._waiting[news]
        return await self._read(peer, cursors)

    async def _read(self, peer: Identity, cursors: list[Cursor]) -> list[LogBatch]:
        homes = self._homes
        if log.is_restoring(homes.local):  # Its own log is not whole until it is logged again.
            cursors = [cursor for cursor in cursors if cursor.origin != self._origin]
        batches = sweeping.read_log(homes.topology, homes.local, cursors)
        if not (batches or homes.is_leader):
            raise Elsewhere(f"{homes.rpc.name} does not lead its region.", hint=homes.leader)
        batches = signed_for(peer, homes, homes.local, cursors, batches)
        return await sweeping.lengthened(homes, batches)

    def _wake(self) -> None:
        if self._waiting:
            held = {position.origin: position for position in self._homes.local.query(LogPosition)}
            for news, cursors in self._waiting.items():
                if not news.done() and any(c.has_news(held.get(c.origin)) for c in cursors):
                    news.set_result(None)


@dataclass
class _Subscription:
    origins: list[Group]
    source: str | None
    """None for this site's region, whichever that is by now."""
    heard_at: float
    stood_in_at: float = 0.0
    unstored_since: float = math.inf
    """Since then there has been news, and none of it could be stored."""

    @property
    def answered_at(self) -> float:
        return max(self.heard_at, self.stood_in_at)


class FeedReader:
    def __init__(self, homes: Homes, copy: Copy) -> None:
        self._homes, self._copy = homes, copy
        self._passing_on = PassingOn(homes, copy)
        self._subscriptions: list[_Subscription] = []
        self._unheard: defaultdict[str, asyncio.Event] = defaultdict(asyncio.Event)
        self._warned_at: dict[str, float] = {}
        self._may_be_silent = asyncio.Event()
        may_differ = asyncio.Event()
        homes.topology.watch(lambda _: may_differ.set())
        homes.watch(Fence, lambda _: may_differ.set())
        homes.while_leading(partial(restarting, homes, self._follow_all, may_differ, self._origins))
        homes.rpc.receive(_UNHEARD, self._take_warning, regions)
        homes.rpc.serve(_READ_FOR_LEADER, self._read_for_leader, homes.rpc.own_group)
        homes.runtime.gauges["directory_feed_silence_seconds"] = self._silence_s

    def _take_warning(self, _peer: Identity, region: str) -> None:
        self._warned_at[region] = self._now()
        self._unheard[region].set()
        self._may_be_silent.set()

    def _origins(self) -> list[str]:
        homes = self._homes
        return [region.name for region in unfenced(homes.local, homes.topology.possible_homes())]

    async def _follow_all(self) -> None:
        origins = [*map(self._homes.topology.group, self._origins())]
        homes, topology = self._homes, self._homes.topology
        now = homes.runtime.clock.monotonic()
        is_site = topology.group(homes.group).kind == "site"
        at_home = [_Subscription([o], o.name, now) for o in origins if o.name != homes.group]
        self._subscriptions = wanted = [_Subscription(origins, None, now)] if is_site else at_home
        try:
            async with asyncio.TaskGroup() as tasks:
                for subscription in wanted:
                    tasks.create_task(self._follow(subscription))
                    tasks.create_task(self._stand_in(subscription))
                    tasks.create_task(self._lean_on_followers(subscription))
                    if is_site:
                        tasks.create_task(self._ask_survivors(subscription))
                for subscription in at_home:
                    tasks.create_task((self._go_around if is_site else self._warn)(subscription))
                if at_home:
                    tasks.create_task(self._ask_keepers(at_home, wanted[0] if is_site else None))
        finally:
            if self._subscriptions is wanted:
                self._subscriptions = []

    async def _follow(self, subscription: _Subscription) -> None:
        while True:
            with suppress(SkerryError):
                await self._pull(subscription, partial(self._poll, subscription))
                continue
            await self._pause()

    async def _poll(self, subscription: _Subscription, cursors: list[Cursor]) -> list[LogBatch]:
        batches = await self._homes.rpc.call_group(
            self._source(subscription), POLL, cursors, POLL_TIMEOUT_S, hedge_after_s=OVERDUE_S
        )
        subscription.heard_at = self._now()
        return batches

    async def _warn(self, subscription: _Subscription) -> None:
        """Also while another region stands in, as that may not hear the source either."""
        homes = self._homes
        while True:
            while (wait_s := subscription.heard_at + UNHEARD_AFTER_S - self._now()) > 0:
                await asyncio.sleep(max(wait_s, PACE_S / 4))
            for name in homes.topology.nodes_of_sites_in(homes.group):
                homes.rpc.send(name, _UNHEARD, self._source(subscription))
            await asyncio.sleep(TELL_EVERY_S)

    async def _go_around(self, subscription: _Subscription) -> None:
        """One poll for each warning. The next comes while a quiet poll is held."""
        warned = self._unheard[self._source(subscription)]
        while await warned.wait():
            warned.clear()
            with suppress(SkerryError):
                await self._pull(subscription, partial(self._poll, subscription))

    async def _stand_in(self, subscription: _Subscription) -> None:
        homes, origins = self._homes, [origin.number for origin in subscription.origins]
        while True:
            while (wait_s := subscription.heard_at + OVERDUE_S - self._now()) > 0:
                await asyncio.sleep(max(wait_s, PACE_S / 4))
            self._may_be_silent.set()
            with suppress(SkerryError):
                others = other_regions(homes, self._source(subscription))
                region, ahead = await first_region(homes, others, origins)
                subscription.stood_in_at = self._now()
                if ahead:
                    read = partial(homes.read, region, READ_LOG, timeout_s=POLL_TIMEOUT_S)
                    await self._pull(subscription, read)
                    continue
                subscription.unstored_since = math.inf
            await self._pause()

    async def _ask_survivors(self, subscription: _Subscription) -> None:
        """With no stand-in, a region that has lost its majority may hold what this site lacks."""
        homes = self._homes

        async def read(cursors: list[Cursor]) -> list[LogBatch]:
            near = other_regions(homes, self._source(subscription))[:SURVIVORS_REGIONS]
            poll = POLL, cursors, OVERDUE_S, HEDGE_AFTER_S
            return await first_answer(
                [partial(homes.rpc.call_group, region, *poll) for region in near], OVERDUE_S
            )

        while True:
            while (wait_s := subscription.answered_at + UNHEARD_AFTER_S - self._now()) > 0:
                await asyncio.sleep(max(wait_s, PACE_S / 4))
            with suppress(SkerryError):
                await self._pull(subscription, read)
                continue
            await self._pause()

    async def _ask_keepers(self, at_home: list[_Subscription], own: _Subscription | None) -> None:
        """A site hears a home through its `own` region, unless that is silent or warns of it."""

        def silent() -> list[Group]:
            due = self._now() - OVERDUE_S
            unheard = [each.origins[0] for each in at_home if each.heard_at <= due]
            if own and own.heard_at > due:
                return [home for home in unheard if self._warned_at.get(home.name, due) > due]
            return unheard

        while await self._may_be_silent.wait():
            self._may_be_silent.clear()
            await self._passing_on.ask_while(silent)

    async def _lean_on_followers(self, subscription: _Subscription) -> None:
        homes, origins = self._homes, [origin.number for origin in subscription.origins]
        helper, helped_since = "", math.inf

        async def ask(name: str, cursors: list[Cursor]) -> tuple[str, list[LogBatch]]:
            return name, await homes.rpc.call(name, _READ_FOR_LEADER, cursors, POLL_TIMEOUT_S)

        async def read(cursors: list[Cursor]) -> list[LogBatch]:
            nonlocal helper
            names = [n for n in homes.topology.names_in(homes.group) if n != homes.rpc.name]
            asks = [partial(ask, name, cursors) for name in names]
            helper, batches = await first_answer(asks, POLL_TIMEOUT_S)
            return batches

        while True:
            while (wait_s := subscription.answered_at + OVERDUE_S - self._now()) > 0:
                helped_since = math.inf
                await asyncio.sleep(max(wait_s, PACE_S / 4))
            try:
                await self._pull(subscription, read)
            except SkerryError:
                helped_since = math.inf
            else:
                helped_since = min(helped_since, self._now())
            if self._now() - helped_since > HAND_OVER_AFTER_S:
                helped_since = math.inf
                try:
                    await first_region(homes, other_regions(homes), origins)
                except SkerryError:
                    logger.warning("this node reaches no region, and %s does", helper)
                    await homes.replica.hand_over(helper)
            await self._pause()

    async def _read_for_leader(self, _peer: Identity, cursors: list[Cursor]) -> list[LogBatch]:
        homes = self._homes
        origins = [cursor.origin for cursor in cursors]
        region, ahead = await first_region(homes, other_regions(homes), origins)
        return await homes.read(region, READ_LOG, cursors, POLL_TIMEOUT_S) if ahead else []

    async def _pull(
        self, subscription: _Subscription, read: Callable[[list[Cursor]], Awaitable[list[LogBatch]]]
    ) -> None:
        """Previews take turns with the entries in order, so that neither holds the other up."""
        for wants_preview in (True, False):
            if not (batches := await read(self._copy.cursors(subscription.origins, wants_preview))):
                subscription.unstored_since = math.inf
                return
            await self._store(subscription, batches)
            if batches[-1].settled is not None and not any(map(self._was_cut_short, batches)):
                return await asyncio.sleep(PACE_S)
            if not any(batch.early for batch in batches):
                return

    async def _store(self, subscription: _Subscription, batches: list[LogBatch]) -> None:
        try:
            await self._copy.store(batches)
        except SkerryError as error:
            if subscription.unstored_since == math.inf:
                subscription.unstored_since = self._now()
                logger.warning("cannot store %s's feed: %s", self._source(subscription), error)
            raise
        subscription.unstored_since = math.inf

    def _was_cut_short(self, batch: LogBatch) -> bool:
        """A site stores only as many unconfirmed changes at once as fit in a transaction."""
        reached = log.position(self._homes.local, batch.origin).sequence
        return bool(batch.entries) and batch.after < reached < batch.entries[-1].sequence

    async def _pause(self) -> None:
        await asyncio.sleep(RETRY_S * self._homes.runtime.random.uniform(0.5, 1.5))

    def _silence_s(self) -> float:
        """On a leader: how long since the quietest source, or its stand-in, answered.

        An answer that cannot be stored counts as none.
        """
        now = self._now()
        fed_at = (min(each.answered_at, each.unstored_since) for each in self._subscriptions)
        return now - min(fed_at, default=now)

    def _now(self) -> float:
        return self._homes.runtime.clock.monotonic()

    def _source(self, subscription: _Subscription) -> str:
        return subscription.source or self._homes.topology.group(self._homes.group).region
