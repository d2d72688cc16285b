"""The whole fleet at a glance, for one call to each region and one to the nearest index.

A region asks its own sites over connections that it already has. An endpoint that is cut off still
shows its own site, and what it last saw of the others. So does any endpoint for an admin whose
token is good only there, and such a viewer adds nothing to what other viewers are shown.
"""

import asyncio
import math
from collections.abc import Iterator
from functools import partial
from typing import Literal

from msgspec import Struct

from skerry.directory import Caller
from skerry.listing import SiteListing
from skerry.listing.query import BOUND_MS
from skerry.mapper import Homes, replace
from skerry.monitoring.access import Onlookers
from skerry.monitoring.logins import Logins
from skerry.monitoring.polls import Latest, Polls
from skerry.monitoring.reports import Ask, GroupReport, Room, ask_group
from skerry.monitoring.troubles import Trouble, group_troubles, is_stale, stale_listing
from skerry.net.rpc import Method, any_node
from skerry.net.topology import Group, Identity
from skerry.runtime.errors import Invalid, OutcomeUnknown, Unavailable

# Each level waits a little longer than the one below it takes with a silent party.
GROUP_WAIT_S, GROUP_TIMEOUT_S = 0.7, 3.0
SURVEY_WAIT_S, SURVEY_TIMEOUT_S, SURVEY_HEDGE_S = 2.0, 4.0, 1.5
MAX_TROUBLES_A_GROUP = 8
# Sites that an endpoint asks first when no region answers for them, in case it is cut off itself.
SITES_PROBED = 3

State = Literal["ok", "degraded", "down", "unreachable", "unknown"]


class Sighting(Struct, frozen=True):
    """What was last seen of a group, `age_ms` ago. `fault` says why it is not newer."""

    has_leader: bool = False
    troubles: tuple[Trouble, ...] = ()
    room: Room | None = None
    age_ms: int | None = None
    fault: str | None = None
    # The one site at which a region with no leader was heard.
    only_at: str | None = None
    is_pending: bool = False


class Standing(Struct, frozen=True):
    name: str
    region: str
    state: State
    troubles: list[Trouble]
    room: Room | None
    report_age_ms: int | None
    # A site as the nearest listing index has it.
    listing_age_ms: int | None = None
    servers: int | None = None


class Overview(Struct, frozen=True):
    node: str
    site: str
    is_cut_off: bool
    bound_ms: int
    regions: list[Standing]
    sites: list[Standing]


class Survey(Struct, frozen=True):
    token: str
    region: str


SURVEY = Method[Survey, dict[str, Sighting]]("monitoring.survey", Survey, dict[str, Sighting])


class _Sightings:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._polls = homes, Polls[GroupReport](homes.runtime, GROUP_WAIT_S)

    async def at(self, groups: list[str], token: str) -> dict[str, Sighting]:
        ask = partial(ask_group, self._homes, ask=Ask(token), timeout_s=GROUP_TIMEOUT_S)
        latest, topology = await self._polls.look(groups, ask), self._homes.topology
        return {group: _sighting(topology.group(group), latest[group]) for group in groups}


class RegionSurveyor:
    def __init__(self, homes: Homes, onlookers: Onlookers) -> None:
        self._topology, self._onlookers, self._sightings = (
            homes.topology,
            onlookers,
            _Sightings(homes),
        )
        homes.rpc.serve(SURVEY, self._survey, any_node)

    async def _survey(self, peer: Identity, survey: Survey) -> dict[str, Sighting]:
        await self._onlookers.require_admin(peer, survey.token)
        groups = [g.name for g in self._topology.groups() if _is_in(g, survey.region)]
        if not groups:
            raise Invalid(f"There is no region {survey.region[:100]!r}.")
        return await self._sightings.at(groups, survey.token)


