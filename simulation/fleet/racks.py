"""Hosts that each have an agent and a power switch of their own, with the fake driver."""

from simulation.fleet.fleet import Fleet
from simulation.world import Process
from skerry.agent.agent import Agent
from skerry.agent.fake import FakeHypervisor
from skerry.agent.keepsakes import Keepsakes
from skerry.compute.orders import HostSpec
from skerry.net.rpc import Rpc
from skerry.net.topology import Identity, Topology


class RackHost:
    def __init__(self, fleet: Fleet, site: str, number: int, vcpus: int) -> None:
        self.name = f"{site}-rack-{number:02}"
        self.hypervisor = FakeHypervisor([HostSpec(self.name, vcpus, 4096 * vcpus, 100 * vcpus)])
        self.is_on, self._fleet, self._keepsakes = True, fleet, Keepsakes()
        self.agent = fleet.world.add(Identity("agent", site, self.name), self._run_agent)

    def running(self) -> list[str]:
        guests = self.hypervisor.guests(self.name) if self.is_on else []
        return [guest.server_id for guest in guests if guest.is_on]

    def power_off(self) -> None:
        """Its connections stay open."""
        self.is_on = False
        self.agent.power_off()

    def start(self) -> None:
        self.is_on = True
        self.agent.start()

    async def _run_agent(self, process: Process) -> Agent:
        rpc = Rpc(process.runtime, process.network, Topology(self._fleet.groups.values()))
        return Agent(rpc, self.hypervisor, process.disk, keepsakes=self._keepsakes)


def add_rack(fleet: Fleet, site: str, count: int, vcpus: int = 16) -> list[RackHost]:
    """To a fleet that has started."""
    rack = [RackHost(fleet, site, number + 1, vcpus) for number in range(count)]
    for host in rack:
        host.start()
    fleet.wait_until_serving()
    return rack
