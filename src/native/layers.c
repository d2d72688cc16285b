/* A group's applied values, the writes in flight above them, and a transaction's draft of more.

The index holds just the keys that are in `values` or in `in_flight`. A write in flight is the pair
of its revision and its value, which is None for a delete. */

#include "native.h"

static PyTypeObject *layers_type, *draft_type;

static PyObject *look_up(PyObject *dictionary, PyObject *key) {
    return PyDict_GetItemWithError(dictionary, key);
}

static bool is_dictionary(PyObject *object) {
    return object->ob_type == &PyDict_Type || wrong_type("expected a dict");
}

PyObject *newest_value(Values *values, PyObject *in_flight, PyObject *key) {
    PyObject *write = in_flight ? look_up(in_flight, key) : NULL;
    PyObject *value = write ? PyTuple_GetItem(write, 1) : values_get(values, key);
    return value == Py_None ? NULL : value;
}

/* For a key that has just left `in_flight`. */
static bool unlist_if_absent(Layers *layers, PyObject *object) {
    Bytes key;
    return values_get(&layers->values, object) ||
           (read_bytes(object, &key) && index_remove(layers->index, key));
}

static bool apply_one(Layers *layers, long long revision, PyObject *object, PyObject *value) {
    Bytes key;
    if (!read_bytes(object, &key)) return false;
    PyObject *write = look_up(layers->in_flight, object), *old = values_get(&layers->values, object);
    bool was_listed = write || old;
    bool stays_in_flight = write && PyLong_AsLongLong(PyTuple_GetItem(write, 0)) != revision;
    if (write && !stays_in_flight && PyDict_DelItem(layers->in_flight, object) < 0) return false;
    if (value != Py_None)
        return values_put(&layers->values, object, value) &&
               (was_listed || index_add(layers->index, key));
    if (old) values_remove(&layers->values, object);
    return !was_listed || stays_in_flight || index_remove(layers->index, key);
}

static PyObject *apply(Layers *layers, PyObject *const *arguments, Py_ssize_t count) {
    if (!has_arguments(count, 2, 2) || !is_dictionary(arguments[1])) return NULL;
    long long revision = PyLong_AsLongLong(arguments[0]);
    if (revision == -1 && PyErr_Occurred()) return NULL;
    PyObject *key, *value;
    for (Py_ssize_t at = 0; PyDict_Next(arguments[1], &at, &key, &value);)
        if (!apply_one(layers, revision, key, value)) return NULL;
    return kept(Py_None);
}

static PyObject *discard_in_flight(Layers *layers, PyObject *nothing) {
    PyObject *key;
    for (Py_ssize_t at = 0; PyDict_Next(layers->in_flight, &at, &key, NULL);)
        if (!unlist_if_absent(layers, key)) return NULL;
    PyDict_Clear(layers->in_flight);
    return kept(Py_None);
}

static PyObject *scan_applied(Layers *layers, PyObject *const *range, Py_ssize_t count) {
    return index_scan(layers->index, range, count, layers, NULL);
}

static PyObject *get_applied(Layers *layers, PyObject *key) {
    if (key->ob_type != &PyBytes_Type) return wrong_type("expected bytes");
    PyObject *value = values_get(&layers->values, key);
    return kept(value ? value : Py_None);
}

static bool fill(Layers *layers, PyObject *values) {
    PyObject *key, *value;
    for (Py_ssize_t at = 0; PyDict_Next(values, &at, &key, &value);)
        if (!values_put(&layers->values, key, value)) return false;
    return true;
}

static PyObject *layers_new(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    PyObject *values;
    if (!PyArg_ParseTuple(arguments, "O!", &PyDict_Type, &values)) return NULL;
    Layers *layers = (Layers *)PyType_GenericAlloc(type, 0);
    if (!layers) return NULL;
    if ((layers->in_flight = PyDict_New()) && (layers->index = index_of(values)) &&
        fill(layers, values))
        return &layers->base;
    Py_DecRef(&layers->base);
    return NULL;
}

static void layers_free(Layers *layers) {
    values_free(&layers->values), Py_DecRef(layers->in_flight), Py_DecRef((PyObject *)layers->index);
    free_object(&layers->base);
}

static PyObject *get(Draft *draft, PyObject *key) {
    if (key->ob_type != &PyBytes_Type) return wrong_type("expected bytes");
    PyObject *value = newest_value(&draft->layers->values, draft->layers->in_flight, key);
    return kept(value ? value : Py_None);
}

