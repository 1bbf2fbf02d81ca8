cimport cython

cdef double _NOISE_MEMORY_S, _QUIET_GAP_S, _MAX_NOISE

cpdef double faded(double noise, double seconds) except? -1
@cython.locals(closeness=double)
cpdef double noise_after_cell(double noise, double gap_s) except? -1

@cython.final
cdef class QuietQueue:
    cdef readonly list turns
    cdef readonly dict _waiting
    cdef object _order
    cpdef add(self, flow_queue, double noise, user)
    cpdef tuple pop(self)
