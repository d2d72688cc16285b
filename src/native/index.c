/* A sorted set of keys: a list of leaves, each a sorted array. Only a lone leaf is ever empty. */

#include <stdlib.h>

#include "native.h"

#define LEAF_KEYS 128
#define PREFETCH_GAP 4

typedef struct { Py_ssize_t count; Bytes keys[LEAF_KEYS]; } Leaf;
/* `edits` tells a scan that its place may have moved. */
struct KeyIndex { PyObject base; Leaf **leaves; Py_ssize_t count, edits; };
/* Just before that key of that leaf, or at the leaf's end. */
typedef struct { Py_ssize_t leaf, slot; } Place;
/* `from` is the bound that it starts at, and later the last key that it passed. */
typedef struct {
    PyObject base;
    KeyIndex *index;
    Layers *layers;
    PyObject *in_flight;
    Bytes from, to;
    Place place;
    Py_ssize_t edits, passed;
    bool is_reverse;
} Scan;

static PyTypeObject *index_type, *scan_type;

/* Before the first key that is at least this one. If this one is there, it is in that leaf. */
static Place place_of(KeyIndex *index, const Bytes *key) {
    Py_ssize_t low = 0, high = index->count - 1;
    while (low < high) {
        Py_ssize_t middle = (low + high + 1) / 2;
        if (compare_bytes(index->leaves[middle]->keys, key) <= 0) low = middle;
        else high = middle - 1;
    }
    Place place = {low, 0};
    Leaf *leaf = index->leaves[low];
    for (high = leaf->count; place.slot < high;) {
        Py_ssize_t middle = (place.slot + high) / 2;
        if (compare_bytes(leaf->keys + middle, key) < 0) place.slot = middle + 1;
        else high = middle;
    }
    return place;
}

static bool is_at(KeyIndex *index, Place place, const Bytes *key) {
    Leaf *leaf = index->leaves[place.leaf];
    return place.slot < leaf->count && compare_bytes(leaf->keys + place.slot, key) == 0;
}

static Leaf *insert_leaf(KeyIndex *index, Py_ssize_t at) {
    Leaf **leaves = realloc(index->leaves, (index->count + 1) * sizeof *leaves);
    if (leaves) index->leaves = leaves;
    Leaf *leaf = leaves ? malloc(sizeof *leaf) : NULL;
    if (!leaf) return (Leaf *)PyErr_NoMemory();
    memmove(leaves + at + 1, leaves + at, (index->count++ - at) * sizeof *leaves);
    leaf->count = 0;
    return leaves[at] = leaf;
}

/* Or a few old keys among many short-lived ones would keep a whole leaf each. */
static void join_if_sparse(KeyIndex *index, Py_ssize_t at) {
    if (at < 0 || at + 1 >= index->count) return;
    Leaf **pair = index->leaves + at, *left = pair[0], *right = pair[1];
    if (left->count && right->count && left->count + right->count > LEAF_KEYS / 2) return;
    memcpy(left->keys + left->count, right->keys, right->count * sizeof(Bytes));
    left->count += right->count;
    free(right);
    memmove(pair + 1, pair + 2, (--index->count - at - 1) * sizeof *pair);
}

bool index_add(KeyIndex *index, Bytes key) {
    Place place = place_of(index, &key);
    if (is_at(index, place, &key)) return true;
    Leaf *leaf = index->leaves[place.leaf];
    if (leaf->count == LEAF_KEYS) {
        Leaf *right = insert_leaf(index, place.leaf + 1);
        if (!right) return false;
        leaf->count = right->count = LEAF_KEYS / 2;
        memcpy(right->keys, leaf->keys + leaf->count, right->count * sizeof(Bytes));
        if (place.slot > leaf->count) place.slot -= leaf->count, leaf = right;
    }
    Bytes *slot = leaf->keys + place.slot;
    memmove(slot + 1, slot, (leaf->count++ - place.slot) * sizeof *slot);
    *slot = key;
    Py_IncRef(key.object);
    index->edits++;
    return true;
}

bool index_remove(KeyIndex *index, Bytes key) {
    Place place = place_of(index, &key);
    if (!is_at(index, place, &key)) {
        PyErr_SetObject(PyExc_KeyError, key.object);
        return false;
    }
    Leaf *leaf = index->leaves[place.leaf];
    Bytes *slot = leaf->keys + place.slot;
    Py_DecRef(slot->object);
    memmove(slot, slot + 1, (--leaf->count - place.slot) * sizeof *slot);
    join_if_sparse(index, place.leaf);
    join_if_sparse(index, place.leaf - 1);
    index->edits++;
    return true;
}

