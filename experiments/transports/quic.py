"""QUIC from aioquic: a stream for each call, or a datagram that is sent twice each way.

Only the server shows a certificate, because aioquic asks for a client's only in its own tests.
"""

import asyncio
import random
import ssl

from aioquic import asyncio as quic
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.events import DatagramFrameReceived, StreamDataReceived
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from experiments.transports.mix import SETTLE_S, reply_to, time_calls
from skerry.net.topology import Identity

WAYS = ("QUIC streams", "QUIC datagrams, twice")


def settings(is_client):
    return QuicConfiguration(
        is_client=is_client,
        alpn_protocols=["skerry/1"],
        max_datagram_frame_size=1400,
        verify_mode=ssl.CERT_NONE,
    )


class Lossy(asyncio.DatagramProtocol):
    def __init__(self, trial):
        self.trial, self.chance = trial, random.Random(trial.number)
        self.server, self.client = (trial.host(2), trial.port + 1), None

    def connection_made(self, transport):
        self.transport = transport

    def datagram_received(self, data, sender):
        if sender != self.server:
            self.client = sender
        if self.chance.random() >= self.trial.loss:
            target = self.client if sender == self.server else self.server
            one_way_s = self.trial.round_trip_ms / 2000
            asyncio.get_running_loop().call_later(one_way_s, self.transport.sendto, data, target)


class Peer(quic.QuicConnectionProtocol):
    """A message begins with its call's number. The server answers, and the caller waits."""

    def __init__(self, *given, **named):
        super().__init__(*given, **named)
        self.waiting, self.answered = {}, set()

    def send(self, message, stream_id):
        if stream_id is None:
            for _ in range(2):
                self._quic.send_datagram_frame(message)
                self.transmit()
        else:
            self._quic.send_stream_data(stream_id, message, end_stream=True)
            self.transmit()

    def quic_event_received(self, event):
        if not (isinstance(event, DatagramFrameReceived | StreamDataReceived) and event.data):
            return
        number = event.data[:4]
        if self._quic.configuration.is_client:
            if (answer := self.waiting.pop(number, None)) and not answer.done():
                answer.set_result(None)
        elif number not in self.answered:
            self.answered.add(number)
            self.send(number + reply_to(event.data), getattr(event, "stream_id", None))


async def carry(trial):
    address = trial.host(2), trial.port
    await asyncio.get_running_loop().create_datagram_endpoint(lambda: Lossy(trial), address)
    await asyncio.Event().wait()


async def serve(trial, part):
    if part == "server":
        given = settings(is_client=False)
        given.private_key = key = Ed25519PrivateKey.generate()
        pem = trial.authority.issue(Identity("site", "b", "b/1"), key.public_key())
        given.certificate = x509.load_pem_x509_certificate(pem)
        await quic.serve(trial.host(2), trial.port + 1, configuration=given, create_protocol=Peer)
    await asyncio.Event().wait()


async def call(trial, settled):
    await asyncio.sleep(SETTLE_S)
    address, given = (trial.host(2), trial.port), settings(is_client=True)
    async with quic.connect(*address, configuration=given, create_protocol=Peer) as peer:

        async def once(request):
            answer = peer.waiting[request[:4]] = asyncio.get_running_loop().create_future()
            is_stream = trial.way == "QUIC streams"
            peer.send(request, peer._quic.get_next_available_stream_id() if is_stream else None)
            await answer

        settled()
        return await time_calls(once, trial.seconds)
