cimport cython

from lanternfish.crypto.sealing cimport CellDecryptor
from lanternfish.host.timers cimport Timer
from lanternfish.wire.buffers cimport copy_part

cdef Py_ssize_t ANSWER, CIRCUIT_PAYLOAD_SIZE, DATA, FRAME_HEADER_SIZE
cdef long long _CELL_NUMBER_LIMIT


cdef class _Receiver:
    cdef public object _on_message, _downlink, _marks, _streams, _arrival
    cdef public CellDecryptor _opener
    cdef public Timer _timer
    cdef public bytes _header
    cdef public bint _closed, _due
    cdef public long long _newest, _every, _mark_every, _end, _in_sequence, _unreported
    cdef public double heard_at, _started, _clock_speed, _hold, _waiting_since, _end_at, _end_lag_s

    @cython.locals(plaintext=bytes, kind=Py_ssize_t, number=cython.longlong)
    cpdef receive(self, payload, now)

    # A shift by a C integer would overflow, so `behind` stays an object.
    @cython.locals(ahead=cython.longlong, at=double, behind=object, lag_s=double, unreported=cython.longlong)
    cpdef _record(self, long long number, double now)

    cdef double _clock(self, double now)