static PyObject *scan_newest(Draft *draft, PyObject *const *range, Py_ssize_t count) {
    Layers *layers = draft->layers;
    return index_scan(layers->index, range, count, layers, layers->in_flight);
}

static PyObject *draft_write(Draft *draft, PyObject *object, PyObject *value) {
    Bytes key;
    Layers *layers = draft->layers;
    PyObject *write = read_bytes(object, &key) ? PyTuple_Pack(2, draft->revision, value) : NULL;
    if (!write) return NULL;
    PyObject *covered = look_up(layers->in_flight, object);
    bool is_done = covered ? look_up(draft->writes, object) ||
                                 PyDict_SetItem(draft->undo, object, covered) == 0
                           : values_get(&layers->values, object) || index_add(layers->index, key);
    is_done = is_done && PyDict_SetItem(layers->in_flight, object, write) == 0 &&
              PyDict_SetItem(draft->writes, object, value) == 0;
    Py_DecRef(write);
    draft->edits++;
    return is_done ? kept(Py_None) : NULL;
}

static PyObject *put(Draft *draft, PyObject *const *pair, Py_ssize_t count) {
    return has_arguments(count, 2, 2) ? draft_write(draft, pair[0], pair[1]) : NULL;
}

static PyObject *delete(Draft *draft, PyObject *key) {
    PyObject *value = get(draft, key);
    if (!value || value == Py_None) return value;
    Py_DecRef(value);
    return draft_write(draft, key, Py_None);
}

static PyObject *take_back(Draft *draft, PyObject *nothing) {
    Layers *layers = draft->layers;
    PyObject *key;
    for (Py_ssize_t at = 0; PyDict_Next(draft->writes, &at, &key, NULL);) {
        PyObject *covered = look_up(draft->undo, key);
        if (covered ? PyDict_SetItem(layers->in_flight, key, covered) < 0
                    : PyDict_DelItem(layers->in_flight, key) < 0 || !unlist_if_absent(layers, key))
            return NULL;
    }
    PyDict_Clear(draft->writes), PyDict_Clear(draft->undo);
    draft->edits++;
    return kept(Py_None);
}

/* The part was begun after this draft's last write, so only what it covered first is older. */
static PyObject *absorb(Draft *draft, PyObject *object) {
    if (!PyType_IsSubtype(object->ob_type, draft_type)) return wrong_type("expected a Draft");
    Draft *part = (Draft *)object;
    if (part == draft || part->layers != draft->layers) return wrong_type("expected a part of it");
    PyObject *key, *covered;
    for (Py_ssize_t at = 0; PyDict_Next(part->undo, &at, &key, &covered);)
        if (!look_up(draft->writes, key) && PyDict_SetItem(draft->undo, key, covered) < 0) return NULL;
    for (Py_ssize_t at = 0; PyDict_Next(part->writes, &at, &key, &covered);)
        if (PyDict_SetItem(draft->writes, key, covered) < 0) return NULL;
    PyDict_Clear(part->writes), PyDict_Clear(part->undo);
    draft->edits++;
    return kept(Py_None);
}

static PyObject *draft_new(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    PyObject *layers, *revision;
    if (!PyArg_ParseTuple(arguments, "O!O", layers_type, &layers, &revision)) return NULL;
    if (PyLong_AsLongLong(revision) == -1 && PyErr_Occurred()) return NULL;
    Draft *draft = (Draft *)PyType_GenericAlloc(type, 0);
    if (!draft) return NULL;
    draft->layers = (Layers *)kept(layers), draft->revision = kept(revision);
    if ((draft->writes = PyDict_New()) && (draft->undo = PyDict_New())) return &draft->base;
    Py_DecRef(&draft->base);
    return NULL;
}

static void draft_free(Draft *draft) {
    Py_DecRef(draft->revision), Py_DecRef(draft->writes), Py_DecRef(draft->undo);
    Py_DecRef((PyObject *)draft->layers);
    free_object(&draft->base);
}

static bool add_to_totals(PyObject *totals, Py_ssize_t bytes) {
    PyObject *last = PyList_GetItem(totals, PyList_Size(totals) - 1);
    long long total = last ? PyLong_AsLongLong(last) : -1;
    PyObject *next = PyErr_Occurred() ? NULL : PyLong_FromLongLong(total + bytes);
    bool is_done = next && PyList_Append(totals, next) == 0;
    Py_DecRef(next);
    return is_done;
}

