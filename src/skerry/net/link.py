"""Authenticated connections that carry whole frames, in order, until they close."""

from collections.abc import Callable
from typing import Protocol

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from skerry.net.topology import Identity

MAX_FRAME_BYTES = 16 << 20
# With its headers it fits the least packet that IPv6 allows, so no tunnel has to split it.
MAX_DATAGRAM_BYTES = 1200


class Link(Protocol):
    # Empty, or a question, an answer and a tail. A frame that is the question and then a number is
    # not delivered. The link sends back the answer, that number and the tail.
    reflex: list[bytes]

    @property
    def peer(self) -> Identity: ...

    @property
    def began_at(self) -> float:
        """By this end's monotonic clock, a moment before the other end could have had the link."""

    @property
    def backlog_bytes(self) -> int:
        """What was sent but has not left this process."""

    def start(self, on_frame: Callable[[bytes], None], on_close: Callable[[], None]) -> None:
        """Begin delivery. `on_close` follows once, whichever end closes."""

    def send(self, frame: bytes) -> None:
        """Queue a frame. On a closed link it is dropped."""

    def close(self) -> None: ...


class Network(Protocol):
    """One process's access to the network, under its own certificate."""

    @property
    def identity(self) -> Identity: ...

    @property
    def key(self) -> Ed25519PrivateKey:
        """Its certificate's."""

    @property
    def credential(self) -> bytes:
        """Its certificate, to keep beside something that it signs."""

    @property
    def authority_keys(self) -> list[bytes]:
        """The public keys of the fleet's authorities."""

    def holder_of(self, credential: bytes) -> tuple[Identity, Ed25519PublicKey]:
        """Raises Invalid unless the fleet's authority issued it. It may have been revoked since."""

    async def listen(self, address: str, accept: Callable[[Link], None]) -> None: ...

    async def connect(self, address: str) -> Link:
        """Raises OSError. The caller bounds the wait."""

    def listen_for_datagrams(self, address: str, take: Callable[[bytes], bool]) -> None:
        """They may come from anybody. `take` says whether one was of any use."""

    def send_datagram(self, address: str, datagram: bytes) -> None: ...
