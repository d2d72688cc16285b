/* Two structures in memory that processes share. All zeros are an empty one of each.

Neither has a lock that anybody waits for, so a process may be frozen or killed at any instruction.
A reader copies first, and then checks that no writer has touched what it copied. */

#include <stdint.h>

#include "native.h"

#define LOAD(place) __atomic_load_n(&(place), __ATOMIC_SEQ_CST)
#define STORE(place, value) __atomic_store_n(&(place), value, __ATOMIC_SEQ_CST)
#define FENCE(kind) __atomic_thread_fence(__ATOMIC_##kind)
#define LINE 64
#define WAYS 4

/* Both count bytes since the start. A record is its size in eight bytes, and then its data. */
typedef struct { uint64_t claimed, written; } Ends;
/* `at` is how far this process has read, or written if it is the one that writes. */
typedef struct { PyObject base; Py_buffer memory; uint64_t room, at; } Ring;

/* `version` is odd while the slot is being written. */
typedef struct { uint32_t version, hash, value_size; uint16_t key_size, was_read; } Way;
typedef struct { PyObject base; Py_buffer memory; size_t sets, slot_size; } Memo;

static PyObject *new_over(PyTypeObject *type, Py_buffer *memory, bool is_enough) {
    PyObject *self = is_enough && (uintptr_t)memory->buf % 8 == 0
                         ? PyType_GenericAlloc(type, 0)
                         : wrong_type("the memory is too small, or not aligned");
    if (self) ((Ring *)self)->memory = *memory;
    else PyBuffer_Release(memory);
    return self;
}

static void release(Ring *self) { PyBuffer_Release(&self->memory), free_object(&self->base); }

static PyObject *ring_new(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    Py_buffer memory;
    if (!PyArg_ParseTuple(arguments, "w*", &memory)) return NULL;
    Ring *ring = (Ring *)new_over(type, &memory, memory.len >= 2 * LINE);
    if (ring) ring->room = memory.len - LINE, ring->at = LOAD(((Ends *)memory.buf)->written);
    return (PyObject *)ring;
}

static void copy(Ring *ring, uint64_t at, void *own, size_t size, bool is_write) {
    char *data = (char *)ring->memory.buf + LINE, *from = data + at % ring->room;
    size_t first = ring->room - at % ring->room < size ? ring->room - at % ring->room : size;
    if (is_write) memcpy(from, own, first), memcpy(data, (char *)own + first, size - first);
    else memcpy(own, from, first), memcpy((char *)own + first, data, size - first);
}

static PyObject *ring_append(Ring *ring, PyObject *object) {
    Bytes record;
    if (!read_bytes(object, &record)) return NULL;
    Ends *ends = ring->memory.buf;
    uint64_t size = record.size, end = ring->at + 8 + size;
    /* An earlier writer may have died with more than this claimed. */
    if (end > LOAD(ends->claimed)) STORE(ends->claimed, end);
    FENCE(RELEASE);
    if (8 + size <= ring->room)
        copy(ring, ring->at, &size, 8, true), copy(ring, ring->at + 8, record.data, size, true);
    STORE(ends->written, ring->at = end);
    return kept(Py_None);
}

static bool is_intact(Ring *ring) {
    FENCE(ACQUIRE);
    return LOAD(((Ends *)ring->memory.buf)->claimed) - ring->at <= ring->room;
}

static PyObject *ring_read(Ring *ring, PyObject *nothing) {
    uint64_t written = LOAD(((Ends *)ring->memory.buf)->written), size;
    PyObject *records = Py_BuildValue("[]");
    while (records && ring->at < written) {
        copy(ring, ring->at, &size, 8, false);
        if (!is_intact(ring) || size > ring->room) break;
        Bytes record = {PyBytes_FromStringAndSize(NULL, size)};
        bool is_kept = record.object && read_bytes(record.object, &record) &&
                       PyList_Append(records, record.object) == 0;
        Py_DecRef(record.object);
        if (!is_kept) return Py_DecRef(records), NULL;
        copy(ring, ring->at + 8, record.data, size, false);
        if (!is_intact(ring)) break;
        ring->at += 8 + size;
    }
    if (!records || ring->at == written) return records;
    ring->at = written;
    Py_DecRef(records);
    return kept(Py_None);
}

static PyObject *memo_new(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    Py_buffer memory;
    unsigned short slot_size;
    if (!PyArg_ParseTuple(arguments, "w*H", &memory, &slot_size)) return NULL;
    size_t sets = memory.len / (WAYS * (sizeof(Way) + slot_size));
    Memo *memo = (Memo *)new_over(type, &memory, sets > 0);
    if (memo) memo->sets = sets, memo->slot_size = slot_size;
    return (PyObject *)memo;
}

