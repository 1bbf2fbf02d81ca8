cimport cython


cdef class OutstandingChunks:
    cdef readonly dict asked, asked_at, due_at
    cdef public double served_up_to
    cdef public long long outstanding, delivered

    cdef bint take_arrived_chunk(self, number, bit) except -1

    @cython.locals(count=cython.longlong)
    cpdef remove_outstanding(self, number, chunks)
