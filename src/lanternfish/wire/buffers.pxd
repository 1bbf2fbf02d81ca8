cimport cython

@cython.locals(word=cython.longlong)
cpdef long long read_word(bytes data, Py_ssize_t at) except -1
@cython.locals(unchecked=cython.p_char)
cpdef bytes copy_part(bytes data, Py_ssize_t start, Py_ssize_t end)
cpdef bytes pad(bytes data, Py_ssize_t size)
