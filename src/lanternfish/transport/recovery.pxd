cimport cython


@cython.final
@cython.no_gc
cdef class DownstreamMessage:
    cdef public bytes body
    cdef public long long copies


@cython.final
@cython.no_gc
cdef class SentCell:
    cdef readonly long long number, ordinal
    cdef readonly double sent_at
    cdef readonly DownstreamMessage message


cdef bint _has_arrived(bytes bitmap, long long age) except -1


@cython.final
cdef class InFlightTracker:
    cdef public long long sent, reported, arrived, unacknowledged
    cdef public object lost, _cells, _skipped, _watched_losses
    cdef public double _reordering_s, _sampled_at

    cpdef DownstreamMessage add_message(self, bytes body)

    @cython.locals(cell=SentCell)
    cpdef on_cell_sent(self, DownstreamMessage message, long long number, double now)

    @cython.locals(top=cython.longlong, bitmap=bytes, cell=SentCell)
    cpdef list apply_ack(self, ack, double rtt)

    @cython.locals(number=cython.longlong)
    cdef _check_late_arrivals(self, long long top, bytes bitmap)
