"""The HTTP server on a real socket, with clients that behave and clients that do not."""

import asyncio
import gzip
import re
import socket
import ssl
import time
from collections import Counter
from contextlib import ExitStack, suppress
from email.utils import parsedate_to_datetime
from unittest.mock import patch

import pytest
import uvloop
from hypothesis import example, given, settings
from hypothesis import strategies as st

from skerry.api import server
from skerry.api.messages import MAX_BODY_BYTES, Response
from skerry.api.request_reader import RequestReader
from skerry.net import handshakes
from skerry.node.care.web_certificates import WebAuthority, new_web_key

GET = b"GET /a?b=c HTTP/1.1\r\nHost: x\r\n\r\n"
CHUNKED = b"PUT /c HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n"


def echo(request, respond):
    text = f"[{request.method} {request.path} {request.query} {request.body.decode('latin-1')}]"
    response = Response(200, text.encode(), {"Echo": "one\r\nInjected: two"})
    asyncio.get_running_loop().call_later(0.001, respond, response)


def talk(client):
    async def run():
        listener = await server.serve_http(echo, "127.0.0.1:0", "")
        address = listener.sockets[0].getsockname()
        try:
            return await asyncio.wait_for(client(lambda: asyncio.open_connection(*address)), 30)
        finally:
            listener.close()

    return uvloop.run(run())


def exchange(*pieces, hang_up=True):
    async def client(connect):
        reader, writer = await connect()
        for piece in pieces:
            writer.write(piece)
            await asyncio.sleep(0)
        if hang_up:
            writer.write_eof()
        answer = await reader.read()
        writer.close()
        return answer

    return talk(client)


def test_pipelined_requests_are_answered_in_order_whatever_their_framing():
    sized = b"POST /b HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\nhi"
    chunked = CHUNKED + b"1\r\nx\r\n1\r\ny\r\n0\r\n\r\n"
    answer = exchange(*(bytes([byte]) for byte in GET), sized + chunked)
    places = [answer.index(text) for text in (b"[GET /a b=c ]", b"[POST /b  hi]", b"[PUT /c  xy]")]
    assert places == sorted(places)


