cimport cython

from lanternfish.host.timers cimport TimerQueue
from lanternfish.runtime.pauses cimport LoopPauseLog

cdef double SLOW_LOOP_ITERATION_S
cdef Py_ssize_t MAX_RECEIVE_BATCH

@cython.final
cdef class Turns:
    cdef object _clock, _end_step, _flush_host, _host, _posted, _sleep, _udp
    cdef LoopPauseLog _pauses
    cdef bint _halted
    cdef double _emptied_at
    cdef public object share_lock, streams
    @cython.locals(timers=TimerQueue, began=double, now=double, overslept=double, overwaited=double,
                   sleep_until=double, wait=double, wait_ms=cython.int)
    cpdef run(self, receive, wakeup)
    cpdef send_outbox(self)
    @cython.locals(batch=list, times=list)
    cdef Py_ssize_t _receive_batch(self, descriptor, receive) except -1
    @cython.locals(now=double, pauses=LoopPauseLog)
    cdef _finish_turn(self, double began)
