/* What the module's files share. src/skerry/native.pyi describes all that Python sees. */

#pragma once
#include <stdbool.h>
#include <string.h>

#include "abi.h"

#define METHOD(name, function, flags) {name, (PyCFunction)(void *)function, flags, NULL}
#define MEMBER(name, kind, type, field) {name, kind, offsetof(type, field), READONLY, NULL}

/* A bytes object, and where its contents are. */
typedef struct { PyObject *object; char *data; Py_ssize_t size; } Bytes;

static inline PyObject *kept(PyObject *object) { Py_IncRef(object); return object; }

static inline PyObject *wrong_type(const char *message) {
    PyErr_SetString(PyExc_TypeError, message);
    return NULL;
}

/* Subclasses are refused, so hashing or comparing a key can neither fail nor run Python code. */
static inline bool read_bytes(PyObject *object, Bytes *bytes) {
    if (object->ob_type != &PyBytes_Type) return wrong_type("expected bytes") != NULL;
    bytes->object = object;
    return PyBytes_AsStringAndSize(object, &bytes->data, &bytes->size) == 0;
}

static inline int compare_bytes(const Bytes *a, const Bytes *b) {
    int order = memcmp(a->data, b->data, a->size < b->size ? a->size : b->size);
    return order ? order : (a->size > b->size) - (a->size < b->size);
}

static inline bool has_arguments(Py_ssize_t count, Py_ssize_t least, Py_ssize_t most) {
    return (least <= count && count <= most) || wrong_type("wrong number of arguments");
}

PyTypeObject *add_type(PyObject *module, PyType_Spec *spec);
void free_object(PyObject *self);

/* Takes a prefix, and then the parts. */
PyObject *pack_key(PyObject *module, PyObject *const *arguments, Py_ssize_t count);

#define SHARDS 256
typedef struct Slot Slot;
typedef struct { Slot *slots; unsigned capacity, count; } Shard;
/* All zeros are an empty one. Its keys must be exactly bytes. */
typedef struct { long long size; Shard shards[SHARDS]; } Values;
/* A borrowed reference, or NULL. */
PyObject *values_get(Values *values, PyObject *key);
void values_prefetch(Values *values, PyObject *key);
bool values_put(Values *values, PyObject *key, PyObject *value);
/* The key must be there. */
void values_remove(Values *values, PyObject *key);
void values_free(Values *values);

typedef struct KeyIndex KeyIndex;
typedef struct { PyObject base, *in_flight; KeyIndex *index; Values values; } Layers;
KeyIndex *index_of(PyObject *keys);
bool index_add(KeyIndex *index, Bytes key);
bool index_remove(KeyIndex *index, Bytes key);
/* Takes (start, end, reverse). With `layers` it yields pairs, and looks in `in_flight` first. */
PyObject *index_scan(KeyIndex *index, PyObject *const *range, Py_ssize_t count, Layers *layers,
                     PyObject *in_flight);
/* A borrowed reference, or NULL if the key has no value. `in_flight` may be NULL. */
PyObject *newest_value(Values *values, PyObject *in_flight, PyObject *key);

/* `undo` has the writes in flight that it covered. */
typedef struct { PyObject base, *revision, *writes, *undo; Layers *layers; long long edits; } Draft;

bool add_arenas(PyObject *module);
bool add_clock(PyObject *module);
bool add_copies(PyObject *module);
bool add_index(PyObject *module);
bool add_keys(PyObject *module);
bool add_layers(PyObject *module);
bool add_pump(PyObject *module);
bool add_records(PyObject *module);
bool add_rows(PyObject *module);
bool add_shared(PyObject *module);
bool add_shelves(PyObject *module);
bool add_syncer(PyObject *module);
