cimport cython

from lanternfish.host.timers cimport Timer
from lanternfish.link.encrypted.link cimport Link
from lanternfish.link.encrypted.report_batch cimport ReportBatch
from lanternfish.link.encrypted.session cimport Session
from lanternfish.link.lines.timestamps cimport Timestamps
from lanternfish.link.scheduling.uplink cimport FlowQueue
from lanternfish.wire.buffers cimport copy_part, read_word

cdef long long CELL_KIND_SHIFT, CIRCUIT_ID_MASK, KIND_AND_CIRCUIT_MASK, LOSS_MASK, LOSS_SHIFT, TIMESTAMP_FLAG
cdef long long _DATA, _PONG, _CREATED
cdef Py_ssize_t CELL_BODY_SIZE, _BODY_AT
cdef object DATA_CELL_KIND, _write_header
cdef bytes _PADDING

cdef class SealedLink(Link):
    cdef public object netblock, _table, _losses, _ping_rounds, _pongs, _retire, _round_time, _sessions
    cdef public Timestamps meter
    cdef readonly FlowQueue _control
    cdef readonly Timer _liveness_timer
    cdef readonly Session _session
    cdef ReportBatch _reports
    cdef tuple _reporter
    cdef dict _streams
    cdef public dict arrivals
    cdef double _reporter_until
    cdef readonly long long _heard, _heard_at_false_alarm, _round, _their_report, _unanswered
    cdef readonly double _housekeeping_at, _ping_timeout, _pinged_at, _sent_at, _stamped_at
    cdef readonly double _suspected_dead_at, _unanswered_since
    @cython.locals(head=cython.longlong, report=cython.longlong, kind=cython.longlong)
    cpdef receive(self, Session session, bytes cell, source, double now)
    cpdef transmit(self, long long head, bytes body, double now)
    cpdef bytes _seal(self, long long head, bytes body)
    @cython.locals(age=double)
    cdef long long _do_housekeeping(self, long long head, double now) except -1
    @cython.locals(stamped=bint, lag_s=double, at=double)
    cdef _read_report(self, long long report, long long head, double now)
