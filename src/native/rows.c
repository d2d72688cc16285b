/* Framing a server's MessagePack as a row, and making a grave's from it, with no decoding. */

#include "listing.h"

/* A record's fields never move. */
enum { REVISION, ID, PROJECT, NAME = 4, STATUS = 8, UPDATED_AT = 10, HEAD_FIELDS };
enum { LABEL_MARK = 1, LONGEST_NUMBER = 9 };

typedef struct { const char *at, *end; } Cursor;
/* It begins with `kind` at `start`. Its own bytes are `data`, and so many `items` follow those. */
typedef struct { const char *start, *data; uint8_t kind; uint64_t size, items; } Value;

static PyObject *new_tag, *copy_name, *update_name, *digest_name;

static bool read_head(Cursor *cursor, Value *value) {
    /* For each kind from 0xc0 on: the bytes of its length, and those that it always has. */
    static const char widths[] = "00001241240000000000000001242424";
    static const char fixed[32] = {[7] = 1, 1, 1, 4, 8, 1, 2, 4, 8, 1, 2, 4, 8, 2, 3, 5, 9, 17};
    if (cursor->at == cursor->end) return false;
    uint8_t kind = *cursor->at;
    *value = (Value){cursor->at++, NULL, kind, 0, 0};
    if (kind >= 0xc0 && kind < 0xe0) {
        int width = widths[kind - 0xc0] - '0';
        if (cursor->end - cursor->at < width) return false;
        uint64_t length = big_endian(cursor->at, width);
        cursor->at += width;
        if (kind >= 0xdc) value->items = length << (kind >= 0xde);
        else value->size = length + fixed[kind - 0xc0];
    } else if (kind >= 0xa0 && kind < 0xc0) value->size = kind & 31;
    else if (kind >= 0x80 && kind < 0xa0) value->items = (kind & 15) << (kind < 0x90);
    if ((uint64_t)(cursor->end - cursor->at) < value->size) return false;
    value->data = cursor->at, cursor->at += value->size;
    return true;
}

/* It passes over all that the value holds. */
static bool read_value(Cursor *cursor, Value *value) {
    if (!read_head(cursor, value)) return false;
    Value inner;
    for (uint64_t left = value->items; left; left += inner.items - 1)
        if (!read_head(cursor, &inner)) return false;
    return true;
}

static bool is_text(Value value) {
    return value.kind >> 5 == 5 || (value.kind >= 0xd9 && value.kind <= 0xdb);
}
static bool is_natural(Value value) { return value.kind < 0x80 || value.kind >> 2 == 0xcc >> 2; }

/* A stamp before 1970 is taken as 0, which is later. */
static uint64_t number_in(Value value) {
    return !is_natural(value) ? 0 : value.size ? big_endian(value.data, value.size) : value.kind;
}

static bool malformed(void) {
    PyErr_SetString(PyExc_ValueError, "not a server's row");
    return false;
}

static bool read_fields(Cursor body, Value fields[HEAD_FIELDS]) {
    Value record;
    bool is_sound = read_head(&body, &record) && record.items >= HEAD_FIELDS &&
                    (record.kind >> 4 == 9 || record.kind >> 1 == 0xdc >> 1);
    for (int at = 0; is_sound && at < HEAD_FIELDS; at++) is_sound = read_value(&body, fields + at);
    return is_sound || malformed();
}

static Cursor body_in(Bytes row) {
    return (Cursor){row.data + big_endian(row.data + OFFSET_AT, 2), row.data + row.size};
}

bool read_row(PyObject *object, Bytes *row) {
    Value fields[HEAD_FIELDS];
    if (!read_bytes(object, row)) return false;
    if (row->size < PROJECT_AT || body_in(*row).at > row->data + row->size ||
        !memchr(row->data + PROJECT_AT, LABEL_MARK, row->size - PROJECT_AT) || revision_of(*row) < 0)
        return malformed();
    return read_fields(body_in(*row), fields);
}

long long stamp_of(Bytes row) {
    Value fields[HEAD_FIELDS];
    read_fields(body_in(row), fields);
    uint64_t stamp = number_in(fields[UPDATED_AT]);
    return stamp > INT64_MAX ? INT64_MAX : stamp;
}

Bytes project_in(Bytes row) {
    char *start = row.data + PROJECT_AT, *end = memchr(start, LABEL_MARK, row.size - PROJECT_AT);
    return (Bytes){NULL, start, end - start};
}

static char *write_number(char *to, uint64_t number, int size) {
    for (int at = size; at--; number >>= 8) to[at] = number;
    return to + size;
}

static char *write_bytes(char *to, const char *start, const char *end) {
    return (char *)memcpy(to, start, end - start) + (end - start);
}

static char *write_text(char *to, Value text, char end) {
    memcpy(to, text.data, text.size);
    to[text.size] = end;
    return to + text.size + 1;
}

static bool write_id(char *to, Value text) {
    int digits = 0;
    for (const char *at = text.data; at < text.data + text.size; at++) {
        if (*at == '-') continue;
        int digit = *at >= 'a' && *at <= 'f'   ? *at - 'a' + 10
                    : *at >= '0' && *at <= '9' ? *at - '0'
                                               : -1;
        if (digit < 0 || digits == 2 * ID_BYTES) return malformed();
        to[digits / 2] = digits % 2 ? to[digits / 2] | digit : digit << 4;
        digits++;
    }
    return digits == 2 * ID_BYTES || malformed();
}

