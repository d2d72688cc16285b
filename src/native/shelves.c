/* Rows in order, in blocks. A block that a reader holds is never written, but replaced. */

#include <math.h>

#include "listing.h"

/* `head` is how its position begins. With no `position` that is all of it. */
typedef struct { char head[ID_BYTES]; PyObject *position; } Key;
/* A poll needs only the last two, and so touches no row that it does not list. */
typedef struct { Key key; PyObject *row; long long stamp; double rank; } Spot;
/* It is never empty. No spot's `stamp` or `rank` passes its own. */
struct Block {
    PyObject base;
    Py_ssize_t room, count;
    PyObject *known;
    long long stamp;
    double rank;
    Spot spots[];
};
typedef struct { Py_ssize_t block, spot; } Place;
typedef struct {
    int without_site;
    long long stamp;
    double rank;
    PyObject *owed;
    uint8_t is_owed[SITES / 8];
} Sieve;

PyTypeObject *shelf_type;
static PyTypeObject *block_type;

static bool read_key(PyObject *position, Key *key) {
    Bytes bytes;
    if (!read_bytes(position, &bytes)) return false;
    *key = (Key){{0}, bytes.size == ID_BYTES ? NULL : position};
    memcpy(key->head, bytes.data, bytes.size < ID_BYTES ? bytes.size : ID_BYTES);
    return true;
}

static int compare(Key *one, Key *other) {
    int order = memcmp(one->head, other->head, ID_BYTES);
    if (order || !(one->position || other->position)) return order;
    Bytes a = one->position ? bytes_in(one->position) : (Bytes){NULL, one->head, ID_BYTES};
    Bytes b = other->position ? bytes_in(other->position) : (Bytes){NULL, other->head, ID_BYTES};
    return compare_bytes(&a, &b);
}

/* Before the first spot that is at least this key. If it is there, it is in that block. */
static Place place_of(Block **blocks, Py_ssize_t count, Key *key) {
    Place place = {0, 0};
    for (Py_ssize_t high = count - 1; place.block < high;) {
        Py_ssize_t middle = (place.block + high + 1) / 2;
        if (compare(&blocks[middle]->spots->key, key) <= 0) place.block = middle;
        else high = middle - 1;
    }
    /* From its end at first, as most changes are of the newest servers. */
    Block *block = blocks[place.block];
    for (Py_ssize_t high = block->count, middle = high - 1; place.spot < high;
         middle = (place.spot + high) / 2)
        if (compare(&block->spots[middle].key, key) < 0) place.spot = middle + 1;
        else high = middle;
    return place;
}

static bool is_at(Block *block, Py_ssize_t spot, Key *key) {
    return spot < block->count && compare(&block->spots[spot].key, key) == 0;
}

static void insert(Block *block, Py_ssize_t at, Spot spot) {
    memmove(block->spots + at + 1, block->spots + at, (block->count++ - at) * sizeof spot);
    block->spots[at] = spot;
    Py_IncRef(spot.row), Py_IncRef(spot.key.position);
    if (spot.stamp > block->stamp) block->stamp = spot.stamp;
    if (spot.rank > block->rank) block->rank = spot.rank;
}

static void append(Block *block, Spot *spots, Py_ssize_t count) {
    for (Py_ssize_t at = 0; at < count; at++) insert(block, block->count, spots[at]);
}

static Py_ssize_t most_rows(Shelf *shelf) { return shelf->block_rows < 2 ? 2 : shelf->block_rows; }

static Block *block_of(Shelf *shelf, Spot *spots, Py_ssize_t count, Py_ssize_t spare) {
    Py_ssize_t room = count + spare + count / 4, most = most_rows(shelf);
    Block *block = (Block *)PyType_GenericAlloc(block_type, room < most ? room : most);
    if (block) block->rank = -INFINITY, append(block, spots, count);
    return block;
}

static void block_free(Block *block) {
    for (Spot *spot = block->spots; spot < block->spots + block->count; spot++)
        Py_DecRef(spot->row), Py_DecRef(spot->key.position);
    Py_DecRef(block->known);
    free_object(&block->base);
}

