"""Every node and agent of a fleet, wired as in production, inside one simulated world."""

from typing import Any

from simulation.fleet.client import COMPUTE, IMAGE_ID, Client, flavor_id
from simulation.fleet.layout import Layout, signing_key
from simulation.fleet.workers import Crew
from simulation.world import Process, World
from skerry.agent.agent import Agent
from skerry.agent.fake import FakeHypervisor, Faults
from skerry.hubs.protocol import first_voters
from skerry.identity.bootstrap import bootstrap
from skerry.lab.geography import round_trip_ms
from skerry.mapper import Homes
from skerry.net.rpc import Rpc
from skerry.net.topology import Group, Identity, Member, Topology, group_of
from skerry.node.wiring import start_node
from skerry.store import client_store, init_replica

# In the form that `skerry fleet init` gives an admin's, which any site may check.
PASSWORD = "5e1d0c7ba93f48626f0ad4c19b7e3852"
PASSWORD_COST = 1
FLAVOR_CORES = (1, 2, 4, 8, 16)
RAM_MB_PER_CORE = 1024
DISK_GB_PER_CORE = 10


class Fleet:
    """A running fleet with an `admin`, a `tenant`, the flavors c1 to c16 and one image.

    Names are the lab's: "site-001", "site-001/node-1", "site-001/agent", "region-01/node-1".
    `fleet[name]` is that process; its `program` is the node, the agent, or the operator's Homes.
    """

    def __init__(self, world: World, layout: Layout | None = None) -> None:
        self.world = world
        self.layout = layout = layout or Layout()
        self.groups = {group.name: group for group in layout.groups()}
        self.sites = [name for name, group in self.groups.items() if group.kind == "site"]
        self.regions = [name for name, group in self.groups.items() if group.kind == "region"]
        self.hypervisors: dict[str, FakeHypervisor] = {}
        # Like the guests, they outlive their agent.
        self.crews: dict[str, Crew] = {}
        self.anonymous = Client(self, self.sites[0])
        world.internet.round_trip_s = self._round_trip_s
        for group in self.groups.values():
            self.add_group(group)
        self.operator = world.add(Identity("operator", "", "operator"), self._run_operator)

    def start(self) -> "Fleet":
        for process in self.world.processes.values():
            process.start()
        self.wait_until_serving()
        self.operator.run(bootstrap(self.operator.program, PASSWORD, password_cost=PASSWORD_COST))
        self.admin = self.anonymous.login("admin", PASSWORD, "admin")
        self._stock()
        self.tenant = self.new_tenant("demo")
        return self

    def __getitem__(self, name: str) -> Process:
        return self.world.processes[name]

    def nodes(self, group: str) -> list[Process]:
        return [self[member.name] for member in self.groups[group].members]

    def agent(self, site: str) -> Process:
        return self[f"{site}/agent"]

    def endpoint(self, name: str) -> Process:
        if name not in self.groups:
            return self[name]
        nodes = self.nodes(name)
        return next((node for node in nodes if node.program and not node.paused), nodes[0])

    def workers(self, node: Process) -> list[Process]:
        """Wait until the node has all the API workers that it wants."""
        crew = self.crews[node.name]
        self.world.run_until(lambda: len(crew.serving) == crew.pool.wanted, what="workers")
        return list(crew.serving)

    def current_leader(self, group: str) -> Process | None:
        leaders = [
            node
            for node in self.nodes(group)
            if node.program and not node.paused and node.program.homes.is_leader
        ]
        return max(leaders, key=lambda n: n.program.store.replica.status().term, default=None)

    def leader(self, group: str) -> Process:
        """Wait until the group has a leader."""
        self.world.run_until(lambda: self.current_leader(group), what=f"a leader of {group}")
        leader = self.current_leader(group)
        assert leader is not None
        return leader

    def followers(self, group: str) -> list[Process]:
        leader = self.leader(group)
        return [node for node in self.nodes(group) if node is not leader]

    def cut(self, *sites: str) -> None:
        """Drop the WAN traffic of everything at those sites, region nodes included."""
        self.world.internet.isolated_sites.update(sites)

    def heal(self) -> None:
        self.world.internet.heal()

    def wait_until_serving(self, within_s: float = 60.0) -> None:
        """Wait until every group has a leader and every running node and agent is ready."""
        deadline = self.world.now + within_s
        while waiting := self.not_serving():
            assert self.world.now < deadline, f"still waiting for {waiting}"
            self.world.run_for(0.05)

    def new_tenant(self, name: str, role: str = "member", **limits: int) -> Client:
        """A project, a user of the same name with a role in it, and optionally its limits."""
        admin = self.admin
        project = admin.post("/identity/v3/projects", {"project": {"name": name}})
        project_id = project.expect(201).json["project"]["id"]
        user = admin.post("/identity/v3/users", {"user": {"name": name, "password": PASSWORD}})
        user_id = user.expect(201).json["user"]["id"]
        admin.put(f"/identity/v3/projects/{project_id}/users/{user_id}/roles/{role}").expect(204)
        if limits:
            admin.set_limits(project_id, **limits).expect(200)
        return self.anonymous.login(name, PASSWORD, name)

    def add_group(self, group: Group) -> None:
        """Add the machines of a new site or region, not yet started."""
        self.groups[group.name] = group
        founders = first_voters(self._topology(), group) if group.parent else None
        for member in group.members:
            self.add_node(member, founders or [member.name for member in group.members])
        if group.kind == "site":
            faults = Faults(boot_ms=self.layout.boot_ms)
            hosts = self.layout.host_specs(group.name)
            self.hypervisors[group.name] = FakeHypervisor(hosts, record=None, faults=faults)
            self.world.add(Identity("agent", group.name, f"{group.name}/agent"), self._run_agent)

    def add_node(self, member: Member, founders: list[str] | None = None) -> Process:
        """Add a machine, not yet started. With `founders`, its first start creates its replica."""
        group = group_of(member.name)

        async def main(process: Process) -> Any:
            runtime, disk, memory = process.runtime, process.disk, process.boot_memory
            if founders and process.lives == 1:
                await init_replica(disk, memory, group, founders, runtime)
            node = await start_node(
                runtime,
                process.network,
                disk,
                memory,
                self._topology(),
                signing_key(member.name),
                password_cost=PASSWORD_COST,
            )
            if process.identity.role == "site":
                self.crews[member.name] = Crew(process, node, self.layout.workers)
            return node

        return self.world.add(Identity(self.groups[group].kind, member.site, member.name), main)

    async def _run_agent(self, process: Process) -> Agent:
        rpc = Rpc(process.runtime, process.network, self._topology())
        site = process.identity.site

        async def runs_a_node() -> bool:
            return bool(self.groups[site].parent)

        return Agent(rpc, self.hypervisors[site], process.disk, runs_a_node=runs_a_node)

    async def _run_operator(self, process: Process) -> Homes:
        rpc = Rpc(process.runtime, process.network, self._topology())
        return Homes(rpc, client_store(process.runtime, rpc))

    def _topology(self) -> Topology:
        return Topology(self.groups.values())

    def _round_trip_s(self, one: str, other: str) -> float:
        return round_trip_ms(self.groups[one].position, self.groups[other].position) / 1000

    def not_serving(self) -> list[str]:
        groups = [name for name, group in self.groups.items() if not group.retired]
        leaderless = [group for group in groups if self.current_leader(group) is None]
        processes = self.world.processes.values()
        return leaderless + [p.name for p in processes if p.running and not _is_ready(p)]

    def _stock(self) -> None:
        for cores in FLAVOR_CORES:
            flavor = {
                "id": flavor_id(cores),
                "name": flavor_id(cores),
                "vcpus": cores,
                "ram": cores * RAM_MB_PER_CORE,
                "disk": cores * DISK_GB_PER_CORE,
            }
            self.admin.post(f"{COMPUTE}/flavors", {"flavor": flavor}).expect(200)
        image = {"id": IMAGE_ID, "name": "linux", "visibility": "public"}
        image |= {"disk_format": "raw", "container_format": "bare"}
        self.admin.post("/image/v2/images", image).expect(201)


def _is_ready(process: Process) -> bool:
    if process.program is None:
        return False
    if process.identity.role == "agent":
        return process.program.attached.is_set()
    return process.identity.role == "operator" or process.program.store.replica.status().can_serve