class Overviews:
    def __init__(self, homes: Homes, listing: SiteListing) -> None:
        self.logins = Logins(homes, SURVEY_WAIT_S)
        self._homes, self._topology, self._listing = homes, homes.topology, listing
        self._sightings = _Sightings(homes)
        self._surveys = Polls[dict[str, Sighting]](homes.runtime, SURVEY_WAIT_S)
        # A survey may come from a node that has never seen a site which is now silent.
        self._last_rooms: dict[str, tuple[Room, float]] = {}
        self._summaries = Polls[dict[str, tuple[int | None, int]]](homes.runtime, SURVEY_WAIT_S)

    async def overview(self, caller: Caller) -> Overview:
        caller.require("admin")
        topology, here = self._topology, self._homes.site
        is_local = self.logins.is_local(caller)
        # No index answers such a viewer, so its summaries are kept apart.
        source = here if is_local else "index"
        own, surveys, summaries, login = await asyncio.gather(
            self._sightings.at([here], caller.token),
            self._regions(caller),
            self._summaries.look([source], lambda _: self._summarise(caller)),
            self.logins.of(caller),
        )
        listed = summaries[source]
        direct = {} if is_local else await self._without_their_regions(caller, surveys)

        def standing(group: Group) -> Standing:
            sighting = own.get(group.name) or direct.get(group.name)
            sighting = sighting or _from_survey(group.name, surveys.get(group.region))
            sighting = self._with_last_room(group.name, sighting)
            is_awaited = sighting.is_pending and group.name in direct
            if is_awaited or (login.is_outlived and group.name != here):
                return Standing(
                    group.name, group.region, "unknown", [], sighting.room, sighting.age_ms
                )
            if sighting.only_at == here and not sighting.fault:
                troubles = [seen_only_here(group.name, here)]
                return replace(
                    _standing(group, sighting, None), state="unreachable", troubles=troubles
                )
            if group.kind == "region" or listed.value is None:
                return _standing(group, sighting, None)
            age_ms, servers = listed.value.get(group.name, (None, 0))
            # An age is reported as it was measured, unless the index has fallen silent since.
            if age_ms is not None and listed.fault:
                age_ms += listed.age_ms
            return _standing(group, sighting, (age_ms, servers))

        sites = [standing(site) for site in topology.sites()]
        others = [site.state for site in sites if site.name != here]
        is_cut_off = bool(others) and all(state == "unreachable" for state in others)
        in_regions = [standing(region) for region in topology.regions()]
        return Overview(self._homes.rpc.name, here, is_cut_off, BOUND_MS, in_regions, sites)

    async def _without_their_regions(
        self, caller: Caller, surveys: dict[str, Latest[dict[str, Sighting]]]
    ) -> dict[str, Sighting]:
        """A site is not cut off because no region answers for it."""
        topology, here = self._topology, self._homes.site
        silent = {name for name, seen in surveys.items() if seen.fault and not seen.is_pending}
        sites = [s.name for s in topology.sites() if s.region in silent and s.name != here]
        sites.sort(key=partial(topology.distance_ms, here))
        nearest = await self._sightings.at(sites[:SITES_PROBED], caller.token)
        if all(sighting.fault for sighting in nearest.values()):
            return {}
        return nearest | await self._sightings.at(sites[SITES_PROBED:], caller.token)

    def _with_last_room(self, group: str, sighting: Sighting) -> Sighting:
        now_ms = self._homes.runtime.clock.monotonic() * 1000
        room, seen_ms = self._last_rooms.get(group, (None, -math.inf))
        if sighting.room and sighting.age_ms is not None and now_ms - sighting.age_ms > seen_ms:
            self._last_rooms[group] = sighting.room, now_ms - sighting.age_ms
        elif room and sighting.fault:
            return replace(sighting, room=room, age_ms=math.ceil(now_ms - seen_ms))
        return sighting

    async def _regions(self, caller: Caller) -> dict[str, Latest[dict[str, Sighting]]]:
        regions = [region.name for region in self._topology.regions()]
        if self.logins.is_local(caller):
            fault = f"This login is good only at {self._homes.site}."
            return {region: self._surveys.last_seen(region, fault) for region in regions}
        return await self._surveys.look(regions, lambda region: self._survey(caller, region))

    async def _survey(self, caller: Caller, region: str) -> dict[str, Sighting]:
        """A region whose own nodes are all silent is surveyed by its neighbour."""
        survey, topology = Survey(caller.token, region), self._topology
        for surveyor in topology.nearest(region, topology.regions())[:2]:
            try:
                return await self._homes.rpc.call_group(
                    surveyor.name, SURVEY, survey, SURVEY_TIMEOUT_S, SURVEY_HEDGE_S
                )
            except (OutcomeUnknown, Unavailable):
                continue
        raise Unavailable(f"{self._homes.site} cannot reach {region}.")

    async def _summarise(self, caller: Caller) -> dict[str, tuple[int | None, int]]:
        return {s.site: (s.age_ms, s.servers) for s in await self._listing.summaries(caller)}


