cdef class LoopPacer:
    cdef public double busy, cells_per_s, review_at, turn
    cdef double _lateness, _reviewed_at
    cdef object _host, _moved
