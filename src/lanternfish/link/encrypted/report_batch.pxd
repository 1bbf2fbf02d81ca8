cimport cython

from lanternfish.host.timers cimport Timer

cdef Py_ssize_t _MAX_BATCHED_REPORTS

@cython.final
cdef class ReportBatch:
    cdef object _host, _reader
    cdef bint _at_relay
    cdef list _timestamps, _echoes
    cdef Timer _timer
    cpdef add_timestamp(self, tuple timestamp, double now)
    cpdef add_echo(self, tuple echo, double now)
    @cython.locals(waiting=Py_ssize_t)
    cdef _read_soon(self, double now)
