"""No index: ask all of the project's sites at once, and merge. Every page is linearizable."""

import asyncio

from skerry.directory import Caller
from skerry.listing import ListQuery
from skerry.listing.copies.shelf import NO_SITE
from skerry.listing.protocol import SITE_PAGE, Codec, PageRequest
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
    pages = [(codec.unpack_servers(reply.servers), reply.is_all) for reply in replies]
    ends = [query.position(servers[-1]) for servers, is_all in pages if servers and not is_all]
    servers, next_marker = query.cut([server for servers, _ in pages for server in servers], ends)
    return AgedPage(servers, Freshness(0), next_marker)
