"""A site's leader gives its region the sums of all its usage, now and then (`told.py`)."""

import asyncio
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from hashlib import blake2b

import msgspec

from skerry.compute.site.settings import require_all_known
from skerry.compute.usage import lapses, sums, told
from skerry.compute.usage.at_site import present_spans
from skerry.compute.usage.sums import Tally
from skerry.mapper import Homes, Reader
from skerry.mapper.large_tables import resumable
from skerry.models.hosts import Host
from skerry.models.usage import PeriodSum, ToldSums, UsageSum, UsedSpan
from skerry.runtime.repeating import repeat

# A site that is destroyed takes up to this much of its usage with it.
EVERY_S = 3600.0
# So that the sites of a fleet that starts together do not all tell at once.
FIRST_AFTER_S = (60.0, 600.0)
RETRY_S = (10.0, 600.0)
TIMEOUT_S = 10.0


def has_hosts(reader: Reader) -> bool:
    return reader.query(Host).first() is not None


async def keep_telling(homes: Homes, is_due: asyncio.Event) -> None:
    """`is_due` is set when the site loses its last host, or gains its first."""
    runtime = homes.runtime
    with suppress(TimeoutError):
        await asyncio.wait_for(is_due.wait(), runtime.random.uniform(*FIRST_AFTER_S))
    await repeat(
        runtime, "tell usage", lambda: _tell(homes), every_s=EVERY_S, wake=is_due, retry_s=RETRY_S
    )


async def _tell(homes: Homes) -> None:
    region = homes.topology.group(homes.site).region
    number = await homes.write(region, told.BEGIN, None, TIMEOUT_S)
    # The rows are read after the time, so they lack no change from before it.
    now_ms = await homes.write_now(lambda tx: tx.now_ms)
    require_all_known(homes.local, homes.site)
    reader = Reader(homes.replica.view.frozen(), homes.rpc.identity)
    rows = await homes.runtime.long_work.collect("usage", _rows(reader, homes.site, now_ms))
    after = ""
    for first in range(0, len(rows) + 1, told.PROJECTS_A_CALL):
        some = rows[first : first + told.PROJECTS_A_CALL]
        is_last = len(some) < told.PROJECTS_A_CALL
        through = told.PAST_THE_LAST if is_last else some[-1].project_id
        offer = told.Offer(number, after, through, {row.project_id: row.digest for row in some})
        if lacking := await homes.write(region, told.OFFER, offer, TIMEOUT_S):
            delivery = told.Delivery(number, [row for row in some if row.project_id in lacking])
            await homes.write(region, told.DELIVER, delivery, TIMEOUT_S)
        after = through
    end = told.End(number, now_ms, tuple(lapses.gaps(reader, 0, now_ms)), has_hosts(reader))
    await homes.write(region, told.END, end, TIMEOUT_S)


def _rows(reader: Reader, site: str, now_ms: int) -> Iterator[ToldSums | None]:
    tallies = defaultdict[str, list[Tally]](list)
    for row in resumable(reader.query(UsageSum)):
        tallies[row.project_id].append(Tally.of(row))
        yield None
    for span in resumable(reader.query(UsedSpan)):
        tallies[span.project_id] += sums.start_and_end(span)
        yield None
    for present in present_spans(reader, None, now_ms):
        if present:
            span, state = present
            tallies[span.project_id] += sums.start_and_end(span)[: 1 if state else 2]
        yield None
    for project_id in sorted(tallies):
        periods = sorted(sums.by_period(tallies[project_id], now_ms).items())
        found = tuple(PeriodSum(start, end, *tally.as_stored()) for (start, end), tally in periods)
        digest = blake2b(msgspec.msgpack.encode(found), digest_size=16).digest()
        yield ToldSums(site=site, project_id=project_id, digest=digest, sums=found)
