"""What an installed fleet must cope with: the passing of years, new certificates, and IPv6."""

import codecs
import json
import shutil
import signal
import ssl
import time
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import rsa

from skerry.lab.status import workers_of
from skerry.net.certificates import key_to_pem
from skerry.node.config import parse_address
from skerry.node.private_files import write_private
from skerry.operator.install.register import Register
from skerry.operator.repair.backup_files import decrypt, encrypt
from skerry.runtime.errors import Unavailable
from tests.lab.crowding import needs_two_cores, start_workers
from tests.lab.waiting import eventually
from tests.node.installed import MACHINES, NODES, Installed

pytestmark = pytest.mark.slow

# Certificates as release 0.3.0 issued them, except that the authorities too get only a year.
WITH_END_DATES = """
import datetime, skerry.net.certificates as certificates
now = datetime.datetime.now(datetime.UTC)
certificates.LONG_AGO = now - datetime.timedelta(days=2)
certificates.NO_END = now + datetime.timedelta(days=365)
"""
# The name has an IPv6 address first. "Every interface" is narrowed to loopback.
WITH_A_DUAL_STACK_NAME = """
import socket
def resolve(host, port, family=0, type=0, proto=0, flags=0, real=socket.getaddrinfo):
    hosts = ["::1", "127.0.0.1"] if host is None or "both.test" in host else [host]
    hosts = ["127.0.0.1"] if host == "0.0.0.0" else hosts
    return [found for each in hosts for found in real(each, port, family, type)]
socket.getaddrinfo = resolve
"""


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def fleet(tmp_path, stack):
    return Installed(tmp_path, stack)


