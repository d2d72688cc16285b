/* Sites' rows and graves, by id and in the order of their changes, and the table that shelves them. */

#include <math.h>

#include "listing.h"

/* One project's living rows at one site. */
typedef struct { PyObject base; Tally tally; PyObject *project; Shelf *shelf; } Share;
/* A relic is a grave that is on its shelf, and no longer in its site's list. */
typedef enum { LIVING, GRAVE, RELIC } State;
typedef struct Link { struct Link *previous, *next; } Link;
typedef struct Entry {
    Link link;
    struct Entry *chain;
    PyObject *row;
    /* A grave has the highest revision that had been buried with it, and Grave's `basis`. */
    union {
        struct {
            Share *share;
            long long doomed_at;
        };
        struct {
            long long highest, basis;
        };
    };
    uint32_t hash;
    State state;
} Entry;
/* Living rows before the revision `sorted_to` are in order, and so are all if that is -1. */
typedef struct {
    PyObject base;
    long long number, revision, last_buried, grave_count, sorted_to;
    double as_of, changed_at;
    Tally tally;
    Entry **buckets;
    uint32_t bucket_count, entry_count;
    Link living, graves;
    PyObject *shares;
} Copy;
typedef struct { double by; long long then_by; Link *link; } Ranked;
typedef struct {
    PyObject base, *blanks, *copies, *shelves, *graves, *watched;
    long long grave_bytes, changes, block_rows;
    /* Each held copy's `as_of` by its number, and else NAN. `old` has room for as many sites. */
    double *dates;
    long long sites, old_count;
    /* The oldest as they were last found. No other is before `others_from`. */
    Ranked *old;
    double others_from;
    /* The first few of those, as a dictionary. */
    PyObject *last_old;
} Table;

static PyTypeObject *share_type, *copy_type;
static PyObject *every_project, *tell_name, *welcome_name;
/* Sites choose their ids, and must not be able to choose their hashes. */
static uint64_t seed;

static uint32_t hash_of(const char *id) {
    uint64_t words[2];
    memcpy(words, id, ID_BYTES);
    __uint128_t product = (__uint128_t)(words[0] ^ seed) * (words[1] ^ seed * 0x9E3779B97F4A7C15);
    return (uint64_t)(product ^ product >> 64) * 0x9E3779B97F4A7C15 >> 32;
}

static Entry **bucket_of(Copy *copy, uint32_t hash) {
    return copy->buckets + (hash & (copy->bucket_count - 1));
}

static Entry *find(Copy *copy, const char *id) {
    uint32_t hash = hash_of(id);
    Entry *entry = *bucket_of(copy, hash);
    while (entry && (entry->hash != hash || memcmp(bytes_in(entry->row).data, id, ID_BYTES)))
        entry = entry->chain;
    return entry;
}

static bool read_id(PyObject *object, Bytes *id) {
    return read_bytes(object, id) && (id->size >= ID_BYTES || wrong_type("expected an id or a row"));
}

static void link_last(Link *list, Link *link) {
    *link = (Link){list->previous, list};
    link->previous->next = link, list->previous = link;
}

static void unlink_from_list(Link *link) {
    link->previous->next = link->next, link->next->previous = link->previous;
}
static long long revision_at(Link *link) { return revision_of(bytes_in(((Entry *)link)->row)); }

static Entry *add_entry(Copy *copy, Bytes row, State state) {
    Entry *entry = malloc(sizeof *entry), **old = copy->buckets, **more;
    if (!entry) return (Entry *)PyErr_NoMemory();
    uint32_t count = copy->bucket_count;
    if (++copy->entry_count > count && (more = calloc(2 * count, sizeof *more))) {
        copy->buckets = more, copy->bucket_count *= 2;
        for (uint32_t at = 0; at < count; at++)
            for (Entry *each; (each = old[at]); *bucket_of(copy, each->hash) = each)
                old[at] = each->chain, each->chain = *bucket_of(copy, each->hash);
        free(old);
    }
    *entry = (Entry){.row = kept(row.object), .hash = hash_of(row.data), .state = state};
    entry->chain = *bucket_of(copy, entry->hash), *bucket_of(copy, entry->hash) = entry;
    link_last(state == LIVING ? &copy->living : &copy->graves, &entry->link);
    return entry;
}

