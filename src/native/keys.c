/* Tuples as bytes that sort as the tuples do. src/skerry/mapper/keys.py gives the format. */

#include <stdlib.h>

#include "native.h"

typedef struct { char *data; size_t size, room; char small[256]; } Buffer;

static bool append(Buffer *buffer, const char *data, size_t size) {
    if (buffer->size + size > buffer->room) {
        char *larger = malloc(buffer->room = 2 * (buffer->size + size));
        if (!larger) return PyErr_NoMemory() != NULL;
        memcpy(larger, buffer->data, buffer->size);
        if (buffer->data != buffer->small) free(buffer->data);
        buffer->data = larger;
    }
    memcpy(buffer->data + buffer->size, data, size);
    buffer->size += size;
    return true;
}

static bool append_string(Buffer *buffer, const char *data, Py_ssize_t size) {
    const char *end = data + size, *zero;
    if (!append(buffer, "s", 1)) return false;
    for (; (zero = memchr(data, 0, end - data)); data = zero + 1)
        if (!append(buffer, data, zero - data) || !append(buffer, "\0\1", 2)) return false;
    return append(buffer, data, end - data) && append(buffer, "\0\0", 2);
}

static bool append_integer(Buffer *buffer, PyObject *part) {
    long long number = PyLong_AsLongLong(part);
    if (number == -1 && PyErr_Occurred()) return false;
    unsigned long long shifted = (unsigned long long)number ^ (1ULL << 63);
    char packed[9] = {'i'};
    for (int place = 8; place; place--, shifted >>= 8) packed[place] = (char)shifted;
    return append(buffer, packed, sizeof packed);
}

static bool append_part(Buffer *buffer, PyObject *part) {
    Bytes raw;
    unsigned long kind = part->ob_type == &PyUnicode_Type ? Py_TPFLAGS_UNICODE_SUBCLASS
                                                          : PyType_GetFlags(part->ob_type);
    if (kind & Py_TPFLAGS_LONG_SUBCLASS) return append_integer(buffer, part);
    if (!(kind & Py_TPFLAGS_UNICODE_SUBCLASS))
        return read_bytes(part, &raw) && append_string(buffer, raw.data, raw.size);
    const char *text = PyUnicode_AsUTF8AndSize(part, &raw.size);
    if (text) return append_string(buffer, text, raw.size);
    PyErr_Clear(); /* JSON can carry half of a surrogate pair, which UTF-8 cannot. */
    PyObject *encoded = PyUnicode_AsEncodedString(part, "utf-8", "surrogatepass");
    bool is_done = encoded && append_part(buffer, encoded);
    Py_DecRef(encoded);
    return is_done;
}

PyObject *pack_key(PyObject *module, PyObject *const *arguments, Py_ssize_t count) {
    Bytes prefix;
    if (!has_arguments(count, 1, count) || !read_bytes(arguments[0], &prefix)) return NULL;
    Buffer buffer;
    buffer.data = buffer.small, buffer.size = 0, buffer.room = sizeof buffer.small;
    bool is_done = append(&buffer, prefix.data, prefix.size);
    for (Py_ssize_t i = 1; is_done && i < count; i++) is_done = append_part(&buffer, arguments[i]);
    PyObject *packed = is_done ? PyBytes_FromStringAndSize(buffer.data, buffer.size) : NULL;
    if (buffer.data != buffer.small) free(buffer.data);
    return packed;
}

bool add_keys(PyObject *module) {
    static PyMethodDef functions[] = {METHOD("key", pack_key, METH_FASTCALL), {0}};
    return PyModule_AddFunctions(module, functions) == 0;
}
