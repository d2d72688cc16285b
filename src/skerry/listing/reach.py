"""How far any index has got with each site, which index nodes tell the witnesses.

While a node was frozen, cut off or stopped, a site may have gone on and then fallen silent. Its old
copy is then not the last that was listed, and no peer that knows better need be in reach. So it
doubts such a copy until most witnesses know of no later one.

Such a node also learns late of what the site had forgotten or undone, as does one that is rebuilt
from the sites. The witnesses say how long ago that was, so that later polls are not refused for it.
"""

import asyncio
from contextlib import suppress

from skerry.listing.index import Index
from skerry.listing.merge import UNKNOWN_AGE_S
from skerry.listing.neighbours import ask_each
from skerry.listing.rounds import BOUND_S, ROUND_S, SILENT_S
from skerry.listing.upstream import Intake
from skerry.listing.witness import REACHED, REACHED_AGO, RECALL, WAIT_S, Bench, Revisions, highest
from skerry.mapper.ages import MAX_DRIFT
from skerry.net.rpc import Rpc
from skerry.runtime.errors import Elsewhere, SkerryError


async def ask_witnesses(rpc: Rpc) -> Revisions | None:
    """None unless most of them answer."""
    bench, heard = Bench.of(rpc.topology), list[Revisions]()

    async def ask(name: str) -> None:
        with suppress(SkerryError):
            try:
                heard.append((await rpc.call(name, RECALL, bench.digest, SILENT_S)).reached)
            except Elsewhere:
                heard.append({})  # A node of 0.5.0.

    await asyncio.gather(*map(ask, bench.names))
    return highest(heard) if len(heard) >= bench.majority else None


async def backdate(rpc: Rpc, index: Index, revisions: Revisions) -> None:
    """To when any index first had them. One witness is enough, as none can make that too early."""
    replies = await ask_each(rpc, Bench.of(rpc.topology).names, REACHED_AGO, revisions, WAIT_S)
    now = rpc.runtime.clock.monotonic()
    for site in revisions.keys() & index.copies.keys():
        ago_s = max((reply.get(site, 0) for reply in replies), default=0)
        index.copies[site].arrivals.backdate(revisions[site], now - ago_s * (1 - MAX_DRIFT))


async def tell_witnesses(intake: Intake) -> None:
    """Of its own site a turn late. One cut could else leave them knowing more than any peer."""
    rpc, copies, own = intake.rpc, intake.index.copies, Revisions()
    while True:
        await asyncio.sleep(2 * SILENT_S)
        oldest = rpc.runtime.clock.monotonic() - UNKNOWN_AGE_S
        reached = {site: copy.revision for site, copy in copies.items() if copy.as_of > oldest}
        here = [site for site in reached if intake.lateness.live_sites.get(site) == rpc.site]
        earlier, own = own, {site: reached.pop(site) for site in here}
        for name in Bench.of(rpc.topology).names:
            rpc.start(name, REACHED, reached | earlier, BOUND_S)


async def settle_doubts(intake: Intake) -> None:
    lateness, copies, now = intake.lateness, intake.index.copies, intake.rpc.runtime.clock.monotonic
    while True:
        if sites := lateness.doubted():
            asked_at = now()
            if (reached := await ask_witnesses(intake.rpc)) is not None:
                for site in filter(copies.__contains__, sites):
                    if copies[site].revision >= reached.get(site, 0):
                        lateness.confirmed_at[site] = asked_at
        await asyncio.sleep(SILENT_S if sites else ROUND_S)
