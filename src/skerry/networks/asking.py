"""Calls to other sites' leaders."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar

from skerry.mapper import Homes
from skerry.net.channel import PATIENCE_S
from skerry.net.rpc import Allow, Method, Rpc, any_node
from skerry.net.topology import Identity
from skerry.runtime.errands import TIMEOUT_S
from skerry.runtime.errors import Elsewhere, SkerryError, Unavailable

Asked = TypeVar("Asked")
Answer = TypeVar("Answer")

STEP_S = 3.0
# For a site to give something up. After an election, it must first reach its hosts' archives.
RECALL_S = 4.5
PAUSE_S = 0.1
# A site keeps what it has gained from other sites while the requests that waited for it come back.
KEEP_S = 0.4


def may_reach(rpc: Rpc, group: str) -> bool:
    return not (rpc.is_majority(group, rpc.is_down) or rpc.is_out_of_reach(group))


async def ask_each(
    homes: Homes, method: Method[Asked, Answer], asked: dict[str, Asked], within_s: float = STEP_S
) -> tuple[dict[str, Answer], list[str]]:
    """The answers by their sites, and the sites that are silent."""
    answers: dict[str, Answer] = {}

    async def ask(site: str) -> None:
        with suppress(SkerryError):
            answers[site] = await homes.rpc.call_group(
                site, method, asked[site], within_s, PATIENCE_S
            )

    await asyncio.gather(*map(ask, asked))
    return answers, [site for site in asked if site not in answers]


async def pass_to_leader(
    rpc: Rpc, leader: str, method: Method[Asked, Answer], asked: Asked, timeout_s: float
) -> Answer:
    """Only the leader refuses. If it was not reached, the caller goes on until there is another."""
    call = rpc.start(leader, method, asked, timeout_s)
    try:
        return await call.answer
    except Unavailable as error:
        if call.is_sent:
            raise
        raise Elsewhere(error.message) from None
    finally:
        call.forget()


def serve_at_leader(
    homes: Homes,
    method: Method[Asked, Answer],
    handler: Callable[[Identity, Asked], Awaitable[Answer]],
    allow: Allow = any_node,
) -> None:
    """A far site reaches this node by a door, but the leader only through a region's node."""

    async def serve(peer: Identity, asked: Asked) -> Answer:
        if homes.leader and not (homes.is_leader or homes.rpc.own_group(peer)):
            return await pass_to_leader(homes.rpc, homes.leader, method, asked, TIMEOUT_S)
        return await handler(peer, asked)

    homes.rpc.serve(method, serve, allow)
