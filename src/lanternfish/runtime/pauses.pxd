cimport cython

@cython.final
cdef class LoopPauseLog:
    cdef object _counts, _host, _longest, _longest_step, _page_faults
    cdef double _collection_began, _collector_time, _due_at, _longest_step_time, _step_began
    cdef double _began, _clocks_read_at, _loop_cpu_time, _process_cpu_time, _total_s
    cpdef begin_iteration(self, double late, double now)
    @cython.locals(now=double)
    cpdef end_step(self, step)
    cpdef end_iteration(self, double now)
