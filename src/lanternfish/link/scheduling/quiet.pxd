cimport cython

cdef double _NOISE_MEMORY_S, _QUIET_GAP_S, _MAX_NOISE, _QUIET_CELLS_PER_S, _MAX_SURPLUS_CELLS, _DEMOTION_S
cdef double _BUNCHED_GAP_S, _BURST_NOISE_FACTOR, _BUSY_NOISE

@cython.final
cdef class Noise:
    cdef readonly double level
    cdef readonly long long serial
    cdef double _demoted_until, _last_at, _surplus
    cdef bint _is_bunched, _was_busy
    @cython.locals(closeness=double, factor=double, gap_s=double, is_bunched=bint)
    cpdef count_cell(self, double now)
    @cython.locals(least=double)
    cpdef double rank(self, Noise reverse, double now) except? -1
    cpdef double current(self, double now) except? -1
    @cython.locals(fade=double, left=double)
    cdef _count_surplus(self, double gap_s, double now)
    @cython.locals(seconds=double)
    cdef double _faded(self, double now) except? -1

@cython.final
cdef class QuietQueue:
    cdef readonly list turns
    cdef readonly dict _waiting
    cdef object _order
    cdef list _claims
    cdef double _claims_since, _first_refused
    @cython.locals(room=double, serial=cython.longlong)
    cpdef add_first_rank(self, flow_queue, double rank, double spacing_s, double now)
    cpdef add(self, flow_queue, double noise, user)
    cpdef tuple pop(self)
    cdef _forget_turn(self, user)
