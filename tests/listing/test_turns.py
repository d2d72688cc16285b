"""Pulls from one publisher take turns, however often each is offered something newer."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from skerry.listing import rows
from skerry.listing.copies.index import Index
from skerry.listing.copies.site_copy import SiteCopy
from skerry.listing.protocol import SUBSCRIBE, Codec, Push, Subscribed
from skerry.listing.streams.transfers import Transfers
from skerry.listing.streams.upstream import MAX_PULLS_PER_PUBLISHER, PARTS_A_LINK, Intake, Upstream
from skerry.mapper import replace

RUN = 7


class Stream:
    """A publisher and its subscriber, on one link that is slower than the pushes come."""

    def __init__(self, projects):
        self.now, self.tasks, self.apart, self.codec = 1000.0, [], projects, Codec()
        clock = SimpleNamespace(monotonic=lambda: self.now, wall=lambda: self.now)
        runtime = SimpleNamespace(
            clock=clock,
            counts=Counter(),
            random=SimpleNamespace(uniform=min),
            spawn=lambda work, _: self.tasks.append(asyncio.create_task(work)),
        )
        rpc = SimpleNamespace(
            topology=None, runtime=runtime, call=self.call, bulk_links=lambda _: 1
        )
        self.source, self.copy, self.index = Index(clock), SiteCopy(1), Index(clock)
        self.source.hold(self.copy, self.now)
        self.index.apply(self.copy.whole())
        self.transfers = Transfers(rpc, self.source, self.codec, RUN)
        intake = Intake(rpc, self.index, self.codec, SimpleNamespace(run=RUN))
        intake.lateness.live_sites = {1: "site-001"}
        self.upstream = Upstream(intake, "publisher")

    async def call(self, _publisher, method, request, _timeout_s):
        if method is SUBSCRIBE:
            return Subscribed(RUN, self.now, [])
        part = await self.transfers.serve(SimpleNamespace(name="subscriber"), request)
        for _ in range(3):
            await asyncio.sleep(0)
        return part

    async def push(self):
        self.now += 0.01
        self.source.hold(self.copy, self.now)
        update = self.copy.watermark(apart=self.apart)
        self.upstream.receive(Push(RUN, self.codec.pack_updates([update])))
        await asyncio.sleep(0)


@pytest.mark.parametrize("count", [PARTS_A_LINK + 1, MAX_PULLS_PER_PUBLISHER + 1])
def test_every_late_project_is_pulled_though_the_first_are_never_done(make_server, count):
    async def follow():
        projects = [f"project-{n}" for n in range(count)]
        stream = Stream([each.encode() for each in projects])
        stream.upstream.tend(stream.now)
        await stream.tasks[0]
        put = (rows.pack(replace(make_server(project_id=projects[-1]), revision=1)),)
        stream.source.change(stream.copy, put, ())
        stream.copy.revision = 1
        for _ in range(200):
            await stream.push()
        assert not any(task.done() for task in stream.tasks[1:count])
        return stream.index.copies[1], stream.copy

    held, published = asyncio.run(follow())
    assert len(held.late) == count
    assert held.rows() == published.rows() != []
