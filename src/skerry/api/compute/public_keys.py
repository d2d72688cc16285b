"""Reading and making the keys of key pairs."""

import base64
import hashlib

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry.runtime.errors import Invalid


def fingerprint(key_type: str, public_key: str) -> str:
    """As Nova gives it: MD5 of an SSH key, SHA-1 of a certificate. It names a key, no more."""
    try:
        if key_type == "x509":
            # Imported here because it is large, and most nodes never see a certificate key pair.
            from cryptography import x509

            certificate = x509.load_pem_x509_certificate(public_key.encode())
            return certificate.fingerprint(hashes.SHA1()).hex(":")
        serialization.load_ssh_public_key(public_key.strip().encode())
        blob = base64.b64decode(public_key.split()[1])
        return hashlib.md5(blob, usedforsecurity=False).digest().hex(":")
    except (ValueError, UnsupportedAlgorithm, NotImplementedError) as error:
        raise Invalid(f"public_key is not a valid {key_type} key: {str(error)[:200]}") from None


def generate(seed: bytes) -> tuple[str, str]:
    """An Ed25519 pair in OpenSSH's formats: the public key, then the private one."""
    key = Ed25519PrivateKey.from_private_bytes(seed)
    public = key.public_key().public_bytes(
        serialization.Encoding.OpenSSH, serialization.PublicFormat.OpenSSH
    )
    private = key.private_bytes(
        serialization.Encoding.PEM,
        serialization.PrivateFormat.OpenSSH,
        serialization.NoEncryption(),
    )
    return f"{public.decode()} Generated-by-Skerry", private.decode()