/* Takes (touched, followed, Change, revision, writes, before), as native.pyi says. */
static PyObject *record_changes(PyObject *module, PyObject *const *given, Py_ssize_t count) {
    if (!has_arguments(count, 6, 6)) return NULL;
    PyObject *touched = *given++;
    if (!is_dictionary(given[0]) || !is_dictionary(given[3])) return NULL;
    if (given[4]->ob_type != layers_type) return wrong_type("expected Layers");
    PyObject *followed = given[0], *change_type = given[1], *revision = given[2], *object, *after;
    for (Py_ssize_t at = 0; PyDict_Next(given[3], &at, &object, &after);) {
        Bytes key, old = {0}, new = {0};
        if (!read_bytes(object, &key)) return NULL;
        char *zero = memchr(key.data, 0, key.size);
        PyObject *table = PyBytes_FromStringAndSize(key.data, zero ? zero + 1 - key.data : 0);
        if (!table) return NULL;
        PyObject *feed = look_up(followed, table);
        Py_DecRef(table);
        if (!feed) continue;
        PyObject *before = values_get(&((Layers *)given[4])->values, object);
        if ((before && !read_bytes(before, &old)) || (after != Py_None && !read_bytes(after, &new)))
            return NULL;
        if (before && after != Py_None) {
            if (old.size == new.size && !memcmp(old.data, new.data, old.size)) continue;
        } else if (!before && after == Py_None) continue;
        PyObject *changes = PyTuple_GetItem(feed, 0), *deleted = PyTuple_GetItem(feed, 1);
        PyObject *totals = PyTuple_GetItem(feed, 2), *number = PyTuple_GetItem(feed, 3);
        if (!changes || !deleted || !totals || !number || PySet_Add(touched, number) < 0) return NULL;
        PyObject *change = PyObject_CallFunctionObjArgs(change_type, revision, object,
                                                        before ? before : Py_None, after, NULL);
        bool is_done = change && PyList_Append(changes, change) == 0 &&
                       add_to_totals(totals, old.size + new.size) &&
                       (after != Py_None || PySet_Add(deleted, object) == 0);
        Py_DecRef(change);
        if (!is_done) return NULL;
    }
    return kept(Py_None);
}

bool add_layers(PyObject *module) {
    static PyMethodDef functions[] = {METHOD("record_changes", record_changes, METH_FASTCALL), {0}};
    static PyMethodDef layers_methods[] = {METHOD("apply", apply, METH_FASTCALL),
                                           METHOD("discard_in_flight", discard_in_flight, METH_NOARGS),
                                           METHOD("get", get_applied, METH_O),
                                           METHOD("scan", scan_applied, METH_FASTCALL),
                                           {0}};
    static PyMemberDef layers_members[] = {MEMBER("in_flight", T_OBJECT_EX, Layers, in_flight),
                                           MEMBER("index", T_OBJECT_EX, Layers, index),
                                           MEMBER("size", T_LONGLONG, Layers, values.size),
                                           {0}};
    static PyMethodDef draft_methods[] = {METHOD("get", get, METH_O),
                                          METHOD("between", scan_newest, METH_FASTCALL),
                                          METHOD("put", put, METH_FASTCALL),
                                          METHOD("delete", delete, METH_O),
                                          METHOD("abort", take_back, METH_NOARGS),
                                          METHOD("absorb", absorb, METH_O),
                                          {0}};
    static PyMemberDef draft_members[] = {MEMBER("layers", T_OBJECT_EX, Draft, layers),
                                          MEMBER("revision", T_OBJECT_EX, Draft, revision),
                                          MEMBER("writes", T_OBJECT_EX, Draft, writes),
                                          MEMBER("edits", T_LONGLONG, Draft, edits),
                                          {0}};
    PyType_Slot layers_slots[] = {{Py_tp_new, layers_new}, {Py_tp_dealloc, layers_free},
                                  {Py_tp_methods, layers_methods}, {Py_tp_members, layers_members}, {0}};
    PyType_Slot draft_slots[] = {{Py_tp_new, draft_new}, {Py_tp_dealloc, draft_free},
                                 {Py_tp_methods, draft_methods}, {Py_tp_members, draft_members}, {0}};
    PyType_Spec layers = {"skerry.native.Layers", sizeof(Layers), 0, 0, layers_slots};
    PyType_Spec draft = {"skerry.native.Draft", sizeof(Draft), 0, Py_TPFLAGS_BASETYPE, draft_slots};
    return PyModule_AddFunctions(module, functions) == 0 &&
           (layers_type = add_type(module, &layers)) && (draft_type = add_type(module, &draft));
}
