cimport cython

from lanternfish.wire.buffers cimport copy_part, read_word

cdef object _to_bytes
cdef Py_ssize_t _COUNTER_SIZE
cdef long long _COUNTER_NOTE_SHIFT, _MAX_CELL_NUMBER, _NONCE_NOTE_SHIFT

@cython.final
cdef class CellEncryptor:
    cdef object _encrypt, _key
    cdef long long _mask, _offset
    cdef public bint keeps_cipher
    cdef public long long count, note
    @cython.locals(number=cython.longlong, counter=object)
    cpdef bytes seal(self, plaintext, bytes prefix=*)

@cython.final
cdef class CellDecryptor:
    cdef object _decrypt, _key, _missing
    cdef long long _mask, _missing_from, _offset
    cdef public bint keeps_cipher
    cdef readonly bint last_cell_was_reordered
    cdef public long long _next, note, number
    @cython.locals(
        ahead=cython.longlong,
        counter=cython.longlong,
        half_range=cython.longlong,
        note=cython.longlong,
        number=cython.longlong,
    )
    cpdef bytes open(self, bytes data, Py_ssize_t start=*, Py_ssize_t end=*)
