"""Faults that come with the very requests that they endanger, which chance seldom pairs."""

from collections.abc import Callable
from itertools import product

from simulation.faults import Storm
from simulation.scenarios.admins import Admins
from simulation.scenarios.load import Load
from simulation.scenarios.tenants import Tenants


class Traps:
    def __init__(self, load: Load, tenants: Tenants, admins: Admins) -> None:
        self._load, self._fleet, self._tenants, self._admins = load, load.fleet, tenants, admins
        self.kinds = {
            "strand_a_reader": self._strand_a_reader,
            "strand_rights": self._strand_rights,
        }

    def _strand_a_reader(self, storm: Storm) -> None:
        """A server changes, and is then read at a node that cannot have heard of that."""
        if server := self._tenants.any_server():
            nodes, owner = self._fleet.nodes(server.site), self._tenants.clients[server.project_id]
            stranded, other = storm.chance.sample(nodes, 2)
            storm.sever([(node, stranded) for node in nodes], 3.0, 1.0)
            self._tenants.rename_through(server, owner.at(other))
            for after_s in (0.05, 0.2, 0.8):
                self._after(after_s, self._tenants.show_through, server, owner.at(stranded))

    def _strand_rights(self, storm: Storm) -> None:
        """A limit falls while a site with rights hears no other, and that site then launches."""
        if server := self._tenants.any_server():
            outside = (p for p in storm.world.processes.values() if p.identity.site != server.site)
            storm.sever(list(product(outside, self._fleet.nodes(server.site))), 5.0, 3.0)
            self._admins.send_limits(server.project_id, instances=1)
            for after_s in (1.0, 2.0, 2.5):
                self._after(after_s, self._tenants.launch_beside, server)

    def _after(self, delay_s: float, send: Callable[..., None], *arguments: object) -> None:
        self._load.world.after(delay_s, lambda: send(*arguments) if self._load.is_running else None)
