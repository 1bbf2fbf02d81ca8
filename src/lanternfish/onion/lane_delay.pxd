cimport cython

from lanternfish.host.timers cimport Timer
from lanternfish.link.encrypted.link cimport Link
from lanternfish.link.scheduling.uplink cimport CellTransmitter, Uplink

@cython.final
cdef class _FixedDelayQueue:
    cdef object _cells, _host
    cdef double _delay
    cdef Timer _timer
    cdef Uplink _uplink
    cdef hold(self, deliver, head, bytes body, double now)
    @cython.locals(due=double)
    cpdef _deliver_due(self, double now)

cdef class DelayedLink(CellTransmitter):
    cdef object _host
    cdef readonly Link link
    cdef readonly double delay
    cdef _FixedDelayQueue _inward, _outward
    cpdef transmit(self, long long head, bytes body, double now)
