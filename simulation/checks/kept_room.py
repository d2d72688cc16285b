"""The room that a site's hosts keep, recounted from the reserve that was set and the servers.

It reads none of the site's own accounts of that room.
"""

from simulation.checks import Violation
from simulation.checks.records import Records
from simulation.fleet.client import flavor_id
from simulation.fleet.fleet import DISK_GB_PER_CORE, RAM_MB_PER_CORE
from skerry.models.servers import Shape

TOO_MUCH, TOO_LITTLE = "no room is kept twice", "a reserve's room is kept"


class KeptRoomCount:
    """For one project's reserve, at a site where no other has one."""

    def __init__(self, records: Records, project_id: str, site: str) -> None:
        self._records, self._project_id, self._site = records, project_id, site
        # By the cores of a plain flavor, how many servers the reserve is for.
        self.wanted: dict[int, int] = {}
        # While the reserve is being changed, or its site restored.
        self.is_in_doubt = False
        # Room that was lost with a host may be missing until it has been found again.
        self._may_be_short = False

    def check(self, is_at_rest: bool = False) -> None:
        """After every step. At rest, the site has had the time to find any missing room."""
        hosts = [host for host in self._records.hosts.values() if host.site == self._site]
        sound = [host for host in hosts if host.takes_guests and not host.is_failing]
        self._may_be_short |= self.is_in_doubt or sound != hosts
        if self.is_in_doubt:
            return
        # By disk, as pins also change the other two.
        kept_gb = sum(host.physical.disk_gb - host.capacity.disk_gb for host in hosts)
        kept, least, most = kept_gb // DISK_GB_PER_CORE, self._empty(True), self._empty(False)
        evidence = f"{kept} cores are kept, for {least} to {most} of {self.wanted}"
        if kept > sum(most):
            raise Violation(TOO_MUCH, evidence)
        if kept >= sum(least):
            self._may_be_short &= kept < sum(most)
        elif not self._may_be_short:
            raise Violation(TOO_LITTLE, evidence)
        elif is_at_rest:
            cores = max(least)
            shape = Shape(cores, cores * RAM_MB_PER_CORE, cores * DISK_GB_PER_CORE)
            if roomy := [host.name for host in sound if host.has_room_for(shape)]:
                raise Violation(TOO_LITTLE, f"{evidence}, and {roomy} have room")

    def is_owed(self, cores: int) -> bool:
        """Whether the project's launch of that flavor must find room."""
        return not self._may_be_short and cores in self._empty(True)

    def _empty(self, counts_moves: bool) -> list[int]:
        """The cores of each place that no server fills. One that moves may fill either flavor's."""
        left = dict(self.wanted)
        for server in self._records.living.values():
            if server.host and (server.project_id, server.site) == (self._project_id, self._site):
                move, held = server.move, {server.flavor.id}
                if move:
                    held = {move.old_flavor.id, move.new_flavor.id} if counts_moves else set()
                left = {cores: n - (flavor_id(cores) in held) for cores, n in left.items()}
        return [cores for cores, count in left.items() for _ in range(count)]
