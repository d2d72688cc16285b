"""What one index node of 400,000 servers spends on each kind of page, and its longest turn."""

import asyncio
import gc
import statistics
import time
from collections import defaultdict

import psutil

from experiments.listing.load import Load
from skerry.listing import ListQuery, rows
from skerry.listing.access import check_query
from skerry.listing.copies.index import Index
from skerry.listing.copies.search import Searcher, Sought
from skerry.listing.copies.shelf import rows_of
from skerry.listing.copies.site_copy import Update
from skerry.listing.protocol import Codec
from skerry.mapper import replace
from skerry.runtime import real_runtime

SERVERS = 400_000
REPEATS = 9


def build(load: Load, index: Index) -> None:
    by_site = defaultdict(list)
    for number in range(SERVERS):
        site, server = load.server(number * 0.2)
        by_site[site].append(rows.pack(replace(load.booted(server), revision=number + 1)))
    longest_ms = 0.0
    for site, packed in by_site.items():
        digest = rows.digest_of(packed)
        began = time.thread_time()
        index.apply(Update(site, SERVERS, digest, 0, tuple(packed), b"", True))
        longest_ms = max(longest_ms, (time.thread_time() - began) * 1000)
    largest = max(map(len, by_site.values()))
    print(f"loading the largest site whole ({largest} servers): {longest_ms:.0f} ms")


async def watch_turns(turns_ms: list[float]) -> None:
    while True:
        began = time.thread_time()
        await asyncio.sleep(0)
        turns_ms.append((time.thread_time() - began) * 1000)


async def main() -> None:
    runtime, load, codec = real_runtime(), Load(1, 300, 5000, SERVERS), Codec()
    index, resident = Index(runtime.clock), psutil.Process().memory_info().rss
    build(load, index)
    print(f"memory: {(psutil.Process().memory_info().rss - resident) >> 20} MB")
    gc.collect()
    searcher = Searcher(runtime, index)

    async def page(query: ListQuery) -> tuple[float, int, int]:
        began = time.thread_time()
        after = query.position_at(query.marker) if query.marker else None
        found = await searcher.find(Sought(query, check_query(query), after, query.limit))
        size = len(codec.compress(rows.join_bodies(found.rows)))
        return (time.thread_time() - began) * 1000, len(found.rows), size

    big = ListQuery(project_id=load.projects[0], limit=100)
    shelf = index.shelves[load.projects[0].encode()]
    old = rows.unpack(rows_of(shelf.blocks()[0])[-1])
    everything = replace(big, project_id=None)
    kinds = {
        "tenant of about 200": replace(big, project_id=load.projects[219]),
        f"tenant of {shelf.count}": big,
        "  1,000 rows": replace(big, limit=1000),
        "  deep page": replace(big, marker=old.id),
        "  by name": replace(big, name__matches=old.name),
        "  by pattern": replace(big, name__matches="^web-00000[0-9]+$"),
        "  by a hostile pattern": replace(big, name__matches="[^x]*[0-4][^x]{40}x"),
        "  status ERROR": replace(big, status__in=("ERROR",)),
        "  by host": replace(big, host=old.host),
        "  sorted by name": replace(big, sort="name"),
        "every project": everything,
        "  deep page ": replace(everything, marker=old.id),
        "  by name ": replace(everything, name__matches=old.name),
        "  status ERROR ": replace(everything, status__in=("ERROR",)),
    }
    for label, query in kinds.items():
        turns_ms: list[float] = []
        watcher = asyncio.create_task(watch_turns(turns_ms))
        await asyncio.sleep(0)
        samples = []
        for _ in range(1 + REPEATS):
            samples.append(await page(query))
            await asyncio.sleep(0)
        watcher.cancel()
        first_ms, count, size = samples[0]
        later_ms = statistics.median(ms for ms, _, _ in samples[1:])
        print(
            f"{label:24} first {first_ms:7.1f} ms, then {later_ms:6.2f} ms; "
            f"{count:4} rows in {size:5} bytes; longest turn {max(turns_ms):.1f} ms"
        )
    await runtime.stop()


if __name__ == "__main__":
    asyncio.run(main())
