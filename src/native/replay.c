/* The leader's side of a script: it checks, adds, stamps and writes, or else does nothing.

src/skerry/store/prepared/script.py gives the format. A script that cannot be read is in doubt like
any other, so the first pass reads all of it, and only the second writes. */

#include <limits.h>
#include <stdlib.h>

#include "native.h"

#define TIME_BYTES 6
#define ID_TIME_BYTES 13
#define LONGEST_NUMBER 9

/* A place in MessagePack. Once it has failed, it yields only zeros and empty spans. */
typedef struct { const unsigned char *at, *end; bool has_failed; } Cursor;
typedef struct { const unsigned char *data; Py_ssize_t size; } Span;
/* `row` is where a value is put together, and has room for any that the script can make. */
typedef struct { Draft *draft; long long revision; unsigned char *row; } Replay;

static bool require(Cursor *in, bool condition) {
    if (!condition) in->has_failed = true, in->at = in->end;
    return !in->has_failed;
}

static Span take(Cursor *in, unsigned long long size) {
    if (!require(in, size <= (size_t)(in->end - in->at))) return (Span){in->end, 0};
    in->at += size;
    return (Span){in->at - size, size};
}

static unsigned long long big_endian(Cursor *in, int width) {
    Span digits = take(in, width);
    unsigned long long value = 0;
    for (Py_ssize_t i = 0; i < digits.size; i++) value = value << 8 | digits.data[i];
    return value;
}

static long long number(Cursor *in) {
    unsigned tag = big_endian(in, 1);
    if (tag < 0x80 || tag >= 0xE0) return (signed char)tag;
    if (!require(in, 0xCC <= tag && tag <= 0xD3)) return 0;
    int width = 1 << (tag & 3), spare_bits = 64 - 8 * width;
    unsigned long long value = big_endian(in, width);
    if (tag >= 0xD0) return (long long)(value << spare_bits) >> spare_bits;
    return require(in, value <= LLONG_MAX) ? (long long)value : 0;
}

static size_t header(Cursor *in, unsigned short_tag, unsigned long_tag) {
    unsigned tag = big_endian(in, 1);
    if ((tag & 0xF0) == short_tag) return tag & 0x0F;
    return require(in, tag == long_tag) ? big_endian(in, 2) : 0;
}

static size_t array(Cursor *in) { return header(in, 0x90, 0xDC); }
static size_t map(Cursor *in) { return header(in, 0x80, 0xDE); }

static Span binary(Cursor *in) {
    unsigned tag = big_endian(in, 1);
    return take(in, require(in, tag == 0xC4 || tag == 0xC5) ? big_endian(in, tag - 0xC3) : 0);
}

static bool takes_nil(Cursor *in) { return in->at < in->end && *in->at == 0xC0 && ++in->at; }

static Cursor cursor_over(Span span) { return (Cursor){span.data, span.data + span.size}; }
static bool are_same(Span a, Span b) { return a.size == b.size && !memcmp(a.data, b.data, a.size); }
static PyObject *bytes_of(Span span) { return PyBytes_FromStringAndSize((char *)span.data, span.size); }
static Span span_of(Bytes bytes) { return (Span){(unsigned char *)bytes.data, bytes.size}; }

static unsigned char *put_span(unsigned char *out, Span span) {
    memcpy(out, span.data, span.size);
    return out + span.size;
}

/* In as few bytes as the mapper's encoder takes, since listings compare rows by their hashes. */
static unsigned char *put_number(unsigned char *out, unsigned long long value) {
    int order = value >> 32 ? 3 : value >> 16 ? 2 : value >> 8 ? 1 : 0;
    if (value >= 0x80) *out++ = 0xCC + order;
    for (int shift = (8 << order) - 8; shift >= 0; shift -= 8) *out++ = value >> shift;
    return out;
}

/* The value of the key that comes next, until the draft is written to. No data if it has none. */
static Span stored(Replay *replay, Cursor *in) {
    Layers *layers = replay->draft->layers;
    PyObject *key = bytes_of(binary(in));
    PyObject *value = require(in, key) ? newest_value(&layers->values, layers->in_flight, key) : NULL;
    Py_DecRef(key);
    Bytes found;
    return value && require(in, read_bytes(value, &found)) ? span_of(found) : (Span){0};
}

static void check_read(Replay *replay, Cursor *in) {
    Span value = stored(replay, in);
    require(in, takes_nil(in) ? !value.data : value.data && are_same(value, binary(in)));
}

static void check_empty(Replay *replay, Cursor *in) {
    Layers *layers = replay->draft->layers;
    require(in, array(in) == 2);
    PyObject *range[3] = {bytes_of(binary(in)), NULL, Py_None}, *scan = NULL;
    if (range[0] && (range[1] = bytes_of(binary(in))))
        scan = index_scan(layers->index, range, 3, layers, layers->in_flight);
    PyObject *found = scan ? PyIter_Next(scan) : NULL;
    require(in, !found && !PyErr_Occurred());
    Py_DecRef(found), Py_DecRef(scan), Py_DecRef(range[0]), Py_DecRef(range[1]);
}

