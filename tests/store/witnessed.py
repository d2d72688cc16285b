"""A simulated site whose hosts are its witnesses."""

from simulation.world import Process, World
from skerry.net.rpc import Rpc
from skerry.net.topology import Identity, Topology
from skerry.runtime.errors import SkerryError
from skerry.store.witnesses.host import ReplicaWitness
from tests.store.group import SimulatedGroup


class WitnessedSite(SimulatedGroup):
    def __init__(self, world: World, voters=3, hosts=4, spares=0, awaits_all=True) -> None:
        self.awaits_all = awaits_all
        super().__init__(world, voters, spares=spares)
        identities = (Identity("agent", self.name, f"host-{n}") for n in range(hosts))
        self.hosts = [world.add(identity, self._run_host).start() for identity in identities]
        self.do("add")
        world.run_for(3)

    def account(self):
        return self.status(self.leader())

    def lose_power(self, *dead: Process) -> None:
        machines = [each for each in self.nodes + self.spares + self.hosts if each.running]
        for machine in machines:
            machine.power_off()
        for machine in machines:
            if machine not in dead:
                machine.start()

    def shut_down(self, node: Process) -> None:
        node.run(self.replica(node).stop_cleanly())
        node.power_off()

    def add_within(self, limit_s: float) -> int | None:
        """The count after one more, or None if the site serves no read for that long."""
        deadline = self.world.now + limit_s
        while self.world.now < deadline:
            try:
                self.begin(self.operator, "get", timeout_s=1).result()
            except SkerryError:
                self.world.run_for(0.2)
            else:
                return int(self.do("add"))
        return None

    async def _run_host(self, host: Process) -> Rpc:
        rpc = Rpc(host.runtime, host.network, Topology([self._group]))
        host.runtime.spawn(ReplicaWitness(rpc, host.disk, str).run(), "witness")
        return rpc