KeyIndex *index_of(PyObject *keys) {
    KeyIndex *index = (KeyIndex *)PyType_GenericAlloc(index_type, 0);
    PyObject *each = index && insert_leaf(index, 0) ? PyObject_GetIter(keys) : NULL, *object;
    for (bool goes_on = each; goes_on && (object = PyIter_Next(each)); Py_DecRef(object)) {
        Bytes key;
        goes_on = read_bytes(object, &key) && index_add(index, key);
    }
    Py_DecRef(each);
    if (!PyErr_Occurred()) return index;
    Py_DecRef((PyObject *)index);
    return NULL;
}

static PyObject *index_new(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    PyObject *keys;
    return PyArg_ParseTuple(arguments, "O", &keys) ? (PyObject *)index_of(keys) : NULL;
}

static void index_free(KeyIndex *index) {
    for (Py_ssize_t at = 0; at < index->count; at++) {
        Leaf *leaf = index->leaves[at];
        while (leaf->count) Py_DecRef(leaf->keys[--leaf->count].object);
        free(leaf);
    }
    free(index->leaves);
    free_object(&index->base);
}

static PyObject *add(KeyIndex *index, PyObject *object) {
    Bytes key;
    return read_bytes(object, &key) && index_add(index, key) ? kept(Py_None) : NULL;
}

static PyObject *count_between(KeyIndex *index, PyObject *const *range, Py_ssize_t count) {
    Bytes start, end;
    if (!has_arguments(count, 2, 2) || !read_bytes(range[0], &start) || !read_bytes(range[1], &end))
        return NULL;
    if (compare_bytes(&start, &end) >= 0) return PyLong_FromLongLong(0);
    Place from = place_of(index, &start), to = place_of(index, &end);
    Py_ssize_t keys = to.slot - from.slot;
    while (from.leaf < to.leaf) keys += index->leaves[from.leaf++]->count;
    return PyLong_FromLongLong(keys);
}

PyObject *index_scan(KeyIndex *index, PyObject *const *range, Py_ssize_t count, Layers *layers,
                     PyObject *in_flight) {
    Bytes start, end;
    if (!has_arguments(count, 3, 3) || !read_bytes(range[0], &start) || !read_bytes(range[1], &end))
        return NULL;
    int is_reverse = PyObject_IsTrue(range[2]);
    Scan *scan = is_reverse < 0 ? NULL : (Scan *)PyType_GenericAlloc(scan_type, 0);
    if (!scan) return NULL;
    scan->index = (KeyIndex *)kept(&index->base);
    scan->layers = (Layers *)kept((PyObject *)layers), scan->in_flight = kept(in_flight);
    scan->from = is_reverse ? end : start, scan->to = is_reverse ? start : end;
    Py_IncRef(start.object), Py_IncRef(end.object);
    scan->is_reverse = is_reverse, scan->edits = index->edits - 1;
    return &scan->base;
}

static PyObject *between(KeyIndex *index, PyObject *const *range, Py_ssize_t count) {
    return index_scan(index, range, count, NULL, NULL);
}

/* Steps over the next key, in range or not, and returns it. NULL at the end of the index. */
static Bytes *step(Scan *scan) {
    KeyIndex *index = scan->index;
    Place *place = &scan->place;
    if (scan->edits != index->edits) {
        *place = place_of(index, &scan->from), scan->edits = index->edits;
        place->slot += scan->passed && !scan->is_reverse && is_at(index, *place, &scan->from);
    }
    if (scan->is_reverse) {
        if (!place->slot && !place->leaf) return NULL;
        if (!place->slot) place->slot = index->leaves[--place->leaf]->count;
        return index->leaves[place->leaf]->keys + --place->slot;
    }
    if (place->slot == index->leaves[place->leaf]->count) {
        if (place->leaf + 1 == index->count) return NULL;
        *place = (Place){place->leaf + 1, 0};
    }
    return index->leaves[place->leaf]->keys + place->slot++;
}

