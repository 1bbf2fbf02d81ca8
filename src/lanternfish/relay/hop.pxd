cimport cython

from lanternfish.crypto.sealing cimport CellDecryptor, CellEncryptor
from lanternfish.link.scheduling.uplink cimport FlowQueue

cdef object DATA_CELL_KIND
cdef Py_ssize_t CELLS_PER_LOAD_REPORT, NOTE_BITS, ONION_LAYER_OVERHEAD
cdef double CELLS_BEFORE_DEFERENCE, MAX_LEAD_CELLS, MIN_DEFERRING_RATE

cdef class Hop:
    cdef public object closed, _answer, _charged_repeats, _circuit_id, _free_repeats, _link, _proposed, _table
    cdef public bint _is_open_guard
    cdef public double heard_at, _counted_at, _lead_cells
    cdef public Py_ssize_t _asked_deference, _cells, _deference, _size
    cdef public FlowQueue _flow_queue
    cdef public CellDecryptor _opener
    cdef public CellEncryptor _sealer
    cpdef on_cell(self, kind, bytes body, double now)
    @cython.locals(deference=Py_ssize_t, lead=double)
    cdef _count_cell(self, double now)
    cpdef send_to_originator(self, bytes inner, double now)
