"""The parts of a rotation or a revocation that need no real processes."""

import dataclasses
import time

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from simulation.fleet.layout import signing_key
from skerry.compute.orders import HostSpec
from skerry.directory import claims
from skerry.directory.membership import Memberships
from skerry.identity.sign_in import TOKEN_LIFE_S
from skerry.net.certificates import Authority, identity_in, key_to_pem
from skerry.net.tls import TlsNetwork
from skerry.net.topology import Identity, Topology
from skerry.node.care import keyring
from skerry.node.config import Tls
from skerry.node.private_files import write_private
from skerry.node.process import open_network
from skerry.operator.install.enrolment import issue_secret, redeem
from skerry.operator.install.inventory import Inventory, Machine, Site
from skerry.operator.install.machine import MachineKeys
from skerry.operator.install.register import Register
from skerry.operator.install.token_keys import CLOCK_MARGIN_S, signing_with
from skerry.operator.repair import removal
from skerry.operator.repair.certificates import renew_operator
from skerry.operator.repair.token_keys import MAX_LAPSING_KEYS, without_room
from skerry.runtime.errors import Conflict

NODE = Identity("site", "oslo", "oslo/n1")


@pytest.fixture
def register(tmp_path):
    machines = [Machine("host-1", "agent", "oslo"), Machine("host-2", "agent", "oslo")]
    for number in (1, 2, 3):
        machines.append(Machine(f"oslo/n{number}", "site", "oslo", f"192.0.2.{number}:1"))
        machines.append(Machine(f"north/n{number}", "region", "oslo", f"192.0.2.{number}:2"))
    with Register.create(tmp_path / "fleet", Inventory([Site("oslo", "north")], machines)) as made:
        yield made


def enrol(register, name):
    grant = redeem(register, MachineKeys().application(issue_secret(register, name)))
    return identity_in(keyring.read_certificates(grant.certificate)[0])


@pytest.mark.parametrize("name", ["oslo/n1", "north/n1", "host-1"])
def test_enrolling_a_name_again_revokes_its_first_certificate_and_no_other(register, name):
    first, others = enrol(register, name), [enrol(register, n) for n in ("oslo/n2", "host-2")]
    stale = Topology(register.groups())
    second = enrol(register, name)
    current = Topology(register.groups())
    assert stale.admits(first)
    assert not current.admits(first)
    # A site that was cut off meanwhile must accept the new one, or it could never learn of it.
    assert all(view.admits(peer) for view in (stale, current) for peer in (second, *others))


def test_a_host_counts_as_revoked_until_it_has_rejoined(make_office, register):
    office, names = make_office(), ("host-1", "host-2")
    agents = [Machine(n, "agent", "site-002", hosts=(HostSpec(n, 1, 1, 1),)) for n in names]
    office.run(removal.revoke, agents)
    assert office.desk.register.group("site-002").revoked_hosts == names

    # A simulated register has no authority, so a real one enrols.
    register.put_machine(replace(agents[0], site="oslo"))
    register.put_group(register.group("oslo").with_hosts(names, are_revoked=True))
    enrol(register, names[0])
    assert register.group("oslo").revoked_hosts == names[1:]


def test_an_older_copy_of_the_map_does_not_undo_a_revocation(register):
    holder, before = enrol(register, NODE.name), register.group("oslo")
    topology = Topology(register.groups())
    topology.put(before.revoking(NODE.name))
    topology.put(before)
    assert not topology.admits(holder)


def test_a_replaced_token_key_cannot_sign_a_token_that_outlives_its_last_real_one(fleet):
    signer, tenant = fleet.leader("site-002"), fleet.tenant
    real = claims.parse(tenant.token).claims
    memberships = Memberships(fleet.operator.program)
    lapsing = ((signing_key(signer.name).public_key().public_bytes_raw(), real.expires_at_s),)

    def retire_key(member):
        return replace(member, token_keys=(), lapsing_token_keys=lapsing)

    fleet.operator.run(
        memberships.change(None, "site-002", lambda g: g.changing(signer.name, retire_key))
    )
    fleet.world.run_for(5)
    for extra_s, status in ((0, 200), (1, 401)):
        later = replace(real, signer=signer.name, expires_at_s=real.expires_at_s + extra_s)
        dataclasses.replace(tenant, token=signer.program.tokens.sign(later)).list().expect(status)


def test_old_token_keys_are_kept_until_their_tokens_expire_and_then_make_room(
    register, monkeypatch
):
    keys = []
    for _ in range(MAX_LAPSING_KEYS + 3):
        is_full = NODE.name in without_room(register.groups())
        assert is_full == (len(keys) > MAX_LAPSING_KEYS)
        enrol(register, NODE.name)
        member = register.group("oslo").members[0]
        assert [key for key, _ in member.lapsing_token_keys] == keys
        keys.insert(0, *member.token_keys)
    assert "again in 13 h" in without_room(register.groups())[NODE.name]

    later = time.time() + TOKEN_LIFE_S + CLOCK_MARGIN_S
    monkeypatch.setattr(time, "time", lambda: later)
    assert without_room(register.groups()) == {}
    assert signing_with(member, keys[0]).lapsing_token_keys == ()


@pytest.mark.parametrize("steps_done", range(3))
def test_a_crash_while_the_authority_is_replaced_leaves_one_that_can_sign(register, steps_done):
    old, new = Authority.create(), Authority.create()
    certificate, key = register.path / "authority.crt", register.path / "authority.key"
    write_private(certificate, old.certificate_pem)
    write_private(key, key_to_pem(old.key))
    write_private(keyring.next_to(key), key_to_pem(new.key))
    if steps_done > 0:
        write_private(keyring.next_to(certificate), new.certificate_pem)
    if steps_done > 1:
        keyring.next_to(key).replace(key)
    renew_operator(register)
    (issuer,) = keyring.read_certificates((new if steps_done else old).certificate_pem)
    (issued,) = keyring.read_certificates(register.tls.certificate.read_bytes())
    issued.verify_directly_issued_by(issuer)


@pytest.fixture
def renewal(tmp_path):
    """A machine's files, and a certificate for its next key."""
    authority, key = Authority.create(), Ed25519PrivateKey.generate()
    files = Tls(authorities=tmp_path / "ca", certificate=tmp_path / "crt", key=tmp_path / "key")
    write_private(files.authorities, authority.certificate_pem)
    write_private(files.certificate, authority.issue(NODE, key.public_key()))
    write_private(files.key, key_to_pem(key))
    next_key = keyring.make_next_key(files.key).public_key()
    return files, authority.issue(replace(NODE, generation=7), next_key)


@pytest.mark.parametrize(("steps_done", "generation"), [(0, 0), (1, 7), (2, 7)])
def test_a_crash_during_a_renewal_leaves_a_key_that_fits_its_certificate(
    renewal, steps_done, generation
):
    files, certificate = renewal
    if steps_done > 0:
        write_private(keyring.next_to(files.certificate), certificate)
    if steps_done > 1:
        keyring.next_to(files.key).replace(files.key)
    assert open_network(files).identity.generation == generation


def test_a_certificate_for_another_key_is_refused(renewal):
    files, _ = renewal
    stranger = Authority.create().issue(NODE, Ed25519PrivateKey.generate().public_key())
    with pytest.raises(Conflict):
        keyring.use_certificate(files.certificate, files.key, stranger)
    assert TlsNetwork(files.authorities, files.certificate, files.key).identity == NODE
