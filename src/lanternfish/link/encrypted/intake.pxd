cimport cython

from lanternfish.link.encrypted.sealed cimport SealedLink
from lanternfish.link.encrypted.session cimport Session
from lanternfish.wire.buffers cimport copy_part

cdef Py_ssize_t CELL_SIZE, SESSION_INDEX_SIZE

@cython.final
cdef class Intake:
    cdef readonly dict by_index
    cdef object _downlink, _host, _on_other
    @cython.locals(link=SealedLink, session=Session)
    cpdef receive(self, bytes datagram, source, double now)
