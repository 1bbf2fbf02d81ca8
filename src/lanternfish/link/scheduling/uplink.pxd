cimport cython

from lanternfish.host.timers cimport Timer
from lanternfish.link.scheduling.pace cimport Grant, Pace
from lanternfish.link.scheduling.quiet cimport Noise, QuietQueue

cdef long long CELL_KIND_SHIFT, _DATA, _DATA_KIND
cdef object DATA_CELL_KIND, heappop, heappush

cdef class Uplink

cdef class CellTransmitter:
    cdef public bint is_open, is_full
    cdef readonly Grant grant
    cpdef transmit(self, long long head, bytes body, double now)

cdef class FlowQueue:
    cdef public object source, user
    cdef public double head_start, weight, _recent, _tag
    cdef readonly list _cells
    cdef readonly long long _circuit
    cdef readonly bint _is_released, _scheduled
    cdef readonly Grant _grant
    cdef readonly Pace _pace
    cdef readonly CellTransmitter _link, _transmitter
    cdef public Noise _noise, _reverse_noise
    cdef readonly Uplink _uplink
    @cython.locals(head=cython.longlong)
    cpdef push(self, kind, bytes body, double now, long long circuit_id=*)
    @cython.locals(kind=cython.longlong, spacing=double)
    cdef double _pace_cost_s(self, long long head, double now) except? -1
    cdef bint _must_wait(self, long long head, double now) except -1
    cpdef wake(self, double now)

cdef class Uplink:
    cdef public object flow_rates, max_inflow, on_flow_rates, utilisation
    cdef public object _catch_up, _parked, _saved_rate
    cdef public object estimator, _departures, _handshakes, _host
    cdef public long long pushed_cells, queued, sent_cells, _order, _paced_cells
    cdef public double held_until, _free_at, _most_queued, _quiet_lead, _virtual
    cdef double _busy_noise, _credit, _extra_catch_up_s, _max_delay_s, _next_timestamp_at, _served_at
    cdef readonly Py_ssize_t _run_cells
    cdef public bint _at_relay, _idle
    cdef readonly list _active, _heap, _paced
    cdef readonly QuietQueue _quiet
    cdef readonly Timer _pace_timer, _stats_timer, _timer
    cdef bint claim_timestamp(self, double now) except -1
    cpdef fair_rate(self, double now)
    cpdef count_departure(self, double now)
    @cython.locals(queued_at=double)
    cdef _drop_stale(self, FlowQueue flow_queue, double now)
    cpdef _enqueue(self, FlowQueue flow_queue, long long head, bytes body, double now)
    @cython.locals(rank=double)
    cpdef _add_quiet_turn(self, FlowQueue flow_queue, double now)
    @cython.locals(flow_queue=FlowQueue)
    cdef _shed(self)
    cpdef _schedule(self, FlowQueue flow_queue, double now)
    cdef _add_turn(self, FlowQueue flow_queue)
    cpdef _start(self, double now)
    @cython.locals(catch_up=double, lag=double, turn=double)
    cdef double _earliest_start(self, double now) except? -1
    @cython.locals(lost_s=double, tag=double, flow_queue=FlowQueue, turns=Py_ssize_t)
    cpdef _serve(self, double now)
    @cython.locals(flow_queue=FlowQueue, lead=double)
    cdef _serve_quiet(self, double now)
    cdef _serve_flow_queue(self, FlowQueue flow_queue, double now)
    @cython.locals(sent=Py_ssize_t)
    cdef Py_ssize_t _finish_run(self, FlowQueue flow_queue, double now) except -1
    cdef bint _joins_pace(self, FlowQueue flow_queue, Pace pace, double now) except -1
    cdef _await_pace(self, Pace pace, double now)
    @cython.locals(flow_queue=FlowQueue, free_at=double, pace=Pace)
    cpdef _release_paced(self, double now)
    @cython.locals(cost_s=double, spacing=double, start=double)
    cpdef _send(self, FlowQueue flow_queue, long long head, bytes body, double now)
    @cython.locals(flow_queue=FlowQueue)
    cpdef _update_stats(self, double now)
