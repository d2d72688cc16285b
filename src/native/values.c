/* A map from keys to their applied values.

It is many small hash tables, because one stops everything while it grows. Each is probed linearly
and has no tombstones, so keys that come and go never make it rebuild itself. */

#include <stdlib.h>

#include "native.h"

#define LEAST_SLOTS 4

/* A free one has no key. */
struct Slot { size_t hash; PyObject *key, *value; };

/* Not by the lowest bits of the hash, which choose the slot. */
static Shard *shard_of(Values *values, size_t hash) { return values->shards + (hash >> 24) % SHARDS; }

static bool are_equal(PyObject *one, PyObject *other) {
    Bytes a, b;
    return one == other || (read_bytes(one, &a) && read_bytes(other, &b) && a.size == b.size &&
                            !memcmp(a.data, b.data, a.size));
}

/* The key's own, or else the free one where it belongs. The shard must have a free one. */
static Slot *slot_for(Shard *shard, size_t hash, PyObject *key) {
    for (size_t at = hash;; at++) {
        Slot *slot = shard->slots + (at & (shard->capacity - 1));
        if (!slot->key || (slot->hash == hash && are_equal(slot->key, key))) return slot;
    }
}

static bool resize(Shard *shard, unsigned capacity) {
    Shard next = {calloc(capacity, sizeof(Slot)), capacity, shard->count};
    if (!next.slots) return false;
    for (unsigned at = 0; at < shard->capacity; at++) {
        Slot slot = shard->slots[at];
        if (slot.key) *slot_for(&next, slot.hash, slot.key) = slot;
    }
    free(shard->slots);
    *shard = next;
    return true;
}

PyObject *values_get(Values *values, PyObject *key) {
    size_t hash = PyObject_Hash(key);
    Shard *shard = shard_of(values, hash);
    return shard->count ? slot_for(shard, hash, key)->value : NULL;
}

void values_prefetch(Values *values, PyObject *key) {
    size_t hash = PyObject_Hash(key);
    Shard *shard = shard_of(values, hash);
    if (shard->count) __builtin_prefetch(shard->slots + (hash & (shard->capacity - 1)));
}

bool values_put(Values *values, PyObject *key, PyObject *value) {
    size_t hash = PyObject_Hash(key);
    Shard *shard = shard_of(values, hash);
    bool is_full = 3 * (size_t)shard->count >= 2 * (size_t)shard->capacity;
    if (is_full && !resize(shard, shard->capacity ? 2 * shard->capacity : LEAST_SLOTS))
        return PyErr_NoMemory() != NULL;
    Slot *slot = slot_for(shard, hash, key);
    PyObject *old = slot->value;
    if (!old) slot->hash = hash, slot->key = kept(key), shard->count++, values->size++;
    slot->value = kept(value);
    Py_DecRef(old);
    return true;
}

void values_remove(Values *values, PyObject *key) {
    size_t hash = PyObject_Hash(key);
    Shard *shard = shard_of(values, hash);
    Slot *slots = shard->slots, *found = slot_for(shard, hash, key), gone = *found;
    size_t mask = shard->capacity - 1, hole = found - slots;
    /* A later key moves into the hole if its probe passes through there. */
    for (size_t at = (hole + 1) & mask; slots[at].key; at = (at + 1) & mask)
        if (((at - slots[at].hash) & mask) >= ((at - hole) & mask)) slots[hole] = slots[at], hole = at;
    slots[hole] = (Slot){0};
    shard->count--, values->size--;
    if (shard->count < shard->capacity / 16) resize(shard, shard->capacity / 2);
    Py_DecRef(gone.key), Py_DecRef(gone.value);
}

void values_free(Values *values) {
    for (Shard *shard = values->shards; shard < values->shards + SHARDS; shard++) {
        for (unsigned at = 0; at < shard->capacity; at++)
            Py_DecRef(shard->slots[at].key), Py_DecRef(shard->slots[at].value);
        free(shard->slots);
    }
}
