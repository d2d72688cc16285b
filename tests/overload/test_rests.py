"""The rests of a crowded process, on the real event loop."""

import asyncio
import socket
import time
from itertools import count
from types import SimpleNamespace

import pytest
import uvloop

from skerry.runtime import rests
from skerry.runtime.strain import Strain


def work():
    until_s = time.thread_time() + 2 * rests.EMPTY_TURN_S
    while time.thread_time() < until_s:
        pass


@pytest.mark.parametrize("steps", [1, 10])
def test_all_that_arrived_in_a_rest_is_done_before_the_next(monkeypatch, steps):
    strain, events, numbers = Strain(), [], count(1)
    sender, receiver = socket.socketpair()

    def rest(_):
        events.append("rest")
        sender.send(b"x")
        if next(numbers) == 5:
            strain.wants_rests.clear()

    async def serve():
        loop, is_done = asyncio.get_running_loop(), asyncio.Event()

        def step(left):
            work()
            if left:
                return loop.call_soon(step, left - 1)
            events.append("answer")
            if not strain.wants_rests.is_set():
                is_done.set()

        loop.add_reader(receiver, lambda: receiver.recv(1) and step(steps))
        strain.wants_rests.set()
        resting = asyncio.create_task(rests.rest_when_wanted(strain))
        await is_done.wait()
        resting.cancel()

    monkeypatch.setattr(rests, "time", SimpleNamespace(sleep=rest, thread_time=time.thread_time))
    with sender, receiver:
        uvloop.run(serve())
    assert events == ["rest", "answer"] * 5
