cimport cython

from lanternfish.crypto.sealing cimport CellDecryptor, CellEncryptor
from lanternfish.onion.layers cimport encode_cell_plaintext
from lanternfish.wire.buffers cimport copy_part

cdef object DATA_CELL_KIND
cdef int END_TO_END_DATA_COMMAND, PONG_COMMAND

cdef class Circuit:
    cdef dict __dict__
    cdef object __weakref__
    cdef public object on_cell, source, _on_confirmed
    cdef public bint is_open
    cdef public list _openers, _sealers
    cdef public double _heard_at, _sent_at
    cdef public Py_ssize_t _size, _unanswered_pings
    @cython.locals(sealer=CellEncryptor)
    cdef bytes _add_layers(self, int command, payload, double now)
    @cython.locals(opener=CellDecryptor)
    cdef _unwrap(self, bytes body, double now)
