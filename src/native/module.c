/* skerry.native: the few loops that every write runs on every replica (journal/design/native-module.md). */

#include "native.h"

static PyModuleDef definition = {.m_base = {{1}}, .m_name = "skerry.native", .m_size = -1};

PyTypeObject *add_type(PyObject *module, PyType_Spec *spec) {
    PyTypeObject *type = (PyTypeObject *)PyType_FromSpec(spec);
    return type && PyModule_AddType(module, type) == 0 ? type : NULL;
}

void free_object(PyObject *self) {
    PyTypeObject *type = self->ob_type;
    ((void (*)(void *))PyType_GetSlot(type, Py_tp_free))(self);
    Py_DecRef((PyObject *)type);
}

__attribute__((visibility("default"))) PyObject *PyInit_native(void) {
    PyObject *module = PyModule_Create2(&definition, PYTHON_ABI_VERSION);
    if (module && add_arenas(module) && add_clock(module) && add_index(module) &&
        add_keys(module) && add_layers(module) && add_pump(module) && add_records(module) &&
        add_shared(module) && add_syncer(module) && add_rows(module) &&
        add_shelves(module) && add_copies(module))
        return module;
    Py_DecRef(module);
    return NULL;
}
