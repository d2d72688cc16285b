"""How far any index has got with each site, which index nodes tell the witnesses.

While a node was frozen, cut off or stopped, a site may have gone on and then fallen silent. Its old
copy is then not the last that was listed, and no peer that knows better need be in reach. So it
doubts such a copy until most witnesses know of no later one. A witness that has restarted counts
once it has heard from an index that has no such doubt, or from every index.

Such a node also learns late of what the site had forgotten or undone, as does one that is rebuilt
from the sites. The witnesses say how long ago that was, so that later polls are not refused for it.
"""

import asyncio

from skerry.listing.copies.index import Index
from skerry.listing.endpoint.merge import UNKNOWN_AGE_S
from skerry.listing.neighbours import ask_each
from skerry.listing.polling.witness import (
    REACHED,
    REACHED_AGO,
    RECALL,
    WAIT_S,
    Bench,
    Memory,
    Reach,
    Revisions,
    highest,
)
from skerry.listing.rounds import BOUND_S, ROUND_S, SILENT_S
from skerry.listing.streams.upstream import Intake
from skerry.mapper.ages import MAX_DRIFT
from skerry.net.rpc import Rpc


async def ask_witnesses(rpc: Rpc) -> Revisions | None:
    """None unless most of them answer."""
    heard = await _recall(rpc, bench := Bench.of(rpc.topology))
    return highest(each.reached for each in heard) if len(heard) >= bench.majority else None


async def _recall(rpc: Rpc, bench: Bench) -> list[Memory]:
    return await ask_each(rpc, bench.names, RECALL, bench.digest, SILENT_S)


async def backdate(rpc: Rpc, index: Index, revisions: Revisions) -> None:
    """To when any index first had them. One witness is enough, as none can make that too early."""
    replies = await ask_each(rpc, Bench.of(rpc.topology).names, REACHED_AGO, revisions, WAIT_S)
    now = rpc.runtime.clock.monotonic()
    for site in revisions.keys() & index.copies.keys():
        ago_s = max((reply.get(site, 0) for reply in replies), default=0)
        index.copies[site].arrivals.backdate(revisions[site], now - ago_s * (1 - MAX_DRIFT))


async def tell_witnesses(intake: Intake) -> None:
    """Of its own site a turn late. One cut could else leave them knowing more than any peer."""
    rpc, lateness, copies, own = intake.rpc, intake.lateness, intake.index.copies, Revisions()
    while True:
        await asyncio.sleep(2 * SILENT_S)
        oldest = rpc.runtime.clock.monotonic() - UNKNOWN_AGE_S
        reached = {site: copy.revision for site, copy in copies.items() if copy.as_of > oldest}
        doubted = list(reached) if lateness.out_of_touch_s() else lateness.doubted()
        here = [site for site in reached if lateness.live_sites.get(site) == rpc.site]
        earlier, own = own, {site: reached.pop(site) for site in here}
        for name in Bench.of(rpc.topology).names:
            rpc.start(name, REACHED, Reach(reached | earlier, doubted), BOUND_S)


async def settle_doubts(intake: Intake) -> None:
    lateness, copies, now = intake.lateness, intake.index.copies, intake.rpc.runtime.clock.monotonic
    while True:
        if sites := lateness.doubted():
            asked_at, bench = now(), Bench.of(intake.rpc.topology)
            heard = await _recall(intake.rpc, bench)
            reached = highest(each.reached for each in heard)
            for site in filter(copies.__contains__, sites):
                sure = sum(site not in each.unsure for each in heard)
                if sure >= bench.majority and copies[site].revision >= reached.get(site, 0):
                    lateness.confirmed_at[site] = asked_at
        await asyncio.sleep(SILENT_S if sites else ROUND_S)
