"""The real network: TCP with mutual TLS under the fleet's authority."""

import asyncio
import logging
import ssl
from collections.abc import Callable
from pathlib import Path
from typing import cast

from cryptography import x509

from skerry.net.certificates import identity_in
from skerry.net.framing import FrameReader, framed
from skerry.net.link import Link
from skerry.net.topology import Identity
from skerry.runtime.errors import Refused

WIRE_VERSION = "skerry/1"
HANDSHAKE_TIMEOUT_S = 10.0
LISTEN_BACKLOG = 1024
log = logging.getLogger(__name__)


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


class TlsNetwork:
    """`source_host` is the address that outgoing connections come from, if it matters."""

    def __init__(
        self, authorities: Path, certificate: Path, key: Path, source_host: str | None = None
    ) -> None:
        self._files = (authorities, certificate, key)
        self._source = (source_host, 0) if source_host else None
        self._servers: list[asyncio.AbstractServer] = []
        self._listening_context: ssl.SSLContext | None = None
        self.reload()

    def reload(self) -> None:
        """Use the files as they are now for every new connection."""
        self._client = self._context(ssl.PROTOCOL_TLS_CLIENT)
        self.certificate = x509.load_pem_x509_certificate(self._files[1].read_bytes())
        self.identity = identity_in(self.certificate)
        if self._listening_context is not None:
            self._load(self._listening_context)

    async def listen(self, address: str, accept: Callable[[Link], None]) -> None:
        if self._listening_context is None:
            self._listening_context = self._context(ssl.PROTOCOL_TLS_SERVER)
            self._listening_context.num_tickets = 0
        server = await asyncio.get_running_loop().create_server(
            lambda: _TlsLink(accept),
            *split_address(address),
            ssl=self._listening_context,
            ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S,
            backlog=LISTEN_BACKLOG,
            reuse_address=True,
        )
        self._servers.append(server)

    async def connect(self, address: str) -> Link:
        host, port = split_address(address)
        # A loopback source cannot reach another machine.
        can_bind = self._source and self._source[0].startswith("127.") == host.startswith("127.")
        _, link = await asyncio.get_running_loop().create_connection(
            lambda: _TlsLink(None),
            host,
            port,
            ssl=self._client,
            server_hostname="",
            local_addr=self._source if can_bind else None,
        )
        if link.fault:
            raise ConnectionError(link.fault)
        return link

    def close(self) -> None:
        for server in self._servers:
            server.close()

    def _context(self, side: "ssl._SSLMethod") -> ssl.SSLContext:
        context = ssl.SSLContext(side)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # A certificate names a member, not an address, and the caller checks that name.
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        context.set_alpn_protocols([WIRE_VERSION])
        self._load(context)
        return context

    def _load(self, context: ssl.SSLContext) -> None:
        authorities, certificate, key = self._files
        context.load_verify_locations(authorities)
        context.load_cert_chain(certificate, key)


class _TlsLink(asyncio.Protocol):
    peer: Identity

    def __init__(self, accept: Callable[[Link], None] | None) -> None:
        self.fault = ""
        self._accept = accept
        self._reader = FrameReader()
        self._early: list[bytes] = []
        self._on_frame: Callable[[bytes], None] = self._early.append
        self._on_close: Callable[[], None] | None = None
        self._closed = False

    @property
    def backlog_bytes(self) -> int:
        return 0 if self._closed else self._transport.get_write_buffer_size()

    def start(self, on_frame: Callable[[bytes], None], on_close: Callable[[], None]) -> None:
        self._on_frame, self._on_close = on_frame, on_close
        for frame in self._early:
            on_frame(frame)
        self._early.clear()
        if self._closed:
            asyncio.get_running_loop().call_soon(self.connection_lost, None)

    def send(self, frame: bytes) -> None:
        if not self._closed:
            self._transport.write(framed(frame))

    def close(self) -> None:
        if not self._closed:
            self._closed = True
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        session = transport.get_extra_info("ssl_object")
        if session.selected_alpn_protocol() != WIRE_VERSION:
            return self._reject(f"The peer does not speak wire version {WIRE_VERSION}.")
        try:
            self.peer = identity_in(x509.load_der_x509_certificate(session.getpeercert(True)))
        except Refused as error:
            return self._reject(error.message)
        if self._accept:
            self._accept(self)

    def data_received(self, data: bytes) -> None:
        try:
            frames = self._reader.feed(data)
        except Refused as error:
            return self._reject(error.message)
        for frame in frames:
            if not self._closed:
                self._on_frame(frame)

    def connection_lost(self, exc: Exception | None) -> None:
        self._closed = True
        on_close, self._on_close = self._on_close, None
        if on_close:
            on_close()

    def _reject(self, fault: str) -> None:
        log.warning("closing a connection: %s", fault)
        self.fault = fault
        self.close()
