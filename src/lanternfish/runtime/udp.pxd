cimport cython

@cython.locals(total=Py_ssize_t)
cdef _wire_bytes(datagrams)