/* The same in every process, unlike Python's. A collision costs only a miss. */
static uint64_t hash_of(Bytes key) {
    uint64_t hash = key.size;
    for (Py_ssize_t at = 0; at < key.size + 8; at += 8) {
        uint64_t word = 0;
        if (at + 8 <= key.size) memcpy(&word, key.data + at, 8);
        else if (at < key.size) memcpy(&word, key.data + at, key.size - at);
        hash = (hash ^ word) * 0x9e3779b97f4a7c15, hash ^= hash >> 32;
    }
    return hash;
}

static Way *set_of(Memo *memo, uint64_t hash) {
    return (Way *)memo->memory.buf + (hash >> 32) % memo->sets * WAYS;
}

/* It holds the key, and then the value. */
static char *slot_of(Memo *memo, Way *way) {
    Way *ways = memo->memory.buf;
    return (char *)(ways + memo->sets * WAYS) + (way - ways) * memo->slot_size;
}

static PyObject *memo_get(Memo *memo, PyObject *object) {
    Bytes key;
    if (!read_bytes(object, &key)) return NULL;
    uint64_t hash = hash_of(key);
    for (Way *set = set_of(memo, hash), *way = set; way < set + WAYS; way++) {
        uint32_t version = LOAD(way->version);
        size_t size = LOAD(way->value_size);
        if (version % 2 || LOAD(way->hash) != (uint32_t)hash || LOAD(way->key_size) != key.size ||
            !version || key.size + size > memo->slot_size ||
            memcmp(slot_of(memo, way), key.data, key.size))
            continue;
        PyObject *value = PyBytes_FromStringAndSize(slot_of(memo, way) + key.size, size);
        FENCE(ACQUIRE);
        if (!value || LOAD(way->version) == version) {
            if (!LOAD(way->was_read)) STORE(way->was_read, 1);
            return value;
        }
        Py_DecRef(value);
    }
    return kept(Py_None);
}

/* The key's own or an empty one, or else one that has not been read since it was last spared. */
static Way *victim_in(Way *set, uint64_t hash) {
    for (Way *way = set; way < set + WAYS; way++)
        if (!LOAD(way->version) || LOAD(way->hash) == (uint32_t)hash) return way;
    for (int step = 0; step < WAYS; step++, hash++)
        if (!__atomic_exchange_n(&set[hash % WAYS].was_read, 0, __ATOMIC_RELAXED)) break;
    return set + hash % WAYS;
}

/* A writer that dies here takes that one slot out of use. */
static PyObject *memo_put(Memo *memo, PyObject *const *pair, Py_ssize_t count) {
    Bytes key, value;
    if (!has_arguments(count, 2, 2) || !read_bytes(pair[0], &key) || !read_bytes(pair[1], &value))
        return NULL;
    if ((size_t)(key.size + value.size) > memo->slot_size) return kept(Py_None);
    uint64_t hash = hash_of(key);
    Way *way = victim_in(set_of(memo, hash), hash);
    uint32_t version = __atomic_fetch_or(&way->version, 1, __ATOMIC_SEQ_CST);
    if (version % 2) return kept(Py_None);
    FENCE(RELEASE);
    way->hash = hash, way->key_size = key.size, way->value_size = value.size;
    memcpy(slot_of(memo, way), key.data, key.size);
    memcpy(slot_of(memo, way) + key.size, value.data, value.size);
    STORE(way->version, version + 2);
    return kept(Py_None);
}

bool add_shared(PyObject *module) {
    static PyMethodDef ring_methods[] = {METHOD("append", ring_append, METH_O),
                                         METHOD("read", ring_read, METH_NOARGS), {0}};
    static PyMethodDef memo_methods[] = {METHOD("get", memo_get, METH_O),
                                         METHOD("put", memo_put, METH_FASTCALL), {0}};
    PyType_Slot ring_slots[] = {
        {Py_tp_new, ring_new}, {Py_tp_dealloc, release}, {Py_tp_methods, ring_methods}, {0}};
    PyType_Slot memo_slots[] = {
        {Py_tp_new, memo_new}, {Py_tp_dealloc, release}, {Py_tp_methods, memo_methods}, {0}};
    PyType_Spec ring = {"skerry.native.Ring", sizeof(Ring), 0, 0, ring_slots};
    PyType_Spec memo = {"skerry.native.Memo", sizeof(Memo), 0, 0, memo_slots};
    return add_type(module, &ring) && add_type(module, &memo);
}
