/* The mapper's reads and writes of one record. What is rare is left to src/skerry/mapper. */

#include <stdint.h>
#include <stdlib.h>

#include "native.h"

#define MOST_KEY_PARTS 8
/* A model's cache has two places for each of this many hashes, and takes only small rows. */
#define CACHE_BITS 9
#define LARGEST_CACHED_ROW 1024

/* Records are frozen, so one stands for the very bytes object that was made of it, or that it was
   made of. That object is held here, so nothing else can take its address. */
typedef struct { PyObject *row, *record; } Cached;

typedef struct {
    PyObject base;
    PyObject *prefix, *key_fields, *indexed_fields, *homes, *decode, *encode, *copy;
    Py_ssize_t field_count;
    Cached *cache;
} Table;

/* `home` and the view's bound `get` and `put` are set only for a transaction. */
typedef struct { PyObject base; PyObject *view, *peer, *home, *get, *put; long long written_bytes; } Rows;

static PyTypeObject *table_type;
/* A bytearray. A fresh buffer would have to grow several times for each row. */
static PyObject *scratch;
static struct {
    PyObject *table, *get, *put, *delete, *revision, *restored_at, *now_ms, *random;
    PyObject *was_postponed, *refuse, *carry_over, *reindex;
} names;

static Cached *places_for(Table *table, PyObject *row) {
    return table->cache + 2 * ((uint64_t)(uintptr_t)row * 0x9E3779B97F4A7C15 >> (64 - CACHE_BITS));
}

static void release(Cached old) {
    Py_DecRef(old.row);
    Py_DecRef(old.record);
}

static void forget(Table *table, PyObject *row) {
    if (!table->cache) return;
    Cached *places = places_for(table, row), old = places[places[0].row != row];
    if (old.row != row) return;
    if (places[0].row == row) places[0] = places[1];
    places[1] = (Cached){0};
    release(old);
}

static void remember(Table *table, Bytes row, PyObject *record) {
    if (!table->cache || row.size > LARGEST_CACHED_ROW) return;
    Cached *places = places_for(table, row.object), old = places[1];
    places[1] = places[0];
    places[0] = (Cached){kept(row.object), kept(record)};
    release(old);
}

static PyObject *decoded(Table *table, PyObject *row, bool may_remember) {
    if (table->cache) {
        Cached *places = places_for(table, row);
        if (places[0].row == row) return kept(places[0].record);
        if (places[1].row == row) return kept(places[1].record);
    }
    Bytes bytes;
    if (may_remember && !read_bytes(row, &bytes)) return NULL;
    PyObject *record = PyObject_CallFunctionObjArgs(table->decode, row, NULL);
    if (record && may_remember) remember(table, bytes, record);
    return record;
}

static PyObject *table_decode(Table *table, PyObject *row) { return decoded(table, row, false); }

static PyObject *table_key_of(Table *table, PyObject *record) {
    PyObject *parts[1 + MOST_KEY_PARTS] = {table->prefix};
    Py_ssize_t count = PyTuple_Size(table->key_fields), read = 0;
    while (read < count &&
           (parts[1 + read] = PyObject_GetAttr(record, PyTuple_GetItem(table->key_fields, read))))
        read++;
    PyObject *key = read == count ? pack_key(NULL, parts, 1 + count) : NULL;
    while (read) Py_DecRef(parts[read--]);
    return key;
}

static void table_free(Table *table) {
    for (int i = 0; table->cache && i < 2 << CACHE_BITS; i++) release(table->cache[i]);
    free(table->cache);
    PyObject *held[] = {table->prefix, table->key_fields, table->indexed_fields, table->homes,
                        table->decode, table->encode,     table->copy};
    for (size_t i = 0; i < sizeof held / sizeof *held; i++) Py_DecRef(held[i]);
    free_object(&table->base);
}

static PyObject *table_new(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    PyObject *prefix, *key, *indexed, *homes, *decode, *encode, *copy;
    Py_ssize_t field_count;
    int is_cached;
    if (!PyArg_ParseTuple(arguments, "SO!O!OnOOOp", &prefix, &PyTuple_Type, &key, &PyTuple_Type,
                          &indexed, &homes, &field_count, &decode, &encode, &copy, &is_cached) ||
        !has_arguments(PyTuple_Size(key), 0, MOST_KEY_PARTS))
        return NULL;
    Table *table = (Table *)PyType_GenericAlloc(type, 0);
    if (!table) return NULL;
    *table = (Table){table->base,  kept(prefix), kept(key),  kept(indexed), kept(homes),
                     kept(decode), kept(encode), kept(copy), field_count};
    if (!is_cached || (table->cache = calloc(2 << CACHE_BITS, sizeof(Cached)))) return &table->base;
    Py_DecRef(&table->base);
    return PyErr_NoMemory();
}

