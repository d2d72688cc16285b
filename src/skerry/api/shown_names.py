"""The names of a server's groups and networks, which its project's region decides.

A server's row holds them as its site last heard them. So a read of one server shows the latest that
its endpoint knows, and says how old that is (journal/bugs/server-shows-a-former-name.md).
"""

import asyncio
import math
from contextlib import suppress

from skerry.directory import project_region
from skerry.directory.basis import OLDEST_S, Basis
from skerry.directory.dating import ASK_FOR_S, Dates
from skerry.mapper import Homes, replace
from skerry.models.plans import NetworkNames
from skerry.models.servers import Server
from skerry.networks import shares
from skerry.networks.service import Networks
from skerry.runtime.errors import SkerryError

AGE, SILENT_REGIONS = "Skerry-Names-Age-Ms", "Skerry-Unavailable-Regions"
CATCH_UP_S, RENDER_S = 1.0, 0.001


def has_names(server: Server) -> bool:
    return bool(server.own_groups or (server.ports and any(port.names for port in server.ports)))


class ShownNames:
    def __init__(self, homes: Homes, networks: Networks, dates: Dates) -> None:
        self._homes, self._networks, self._dates = homes, networks, dates
        self._wanted_since = self._wanted_at = -math.inf

    def headers(self, project_id: str) -> dict[str, str]:
        """It waits for nobody, so a node that has only begun to date its copy knows no age."""
        homes, now = self._homes, self._homes.runtime.clock.monotonic()
        if now - self._wanted_at > ASK_FOR_S / 2:
            self._wanted_since = now if now - self._wanted_at > ASK_FOR_S else self._wanted_since
            self._wanted_at = now
            homes.runtime.spawn(self._dates.prepare(()), "date the names of networks")
        basis = Basis(self._dates, may_be_exact=True)
        basis.homes.add(region := project_region(homes.topology, project_id))
        age_ms, silent = basis.age_at(now + RENDER_S)
        if silent and now - self._wanted_since > OLDEST_S:
            return {AGE: "unknown", SILENT_REGIONS: region}
        return {AGE: "unknown" if silent else str(age_ms)}

    def headers_for_a_list(self, project_id: str) -> dict[str, str]:
        """Its rows keep their own sites' names, so it says only when those may be old."""
        if not self._homes.local.row(NetworkNames, project_id):
            return {}
        return headers if (headers := self.headers(project_id))[AGE] == "unknown" else {}

    def may_have_changed(self, project_id: str) -> bool:
        head = self._homes.local.get(NetworkNames, project_id)
        return bool(head and head.has_renamed)

    def as_known(self, server: Server) -> Server:
        if not (has_names(server) and self.may_have_changed(server.project_id)):
            return server
        names = shares.names_in(self._homes.local, server.project_id)
        plan = shares.stored_plan(self._homes.local, server.project_id)

        def name_of(key: str, held: str) -> str:
            if plan and plan.version >= names.edited_at:
                return plan.items[key].name if key in plan.items else held
            return names.groups.get(key, names.network_names.get(key, held))

        ports = (
            replace(p, names={k: name_of(k, n) for k, n in p.names.items()}) for p in server.ports
        )
        groups = tuple((key, name_of(key, name)) for key, name in server.own_groups)
        return replace(server, ports=tuple(ports), own_groups=groups)

    async def as_latest(self, server: Server) -> Server:
        """For another site's row, which may be the later of the two if they differ."""
        if (known := self.as_known(server)) == server or server.site == self._homes.site:
            return known
        with suppress(SkerryError, TimeoutError):
            await asyncio.wait_for(self._networks.latest_names(server.project_id), CATCH_UP_S)
        return self.as_known(server)
