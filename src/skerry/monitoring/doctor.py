"""Examines a fleet with an operator's certificate."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from functools import partial

from msgspec import Struct

from skerry.compute.site.host_admin import HostAdmin
from skerry.directory.moves.heir import STANDING, Standing
from skerry.listing.protocol import SUMMARIES
from skerry.mapper import Homes, replace
from skerry.models.quota import NOTHING
from skerry.monitoring.books import INSPECT, Inspection, Stranded
from skerry.monitoring.homes import home_troubles
from skerry.monitoring.image_copies import image_troubles
from skerry.monitoring.overspending import find_overspending
from skerry.monitoring.reports import Ask, ask_group
from skerry.monitoring.troubles import Trouble, group_troubles, is_stale, stale_listing
from skerry.net.topology import Group
from skerry.runtime.errors import SkerryError, Unavailable

GROUPS_AT_ONCE = 128
TIMEOUT_S = 5.0
# The cross-check's other kinds mean that records contradict each other.
_ROUTINE_FINDINGS = {"down", "fenced", "unchecked", "unknown_guest", "overcommit", "stuck"}
_ROUTINE_FINDINGS |= {
    "fake_host",
    "fake_guest",
    "unfiltered",
    "split_group",
    "short_volume",
    "failed_volume",
    "short_set",
    "lost_set",
}
_ROUTINE_FINDINGS |= {"failing", "switched_off", "fence_held", "fence_failed", "bmc"}
_ROUTINE_FINDINGS |= {"short_room", "old_release"}
_UNFIT_TO_JUDGE = {"replica", "index"}


class Diagnosis(Struct, frozen=True):
    groups: int
    replicas: int
    hosts: int
    sites_cross_checked: int
    troubles: list[Trouble]
    stranded: list[Stranded]


async def diagnose(
    homes: Homes,
    groups: list[Group],
    cross_check: bool = True,
    progress: Callable[[str], None] = lambda _: None,
) -> Diagnosis:
    return await _Examination(homes, groups, progress).run(cross_check)


class _Examination:
    def __init__(self, homes: Homes, groups: list[Group], progress: Callable[[str], None]) -> None:
        self._homes, self._groups, self._progress = homes, groups, progress
        self._turns = asyncio.Semaphore(GROUPS_AT_ONCE)
        self._troubles: list[Trouble] = []
        self._stranded: dict[tuple[str, str], Stranded] = {}
        # The groups from which the rest of the fleet can get no decision now.
        self._silent: set[str] = set()
        self._replicas = self._hosts = self._cross_checked = 0
        self._stale: dict[str, Trouble] = {}

    async def run(self, cross_check: bool) -> Diagnosis:
        self._progress(f"Asking {len(self._groups)} groups about their replicas")
        await self._for_each(self._groups, self._hear, "its replicas")
        serving = [group for group in self._groups if group.name not in self._silent]
        regions = [r for r in self._homes.topology.regions() if r.name not in self._silent]
        self._progress("Reading listing feeds and quota ledgers")
        wanted = {group.name for group in serving}
        await self._for_each(regions, partial(self._read_index, wanted), "its listing index")
        self._find_cut_sites()
        await self._check_homes(regions)
        # Any site may have paid a silent one.
        others = self._homes.topology.sites() if self._silent else []
        payers = {g.name: g for g in (*regions, *others) if g.name not in self._silent}
        await self._for_each(payers.values(), self._inspect_books, "its quota books")
        if cross_check:
            sites = [group for group in serving if group.kind == "site"]
            self._progress(f"Comparing claims, quota and guests at {len(sites)} sites")
            await self._for_each(sites, self._cross_check, "its claims and guests")
            ask_each = partial(self._for_each, [*regions, *sites], what="its quota's use")
            self._troubles += await find_overspending(self._homes, ask_each)
        stranded = [s for s in self._stranded.values() if s.held.at_least(NOTHING)]
        stranded.sort(key=lambda s: (s.site, -s.held.cores))
        troubles = [*self._troubles, *self._stale.values(), *_sum_up(stranded)]
        troubles += [
            Trouble("warning", "token_key", member.name, "Its key for tokens was withdrawn.")
            for group in self._groups
            for member in group.members
            if member.withdrawn_token_keys
        ]
        troubles.sort(key=lambda t: (t.severity, t.subject, t.kind, t.message))
        counts = (len(self._groups), self._replicas, self._hosts, self._cross_checked)
        return Diagnosis(*counts, troubles, stranded)

    async def _check_homes(self, regions: list[Group]) -> None:
        homes, standings = self._homes, dict[str, Standing]()

        async def ask(region: Group) -> None:
            with suppress(SkerryError):  # Its other checks say why, unless it runs 0.6.0.
                standings[region.name] = await homes.read(region.name, STANDING, None, TIMEOUT_S)

        await self._for_each(regions, ask, "its slots")
        wanted = {group.name for group in self._groups}
        found = home_troubles(homes.topology, standings, self._silent)
        self._troubles += [trouble for trouble in found if trouble.subject in wanted]

    def _find_cut_sites(self) -> None:
        """An operator may have a way into a site, such as its LAN, that the fleet does not."""
        for deaf in [t for t in self._troubles if t.kind == "directory_feed"]:
            if unheard := self._stale.pop(deaf.subject, None):
                message = f"{deaf.message} {unheard.message}"
                self._troubles.remove(deaf)
                self._troubles.append(Trouble("critical", "cut_off", deaf.subject, message))
                self._silent.add(deaf.subject)

    async def _for_each(
        self, groups: Iterable[Group], check: Callable[[Group], Awaitable[None]], what: str
    ) -> None:
        async def run(group: Group) -> None:
            async with self._turns:
                try:
                    await check(group)
                except SkerryError as error:
                    message = f"Cannot check {what}: {error}"
                    self._troubles.append(Trouble("warning", "unchecked", group.name, message))

        await asyncio.gather(*map(run, groups))

    async def _hear(self, group: Group) -> None:
        name = group.name
        try:
            report = await ask_group(self._homes, name, Ask(None), TIMEOUT_S)
        except Unavailable as error:
            self._silent.add(name)
            message = f"None of its {len(group.members)} nodes answers: {error.details['cause']}"
            self._troubles.append(Trouble("critical", "unreachable", name, message))
            return
        self._troubles += group_troubles(name, report)
        self._troubles += [Trouble("warning", "awaiting", name, str(w)) for w in report.awaited]
        self._replicas += len(report.heard)
        self._hosts += report.room.hosts if report.room else 0
        if not report.has_leader:
            self._silent.add(name)
        self._troubles.extend(await image_troubles(self._homes.rpc, name, report, TIMEOUT_S))

    async def _read_index(self, wanted: set[str], region: Group) -> None:
        """Every index node, as a feed can lag on one path alone, but not one that is itself cut."""
        known_bad = {t.subject for t in self._troubles if t.kind in _UNFIT_TO_JUDGE}
        for member in region.members:
            if not member.keeps_index or member.name in known_bad or member.site in self._silent:
                continue
            summaries = await self._homes.rpc.call(member.name, SUMMARIES, "", TIMEOUT_S)
            stale = sum(is_stale(summary.age_ms) for summary in summaries)
            if stale > 1 and stale >= len(summaries) - 1:
                message = f"Its index has nothing recent of {stale} of the {len(summaries)} sites."
                self._troubles.append(Trouble("warning", "index", member.name, message))
                continue
            for summary in summaries:
                if summary.site in wanted and is_stale(summary.age_ms):
                    trouble = stale_listing(summary.site, summary.age_ms, member.name)
                    self._stale.setdefault(summary.site, trouble)

    async def _inspect_books(self, lender: Group) -> None:
        after: str | None = ""
        while after is not None:
            asked = Inspection(frozenset(self._silent), after)
            page = await self._homes.read(lender.name, INSPECT, asked, TIMEOUT_S)
            self._troubles += page.troubles
            for rights in page.stranded:
                key = rights.site, rights.project_id
                held = self._stranded[key].held if key in self._stranded else NOTHING
                self._stranded[key] = replace(rights, held=held + rights.held)
            after = page.next_after

    async def _cross_check(self, site: Group) -> None:
        for found in await HostAdmin(self._homes).cross_check(None, site.name):
            is_named = found.subject.startswith(site.name)
            subject = found.subject if is_named else f"{site.name}: {found.subject}"
            is_routine = found.kind in _ROUTINE_FINDINGS
            self._troubles.append(
                Trouble("warning" if is_routine else "critical", found.kind, subject, found.message)
            )
        self._cross_checked += 1


def _sum_up(stranded: list[Stranded]) -> list[Trouble]:
    by_site = defaultdict(list)
    for rights in stranded:
        by_site[rights.site].append(rights)
    troubles = []
    for site, rows in by_site.items():
        held = sum((row.held for row in rows), NOTHING)
        projects = len({row.project_id for row in rows})
        message = (
            f"It holds rights to about {held.cores} cores, in use or idle, "
            f"for {projects} project{'s' * (projects != 1)}."
        )
        troubles.append(Trouble("warning", "stranded_rights", site, message))
    return troubles
