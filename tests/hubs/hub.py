"""A simulated hub, as its tenant and its operator meet it."""

from skerry.operator.install.inventory import Machine
from skerry.store.messages import node_of

HUB, PARENT = "site-005", "site-004"


class Hub:
    def __init__(self, office):
        self.office, self.fleet, self.world = office, office.fleet, office.world
        self.nodes, self.agent = self.fleet.nodes(HUB), self.fleet.agent(HUB)
        self.tenant = self.fleet.tenant.at(HUB)
        hosts = tuple(self.fleet.hypervisors[HUB].hosts)
        office.desk.enrolled(Machine(self.agent.name, "agent", HUB, hosts=hosts))
        # Its rights then stay at the hub, so that it can launch in a cut.
        for server_id in [self.tenant.boot(site=HUB) for _ in range(8)]:
            self.tenant.destroy(server_id).expect(204)
        self.until_whole()

    @property
    def replica(self):
        return self.fleet.leader(HUB).program.store.replica

    @property
    def far_node(self):
        config = self.replica.raft.log.config
        (name,) = filter(None, map(node_of, config.voters + config.learners))
        return self.fleet[name]

    def until_whole(self, within_s=40):
        def is_whole():
            if not (leader := self.fleet.current_leader(HUB)):
                return False
            status = leader.program.store.replica.status()
            far = list(filter(node_of, status.voters + status.learners))
            running = [node.program for node in self.nodes if node.running]
            serve = all(node and node.store.replica.status().can_serve for node in running)
            return serve and not status.at_parent and len(far) == (len(self.nodes) < 3)

        self.world.run_until(is_whole, within_s, "the hub to be whole")

    def launch(self, through=HUB, within_s=30):
        """As a client that repeats a keyed request until it is accepted."""
        key, deadline = f"key-{self.world.now}", self.world.now + within_s
        while (reply := self.tenant.at(through).launch(site=HUB, key=key)).status != 202:
            assert reply.status in (503, 504) and self.world.now < deadline, reply
            self.world.run_for(0.2)
        return reply.id

    def rename_s(self, server_id, name, through=HUB):
        began = self.world.now
        self.rename(server_id, name, through).expect(200)
        return self.world.now - began

    def rename(self, server_id, name, through=HUB):
        body = {"server": {"name": name}}
        return self.tenant.at(through).put(f"/compute/v2.1/servers/{server_id}", body)

    def name_of(self, server_id, through=HUB, within_s=30):
        """The first definite answer. None if it is 404."""
        deadline = self.world.now + within_s
        while (reply := self.tenant.at(through).show(server_id)).status == 503:
            assert self.world.now < deadline, reply
            self.world.run_for(0.2)
        return reply.expect(200, 404).server["name"] if reply.status != 404 else None

    def reboot(self, *processes, disk=None):
        """`disk` is given each one's drive while the power is off."""
        for process in processes:
            process.power_off()
            if disk:
                disk(process.drive)
        self.world.run_for(1)
        for process in processes:
            process.start()
        self.world.run_until(lambda: all(process.program for process in processes))

    @property
    def round_trip_s(self):
        return self.world.internet.round_trip_s(HUB, PARENT)
