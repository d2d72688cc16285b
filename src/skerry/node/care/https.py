"""The certificate that a node's API presents, which can be replaced while it serves."""

import ssl
from pathlib import Path

from skerry.node.care import keyring
from skerry.node.config import Api
from skerry.node.install.web_certificates import is_from_a_fleet
from skerry.node.private_files import require_private
from skerry.runtime.errors import Invalid


class HttpsKeys:
    """A certificate and its key, as their files were when they were read and found to match."""

    def __init__(self, certificate: Path, key: Path) -> None:
        self.files = certificate, key
        keyring.settle(certificate, key)
        try:
            self._certificate = keyring.read_certificates(certificate.read_bytes())[0]
            # A used context would go on offering its old certificate, if that has another kind
            # of key. Without a password, OpenSSL would wait for one from the terminal.
            self.context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
            self.context.load_cert_chain(certificate, require_private(key), password="")
            # For the node's workers, which must not read files that may have changed since.
            self.pem = certificate.read_bytes() + b"\n" + key.read_bytes()
        except (ssl.SSLError, Invalid) as error:
            raise Invalid(f"Cannot use {certificate} with {key}: {error}") from None
        self.is_fleets = is_from_a_fleet(self._certificate)
        self.ends = self._certificate.not_valid_after_utc

    @classmethod
    def of(cls, api: Api | None) -> "HttpsKeys | None":
        return cls(api.certificate, api.key) if api and api.certificate and api.key else None
