"""Secrets that a group stores for a short while, and that its logs and backups must not reveal.

A secret is encrypted (HPKE, RFC 9180) to each member's token key. Every node has one, all of the
group know its public half, and the private half is never in a data directory.
"""

from collections.abc import Iterable

from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry.net.key_agreement import private_form, public_form

Sealed = dict[bytes, bytes]
"""A ciphertext for each public token key."""

_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.CHACHA20_POLY1305)
_PURPOSE = b"skerry sealed secret"


def seal(secret: str, token_keys: Iterable[bytes]) -> Sealed:
    return {key: _SUITE.encrypt(secret.encode(), public_form(key), _PURPOSE) for key in token_keys}


def unseal(sealed: Sealed, key: Ed25519PrivateKey) -> str | None:
    """None if it was not sealed to this key."""
    ciphertext = sealed.get(key.public_key().public_bytes_raw())
    if ciphertext is None:
        return None
    return _SUITE.decrypt(ciphertext, private_form(key), _PURPOSE).decode()
