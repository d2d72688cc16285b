"""Hosts that each have an agent, a power switch and a BMC of their own, with the fake driver."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from unittest.mock import patch
from uuid import UUID

from simulation.fleet.fleet import Fleet
from simulation.world import Process
from skerry.agent.agent import Agent
from skerry.agent.fake import FakeHypervisor
from skerry.compute.fencing import bmcs, outside
from skerry.compute.orders import HostSpec
from skerry.mapper import replace
from skerry.models.fencing import Bmc
from skerry.net.rpc import Rpc
from skerry.net.topology import Identity, Topology


class RackHost:
    def __init__(self, fleet: Fleet, site: str, number: int, vcpus: int) -> None:
        self.name = f"{site}-rack-{number:02}"
        # As its BMC gives it.
        self.uuid: UUID | None = UUID(int=number)
        spec = HostSpec(self.name, vcpus, 4096 * vcpus, 100 * vcpus, system_uuid=self.uuid)
        self.hypervisor = FakeHypervisor([spec])
        self.is_on, self._fleet = True, fleet
        self.ip, self.bmc_ip, self.password = f"192.0.2.{number}", f"198.51.100.{number}", "secret"
        # "dead" answers nothing, and "stuck" takes the order but stays on.
        self.bmc_fault: str | None = None
        # When its BMC was told to switch it off.
        self.told_off_at: list[float] = []
        self.is_cut = False
        self.agent = fleet.world.add(Identity("agent", site, self.name), self._run_agent)

    def running(self) -> list[str]:
        guests = self.hypervisor.guests(self.name) if self.is_on else []
        return [guest.server_id for guest in guests if guest.is_on]

    def power_off(self) -> None:
        """Its connections stay open."""
        self.is_on = False
        if self.agent.running:
            self.agent.power_off()

    def set_cut(self, is_cut: bool) -> None:
        """From its site's network. Its guests run on, and its BMC still answers."""
        self.is_cut, fleet = is_cut, self._fleet
        nodes = [node.name for node in fleet.nodes(self.agent.identity.site)]
        pairs = {pair for node in nodes for pair in ((node, self.name), (self.name, node))}
        blocked = fleet.world.internet.blocked
        (blocked.update if is_cut else blocked.difference_update)(pairs)

    def set_bmc(self, **changes: object) -> None:
        options = {"ip": self.bmc_ip, "username": "skerry"}
        order = bmcs.BmcOrder(
            self.name, "fence_ipmilan", options, (self.ip, 22), self.password.encode()
        )
        operator, site = self._fleet.operator, self.agent.identity.site
        call = operator.program.rpc.call_group
        operator.run(call(site, bmcs.SET, replace(order, **changes), bmcs.SET_TIMEOUT_S))

    def start(self) -> None:
        self.is_on = True
        self.agent.start()

    async def _run_agent(self, process: Process) -> Agent:
        rpc = Rpc(process.runtime, process.network, Topology(self._fleet.groups.values()))
        return Agent(rpc, self.hypervisor, process.disk)


def add_rack(fleet: Fleet, site: str, count: int, vcpus: int = 16) -> list[RackHost]:
    """To a fleet that has started."""
    rack = [RackHost(fleet, site, number + 1, vcpus) for number in range(count)]
    for host in rack:
        host.start()
    fleet.wait_until_serving()
    return rack


@contextmanager
def modelled_bmcs(rack: list[RackHost]) -> Iterator[None]:
    async def is_on_after(bmc: Bmc, password: str, action: outside.Action) -> bool:
        host = next(host for host in rack if host.bmc_ip == bmc.options["ip"])
        await asyncio.sleep(20 if host.bmc_fault == "dead" else 1)
        if host.bmc_fault == "dead" or password != host.password:
            raise outside.BmcFailure("The BMC cannot be used.")
        if action == "off":
            host.told_off_at.append(host._fleet.world.now)
            if host.bmc_fault == "stuck" and host.is_on:
                raise outside.BmcFailure("The host stays on.")
            host.power_off()
            await asyncio.sleep(2)
        return host.is_on

    async def system_uuid(bmc: Bmc, _password: str) -> UUID | None:
        return next(host.uuid for host in rack if host.bmc_ip == bmc.options["ip"])

    async def is_alive(address: str, _port: int) -> bool:
        if any(host.ip == address and host.is_on and not host.is_cut for host in rack):
            return True
        await asyncio.sleep(outside.KNOCK_TIMEOUT_S)
        return False

    with patch.multiple(
        outside, is_on_after=is_on_after, is_alive=is_alive, system_uuid=system_uuid
    ):
        yield