/* A new reference. */
static Table *table_of(PyObject *kind) {
    PyObject *table = PyObject_GetAttr(kind, names.table);
    if (!table || table->ob_type == table_type) return (Table *)table;
    Py_DecRef(table);
    return (Table *)wrong_type("expected a model");
}

static PyObject *row_at(Rows *rows, PyObject *key) {
    if (rows->get) return PyObject_CallFunctionObjArgs(rows->get, key, NULL);
    return PyObject_CallMethodObjArgs(rows->view, names.get, key, NULL);
}

/* Takes a model and the parts of a key. */
static PyObject *read_one(Rows *rows, PyObject *const *arguments, Py_ssize_t count, bool decodes) {
    Table *table = has_arguments(count, 1, 1 + MOST_KEY_PARTS) ? table_of(arguments[0]) : NULL;
    if (!table) return NULL;
    PyObject *parts[1 + MOST_KEY_PARTS] = {table->prefix};
    memcpy(parts + 1, arguments + 1, (count - 1) * sizeof *parts);
    PyObject *key = pack_key(NULL, parts, count);
    PyObject *row = key ? row_at(rows, key) : NULL;
    PyObject *found = row;
    if (decodes && row && row != Py_None) {
        /* Only transactions fill the cache: what a plain read decodes is seldom wanted again. */
        found = decoded(table, row, rows->home != NULL);
        Py_DecRef(row);
    }
    Py_DecRef(key);
    Py_DecRef(&table->base);
    return found;
}

static PyObject *rows_get(Rows *rows, PyObject *const *arguments, Py_ssize_t count) {
    return read_one(rows, arguments, count, true);
}

static PyObject *rows_row(Rows *rows, PyObject *const *arguments, Py_ssize_t count) {
    return read_one(rows, arguments, count, false);
}

static PyObject *of_view(Rows *rows, PyObject **name) { return PyObject_GetAttr(rows->view, *name); }

static PyObject *rows_new(PyTypeObject *type, PyObject *view, PyObject *peer, PyObject *home) {
    Rows *rows = (Rows *)PyType_GenericAlloc(type, 0);
    if (rows) *rows = (Rows){rows->base, kept(view), kept(peer), kept(home)};
    return (PyObject *)rows;
}

static PyObject *reads_new(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    PyObject *view, *peer;
    if (!PyArg_UnpackTuple(arguments, "Reads", 2, 2, &view, &peer)) return NULL;
    return rows_new(type, view, peer, NULL);
}

static PyObject *edits_new(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    PyObject *writes, *peer, *home;
    if (!PyArg_UnpackTuple(arguments, "Edits", 3, 3, &writes, &peer, &home)) return NULL;
    Rows *rows = (Rows *)rows_new(type, writes, peer, home);
    if (rows && (rows->get = of_view(rows, &names.get)) && (rows->put = of_view(rows, &names.put)))
        return &rows->base;
    Py_DecRef((PyObject *)rows);
    return NULL;
}

static void rows_free(Rows *rows) {
    Py_DecRef(rows->view);
    Py_DecRef(rows->peer);
    Py_DecRef(rows->home);
    Py_DecRef(rows->get);
    Py_DecRef(rows->put);
    free_object(&rows->base);
}

static bool is_done(PyObject *result) {
    Py_DecRef(result);
    return result != NULL;
}

static PyObject *field_of(PyObject *record, PyObject *name) {
    return record == Py_None ? kept(Py_None) : PyObject_GetAttr(record, name);
}

