"""The fleet's certificate authority. A certificate names a role, a site and a holder.

Its serial number also carries its generation, by which a group revokes all earlier ones.
That is the only way in which a certificate ends. No date does, so neither a long cut nor a wrong
clock can lock a machine out (see journal/design/certificate-expiry.md).
"""

import datetime
import secrets
import ssl
from contextlib import suppress

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from skerry.net.topology import Identity
from skerry.runtime.errors import Invalid

# Every certificate needs two dates. The second is how RFC 5280 says "no expiration date".
LONG_AGO = datetime.datetime(2000, 1, 1, tzinfo=datetime.UTC)
NO_END = datetime.datetime(9999, 12, 31, 23, 59, 59, tzinfo=datetime.UTC)
# From OpenSSL's x509_vfy.h. The ssl module has no name for it.
_X509_V_FLAG_NO_CHECK_TIME = 0x200000
_PEM = serialization.Encoding.PEM
_RANDOM_SERIAL_BITS = 96


def ignore_dates(context: ssl.SSLContext) -> None:
    """Releases up to 0.3.0 gave certificates a year, and their authority ten."""
    context.verify_flags |= _X509_V_FLAG_NO_CHECK_TIME


def key_to_pem(key: Ed25519PrivateKey) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())


def key_from_pem(pem: bytes) -> Ed25519PrivateKey:
    try:
        key = serialization.load_pem_private_key(pem, password=None)
    except (ValueError, TypeError) as error:
        raise Invalid("Not a private key in unencrypted PEM form.") from error
    if not isinstance(key, Ed25519PrivateKey):
        raise Invalid("The private key is not an Ed25519 key.")
    return key


def identity_in(certificate: x509.Certificate) -> Identity:
    fields = {attribute.oid: str(attribute.value) for attribute in certificate.subject}
    role = fields.get(NameOID.ORGANIZATIONAL_UNIT_NAME)
    if role not in ("site", "region", "agent", "operator"):
        raise Invalid("The certificate names no role in the fleet.")
    site, name = fields.get(NameOID.LOCALITY_NAME, ""), fields.get(NameOID.COMMON_NAME, "")
    generation = certificate.serial_number >> _RANDOM_SERIAL_BITS
    return Identity(role, site, name, generation)  # type: ignore[arg-type]


def holder_of(der: bytes, authorities: list[x509.Certificate]) -> tuple[Identity, Ed25519PublicKey]:
    faults = (ValueError, TypeError, x509.InvalidVersion, InvalidSignature, UnsupportedAlgorithm)
    for authority in authorities:
        with suppress(*faults):
            certificate = x509.load_der_x509_certificate(der)
            certificate.verify_directly_issued_by(authority)
            if isinstance(key := certificate.public_key(), Ed25519PublicKey):
                return identity_in(certificate), key
    raise Invalid("The fleet's authority did not issue that certificate.")


class Authority:
    def __init__(self, key: Ed25519PrivateKey, certificate_pem: bytes) -> None:
        self.key = key
        self.certificate_pem = certificate_pem
        self._subject = x509.load_pem_x509_certificate(certificate_pem).subject

    @classmethod
    def create(cls) -> "Authority":
        key = Ed25519PrivateKey.generate()
        # Two authorities are trusted at once during a rotation, so their names must differ.
        label = f"Skerry fleet {key.public_key().public_bytes_raw()[:6].hex()}"
        name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, label)])
        usage = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
        certificate = (
            _draft(name, name, key.public_key(), key.public_key())
            .serial_number(x509.random_serial_number())
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(usage, critical=True)
            .sign(key, None)
        )
        return cls(key, certificate.public_bytes(_PEM))

    def issue(self, identity: Identity, public_key: Ed25519PublicKey) -> bytes:
        fields = {
            NameOID.ORGANIZATIONAL_UNIT_NAME: identity.role,
            NameOID.LOCALITY_NAME: identity.site,
            NameOID.COMMON_NAME: identity.name,
        }
        subject = x509.Name([x509.NameAttribute(oid, text) for oid, text in fields.items() if text])
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        serial = identity.generation << _RANDOM_SERIAL_BITS | secrets.randbits(_RANDOM_SERIAL_BITS)
        return (
            _draft(subject, self._subject, public_key, self.key.public_key())
            .serial_number(serial | 1)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .sign(self.key, None)
            .public_bytes(_PEM)
        )


def _draft(
    subject: x509.Name,
    issuer: x509.Name,
    public_key: Ed25519PublicKey,
    issuer_key: Ed25519PublicKey,
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(public_key)
        .not_valid_before(LONG_AGO)
        .not_valid_after(NO_END)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key), False)
    )
