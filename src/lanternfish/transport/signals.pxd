cimport cython


cdef class PathBaseDelay:
    cdef public bint wants_drain
    cdef object _lows
    cdef double _lowest, _epoch_ends

    @cython.locals(delay=double)
    cpdef update_queue_delay(self, sample, double now)