static void free_entry(Copy *copy, Entry *entry) {
    Entry **at = bucket_of(copy, entry->hash);
    while (*at != entry) at = &(*at)->chain;
    *at = entry->chain, copy->entry_count--;
    if (entry->state != RELIC) unlink_from_list(&entry->link);
    if (entry->state == LIVING) Py_DecRef((PyObject *)entry->share);
    Py_DecRef(entry->row), free(entry);
}

static PyObject *project_of(Bytes row) {
    Bytes project = project_in(row);
    return PyBytes_FromStringAndSize(project.data, project.size);
}

/* A borrowed reference to what the dictionary has, or to a new one that it is given. */
static void *item_of(PyObject *items, PyObject *key, PyTypeObject *type) {
    PyObject *item = PyDict_GetItemWithError(items, key);
    if (item || PyErr_Occurred())
        return !item || item->ob_type == type ? item : wrong_type("a table was misused");
    if (!(item = PyType_GenericAlloc(type, 0))) return NULL;
    bool is_set = PyDict_SetItem(items, key, item) == 0;
    return Py_DecRef(item), is_set ? item : NULL;
}

/* Puts `new` on a shelf, or else takes `old` off. With no `shelf`, it is that of the project's graves. */
static bool shelve(Table *table, Shelf *shelf, PyObject *project, PyObject *old, PyObject *new,
                   double rank) {
    PyObject *shelves = shelf ? table->shelves : table->graves;
    if (!shelf && !(shelf = item_of(shelves, project, shelf_type))) return false;
    if (!shelf->count) shelf->block_rows = table->block_rows;
    if (!shelf_set(shelf, bytes_in(new ? new : old).data, NULL, new, rank)) return false;
    if (!shelf->count && PyDict_DelItem(shelves, project)) return false;
    if (!PyObject_Size(table->watched) || !(PySequence_Contains(table->watched, project) ||
                                            PySequence_Contains(table->watched, every_project)))
        return true;
    PyObject *none = PyObject_CallMethodObjArgs(&table->base, tell_name, shelves, project,
                                                old ? old : Py_None, new ? new : Py_None, NULL);
    return Py_DecRef(none), none;
}

static void tally_living(Copy *copy, Share *share, Bytes row, int sign) {
    tally(&copy->tally, row, sign), tally(&share->tally, row, sign);
}

static void tally_grave(Table *table, Copy *copy, Bytes row, int sign) {
    copy->grave_count += sign, table->grave_bytes += sign * row.size;
}

static bool remove_entry(Table *table, Copy *copy, Entry *entry) {
    Bytes row = bytes_in(kept(entry->row));
    Share *share = entry->state == LIVING ? (Share *)kept(&entry->share->base) : NULL;
    PyObject *project = share ? kept(share->project) : project_of(row);
    if (share) tally_living(copy, share, row, -1);
    if (entry->state == GRAVE) tally_grave(table, copy, row, -1);
    free_entry(copy, entry);
    bool is_done = project &&
                   (!share || share->tally.count || PyDict_DelItem(copy->shares, project) == 0) &&
                   shelve(table, share ? share->shelf : NULL, project, row.object, NULL, 0);
    Py_DecRef(row.object), Py_DecRef((PyObject *)share), Py_DecRef(project);
    return is_done;
}

/* A borrowed reference. */
static Share *share_for(Table *table, Copy *copy, Bytes row) {
    PyObject *project = project_of(row);
    Share *share = project ? item_of(copy->shares, project, share_type) : NULL;
    if (share && !share->shelf) {
        Shelf *shelf = item_of(table->shelves, project, shelf_type);
        if (shelf) share->project = kept(project), share->shelf = (Shelf *)kept(&shelf->base);
        else share = NULL;
    }
    return Py_DecRef(project), share;
}

/* `rank` is a number, or makes one of a revision. */
static bool read_rank(PyObject *rank, Bytes row, double *number) {
    PyObject *made = rank->ob_type == &PyFloat_Type
                         ? kept(rank)
                         : PyObject_CallFunction(rank, "L", revision_of(row));
    *number = made ? PyFloat_AsDouble(made) : 0;
    return Py_DecRef(made), !PyErr_Occurred();
}

