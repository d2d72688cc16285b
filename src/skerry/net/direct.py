"""Calls to a process that is in no group, such as another host's agent, at a given address."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from itertools import count
from typing import TypeVar

from skerry.net.channel import Call, Channel, Method
from skerry.net.rpc import Allow, Rpc
from skerry.runtime.errors import Forbidden, Unavailable, cause_of

Request = TypeVar("Request")
Reply = TypeVar("Reply")

CONNECT_TIMEOUT_S = 5.0


class Line:
    def __init__(self, channel: Channel) -> None:
        self._channel, self._call_ids = channel, count(1)

    async def call(
        self, method: Method[Request, Reply], request: Request, timeout_s: float
    ) -> Reply:
        channel = self._channel
        if channel.closed:
            raise Unavailable(f"{channel.peer.name} closed the connection.")
        call = Call(next(self._call_ids), channel.peer.name, method, request, timeout_s)
        call.arm_timeout()
        channel.call(call)
        try:
            return await call.answer
        finally:
            call.forget()


@asynccontextmanager
async def line_to(rpc: Rpc, address: str, is_expected: Allow) -> AsyncIterator[Line]:
    try:
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            link = await rpc.network.connect(address)
    except OSError as error:
        raise Unavailable(f"Cannot reach {address}: {cause_of(error)}.") from None
    channel = Channel(link, rpc.runtime.clock, lambda *_: None, lambda _: None)
    try:
        if not (rpc.topology.admits(link.peer) and is_expected(link.peer)):
            raise Forbidden(f"{address} answered with the certificate of {link.peer.name}.")
        channel.start()
        yield Line(channel)
    finally:
        channel.close()
