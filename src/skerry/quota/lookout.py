"""Takes the warnings that any of a site's processes sees to its leader."""

from collections.abc import Callable
from contextlib import suppress

from skerry.directory import Caller
from skerry.mapper import Homes
from skerry.net.rpc import Method
from skerry.net.topology import Identity
from skerry.quota.warnings import Sign
from skerry.runtime.errors import SkerryError

WARN: Method[tuple[str, Sign], None] = Method("quota.warn", tuple[str, Sign], None)
# In each such span, a process passes on one warning for each of so many projects.
SPAN_S, MOST_PROJECTS = 0.1, 32
TIMEOUT_S = 1.0


class Lookout:
    def __init__(self, homes: Homes, heed: Callable[[str, Sign], None]) -> None:
        self._homes, self._runtime, self._heed = homes, homes.runtime, heed
        self._span = 0
        self._projects: set[str] = set()
        homes.rpc.serve(WARN, self._hear, homes.rpc.own_group)

    def warn(self, caller: Caller, sign: Sign) -> None:
        """The caller may be about to launch here. Its own request waits for nothing."""
        homes, runtime, project_id = self._homes, self._runtime, caller.project_id
        if (span := int(runtime.clock.monotonic() / SPAN_S)) != self._span:
            self._span, self._projects = span, set()
        has_room = project_id not in self._projects and len(self._projects) < MOST_PROJECTS
        if has_room and "member" in caller.roles and not runtime.strain.was_late_lately:
            self._projects.add(project_id)
            if homes.is_leader:
                self._heed(project_id, sign)
            elif leader := homes.leader:
                runtime.spawn(self._pass_on(leader, project_id, sign), "pass a warning on")

    async def _pass_on(self, leader: str, project_id: str, sign: Sign) -> None:
        with suppress(SkerryError):
            await self._homes.rpc.call(leader, WARN, (project_id, sign), TIMEOUT_S)

    async def _hear(self, _peer: Identity, warning: tuple[str, Sign]) -> None:
        if self._homes.is_leader and not self._runtime.strain.was_late_lately:
            self._heed(*warning)