def host_troubles(site: str, room: Room | None) -> Iterator[Trouble]:
    if room is None:
        return
    if room.hosts_open == 0:
        yield Trouble("critical", "no_hosts", site, "None of its hosts takes new servers.")
    for state, count in (("down", room.hosts_down), ("fenced", room.hosts_fenced)):
        if count:
            yield Trouble("warning", state, site, f"{count} of its {room.hosts} hosts are {state}.")
    for kind, count, what in (
        ("failing", room.hosts_failing, "fail their boots"),
        ("switched_off", room.hosts_switched_off, "were switched off by the site itself"),
        ("fence_held", room.hosts_not_fenced, "are silent, and could not be fenced"),
        ("bmc", room.bmcs_unfit, "have a BMC that fails its check"),
    ):
        if count:
            yield Trouble("warning", kind, site, f"{count} of its {room.hosts} hosts {what}.")


def heard_only_at(group: Group, report: GroupReport) -> str | None:
    """Seen from that site, the group may be well, as it is the site that may be cut off."""
    heard = {member.site for member in group.members if member.name in report.heard}
    is_spread = any(member.site not in heard for member in group.members)
    return heard.pop() if len(heard) == 1 and is_spread and not report.has_leader else None


def seen_only_here(region: str, site: str) -> Trouble:
    message = f"It answers only at {site}, which may be cut off from its other nodes."
    return Trouble("critical", "unreachable", region, message)


def _is_in(group: Group, region: str) -> bool:
    return group.region == region and not group.retired


def _sighting(group: Group, latest: Latest[GroupReport]) -> Sighting:
    report = latest.value
    if report is None:
        return Sighting(fault=latest.fault, is_pending=latest.is_pending)
    troubles = tuple(group_troubles(group.name, report))[:MAX_TROUBLES_A_GROUP]
    room, only_at = report.room, heard_only_at(group, report)
    return Sighting(
        report.has_leader, troubles, room, latest.age_ms, latest.fault, only_at, latest.is_pending
    )


def _from_survey(group: str, survey: Latest[dict[str, Sighting]] | None) -> Sighting:
    sighting = survey.value.get(group) if survey and survey.value else None
    if survey is None or sighting is None:
        fault = (survey and survey.fault) or "Its region does not know it yet."
        return Sighting(fault=fault, is_pending=bool(survey and survey.is_pending))
    age_ms = None if sighting.age_ms is None else sighting.age_ms + survey.age_ms
    why = survey if survey.fault else sighting
    return replace(sighting, age_ms=age_ms, fault=why.fault, is_pending=why.is_pending)


def _standing(group: Group, sighting: Sighting, listed: tuple[int | None, int] | None) -> Standing:
    name, room, troubles = group.name, sighting.room, list(sighting.troubles)
    age_ms, servers = listed or (None, None)
    state: State
    if sighting.fault and (
        not is_stale(age_ms) or (sighting.is_pending and group.kind == "region")
    ):
        # Its rows still arrive, or it has not had its time yet, so it is more likely slow than cut.
        state, troubles = "unknown", []
    elif sighting.fault:
        state, troubles = "unreachable", [Trouble("critical", "unreachable", name, sighting.fault)]
    elif not sighting.has_leader:
        state = "down"
    else:
        troubles += host_troubles(name, room)
        if listed and is_stale(age_ms):
            troubles.append(stale_listing(name, age_ms, "The nearest listing index"))
        state = "degraded" if troubles else "ok"
    if age_ms is None:
        servers = None
    return Standing(name, group.region, state, troubles, room, sighting.age_ms, age_ms, servers)
