"""Mutual TLS on real sockets."""

import asyncio
from datetime import UTC, datetime

import pytest
import uvloop
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry.lab.reservations import held_port
from skerry.net import certificates
from skerry.net.certificates import Authority, key_to_pem
from skerry.net.rpc import Method, Rpc, any_node
from skerry.net.tls import TlsNetwork
from skerry.net.topology import Group, Identity, Member, Topology
from skerry.runtime import real_runtime
from skerry.runtime.errors import Forbidden, Invalid, OutcomeUnknown, Unavailable

WHO = Method("who", bytes, tuple[str, int])
SERVER = Identity("site", "a", "a/1")
NAMES = ("a/1", "a/2", "a/3", "a/4")
PAST = datetime(2020, 1, 1, tzinfo=UTC), datetime(2021, 1, 1, tzinfo=UTC)
FUTURE = datetime(2200, 1, 1, tzinfo=UTC), datetime(2201, 1, 1, tzinfo=UTC)


@pytest.fixture
def dates():
    return certificates.LONG_AGO, certificates.NO_END


@pytest.fixture
def ask(tmp_path, dates, monkeypatch):
    """Calls a server as some identity. `server` and the signers can be swapped for wrong ones."""
    monkeypatch.setattr(certificates, "LONG_AGO", dates[0])
    monkeypatch.setattr(certificates, "NO_END", dates[1])
    authority = Authority.create()
    address = f"127.0.0.1:{held_port()}"
    members = tuple(Member(name, "a", address, address) for name in NAMES)
    site = Group("a", "site", 1, "r", members, revoked=(("a/4", 5),))

    def rpc(identity, signer, folder):
        key, folder = Ed25519PrivateKey.generate(), tmp_path / folder
        folder.mkdir()
        (folder / "ca").write_bytes(authority.certificate_pem)
        (folder / "cert").write_bytes((signer or authority).issue(identity, key.public_key()))
        (folder / "key").write_bytes(key_to_pem(key))
        network = TlsNetwork(folder / "ca", folder / "cert", folder / "key")
        return Rpc(real_runtime(), network, Topology([site]))

    async def who(peer, payload):
        return peer.name, len(payload)

    async def call(identity, payload=b"", signer=None, server=SERVER, server_signer=None):
        listener, caller = rpc(server, server_signer, "server"), rpc(identity, signer, "client")
        listener.serve(WHO, who, any_node)
        await listener.listen(address)
        try:
            return await caller.call("a/1", WHO, payload, 20)
        finally:
            listener.network.close()
            for end in (listener, caller):
                end.close()
                await end.runtime.stop()
            await asyncio.sleep(0)

    return lambda *arguments, **options: uvloop.run(call(*arguments, **options))


def test_a_stored_certificate_counts_only_under_an_authority_of_the_fleet(tmp_path):
    old, new, key = Authority.create(), Authority.create(), Ed25519PrivateKey.generate()
    (tmp_path / "ca").write_bytes(new.certificate_pem + old.certificate_pem)
    (tmp_path / "cert").write_bytes(old.issue(SERVER, key.public_key()))
    (tmp_path / "key").write_bytes(key_to_pem(key))
    network = TlsNetwork(tmp_path / "ca", tmp_path / "cert", tmp_path / "key")
    outdated = network.credential
    assert network.holder_of(outdated) == (SERVER, key.public_key())
    (tmp_path / "ca").write_bytes(new.certificate_pem)
    namesake = Authority(key, new.certificate_pem)
    (tmp_path / "cert").write_bytes(namesake.issue(SERVER, key.public_key()))
    network.reload()
    for credential in (outdated, network.credential, outdated[:-1], b""):
        with pytest.raises(Invalid):
            network.holder_of(credential)


def test_the_server_learns_who_calls_and_a_large_frame_arrives(ask):
    assert ask(Identity("site", "a", "a/2"), bytes(5_000_000)) == ("a/2", 5_000_000)


@pytest.mark.parametrize("dates", [PAST, FUTURE], ids=["past", "not yet begun"])
def test_a_certificates_dates_lock_nobody_out(ask):
    assert ask(Identity("site", "a", "a/4", generation=5)) == ("a/4", 0)


@pytest.mark.parametrize("dates", [PAST, FUTURE], ids=["past", "not yet begun"])
def test_a_revoked_certificate_is_refused_whatever_its_dates(ask):
    with pytest.raises((Unavailable, OutcomeUnknown)):
        ask(Identity("site", "a", "a/4", generation=4))


def test_a_role_limits_what_its_holder_may_ask(ask):
    with pytest.raises(Forbidden):
        ask(Identity("agent", "a", "host-1"))


@pytest.mark.parametrize(
    ("identity", "signer"),
    [
        (Identity("site", "a", "a/2"), Authority.create()),
        (Identity("site", "a", "a/9"), None),
        (Identity("region", "a", "a/2"), None),
    ],
    ids=["another fleet", "not a member", "the wrong role"],
)
def test_a_stranger_is_not_served(ask, identity, signer):
    with pytest.raises((Unavailable, OutcomeUnknown)):
        ask(identity, signer=signer)


@pytest.mark.parametrize(
    "impostor", [{"server": Identity("site", "a", "a/3")}, {"server_signer": Authority.create()}]
)
def test_nothing_is_sent_to_an_impostor(ask, impostor):
    with pytest.raises(Unavailable):
        ask(Identity("site", "a", "a/2"), **impostor)
