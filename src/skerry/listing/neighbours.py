"""One question to each of a few nodes, of which any may be silent."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from typing import TypeVar

from skerry.listing.spare_time import NEIGHBOUR_SHARE, spare_s
from skerry.net.rpc import Method, Rpc
from skerry.runtime.errors import SkerryError

Request = TypeVar("Request")
Reply = TypeVar("Reply")

NEIGHBOURS_WAIT_S = 0.5


async def ask_each(
    rpc: Rpc, names: Iterable[str], method: Method[Request, Reply], request: Request, wait_s: float
) -> list[Reply]:
    replies: list[Reply] = []

    async def ask(name: str) -> None:
        with suppress(SkerryError):
            replies.append(await rpc.call(name, method, request, wait_s))

    await asyncio.gather(*map(ask, names))
    return replies


async def ask_site(rpc: Rpc, method: Method[Request, Reply], request: Request) -> list[Reply]:
    """This node is asked too, as the asker may be its worker."""
    wait_s = min(NEIGHBOURS_WAIT_S, spare_s(rpc.runtime.clock, NEIGHBOUR_SHARE))
    return await ask_each(rpc, rpc.topology.names_in(rpc.group), method, request, wait_s)