static bool put_row(Table *table, Copy *copy, PyObject *object, PyObject *ranking) {
    Bytes row;
    double rank;
    if (!read_row(object, &row) || !read_rank(ranking, row, &rank)) return false;
    Entry *entry = find(copy, row.data);
    Share *share = NULL;
    PyObject *old = NULL;
    if (entry && entry->state == LIVING) {
        Bytes was = bytes_in(entry->share->project), project = project_in(row);
        if (compare_bytes(&was, &project) == 0) share = entry->share, old = kept(entry->row);
    }
    if (!share &&
        ((entry && !remove_entry(table, copy, entry)) || !(share = share_for(table, copy, row))))
        return false;
    bool is_newcomer = !share->tally.count;
    Entry *added = add_entry(copy, row, LIVING);
    if (!added) return Py_DecRef(old), false;
    added->share = (Share *)kept(&share->base), tally_living(copy, share, row, 1);
    if (old) tally_living(copy, share, bytes_in(old), -1), free_entry(copy, entry);
    long long revision = revision_of(row);
    bool is_early =
        added->link.previous != &copy->living && revision_at(added->link.previous) > revision;
    if (is_early && (copy->sorted_to < 0 || revision < copy->sorted_to)) copy->sorted_to = revision;
    PyObject *project = kept(share->project);
    if (shelve(table, share->shelf, project, old, object, rank) && is_newcomer)
        Py_DecRef(PyObject_CallMethodObjArgs(&table->base, welcome_name, project, copy, NULL));
    Py_DecRef(old), Py_DecRef(project);
    return !PyErr_Occurred();
}

/* It takes a Grave's first fields. The grave replaces a living row only if that is doomed. */
static bool bury(Table *table, Copy *copy, PyObject *grave, PyObject *ranking) {
    PyObject *id_object, *given;
    long long revision, at_ms;
    Bytes id, row;
    double rank;
    if (!PyArg_ParseTuple(grave, "OLLS", &id_object, &revision, &at_ms, &given) ||
        !read_id(id_object, &id))
        return false;
    Entry *entry = find(copy, id.data);
    bool is_living = entry && entry->state == LIVING, has_row = PyObject_IsTrue(given);
    if (is_living ? entry->doomed_at != table->changes : !has_row || (entry && entry->state == GRAVE))
        return true;
    long long basis = is_living ? revision_at(&entry->link) : revision;
    PyObject *made =
        is_living ? remains_of(bytes_in(entry->row), table->blanks, revision, at_ms) : kept(given);
    if (made && has_row && !PyObject_RichCompareBool(made, given, Py_EQ))
        Py_DecRef(made), made = kept(given), basis = revision;
    bool is_done = made && read_row(made, &row) && read_rank(ranking, row, &rank) &&
                   (!(entry = find(copy, row.data)) || remove_entry(table, copy, entry)) &&
                   (entry = add_entry(copy, row, GRAVE));
    if (is_done) {
        if (revision > copy->last_buried) copy->last_buried = revision;
        entry->highest = copy->last_buried, entry->basis = basis, tally_grave(table, copy, row, 1);
        PyObject *project = project_of(row);
        is_done = project && shelve(table, NULL, project, NULL, made, rank);
        Py_DecRef(project);
    }
    return Py_DecRef(made), is_done;
}

/* The entry of the nth id or row, if that lives. */
static Entry *living_at(Copy *copy, PyObject *ids, Py_ssize_t at) {
    Bytes id;
    Entry *entry = read_id(PyTuple_GetItem(ids, at), &id) ? find(copy, id.data) : NULL;
    return entry && entry->state == LIVING ? entry : NULL;
}

#define EACH(at, tuple)                                                                                \
    for (Py_ssize_t at = 0, count = PyTuple_Size(tuple); at < count && !PyErr_Occurred(); at++)

