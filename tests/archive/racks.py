from simulation.checks.archives import has_synced
from skerry.models.hosts import Claim
from tests.compute.sites import Site

SITE = "site-001"


class RackSite(Site):
    def __init__(self, fleet, rack):
        super().__init__(fleet)
        self.rack = rack

    def holders(self):
        """Those that the leader streams to, the first to be called first."""
        sessions = self.fleet.leader(SITE).program.compute.sessions
        names = [sessions._sessions[number].agent for number in sessions.gate.archives]
        return [host for name in names for host in self.rack if host.name == name]

    def launch_on(self, host):
        return self.admin.launch(1, f"{SITE}:{host.name}").expect(202).id

    def wait_s_for(self, host, server_id, within_s=20):
        """Until its guest runs. Returns that time, and the hosts that then had its entry."""
        began = self.world.now
        ordered_at = self.store.get(Claim, host.name, server_id).instructed_at
        self.world.run_until(lambda: server_id in host.running(), within_s)
        return self.world.now - began, [h for h in self.rack if has_synced(h.agent, ordered_at)]
