/* Keeps freed buffers of a cell's size for reuse, for driver.py, which does without if this is not built. Linux only.
 *
 * A cell passes through about ten buffers. Each is just too large for the C library's own cache, and so costs a
 * search and a merge. Every block here comes from `malloc`, and any thread may free or resize it in the usual way.
 * Only the thread that called `install` uses the list, which therefore needs no lock.
 */

#include <Python.h>
#include <malloc.h>
#include <pthread.h>

enum {
    SMALLEST = 1024, /* glibc caches smaller blocks itself */
    BLOCK = 1288,    /* a cell as a `bytes`, with a few to spare */
    SLACK = 32,      /* by which `malloc` may round a block up */
    MAX_KEPT = 1024, /* beyond this, a block is freed */
};

static pthread_t owner;
static void *kept[MAX_KEPT];
static int kept_count, is_installed;

static void *take(void *Py_UNUSED(context), size_t size) {
    if (size <= SMALLEST || size > BLOCK || !pthread_equal(pthread_self(), owner))
        return malloc(size ? size : 1);
    return kept_count ? kept[--kept_count] : malloc(BLOCK);
}

static void give_back(void *Py_UNUSED(context), void *block) {
    size_t size = block && pthread_equal(pthread_self(), owner) ? malloc_usable_size(block) : 0;
    if (size >= BLOCK && size <= BLOCK + SLACK && kept_count < MAX_KEPT)
        kept[kept_count++] = block;
    else
        free(block);
}

/* install(): gives the list to the calling thread, unless one has it already. Python's debugging and tracing
 * allocators, which have a context, are left alone. */
static PyObject *install(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    PyMemAllocatorEx raw;
    PyMem_GetAllocator(PYMEM_DOMAIN_RAW, &raw);
    if (!is_installed && !raw.ctx) {
        is_installed = 1;
        owner = pthread_self();
        raw.malloc = take;
        raw.free = give_back;
        PyMem_SetAllocator(PYMEM_DOMAIN_RAW, &raw);
    }
    Py_RETURN_NONE;
}

static PyObject *count_kept(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    return PyLong_FromLong(kept_count);
}

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT,
    .m_name = "lanternfish.runtime._free_list",
    .m_size = -1,
    .m_methods = (PyMethodDef[]){{"install", install, METH_NOARGS, NULL}, {"count_kept", count_kept, METH_NOARGS, NULL}, {0}},
};

PyMODINIT_FUNC PyInit__free_list(void) { return PyModule_Create(&definition); }
