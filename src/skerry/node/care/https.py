"""The certificate that a node's API presents, which can be replaced while it serves."""

import os
import ssl
from contextlib import ExitStack
from pathlib import Path

from msgspec import msgpack

from skerry.node.care import keyring
from skerry.node.care.web_certificates import is_from_a_fleet
from skerry.node.config import Api
from skerry.node.private_files import require_private
from skerry.runtime.errors import Invalid


class HttpsKeys:
    """A certificate and its key, as their files were when they were read and found to match."""

    def __init__(self, certificate: Path, key: Path) -> None:
        self.files = certificate, key
        keyring.settle(certificate, key)
        try:
            chain = certificate.read_bytes()
            self._certificate = keyring.read_certificates(chain)[0]
            # For the node's workers, which must not read files that may have changed since.
            self.packed = msgpack.encode((chain, require_private(key).read_bytes()))
            self.context = context_from(self.packed)
        except (ssl.SSLError, Invalid) as error:
            raise Invalid(f"Cannot use {certificate} with {key}: {error}") from None
        self.is_fleets = is_from_a_fleet(self._certificate)
        self.ends = self._certificate.not_valid_after_utc

    @classmethod
    def of(cls, api: Api | None) -> "HttpsKeys | None":
        return cls(api.certificate, api.key) if api and api.certificate and api.key else None


def context_from(packed: bytes) -> ssl.SSLContext:
    """OpenSSL reads only files, and these never reach a disk. Joined, they may read differently."""
    # A used context would go on offering its old certificate, if that has another kind of key.
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    with ExitStack() as files:

        def in_memory(content: bytes) -> str:
            file = files.enter_context(open(os.memfd_create("https"), "wb", buffering=0))
            file.write(content)
            return f"/proc/self/fd/{file.fileno()}"

        chain, key = msgpack.decode(packed, type=tuple[bytes, bytes])
        # Without a password, OpenSSL would wait for one from the terminal.
        context.load_cert_chain(in_memory(chain), in_memory(key), password="")
    return context
