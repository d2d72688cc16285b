"""Reading the sites that store a project's ports and floating addresses."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from functools import partial
from typing import TypeVar

from skerry.api.compute.ages import wants_ages, wants_every_site
from skerry.api.messages import Request
from skerry.api.services import Services
from skerry.compute.attachments.ports.orders import Found, Scan
from skerry.compute.site.host_admin import SETTINGS
from skerry.directory import basis, project_region
from skerry.mapper import Procedure, replace
from skerry.mapper.ages import Freshness, read_since, some_of
from skerry.mapper.large_tables import resumable
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.plans import Allowed, Join, NetworkNames
from skerry.models.ports import Trail
from skerry.net.topology import Topology
from skerry.networks.moves import is_served
from skerry.networks.shares import names_in
from skerry.runtime.errors import Unavailable

Asked = TypeVar("Asked")
Answer = TypeVar("Answer")

READ_WITHIN_S = 3.0
FIRST_LOOK_S = 1.5
SPEAK_WITHIN_S = 0.7
_PORTS = (
    "ports and floating addresses. "
    "Try again later, or narrow the search to another site's network, port or server."
)


class Leads(dict[str, dict[str, int]]):
    """Sites to ask, each with the version up to which it must have heard of projects' moves."""

    def follow(self, topology: Topology, trail: Trail) -> bool:
        """Whether that is news."""
        known = self.get(trail.site, {})
        if trail.version <= known.get(trail.project_id, 0) or not is_served(topology, trail.site):
            return False
        self[trail.site] = known | {trail.project_id: trail.version}
        return True


async def following_trails(
    topology: Topology,
    ask: Callable[[dict[str, Scan]], Awaitable[dict[str, Found]]],
    leads: Leads,
    scan: Scan,
) -> dict[str, Found]:
    """A site is asked again if it may have answered before a port came that another had dropped.

    So is one whose first answer had frozen ports. Any that it freezes later were its own meanwhile.
    If it is then silent, the frozen ports are left out.
    """
    answers, due, frozen = dict[str, Found](), sorted(leads), dict[str, tuple[str, ...]]()
    while due:
        new = await ask(
            {s: replace(scan, versions=leads[s], awaited=frozen.get(s, ())) for s in due}
        )
        frozen = {s: found.frozen for s, found in new.items() if found.frozen and s not in answers}
        for site in (answers.keys() & due) - new.keys():
            first = answers[site]
            sure = [each for each in first.ports if each[0].id not in first.frozen]
            answers[site] = replace(first, ports=sure)
        answers |= new
        for site, found in new.items():
            leads[site] = leads[site] | found.versions
        trails = (trail for found in new.values() for trail in found.trails)
        meant = (t for t in trails if not scan.network_ids or t.network_id in scan.network_ids)
        due = sorted({*frozen, *(trail.site for trail in meant if leads.follow(topology, trail))})
    return answers


def may_lack_sites(request: Request) -> bool:
    """Such a search asks the sites themselves if their region is silent, and names no others."""
    return wants_ages(request) and not wants_every_site(request)