/* Puts no, one or two new blocks in place of so many. False if one of them could not be made. */
static bool splice(Shelf *shelf, Py_ssize_t at, Py_ssize_t old, Py_ssize_t count, Block *first,
                   Block *second) {
    Block *made[] = {first, second}, **blocks = shelf->blocks;
    if (count > old && (blocks = realloc(blocks, (shelf->count + 1) * sizeof *blocks)))
        shelf->blocks = blocks;
    if (!blocks || (count > 0 && !first) || (count > 1 && !second))
        return Py_DecRef((PyObject *)first), Py_DecRef((PyObject *)second), PyErr_NoMemory(), false;
    for (Py_ssize_t each = 0; each < old; each++) Py_DecRef(&blocks[at + each]->base);
    memmove(blocks + at + count, blocks + at + old, (shelf->count - at - old) * sizeof *blocks);
    memcpy(blocks + at, made, count * sizeof *blocks);
    shelf->count += count - old;
    return true;
}

/* Or a few old servers among many short-lived ones would keep a whole block each. */
static bool join_if_sparse(Shelf *shelf, Py_ssize_t at) {
    if (at < 0 || at + 1 >= shelf->count) return true;
    Block *left = shelf->blocks[at], *right = shelf->blocks[at + 1];
    if (left->count + right->count > most_rows(shelf) / 2) return true;
    Block *both = block_of(shelf, left->spots, left->count, right->count);
    if (both) append(both, right->spots, right->count);
    return splice(shelf, at, 2, 1, both, NULL);
}

bool shelf_set(Shelf *shelf, const char *id, PyObject *position, PyObject *row, double rank) {
    Spot new = {.row = row, .stamp = row ? stamp_of(bytes_in(row)) : 0, .rank = rank};
    if (!position) memcpy(new.key.head, id, ID_BYTES);
    else if (!read_key(position, &new.key)) return false;
    if (!shelf->count) {
        if (row && !splice(shelf, 0, 0, 1, block_of(shelf, &new, 1, 0), NULL)) return false;
        return row ? tally(&shelf->tally, bytes_in(row), 1), true : true;
    }
    Place place = place_of(shelf->blocks, shelf->count, &new.key);
    Block *block = shelf->blocks[place.block];
    bool is_there = is_at(block, place.spot, &new.key), grows = row && !is_there;
    if (grows && block->count == most_rows(shelf)) {
        Py_ssize_t half = block->count / 2;
        return splice(shelf, place.block, 1, 2, block_of(shelf, block->spots, half, 1),
                      block_of(shelf, block->spots + half, block->count - half, 1)) &&
               shelf_set(shelf, id, position, row, rank);
    }
    if (block->base.ob_refcnt > 1 || block->count + grows > block->room) {
        if (!splice(shelf, place.block, 1, 1, block_of(shelf, block->spots, block->count, grows), NULL))
            return false;
        block = shelf->blocks[place.block];
    }
    Py_DecRef(block->known), block->known = NULL;
    if (is_there) {
        Spot *spot = block->spots + place.spot, old = *spot;
        memmove(spot, spot + 1, (--block->count - place.spot) * sizeof *spot);
        tally(&shelf->tally, bytes_in(old.row), -1);
        Py_DecRef(old.row), Py_DecRef(old.key.position);
    }
    if (row) return insert(block, place.spot, new), tally(&shelf->tally, bytes_in(row), 1), true;
    if (!block->count) return splice(shelf, place.block, 1, 0, NULL, NULL);
    return block->count > most_rows(shelf) / 2 ||
           (join_if_sparse(shelf, place.block) && join_if_sparse(shelf, place.block - 1));
}

static PyObject *set(Shelf *shelf, PyObject *arguments) {
    PyObject *position, *object;
    double rank = 0;
    Bytes row = {NULL};
    if (!PyArg_ParseTuple(arguments, "OO|d", &position, &object, &rank)) return NULL;
    if (object != Py_None && !read_row(object, &row)) return NULL;
    return shelf_set(shelf, NULL, position, row.object, rank) ? kept(Py_None) : NULL;
}

static PyObject *blocks(Shelf *shelf, PyObject *none) {
    PyObject *list = PyList_New(0);
    for (Py_ssize_t at = 0; list && at < shelf->count; at++)
        if (PyList_Append(list, &shelf->blocks[at]->base)) return Py_DecRef(list), NULL;
    return list;
}

static bool passes(Sieve *sieve, Spot *spot) {
    bool is_news = spot->stamp >= sieve->stamp || spot->rank >= sieve->rank;
    if (!is_news && !sieve->owed) return false;
    int site = site_of(spot->key.position ? bytes_in(spot->row).data : spot->key.head);
    if (site == sieve->without_site) return false;
    if (is_news || !(sieve->is_owed[site / 8] >> site % 8 & 1)) return is_news;
    PyObject *number = PyLong_FromLongLong(site);
    PyObject *floor = number ? PyDict_GetItemWithError(sieve->owed, number) : NULL;
    Py_DecRef(number);
    return floor && revision_of(bytes_in(spot->row)) > PyLong_AsLongLong(floor);
}

