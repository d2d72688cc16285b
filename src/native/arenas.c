/* Lays Python's arenas side by side, so that huge pages can cover them (journal/design/huge-pages.md).

Left to itself, Python maps each arena alone, and they end up between the shared libraries. */

#include <stdint.h>
#include <sys/mman.h>

#include "native.h"

#define ARENA_BYTES (1L << 20)
#define HUGE_PAGE_BYTES (2L << 20)
#define STRETCH_BYTES (64L << 20)

typedef struct {
    void *context;
    void *(*take)(void *, size_t);
    void (*give_back)(void *, void *, size_t);
} Allocator;

/* It is documented but outside the stable ABI, so a later Python may lack it. */
void PyObject_SetArenaAllocator(Allocator *) __attribute__((weak, visibility("default")));

/* Python asks for an arena only under its lock. Each spare one begins with the next one's address. */
static char *unused, *unused_end;
static void *spare;

static char *map(size_t size) {
    char *start = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return start == MAP_FAILED ? NULL : start;
}

static void *take(void *context, size_t size) {
    if (size != ARENA_BYTES) return map(size);
    void *arena = spare;
    if (arena) {
        spare = *(void **)arena;
        return arena;
    }
    if (unused == unused_end) {
        char *start = map(STRETCH_BYTES + HUGE_PAGE_BYTES);
        if (!start) return map(size);
        unused = start + -(uintptr_t)start % HUGE_PAGE_BYTES;
        unused_end = unused + STRETCH_BYTES;
    }
    return (unused += size) - size;
}

/* It also gets the arenas that Python mapped before. */
static void give_back(void *context, void *arena, size_t size) {
    if (size != ARENA_BYTES) return (void)munmap(arena, size);
    madvise(arena, size, MADV_DONTNEED);
    *(void **)arena = spare;
    spare = arena;
}

static PyObject *gather_arenas(PyObject *module, PyObject *nothing) {
    if (PyObject_SetArenaAllocator) PyObject_SetArenaAllocator(&(Allocator){NULL, take, give_back});
    return kept(Py_None);
}

bool add_arenas(PyObject *module) {
    static PyMethodDef functions[] = {METHOD("gather_arenas", gather_arenas, METH_NOARGS), {0}};
    return PyModule_AddFunctions(module, functions) == 0;
}
