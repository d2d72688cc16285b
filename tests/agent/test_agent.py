"""The agent against a scripted site."""

import asyncio

import pytest

from simulation.fleet.layout import member
from skerry.agent.agent import Agent
from skerry.agent.fake import FakeHypervisor, Faults
from skerry.compute.agents.protocol import ATTACH, EXCHANGE, HELLO, News, Welcome
from skerry.compute.orders import HostSpec
from skerry.models.hosts import Guest, Ratios
from skerry.models.servers import Shape
from skerry.net.rpc import Rpc
from skerry.net.topology import Group, Identity, Topology
from skerry.runtime.errors import Conflict

NODE = member("site/node", "site")


def guest(generation, power="running"):
    return Guest("vm", "project", generation, power, Shape(1, 1, 1), "image", None, "spawning")


class Script:
    """`due` is handed over at each attach, and `news` once."""

    def __init__(self, world):
        self.world, self.hypervisor = world, FakeHypervisor([HostSpec("h", 4, 4, 4)])
        self.due, self.news, self.reports, self.is_away = [], [], [], False
        self.topology = Topology([Group("site", "site", 1, "region", (NODE,))])
        world.add(Identity("site", "site", NODE.name), self._site).start()
        world.add(Identity("agent", "site", "site/agent"), self._agent).start()

    def tell(self, instruction):
        self.news.append(("h", instruction))
        self.world.run_for(0.5)

    async def _agent(self, process):
        return Agent(Rpc(process.runtime, process.network, self.topology), self.hypervisor)

    async def _site(self, process):
        rpc = Rpc(process.runtime, process.network, self.topology)
        for method, handler in (
            (HELLO, self._hello),
            (ATTACH, self._attach),
            (EXCHANGE, self._swap),
        ):
            rpc.serve(method, handler, lambda peer: True)
        await rpc.listen(NODE.lan)
        return rpc

    async def _hello(self, peer, hosts):
        self._be_there()
        return Welcome(NODE.name, 1, 0, Ratios())

    async def _attach(self, peer, inventory):
        return self.due

    async def _swap(self, peer, exchange):
        self._be_there()
        self.reports += exchange.reports
        await asyncio.sleep(0.05)
        news, self.news = (self.news, []) if exchange.after is not None else ([], self.news)
        return News(0, news, Ratios())

    def _be_there(self):
        if self.is_away:
            raise Conflict("away")


@pytest.fixture
def script(world):
    return Script(world)


def test_an_older_instruction_is_ignored(script):
    script.tell(guest(5))
    script.tell(guest(4, "absent"))
    assert script.hypervisor.guests("h") == [guest(5)]
    assert [report.generation for report in script.reports] == [5]


def test_a_guest_that_no_instruction_mentions_is_left_alone(script):
    script.tell(guest(1))
    script.is_away = True
    script.world.run_for(60)
    script.is_away = False
    script.world.run_for(60)
    assert script.hypervisor.guests("h") == [guest(1)]


def test_a_failure_from_a_lost_session_is_not_reported_beside_its_successful_retry(script):
    script.hypervisor.faults = Faults(boot_ms=1000, boot_fails_on=("h",))
    script.tell(guest(1))
    script.is_away = True
    script.world.run_for(2)
    script.hypervisor.faults = Faults(boot_ms=1000)
    script.due, script.is_away = [guest(1)], False
    script.world.run_for(5)
    assert [(report.power, report.error) for report in script.reports] == [("running", None)]
