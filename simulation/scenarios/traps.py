"""Faults that come with the very requests that they endanger, which chance seldom pairs."""

from collections.abc import Callable

from simulation.faults import Storm
from simulation.scenarios.admins import Admins
from simulation.scenarios.load import Load
from simulation.scenarios.tenants import Tenants
from simulation.world import Process

# Longer than a client waits.
HELD_S = 9.5


class Traps:
    def __init__(self, load: Load, tenants: Tenants, admins: Admins) -> None:
        self._load, self._fleet, self._tenants, self._admins = load, load.fleet, tenants, admins
        self.kinds = {
            "strand_a_reader": self._strand_a_reader,
            "strand_rights": self._strand_rights,
            "hold_a_change": self._hold_a_change,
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
            self._deafen(storm, self._fleet.nodes(server.site), 3.0)
            self._admins.send_limits(server.project_id, instances=1)
            for after_s in (1.0, 2.0, 2.5):
                self._after(after_s, self._tenants.launch_beside, server)

    def _hold_a_change(self, storm: Storm) -> None:
        """A change waits at a frozen node of the server's site until its client has given up."""
        if server := self._tenants.any_server():
            nodes = self._fleet.nodes(server.site)
            frozen, *others = storm.chance.sample(nodes, len(nodes))
            storm.freeze(frozen, HELD_S, HELD_S)
            self._deafen(storm, others, HELD_S)
            owner = self._tenants.clients[server.project_id]
            self._tenants.rename_through(server, self._load.somewhere(owner))

    def _deafen(self, storm: Storm, nodes: list[Process], least_s: float) -> None:
        site = nodes[0].identity.site
        outside = [each for each in storm.world.processes.values() if each.identity.site != site]
        pairs = [(other, node) for other in outside for node in nodes]
        storm.sever(pairs, least_s + 2, least_s)

    def _after(self, delay_s: float, send: Callable[..., None], *arguments: object) -> None:
        self._load.world.after(delay_s, lambda: send(*arguments) if self._load.is_running else None)
