"""The losing relay: the same TCP model on uvloop's transports and timers. It has no cuts."""

import asyncio
import random
import time

from skerry.lab.geography import round_trip_ms
from skerry.lab.wan.routes import Route, Wan
from skerry.lab.wan.tcp import Flow


class End(asyncio.Protocol):
    def __init__(self) -> None:
        self.timer = None
        self.transport = self.other = self.flow = None

    def connection_made(self, transport) -> None:
        self.transport = transport

    def data_received(self, data: bytes) -> None:
        self.flow.send(time.monotonic(), data)
        if self.timer is None:
            self.deliver()

    def deliver(self) -> None:
        deliveries, now, self.timer = self.flow.deliveries, time.monotonic(), None
        while deliveries and deliveries[0].due <= now and self.other.transport:
            self.other.transport.write(deliveries.popleft().data)
        if deliveries:
            wait_s = max(deliveries[0].due - now, 0.001)  # libuv's timers count milliseconds.
            self.timer = asyncio.get_running_loop().call_later(wait_s, self.deliver)


class Caller(End):
    def __init__(self, wan: Wan, route: Route) -> None:
        super().__init__()
        self.wan, self.route = wan, route

    def connection_made(self, transport) -> None:
        super().connection_made(transport)
        source = transport.get_extra_info("peername")[0]
        here = next(place for place in self.wan.places if place.source_ip == source)
        there = next(place for place in self.wan.places if place.name == self.route.site)
        round_trip_s = round_trip_ms(here.position, there.position) / 1000
        self.other = callee = End()
        callee.other = self
        for end in (self, callee):
            end.flow = Flow(round_trip_s, self.wan.loss_percent / 100, random.random, 0)
        loop = asyncio.get_running_loop()
        self.connecting = loop.create_task(
            loop.create_connection(lambda: callee, *self.route.target)
        )


async def serve(wan: Wan, shard: int) -> None:
    loop = asyncio.get_running_loop()
    for route in wan.routes[shard :: wan.relays]:
        await loop.create_server(
            lambda route=route: Caller(wan, route), *route.listen, backlog=1024
        )
    await asyncio.Event().wait()