static PyObject *change(Table *table, PyObject *arguments) {
    Copy *copy;
    Entry *entry;
    PyObject *rows, *gone, *graves, *ranking;
    if (!PyArg_ParseTuple(arguments, "O!O!O!O!O", copy_type, &copy, &PyTuple_Type, &rows, &PyTuple_Type,
                          &gone, &PyTuple_Type, &graves, &ranking))
        return NULL;
    table->changes++;
    EACH(at, gone)
        if ((entry = living_at(copy, gone, at))) entry->doomed_at = table->changes;
    EACH(at, rows) put_row(table, copy, PyTuple_GetItem(rows, at), ranking);
    EACH(at, graves) bury(table, copy, PyTuple_GetItem(graves, at), ranking);
    EACH(at, gone)
        if ((entry = living_at(copy, gone, at)) && entry->doomed_at == table->changes)
            remove_entry(table, copy, entry);
    return PyErr_Occurred() ? NULL : kept(Py_None);
}

static PyObject *digest_after(Copy *copy, PyObject *arguments) {
    PyObject *rows, *gone;
    Entry *entry;
    Bytes row;
    if (!PyArg_ParseTuple(arguments, "O!O!", &PyTuple_Type, &rows, &PyTuple_Type, &gone)) return NULL;
    uint64_t digest = copy->tally.digest;
    EACH(at, rows)
        if (read_row(PyTuple_GetItem(rows, at), &row)) digest ^= tag_of(row);
    EACH(at, rows)
        if ((entry = living_at(copy, rows, at))) digest ^= tag_of(bytes_in(entry->row));
    EACH(at, gone)
        if ((entry = living_at(copy, gone, at))) digest ^= tag_of(bytes_in(entry->row));
    return PyErr_Occurred() ? NULL : PyLong_FromUnsignedLongLong(digest);
}

static PyObject *get(Copy *copy, PyObject *const *given, Py_ssize_t count) {
    Bytes id;
    if (!has_arguments(count, 1, 2) || !read_id(given[0], &id)) return NULL;
    State last = count > 1 && PyObject_IsTrue(given[1]) > 0 ? GRAVE : LIVING;
    Entry *entry = find(copy, id.data);
    return kept(entry && entry->state <= last ? entry->row : Py_None);
}

static int by_rank(const void *one, const void *other) {
    const Ranked *a = one, *b = other;
    return a->by != b->by ? (a->by > b->by) - (a->by < b->by)
                          : (a->then_by > b->then_by) - (a->then_by < b->then_by);
}

static bool sort_tail(Copy *copy) {
    Ranked *tail = malloc((copy->tally.count + 1) * sizeof *tail);
    if (!tail) return PyErr_NoMemory(), false;
    Py_ssize_t count = 0;
    for (Link *last;
         (last = copy->living.previous) != &copy->living && revision_at(last) >= copy->sorted_to;)
        tail[count++] = (Ranked){0, revision_at(last), last}, unlink_from_list(last);
    qsort(tail, count, sizeof *tail, by_rank);
    for (Py_ssize_t at = 0; at < count; at++) link_last(&copy->living, tail[at].link);
    return free(tail), copy->sorted_to = -1, true;
}

/* It takes the reference to the item, which may be NULL. False, with no list left, after an error. */
static bool add_to(PyObject **list, PyObject *item) {
    if (!*list || !item || PyList_Append(*list, item)) Py_DecRef(*list), *list = NULL;
    return Py_DecRef(item), *list;
}

static PyObject *rows_after(Copy *copy, PyObject *number) {
    long long floor = PyLong_AsLongLong(number);
    if (PyErr_Occurred() || (copy->sorted_to >= 0 && !sort_tail(copy))) return NULL;
    PyObject *rows = PyList_New(0);
    Link *first = &copy->living;
    while (floor >= 0 && first->previous != &copy->living && revision_at(first->previous) > floor)
        first = first->previous;
    for (Link *at = floor < 0 ? first->next : first;
         at != &copy->living && add_to(&rows, kept(((Entry *)at)->row));)
        at = at->next;
    return rows;
}

static PyObject *graves_after(Copy *copy, PyObject *number) {
    long long floor = PyLong_AsLongLong(number);
    PyObject *graves = PyErr_Occurred() ? NULL : PyList_New(0);
    Link *before = copy->graves.previous;
    while (before != &copy->graves && ((Entry *)before)->highest > floor) before = before->previous;
    long long omitted = before == &copy->graves ? 0 : ((Entry *)before)->highest;
    for (Link *at = before->next; graves && at != &copy->graves; at = at->next) {
        Bytes row = bytes_in(((Entry *)at)->row);
        PyObject *id = PyBytes_FromStringAndSize(row.data, ID_BYTES);
        PyObject *sent = ((Entry *)at)->basis > floor ? row.object : every_project;
        add_to(&graves, Py_BuildValue("NLLO", id, revision_of(row), stamp_of(row), sent));
    }
    return graves ? Py_BuildValue("NL", graves, omitted) : NULL;
}

