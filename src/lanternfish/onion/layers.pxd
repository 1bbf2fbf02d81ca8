from lanternfish.wire.buffers cimport pad

cdef Py_ssize_t _PAYLOAD_SIZE

cpdef bytes encode_cell_plaintext(command, payload)
