cimport cython

from lanternfish.wire.buffers cimport copy_part

cdef Py_ssize_t CHUNK_SIZE
cdef tuple _INDEX_BYTES


@cython.final
@cython.no_gc
cdef class ChunkRun:
    cdef readonly bytes content, prefix
    cdef readonly Py_ssize_t end, first, index, number, packed_chunks


cdef class ChunkSupply:
    cdef public object _sender, _runs
    cdef public dict _wanted
    cdef public bint _loading, _announcement_due
    cdef public long long sent_chunks, _ready_chunks, _read_ahead_chunks, _turns, _turns_passed
    cdef public double served_at

    @cython.locals(run=ChunkRun, at=Py_ssize_t, index=Py_ssize_t)
    cdef bytes _cut_chunk(self)
