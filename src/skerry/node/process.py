"""What makes a node or an agent an operating-system process: files, signals, memory, readiness."""

import asyncio
import contextlib
import gc
import hashlib
import logging
import os
import resource
import signal
import socket
import ssl
import tempfile
from collections.abc import AsyncIterator, Callable
from contextlib import suppress
from functools import partial
from importlib.util import find_spec
from pathlib import Path
from typing import cast

import uvloop
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from skerry.agent import witness
from skerry.agent.agent import Agent
from skerry.agent.driver import Driver
from skerry.agent.fake import FakeHypervisor
from skerry.agent.fake_filters import FakeFilters
from skerry.agent.identity import DirectoryIdentity
from skerry.api.server import HttpServer
from skerry.images.shelf import Shelf
from skerry.monitoring.audit.scribe import PATIENCE_S
from skerry.net.addresses import facing, is_own
from skerry.net.certificates import key_from_pem
from skerry.net.rpc import Rpc
from skerry.net.tls import TlsNetwork
from skerry.net.topology import Topology, group_of
from skerry.node.care import keyring
from skerry.node.care.agents import AgentMailbox, take_orders
from skerry.node.care.briefing import Briefings
from skerry.node.care.caretaker import Caretaker, NodeCaretaker
from skerry.node.care.fleet_map import load_topology
from skerry.node.care.https import HttpsKeys
from skerry.node.care.restoring import restore_if_released, why_held
from skerry.node.care.revoked import remember_revocation
from skerry.node.config import (
    AgentConfig,
    Api,
    NodeConfig,
    ProcessConfig,
    Tls,
    load_config,
)
from skerry.node.logs import log_as
from skerry.node.private_files import (
    lock_directory,
    make_private_directory,
    refuse_root_in,
    require_private,
)
from skerry.node.tuning import keep_on_huge_pages, tune_memory
from skerry.node.wiring import SiteNode, start_node
from skerry.node.workers.pool import Pool
from skerry.node.workers.processes import ProcessSpawner, WorkerProcess
from skerry.runtime import Runtime, real_runtime
from skerry.runtime.charges import start_sampling
from skerry.runtime.disk import DirectoryDisk, FileBootMemory
from skerry.runtime.errors import Invalid

READY = "READY=1"
ATTACHED = "STATUS=attached to its site"
CLEAN_STOP_TIMEOUT_S = 2.0

log = logging.getLogger(__name__)


def run_node(config_path: Path) -> None:
    config, network = _open_node(config_path)
    _run(config, network, partial(_node, config_path, config, network))


def run_agent(config_path: Path) -> None:
    config, network = _open_agent(config_path)
    _run(config, network, partial(_agent, config_path, config, network))


def check_node(config_path: Path) -> None:
    """Read every file that a start needs, except the data, which a running node may hold."""
    config, network = _open_node(config_path)
    _admitting_topology(config, network)
    _signing_key(config)
    HttpsKeys.of(config.api)


def check_agent(config_path: Path) -> None:
    _admitting_topology(*_open_agent(config_path))


def _open_node(config_path: Path) -> tuple[NodeConfig, TlsNetwork]:
    config = load_config(config_path, NodeConfig)
    network = open_network(config.tls, config.source_host)
    if network.identity.role not in ("site", "region"):
        raise Invalid(f"{config.tls.certificate} is not a node's certificate.")
    return config, network


def _open_agent(config_path: Path) -> tuple[AgentConfig, TlsNetwork]:
    config = load_config(config_path, AgentConfig)
    if config.driver == "libvirt" and config.libvirt is None:
        raise Invalid(
            f"{config_path} has no `libvirt` table. Add one, as docs/reference/guests.md says. "
            'For a trial in which no guest really runs, set `driver = "fake"`.'
        )
    if config.libvirt and not (find_spec("libvirt") and find_spec("pycdlib")):
        raise Invalid(
            "The libvirt driver needs Skerry's `libvirt` extra. See docs/reference/guests.md."
        )
    if config.driver == "fake" and any(config.data_dir.glob("guests/*/*")):
        raise Invalid(f"{config.data_dir} holds real guests, which the fake driver would abandon.")
    network = open_network(config.tls)
    if network.identity.role != "agent":
        raise Invalid(f"{config.tls.certificate} is not an agent's certificate.")
    return config, network


