"""No index: ask all of the project's sites at once, and merge. Every page is linearizable."""

import asyncio

from skerry.directory import Caller
from skerry.listing import ListQuery, merge, rows
from skerry.listing.protocol import SITE_PAGE, Codec, PageRequest
from skerry.listing.search import NO_SITE
from skerry.mapper.ages import AgedPage, Freshness
from skerry.net.rpc import Rpc

TIMEOUT_S = 30.0


async def page(rpc: Rpc, sites: list[str], caller: Caller, query: ListQuery) -> AgedPage:
    """`sites` comes from an oracle, free of charge. A real fleet would have to track it."""
    after = query.position_at(query.marker) if query.marker else None
    request = PageRequest(caller.token, query, after, query.limit, NO_SITE, [])
    replies = await asyncio.gather(
        *(rpc.call(f"{site}/node-1", SITE_PAGE, request, TIMEOUT_S) for site in sites)
    )
    codec = Codec()
    batches = [
        merge.SortedServers(rows.split_bodies(codec.expand(r.servers)), r.is_all) for r in replies
    ]
    everything = [server for batch in batches for server in batch.servers]
    servers, next_marker = merge.cut_page(everything, batches, query)
    return AgedPage(servers, Freshness(), next_marker)
