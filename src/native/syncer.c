/* One synced write at a time, on a thread that never needs the interpreter's lock.

The job belongs to the thread from `due` being posted until `is_done`, and otherwise to Python. */

#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include "native.h"

typedef struct {
    PyObject base;
    long long events;
    pthread_t thread;
    sem_t due;
    atomic_bool is_done, is_stopping;
    bool has_thread;
    Bytes path, data;
    long long offset;
    int descriptor, error;
} Syncer;

/* Returns 0 or an errno. O_DSYNC makes each write also an fdatasync of its own bytes. */
static int write_synced(Syncer *job) {
    while (job->descriptor < 0) {
        job->descriptor = open(job->path.data, O_WRONLY | O_DSYNC | O_CLOEXEC);
        if (job->descriptor < 0 && errno != EINTR) return errno;
    }
    for (Py_ssize_t done = 0; done < job->data.size;) {
        ssize_t more = pwrite(job->descriptor, job->data.data + done, job->data.size - done,
                              job->offset + done);
        if (more > 0) done += more;
        else if (more == 0 || errno != EINTR) return more ? errno : EIO;
    }
    return 0;
}

static void *keep_writing(void *given) {
    for (Syncer *syncer = given;;) {
        while (sem_wait(&syncer->due)) {}
        if (syncer->is_stopping) return NULL;
        syncer->error = write_synced(syncer);
        syncer->is_done = true;
        eventfd_write(syncer->events, 1);
    }
}

static PyObject *start(Syncer *syncer, PyObject *const *given, Py_ssize_t count) {
    Bytes path, data;
    if (!has_arguments(count, 4, 4) || !read_bytes(given[0], &path) || !read_bytes(given[3], &data))
        return NULL;
    long long descriptor = PyLong_AsLongLong(given[1]), offset = PyLong_AsLongLong(given[2]);
    if (!PyErr_Occurred() && syncer->data.object)
        PyErr_SetString(PyExc_RuntimeError, "a write is under way");
    if (PyErr_Occurred()) return NULL;
    Py_IncRef(path.object), Py_IncRef(data.object);
    syncer->path = path, syncer->descriptor = descriptor, syncer->offset = offset, syncer->data = data;
    sem_post(&syncer->due);
    return kept(Py_None);
}

static void drop_job(Syncer *syncer) {
    Py_DecRef(syncer->path.object), Py_DecRef(syncer->data.object);
    syncer->path.object = syncer->data.object = NULL;
}

static PyObject *finish(Syncer *syncer, PyObject *nothing) {
    eventfd_t signals;
    if (eventfd_read(syncer->events, &signals) || !atomic_exchange(&syncer->is_done, false))
        return kept(Py_None);
    drop_job(syncer);
    return Py_BuildValue("ii", syncer->descriptor, syncer->error);
}

static PyObject *syncer_new(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    Syncer *syncer = (Syncer *)PyType_GenericAlloc(type, 0);
    if (!syncer) return NULL;
    syncer->events = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
    if (syncer->events >= 0 && sem_init(&syncer->due, 0, 0) == 0) {
        /* The thread inherits this mask, so signals go to one that can wake the event loop. */
        sigset_t all, before;
        sigfillset(&all);
        pthread_sigmask(SIG_SETMASK, &all, &before);
        int error = pthread_create(&syncer->thread, NULL, keep_writing, syncer);
        pthread_sigmask(SIG_SETMASK, &before, NULL);
        if ((syncer->has_thread = !error)) return &syncer->base;
        errno = error;
    }
    PyErr_SetFromErrno(PyExc_OSError);
    Py_DecRef(&syncer->base);
    return NULL;
}

static void syncer_free(Syncer *syncer) {
    if (syncer->has_thread) {
        syncer->is_stopping = true;
        sem_post(&syncer->due);
        pthread_join(syncer->thread, NULL);
    }
    if (syncer->events >= 0) close(syncer->events);
    drop_job(syncer);
    free_object(&syncer->base);
}

bool add_syncer(PyObject *module) {
    static PyMethodDef methods[] = {
        METHOD("start", start, METH_FASTCALL), METHOD("finish", finish, METH_NOARGS), {0}};
    static PyMemberDef members[] = {MEMBER("events", T_LONGLONG, Syncer, events), {0}};
    PyType_Slot slots[] = {{Py_tp_new, syncer_new}, {Py_tp_dealloc, syncer_free},
                           {Py_tp_methods, methods}, {Py_tp_members, members}, {0}};
    PyType_Spec spec = {"skerry.native.Syncer", sizeof(Syncer), 0, 0, slots};
    return add_type(module, &spec);
}
