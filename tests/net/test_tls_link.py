"""How much of a link's queue one turn of the event loop reads."""

import asyncio
import socket
import ssl
import time
from types import SimpleNamespace

import uvloop

from skerry.native import framed
from skerry.net.tls_link import BUSY_WITHIN_S, TlsLink
from skerry.net.topology import Identity

RECORDS = 100


def test_a_process_with_long_turns_does_not_read_one_record_in_each():
    async def turns_to_read_all(ours, theirs):
        def read_one_record(most):
            try:
                return ours.recv(most)
            except BlockingIOError:
                raise ssl.SSLWantReadError from None

        session = SimpleNamespace(read=read_one_record, write=ours.send)
        connection = SimpleNamespace(fileno=ours.fileno, _sslobj=session)
        frames, turns = [], 0
        TlsLink(connection, Identity("site", "a", "a/1"), 0.0).start(frames.append, lambda: None)
        for number in range(RECORDS):
            theirs.send(framed(bytes([number])))
        while len(frames) < RECORDS:
            time.sleep(2 * BUSY_WITHIN_S)
            await asyncio.sleep(0)
            turns += 1
        assert frames == [bytes([number]) for number in range(RECORDS)]
        return turns

    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with ours, theirs:
        ours.setblocking(False)
        assert uvloop.run(turns_to_read_all(ours, theirs)) < 10
