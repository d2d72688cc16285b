"""The operator's side of enrolment: a secret that buys one machine its certificate, once.

Only public keys arrive here. The register keeps a secret's hash, and forgets it in the transaction
that redeems it. Enrolling a name again revokes its earlier certificates.
"""

import hashlib
import secrets
import time
from urllib.parse import urlsplit

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from msgspec import Struct
from msgspec.structs import replace

from skerry.net.topology import Identity
from skerry.node.version import VERSION, is_older
from skerry.operator.install.inventory import Machine
from skerry.operator.install.register import Register
from skerry.operator.install.token_keys import signing_with
from skerry.runtime.errors import Conflict, Invalid, Unauthenticated, Unavailable

DEFAULT_TOKEN_MINUTES = 60
MAX_TOKEN_MINUTES = 24 * 60
SECRET_BYTES = 24
# A file in the directory of a lab with the fake driver. A host that joins it gets that driver too.
FAKE_LAB_MARK = "fake-lab"


class Application(Struct, frozen=True):
    secret: bytes
    tls_key: bytes
    token_key: bytes
    api_key: bytes
    # Releases up to 0.5.0 do not say.
    version: str = ""


class Grant(Struct, frozen=True):
    machine: Machine
    authorities: bytes
    certificate: bytes
    api_certificate: bytes | None
    # The group's first members, if this machine is to found it. That is granted once: a machine
    # that enrols again may have voted before, and must learn the group's state from the others.
    founders: list[str]
    is_for_fake_lab: bool = False


def issue_secret(register: Register, name: str, minutes: float = DEFAULT_TOKEN_MINUTES) -> bytes:
    """An earlier secret for the same machine stops working."""
    register.machine(name)
    secret = secrets.token_bytes(SECRET_BYTES)
    register.db.execute(
        "UPDATE machines SET token_hash = ?, token_expires_at = ? WHERE name = ?",
        (hashlib.sha256(secret).digest(), time.time() + 60 * minutes, name),
    )
    return secret


def redeem(register: Register, application: Application, *, may_found: bool = True) -> Grant:
    if is_older(application.version, VERSION):
        raise Conflict(
            f"This machine has an older version of Skerry than the operator's {VERSION}. "
            "The token was not used. Install that version here, and try again."
        )
    with register.transaction():
        row = register.db.execute(
            "SELECT body, founds, enrolled_at FROM machines "
            "WHERE token_hash = ? AND token_expires_at > ?",
            (hashlib.sha256(application.secret).digest(), time.time()),
        ).fetchone()
        if row is None:
            raise Unauthenticated(
                "This token has been used, has expired or is not this fleet's. "
                "Make another with `skerry fleet token`."
            )
        machine = msgspec.json.decode(row[0], type=Machine)
        if row[1] and not may_found:
            raise Unavailable(
                f"No region answers, so {machine.group} may have been founded from a later copy "
                "of the operator's directory. The token was not used. Try again once one does."
            )
        if row[2] is not None:
            register.put_group(register.group(machine.home).revoking(machine.name))
        try:
            grant = _grant(register, machine, application, founds=bool(row[1]))
        except ValueError as error:
            raise Invalid(f"Cannot use the machine's public keys: {error}.") from None
        register.db.execute(
            "UPDATE machines SET token_hash = NULL, founds = 0, enrolled_at = ? WHERE name = ?",
            (time.time(), machine.name),
        )
    return grant


def _grant(register: Register, machine: Machine, keys: Application, *, founds: bool) -> Grant:
    generation = register.group(machine.home).version
    identity = Identity(machine.role, machine.site, machine.name, generation)
    certificate = register.authority.issue(
        identity, Ed25519PublicKey.from_public_bytes(keys.tls_key)
    )
    api, api_certificate = urlsplit(machine.api), None
    if api.scheme == "https" and api.hostname:
        api_certificate = register.web_authority.issue(machine.name, api.hostname, keys.api_key)
    group = register.group(machine.home)
    if machine.group:
        Ed25519PublicKey.from_public_bytes(keys.token_key)
        if machine.role == "site" and not group.is_enrolled:
            group = replace(group, must_open=True)
        group = group.changing(machine.name, lambda m: signing_with(m, keys.token_key))
        group = group.certifying(machine.name, keys.tls_key, generation)
    # For an agent too: the new version shows that a copy of the register without it is old.
    register.put_group(group.with_hosts((h.name for h in machine.hosts), are_revoked=False))
    founders = register.founders(group.name) if founds else []
    authorities = register.tls.authorities.read_bytes()
    is_for_fake_lab = (register.path / FAKE_LAB_MARK).exists()
    return Grant(machine, authorities, certificate, api_certificate, founders, is_for_fake_lab)