static PyObject *first_buried(Copy *copy, void *unused) {
    return PyLong_FromLongLong(copy->grave_count ? ((Entry *)copy->graves.next)->highest : 0);
}

static PyObject *release_graves(Table *table, PyObject *arguments) {
    Copy *copy;
    long long up_to, but;
    if (!PyArg_ParseTuple(arguments, "O!LL", copy_type, &copy, &up_to, &but)) return NULL;
    PyObject *released = PyList_New(0);
    for (Entry *first; copy->grave_count && copy->grave_count > but &&
                       (first = (Entry *)copy->graves.next)->highest <= up_to;) {
        unlink_from_list(&first->link), first->state = RELIC,
                                        tally_grave(table, copy, bytes_in(first->row), -1);
        if (!add_to(&released,
                    Py_BuildValue("OLL", first->row, revision_at(&first->link), first->highest)))
            break;
    }
    return released;
}

/* With no row, it removes all of the copy's graves and relics. */
static PyObject *unbury(Table *table, PyObject *arguments) {
    Copy *copy;
    PyObject *object = NULL;
    Bytes row;
    if (!PyArg_ParseTuple(arguments, "O!|O", copy_type, &copy, &object) ||
        (object && !read_id(object, &row)))
        return NULL;
    Entry *entry = object ? find(copy, row.data) : NULL;
    bool is_found = entry && entry->state != LIVING && entry->row == object;
    if (is_found && !remove_entry(table, copy, entry)) return NULL;
    for (uint32_t at = 0; !object && at < copy->bucket_count; at++)
        for (entry = copy->buckets[at]; entry;)
            if (entry->state == LIVING) entry = entry->chain;
            else if (remove_entry(table, copy, entry)) entry = copy->buckets[at];
            else return NULL;
    return PyLong_FromLongLong(is_found);
}

static PyObject *set_date(Table *table, PyObject *const *given, Py_ssize_t count) {
    if (!has_arguments(count, 2, 2)) return NULL;
    if (!PyType_IsSubtype(given[0]->ob_type, copy_type)) return wrong_type("expected a copy");
    Copy *copy = (Copy *)given[0];
    double as_of = PyFloat_AsDouble(given[1]);
    if (PyErr_Occurred()) return NULL;
    if (copy->number >= table->sites) {
        double *dates = realloc(table->dates, (copy->number + 1) * sizeof *dates);
        if (dates) table->dates = dates;
        Ranked *old = dates ? realloc(table->old, (copy->number + 1) * sizeof *old) : NULL;
        if (!old) return PyErr_NoMemory();
        for (table->old = old; table->sites <= copy->number;) dates[table->sites++] = NAN;
    }
    table->dates[copy->number] = as_of;
    if (as_of < table->others_from) table->others_from = -INFINITY;
    if (!isnan(as_of)) copy->as_of = as_of;
    return kept(Py_None);
}

static PyObject *date_same(Table *table, PyObject *arguments) {
    PyObject *sites, *revisions, *digests;
    double as_of;
    if (!PyArg_ParseTuple(arguments, "O!O!O!d", &PyTuple_Type, &sites, &PyTuple_Type, &revisions,
                          &PyTuple_Type, &digests, &as_of) ||
        !has_arguments(PyTuple_Size(sites), PyTuple_Size(revisions), PyTuple_Size(digests)) ||
        !has_arguments(PyTuple_Size(sites), PyTuple_Size(digests), PyTuple_Size(revisions)))
        return NULL;
    PyObject *others = PyList_New(0);
    EACH(at, sites) {
        Copy *copy = (Copy *)PyDict_GetItemWithError(table->copies, PyTuple_GetItem(sites, at));
        bool is_same =
            copy && PyType_IsSubtype(copy->base.ob_type, copy_type) && copy->number < table->sites &&
            (uint64_t)copy->revision == PyLong_AsUnsignedLongLongMask(PyTuple_GetItem(revisions, at)) &&
            copy->tally.digest == PyLong_AsUnsignedLongLongMask(PyTuple_GetItem(digests, at));
        if (!is_same) add_to(&others, PyLong_FromLongLong(at));
        else if (as_of > copy->as_of) table->dates[copy->number] = copy->as_of = as_of;
    }
    return PyErr_Occurred() ? Py_DecRef(others), NULL : others;
}

