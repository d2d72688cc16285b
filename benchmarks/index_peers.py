"""Index nodes for `index_peak` that only publish their own sites' changes, and vote."""

import asyncio
from collections import defaultdict
from contextlib import suppress

from skerry.listing import deletions, rows
from skerry.listing.copies.index import Index
from skerry.listing.copies.site_copy import SiteCopy
from skerry.listing.deletions import Grave
from skerry.listing.polling.consensus import Span
from skerry.listing.polling.omissions import BUSY_EVERY_S
from skerry.listing.polling.voters import VOTE, Canvass, Electorate
from skerry.listing.protocol import CONFIRM, PUSH, SUBSCRIBE, Codec, Subscribe
from skerry.listing.rounds import BOUND_S, ROUND_S, until_next
from skerry.listing.streams.publisher import Publisher
from skerry.mapper import replace
from skerry.net.rpc import any_node
from skerry.runtime.errors import SkerryError


class FarSite:
    """A site with no process, as its collector has it."""

    def __init__(self, number):
        self.copy, self._revision, self._changed = SiteCopy(number), 0, {}

    def save(self, server, is_removal=False):
        self._revision += 1
        self._changed.pop(server.id, None)
        self._changed[server.id] = replace(server, revision=self._revision), is_removal

    def push_to(self, index):
        changes = defaultdict(list)
        for server, is_removal in self._changed.values():
            at = server.revision, server.updated_at
            row = rows.pack(deletions.remains(server, *at) if is_removal else server)
            changes[is_removal].append(Grave(row[: rows.ID_BYTES], *at, row) if is_removal else row)
        if changes:
            gone = tuple(grave.id for grave in changes[True])
            index.change(self.copy, tuple(changes[False]), gone, changes[True])
            self.copy.revision = self._revision
            self._changed.clear()


def far_index(clock):
    return Index(clock, is_mirror=True)


async def collect(rpc, index, sites, cut, followed):
    """All such nodes share an index and a clock. `cut` gives the sites that are cut just now."""
    clock, chance = rpc.runtime.clock, rpc.runtime.random
    publisher, beat_at = Publisher(rpc, index, Codec()), chance.uniform(0, ROUND_S)

    async def subscribe(peer, request):
        reply = publisher.subscribe(peer, request)
        reply.walls = {site.copy.number: Span(clock.wall(), clock.wall()) for site in sites}
        reply.sure_of = request.lacking
        return reply

    rpc.serve(SUBSCRIBE, subscribe, any_node)
    rpc.serve(CONFIRM, lambda *_: asyncio.sleep(0), any_node)
    rpc.receive(PUSH, lambda *_: None, any_node)
    electorate = Electorate.of(rpc.topology)
    for site in sites:
        site.push_to(index)
        index.hold(site.copy, clock.monotonic())

    def canvass():
        lacking = {number: index.copies[number].revision for number in cut() & index.copies.keys()}
        return Canvass([electorate.digest], lacking, 8, False)

    subscription = lambda: Subscribe(publisher.run, sorted(cut()))  # noqa: E731
    rpc.runtime.spawn(_ask(rpc, followed, SUBSCRIBE, subscription, BOUND_S), "follow")
    rpc.runtime.spawn(_ask(rpc, followed, VOTE, canvass, BUSY_EVERY_S), "ask for votes")
    while True:
        silent = cut()
        heard = [site for site in sites if site.copy.number not in silent]
        for site in heard:
            site.push_to(index)
            index.hold(site.copy, clock.monotonic() - chance.uniform(0.04, 0.07))
        publisher.publish([site.copy for site in heard])
        await asyncio.sleep(until_next(beat_at, clock.monotonic()))


async def _ask(rpc, name, method, request, every_s):
    while True:
        with suppress(SkerryError):
            await rpc.call(name, method, request(), BOUND_S)
        await asyncio.sleep(every_s * rpc.runtime.random.uniform(0.8, 1))