static PyObject *take_rows(PyObject *module, PyObject *arguments) {
    PyObject *source, *after, *owed, *site;
    int is_reverse;
    Py_ssize_t most;
    Sieve sieve = {0};
    Key key;
    if (!PyArg_ParseTuple(arguments, "OOpniLdO!", &source, &after, &is_reverse, &most,
                          &sieve.without_site, &sieve.stamp, &sieve.rank, &PyDict_Type, &owed) ||
        (after != Py_None && !read_key(after, &key)))
        return NULL;
    if (source->ob_type != shelf_type && source->ob_type != block_type)
        return wrong_type("expected a shelf or a block");
    for (Py_ssize_t at = 0; PyDict_Next(owed, &at, &site, NULL); sieve.owed = owed) {
        unsigned number = (unsigned)PyLong_AsLongLong(site) % SITES;
        sieve.is_owed[number / 8] |= 1 << number % 8;
    }
    PyObject *found = PyList_New(0);
    Block **blocks = source->ob_type == shelf_type ? ((Shelf *)source)->blocks : (Block **)&source;
    Py_ssize_t count = source->ob_type == shelf_type ? ((Shelf *)source)->count : 1,
               step = is_reverse ? -1 : 1;
    Place first = {is_reverse ? count - 1 : 0, -1};
    if (count && after != Py_None) first = place_of(blocks, count, &key);
    for (Py_ssize_t at = first.block; found && most > 0 && at >= 0 && at < count; at += step) {
        Block *block = blocks[at];
        if (block->stamp < sieve.stamp && block->rank < sieve.rank && !sieve.owed) continue;
        Py_ssize_t spot = is_reverse ? block->count - 1 : 0;
        if (at == first.block && first.spot >= 0)
            spot = first.spot + (is_reverse ? -1 : is_at(block, first.spot, &key));
        for (; most > 0 && spot >= 0 && spot < block->count; spot += step)
            if (passes(&sieve, block->spots + spot))
                most -= !PyList_Append(found, block->spots[spot].row);
    }
    return PyErr_Occurred() ? Py_DecRef(found), NULL : found;
}

static PyObject *known(Block *block, void *unused) {
    return block->known || (block->known = PyDict_New()) ? kept(block->known) : NULL;
}

static PyObject *shelf_new(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    Py_ssize_t block_rows = 0;
    Shelf *shelf =
        PyArg_ParseTuple(arguments, "|n", &block_rows) ? (Shelf *)PyType_GenericAlloc(type, 0) : NULL;
    if (shelf) shelf->block_rows = block_rows;
    return (PyObject *)shelf;
}

static void shelf_free(Shelf *shelf) {
    while (shelf->count) Py_DecRef(&shelf->blocks[--shelf->count]->base);
    free(shelf->blocks);
    free_object(&shelf->base);
}

bool add_shelves(PyObject *module) {
    static PyMethodDef functions[] = {METHOD("take_rows", take_rows, METH_VARARGS), {0}};
    static PyMethodDef methods[] = {
        METHOD("set", set, METH_VARARGS), METHOD("blocks", blocks, METH_NOARGS), {0}};
    static PyMemberDef members[] = {TALLY_MEMBERS(Shelf), {0}};
    static PyMemberDef of_block[] = {MEMBER("count", T_PYSSIZET, Block, count), {0}};
    static PyGetSetDef getters[] = {{"known", (void *)known}, {0}};
    PyType_Slot shelf_slots[] = {{Py_tp_new, shelf_new},
                                 {Py_tp_dealloc, shelf_free},
                                 {Py_tp_methods, methods},
                                 {Py_tp_members, members},
                                 {0}};
    PyType_Slot block_slots[] = {
        {Py_tp_dealloc, block_free}, {Py_tp_members, of_block}, {Py_tp_getset, getters}, {0}};
    PyType_Spec shelf = {"skerry.native.Shelf", sizeof(Shelf), 0, 0, shelf_slots};
    PyType_Spec block = {"skerry.native.Block", sizeof(Block), sizeof(Spot),
                         Py_TPFLAGS_DISALLOW_INSTANTIATION, block_slots};
    return PyModule_AddFunctions(module, functions) == 0 && (shelf_type = add_type(module, &shelf)) &&
           (block_type = add_type(module, &block));
}