static void find_old(Table *table, double time) {
    table->old_count = 0, table->others_from = INFINITY;
    for (long long site = 0; site < table->sites; site++) {
        double date = table->dates[site];
        if (date < time) table->old[table->old_count++] = (Ranked){date, site, NULL};
        else if (date < table->others_from) table->others_from = date;
    }
    if (table->old_count) qsort(table->old, table->old_count, sizeof(Ranked), by_rank);
    PyDict_Clear(table->last_old);
}

/* Every page asks several times, and nearly always gets the answer before. */
static PyObject *older_than(Table *table, PyObject *number) {
    double time = PyFloat_AsDouble(number);
    if (PyErr_Occurred()) return NULL;
    Ranked *old = table->old;
    Py_ssize_t count = 0;
    bool is_same = time <= table->others_from;
    for (; is_same && count < table->old_count && old[count].by < time; count++)
        is_same = old[count].by == table->dates[old[count].then_by];
    if (!is_same) find_old(table, time), count = table->old_count;
    if (!count) return PyDict_New();
    if (PyObject_Size(table->last_old) > count) PyDict_Clear(table->last_old);
    for (Py_ssize_t at = PyObject_Size(table->last_old); at < count; at++) {
        PyObject *site = PyLong_FromLongLong(old[at].then_by), *date = PyFloat_FromDouble(old[at].by);
        bool is_set = site && date && PyDict_SetItem(table->last_old, site, date) == 0;
        Py_DecRef(site), Py_DecRef(date);
        if (!is_set) return NULL;
    }
    return PyDict_Copy(table->last_old);
}

static PyObject *oldest_since(Table *table, PyObject *arguments) {
    double time, oldest = INFINITY;
    long long but = -1;
    if (!PyArg_ParseTuple(arguments, "d|L", &time, &but)) return NULL;
    for (long long site = 0; site < table->sites; site++)
        if (table->dates[site] < oldest && table->dates[site] >= time && site != but)
            oldest = table->dates[site];
    return PyFloat_FromDouble(oldest);
}

static PyObject *copy_new(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    long long number;
    PyObject *others;
    if (!PyArg_ParseTuple(arguments, "L|O", &number, &others)) return NULL;
    if (number < 0 || number >= SITES)
        return PyErr_Format(PyExc_ValueError, "no site has the number %lld", number);
    Copy *copy = (Copy *)PyType_GenericAlloc(type, 0);
    if (!copy) return NULL;
    copy->number = number, copy->sorted_to = -1, copy->as_of = copy->changed_at = -INFINITY;
    copy->living = (Link){&copy->living, &copy->living},
    copy->graves = (Link){&copy->graves, &copy->graves};
    if ((copy->buckets = calloc(8, sizeof(Entry *)))) copy->bucket_count = 8;
    if (copy->buckets && (copy->shares = PyDict_New())) return &copy->base;
    return Py_DecRef(&copy->base), PyErr_NoMemory();
}

static void copy_free(Copy *copy) {
    for (uint32_t at = 0; at < copy->bucket_count; at++)
        while (copy->buckets[at]) free_entry(copy, copy->buckets[at]);
    free(copy->buckets), Py_DecRef(copy->shares), free_object(&copy->base);
}

static void share_free(Share *share) {
    Py_DecRef(share->project), Py_DecRef((PyObject *)share->shelf), free_object(&share->base);
}

static void table_free(Table *table) {
    PyObject *held[] = {table->blanks, table->copies,  table->shelves,
                        table->graves, table->watched, table->last_old};
    for (size_t at = 0; at < sizeof held / sizeof *held; at++) Py_DecRef(held[at]);
    free(table->dates), free(table->old), free_object(&table->base);
}

