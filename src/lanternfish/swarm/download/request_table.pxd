cimport cython

from lanternfish.swarm.download.outstanding cimport OutstandingChunks
from lanternfish.swarm.download.partial_piece cimport PartialPiece

cdef Py_ssize_t CHUNKS_IN_PARCEL
cdef tuple _BIT_OF_CHUNK


cdef class RequestTable:
    cdef dict __dict__
    cdef public dict open
    cdef public object throttle
    cdef public bint gives_way
    cdef public long long received_chunks

    @cython.locals(partial_piece=PartialPiece, asked=bint, asked_at=double)
    cpdef receive(self, OutstandingChunks connection, number, Py_ssize_t index, chunk, label=*)
