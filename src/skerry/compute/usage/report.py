"""A usage report, put together from every site's share."""

import asyncio
from collections import defaultdict
from contextlib import suppress
from itertools import groupby, islice
from math import fsum
from typing import NamedTuple

from skerry.compute.usage import users
from skerry.compute.usage.at_site import SHARE, Line, Question, Share
from skerry.directory.nearby import abandon
from skerry.mapper import Homes, replace
from skerry.runtime.errors import SkerryError

# After this, a site is waited for only if the project may have used it.
PROMPT_S = 1.0
SITE_TIMEOUT_S = 6.0
# For all projects, each site sends a few times its even part of a page. The page then ends early
# if one site has more than that.
SPARE_FACTOR, LEAST_SERVERS = 4, 20


class Report(NamedTuple):
    hours: dict[str, tuple[float, ...]]
    lines: list[Line]
    has_more: bool
    split: tuple[int, int] | None
    silent: list[str]
    # Those of the silent sites whose regions cannot say that the project never used them.
    missed: list[str]
    # A site, and a period of which it may have lost some use.
    gaps: list[tuple[str, int, int]]


async def gather(homes: Homes, question: Question, sites: list[str]) -> Report:
    shares: dict[str, Share] = {}
    each = question
    if question.project_id is None and sites:
        servers = max(LEAST_SERVERS, SPARE_FACTOR * question.servers // len(sites))
        each = replace(question, servers=min(question.servers, servers))

    async def ask(site: str) -> None:
        with suppress(SkerryError):
            shares[site] = await homes.rpc.call_group(site, SHARE, each, SITE_TIMEOUT_S, PROMPT_S)

    asked = {site: asyncio.ensure_future(ask(site)) for site in sites}
    try:
        if asked:
            await asyncio.wait(asked.values(), timeout=PROMPT_S)
        needed = await _needed(homes, question.project_id, [s for s in sites if s not in shares])
        await asyncio.gather(*(asked[site] for site in needed))
    finally:
        abandon(asked.values())
    heard = [shares[site] for site in sites if site in shares]
    parts = defaultdict(list)
    for share in heard:
        for project_id, hours in share.hours.items():
            parts[project_id].append(hours)
    totals = {project: tuple(map(fsum, zip(*each, strict=True))) for project, each in parts.items()}
    split = next((share.split for share in heard if share.split), None)
    silent, missed = ([site for site in some if site not in shares] for some in (sites, needed))
    gaps = sorted((site, *gap) for site, share in shares.items() for gap in share.gaps)
    return Report(totals, *_page(heard, question.servers), split, silent, missed, gaps)


async def _needed(homes: Homes, project_id: str | None, late: list[str]) -> list[str]:
    if project_id is None:
        return late
    by_region = defaultdict(list)
    for site in late:
        by_region[homes.topology.group(site).region].append(site)

    async def ask(region: str, sites: list[str]) -> list[str]:
        with suppress(SkerryError):
            return await users.may_have_used(homes, region, project_id, sites)
        return sites

    answers = await asyncio.gather(*(ask(*each) for each in by_region.items()))
    return sorted(site for sites in answers for site in sites)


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
