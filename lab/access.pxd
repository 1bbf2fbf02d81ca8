cimport cython


@cython.final
cdef class DelayLine:
    cdef public dict waiting
    cdef public long long released, late
    cdef list _ticks
    cdef object _host, _release, _timer

    cpdef hold(self, addressed, due)


@cython.final
cdef class _Behind:
    cdef public object host
    cdef object _udp, _node, _lab_ports
    cdef readonly DelayLine in_transit, _incoming

    cdef _enter_downlink(self, datagram, source, now)