def _admitting_topology(config: ProcessConfig, network: TlsNetwork) -> Topology:
    topology = load_topology(config)
    if not topology.admits(network.identity):
        raise Invalid(
            f"{config.fleet_map} does not list {network.identity.name}, or its certificate is "
            "revoked. Enrol it again, or see `skerry rejoin`."
        )
    return topology


def _signing_key(config: NodeConfig) -> Ed25519PrivateKey:
    pem = require_private(config.token_key).read_bytes()
    try:
        return key_from_pem(pem)
    except Invalid as error:
        raise Invalid(f"Cannot use {config.token_key}: {error.message}") from None


def open_network(files: Tls, source_host: str | None = None) -> TlsNetwork:
    keyring.settle(files.certificate, files.key)
    for path in (files.authorities, files.certificate):
        path.stat()  # OpenSSL's error for a missing file does not name it.
    try:
        key = require_private(files.key)
        return TlsNetwork(files.authorities, files.certificate, key, source_host)
    except ssl.SSLError as error:
        raise Invalid(
            f"Cannot use {files.certificate} with {files.key} and {files.authorities}: {error}."
        ) from None


def boot_memory_path(config: NodeConfig) -> Path:
    """By default a file in memory, named for the data directory whose writes it counts."""
    if config.boot_memory is not None:
        return config.boot_memory
    name = "skerry-" + hashlib.sha256(bytes(config.data_dir.resolve())).hexdigest()[:24]
    shared_memory = "/dev/shm" if os.access("/dev/shm", os.W_OK) else tempfile.gettempdir()
    return Path(shared_memory, name)


def open_boot_memory(config: NodeConfig) -> FileBootMemory:
    path = boot_memory_path(config)
    # Its directory may be writable by all, and a planted file could vouch for an old disk.
    with open(os.open(path, os.O_RDONLY | os.O_CREAT | os.O_NOFOLLOW, 0o600)) as file:
        if os.fstat(file.fileno()).st_uid != os.geteuid():
            raise Invalid(f"{path} belongs to another user. Remove it, or set `boot_memory`.")
    return FileBootMemory(path)


def allow_many_files() -> None:
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


@contextlib.asynccontextmanager
async def _node(
    path: Path, config: NodeConfig, network: TlsNetwork, runtime: Runtime, topology: Topology
) -> AsyncIterator[Caretaker]:
    signing_key = _signing_key(config)
    https = HttpsKeys.of(config.api)
    disk, boot_memory = DirectoryDisk(config.data_dir), open_boot_memory(config)
    group = group_of(network.identity.name)
    await restore_if_released(runtime, config.data_dir, boot_memory, group)
    briefings = Briefings(config.data_dir)
    node = await start_node(
        *(runtime, network, disk, boot_memory, topology, signing_key, config.listen),
        withdrawn=why_held(config.data_dir),
        before_leading=briefings.store,
        on_revoked=partial(remember_revocation, config, topology, network),
        shelf=Shelf.at(config.data_dir / "images") if network.identity.role == "site" else None,
        awaits_all=config.await_every_replica,
        audit_directory=config.data_dir / "audit",
    )
    caretaker = NodeCaretaker(node, network, config, path, https, briefings)
    if isinstance(node, SiteNode):
        AgentMailbox(node.homes)
        if config.api is not None:
            _serve_api(node, config.api, config.log_level, caretaker)
    start_sampling(runtime.charges)
    yield caretaker
    await caretaker.prepare_to_leave()
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(node.monitoring.trail.settle(), PATIENCE_S)
    # Its machine may be about to reboot.
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(node.homes.replica.stop_cleanly(), CLEAN_STOP_TIMEOUT_S)


def _serve_api(node: SiteNode, api: Api, log_level: str, caretaker: NodeCaretaker) -> None:
    context = caretaker.https.context if caretaker.https else None
    caretaker.api = server = HttpServer(node.api.handle, api.url, context, node.api.project_of)
    caretaker.workers = pool = Pool(node, ProcessSpawner(api.url, log_level), server)

    def give_away(client: socket.socket) -> bool:
        seat, https = pool.choose(), caretaker.https
        return bool(seat and cast(WorkerProcess, seat.child).hand_over(client, https))

    server.handle, server.give_away = pool.handle, give_away
    server.employ(node.api.porter)
    server.listen(api.listen)


