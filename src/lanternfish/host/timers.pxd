cimport cython

cdef double _NEVER

cdef class TimerQueue

@cython.final
cdef class Timer:
    cdef TimerQueue _timers
    cdef public object _callback
    cdef readonly double due
    cdef double _queued
    cpdef set(self, double due)
    cpdef set_no_later_than(self, double due)

@cython.final
cdef class TimerQueue:
    cdef readonly bint has_work_left
    cdef readonly list _heap
    cdef long long _order
    cdef Py_ssize_t _sweep_above
    cpdef double next_deadline(self) except? -1
    @cython.locals(queued=double, timer=Timer)
    cpdef fire_due_timers(self, double now, after_each=*)
    cdef _enqueue(self, Timer timer)
    @cython.locals(timer=Timer)
    cdef _sweep(self)