class Canvass:
    """One request's reads of several sites. Only a caller who reads ages can do without one.

    A list may take a silent site's rows from that site's own region instead.
    """

    def __init__(self, services: Services, request: Request, sought: str = _PORTS) -> None:
        """`sought` ends the refusal for a silent site."""
        self._sought = sought
        self._services, self._request, self._homes = services, request, services.homes
        self._may_lack_sites = may_lack_sites(request)
        self._silent: set[str] = set()
        # The silent sites for which their regions have answered.
        self.stood_in_for: set[str] = set()
        self._has_trusted_copy = self._has_caught_up = False
        self._joins: dict[str, list[Join] | None] = {}
        self._asked_at: float | None = None

    def begin_again(self) -> None:
        """Its earlier answers are dropped. A site that was silent is not asked again."""
        self._asked_at = None
        self._joins = {key: None for key, joins in self._joins.items() if joins is None}

    @property
    def freshness(self) -> Freshness:
        """Its first answer grows old while it waits for the others."""
        named = self._silent | self.stood_in_for
        if self._has_trusted_copy and self._is_copy_old():
            named = named | self._other_sites()
        if self._asked_at is None:
            return Freshness(0, unavailable_sites=tuple(sorted(named)))
        return read_since(self._asked_at, tuple(sorted(named)))

    def refuse_to_guess(self, noun: str) -> None:
        """Before an empty list, as a region may lack a silent site's latest rows."""
        if silent := sorted(self.stood_in_for):
            raise Unavailable(
                f"No such {noun} is known, but {some_of(silent)} cannot be asked. Try again later."
            )

    async def are_any_stored(self, project_id: str | None) -> bool:
        """If the region is silent, a no comes from the directory's copy, and is only as recent."""
        homes = self._homes
        if project_id is None:
            regions = [home.name for home in homes.topology.homes()]
            if not (has_any := await self._copy_shows_any()) and not self._has_caught_up:
                self._has_caught_up = True
                await asyncio.gather(*map(self._catch_up, regions))
                has_any = await self._copy_shows_any()
        else:
            has_any = names_in(homes.local, project_id).has_ports
            regions = [project_region(homes.topology, project_id)]
            if not has_any and (joins := await self._first_joins(project_id)):
                has_any = any(join.has_ports for join in joins)
        if not has_any:
            self._has_trusted_copy = True
            basis.rest_on(*regions)
        return has_any

    async def _copy_shows_any(self) -> bool:
        homes = self._homes
        every = (n.has_ports or None for n in resumable(homes.local.query(NetworkNames)))
        return any(await homes.runtime.long_work.collect("", every))

    async def _catch_up(self, region: str) -> None:
        """The copy may have yet to hear of the fleet's first port."""
        networks = self._services.networks
        if await networks.may_reach(region):
            try:
                await asyncio.wait_for(networks.catch_up_with(region), FIRST_LOOK_S)
            except (Unavailable, TimeoutError):
                basis.rest_on(region, is_outdated=True)

    async def _first_joins(self, project_id: str) -> list[Join] | None:
        """The copy may have yet to hear of the project's first port. None if nobody can say."""
        networks, region = self._services.networks, project_region(self._homes.topology, project_id)
        if project_id not in self._joins:
            self._joins[project_id] = None
            if await networks.may_reach(region):
                with suppress(Unavailable):
                    caller, asked_at = self._request.caller, self._homes.runtime.clock.monotonic()
                    self._joins[project_id] = await networks.joins(caller, project_id, FIRST_LOOK_S)
                    self._asked_at = self._asked_at or asked_at
        return self._joins[project_id]

    async def require_region(self, project_id: str) -> None:
        """For a search that must not rest on the directory's copy."""
        if not self._may_lack_sites:
            caller = self._request.caller
            self._joins[project_id] = await self._services.networks.joins(caller, project_id)

    async def sites_of(
        self, project_id: str | None, network_id: str = "", kind: Allowed = "port"
    ) -> list[str]:
        """Those that may store the project's rows of that kind, or one network's ports.

        Only the region knows them. Without it, any site may have some.
        """
        homes = self._homes
        if not await self.are_any_stored(project_id):
            if not self._may_lack_sites:
                return []
            self._has_trusted_copy = False
            return await self._every_site() if self._is_copy_old() else []
        if project_id is None:
            return [site.name for site in homes.topology.served_sites()]
        asked_at = homes.runtime.clock.monotonic()
        try:
            joins = self._joins.get(project_id) or await self._services.networks.joins(
                self._request.caller, project_id
            )
        except Unavailable:
            if not self._may_lack_sites:
                raise
            return await self._every_site()
        self._asked_at = self._asked_at or asked_at
        joins = [join for join in joins if kind == "port" or join.granted.get(kind)]
        return [join.site for join in joins if join.has_ports and network_id in ("", *join.blocks)]

    async def _every_site(self) -> list[str]:
        """So that the answer names only those that are silent."""
        if await self._services.networks.isolation.is_cut_off():
            self._silent |= self._other_sites()
        return sorted({self._homes.site, *self._other_sites()})

    def _is_copy_old(self) -> bool:
        read = basis.current.get()
        return bool(read and read.age_at(self._homes.runtime.clock.monotonic())[1])

    def _other_sites(self) -> set[str]:
        return {site.name for site in self._homes.topology.served_sites()} - {self._homes.site}

    async def ask(
        self, sites: Iterable[str], question: Procedure[Asked, Answer], asked: Asked
    ) -> list[Answer]:
        read = partial(self._read, question)
        return list((await self._ask_each(read, dict.fromkeys(sites, asked))).values())

    async def scan(
        self,
        leads: Leads,
        question: Procedure[Scan, Found],
        scan: Scan,
        stand_in: Procedure[tuple[str, Scan], Found] | None = None,
    ) -> dict[str, Found]:
        read = partial(self._read, question)
        if stand_in and not (wants_ages(self._request) or wants_every_site(self._request)):
            read = partial(self._read_or_recall, question, stand_in)
        topology, ask = self._homes.topology, partial(self._ask_each, read)
        return await following_trails(topology, ask, leads, scan)

    async def _read(self, question: Procedure[Asked, Answer], site: str, asked: Asked) -> Answer:
        return await self._homes.read(site, question, asked, READ_WITHIN_S)

    async def _read_or_recall(
        self,
        question: Procedure[Scan, Found],
        stand_in: Procedure[tuple[str, Scan], Found],
        site: str,
        scan: Scan,
    ) -> Found:
        """Not for a site that speaks and yet refuses, as it knows that its rows are in doubt."""
        homes = self._homes
        if site not in self.stood_in_for:
            try:
                return await self._read(question, site, scan)
            except Unavailable:
                if site == homes.site or not await self._is_silent(site):
                    raise
        region = homes.topology.group(site).region
        found = await homes.read(region, stand_in, (site, scan), READ_WITHIN_S)
        self.stood_in_for.add(site)
        return found

    async def _is_silent(self, site: str) -> bool:
        with suppress(Unavailable):
            await self._homes.read(site, SETTINGS, None, SPEAK_WITHIN_S)
            return False
        return fleet_uses(self._homes.local, V0_9)

    async def _ask_each(
        self, read: Callable[[str, Asked], Awaitable[Answer]], asked: dict[str, Asked]
    ) -> dict[str, Answer]:
        answers: dict[str, Answer] = {}

        async def ask(site: str) -> None:
            try:
                answers[site] = await read(site, asked[site])
            except Unavailable:
                self._silent.add(site)

        if asked and self._asked_at is None:
            self._asked_at = self._homes.runtime.clock.monotonic()
        await asyncio.gather(*(ask(site) for site in asked if site not in self._silent))
        if self._silent and not self._may_lack_sites:
            silent, self._silent = sorted(self._silent), set()  # A port may yet be found elsewhere.
            raise Unavailable(f"Cannot ask {some_of(silent)} for its {self._sought}")
        return {site: answers[site] for site in asked if site in answers}
