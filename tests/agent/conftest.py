import asyncio
import base64
import uuid

import pytest
from msgspec.structs import replace

from skerry.agent.fake import FakeHypervisor
from skerry.agent.libvirt.settings import LibvirtSettings
from skerry.compute.agents.protocol import Blueprint, Setup
from skerry.compute.orders import HostSpec
from skerry.compute.servers.lifecycle import STEPS
from skerry.lab import real_guests
from skerry.lab.guest_image import build_image
from skerry.models.hosts import Guest
from skerry.models.servers import Shape
from skerry.runtime import real_runtime
from tests.agent.machines import ImageServer, domains_at, need_real_guests, qemus
from tests.lab.waiting import eventually

HOSTS = [HostSpec("h", 3, 1024, 10)]


class Host:
    """Gives a driver instructions as an agent would."""

    blueprint = None

    def __init__(self, directory, runner):
        self.directory, self.run = directory, runner.run
        self.restart()

    def restart(self):
        self.driver = FakeHypervisor(HOSTS, self.directory)

    def new(self, shape=(1, 128, 1), **fields):
        first = Guest(str(uuid.uuid4()), "p", 1, "running", Shape(*shape), "i", None, "spawning")
        return replace(first, **fields)

    def after(self, guest, verb, **fields):
        step = STEPS[verb]
        changes = {"task": step.task, "power": step.power or guest.power} | fields
        return replace(guest, generation=guest.generation + 1, **changes)

    def applying(self, guest, user_data=""):
        setup = Setup(base64.b64encode(user_data.encode()).decode(), "ssh-ed25519 AAAA", None)
        return self.driver.apply("h", guest, setup, self.blueprint)

    def apply(self, guest, user_data=""):
        self.run(self.applying(guest, user_data))
        return guest

    def do(self, guest, verb, **fields):
        return self.apply(self.after(guest, verb, **fields))

    def running(self):
        return [guest.server_id for guest in self.driver.guests("h") if guest.power == "running"]


class RealHost(Host):
    def __init__(self, directory, runner, machine, socket, image):
        self.machine = machine
        self.settings = LibvirtSettings(socket=socket, shutdown_s=20, unplugged=True)
        self.blueprint = Blueprint(
            name="Web 1", site="s", network="10.0.0.0/18", gateway="10.0.0.1", image=image
        )
        super().__init__(directory, runner)

    def restart(self):
        from skerry.agent.libvirt.hypervisor import LibvirtHypervisor

        runtime = real_runtime()
        runtime.crash = lambda error: pytest.fail(repr(error))
        self.driver = LibvirtHypervisor(runtime, HOSTS, self.directory, self.settings)
        self.run(self.driver.open())

    @property
    def libvirt(self):
        return domains_at(self.settings.socket).connection

    def running(self):
        import libvirt

        domains = self.libvirt.listAllDomains(libvirt.VIR_CONNECT_LIST_DOMAINS_RUNNING)
        return [domain.UUIDString() for domain in domains]

    def console_with(self, guest, text):
        def read():
            return self.run(self.driver.console("h", guest.server_id)).decode()

        eventually(lambda: text in read())
        return read()

    def assert_empty(self):
        assert self.driver.guests("h") == self.libvirt.listAllDomains() == []
        assert qemus(self.machine.pid) == list(self.directory.glob("guests/h/*")) == []


@pytest.fixture
def image_server():
    with ImageServer() as server:
        yield server
        server.shutdown()


@pytest.fixture(scope="session")
def _libvirt(tmp_path_factory):
    need_real_guests()
    directory = tmp_path_factory.mktemp("libvirt")
    build_image(directory / "image")
    machine = real_guests.start_libvirt(directory)
    yield machine, real_guests.socket_in(directory), (directory / "image").read_bytes()
    machine.kill()
    machine.wait()


@pytest.fixture
def real_host(_libvirt, image_server, tmp_path):
    machine, socket, image = _libvirt
    with asyncio.Runner() as runner:
        host = RealHost(tmp_path, runner, machine, socket, image_server.offer(image))
        yield host
        for guest in host.driver.guests("h"):
            host.do(guest, "delete")
        host.assert_empty()


@pytest.fixture(params=["fake", pytest.param("libvirt", marks=pytest.mark.slow)])
def host(request, tmp_path):
    if request.param == "libvirt":
        yield request.getfixturevalue("real_host")
    else:
        with asyncio.Runner() as runner:
            yield Host(tmp_path, runner)
