"""A usage report, put together from every site's share, and from regions for the absent ones.

A site that does not answer may have used what it has not told its region, but only if it has held
some of the project's quota rights (journal/design/whole-bills.md).
"""

import asyncio
from collections import defaultdict
from contextlib import suppress
from itertools import groupby, islice
from math import fsum
from typing import NamedTuple

from skerry.compute.usage.at_site import SHARE, Line, Question, Share
from skerry.compute.usage.told import KNOWN, Ask, Known
from skerry.directory.nearby import abandon
from skerry.mapper import Homes, replace
from skerry.models.directory import Project
from skerry.net.topology import Group
from skerry.quota.usage import Inquirer
from skerry.runtime.errors import SkerryError

# After this, a site is waited for only if the project may have used it.
PROMPT_S = 1.0
SITE_TIMEOUT_S, REGION_TIMEOUT_S = 6.0, 3.0
# For all projects, each site sends a few times its even part of a page. The page then ends early
# if one site has more than that.
SPARE_FACTOR, LEAST_SERVERS = 4, 20


class Report(NamedTuple):
    hours: dict[str, tuple[float, ...]]
    lines: list[Line]
    has_more: bool
    split: tuple[int, int] | None
    silent: list[str]
    # Those of the silent sites that may have usage in the report's period.
    missed: list[str]
    # A site, and a period of which it may have lost some use.
    gaps: list[tuple[str, int, int]]
    # The retired sites that count in the totals. Their lines have gone with them.
    summed: list[str]


class Gathering:
    """`inquirer` asks about the question's project. With none, any absent site may have usage."""

    def __init__(self, homes: Homes, question: Question, inquirer: Inquirer | None) -> None:
        self._homes, self._question, self._inquirer = homes, question, inquirer
        self._shares: dict[str, Share] = {}
        self._known: dict[str, Known] = {}
        # The sites that have ever held the project's rights. None: any may have.
        self._holders: set[str] | None = None

    async def report(self, sites: list[Group]) -> Report:
        question, shares = self._question, self._shares
        serving = [site.name for site in sites if not site.retired]
        retired = [s for s in sites if s.retired and question.start_ms < self._end_of(s)]
        missed = await self._hear(serving, [site.name for site in retired])
        heard = [shares[site] for site in serving if site in shares]
        sources: list[Share | Known] = [*heard, *(self._known[site.name] for site in retired)]
        parts = defaultdict(list)
        for source in sources:
            for project_id, hours in source.hours.items():
                parts[project_id].append(hours)
        totals = {name: tuple(map(fsum, zip(*each, strict=True))) for name, each in parts.items()}
        split = next((source.split for source in sources if source.split), None)
        silent = [site for site in serving if site not in shares]
        gaps = [(site, *gap) for site, share in shares.items() for gap in share.gaps]
        gaps += [(site.name, *gap) for site in retired for gap in self._gaps_of(site)]
        summed = [s.name for s in retired if any(map(any, self._known[s.name].hours.values()))]
        page = _page(heard, question.servers)
        return Report(totals, *page, split, silent, missed, sorted(gaps), summed)

    async def _hear(self, serving: list[str], retired: list[str]) -> list[str]:
        """Returns those that it needed, and that did not answer."""
        homes, each, shares = self._homes, self._question, self._shares
        if each.project_id is None and serving:
            servers = max(LEAST_SERVERS, SPARE_FACTOR * each.servers // len(serving))
            each = replace(each, servers=min(each.servers, servers))

        async def ask(site: str) -> None:
            with suppress(SkerryError):
                call = homes.rpc.call_group
                shares[site] = await call(site, SHARE, each, SITE_TIMEOUT_S, PROMPT_S)

        asked = {site: asyncio.ensure_future(ask(site)) for site in serving}
        try:
            if asked:
                await asyncio.wait(asked.values(), timeout=PROMPT_S)
            while True:
                late = [site for site in serving if site not in shares]
                await self._ask_about([*(late if each.project_id else ()), *retired])
                needed = [site for site in late if self._may_have_usage(site)]
                await asyncio.gather(*(asked[site] for site in needed))
                missed = [site for site in needed if site not in shares]
                # A late answer may name another site that was paid.
                if missed or all(site not in shares for site in late):
                    return missed
        finally:
            abandon(asked.values())

    async def _ask_about(self, absent: list[str]) -> None:
        """The ledger is read after the sites, as a recount moves their payees into it."""
        homes, by_region = self._homes, defaultdict(list)
        for site in absent:
            if site not in self._known:
                self._known[site] = Known()
                by_region[homes.topology.group(site).region].append(site)

        async def ask_region(region: str, sites: list[str]) -> None:
            with suppress(SkerryError):
                asked, call = Ask(self._question, sites), homes.rpc.call_group
                self._known |= await call(region, KNOWN, asked, REGION_TIMEOUT_S, PROMPT_S)

        async def ask_ledger() -> None:
            self._holders = None
            shares = dict(self._shares)
            # A deleted project's ledger has forgotten its holders.
            if absent and self._inquirer and homes.local.row(Project, self._inquirer.project_id):
                with suppress(SkerryError):
                    ledger = await self._inquirer.ledger()
                    payees = {
                        site: share.payees
                        for site, share in shares.items()
                        if share.restored_at <= ledger.restores.get(site, 0)
                    }
                    self._holders = ledger.every_holder(payees)

        await asyncio.gather(ask_ledger(), *(ask_region(*each) for each in by_region.items()))

    def _may_have_held(self, site: str) -> bool:
        return self._holders is None or site in self._holders or self._known[site].may_have_used

    def _may_have_usage(self, site: str) -> bool:
        known = self._known.get(site, Known())
        if known.through_ms >= self._question.end_ms:
            return bool(known.split or known.gaps or any(map(any, known.hours.values())))
        return self._may_have_held(site)

    def _gaps_of(self, retired: Group) -> list[tuple[int, int]]:
        known, ended_ms = self._known[retired.name], self._end_of(retired)
        if retired.was_emptied and not known.has_hosts:
            return list(known.gaps)
        is_untold = known.through_ms < min(self._question.end_ms, ended_ms)
        has_gap = is_untold and self._may_have_held(retired.name)
        return [*known.gaps, *[(known.through_ms, ended_ms)] * has_gap]

    def _end_of(self, retired: Group) -> int:
        return retired.retired_at_ms or int(self._homes.runtime.clock.wall() * 1000)


def _page(shares: list[Share], servers: int) -> tuple[list[Line], bool]:
    """It ends where the first site that has more stopped, so that no server is skipped."""
    ends = [share.lines[-1].span.server_id for share in shares if share.has_more]
    last = min(ends, default=None)
    lines = [n for share in shares for n in share.lines if not last or n.span.server_id <= last]
    by_server = groupby(sorted(lines, key=_server_id), _server_id)
    page = [line for _, of_server in islice(by_server, servers) for line in of_server]
    return page, bool(ends) or len(page) < len(lines)


def _server_id(line: Line) -> str:
    return line.span.server_id