@contextlib.asynccontextmanager
async def _agent(
    path: Path, config: AgentConfig, network: TlsNetwork, runtime: Runtime, topology: Topology
) -> AsyncIterator[Caretaker]:
    rpc = Rpc(runtime, network, topology)
    disk = DirectoryDisk(config.data_dir / witness.DIRECTORY)
    identity = DirectoryIdentity(runtime, disk)
    await identity.check()
    # 0.8.0 kept servers' records there, with user data that nothing else would erase.
    for left in config.data_dir.glob(".keepsakes*"):
        with suppress(OSError):
            left.unlink()
    runs_a_node = partial(_runs_a_node, config, rpc)
    agent = Agent(rpc, await _open_driver(config, rpc), disk, identity, runs_a_node)
    caretaker = Caretaker(rpc, network, config, path)
    runtime.spawn(take_orders(rpc, caretaker), "take orders")

    async def tell_when_attached() -> None:
        await agent.attached.wait()
        notify(ATTACHED)

    runtime.spawn(tell_when_attached(), "tell when attached")
    yield caretaker


async def _open_driver(config: AgentConfig, rpc: Rpc) -> Driver:
    ip = await _own_ip(config, rpc)
    hosts = [replace(host, ip=host.ip or ip) for host in config.hosts]
    if config.libvirt is None:
        fake = FakeHypervisor(hosts, config.data_dir, config.faults)
        fake.on_applied = FakeFilters(rpc).note
        return fake
    from skerry.agent.libvirt.hypervisor import LibvirtHypervisor

    hypervisor = LibvirtHypervisor(rpc.runtime, hosts, config.data_dir, config.libvirt)
    await hypervisor.open()
    await hypervisor.join(rpc)
    return hypervisor


async def _own_ip(config: AgentConfig, rpc: Rpc) -> str | None:
    """With no route to the site yet, the site keeps the address that it last heard."""
    if config.libvirt and config.libvirt.address:
        return config.libvirt.address
    nodes = [member.lan for member in rpc.topology.group(rpc.site).members]
    try:
        return await rpc.runtime.offload(facing, nodes)
    except OSError:
        return None


async def _runs_a_node(config: AgentConfig, rpc: Rpc) -> bool | None:
    if config.runs_a_node:
        return True
    nodes = [member.lan for member in rpc.topology.group(rpc.site).members]
    try:
        return await rpc.runtime.offload(lambda: any(map(is_own, nodes)))
    except OSError:
        return None


def _run(
    config: ProcessConfig,
    network: TlsNetwork,
    services: Callable[[Runtime, Topology], contextlib.AbstractAsyncContextManager[Caretaker]],
) -> None:
    topology = _admitting_topology(config, network)
    data_dir = refuse_root_in(make_private_directory(config.data_dir))
    lock_directory(data_dir, f"Another process is running on {data_dir}. Stop it first.")
    os.umask(0o077)
    allow_many_files()
    log_as(network.identity.name, config.log_level)
    tune_memory()

    async def serve() -> None:
        loop, runtime = asyncio.get_running_loop(), real_runtime()
        stopping, reloading = asyncio.Event(), asyncio.Event()
        loop.add_signal_handler(signal.SIGTERM, stopping.set)
        loop.add_signal_handler(signal.SIGINT, stopping.set)
        loop.add_signal_handler(signal.SIGHUP, reloading.set)
        async with services(runtime, topology) as caretaker:
            runtime.keep("read certificates on SIGHUP", _reload_when_told, reloading, caretaker)
            runtime.keep("use huge pages", keep_on_huge_pages, runtime)
            gc.freeze()
            log.info("started")
            notify(READY)
            await stopping.wait()
        log.info("stopped")
        # All that was acknowledged is on disk, so a stop takes the path that a crash does.
        logging.shutdown()
        os._exit(0)

    uvloop.run(serve())


async def _reload_when_told(told: asyncio.Event, caretaker: Caretaker) -> None:
    while await told.wait():
        told.clear()
        await caretaker.read_certificates_again()


def notify(state: str) -> None:
    """Tell systemd, or the lab's supervisor, how far the process has come."""
    if address := os.environ.get("NOTIFY_SOCKET"):
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sock:
            target = "\0" + address[1:] if address.startswith("@") else address
            sock.sendto(f"{state}\nMAINPID={os.getpid()}".encode(), target)
