"""Secrets that a group stores for a short while, and that its logs and backups must not reveal.

A secret is encrypted (HPKE, RFC 9180) to each member's token key. Every node has one, all of the
group know its public half, and the private half is never in a data directory.
"""

import hashlib
from collections.abc import Iterable

from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

Sealed = dict[bytes, bytes]
"""A ciphertext for each public token key."""

_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.CHACHA20_POLY1305)
_PURPOSE = b"skerry sealed secret"
_PRIME = 2**255 - 19


def seal(secret: str, token_keys: Iterable[bytes]) -> Sealed:
    return {key: _SUITE.encrypt(secret.encode(), _recipient(key), _PURPOSE) for key in token_keys}


def unseal(sealed: Sealed, key: Ed25519PrivateKey) -> str | None:
    """None if it was not sealed to this key."""
    ciphertext = sealed.get(key.public_key().public_bytes_raw())
    if ciphertext is None:
        return None
    scalar = hashlib.sha512(key.private_bytes_raw()).digest()[:32]  # RFC 8032, 5.1.5
    return _SUITE.decrypt(
        ciphertext, X25519PrivateKey.from_private_bytes(scalar), _PURPOSE
    ).decode()


def _recipient(token_key: bytes) -> X25519PublicKey:
    """The same point on the curve's Montgomery form (RFC 7748, 4.1)."""
    y = int.from_bytes(token_key, "little") % 2**255
    u = (1 + y) * pow(1 - y, -1, _PRIME) % _PRIME
    return X25519PublicKey.from_public_bytes(u.to_bytes(32, "little"))
