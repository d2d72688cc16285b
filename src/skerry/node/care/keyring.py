"""Keys that are replaced while a process runs, in a way that survives a crash at any point.

The next key waits in FILE.next. Writing its certificate's FILE.next commits the change, and
`settle`, which also runs at each start, moves both into place.
"""

from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.x509.oid import NameOID

from skerry.net.certificates import key_from_pem, key_to_pem
from skerry.node.private_files import rename_durably, write_private
from skerry.runtime.errors import Conflict, Invalid


def next_to(path: Path) -> Path:
    return path.with_name(f"{path.name}.next")


def make_next_key(key: Path) -> Ed25519PrivateKey:
    if not next_to(key).exists():
        write_private(next_to(key), key_to_pem(Ed25519PrivateKey.generate()))
    return key_from_pem(next_to(key).read_bytes())


def raw_public_key(key: Path) -> bytes | None:
    return key_from_pem(key.read_bytes()).public_key().public_bytes_raw() if key.exists() else None


def pem_public_key(key: Path) -> bytes | None:
    if not key.exists():
        return None
    public_key = serialization.load_pem_private_key(key.read_bytes(), None).public_key()
    return public_key.public_bytes(
        serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo
    )


def use_certificate(certificate: Path, key: Path, pem: bytes) -> None:
    """Switch to the next key, and to this certificate for it."""
    if pem == certificate.read_bytes():
        return
    waiting = pem_public_key(next_to(key))
    wanted = read_certificates(pem)[0].public_key()
    if waiting is None or serialization.load_pem_public_key(waiting) != wanted:
        raise Conflict(f"That certificate is not for {next_to(key).name}. Run the command again.")
    write_private(next_to(certificate), pem)
    settle(certificate, key)


def settle(certificate: Path, key: Path) -> None:
    if next_to(certificate).exists():
        if next_to(key).exists():
            rename_durably(next_to(key), key)
        rename_durably(next_to(certificate), certificate)


def read_certificates(pem: bytes) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(pem)
    except ValueError:
        raise Invalid("That is not a certificate in PEM form.") from None


def common_name(name: x509.Name) -> str:
    return "".join(str(part.value) for part in name.get_attributes_for_oid(NameOID.COMMON_NAME))


def authority_names(pem: bytes) -> list[str]:
    return [common_name(certificate.subject) for certificate in read_certificates(pem)]
