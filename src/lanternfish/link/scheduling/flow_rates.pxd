cimport cython

@cython.final
cdef class FlowRates:
    cdef readonly list ascending
    cdef object _virtual_times
    cdef double _backlogged_rate
    @cython.locals(claimants=Py_ssize_t, left=double, rate=double)
    cpdef double fair_rate(self, double capacity) except? -1
