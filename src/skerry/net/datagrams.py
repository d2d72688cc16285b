"""Sealed datagrams between any two nodes, which need no link and no handshake.

The fleet map has the public key of each node's certificate. Two nodes derive a secret for each
direction from their keys (X25519, then HKDF), and seal with AES-GCM. So whatever revokes or renews
a certificate does the same for datagrams (see journal/design/quota-datagrams.md).

A datagram is the length of its sender's name, that name, a nonce and the ciphertext. None is
answered, and none shows whether anybody can be reached.
"""

from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from skerry.net.key_agreement import private_form, public_form
from skerry.net.link import MAX_DATAGRAM_BYTES, Network
from skerry.net.replays import NONCE_BYTES, ReplayWindow, new_nonce
from skerry.net.topology import Group, Identity, Topology, group_of
from skerry.runtime import Runtime

_TAG_BYTES = 16


class _Peer(NamedTuple):
    identity: Identity
    address: str
    secret_out: bytes
    secret_in: bytes


class Datagrams:
    def __init__(
        self,
        runtime: Runtime,
        network: Network,
        topology: Topology,
        on_message: Callable[[Identity, bytes], None],
    ) -> None:
        self._runtime, self._network, self._topology = runtime, network, topology
        self._on_message, self._window = on_message, ReplayWindow(runtime)
        name = network.identity.name.encode()
        self._head = bytes([len(name)]) + name
        self._most_bytes = MAX_DATAGRAM_BYTES - len(self._head) - NONCE_BYTES - _TAG_BYTES
        # By group and name, as derived from this key.
        self._peers: dict[str, dict[str, _Peer | None]] = {}
        self._key: Ed25519PrivateKey | None = None
        topology.watch(self._forget)

    def send(self, members: list[str], message: bytes) -> None:
        """A member that is named twice takes one of two copies. A long message is dropped."""
        if len(message) > self._most_bytes:
            return
        nonce = new_nonce(self._runtime)
        for peer in filter(None, map(self._peer, members)):
            sealed = AESGCM(peer.secret_out).encrypt(nonce, message, None)
            self._network.send_datagram(peer.address, self._head + nonce + sealed)
            self._runtime.counts["datagrams_sent"] += 1

    def receive(self, datagram: bytes) -> bool:
        """False for a second copy, and for one that was refused."""
        start = 1 + int.from_bytes(datagram[:1])
        nonce, sealed = datagram[start : start + NONCE_BYTES], datagram[start + NONCE_BYTES :]
        if self._window.has_seen(nonce):
            return False
        message = None
        if sealed and (peer := self._peer(datagram[1:start].decode(errors="replace"))):
            with suppress(InvalidTag):
                message = AESGCM(peer.secret_in).decrypt(nonce, sealed, None)
            if message is not None and self._window.take(nonce):
                self._runtime.counts["datagrams_taken"] += 1
                self._on_message(peer.identity, message)
                return True
        self._runtime.counts["datagrams_refused"] += 1
        return False

    def _peer(self, name: str) -> _Peer | None:
        if self._key is not self._network.key:
            self._key, self._peers = self._network.key, {}
            self._private = private_form(self._key)
        known = self._peers.get(group := group_of(name), {})
        if name not in known and self._topology.member(name):
            self._peers[group], known[name] = known, self._meet(name)
        return known.get(name)

    def _meet(self, name: str) -> _Peer | None:
        member, own = self._topology.member(name), self._network.identity
        if member is None or member.certified_key is None:
            return None
        key, generation = member.certified_key
        role = self._topology.group(group_of(name)).kind
        if not self._topology.admits(identity := Identity(role, member.site, name, generation)):
            return None
        try:
            shared = self._private.exchange(public_form(key))
        except ValueError:
            return None
        address = member.lan if member.site == own.site else member.wan
        return _Peer(
            identity, address, _secret(shared, own.name, name), _secret(shared, name, own.name)
        )

    def _forget(self, changed: list[Group]) -> None:
        for group in changed:
            self._peers.pop(group.name, None)


def _secret(shared: bytes, sender: str, receiver: str) -> bytes:
    purpose = f"skerry datagram 1\0{sender}\0{receiver}".encode()
    return HKDF(SHA256(), 32, None, purpose).derive(shared)
