/* The hardware's own rate, which no time daemon slews, plus any time spent suspended. */

#include <time.h>

#include "native.h"

/* `read` stands in for the system's clocks in a test, and is otherwise NULL. */
typedef struct { PyObject base, *read; double suspended_s; } Clock;

static double reading(Clock *clock, clockid_t which) {
    if (clock->read) {
        PyObject *answer = PyErr_Occurred() ? NULL : PyObject_CallFunction(clock->read, "i", which);
        double seconds = answer ? PyFloat_AsDouble(answer) : 0;
        Py_DecRef(answer);
        return seconds;
    }
    struct timespec time;
    clock_gettime(which, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static PyObject *monotonic(Clock *clock, PyObject *nothing) {
    /* In this order, a pause between the two readings can only make the difference smaller. */
    double suspended_s = reading(clock, CLOCK_BOOTTIME);
    suspended_s -= reading(clock, CLOCK_MONOTONIC);
    double raw_s = reading(clock, CLOCK_MONOTONIC_RAW);
    if (clock->read && PyErr_Occurred()) return NULL;
    if (suspended_s > clock->suspended_s) clock->suspended_s = suspended_s;
    return PyFloat_FromDouble(raw_s + clock->suspended_s);
}

static PyObject *clock_new(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    PyObject *read = NULL;
    if (!PyArg_ParseTuple(arguments, "|O", &read)) return NULL;
    Clock *clock = (Clock *)PyType_GenericAlloc(type, 0);
    if (clock) clock->read = kept(read);
    return (PyObject *)clock;
}

static void clock_free(Clock *clock) {
    Py_DecRef(clock->read);
    free_object(&clock->base);
}

bool add_clock(PyObject *module) {
    static PyMethodDef methods[] = {METHOD("monotonic", monotonic, METH_NOARGS), {0}};
    PyType_Slot slots[] = {
        {Py_tp_new, clock_new}, {Py_tp_dealloc, clock_free}, {Py_tp_methods, methods}, {0}};
    PyType_Spec spec = {"skerry.native.SteadyClock", sizeof(Clock), 0, Py_TPFLAGS_BASETYPE, slots};
    return add_type(module, &spec);
}