static bool write_tag(char *to, PyObject *body) {
    PyObject *hash = PyObject_CallMethodObjArgs(new_tag, copy_name, NULL);
    PyObject *none = hash ? PyObject_CallMethodObjArgs(hash, update_name, body, NULL) : NULL;
    PyObject *tag = none ? PyObject_CallMethodObjArgs(hash, digest_name, NULL) : NULL;
    if (tag) memcpy(to, bytes_in(tag).data, 8);
    Py_DecRef(hash), Py_DecRef(none), Py_DecRef(tag);
    return tag;
}

static PyObject *framed_row(PyObject *module, PyObject *object) {
    Bytes body;
    Value fields[HEAD_FIELDS];
    if (!read_bytes(object, &body) || !read_fields((Cursor){body.data, body.data + body.size}, fields))
        return NULL;
    uint64_t offset = PROJECT_AT + fields[PROJECT].size + fields[STATUS].size + fields[NAME].size + 3;
    if (!(is_natural(fields[REVISION]) && is_text(fields[ID]) && is_text(fields[PROJECT]) &&
          is_text(fields[STATUS]) && is_text(fields[NAME]) && offset <= UINT16_MAX &&
          number_in(fields[REVISION]) <= INT64_MAX))
        return malformed(), NULL;
    PyObject *row = PyBytes_FromStringAndSize(NULL, offset + body.size);
    char *to = row ? bytes_in(row).data : NULL;
    if (!to || !write_id(to, fields[ID]) || !write_tag(to + TAG_AT, object))
        return Py_DecRef(row), NULL;
    to = write_number(write_number(to + REVISION_AT, number_in(fields[REVISION]), 8), offset, 2);
    to = write_text(write_text(to, fields[PROJECT], LABEL_MARK), fields[STATUS], '\n');
    memcpy(write_text(to, fields[NAME], '\n'), body.data, body.size);
    return row;
}

/* In the fewest bytes, as the encoder does it. */
static char *pack_number(char *to, long long number) {
    if (number >= 0 && number < 0x80) return write_number(to, number, 1);
    int power = number < 0 || number >> 32 ? 3 : number >> 16 ? 2 : number >> 8 ? 1 : 0;
    *to = (number < 0 ? 0xd0 : 0xcc) + power;
    return write_number(to + 1, number, 1 << power);
}

PyObject *remains_of(Bytes row, PyObject *blanks, long long revision, long long at_ms) {
    Cursor body = body_in(row);
    Value record, field;
    read_head(&body, &record);
    Py_ssize_t known = PyTuple_Size(blanks);
    /* No blank is longer than a number. */
    char *start = malloc(row.size + (known + HEAD_FIELDS) * LONGEST_NUMBER), *to = start;
    if (!start) return PyErr_NoMemory();
    to = write_bytes(to, record.start, body.at);
    for (Py_ssize_t at = 0; (uint64_t)at < record.items; at++) {
        if (!read_value(&body, &field)) return free(start), malformed(), NULL;
        Bytes given = {NULL, (char *)field.start, body.at - field.start};
        PyObject *blank = at < known ? PyTuple_GetItem(blanks, at) : Py_None;
        if (blank != Py_None && (!read_bytes(blank, &given) || given.size > LONGEST_NUMBER))
            return free(start), wrong_type("expected a short blank");
        if (at == REVISION || at == UPDATED_AT) to = pack_number(to, at == REVISION ? revision : at_ms);
        else to = write_bytes(to, given.data, given.data + given.size);
    }
    PyObject *made = PyBytes_FromStringAndSize(start, to - start);
    PyObject *remains = made ? framed_row(NULL, made) : NULL;
    free(start), Py_DecRef(made);
    return remains;
}

/* Takes a row, and up to 15 rising places as bytes. */
static PyObject *picked_fields(PyObject *module, PyObject *const *given, Py_ssize_t count) {
    Bytes row, places;
    if (!has_arguments(count, 2, 2) || !read_row(given[0], &row) || !read_bytes(given[1], &places) ||
        !has_arguments(places.size, 0, 15))
        return NULL;
    char *start = malloc(row.size), *to = start + 1;
    if (!start) return PyErr_NoMemory();
    Cursor body = body_in(row);
    Value record, field;
    read_head(&body, &record);
    int found = 0;
    for (uint64_t at = 0; at < record.items && found < places.size && read_value(&body, &field); at++)
        if (at == (uint8_t)places.data[found]) to = write_bytes(to, field.start, body.at), found++;
    *start = 0x90 | found;
    PyObject *picked = PyBytes_FromStringAndSize(start, to - start);
    return free(start), picked;
}

bool add_rows(PyObject *module) {
    static PyMethodDef functions[] = {METHOD("framed_row", framed_row, METH_O),
                                      METHOD("picked_fields", picked_fields, METH_FASTCALL),
                                      {0}};
    PyObject *hashlib = PyImport_ImportModule("hashlib"), *none = PyTuple_Pack(0);
    PyObject *blake2b = hashlib ? PyObject_GetAttrString(hashlib, "blake2b") : NULL;
    PyObject *size = blake2b && none ? Py_BuildValue("{si}", "digest_size", 8) : NULL;
    new_tag = size ? PyObject_Call(blake2b, none, size) : NULL;
    Py_DecRef(hashlib), Py_DecRef(none), Py_DecRef(blake2b), Py_DecRef(size);
    return new_tag && (copy_name = PyUnicode_InternFromString("copy")) &&
           (update_name = PyUnicode_InternFromString("update")) &&
           (digest_name = PyUnicode_InternFromString("digest")) &&
           PyModule_AddFunctions(module, functions) == 0;
}