static PyObject *table_new(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    Table *table = (Table *)PyType_GenericAlloc(type, 0);
    if (table && (table->blanks = PyObject_GetAttrString((PyObject *)type, "blanks")) &&
        PyTuple_Size(table->blanks) >= 0 && (table->copies = PyDict_New()) &&
        (table->shelves = PyDict_New()) && (table->graves = PyDict_New()) &&
        (table->watched = PyDict_New()) && (table->last_old = PyDict_New()))
        return &table->base;
    return Py_DecRef((PyObject *)table), NULL;
}

#define WRITABLE(type, name, kind) {#name, kind, offsetof(type, name), 0, NULL}

bool add_copies(PyObject *module) {
    static PyMemberDef of_share[] = {TALLY_MEMBERS(Share), {0}};
    static PyMemberDef of_copy[] = {TALLY_MEMBERS(Copy),
                                    MEMBER("number", T_LONGLONG, Copy, number),
                                    MEMBER("shares", T_OBJECT_EX, Copy, shares),
                                    MEMBER("grave_count", T_LONGLONG, Copy, grave_count),
                                    WRITABLE(Copy, revision, T_LONGLONG),
                                    WRITABLE(Copy, last_buried, T_LONGLONG),
                                    WRITABLE(Copy, as_of, T_DOUBLE),
                                    WRITABLE(Copy, changed_at, T_DOUBLE),
                                    {0}};
    static PyMemberDef of_table[] = {MEMBER("copies", T_OBJECT_EX, Table, copies),
                                     MEMBER("shelves", T_OBJECT_EX, Table, shelves),
                                     MEMBER("graves", T_OBJECT_EX, Table, graves),
                                     MEMBER("watched", T_OBJECT_EX, Table, watched),
                                     MEMBER("grave_bytes", T_LONGLONG, Table, grave_bytes),
                                     WRITABLE(Table, block_rows, T_LONGLONG),
                                     {0}};
    static PyGetSetDef getters[] = {{"first_buried", (void *)first_buried}, {0}};
    static PyMethodDef copy_methods[] = {METHOD("get", get, METH_FASTCALL),
                                         METHOD("digest_after", digest_after, METH_VARARGS),
                                         METHOD("rows_after", rows_after, METH_O),
                                         METHOD("graves_after", graves_after, METH_O),
                                         {0}};
    static PyMethodDef table_methods[] = {METHOD("_change", change, METH_VARARGS),
                                          METHOD("_release_graves", release_graves, METH_VARARGS),
                                          METHOD("_unbury", unbury, METH_VARARGS),
                                          METHOD("_set_date", set_date, METH_FASTCALL),
                                          METHOD("_date_same", date_same, METH_VARARGS),
                                          METHOD("older_than", older_than, METH_O),
                                          METHOD("oldest_since", oldest_since, METH_VARARGS),
                                          {0}};
    PyType_Slot share_slots[] = {{Py_tp_dealloc, share_free}, {Py_tp_members, of_share}, {0}};
    PyType_Slot copy_slots[] = {{Py_tp_new, copy_new},         {Py_tp_dealloc, copy_free},
                                {Py_tp_members, of_copy},      {Py_tp_getset, getters},
                                {Py_tp_methods, copy_methods}, {0}};
    PyType_Slot table_slots[] = {{Py_tp_new, table_new},
                                 {Py_tp_dealloc, table_free},
                                 {Py_tp_members, of_table},
                                 {Py_tp_methods, table_methods},
                                 {0}};
    PyType_Spec share = {"skerry.native.Share", sizeof(Share), 0, Py_TPFLAGS_DISALLOW_INSTANTIATION,
                         share_slots};
    PyType_Spec copy = {"skerry.native.SiteRows", sizeof(Copy), 0, Py_TPFLAGS_BASETYPE, copy_slots};
    PyType_Spec table = {"skerry.native.RowTable", sizeof(Table), 0, Py_TPFLAGS_BASETYPE, table_slots};
    if (!((every_project = PyBytes_FromStringAndSize("", 0)) &&
          (tell_name = PyUnicode_InternFromString("_tell")) &&
          (welcome_name = PyUnicode_InternFromString("_welcome"))))
        return false;
    seed = PyObject_Hash(tell_name);
    return (share_type = add_type(module, &share)) && (copy_type = add_type(module, &copy)) &&
           add_type(module, &table);
}
