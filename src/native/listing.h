/* The table behind listings (journal/design/native-table.md). listing/rows.py has a row's layout. */

#pragma once
#include <stdint.h>
#include <stdlib.h>

#include "native.h"

enum { ID_BYTES = 16, TAG_AT = 16, REVISION_AT = 24, OFFSET_AT = 32, PROJECT_AT = 34, SITES = 1 << 15 };

static inline uint64_t big_endian(const char *data, int size) {
    uint64_t number = 0;
    for (int at = 0; at < size; at++) number = number << 8 | (uint8_t)data[at];
    return number;
}

static inline Bytes bytes_in(PyObject *known_to_be_bytes) {
    Bytes bytes;
    read_bytes(known_to_be_bytes, &bytes);
    return bytes;
}

static inline uint64_t tag_of(Bytes row) { return big_endian(row.data + TAG_AT, 8); }
static inline long long revision_of(Bytes row) { return big_endian(row.data + REVISION_AT, 8); }
static inline int site_of(const char *id) { return big_endian(id + 8, 2) % SITES; }

/* It checks the frame and the body's first fields, so the next two cannot fail. */
bool read_row(PyObject *object, Bytes *row);
long long stamp_of(Bytes row);
Bytes project_in(Bytes row);
/* The row of its grave. `blanks` has each field as a deletion leaves it, or None if it stays. */
PyObject *remains_of(Bytes row, PyObject *blanks, long long revision, long long at_ms);

typedef struct { long long count, size_bytes; uint64_t digest; } Tally;
typedef struct Block Block;
typedef struct { PyObject base; Tally tally; Block **blocks; Py_ssize_t count, block_rows; } Shelf;
extern PyTypeObject *shelf_type;

#define TALLY_MEMBERS(type)                                                                            \
    MEMBER("count", T_LONGLONG, type, tally.count), MEMBER("digest", T_ULONGLONG, type, tally.digest), \
        MEMBER("size_bytes", T_LONGLONG, type, tally.size_bytes)

static inline void tally(Tally *sum, Bytes row, int sign) {
    sum->count += sign, sum->size_bytes += sign * row.size, sum->digest ^= tag_of(row);
}

/* With no position, a row stands by its id. With no row, it removes what stands there. */
bool shelf_set(Shelf *shelf, const char *id, PyObject *position, PyObject *row, double rank);