def test_a_large_body_may_come_in_chunks_of_64_bytes():
    chunks = (b"40\r\n" + b"x" * 64 + b"\r\n") * (MAX_BODY_BYTES // 64)
    assert exchange(CHUNKED + chunks + b"0\r\n\r\n").startswith(b"HTTP/1.1 200")


def test_a_pipelined_requests_time_runs_from_its_arrival():
    waits = []

    async def run():
        loop, held = asyncio.get_running_loop(), []

        def handle(request, respond):
            waits.append(request.waited_s)
            held.append(respond)

        listener = await server.serve_http(handle, "127.0.0.1:0", "")
        reader, writer = await asyncio.open_connection(*listener.sockets[0].getsockname())
        for _ in range(3):
            writer.write(GET)
            await asyncio.sleep(0.1)
        writer.write_eof()
        for later_s in (5, 8):
            with patch.object(loop, "time", lambda s=later_s, now=loop.time: now() + s):
                held.pop()(Response(200, b""))
        answer = await reader.read()
        writer.close()
        listener.close()
        return answer

    assert re.findall(rb"HTTP/1.1 (\d+)", asyncio.run(run())) == [b"200", b"200", b"503"]
    assert len(waits) == 2 and waits[0] == 0 and waits[1] >= 5


def test_a_head_request_gets_no_body_and_a_header_value_stays_on_its_line():
    answer = exchange(b"HEAD /a HTTP/1.1\r\nHost: x\r\n\r\n")
    assert answer.startswith(b"HTTP/1.1 200") and answer.endswith(b"\r\n\r\n")
    assert b"\r\nInjected" not in answer


def test_an_offer_to_upgrade_is_declined_and_the_request_served():
    offer = b"GET /a HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: h2c\r\n\r\n"
    assert exchange(offer).startswith(b"HTTP/1.1 200")


@pytest.mark.parametrize(
    ("sent", "status"),
    [
        (b"\x16\x03\x01 not http", b"400"),
        (b"POST / HTTP/1.1\r\nHost: x\r\nContent-Length: -1\r\n\r\n", b"400"),
        (
            b"POST / HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n" % (MAX_BODY_BYTES + 1),
            b"413",
        ),
        (
            CHUNKED + b"200000\r\n" + bytes(2 << 20),
            b"413",
        ),
        (b"GET / HTTP/1.1\r\nA: " + b"a" * 100_000, b"431"),
        (b"GET / HTTP/1.1\r\nA: " + b"a" * 100_000 + b"\r\n\r\n", b"431"),
        (b"GET / HTTP/1.1\r\n" + b"".join(b"%d: a\r\n" % n for n in range(202)), b"431"),
        (b"GET / HTTP/1.1\r\nHost: x\r\n" + b"A: a\r\n" * 202, b"431"),
        (CHUNKED + b"1\r\nx\r\n" * 3000, b"413"),
        (CHUNKED + b"0\r\n" + b"A: a\r\n" * 3000, b"413"),
        (b"GET / HTTP/1.1\r\n\r\n", b"400"),
        (b"GET / HTTP/1.1\r\nHost: x\r\nHost: x\r\n\r\n", b"400"),
        (b"GET / HTTP/1.0\r\nHost: x/y\r\n\r\n", b"400"),
        (b"GET / HTTP/2.0\r\nHost: x\r\n\r\n", b"505"),
        (b"CONNECT x:80 HTTP/1.1\r\nHost: x\r\n\r\n", b"501"),
        (CHUNKED.replace(b"chunked", b"gzip, chunked"), b"501"),
        (CHUNKED.replace(b"chunked", b"gzip"), b"400"),
        (CHUNKED.replace(b"1.1", b"1.0"), b"400"),
    ],
    ids=lambda value: repr(value[:12]),
)
def test_bad_requests_are_refused_without_waiting_for_their_end(sent, status):
    assert exchange(sent, hang_up=False).split()[1] == status


def test_a_request_that_never_ends_is_refused(monkeypatch):
    monkeypatch.setattr(server, "REQUEST_TIMEOUT_S", 0.05)
    monkeypatch.setattr(server, "SWEEP_EVERY_S", 0.02)
    assert exchange(b"GET / HTTP/1.1\r\n", hang_up=False).split()[1] == b"408"


def test_idle_connections_cannot_lock_a_client_out(monkeypatch):
    monkeypatch.setattr(server, "MAX_CONNECTIONS", 16)

    async def client(connect):
        idle = [await connect() for _ in range(64)]
        reader, writer = await connect()
        writer.write(GET)
        line = await reader.readline()
        closed = sum(other.at_eof() for other, _ in idle)
        for _, end in (*idle, (reader, writer)):
            end.close()
        return line, closed

    line, closed = talk(client)
    assert line.startswith(b"HTTP/1.1 200")
    assert closed >= 48


@settings(max_examples=40, deadline=None)
@given(st.integers(0, len(GET)), st.binary(min_size=1, max_size=8))
def test_a_damaged_request_is_served_or_refused(place, noise):
    answer = exchange(GET[:place] + noise + GET[place:])
    assert answer == b"" or answer.split()[1] in (b"200", b"400", b"505")


def test_a_drain_answers_what_has_begun_closes_the_idle_and_refuses_the_new():
    async def run():
        arrived, may_answer = asyncio.Event(), asyncio.Event()

        def slow(request, respond):
            arrived.set()
            asyncio.create_task(may_answer.wait()).add_done_callback(
                lambda _: echo(request, respond)
            )

        listener = await server.serve_http(slow, "127.0.0.1:0", "")
        address = listener.sockets[0].getsockname()
        idle, halfway, waiting = [await asyncio.open_connection(*address) for _ in range(3)]
        halfway[1].write(GET[:9])
        waiting[1].write(GET + GET)
        await arrived.wait()
        draining = asyncio.create_task(listener.drain())
        assert await idle[0].read() == b""
        with pytest.raises(ConnectionRefusedError):
            await asyncio.open_connection(*address)
        assert not draining.done()
        halfway[1].write(GET[9:])
        may_answer.set()
        for (reader, _), requests in ((halfway, 1), (waiting, 2)):
            answers = await reader.read()
            assert answers.count(b"HTTP/1.1 200") == requests
            assert answers.count(b"Connection: close") == 1
        await draining
        for _, writer in (idle, halfway, waiting):
            writer.close()

    uvloop.run(asyncio.wait_for(run(), 30))


def test_a_drain_that_is_in_no_hurry_answers_a_connection_that_was_long_idle(monkeypatch):
    monkeypatch.setattr(server, "DRAIN_SILENCE_S", 0)

    async def run():
        listener = await server.serve_http(echo, "127.0.0.1:0", "")
        reader, writer = await asyncio.open_connection(*listener.sockets[0].getsockname())
        writer.write(GET)
        await reader.readuntil(b"\r\n\r\n")
        draining = asyncio.create_task(listener.drain(is_hurried=False))
        await asyncio.sleep(3 * server.DRAIN_STEP_S)
        writer.write(GET)
        assert b"Connection: close" in await reader.read()
        await draining
        writer.close()

    uvloop.run(asyncio.wait_for(run(), 30))


def test_a_storm_of_handshakes_is_spread_over_turns_and_spares_callers_that_have_left(tmp_path):
    key, public_key = new_web_key()
    certificate = WebAuthority(new_web_key()[0]).issue("a", "127.0.0.1", public_key)
    (tmp_path / "pem").write_bytes(key + certificate)
    context, turn, begun_in = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), 0, Counter()
    context.load_cert_chain(tmp_path / "pem")
    context.sni_callback = lambda *_: begun_in.update([turn])
    hello, client = ssl.MemoryBIO(), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    with suppress(ssl.SSLWantReadError):
        client.wrap_bio(ssl.MemoryBIO(), hello, server_hostname="a").do_handshake()
    greeting = hello.read()

    async def storm():
        nonlocal turn
        listener = await server.serve_http(echo, "127.0.0.1:0", "", context)
        with ExitStack() as callers:
            for number in range(100):
                address = listener.sockets[0].getsockname()
                caller = callers.enter_context(socket.create_connection(address))
                caller.sendall(greeting)
                if number % 2:
                    caller.close()
            while turn < 500:
                turn += 1
                await asyncio.sleep(0)
        listener.close()

    uvloop.run(storm())
    assert begun_in.total() == 50
    assert max(begun_in.values()) <= server.HANDSHAKES_A_TURN


