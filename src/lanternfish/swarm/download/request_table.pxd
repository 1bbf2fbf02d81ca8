cimport cython

from lanternfish.swarm.download.partial_piece cimport PartialPiece


cdef class RequestTable:
    cdef dict __dict__
    cdef public dict open
    cdef public object throttle
    cdef public long long received_chunks

    @cython.locals(partial_piece=PartialPiece)
    cpdef receive(self, connection, number, index, chunk, label=*)
