"""Reading and making the keys of key pairs."""

import base64
import hashlib
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    NoEncryption,
    PrivateFormat,
    PublicFormat,
    load_ssh_public_key,
)

from skerry.runtime import Runtime
from skerry.runtime.errors import Invalid

CERTIFICATE_LIFE = timedelta(days=3650)


def fingerprint(key_type: str, public_key: str) -> str:
    """As Nova gives it: MD5 of an SSH key, SHA-1 of a certificate. It names a key, no more."""
    try:
        if key_type == "x509":
            certificate = x509.load_pem_x509_certificate(public_key.encode())
            return certificate.fingerprint(hashes.SHA1()).hex(":")
        load_ssh_public_key(public_key.strip().encode())
        blob = base64.b64decode(public_key.split()[1])
        return hashlib.md5(blob, usedforsecurity=False).digest().hex(":")
    except (ValueError, UnsupportedAlgorithm, NotImplementedError, x509.InvalidVersion) as error:
        raise Invalid(f"public_key is not a valid {key_type} key: {str(error)[:200]}") from None


def generate(runtime: Runtime, key_type: str, user_id: str) -> tuple[str, str]:
    """An Ed25519 pair: the public key or self-signed certificate, then the private key."""
    key = Ed25519PrivateKey.from_private_bytes(runtime.secret_bytes(32))
    if key_type == "x509":
        now = datetime.fromtimestamp(runtime.clock.wall(), UTC)
        subject = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, user_id[:64])])
        certificate = (
            x509.CertificateBuilder()
            .subject_name(subject)
            .issuer_name(subject)
            .public_key(key.public_key())
            .serial_number(1)
            .not_valid_before(now)
            .not_valid_after(now + CERTIFICATE_LIFE)
            .sign(key, None)
        )
        public, layout = certificate.public_bytes(Encoding.PEM), PrivateFormat.PKCS8
    else:
        public = key.public_key().public_bytes(Encoding.OpenSSH, PublicFormat.OpenSSH)
        public, layout = public + b" Generated-by-Skerry", PrivateFormat.OpenSSH
    return public.decode(), key.private_bytes(Encoding.PEM, layout, NoEncryption()).decode()
