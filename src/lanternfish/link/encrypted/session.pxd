cimport cython

from lanternfish.crypto.sealing cimport CellDecryptor, CellEncryptor

@cython.final
cdef class Session:
    cdef readonly bytes index, their_index
    cdef readonly CellEncryptor sealer
    cdef readonly CellDecryptor opener
