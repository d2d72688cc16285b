"""The leader's chores for usage. It learns of new projects from its feed, so no launch waits."""

import asyncio
from collections.abc import Iterator

from skerry.compute.usage import sums, telling, users
from skerry.mapper import Homes, Reader, decode_record
from skerry.mapper.large_tables import resumable
from skerry.models.restores import HeardRestore
from skerry.models.servers import Server
from skerry.models.usage import UsageSum, UsedSpan

ROUND_S = 2.0
# Changes to servers between two looks for surplus spans. Each makes one span at most.
CHANGES_A_LOOK = 2000
LENGTHEN_EVERY_S = 6 * 3600.0


class UsageUpkeep:
    """One term of a leader's."""

    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        self._revision, self._changes = -1, 0
        self._projects: set[str] = set()
        # Those that the region has, and its latest restore when it was told them.
        self._told: set[str] = set()
        self._told_since: tuple[str, int] | None = None
        self._has_hosts, self._must_tell = telling.has_hosts(homes.local), asyncio.Event()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(telling.keep_telling(self._homes, self._must_tell))
            await self._keep()

    async def _keep(self) -> None:
        homes, now = self._homes, self._homes.runtime.clock.monotonic
        lengthen_at = now()
        while True:
            await self._follow_servers()
            self._follow_hosts()
            with homes.runtime.isolated("keep usage"):
                await self._tell_region()
            with homes.runtime.isolated("keep usage"):
                if self._changes >= CHANGES_A_LOOK:
                    await sums.drop_surplus(homes, sorted(self._projects))
                    self._changes = 0
                if now() >= lengthen_at:
                    await sums.lengthen_old_periods(homes)
                    lengthen_at = now() + LENGTHEN_EVERY_S
            await homes.runtime.beat.round(ROUND_S)

    def _follow_hosts(self) -> None:
        """A site that is being emptied for its retirement tells its last sums at once."""
        if telling.has_hosts(self._homes.local) != self._has_hosts:
            self._has_hosts = not self._has_hosts
            self._must_tell.set()

    async def _follow_servers(self) -> None:
        homes = self._homes
        changes = homes.stored_changes(Server, self._revision)
        self._revision = homes.local.revision
        if changes is None:
            projects = _all_projects(homes.local)
            self._changes += CHANGES_A_LOOK * bool(homes.local.last(UsedSpan))
        else:
            new = (change.after for change in changes if change.after and not change.before)
            projects = (decode_record(Server, row).project_id for row in new)
            self._changes += len(changes)
        self._projects.update(await homes.runtime.long_work.collect("usage", projects))

    async def _tell_region(self) -> None:
        homes = self._homes
        region = homes.topology.group(homes.site).region
        heard = homes.local.get(HeardRestore, region)
        since = region, heard.restored_at if heard else 0
        if since != self._told_since:
            await users.tell(homes, region, [*sorted(self._projects), users.ALL_NAMED])
        elif len(self._projects) > len(self._told):
            await users.tell(homes, region, sorted(self._projects - self._told))
        else:
            return
        self._told, self._told_since = set(self._projects), since


def _all_projects(reader: Reader) -> Iterator[str]:
    """In the order in which a server's usage moves, so that none is missed during a pause."""
    yield from (server.project_id for server in resumable(reader.query(Server)))
    for query in reader.query(UsedSpan), reader.query(UsageSum):
        project_id = ""
        while row := query.where(project_id__gt=project_id).first():
            yield (project_id := row.project_id)
