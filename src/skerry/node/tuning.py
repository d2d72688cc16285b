"""How a long-lived process sets up its collector and its allocator."""

import ctypes
import gc
from contextlib import suppress
from pathlib import Path

# Nearly all garbage goes by reference counting, so collections can be rare. A full one walks the
# whole heap and stalls every request, and is made rarer still.
GC_THRESHOLDS = (10_000, 10, 100)
# The allocator maps a block this large by itself, and so returns it as soon as it is freed.
LARGE_BLOCK_BYTES = 2 << 20
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
HUGE_PAGE_BYTES = 2 << 20
HUGE_PAGES_EVERY_S = 5.0
_MADV_COLLAPSE = 25


def tune_memory() -> None:
    gc.set_threshold(*GC_THRESHOLDS)
    # Left to tune itself, glibc keeps a password hash's 16 MiB in every thread that ran one.
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, LARGE_BLOCK_BYTES)
        mallopt(_M_TRIM_THRESHOLD, 2 * LARGE_BLOCK_BYTES)


def use_huge_pages() -> None:
    """Move the heap as it is now onto huge pages, which Linux 6.1 can (journal/design/commons.md).

    It takes more memory, and tens of milliseconds at first, so it is for a busy process's thread.
    """
    advise, guard_end = ctypes.CDLL(None).madvise, 0
    with suppress(OSError):
        for line in Path("/proc/self/maps").read_bytes().splitlines():
            span, access, _, _, _, *name = line.split()
            start, end = (int(address, 16) for address in span.split(b"-"))
            # What follows a guard is a thread's stack, and mostly unused.
            is_heap = access == b"rw-p" and name in ([], [b"[heap]"]) and start != guard_end
            if is_heap and end - start >= HUGE_PAGE_BYTES:
                advise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), _MADV_COLLAPSE)
            guard_end = end if access == b"---p" else 0