/* Checks a tally, and returns its new row. That has no data if the tally only reads. */
static Span added(Replay *replay, Cursor *in, Span *key) {
    require(in, array(in) == 3);
    Cursor at_key = *in;
    *key = binary(&at_key);
    Span value = stored(replay, in);
    size_t count = array(in);
    Cursor pieces = *in;
    for (size_t i = 0; i < count; i++) binary(in);
    size_t sums = array(in);
    if (!require(in, value.data && count >= 2 && (!sums || sums == count - 2))) return (Span){0};
    Cursor old = cursor_over(value);
    unsigned char *out = replay->row;
    for (size_t i = 0; i < count && !in->has_failed; i++) {
        Span piece = binary(&pieces);
        require(in, are_same(piece, take(&old, piece.size)));
        out = put_span(out, piece);
        if (i == count - 1) break;
        long long counter = number(&old);
        if (i && sums) {
            require(in, array(in) == 2 && !__builtin_add_overflow(counter, number(in), &counter));
            require(in, 0 <= counter && counter <= number(in));
        }
        out = put_number(out, i ? counter : replay->revision);
    }
    require(in, !old.has_failed && old.at == old.end);
    return sums ? (Span){replay->row, out - replay->row} : (Span){0};
}

static Span joined(Replay *replay, Cursor *in) {
    unsigned char *out = replay->row;
    for (size_t left = array(in); left-- && !in->has_failed;) {
        out = put_span(out, binary(in));
        if (left) out = put_number(out, replay->revision);
    }
    return (Span){replay->row, out - replay->row};
}

static bool put_row(Replay *replay, Span key, Span value) {
    PyObject *name = bytes_of(key), *row = !name ? NULL : value.data ? bytes_of(value) : kept(Py_None);
    PyObject *done = row ? draft_write(replay->draft, name, row) : NULL;
    Py_DecRef(done), Py_DecRef(row), Py_DecRef(name);
    return done != NULL;
}

static PyObject *doubted(void) { return PyErr_Occurred() ? NULL : kept(Py_None); }

static PyObject *act(Replay *replay, Cursor in) {
    Span key;
    require(&in, array(&in) == 6);
    for (size_t left = map(&in); left-- && !in.has_failed;) check_read(replay, &in);
    for (size_t left = array(&in); left-- && !in.has_failed;) check_empty(replay, &in);
    Cursor again = in;
    for (size_t left = array(&in); left-- && !in.has_failed;) added(replay, &in, &key);
    for (size_t left = map(&in); left-- && !in.has_failed;)
        if (binary(&in), !takes_nil(&in)) joined(replay, &in);
    joined(replay, &in);
    Span rest = binary(&in);
    if (!require(&in, in.at == in.end)) return doubted();

    for (size_t left = array(&again); left--;) {
        Span row = added(replay, &again, &key);
        if (again.has_failed) return wrong_type("a script has two tallies of one row");
        if (row.data && !put_row(replay, key, row)) return NULL;
    }
    for (size_t left = map(&again); left--;) {
        key = binary(&again);
        if (!put_row(replay, key, takes_nil(&again) ? (Span){0} : joined(replay, &again))) return NULL;
    }
    PyObject *result = bytes_of(joined(replay, &again)), *more = result ? bytes_of(rest) : NULL;
    PyObject *both = more ? PyTuple_Pack(2, result, more) : NULL;
    Py_DecRef(result), Py_DecRef(more);
    return both;
}

static void stamp(Cursor *places, unsigned char *acts, Py_ssize_t size, Span with) {
    for (size_t left = array(places); left--;) {
        long long place = number(places);
        if (require(places, 0 <= place && place <= size - with.size)) put_span(acts + place, with);
    }
}

static PyObject *stamp_and_act(Replay *replay, Cursor places, Span acts, long long now_ms) {
    unsigned char time[TIME_BYTES], text[ID_TIME_BYTES] = {[8] = '-'};
    for (int i = 0; i < TIME_BYTES; i++) time[i] = now_ms >> 8 * (TIME_BYTES - 1 - i);
    for (int i = 0; i < 2 * TIME_BYTES; i++)
        text[i + (i >= 8)] = "0123456789abcdef"[now_ms >> 4 * (2 * TIME_BYTES - 1 - i) & 15];
    /* A piece takes at least two bytes of the script, and is followed by one number. */
    unsigned char *copy = malloc(acts.size + (acts.size / 2 + 2) * LONGEST_NUMBER);
    if (!copy) return PyErr_NoMemory();
    replay->row = put_span(copy, acts);
    stamp(&places, copy, acts.size, (Span){time, TIME_BYTES});
    stamp(&places, copy, acts.size, (Span){text, ID_TIME_BYTES});
    PyObject *outcome = places.has_failed ? doubted() : act(replay, cursor_over((Span){copy, acts.size}));
    free(copy);
    return outcome;
}

/* Takes (draft, script, release, restored_at, now_ms). */
static PyObject *replay(PyObject *module, PyObject *const *given, Py_ssize_t count) {
    Bytes script, release;
    Draft *draft = has_arguments(count, 5, 5) ? as_draft(given[0]) : NULL;
    if (!draft || !read_bytes(given[1], &script) || !read_bytes(given[2], &release)) return NULL;
    long long restored_at = PyLong_AsLongLong(given[3]), now_ms = PyLong_AsLongLong(given[4]);
    Replay replay = {draft, PyLong_AsLongLong(draft->revision)};
    if (PyErr_Occurred()) return NULL;
    Cursor in = cursor_over(span_of(script));
    require(&in, array(&in) == 7 && are_same(binary(&in), span_of(release)));
    require(&in, number(&in) == restored_at && number(&in) <= replay.revision && number(&in) <= now_ms);
    Cursor places = in;
    for (int list = 0; list < 2; list++)
        for (size_t left = array(&in); left--;) number(&in);
    Span acts = binary(&in);
    return in.has_failed ? doubted() : stamp_and_act(&replay, places, acts, now_ms);
}

bool add_replay(PyObject *module) {
    static PyMethodDef functions[] = {METHOD("replay", replay, METH_FASTCALL), {0}};
    return PyModule_AddFunctions(module, functions) == 0;
}
