"""A simulated site on a thin link is asked for more pages than the link carries.

    python -m benchmarks.thin_link --times 2 --seeds 3
    python -m benchmarks.thin_link --without-window

The link has an endless buffer and loses nothing. Another site reads a server across it meanwhile.
"""

import argparse
import logging
import math

from simulation.fleet import Fleet, Layout
from simulation.world import World
from skerry.net import page_window
from tests.overload.loads import is_whole, since, steadily, took_s
from tests.overload.test_thin_links import BYTES_PER_S, FAR, THIN, pages_at, with_a_large_page

SETTLED_AFTER_S, LAST_ANSWER_S = 8, 11


def measure(world, times, seconds):
    fleet = with_a_large_page(Fleet(world, Layout(sites=4)).start())
    world.internet.thin_sites[THIN], settled_at = BYTES_PER_S, world.now + SETTLED_AFTER_S
    pages = pages_at(fleet, THIN, times * fleet.pages_per_s, seconds)
    across = steadily(world, 4, seconds, lambda _: fleet.tenant.at(FAR).begin("GET", fleet.watched))
    world.run_for(seconds + LAST_ANSWER_S)
    pages, across = since(pages, settled_at), since(across, settled_at)
    others = [page for page in pages if not is_whole(page)]
    cells = [f"{1 - len(others) / len(pages):.0%} of pages whole"]
    for name, calls in ("the other pages", others), ("reads across", across):
        if calls:
            cells.append(f"{name} p50 {took_s(calls, 50):.2f} s, p99 {took_s(calls, 99):.2f} s")
    return "; ".join(cells)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--times", type=float, default=2, help="what the link carries")
    parser.add_argument("--seconds", type=float, default=17)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--without-window", action="store_true")
    given = parser.parse_args()
    logging.disable()
    if given.without_window:
        page_window.FIRST_BYTES = page_window.LEAST_BYTES = page_window.MOST_BYTES = math.inf
    for seed in range(1, given.seeds + 1):
        with World(seed) as world:
            print(f"seed {seed}: {measure(world, given.times, SETTLED_AFTER_S + given.seconds)}")
