"""Replacing certificates, and the authority that issues them, while the fleet serves.

Nothing is withdrawn until whoever relies on it has its successor. So a machine that cannot be
reached keeps working on what it has, and the command is simply run again later.
"""

import time
from contextlib import suppress
from functools import partial
from urllib.parse import urlsplit

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from msgspec.structs import replace

from skerry.directory.standing import DIRECTORY
from skerry.monitoring.reports import Ask, ask_group
from skerry.net.certificates import NO_END, Authority, identity_in, key_to_pem
from skerry.net.topology import Group, Identity
from skerry.node.care import keyring
from skerry.node.care.orders import (
    Inspect,
    MakeKeys,
    Report,
    Trust,
    UseCertificates,
)
from skerry.node.private_files import write_private
from skerry.operator.connection import MAP_TIMEOUT_S
from skerry.operator.install.inventory import Machine
from skerry.operator.install.register import Register
from skerry.operator.repair import backup_files
from skerry.operator.repair.crew import Crew, Failures, listed
from skerry.recovery.deposits.taking_back import DEPOSITS
from skerry.runtime.errors import Conflict, Unavailable

# Present from the start of an authority's rotation to its end. It holds the new one's certificate.
ROTATION_FILE = "authority-rotation"
# How long releases up to 0.3.0 let a certificate last.
DATED_LIFE_S = 365 * 86_400
# A region that waits for one of these may have yet to read its trustees' copies.
_TAKING_BACK = (DEPOSITS.name, DIRECTORY.name)


def renew_operator(register: Register) -> None:
    """With a new key, as `skerry fleet serve` shows the certificate to a thief of the old one."""
    tls = register.tls
    keyring.settle(tls.certificate, tls.key)
    identity = identity_in(keyring.read_certificates(tls.certificate.read_bytes())[0])
    key = keyring.make_next_key(tls.key).public_key()
    keyring.use_certificate(tls.certificate, tls.key, register.authority.issue(identity, key))


async def renew(crew: Crew, machines: list[Machine]) -> Failures:
    """Give each a new key and certificate, and then revoke its old one.

    One that is out of reach keeps its own, unless that is from a release that would have ended it.
    """
    dated_homes: set[str] = set()
    homes = dict.fromkeys(machine.home for machine in machines)
    with crew.register.transaction():
        generations = {name: crew.save(crew.group(name)).version for name in homes}

    async def renew_one(machine: Machine) -> Report:
        keys = await crew.order(machine, MakeKeys())
        if keys.is_dated:
            dated_homes.add(machine.home)
        identity = Identity(machine.role, machine.site, machine.name, generations[machine.home])
        return await crew.order(machine, _issue(crew.register, machine, identity, keys))

    renewed, failures = await crew.each(machines, renew_one)
    crew.tell(f"{len(renewed)} of {len(machines)} machines have a new certificate")
    with crew.register.transaction():
        enrolled = crew.machines(crew.groups(list(homes)))
        lapsed_at = time.time() - DATED_LIFE_S
        old = crew.register.enrolled_before(lapsed_at).intersection(failures)
        for name, generation in generations.items():
            group = crew.group(name)
            names = [machine.name for machine in enrolled if machine.home == name]
            if name in dated_homes and (left := sorted(old.intersection(names))):
                # A renewed certificate's generation is its time, so one from this year survives.
                group = _with_floor(group, int(lapsed_at * 1000), left, is_everyone=False)
                for each in left:
                    failures[each] += " If its certificate is over a year old, it must rejoin."
            done = [each for each in names if each in renewed]
            for each in done:
                if key := renewed[each].tls_key:
                    group = group.certifying(each, key, generation)
            crew.save(_with_floor(group, generation, done, is_everyone=done == names))
    await crew.publish()
    return failures


