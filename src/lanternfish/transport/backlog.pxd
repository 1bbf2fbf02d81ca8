cimport cython


cdef class BacklogCongestionController:
    cdef readonly object _baseline, _history, _losses, _pauses
    cdef public double rate, window
    cdef double _hint, _rtt, _drain_gain, _max_rate, _unlimited_rate, _line_wait_s
    cdef double _clear_at, _empty_at, _drain_until, _target, _service, _fast, _slow
    cdef long long _sent, _sent_when_empty, _queued_run, _clean_bursts, _burst_ends

    @cython.locals(backlog=double)
    cpdef on_cell_sent(self, double now)