static PyObject *key_ahead(Scan *scan, Py_ssize_t by) {
    Leaf **leaves = scan->index->leaves;
    Py_ssize_t at = scan->place.leaf, slot = scan->place.slot + by;
    while (at < scan->index->count && slot >= leaves[at]->count) slot -= leaves[at++]->count;
    return at < scan->index->count ? leaves[at]->keys[slot].object : NULL;
}

/* A long scan mostly waits for memory: for each key, then for its slot, and then for its value. */
static void prefetch(Scan *scan) {
    Values *values = &scan->layers->values;
    PyObject *key;
    if ((key = key_ahead(scan, 3 * PREFETCH_GAP)))
        __builtin_prefetch(key), __builtin_prefetch((char *)key + 64);
    if ((key = key_ahead(scan, 2 * PREFETCH_GAP))) values_prefetch(values, key);
    if ((key = key_ahead(scan, PREFETCH_GAP))) __builtin_prefetch(values_get(values, key));
}

static PyObject *scan_next(Scan *scan) {
    for (Bytes *key; (key = step(scan)) && (compare_bytes(key, &scan->to) >= 0) == scan->is_reverse;) {
        Py_DecRef(scan->from.object);
        scan->from = *key, scan->passed++;
        Py_IncRef(key->object);
        if (!scan->layers) return kept(key->object);
        if (scan->passed > 4 * PREFETCH_GAP && !scan->is_reverse) prefetch(scan);
        PyObject *value = newest_value(&scan->layers->values, scan->in_flight, key->object);
        if (value) {
            /* Making the pair may run the collector, and with it any code. */
            PyObject *pair = PyTuple_Pack(2, scan->from.object, kept(value));
            Py_DecRef(value);
            return pair;
        }
    }
    return NULL;
}

/* Takes an iterator of pairs and a number of bytes. */
static PyObject *take_pairs(PyObject *module, PyObject *const *given, Py_ssize_t count) {
    if (!has_arguments(count, 2, 2)) return NULL;
    long long room = PyLong_AsLongLong(given[1]);
    PyObject *pairs = PyErr_Occurred() ? NULL : PyObject_GetIter(given[0]);
    PyObject *taken = pairs ? PyDict_New() : NULL, *pair;
    for (bool goes_on = taken; goes_on && (pair = PyIter_Next(pairs)); Py_DecRef(pair)) {
        Bytes key, value;
        bool is_pair = pair->ob_type == &PyTuple_Type && PyTuple_Size(pair) == 2;
        goes_on = (is_pair || wrong_type("expected a pair")) &&
                  read_bytes(PyTuple_GetItem(pair, 0), &key) &&
                  read_bytes(PyTuple_GetItem(pair, 1), &value) &&
                  PyDict_SetItem(taken, key.object, value.object) == 0 &&
                  (room -= key.size + value.size) > 0;
    }
    Py_DecRef(pairs);
    if (!PyErr_Occurred()) return taken;
    Py_DecRef(taken);
    return NULL;
}

static void scan_free(Scan *scan) {
    Py_DecRef(scan->from.object), Py_DecRef(scan->to.object);
    Py_DecRef((PyObject *)scan->layers), Py_DecRef(scan->in_flight), Py_DecRef(&scan->index->base);
    free_object(&scan->base);
}

bool add_index(PyObject *module) {
    static PyMethodDef functions[] = {METHOD("take_pairs", take_pairs, METH_FASTCALL), {0}};
    static PyMethodDef methods[] = {METHOD("add", add, METH_O),
                                    METHOD("between", between, METH_FASTCALL),
                                    METHOD("count", count_between, METH_FASTCALL),
                                    {0}};
    PyType_Slot index_slots[] = {
        {Py_tp_new, index_new}, {Py_tp_dealloc, index_free}, {Py_tp_methods, methods}, {0}};
    PyType_Slot scan_slots[] = {
        {Py_tp_iter, PyObject_SelfIter}, {Py_tp_iternext, scan_next}, {Py_tp_dealloc, scan_free}, {0}};
    PyType_Spec index = {"skerry.native.KeyIndex", sizeof(KeyIndex), 0, 0, index_slots};
    PyType_Spec scan = {"skerry.native.Scan", sizeof(Scan), 0, Py_TPFLAGS_DISALLOW_INSTANTIATION,
                        scan_slots};
    return PyModule_AddFunctions(module, functions) == 0 &&
           (index_type = add_type(module, &index)) && (scan_type = add_type(module, &scan));
}
