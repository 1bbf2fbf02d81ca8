cimport cython

from lanternfish.wire.buffers cimport copy_part, read_word

cdef long long _CHUNK, _PACKED


cdef class ChunkRouter:
    cdef public object _owner

    @cython.locals(head=cython.longlong)
    cpdef _on_message(self, connection, bytes message, now)


cdef class ChunkIntake:
    cdef public object table, _first_piece, _parts