/* Calls `_reindex` if an indexed field changes. The old row or the new record may be None. */
static bool keep_indexes(Rows *rows, Table *table, PyObject *key, PyObject *old_row, PyObject *new) {
    Py_ssize_t count = PyTuple_Size(table->indexed_fields);
    if (!count) return true;
    PyObject *old = old_row == Py_None ? kept(Py_None) : decoded(table, old_row, false);
    int is_same = old ? 1 : -1;
    for (Py_ssize_t i = 0; is_same == 1 && i < count; i++) {
        PyObject *name = PyTuple_GetItem(table->indexed_fields, i), *before = field_of(old, name);
        PyObject *after = before ? field_of(new, name) : NULL;
        is_same = after ? PyObject_RichCompareBool(before, after, Py_EQ) : -1;
        Py_DecRef(before);
        Py_DecRef(after);
    }
    bool is_kept = is_same == 1;
    if (is_same == 0)
        is_kept = is_done(PyObject_CallMethodObjArgs(&rows->base, names.reindex, key, old, new, NULL));
    Py_DecRef(old);
    return is_kept;
}

/* The length in a MessagePack array's header: a fixarray, or an array 16. */
static Py_ssize_t field_count(Bytes row) {
    unsigned char *header = (unsigned char *)row.data;
    return header[0] < 0xA0 || row.size < 3 ? header[0] & 0x0F : header[1] << 8 | header[2];
}

/* A copy of `given[0]`, with the revision and with each named field set to a further argument. */
static PyObject *changed(Rows *rows, Table *table, PyObject *const *given, PyObject *fields) {
    PyObject *revision = of_view(rows, &names.revision);
    PyObject *copy = revision ? PyObject_CallFunctionObjArgs(table->copy, given[0], NULL) : NULL;
    /* Nobody else has seen the copy, so it is not too late to change it. */
    bool is_set = copy && PyObject_GenericSetAttr(copy, names.revision, revision) == 0;
    for (Py_ssize_t i = fields ? PyTuple_Size(fields) : 0; is_set && i; i--)
        is_set = PyObject_GenericSetAttr(copy, PyTuple_GetItem(fields, i - 1), given[i]) == 0;
    Py_DecRef(revision);
    if (is_set) return copy;
    Py_DecRef(copy);
    return NULL;
}

static PyObject *encoded_over(Rows *rows, Table *table, PyObject *record, PyObject *old_row) {
    Bytes old;
    if (old_row != Py_None && !read_bytes(old_row, &old)) return NULL;
    if (!is_done(PyObject_CallFunctionObjArgs(table->encode, record, scratch, NULL))) return NULL;
    PyObject *row = PyBytes_FromStringAndSize(PyByteArray_AsString(scratch), PyByteArray_Size(scratch));
    if (!row || old_row == Py_None || field_count(old) <= table->field_count) return row;
    PyObject *whole = PyObject_CallMethodObjArgs(&rows->base, names.carry_over, row, old_row, NULL);
    Py_DecRef(row);
    return whole;
}

static PyObject *store(Rows *rows, PyObject *const *given, Py_ssize_t count, PyObject *fields,
                       bool may_exist) {
    PyObject *old_row = NULL, *row = NULL, *stored = NULL;
    Table *table = has_arguments(count, 1, 1) ? table_of((PyObject *)given[0]->ob_type) : NULL;
    PyObject *record = table ? changed(rows, table, given, fields) : NULL;
    PyObject *key = record ? table_key_of(table, record) : NULL;
    Bytes packed, encoded;
    if (!key || !read_bytes(key, &packed)) goto end;
    if (!(old_row = row_at(rows, key))) goto end;
    int is_home = PySequence_Contains(table->homes, rows->home);
    if (is_home < 0) goto end;
    if (!is_home || !(may_exist || old_row == Py_None)) {
        stored = PyObject_CallMethodObjArgs(&rows->base, names.refuse, record, NULL);
        goto end;
    }
    if (!(row = encoded_over(rows, table, record, old_row)) || !read_bytes(row, &encoded)) goto end;
    if (!keep_indexes(rows, table, key, old_row, record)) goto end;
    if (!is_done(PyObject_CallFunctionObjArgs(rows->put, key, row, NULL))) goto end;
    rows->written_bytes += packed.size + encoded.size;
    forget(table, old_row);
    remember(table, encoded, record);
    stored = kept(record);
end:
    Py_DecRef(row);
    Py_DecRef(record);
    Py_DecRef(old_row);
    Py_DecRef(key);
    Py_DecRef((PyObject *)table);
    return stored;
}

static PyObject *edits_put(Rows *rows, PyObject *const *given, Py_ssize_t count, PyObject *fields) {
    return store(rows, given, count, fields, true);
}

