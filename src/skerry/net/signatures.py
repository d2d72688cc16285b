"""Statements that a node signs with its certificate's key, so that others can carry them."""

from cryptography.exceptions import InvalidSignature

from skerry.net.channel import MALFORMED
from skerry.net.link import Network
from skerry.net.topology import Identity
from skerry.runtime.errors import Invalid


def signer_of(
    network: Network, credential: bytes, signature: bytes, statement: bytes
) -> Identity | None:
    """None unless a certificate of this fleet signed it. That may have been revoked since."""
    try:
        signer, key = network.holder_of(credential)
        key.verify(signature, statement)
    except (*MALFORMED, Invalid, InvalidSignature):
        return None
    return signer
