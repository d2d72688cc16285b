import asyncio
import shutil
import stat
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from cryptography import x509
from msgspec.structs import replace

from skerry.lab.catalog import IMAGES, add_catalog
from skerry.lab.client import SERVERS, Client, Reply
from skerry.lab.reservations import AddressBlock
from skerry.net.certificates import identity_in, key_to_pem
from skerry.net.topology import Identity
from skerry.node.config import NodeConfig, load_config
from skerry.node.process import boot_memory_path
from skerry.operator.install.enrolment import issue_secret, redeem
from skerry.operator.install.enrolment_service import (
    apply,
    enrolment_service,
    parse_token,
    token_text,
)
from skerry.operator.install.machine import CONFIG_FILE, MachineKeys, install
from skerry.operator.install.register import Register
from skerry.operator.install.spreadsheet import read_inventory
from skerry.runtime.errors import Conflict, Forbidden, Invalid, Unauthenticated, Unavailable
from tests.lab.waiting import eventually
from tests.operations.desk import free_address

EXAMPLE = Path(__file__).parents[2] / "examples" / "inventory.csv"
NODE = "oslo/node-1"


@pytest.fixture
def register(tmp_path) -> Iterator[Register]:
    with Register.create(tmp_path / "fleet", read_inventory(EXAMPLE)) as register:
        yield register


def test_a_token_buys_one_certificate_for_its_own_machine(register):
    keys = MachineKeys()
    application = keys.application(issue_secret(register, NODE))
    certificate = x509.load_pem_x509_certificate(redeem(register, application).certificate)
    identity = identity_in(certificate)
    assert identity == Identity("site", "oslo", NODE, identity.generation)
    assert certificate.public_key() == keys.tls.public_key()
    assert register.group("oslo").members[0].token_keys == (application.token_key,)
    assert application.secret not in (register.path / "register.db").read_bytes()
    with pytest.raises(Unauthenticated):
        redeem(register, application)


def test_a_token_that_has_expired_or_been_replaced_is_refused(register):
    replaced, _ = issue_secret(register, NODE), issue_secret(register, NODE)
    for secret in (replaced, issue_secret(register, "oslo/node-2", minutes=-1), b""):
        with pytest.raises(Unauthenticated):
            redeem(register, MachineKeys().application(secret))


def test_a_faulty_application_does_not_use_the_token_up(register):
    application = MachineKeys().application(issue_secret(register, NODE))
    with pytest.raises(Invalid):
        redeem(register, replace(application, token_key=b"short"))
    assert redeem(register, application).founders


def test_a_node_that_enrols_again_does_not_found_its_group_again(register):
    first, second = (
        redeem(register, MachineKeys().application(issue_secret(register, NODE))) for _ in range(2)
    )
    assert first.founders == ["oslo/node-1", "oslo/node-2", "oslo/node-3"]
    assert second.founders == []


def test_a_host_does_not_start_with_the_fake_driver_unless_that_is_chosen(register, tmp_path):
    keys, directory = MachineKeys(), tmp_path / "host"
    grant = redeem(register, keys.application(issue_secret(register, "oslo-host-01")))
    assert asyncio.run(install(grant, keys, directory, directory / "data")).driver == "libvirt"
    command = [sys.executable, "-m", "skerry", "agent", "run", directory / CONFIG_FILE]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert done.returncode and "no `libvirt` table" in done.stderr


def test_the_secret_is_sent_only_to_an_operator_of_the_tokens_own_fleet(register, tmp_path):
    address, keys = free_address(), MachineKeys()
    token = parse_token(token_text(register, address, issue_secret(register, NODE)))

    async def apply_to(server: Register) -> object:
        async with enrolment_service(server, address, lambda _: None):
            return await asyncio.to_thread(apply, token, keys.application(token.secret))

    stranger = Register.create(tmp_path / "other", read_inventory(EXAMPLE))
    with stranger, pytest.raises(Unavailable, match="certificate"):
        asyncio.run(apply_to(stranger))
    with Register(shutil.copytree(register.path, tmp_path / "node")) as node:
        identity = Identity("site", "bergen", "bergen/node-1")
        node.tls.certificate.write_bytes(register.authority.issue(identity, keys.tls.public_key()))
        node.tls.key.write_bytes(key_to_pem(keys.tls))
        with pytest.raises(Forbidden, match="was not sent"):
            asyncio.run(apply_to(node))
    assert asyncio.run(apply_to(register)).grant.machine.name == NODE


