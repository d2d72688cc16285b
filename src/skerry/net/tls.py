"""The real network: TCP with mutual TLS under the fleet's authority."""

import asyncio
import logging
import socket
import ssl
from collections.abc import Callable
from functools import partial
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding

from skerry.net import addresses
from skerry.net.certificates import holder_of, identity_in, ignore_dates, key_from_pem
from skerry.net.handshakes import HandshakeQueue
from skerry.net.link import Link
from skerry.net.listener import Listener, share_of_files
from skerry.net.tls_link import TlsLink, shake_hands
from skerry.net.topology import Identity
from skerry.net.udp import Udp
from skerry.runtime.errors import Refused
from skerry.runtime.process import SystemClock

WIRE_VERSION = "skerry/1"
HANDSHAKE_TIMEOUT_S = 30.0
HANDSHAKES_A_TURN = 8
MAX_HANDSHAKES = 1024
log = logging.getLogger(__name__)


class TlsNetwork:
    """`source_host` is the address that outgoing connections come from, if it matters."""

    def __init__(
        self, authorities: Path, certificate: Path, key: Path, source_host: str | None = None
    ) -> None:
        self._files = (authorities, certificate, key)
        self._source_host = source_host
        self._clock = SystemClock()
        self._listeners: list[Listener] = []
        self._handshakes = HandshakeQueue(HANDSHAKES_A_TURN)
        self._udp = Udp(self._clock, source_host)
        self.reload()

    def reload(self) -> None:
        """Use the files as they are now for every new connection."""
        client, server = map(self._context, (ssl.PROTOCOL_TLS_CLIENT, ssl.PROTOCOL_TLS_SERVER))
        server.num_tickets = 0
        self.key = key_from_pem(self._files[2].read_bytes())
        self.certificate = x509.load_pem_x509_certificate(self._files[1].read_bytes())
        self.identity = identity_in(self.certificate)
        self.credential = self.certificate.public_bytes(Encoding.DER)
        self._authorities = x509.load_pem_x509_certificates(self._files[0].read_bytes())
        self._client, self._server = client, server

    @property
    def authority_keys(self) -> list[bytes]:
        keys = (authority.public_key() for authority in self._authorities)
        return [key.public_bytes_raw() for key in keys if isinstance(key, Ed25519PublicKey)]

    def holder_of(self, credential: bytes) -> tuple[Identity, Ed25519PublicKey]:
        return holder_of(credential, self._authorities)

    async def listen(self, address: str, accept: Callable[[Link], None]) -> None:
        welcome = partial(self._welcome, accept)
        self._listeners.append(Listener(address, welcome, share_of_files(MAX_HANDSHAKES, 16)))

    @property
    def ports(self) -> list[int]:
        """Where it listens, in the order of the calls to `listen`."""
        return [listener.sockets[0].getsockname()[1] for listener in self._listeners]

    async def connect(self, address: str) -> Link:
        with await addresses.connect(address, self._source_host) as plain:
            return await self._secure(plain, self._client)

    def listen_for_datagrams(self, address: str, take: Callable[[bytes], bool]) -> None:
        self._udp.listen(address, take)

    def send_datagram(self, address: str, datagram: bytes) -> None:
        self._udp.send(address, datagram)

    def close(self) -> None:
        self._udp.close()
        for listener in self._listeners:
            listener.abort()

    async def _welcome(self, accept: Callable[[Link], None], plain: socket.socket) -> None:
        try:
            with plain:
                if not await self._handshakes.wait(plain):
                    return
                async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                    link = await self._secure(plain, self._server)
        except OSError as error:
            log.info("refused a connection: %s", str(error) or "its handshake timed out")
        else:
            accept(link)

    async def _secure(self, plain: socket.socket, context: ssl.SSLContext) -> TlsLink:
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        is_server = context.protocol == ssl.PROTOCOL_TLS_SERVER
        connection = context.wrap_socket(plain, is_server, do_handshake_on_connect=False)
        began_at = self._clock.monotonic()
        try:
            await shake_hands(connection)
            return TlsLink(connection, _peer_of(connection), began_at)
        except BaseException:
            connection.close()
            raise

    def _context(self, side: "ssl._SSLMethod") -> ssl.SSLContext:
        context = ssl.SSLContext(side)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # A certificate names a member, not an address, and the caller checks that name.
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        ignore_dates(context)
        context.set_alpn_protocols([WIRE_VERSION])
        authorities, certificate, key = self._files
        context.load_verify_locations(authorities)
        context.load_cert_chain(certificate, key)
        return context


def _peer_of(connection: ssl.SSLSocket) -> Identity:
    if connection.selected_alpn_protocol() != WIRE_VERSION:
        raise ConnectionError(f"the peer does not speak wire version {WIRE_VERSION}")
    try:
        return identity_in(x509.load_der_x509_certificate(connection.getpeercert(True) or b""))
    except Refused as error:
        raise ConnectionError(error.message) from None