def test_once_handshakes_have_waited_long_the_newest_go_first_and_one_at_a_time(monkeypatch):
    monkeypatch.setattr(handshakes, "NEWEST_FIRST_AFTER_S", 0.03)
    queue, order, turn = handshakes.HandshakeQueue(8), [], 0

    async def arrive(number):
        ours, theirs = socket.socketpair()
        with ours, theirs:
            theirs.sendall(b"hello")
            assert await queue.wait(ours)
            order.append((number, turn))

    async def with_slow_turns():
        nonlocal turn
        callers = asyncio.gather(*map(arrive, range(5)))
        while not callers.done():
            time.sleep(1.2 * handshakes.SLOW_TURN_S)
            turn += 1
            await asyncio.sleep(0)

    asyncio.run(with_slow_turns())
    assert [number for number, _ in order] == [4, 3, 2, 1, 0]
    assert len({turn for _, turn in order}) == 5


@pytest.mark.parametrize(
    ("target", "seen"),
    [(b"http://x:80/a?b=c", b"[GET /a b=c ]"), (b"HTTPS://[::1]?b=/c", b"[GET / b=/c ]")],
)
def test_a_target_in_absolute_form_is_served_like_its_path(target, seen):
    assert seen in exchange(b"GET " + target + b" HTTP/1.1\r\nHost: x\r\n\r\n")


def test_every_answer_has_a_date():
    for request in (GET, b"nonsense\r\n\r\n"):
        (date,) = re.findall(r"\r\nDate: (.* GMT)\r\n", exchange(request).decode())
        assert abs(parsedate_to_datetime(date).timestamp() - time.time()) < 600


def test_an_empty_line_after_a_body_is_no_unfinished_request(monkeypatch):
    monkeypatch.setattr(server, "REQUEST_TIMEOUT_S", 0.02)
    monkeypatch.setattr(server, "SWEEP_EVERY_S", 0.01)

    async def client(connect):
        reader, writer = await connect()
        writer.write(b"POST /b HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\nhi")
        await reader.readuntil(b"hi]")
        writer.write(b"\r\n")
        await asyncio.sleep(0.2)
        writer.write(GET)
        line = await reader.readline()
        writer.close()
        return line

    assert talk(client).startswith(b"HTTP/1.1 200")


def test_http_1_0_is_told_that_its_connection_stays_open_only_if_it_asked():
    kept, plain = b"GET /a HTTP/1.0\r\nConnection: Keep-Alive\r\n\r\n", b"GET /b HTTP/1.0\r\n\r\n"
    answer = exchange(kept, plain, hang_up=False)
    assert re.findall(rb"\r\nConnection: (.*)\r\n", answer) == [b"keep-alive", b"close"]


