"""Draining or evacuating some hosts of a site as one job, and following it to its end."""

from collections.abc import Awaitable, Callable
from functools import partial

from skerry.compute.orders import Emptied
from skerry.compute.site.emptying import still_on
from skerry.compute.site.host_admin import HostAdmin
from skerry.models.hosts import Host
from skerry.operator.repair import removal, versions
from skerry.operator.repair.crew import Crew
from skerry.runtime.errors import Invalid


async def drain(crew: Crew, names: tuple[str, ...], is_live: bool = False) -> Emptied:
    admin, hosts = HostAdmin(crew.operator.homes), await _at_one_site(crew, names)
    return await _Job(crew, admin, hosts, admin.drain_live if is_live else admin.drain).run()


async def evacuate(crew: Crew, names: tuple[str, ...]) -> Emptied:
    admin, hosts = HostAdmin(crew.operator.homes), await _at_one_site(crew, names)
    return await _Job(crew, admin, hosts, admin.evacuate).run()


async def _at_one_site(crew: Crew, names: tuple[str, ...]) -> list[Host]:
    found = [await removal.host_named(crew, name) for name in names]
    if len(sites := sorted({host.site for host in found})) > 1:
        raise Invalid(
            f"Those hosts are at {' and '.join(sites)}. Nothing was done. Give one command for "
            "each site."
        )
    versions.refuse_too_old(await versions.of_nodes(crew, [crew.site(sites[0])]))
    return list({host.name: host for host in found}.values())


class _Job:
    def __init__(
        self,
        crew: Crew,
        admin: HostAdmin,
        hosts: list[Host],
        begin: Callable[..., Awaitable[Emptied]],
    ) -> None:
        self._crew, self._admin, self._hosts = crew, admin, hosts
        self._begin = partial(begin, None, hosts[0], others=tuple(h.name for h in hosts[1:]))
        self._sent = Emptied((), {})
        self._failed: dict[str, str] = {}

    async def run(self) -> Emptied:
        await self._send()
        names = ", ".join(host.name for host in self._hosts)
        self._crew.tell(f"{len(self._sent.moving)} servers are leaving {names}")
        await self._crew.until("the servers to move", self._obstacle)
        left = {
            server_id: still_on(host.name)
            for host in self._hosts
            for server_id, _ in (await self._admin.detail(None, host)).servers
        }
        staying = left | self._sent.staying | self._failed
        return Emptied(tuple(each for each in self._sent.moving if each not in staying), staying)

    async def _send(self) -> None:
        """Each server is sent once, when it is no longer busy."""
        sent = self._sent
        refused = {each: cause for each, cause in sent.staying.items() if each not in sent.busy}
        more = await self._begin(skip=(*sent.moving, *refused))
        self._sent = Emptied(sent.moving + more.moving, refused | more.staying, more.busy)

    async def _obstacle(self) -> str | None:
        if self._sent.busy:
            await self._send()
        sent = self._sent
        waiting: dict[str, str] = {}
        failed: dict[str, str] = {}
        for host in self._hosts:
            outcome = await self._admin.outcome(None, host, sent.moving)
            waiting, failed = waiting | outcome.waiting, failed | outcome.failed
        # The first cause is the best, as a tenant's next action clears a server's fault.
        self._failed = {each: self._failed.get(each, cause) for each, cause in failed.items()}
        if waiting:
            server_id, step = min(waiting.items())
            count = f"{len(waiting)} of {len({*sent.moving, *waiting})}"
            return f"{count} are on their way, and {server_id} is at {step}."
        if sent.busy:
            return f"{len(sent.busy)} must first end another step, such as {sent.busy[0]}."
        return None
