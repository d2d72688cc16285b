"""A websocket client in the simulator. It stands in for the transport that an endpoint is given."""

import asyncio
from urllib.parse import urlsplit

from wsproto import events
from wsproto.connection import Connection, ConnectionType

from simulation.fleet.client import COMPUTE
from skerry.api.request_reader import RequestReader

SERIAL = {"protocol": "serial", "type": "serial"}
HANDSHAKE = {
    "Host": "skerry",
    "Connection": "keep-alive, Upgrade",
    "Upgrade": "websocket",
    "Sec-WebSocket-Key": "dGhlIHNhbXBsZSBub25jZQ==",
    "Sec-WebSocket-Version": "13",
}


def ask(client, server_id, kind=SERIAL):
    return client.post(f"{COMPUTE}/servers/{server_id}/remote-consoles", {"remote_console": kind})


def url_of(client, server_id):
    return ask(client, server_id).expect(200).json["remote_console"]["url"]


def connect(client, server_id):
    terminal = Terminal(client, url_of(client, server_id))
    assert terminal.response.status == 101, terminal.response
    return terminal


class Terminal(asyncio.Transport):
    def __init__(self, client, url, headers=HANDSHAKE):
        self._world, node = client.fleet.world, client.fleet.endpoint(client.endpoint)
        self._process = client.connected_to or node
        door = self._process if self._process.parent else client.fleet.crews[node.name].pool
        self.wire = Connection(ConnectionType.CLIENT)
        self.head, self.output, self.others, self.closing = b"", b"", [], None
        self.is_closed = self.is_paused = False
        parts, lines = urlsplit(url), "".join(f"{n}: {v}\r\n" for n, v in headers.items())
        reader = RequestReader("http://skerry", {})
        reader.feed(f"GET {parts.path}?{parts.query} HTTP/1.1\r\n{lines}\r\n".encode())

        async def shake_hands():
            answered = asyncio.get_running_loop().create_future()
            door.handle(reader.arrivals[0].request, answered.set_result)
            self.response = await answered
            if self.response.status == 101:
                self.response.successor.take_over(self, lambda: None)

        self._process.begin(shake_hands()).result()

    def at_endpoint(self, work):
        async def run():
            return work()

        return self._process.begin(run()).result()

    def feed(self, frames):
        self.at_endpoint(lambda: self.socket.data_received(frames))

    def type(self, data):
        self.feed(self.wire.send(events.Message(data)))

    def run(self, command, within_s=2):
        self.output = b""
        self.type(command + "\r")
        self._world.run_for(within_s)
        return self.output.decode().split("\r\n")[1:-1]

    def reason(self, within_s=2):
        self._world.run_for(within_s)
        assert self.closing, "it is still open"
        return self.closing.reason

    def set_protocol(self, protocol):
        self.socket = protocol

    def write(self, data):
        if not self.head:
            self.head = data
            return
        self.wire.receive_data(data)
        for event in self.wire.events():
            if isinstance(event, events.BytesMessage):
                self.output += event.data
            elif isinstance(event, events.CloseConnection):
                self.closing = event
            else:
                self.others.append(event)

    def is_closing(self):
        return self.is_closed

    def close(self):
        self.is_closed = True

    abort = close

    def pause_reading(self):
        self.is_paused = True

    def resume_reading(self):
        self.is_paused = False