def wake_on_day(fleet, day):
    """Every machine is off until then. The operator's and the client's clocks move too."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    assert library, "This test needs the package libfaketime."
    fleet.power_off()
    fleet.environment |= {
        "LD_PRELOAD": str(library),
        "FAKETIME": f"{day:+}d",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    # That library breaks the system call behind time.sleep, which only the test's client uses.
    fleet.prelude = "import select, time; time.sleep = lambda s: select.select([], [], [], s)"
    assert round((float(fleet.python("print(time.time())")) - time.time()) / 86_400) == day
    fleet.power_on()


def test_a_fleet_that_nobody_tends_works_on_day_366_and_after_thirty_years(fleet):
    fleet.install()
    for day in (366, 30 * 366):
        wake_on_day(fleet, day)
        fleet.boot(fleet.apis[0])
        rows = json.loads(fleet.skerry("rotate", "status", "--json"))
        assert {row["name"]: row["days_left"] for row in rows} == dict.fromkeys(MACHINES)


def test_upgrading_is_all_that_a_fleet_with_dated_certificates_needs(fleet):
    fleet.prelude = WITH_END_DATES
    fleet.install()
    fleet.prelude = "pass"
    shutil.copy(fleet.path / "fleet/api-authority.crt", fleet.path / "tenants.crt")
    fleet.skerry("restart")
    fleet.boot(fleet.apis[0], authority="tenants.crt")

    wake_on_day(fleet, 4000)
    for api in fleet.apis:
        fleet.boot(api)
    fleet.skerry("rotate", "status")


def test_a_fleet_whose_dates_have_passed_forms_again_and_can_still_enrol(fleet):
    fleet.prelude = WITH_END_DATES
    fleet.install()
    wake_on_day(fleet, 400)
    with pytest.raises(Unavailable, match="has an end date"):
        fleet.skerry("rotate", "status")
    fleet.skerry("restart", "oslo")
    fleet.boot(fleet.apis[0])

    fleet.start("serve", "fleet", "serve")
    token = fleet.skerry("fleet", "token", "oslo-host-01")
    eventually(lambda: fleet.skerry("rejoin", "oslo-host-01/skerry.toml", typed=token))


def test_the_upgrade_does_not_revive_a_discarded_machine_whose_certificate_had_expired(fleet):
    fleet.prelude = WITH_END_DATES
    fleet.install()
    wake_on_day(fleet, 400)
    discarded = fleet.processes.pop("oslo-host-01")
    discarded.kill()
    discarded.wait()
    assert "it must rejoin" in said_by(fleet, "restart")

    fleet.start("oslo-host-01", "agent", "run", "oslo-host-01/skerry.toml")
    refusal = "refusing 'oslo-host-01'"
    eventually(lambda: any(refusal in fleet.log(node).read_text() for node in NODES))
    rows = json.loads(said_by(fleet, "rotate", "status", "--json"))
    assert [row["name"] for row in rows if row["problem"]] == ["oslo-host-01"]


def test_a_new_api_authority_ends_the_old_keys_and_keeps_the_backups(fleet):
    fleet.install()
    published = fleet.path / "fleet/api-authority.crt"
    old = shutil.copy(published, fleet.path / "old.crt")
    sealed = encrypt(Register(fleet.path / "fleet"), b"a snapshot")
    assert "without --switch first" in said_by(fleet, "rotate", "api-authority", "--switch")

    def accepts(authorities, api):
        try:
            ssl.get_server_certificate(parse_address(api[8:]), ca_certs=str(authorities))
        except ssl.SSLCertVerificationError:
            return False
        return True

    fleet.skerry("rotate", "api-authority")
    both = shutil.copy(published, fleet.path / "both.crt")
    assert all(accepts(old, api) and accepts(both, api) for api in fleet.apis)

    # This node stays on its old key, as a thief's copy would.
    fleet.processes[NODES[2]].send_signal(signal.SIGSTOP)
    assert NODES[2] in said_by(fleet, "rotate", "api-authority", "--switch")
    fleet.processes[NODES[2]].send_signal(signal.SIGCONT)
    assert published.read_bytes() == both.read_bytes()
    assert [accepts(old, api) for api in fleet.apis] == [False, False, True]
    assert all(accepts(both, api) for api in fleet.apis)
    stolen = x509.load_pem_x509_certificate((fleet.path / NODES[2] / "api.crt").read_bytes())

    fleet.skerry("rotate", "api-authority", "--switch")
    assert all(accepts(published, api) for api in fleet.apis)
    (trusted,) = x509.load_pem_x509_certificates(published.read_bytes())
    assert stolen.issuer != trusted.subject
    assert decrypt(Register(fleet.path / "fleet"), sealed) == b"a snapshot"


def test_sighup_loads_the_new_api_certificate_unless_it_is_unusable(fleet):
    fleet.install()
    folder, address = fleet.path / NODES[0], parse_address(fleet.apis[0].removeprefix("https://"))

    def served_after_sighup(said):
        before = fleet.log(NODES[0]).read_text().count(said)
        fleet.processes[NODES[0]].send_signal(signal.SIGHUP)
        eventually(lambda: fleet.log(NODES[0]).read_text().count(said) > before)
        return ssl.get_server_certificate(address).encode()

    # The fleet's own key is an elliptic-curve one, which OpenSSL would prefer if it kept both.
    first, first_key = bought_certificate(days=90)
    write_private(folder / "api.crt", first)
    write_private(folder / "api.key", first_key)
    assert served_after_sighup("read the certificates again") == first

    second, second_key = bought_certificate(days=5)
    write_private(folder / "api.crt", second)
    assert served_after_sighup("keeps the old") == first

    write_private(folder / "bought.key", second_key)
    config = folder / "skerry.toml"
    config.write_text(config.read_text().replace('"api.key"', '"bought.key"'))
    assert served_after_sighup("read the certificates again") == second

    fleet.skerry("rotate", "certificates")
    assert ssl.get_server_certificate(address).encode() == second
    for command in (("rotate", "status"), ("doctor",)):
        eventually(lambda command=command: "certificate expires" in said_by(fleet, *command))


@needs_two_cores
def test_workers_serve_https_with_the_certificate_that_their_node_has_loaded(fleet):
    """Also from files that would read differently if they were joined."""
    fleet.install()
    node, address = fleet.processes[NODES[0]], parse_address(fleet.apis[0].removeprefix("https://"))
    folder = fleet.path / NODES[0]
    trusting = ssl.create_default_context(cafile=fleet.path / "fleet" / "api-authority.crt")
    workers = start_workers(node.pid, fleet.apis[0], trusting)
    fleet.boot(fleet.apis[0])

    bought, key = bought_certificate(days=90)
    write_private(folder / "api.crt", bought)
    write_private(folder / "api.key", key)
    assert ssl.get_server_certificate(address).encode() != bought
    node.send_signal(signal.SIGHUP)
    eventually(lambda: "read the certificates again" in fleet.log(NODES[0]).read_text())
    assert {ssl.get_server_certificate(address).encode() for _ in range(10)} == {bought}

    renewed, renewed_key = bought_certificate(days=90)
    write_private(folder / "api.crt", renewed + key)
    write_private(folder / "api.key", codecs.BOM_UTF8 + renewed_key)
    node.send_signal(signal.SIGHUP)
    eventually(lambda: fleet.log(NODES[0]).read_text().count("read the certificates again") == 2)
    assert {ssl.get_server_certificate(address).encode() for _ in range(10)} == {renewed}
    # A spare one is dismissed after 5 s of light load, but none may have died or been replaced.
    assert set() < set(workers_of(node.pid)) <= set(workers)
    assert "an API worker has ended" not in fleet.log(NODES[0]).read_text()


def said_by(fleet, *words):
    try:
        return fleet.skerry(*words)
    except Unavailable as failure:
        return failure.message


def bought_certificate(days):
    """An RSA certificate that is not the fleet's, and its key."""
    key, now = rsa.generate_private_key(65537, 2048), datetime.now(UTC)
    name = x509.Name.from_rfc4514_string("CN=api.example.net")
    draft = x509.CertificateBuilder(name, name, key.public_key())
    draft = draft.serial_number(1).not_valid_before(now).not_valid_after(now + timedelta(days))
    certificate = draft.sign(key, hashes.SHA256())
    return certificate.public_bytes(serialization.Encoding.PEM), key_to_pem(key)


@pytest.mark.parametrize("host", ["[::1]", "n{}.both.test"])
def test_a_fleet_forms_on_ipv6_addresses_and_on_dual_stack_names(tmp_path, stack, host):
    fleet = Installed(tmp_path, stack, host)
    fleet.prelude = WITH_A_DUAL_STACK_NAME
    fleet.install()
    assert fleet.boot(fleet.apis[1]) == f"{fleet.apis[1]}/compute/v2.1"
