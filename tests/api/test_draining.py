import asyncio

import pytest
import uvloop

from skerry.api import server
from skerry.api.messages import Response
from skerry.runtime.errands import TIMEOUT_S
from tests.api.test_server import GET


@pytest.mark.slow
def test_a_node_that_stops_first_answers_a_request_that_takes_all_its_time():
    async def run():
        arrived, answered = asyncio.Event(), asyncio.Event()

        def answer_late(_, respond):
            arrived.set()
            asyncio.get_running_loop().call_later(TIMEOUT_S, answer, respond)

        def answer(respond):
            respond(Response(503))
            answered.set()

        listener = await server.serve_http(answer_late, "127.0.0.1:0", "")
        _, writer = await asyncio.open_connection(*listener.sockets[0].getsockname())
        writer.write(GET)
        await arrived.wait()
        await listener.drain()
        writer.close()
        return answered.is_set()

    assert uvloop.run(run())