def test_a_token_cut_short_is_named_as_such(register):
    text = token_text(register, "ops.example.net:7443", b"secret")
    assert parse_token(f"{NODE} {text[:80]}\r\n{text[80:]}\n").secret == b"secret"
    for broken in ("", "hello", text[:-20]):
        with pytest.raises(Invalid, match="not a whole enrolment token"):
            parse_token(broken)


@pytest.mark.slow
def test_a_fleet_is_installed_and_grown_with_the_commands_in_the_manual(tmp_path):
    block, address = AddressBlock.at_random(), free_address()
    program = [sys.executable, "-m", "skerry"]

    def skerry(*arguments: str, typed: str = "") -> str:
        done = subprocess.run(
            [*program, *arguments], cwd=tmp_path, input=typed, capture_output=True, text=True
        )
        if done.returncode:
            raise Unavailable(done.stdout + done.stderr)
        return done.stdout

    def rows(site: str, first_ip: int) -> str:
        nodes = [f"{site},north,node,node-{n},{block.ip(first_ip + n)},,,\n" for n in (1, 2, 3)]
        return "".join(nodes) + f"{site},north,host,{site}-host-01,,8,32768,500\n"

    def start(*arguments: str) -> None:
        process = stack.enter_context(subprocess.Popen([*program, *arguments], cwd=tmp_path))
        stack.callback(process.terminate)

    def enrol_everyone() -> None:
        for line in skerry("fleet", "token", "--all", "--address", address).splitlines():
            name = line.split()[0]
            command = "enrol", name, "--driver", "fake"
            eventually(lambda line=line, command=command: skerry(*command, typed=line))
            if "/" in name:
                config = load_config(tmp_path / name / "skerry.toml", NodeConfig)
                stack.callback(boot_memory_path(config).unlink)
            start("node" if "/" in name else "agent", "run", f"{name}/skerry.toml")
        eventually(lambda: skerry("fleet", "status"))

    def boot(entry_ip: int, site: str) -> None:
        url = f"https://{block.ip(entry_ip)}:8774"
        client = eventually(lambda: admin.at(url).log_in("admin", password, "admin"))

        def launch() -> Reply | None:
            """Refused until the entry has heard of the site, and its host has registered."""
            reply = client.launch("vm", "c1", IMAGES["cirros"], site).expect(202, 400, 409)
            return reply if reply.status == 202 else None

        reply = eventually(launch)
        path = f"{SERVERS}/{reply.json['server']['id']}"
        eventually(lambda: client.get(path).expect(200).json["server"]["status"] == "ACTIVE")

    inventory = tmp_path / "inventory.csv"
    region = "".join(f"oslo,north,region node,r{n},{block.ip(n)}:7401,,,\n" for n in (1, 2, 3))
    inventory.write_text(EXAMPLE.read_text().splitlines(True)[0] + rows("oslo", 0) + region)
    skerry("fleet", "create", "inventory.csv")
    password = (tmp_path / "fleet" / "admin-password").read_text().strip()
    admin = Client(f"https://{block.ip(1)}:8774", str(tmp_path / "fleet" / "api-authority.crt"))
    with ExitStack() as stack:
        start("fleet", "serve", "--address", address)
        enrol_everyone()
        eventually((tmp_path / "fleet" / "admin-created").exists)
        add_catalog(eventually(lambda: admin.log_in("admin", password, "admin")), "a password")
        boot(2, "oslo")

        inventory.write_text(inventory.read_text() + rows("bergen", 10))
        skerry("fleet", "import", "inventory.csv")
        enrol_everyone()
        boot(1, "bergen")
        boot(12, "oslo")
    assert {stat.S_IMODE(key.stat().st_mode) for key in tmp_path.rglob("*.key")} == {0o600}
    unit = (tmp_path / "oslo/node-1/skerry-oslo-node-1.service").read_text()
    assert f'-m skerry node run "{tmp_path}/oslo/node-1/skerry.toml"' in unit


@pytest.mark.parametrize("version", ["", "0.5.0"])
def test_a_machine_with_an_older_version_is_refused_and_keeps_its_token(register, version):
    application = MachineKeys().application(issue_secret(register, NODE))
    with pytest.raises(Conflict, match="older version"):
        redeem(register, replace(application, version=version))
    assert redeem(register, application).founders
