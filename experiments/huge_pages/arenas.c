/* Preloaded, it lays Python's 1 MiB arenas side by side, so that huge pages can cover them.
 * It never reuses a freed arena's address, so it suits only a lab's run. See collapse.py. */
#define _GNU_SOURCE
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#define ARENA (1L << 20)
#define HUGE_PAGE (2L << 20)
#define REGION (1L << 32)

static long next, end;

void *mmap64(void *at, size_t size, int protection, int flags, int file, off64_t offset) {
    if (!at && size == ARENA && file == -1) {
        if (!next) {
            long start = syscall(SYS_mmap, 0, REGION, protection, flags | MAP_NORESERVE, -1, 0);
            if (start == -1) return MAP_FAILED;
            next = (start + HUGE_PAGE) & -HUGE_PAGE;
            end = start + REGION;
            madvise((void *)next, end - next, MADV_HUGEPAGE);
        }
        if (next + ARENA <= end) return (void *)((next += ARENA) - ARENA);
    }
    return (void *)syscall(SYS_mmap, at, size, protection, flags, file, offset);
}
