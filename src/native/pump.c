/* What each frame costs a TLS link: its length, and the choice to read or write at once.

A frame is four bytes of big-endian length, and then that many. The link in net/tls_link.py is a
subclass, and has the session and everything that is rare. */

#include <stdlib.h>
#include <time.h>

#include "native.h"

#define RECORD_BYTES 16384
#define MAX_RECORDS_A_TURN 64
/* In a process whose turns are long, no link seems busy. So after this many, a read looks for more. */
#define MAX_LONE_READS 3
#define MAX_LONE_FRAMES 2

typedef struct {
    PyObject base, *reflex;
    long long most_bytes;
    double busy_within_s, read_at, sent_at;
    int lone_reads, sent_lately;
    char is_closed, is_clear;
    /* The start of a frame that has yet to come whole. */
    char *partial;
    Py_ssize_t size, capacity;
} Pump;

static PyObject *record_bytes, *receive, *transmit, *on_frame, *end_reading, *keep_unwritten, *gather;

static double now_s(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

/* The exception that was being raised, or None. */
static PyObject *caught(void) {
    PyObject *type, *error, *trace;
    PyErr_Fetch(&type, &error, &trace);
    PyErr_NormalizeException(&type, &error, &trace);
    Py_DecRef(type), Py_DecRef(trace);
    return error ? error : kept(Py_None);
}

static PyObject *framed(PyObject *module, PyObject *object) {
    Bytes frame, whole;
    PyObject *made = read_bytes(object, &frame) ? PyBytes_FromStringAndSize(NULL, 4 + frame.size) : NULL;
    if (!made || !read_bytes(made, &whole)) return NULL;
    for (int i = 0; i < 4; i++) whole.data[i] = frame.size >> (24 - 8 * i);
    memcpy(whole.data + 4, frame.data, frame.size);
    return made;
}

static bool add_to_partial(Pump *pump, const char *data, Py_ssize_t size) {
    if (pump->size + size > pump->capacity) {
        char *larger = realloc(pump->partial, 2 * (pump->size + size));
        if (!larger) return PyErr_NoMemory() != NULL;
        pump->partial = larger, pump->capacity = 2 * (pump->size + size);
    }
    memcpy(pump->partial + pump->size, data, size);
    pump->size += size;
    return true;
}

static PyObject *feed(Pump *pump, PyObject *object) {
    Bytes given;
    if (!read_bytes(object, &given)) return NULL;
    if (pump->size && !add_to_partial(pump, given.data, given.size)) return NULL;
    const char *start = pump->size ? pump->partial : given.data, *at = start;
    const char *end = start + (pump->size ? pump->size : given.size);
    PyObject *frames = PyList_New(0);
    while (frames && end - at >= 4) {
        long long length = 0;
        for (int i = 0; i < 4; i++) length = length << 8 | (unsigned char)at[i];
        PyObject *frame = NULL;
        if (length > pump->most_bytes)
            PyErr_Format(PyExc_ValueError, "A frame of %lld bytes is past the limit of %lld.", length,
                         pump->most_bytes);
        else if (length > end - at - 4) break;
        else frame = PyBytes_FromStringAndSize(at + 4, length), at += 4 + length;
        if (!frame || PyList_Append(frames, frame) < 0) Py_DecRef(frames), frames = NULL;
        Py_DecRef(frame);
    }
    if (!frames || (pump->size && at == start)) return frames;
    /* A large frame's buffer goes with it. */
    char *former = pump->partial;
    pump->partial = NULL, pump->size = pump->capacity = 0;
    if (at < end && !add_to_partial(pump, at, end - at)) Py_DecRef(frames), frames = NULL;
    free(former);
    return frames;
}

/* Whether these bytes are one unsigned number of MessagePack. */
static bool is_a_number(const char *data, Py_ssize_t size) {
    unsigned char first = size > 0 ? data[0] : 0xc0;
    return first < 0x80 ? size == 1 : first >= 0xcc && first <= 0xcf && size == 1 + (1 << (first - 0xcc));
}

/* Takes (reflex, frame), as native.pyi says. */
static PyObject *answer_by_reflex(PyObject *module, PyObject *const *given, Py_ssize_t count) {
    Bytes frame, question, answer, tail, whole;
    if (!has_arguments(count, 2, 2) || !read_bytes(given[1], &frame)) return NULL;
    Py_ssize_t parts = PyList_Size(given[0]);
    if (parts != 3) return parts < 0 ? NULL : kept(Py_None);
    if (!read_bytes(PyList_GetItem(given[0], 0), &question) ||
        !read_bytes(PyList_GetItem(given[0], 1), &answer) || !read_bytes(PyList_GetItem(given[0], 2), &tail))
        return NULL;
    Py_ssize_t size = frame.size - question.size;
    if (size <= 0 || memcmp(frame.data, question.data, question.size) ||
        !is_a_number(frame.data + question.size, size))
        return kept(Py_None);
    PyObject *made = PyBytes_FromStringAndSize(NULL, answer.size + size + tail.size);
    if (!made || !read_bytes(made, &whole)) return NULL;
    memcpy(whole.data, answer.data, answer.size);
    memcpy(whole.data + answer.size, frame.data + question.size, size);
    memcpy(whole.data + answer.size + size, tail.data, tail.size);
    return made;
}

static PyObject *send_frame(Pump *pump, PyObject *frame);

static PyObject *take_frame(Pump *pump, PyObject *frame) {
    PyObject *answer = pump->reflex ? answer_by_reflex(NULL, (PyObject *[]){pump->reflex, frame}, 2) : kept(Py_None);
    if (!answer) return NULL;
    PyObject *done = answer != Py_None ? send_frame(pump, answer)
                                       : PyObject_CallMethodObjArgs(&pump->base, on_frame, frame, NULL);
    Py_DecRef(answer);
    return done;
}

/* OpenSSL takes one record at a time from the socket, so any other keeps it readable. */
static PyObject *read_frames(Pump *pump, PyObject *nothing) {
    PyObject *self = &pump->base;
    double now = now_s();
    bool is_busy = now - pump->read_at < pump->busy_within_s || pump->lone_reads >= MAX_LONE_READS;
    pump->read_at = now, pump->lone_reads = is_busy ? 0 : pump->lone_reads + 1;
    for (int records = 0; !pump->is_closed && records < (is_busy ? MAX_RECORDS_A_TURN : 1); records++) {
        PyObject *data = PyObject_CallMethodObjArgs(self, receive, record_bytes, NULL);
        PyObject *frames = data && PyObject_IsTrue(data) ? feed(pump, data) : NULL;
        Py_DecRef(data);
        if (!frames) {
            PyObject *error = caught(), *done = PyObject_CallMethodObjArgs(self, end_reading, error, NULL);
            Py_DecRef(error);
            return done;
        }
        if (records) pump->lone_reads = MAX_LONE_READS;
        bool has_failed = false;
        for (Py_ssize_t i = 0; i < PyList_Size(frames) && !pump->is_closed && !has_failed; i++) {
            PyObject *done = take_frame(pump, PyList_GetItem(frames, i));
            has_failed = !done;
            Py_DecRef(done);
        }
        Py_DecRef(frames);
        if (has_failed) return NULL;
    }
    return kept(Py_None);
}

static bool may_write_at_once(Pump *pump) {
    double now = now_s();
    if (now - pump->sent_at > pump->busy_within_s) pump->sent_at = now, pump->sent_lately = 0;
    return ++pump->sent_lately <= MAX_LONE_FRAMES;
}

static PyObject *send_frame(Pump *pump, PyObject *frame) {
    PyObject *self = &pump->base, *data = framed(NULL, frame), *done;
    if (!data) return NULL;
    if (pump->is_clear && may_write_at_once(pump)) {
        PyObject *written = PyObject_CallMethodObjArgs(self, transmit, data, NULL);
        bool is_whole = written && PyLong_AsLongLong(written) == PyObject_Size(data);
        PyObject *outcome = written ? written : caught();
        done = is_whole ? kept(Py_None) : PyObject_CallMethodObjArgs(self, keep_unwritten, data, outcome, NULL);
        Py_DecRef(outcome);
    } else done = PyObject_CallMethodObjArgs(self, gather, data, NULL);
    Py_DecRef(data);
    return done;
}

static void pump_free(Pump *pump) {
    Py_DecRef(pump->reflex);
    free(pump->partial);
    free_object(&pump->base);
}

bool add_pump(PyObject *module) {
    static PyMethodDef functions[] = {METHOD("framed", framed, METH_O),
                                      METHOD("answer_by_reflex", answer_by_reflex, METH_FASTCALL), {0}};
    static PyMethodDef methods[] = {METHOD("feed", feed, METH_O), METHOD("send", send_frame, METH_O),
                                    METHOD("_read", read_frames, METH_NOARGS), {0}};
    static PyMemberDef members[] = {{"reflex", T_OBJECT_EX, offsetof(Pump, reflex)},
                                    {"most_bytes", T_LONGLONG, offsetof(Pump, most_bytes)},
                                    {"_busy_within_s", T_DOUBLE, offsetof(Pump, busy_within_s)},
                                    {"_closed", T_BOOL, offsetof(Pump, is_closed)},
                                    {"_is_clear", T_BOOL, offsetof(Pump, is_clear)},
                                    {0}};
    PyType_Slot slots[] = {{Py_tp_new, PyType_GenericNew}, {Py_tp_dealloc, pump_free},
                           {Py_tp_methods, methods}, {Py_tp_members, members}, {0}};
    PyType_Spec spec = {"skerry.native.Pump", sizeof(Pump), 0, Py_TPFLAGS_BASETYPE, slots};
    return (record_bytes = PyLong_FromLongLong(RECORD_BYTES)) &&
           (receive = PyUnicode_InternFromString("_receive")) &&
           (transmit = PyUnicode_InternFromString("_transmit")) &&
           (on_frame = PyUnicode_InternFromString("_on_frame")) &&
           (end_reading = PyUnicode_InternFromString("_end_reading")) &&
           (keep_unwritten = PyUnicode_InternFromString("_keep_unwritten")) &&
           (gather = PyUnicode_InternFromString("_gather")) &&
           PyModule_AddFunctions(module, functions) == 0 && add_type(module, &spec);
}
