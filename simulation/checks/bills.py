"""Each bill, recounted from what became of each server. A restore takes nothing from that."""

from collections import defaultdict
from typing import Any

from simulation.checks import Violation
from simulation.world import World
from skerry.models.servers import Server, ServerFlavor

BILLED = "a bill is what was used"
# For each line, as a commit or a report is seen a little after it is made.
SLACK_S = 0.25


def _billed_as(server: Server | None) -> ServerFlavor | None:
    """From its first boot until its delete is accepted."""
    return server.flavor if server and server.launched_at and server.task != "deleting" else None


class Bills:
    """For a site whose clocks are right."""

    def __init__(self, world: World) -> None:
        self._world = world
        # While a restored site catches up with its hosts, its records change but no guest does.
        self.is_catching_up = False
        self._since: dict[str, tuple[Server, float]] = {}
        # By project, server, and flavor's name and vCPUs.
        self._seconds = defaultdict[tuple[str, str, str, int], float](float)
        self._slack_s = defaultdict[str, float](float)

    def note(self, before: Server | None, after: Server | None) -> None:
        server = after or before
        if server is None or self.is_catching_up or _billed_as(before) == _billed_as(after):
            return
        self._add_up()
        self._since.pop(server.id, None)
        if _billed_as(after):
            self._since[server.id] = server, self._world.now
            self._slack_s[server.id] += SLACK_S

    def went_back(self, servers: list[Server]) -> None:
        """Those whose first boots the backup lacks may now count from their launches."""
        for server in servers:
            boot_ms = (server.launched_at or server.created_at) - server.created_at
            self._slack_s[server.id] += boot_ms / 1000

    def check(self, usages: list[dict[str, Any]]) -> None:
        """A report on all projects and all time, which says that it is complete."""
        self._add_up()
        excess = defaultdict(float, {key: -seconds for key, seconds in self._seconds.items()})
        for usage in usages:
            lines = usage["server_usages"]
            for n in lines:
                excess[n["tenant_id"], n["instance_id"], n["flavor"], n["vcpus"]] += (
                    n["hours"] * 3600
                )
            if abs(usage["total_vcpus_usage"] - sum(n["hours"] * n["vcpus"] for n in lines)) > 1e-6:
                raise Violation(BILLED, f"its total is not that of its lines: {usage}")
        for key, seconds in excess.items():
            if abs(seconds) > self._slack_s[key[1]]:
                used = self._seconds[key]
                raise Violation(BILLED, f"{key} has {used + seconds:.2f} s for {used:.2f} s")

    def _add_up(self) -> None:
        now = self._world.now
        for server, since in list(self._since.values()):
            flavor = server.flavor
            self._seconds[server.project_id, server.id, flavor.name, flavor.vcpus] += now - since
            self._since[server.id] = server, now
