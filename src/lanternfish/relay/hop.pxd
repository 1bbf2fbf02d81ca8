cimport cython

from lanternfish.crypto.sealing cimport CellDecryptor, CellEncryptor
from lanternfish.link.scheduling.uplink cimport FlowQueue

cdef object DATA_CELL_KIND
cdef Py_ssize_t ONION_LAYER_OVERHEAD

cdef class Hop:
    cdef public object closed, _answer, _charged_repeats, _circuit_id, _free_repeats, _link, _proposed, _table
    cdef public double heard_at
    cdef public Py_ssize_t _size
    cdef public FlowQueue _flow_queue
    cdef public CellDecryptor _opener
    cdef public CellEncryptor _sealer
    cpdef on_cell(self, kind, bytes body, double now)
    cpdef send_to_originator(self, bytes inner, double now)
