"""What HTTP itself costs a request: the part that `roofline.py` leaves out. No socket is used.

    python -m benchmarks.http_path

The replies are a simulated site's. Each request comes on a connection that has carried its like.
"""

import asyncio
import sys
import time
import uuid
from collections import Counter
from unittest.mock import Mock

from simulation.fleet import COMPUTE, Fleet, Layout
from simulation.world import World
from skerry.api.messages import Response
from skerry.api.server import HttpServer, _Connection

REPEATS = 200
HEADERS = "Host: site\r\nOpenStack-API-Version: compute 2.79\r\nAccept: */*\r\nUser-Agent: sdk\r\n"
BODY = '{"server": {"name": "vm", "flavorRef": "c1", "imageRef": "linux", "networks": "auto"}}'


def kinds():
    """Each is a name, what makes a request of that kind, and its reply."""
    with World(seed=1) as world:
        tenant = (fleet := Fleet(world, Layout(sites=1, hosts=400)).start()).tenant
        fleet.admin.set_limits(tenant.project_id, instances=-1, cores=-1, ram=-1).expect(200)
        made = [tenant.launch(networks="auto").expect(202) for _ in range(100)]
        world.run_for(2)
        shown, page = tenant.show(made[0].id), tenant.list("limit=100")

    def request(method, path, more="", body=""):
        head = f"{method} {COMPUTE}/servers{path} HTTP/1.1\r\n{HEADERS}X-Auth-Token: {tenant.token}"
        return f"{head}\r\n{more}\r\n{body}".encode()

    sized = f"Content-Type: application/json\r\nContent-Length: {len(BODY)}\r\n"
    return [
        ("status", lambda: request("GET", f"/{uuid.uuid4()}"), shown),
        ("launch", lambda: request("POST", "", sized, BODY), made[0]),
        (
            "keyed launch",
            lambda: request("POST", "", f"{sized}Idempotency-Key: {uuid.uuid4()}\r\n", BODY),
            made[0],
        ),
        ("page", lambda: request("GET", "/detail?limit=100"), page),
        ("page, gzip", lambda: request("GET", "/detail", "Accept-Encoding: gzip\r\n"), page),
    ]


async def measure(name, request, reply):
    counts = Counter()

    def handle(_, respond):
        respond(Response(reply.status, reply.body, dict(reply.headers)))

    def trace(frame, event, _):
        counts["bytecodes"] += event == "opcode"
        frame.f_trace_opcodes = "/skerry/" in frame.f_code.co_filename
        return trace

    written = []
    connection = _Connection(handle, "", HttpServer(handle, "")._connections)
    connection.connection_made(Mock(write=written.append, is_closing=bool, get_extra_info={}.get))
    best_s = float("inf")
    for tracer in (*[None] * 10, trace):
        requests = [request() for _ in range(REPEATS)]
        written.clear()
        sys.settrace(tracer)
        began = time.thread_time()
        for sent in requests:
            connection.data_received(sent)
        best_s = min(best_s, time.thread_time() - began)
        sys.settrace(None)
    assert sum(part.startswith(b"HTTP/1.1 20") for part in written) == REPEATS
    figures = counts["bytecodes"], best_s * 1e6, sum(map(len, written))
    print(f"{name:<14}", *(f"{figure / REPEATS:10,.0f}" for figure in figures))


if __name__ == "__main__":
    print(f"{'':14}", *(f"{name:>10}" for name in ("bytecodes", "µs", "bytes")))
    for kind in kinds():
        asyncio.run(measure(*kind))
