cimport cython

cdef long long _TICKS_PER_S, _MODULUS, _TICKS_PER_TAG, _ECHO_BITS
cdef Py_ssize_t _MARK_SIZE, _MAX_UNECHOED
cdef object _pack_mark, _unpack_mark

cdef class Timestamps:
    cdef public long long _zero, report
    cdef readonly long long inward_ticks
    cdef long long _stamp, _echo, _their_echo
    cdef bytes _marks
    cdef bint has_echo_backlog(self) except -1
    @cython.locals(tag=cython.longlong, at=Py_ssize_t, marks=bytes)
    cpdef write_timestamp(self, long long sent_cells, double now)
    @cython.locals(stamp=cython.longlong, echo=cython.longlong, at=Py_ssize_t)
    cpdef tuple read(self, long long report, bint stamped, double now)
    @cython.locals(at=Py_ssize_t)
    cdef Py_ssize_t _find_mark(self, long long tag) except -2
    @cython.locals(ticks=cython.longlong)
    cdef long long _clock(self, double now) except -1
