"""Certificates for the HTTPS API.

They have an authority of their own. Browsers do not accept the Ed25519 certificates that nodes use
among themselves, and tenants should not have to trust the authority that admits nodes.
"""

import ipaddress

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from skerry.net.certificates import LONG_AGO, NO_END

_PEM = serialization.Encoding.PEM
_AUTHORITY_PREFIX = "Skerry API "


def new_web_key() -> tuple[bytes, bytes]:
    """A private key and its public key, as PEM."""
    key = ec.generate_private_key(ec.SECP256R1())
    return (
        key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()),
        key.public_key().public_bytes(_PEM, serialization.PublicFormat.SubjectPublicKeyInfo),
    )


def is_from_a_fleet(certificate: x509.Certificate) -> bool:
    return certificate.issuer.rfc4514_string().startswith(f"CN={_AUTHORITY_PREFIX}")


class WebAuthority:
    def __init__(self, key_pem: bytes) -> None:
        key = serialization.load_pem_private_key(key_pem, password=None)
        assert isinstance(key, ec.EllipticCurvePrivateKey)
        self._key = key
        self._name = _named(
            f"{_AUTHORITY_PREFIX}{key.public_key().public_numbers().x % 2**48:012x}"
        )

    def own_certificate(self) -> bytes:
        usage = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
        draft = self._draft(self._name, self._key.public_key())
        return self._sign(
            draft.add_extension(x509.BasicConstraints(True, 0), True).add_extension(usage, True)
        )

    def derived_key(self, purpose: bytes) -> bytes:
        """32 secret bytes, which say nothing of this key or of those for other purposes."""
        secret = self._key.private_numbers().private_value.to_bytes(32)
        return HKDF(hashes.SHA256(), 32, salt=None, info=purpose).derive(secret)

    def issue(self, machine: str, host: str, public_key_pem: bytes) -> bytes:
        """Raises ValueError if that is not an elliptic-curve public key."""
        public_key = serialization.load_pem_public_key(public_key_pem)
        if not isinstance(public_key, ec.EllipticCurvePublicKey):
            raise ValueError("the API key is not an elliptic-curve key")
        name: x509.GeneralName
        try:
            name = x509.IPAddress(ipaddress.ip_address(host))
        except ValueError:
            name = x509.DNSName(host)
        return self._sign(
            self._draft(_named(machine), public_key)
            .add_extension(x509.BasicConstraints(False, None), True)
            .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), False)
            .add_extension(x509.SubjectAlternativeName([name]), False)
        )

    def _draft(
        self, subject: x509.Name, public_key: ec.EllipticCurvePublicKey
    ) -> x509.CertificateBuilder:
        issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key())
        begins, ends = LONG_AGO.replace(tzinfo=None), NO_END.replace(tzinfo=None)
        serial = x509.random_serial_number()
        return (
            x509.CertificateBuilder(self._name, subject, public_key, serial, begins, ends)
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), False)
            .add_extension(issuer, False)
        )

    def _sign(self, draft: x509.CertificateBuilder) -> bytes:
        return draft.sign(self._key, hashes.SHA256()).public_bytes(_PEM)


def _named(text: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, text)])
