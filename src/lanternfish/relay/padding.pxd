cimport cython

from lanternfish.host.timers cimport Timer

@cython.final
cdef class DelayLine:
    cdef list _heap
    cdef object _order
    cdef Timer _timer
