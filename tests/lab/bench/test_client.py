import asyncio
import time
from contextlib import closing

from skerry.lab.bench import client
from skerry.lab.bench.alarm import Alarm
from skerry.lab.bench.client import BROKEN, NOT_SENT, Endpoint


def statuses_and_connections(calls: int, answers: int) -> tuple[list[int], int]:
    """Sends them all at once, over two connections at most, to a server that then falls silent."""
    connections = 0

    async def serve(reader, writer):
        nonlocal connections, answers
        connections += 1
        with closing(writer):
            while await reader.read(1000):
                if (answers := answers - 1) >= 0:
                    writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

    async def send():
        async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
            endpoint = Endpoint(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", None, 2)
            got = await asyncio.gather(*(endpoint.call("GET", "/") for _ in range(calls)))
            for connection in list(endpoint._idle):
                connection.transport.close()
            await asyncio.sleep(0.05)
        return [answer.status for answer in got]

    return asyncio.run(send()), connections


def test_calls_wait_their_turn_for_a_connection():
    assert statuses_and_connections(calls=50, answers=50) == ([200] * 50, 2)


def test_a_silent_server_breaks_the_calls_that_were_sent_and_no_others(monkeypatch):
    monkeypatch.setattr(client, "TIMEOUT_S", 1.0)
    statuses, _ = statuses_and_connections(calls=20, answers=4)
    assert statuses[:6] == [200] * 4 + [BROKEN] * 2
    assert statuses[8:] == [NOT_SENT] * 12


def test_an_alarm_never_rings_early():
    async def earliness():
        with closing(Alarm()) as alarm:
            for delay_s in (-1, 0, 0.0001, 0.003, 0.0005):
                await alarm.at(moment := time.monotonic() + delay_s)
                assert time.monotonic() >= moment

    asyncio.run(earliness())
