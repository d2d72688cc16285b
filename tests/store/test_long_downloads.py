"""A snapshot of many pieces, over a link that is slow and reverses each batch of requests."""

import asyncio
import os
from random import Random
from types import SimpleNamespace

from skerry.store.messages import Base
from skerry.store.snapshot import SnapshotHead
from skerry.store.transfer import Exports, download

CHUNKS = [{b"key %03d" % number: b"value"} for number in range(200)]


class Link:
    round_trips = waiting = 0

    def serve(self, method, handler, may_call):
        self.handler = handler

    async def call(self, member, method, request, timeout_s):
        self.round_trips += not self.waiting
        self.waiting += 1
        for _ in range(20 - 2 * self.waiting):
            await asyncio.sleep(0)
        self.waiting -= 1
        return await self.handler(SimpleNamespace(name="receiver"), request)


def test_it_arrives_whole_in_far_fewer_round_trips_than_pieces():
    clock, link = SimpleNamespace(monotonic=lambda: 0.0), Link()
    runtime = SimpleNamespace(clock=clock, random=Random(1), secret_bytes=os.urandom)
    head = SnapshotHead("site", Base(), 1, 0, len(CHUNKS))
    Exports(runtime, link, lambda _: asyncio.sleep(0, (head, CHUNKS)))
    snapshot, _ = asyncio.run(download(runtime, link, "sender"))
    assert [{key: value} for key, value in snapshot.values.items()] == CHUNKS
    assert link.round_trips < len(CHUNKS) / 2