static PyObject *edits_add(Rows *rows, PyObject *const *given, Py_ssize_t count, PyObject *fields) {
    return store(rows, given, count, fields, false);
}

static PyObject *edits_delete(Rows *rows, PyObject *record) {
    Table *table = table_of((PyObject *)record->ob_type);
    PyObject *key = table ? table_key_of(table, record) : NULL, *old_row = NULL;
    Bytes packed;
    if (key && read_bytes(key, &packed)) old_row = row_at(rows, key);
    bool is_gone = old_row == Py_None;
    if (old_row && !is_gone && keep_indexes(rows, table, key, old_row, Py_None)) {
        is_gone = is_done(PyObject_CallMethodObjArgs(rows->view, names.delete, key, NULL));
        rows->written_bytes += packed.size;
    }
    Py_DecRef(old_row);
    Py_DecRef(key);
    Py_DecRef((PyObject *)table);
    return is_gone ? kept(Py_None) : NULL;
}

#define OF_VIEW(name) {#name, (void *)of_view, NULL, NULL, &names.name}

static PyMethodDef table_methods[] = {
    METHOD("decode", table_decode, METH_O), METHOD("key_of", table_key_of, METH_O), {0}};
static PyType_Slot table_slots[] = {
    {Py_tp_new, table_new}, {Py_tp_dealloc, table_free}, {Py_tp_methods, table_methods}, {0}};

static PyMethodDef reads_methods[] = {
    METHOD("get", rows_get, METH_FASTCALL), METHOD("row", rows_row, METH_FASTCALL), {0}};
static PyMemberDef reads_members[] = {
    MEMBER("_view", T_OBJECT_EX, Rows, view), MEMBER("peer", T_OBJECT_EX, Rows, peer), {0}};
static PyGetSetDef reads_properties[] = {OF_VIEW(revision), OF_VIEW(restored_at), {0}};
static PyType_Slot reads_slots[] = {
    {Py_tp_new, reads_new},         {Py_tp_dealloc, rows_free},       {Py_tp_methods, reads_methods},
    {Py_tp_members, reads_members}, {Py_tp_getset, reads_properties}, {0}};

static PyMethodDef edits_methods[] = {METHOD("put", edits_put, METH_FASTCALL | METH_KEYWORDS),
                                      METHOD("add", edits_add, METH_FASTCALL | METH_KEYWORDS),
                                      METHOD("delete", edits_delete, METH_O), {0}};
static PyMemberDef edits_members[] = {
    MEMBER("_writes", T_OBJECT_EX, Rows, view), MEMBER("_home", T_OBJECT_EX, Rows, home),
    MEMBER("_written_bytes", T_LONGLONG, Rows, written_bytes), {0}};
static PyGetSetDef edits_properties[] = {
    OF_VIEW(now_ms), OF_VIEW(random), OF_VIEW(was_postponed), {0}};
static PyType_Slot edits_slots[] = {
    {Py_tp_base, NULL},             {Py_tp_new, edits_new},         {Py_tp_dealloc, rows_free},
    {Py_tp_methods, edits_methods}, {Py_tp_members, edits_members}, {Py_tp_getset, edits_properties},
    {0}};

bool add_records(PyObject *module) {
    static PyType_Spec table = {"skerry.native.Table", sizeof(Table), 0, 0, table_slots};
    static PyType_Spec reads = {"skerry.native.Reads", sizeof(Rows), 0, Py_TPFLAGS_BASETYPE, reads_slots};
    static PyType_Spec edits = {"skerry.native.Edits", sizeof(Rows), 0, Py_TPFLAGS_BASETYPE, edits_slots};
#define NAME(field, text) (names.field = PyUnicode_InternFromString(text))
    return NAME(table, "_table") && NAME(get, "get") && NAME(put, "put") && NAME(delete, "delete") &&
           NAME(revision, "revision") && NAME(restored_at, "restored_at") && NAME(now_ms, "now_ms") &&
           NAME(random, "random") && NAME(was_postponed, "was_postponed") && NAME(refuse, "_refuse") &&
           NAME(carry_over, "_carry_over") && NAME(reindex, "_reindex") &&
           (scratch = PyByteArray_FromStringAndSize(NULL, 0)) &&
           (table_type = add_type(module, &table)) &&
           (edits_slots[0].value = add_type(module, &reads)) && add_type(module, &edits);
}
