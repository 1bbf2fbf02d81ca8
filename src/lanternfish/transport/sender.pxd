cimport cython

from lanternfish.transport.recovery cimport DownstreamMessage, InFlightTracker
from lanternfish.wire.buffers cimport pad

cdef Py_ssize_t TRANSPORT_MESSAGE_SIZE
cdef double _CATCH_UP_S, _NEVER


cdef class Sender:
    cdef object __weakref__
    cdef public object _host, _sealer, _opener, _wake, _supply, _on_message, _on_dead
    cdef public object _controller, _inbox, _pongs, _timer, _idle_timer, _uplink_wait_s
    cdef public InFlightTracker _flight
    cdef public bytes _header
    cdef public bint _closed, _owes_answer, _app_limited
    cdef public long long _newest_ack, _next_skip, _spacing
    cdef public double rtt, _settled, _arrived, _next_at, _probe_at, _progress_at, _hold, _window

    @cython.locals(flight=InFlightTracker)
    cpdef next_payload(self, double now)

    @cython.locals(earliest=cython.double, number=cython.longlong)
    cdef _transmit(self, DownstreamMessage message, bytes head, double now)
