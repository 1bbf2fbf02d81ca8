from lanternfish.wire.buffers cimport pad

cdef Py_ssize_t _PAYLOAD_SIZE
cdef tuple _COMMAND_BYTES

cpdef bytes encode_cell_plaintext(Py_ssize_t command, bytes payload)
