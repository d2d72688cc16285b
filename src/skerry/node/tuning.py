"""How a long-lived process sets up its collector and its allocator."""

import ctypes
import gc
import mmap
import time
from contextlib import suppress
from pathlib import Path

from skerry.runtime import Runtime

# Nearly all garbage goes by reference counting, so collections can be rare. A full one walks the
# whole heap and stalls every request, and is made rarer still.
GC_THRESHOLDS = (10_000, 10, 100)
# The allocator maps a block this large by itself, and so returns it as soon as it is freed.
LARGE_BLOCK_BYTES = 2 << 20
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
HUGE_PAGE_BYTES = 2 << 20
LOOK_EVERY_S = 5.0
# Of a core, at two looks in a row. A quieter process gains too little for the memory that it takes.
BUSY_SHARE = 0.02
# Of the machine's memory. A lab's processes share pages, which huge ones would copy for each.
LEAST_AVAILABLE = 0.25
_MADV_COLLAPSE = 25


def tune_memory() -> None:
    gc.set_threshold(*GC_THRESHOLDS)
    # Left to tune itself, glibc keeps a password hash's 16 MiB in every thread that ran one.
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, LARGE_BLOCK_BYTES)
        mallopt(_M_TRIM_THRESHOLD, 2 * LARGE_BLOCK_BYTES)


async def keep_on_huge_pages(runtime: Runtime) -> None:
    """A process wakes with no address translation cached (journal/design/huge-pages.md)."""
    used_s, was_busy, moved_bytes = time.thread_time(), False, 0
    while True:
        await runtime.beat.sleep(LOOK_EVERY_S)
        before_s, used_s = used_s, time.thread_time()
        is_busy = used_s - before_s > BUSY_SHARE * LOOK_EVERY_S
        with suppress(OSError):
            is_due = is_busy and was_busy and abs(_resident_bytes() - moved_bytes) > HUGE_PAGE_BYTES
            if is_due and _available_share() > LEAST_AVAILABLE:
                await runtime.offload(use_huge_pages)
                moved_bytes = _resident_bytes()
        was_busy = is_busy


def _resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_bytes().split()[1]) * mmap.PAGESIZE


def _available_share() -> float:
    sizes = dict(line.split()[:2] for line in Path("/proc/meminfo").read_bytes().splitlines())
    return int(sizes.get(b"MemAvailable:", 0)) / int(sizes[b"MemTotal:"])


def use_huge_pages() -> None:
    """Move the heap as it is now, which Linux 6.1 can. At first that takes tens of milliseconds."""
    advise, guard_end = ctypes.CDLL(None).madvise, 0
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        span, access, _, _, _, *name = line.split()
        start, end = (int(address, 16) for address in span.split(b"-"))
        # What follows a guard is a thread's stack, and mostly unused.
        is_heap = access == b"rw-p" and name in ([], [b"[heap]"]) and start != guard_end
        if is_heap and end - start >= HUGE_PAGE_BYTES:
            advise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), _MADV_COLLAPSE)
        guard_end = end if access == b"---p" else 0
