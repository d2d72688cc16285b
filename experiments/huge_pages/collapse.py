"""Moves the heaps of a running lab's nodes and agents onto huge pages. Needs root and Linux 6.1.

gcc -O2 -shared -fPIC experiments/huge_pages/arenas.c -o arenas.so
LD_PRELOAD=$PWD/arenas.so GLIBC_TUNABLES=glibc.malloc.hugetlb=1 skerry lab up --sites 10
python experiments/huge_pages/collapse.py lab    # during the bench's warm-up
"""

import ctypes
import json
import os
import sys
from collections.abc import Iterator
from pathlib import Path

HUGE_PAGE_BYTES = 2 << 20
THREAD_STACK_BYTES = 8 << 20
PROCESS_MADVISE, MADV_COLLAPSE = 440, 25


def heap_pages(pid: int) -> Iterator[int]:
    for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
        span, access, _, _, _, *name = line.split()
        start, end = (int(address, 16) for address in span.split("-"))
        if access == "rw-p" and name in ([], ["[heap]"]) and end - start != THREAD_STACK_BYTES:
            first = start + -start % HUGE_PAGE_BYTES
            yield from range(first, end - HUGE_PAGE_BYTES + 1, HUGE_PAGE_BYTES)


def collapse(pid: int) -> int:
    """Returns how many huge pages it now has. The kernel refuses a range that was never used."""
    syscall, process = ctypes.CDLL(None).syscall, os.pidfd_open(pid)
    ranges = ((ctypes.c_size_t * 2)(page, HUGE_PAGE_BYTES) for page in heap_pages(pid))
    count = sum(syscall(PROCESS_MADVISE, process, one, 1, MADV_COLLAPSE, 0) > 0 for one in ranges)
    os.close(process)
    return count


def main(lab: Path) -> None:
    cluster = json.loads((lab / "cluster.json").read_text())
    nodes = [node for group in cluster["sites"] + cluster["regions"] for node in group["nodes"]]
    agents = [site["agent"] for site in cluster["sites"]]
    pids = [process["pid"] for process in nodes + agents if process["pid"]]
    print(f"{sum(map(collapse, pids)) * 2 / len(pids):.0f} MiB a process on huge pages")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