async def rotate_authority(crew: Crew, *, abandon: bool) -> Failures:
    """Trust both, issue under the new, then trust only that. Returns who was left behind."""
    register = crew.register
    new = _next_authority(register)
    crew.reload_own_certificates()
    (new_name,) = keyring.authority_names(new)
    machines, left = list[Machine](), Failures()

    def newcomers() -> list[Machine]:
        with register.between_enrolments():
            known = {machine.name for machine in machines}.union(left)
            return [m for m in crew.machines(crew.groups()) if m.name not in known]

    def go_on_without(failures: Failures, step: str) -> None:
        if failures and not abandon:
            raise Unavailable(
                f"{listed(failures)} did not {step}: {next(iter(failures.values()))} The fleet "
                "works as it is. Run the command again when they can be reached, or give "
                "--abandon-unreachable and run `skerry rejoin` on each of them later."
            )
        left.update(failures)
        machines[:] = [machine for machine in machines if machine.name not in left]

    if abandon:
        # Also now, while a region that is only stopped can still come back as it is.
        await _await_regions(crew)
    machines += newcomers()
    both = Trust(register.tls.authorities.read_bytes())
    go_on_without((await crew.order_all(machines, both))[1], "take the new authority")
    crew.tell(f"{len(machines)} machines trust {new_name}")

    with register.between_enrolments():
        _promote(register, new)
        backup_files.replace_key(register)
    renew_operator(register)
    crew.reload_own_certificates()
    machines += newcomers()
    reports, failures = await crew.order_all(machines, Inspect())
    go_on_without(failures, "answer")
    due = [machine for machine in machines if reports[machine.name].issuer != new_name]
    go_on_without(await renew(crew, due), "take a new certificate")
    await _await_regions(crew)

    # Every connection is closing by now, and an agent is reached only once its site has a leader.
    _, missed = await crew.order_all(machines, Trust(new))
    again = [machine for machine in machines if machine.name in missed]
    go_on_without((await crew.order_all(again, Trust(new)))[1], "drop the old authority")
    with register.between_enrolments():
        if late := listed(machine.name for machine in newcomers()):
            raise Unavailable(
                f"{late} enrolled meanwhile, and still trusts the old authority. The fleet works "
                "as it is. Run the command again once it has started."
            )
        write_private(register.tls.authorities, new)
    (register.path / ROTATION_FILE).unlink()
    return left


async def _await_regions(crew: Crew) -> None:
    """Trustees' copies lapse with the old authority, and only a region that works signs them anew.

    So even an abandoned region is awaited, as those copies may be all that is left of its networks.
    """

    async def obstacle(region: Group) -> str | None:
        with suppress(Unavailable):
            report = await ask_group(crew.operator.homes, region.name, Ask(None), MAP_TIMEOUT_S)
            if report.has_leader:
                return next((str(w) for w in report.awaited if w.resource in _TAKING_BACK), None)
        return (
            "It has no leader, and its trustees' copies would end with the old authority. "
            "First start it, restore it, or run `skerry region rehome`."
        )

    for region in crew.operator.topology.regions():
        if region.is_enrolled:
            await crew.until(region.name, partial(obstacle, region))


def _next_authority(register: Register) -> bytes:
    marker, authorities = register.path / ROTATION_FILE, register.tls.authorities
    if not marker.exists():
        authority = Authority.create()
        write_private(keyring.next_to(register.path / "authority.key"), key_to_pem(authority.key))
        write_private(marker, authority.certificate_pem)
    new = marker.read_bytes()
    if new not in authorities.read_bytes():
        write_private(authorities, authorities.read_bytes() + new)
    return new


def _promote(register: Register, new: bytes) -> None:
    certificate, key = register.path / "authority.crt", register.path / "authority.key"
    keyring.settle(certificate, key)
    keyring.use_certificate(certificate, key, new)


def _issue(
    register: Register, machine: Machine, identity: Identity, keys: Report
) -> UseCertificates:
    try:
        key = Ed25519PublicKey.from_public_bytes(keys.next_tls_key or b"")
    except ValueError as error:
        raise _unusable_key(machine, error) from None
    api = _issue_for_api(register, machine, keys.next_api_key)
    return UseCertificates(register.authority.issue(identity, key), api)


def _issue_for_api(register: Register, machine: Machine, key: bytes | None) -> bytes | None:
    if not (key and (host := urlsplit(machine.api).hostname)):
        return None
    authority, published = register.web_authority, register.api_authority_file
    if keyring.read_certificates(published.read_bytes())[0].not_valid_after_utc < NO_END:
        # The name and the key are the same, so clients' copies work until their own date.
        write_private(published, authority.own_certificate())
    try:
        return authority.issue(machine.name, host, key)
    except ValueError as error:
        raise _unusable_key(machine, error) from None


def _unusable_key(machine: Machine, error: ValueError) -> Conflict:
    return Conflict(f"{machine.name} offered a key that cannot be used: {error}.")


def _with_floor(group: Group, floor: int, names: list[str], *, is_everyone: bool) -> Group:
    """One floor for the whole group keeps the map from growing with its hosts."""
    floors = dict(group.revoked)
    if is_everyone:
        later = tuple((name, own) for name, own in floors.items() if own > floor)
        return replace(group, valid_from=max(floor, group.valid_from), revoked=later)
    floors |= {name: max(floor, floors.get(name, 0)) for name in names}
    return replace(group, revoked=tuple(floors.items()))
