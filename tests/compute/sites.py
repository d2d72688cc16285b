"""An operator's view of one simulated site, and the check that its books balance."""

from collections.abc import Coroutine
from typing import Any, TypeVar

from simulation.fleet import Fleet
from simulation.fleet.client import COMPUTE, Client
from skerry.agent.archive import PREFIX
from skerry.agent.fake import Faults
from skerry.compute.orders import Finding, HostChange, HostSpec, SettingsChange
from skerry.compute.site.host_admin import HostAdmin
from skerry.mapper import Reader, replace
from skerry.models.hosts import Guest, Host
from skerry.models.servers import Shape

T = TypeVar("T")

HOST_1, HOST_2, HOST_3, HOST_4 = (f"site-001-host-0{n}" for n in (1, 2, 3, 4))


class Site:
    def __init__(self, fleet: Fleet, name: str = "site-001") -> None:
        self.fleet, self.name = fleet, name
        self.world, self.tenant, self.admin = fleet.world, fleet.tenant, fleet.admin
        self.hypervisor, self.agent = fleet.hypervisors[name], fleet.agent(name)
        self.hosts = HostAdmin(fleet.operator.program)
        self._switched_off: list[HostSpec] = []

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        return self.fleet.operator.run(work)

    @property
    def store(self) -> Reader:
        return self.fleet.leader(self.name).program.homes.local

    def host(self, name: str) -> Host:
        return self.run(self.hosts.find(None, name)).host

    def change(self, host: str, **change: bool) -> None:
        """Its hosts share an agent, so a fence lets one be evacuated while that answers."""
        change.setdefault("gives_up_disks", change.get("fenced", False))
        self.run(self.hosts.change(None, self.host(host), HostChange(**change)))

    def configure(self, **settings: Any) -> None:
        self.run(self.hosts.configure(None, self.name, SettingsChange(**settings)))

    def misbehave(self, **faults: Any) -> None:
        self.hypervisor.faults = Faults(**faults)

    def mend(self) -> list[str]:
        """Also tells the site so. Returns the hosts that it had found failing."""
        self.misbehave()
        failing = [host.name for host in self.store.query(Host) if host.is_failing]
        for name in failing:
            self.change(name, disabled=False)
        return failing

    def switch_off(self, host: str) -> None:
        """It keeps its guests, and reads as up for 15 s more."""
        self._set_hosts(off=[*self._switched_off, *self._specs(host)])

    def switch_on(self, host: str, is_wiped: bool = False) -> None:
        for guest in self.hypervisor.guests(host) if is_wiped else ():
            self.hypervisor._place(host, replace(guest, power="absent"))
        self._set_hosts(off=[spec for spec in self._switched_off if spec.name != host])

    def lose_archive(self) -> None:
        """With its agent's restart. Go back at once, or the site sends it another."""
        is_running, files = self.agent.running, self.agent.drive.files
        self.agent.kill()
        for name in [name for name in files if name.startswith(PREFIX)]:
            del files[name]
        if is_running:
            self.agent.start()

    def take_host(self, host: str, former: "Site") -> None:
        """An empty one, which the former site removes."""
        (spec,) = former._specs(host)
        former.switch_off(host)
        former.run(former.hosts.remove(None, former.host(host)))
        hypervisor = self.hypervisor
        hypervisor._physical[host], hypervisor._guests[host] = spec.shape, {}
        hypervisor._used[host], hypervisor.hosts = Shape(), [*hypervisor.hosts, spec]
        self._set_hosts(off=self._switched_off)
        self.world.run_for(5)

    def _specs(self, host: str) -> list[HostSpec]:
        return [spec for spec in self.hypervisor.hosts if spec.name == host]

    def _set_hosts(self, off: list[HostSpec]) -> None:
        every = sorted([*self.hypervisor.hosts, *self._switched_off], key=lambda spec: spec.name)
        self.agent.kill()
        self.hypervisor.hosts = [spec for spec in every if spec not in off]
        self._switched_off = off
        self.agent.start()

    def powers_of(self, server_id: str) -> dict[str, str]:
        """On the hosts that are on."""
        return {host: guest.power for host, guest in self.guests_of(server_id).items()}

    def host_of(self, server_id: str) -> str:
        return self.admin.show(server_id).server["OS-EXT-SRV-ATTR:host"]

    def guests_of(self, server_id: str) -> dict[str, Guest]:
        found = {h.name: self.hypervisor.guest(h.name, server_id) for h in self.hypervisor.hosts}
        return {host: guest for host, guest in found.items() if guest}

    def findings(self) -> list[Finding]:
        return self.run(self.hosts.cross_check(None, self.name))

    def assert_books_balance(self) -> None:
        """At rest: the records agree with each other, and with what the hypervisor holds."""
        assert self.findings() == []
        for host in self.run(self.hosts.at_site(None, self.name)):
            assert host.used == self.hypervisor.used(host.name), host.name
        assert self.hypervisor.overcommit_attempts == []

    def cores_that_fit(self, tenant: Client | None = None, **fields: Any) -> int:
        """Launches one-core servers until the site or the quota refuses."""
        count, tenant = 0, tenant or self.tenant
        while tenant.launch(1, self.name, **fields).expect(202, 403, 409).status == 202:
            count += 1
        return count


def cores_used(client: Client) -> int:
    return client.get(f"{COMPUTE}/limits").expect(200).json["limits"]["absolute"]["totalCoresUsed"]


def listed(client: Client) -> list[dict[str, Any]]:
    client.fleet.world.run_for(5)
    return client.list().expect(200).json["servers"]


def new_flavor(fleet: Fleet, name: str, vcpus: int = 1, ram: int = 512, disk: int = 1) -> str:
    flavor = {"id": name, "name": name, "vcpus": vcpus, "ram": ram, "disk": disk}
    fleet.admin.post(f"{COMPUTE}/flavors", {"flavor": flavor}).expect(200)
    return name