@pytest.mark.parametrize("step", [1, 1000])
def test_a_body_that_comes_with_an_offer_to_upgrade_is_read_and_the_connection_goes_on(step):
    offer = b"Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AA\r\n"
    sent = b"POST /b HTTP/1.1\r\nHost: x\r\n%bContent-Length: 2\r\n\r\nhi" % offer
    sent += CHUNKED[:-2] + offer + b"\r\n1\r\nx\r\n0\r\n\r\n" + GET
    answer = exchange(*(sent[at : at + step] for at in range(0, len(sent), step)))
    assert re.findall(rb"\[.*?\]", answer) == [b"[POST /b  hi]", b"[PUT /c  x]", b"[GET /a b=c ]"]


@pytest.mark.parametrize(("version", "ahead"), [(b"1.1", b""), (b"1.1", GET), (b"1.0", b"")])
def test_a_client_is_asked_for_its_body_in_its_turn_unless_it_speaks_http_1_0(version, ahead):
    head = b"POST /b HTTP/%b\r\nHost: x\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n"

    async def client(connect):
        reader, writer = await connect()
        writer.write(ahead + head % version)
        before = await (reader.readuntil(b"Continue") if version == b"1.1" else asyncio.sleep(0.05))
        writer.write(b"hi")
        after = await reader.readuntil(b"hi]")
        writer.close()
        return re.findall(rb"HTTP/1.1 (\d+)", (before or b"") + after)

    assert talk(client) == [b"200"] * bool(ahead) + [b"100"] * (version == b"1.1") + [b"200"]


def test_repeated_header_lines_are_one_list():
    reader = RequestReader("", {})
    reader.feed(GET[:-2] + b"Version: compute 2.60\r\nversion: \xa0volume 3.0 \r\n\r\n")
    assert reader.arrivals[0].request.headers["version"] == "compute 2.60, \xa0volume 3.0"


def test_a_refused_head_request_gets_no_body():
    assert exchange(b"HEAD /a HTTP/1.1\r\n\r\n").endswith(b"\r\n\r\n")


def read_with(known, pieces):
    reader, seen = RequestReader("", known), []
    for piece in pieces:
        if reader.is_open:
            reader.feed(piece)
        while reader.arrivals:
            arrival = reader.arrivals.popleft()
            seen.append(arrival.refusal.status if arrival.refusal else arrival.request)
            if arrival.persistence:
                return [*seen, arrival.persistence]
    return seen


POST = b"POST /b HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\nhi"
WHOLE = [GET, POST, CHUNKED + b"2\r\nhi\r\n0\r\n\r\n", GET[:-2] + b"Connection: close\r\n\r\n"]
NOISE = st.sampled_from([b"", b"\r\n", b"\n", b" ", b"?", b"#", b"\xe9", b"0", GET])


@settings(max_examples=300, deadline=None)
@given(st.lists(st.tuples(st.sampled_from(WHOLE), st.integers(0, 70), NOISE, st.integers(0, 4))))
@example([(WHOLE[3], 29, b"\n", 0)])
def test_known_header_lines_give_just_what_the_parser_would(damaged):
    pieces = [sent[:at] + noise + sent[at + cut :] for sent, at, noise, cut in damaged]
    known = {}
    for piece in (*WHOLE, *pieces):
        read_with(known, [piece])
    assert b"Host: x" in known
    pieces = [piece for piece in pieces if piece]
    with patch("skerry.api.request_reader.MAX_KNOWN_HEAD_BYTES", 0):
        parsed = read_with({}, pieces)
    assert read_with(known, pieces) == parsed


def test_a_body_that_looks_like_a_known_request_is_still_a_body():
    post, known = POST.replace(b"2\r\n\r\nhi", b"%d\r\n\r\n" % len(GET)), {}
    *_, last = read_with(known, [GET, GET + post, GET])
    assert (last.method, last.body) == ("POST", GET)


@pytest.mark.parametrize(
    ("accepted", "is_compressed"),
    [
        (b"gzip, deflate", True),
        (b"br;q=1.0, GZIP ; q=0.5", True),
        (b"*", True),
        (b"gzip;q=0.000, *", False),
        (b"identity, br", False),
        (b"", False),
    ],
)
def test_a_large_answer_is_compressed_only_for_a_client_that_accepts_it(accepted, is_compressed):
    path = b"/" + b"a" * 10_000
    answer = exchange(
        b"GET %b HTTP/1.1\r\nHost: x\r\nAccept-Encoding: %b\r\n\r\n" % (path, accepted)
    )
    head, _, body = answer.partition(b"\r\n\r\n")
    lines = head.split(b"\r\n")
    assert {b"Vary: Accept-Encoding", b"Content-Length: %d" % len(body)} <= set(lines)
    assert (b"Content-Encoding: gzip" in lines) == is_compressed
    assert (gzip.decompress(body) if is_compressed else body) == b"[GET %b  ]" % path
