"""How a long-lived process sets up its collector and its allocator."""

import ctypes
import gc

# Nearly all garbage goes by reference counting, so collections can be rare. A full one walks the
# whole heap and stalls every request, and is made rarer still.
GC_THRESHOLDS = (10_000, 10, 100)
# The allocator maps a block this large by itself, and so returns it as soon as it is freed.
LARGE_BLOCK_BYTES = 2 << 20
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3


def tune_memory() -> None:
    gc.set_threshold(*GC_THRESHOLDS)
    # Left to tune itself, glibc keeps a password hash's 16 MiB in every thread that ran one.
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, LARGE_BLOCK_BYTES)
        mallopt(_M_TRIM_THRESHOLD, 2 * LARGE_BLOCK_BYTES)
