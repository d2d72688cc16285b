"""What a page costs a lab's processes, kernel and wake-ups included.

It runs the peak load, with its listings sent only in every other second. The two halves share the
machine's moods, so their difference holds even on a busy one.
"""

import argparse
import multiprocessing
import time
from collections import Counter
from pathlib import Path

from skerry.lab.bench.driver import Driver
from skerry.lab.bench.run import Plan, run_bench
from skerry.lab.bench.usage import pids_by_role
from skerry.lab.control import Lab

ROLES = ("site nodes", "region nodes")
# A page is over by then, so the next half does not pay for it.
LAST_PAGE_AT_S = 0.85


def cpu_s(pids: list[int]) -> float:
    threads = (path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    return sum(int(path.read_text().split()[0]) for path in threads) / 1e9


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, default=Path("lab"))
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    context = multiprocessing.get_context("fork")
    pages, is_timing, list_once = context.Value("q"), context.Event(), Driver._listing

    async def list_in_even_seconds(driver: Driver, due: float) -> None:
        if time.time() % 2 < LAST_PAGE_AT_S:
            pages.value += 1
            await list_once(driver, due)

    def say(line: str) -> None:
        if "Timing starts" in line:
            is_timing.set()

    def bench() -> None:
        plan = Plan(options.seed, options.seconds + 3, keep=True)
        print(run_bench(options.dir, plan, say).lines()[-1])

    Driver._listing = list_in_even_seconds
    load = context.Process(target=bench)
    load.start()
    is_timing.wait()
    pids, extra = pids_by_role(Lab(options.dir).cluster), Counter[str]()
    time.sleep(-time.time() % 2)
    first_page, before = pages.value, {role: cpu_s(pids[role]) for role in ROLES}
    for second in range(options.seconds // 2 * 2):
        time.sleep(-time.time() % 1)
        after = {role: cpu_s(pids[role]) for role in ROLES}
        for role in ROLES:
            extra[role] += (after[role] - before[role]) * (-1) ** second
        before = after
    count = pages.value - first_page
    print(f"{count} pages; ms a page:", {r: round(extra[r] / count * 1000, 2) for r in ROLES})
    load.join()


if __name__ == "__main__":
    main()
