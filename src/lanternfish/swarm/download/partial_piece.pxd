cdef class PartialPiece:
    cdef public list chunks, connections, parity, senders, suspects
    cdef public object free, missing, refetched, unasked_parity
    cdef public object label, wrong_packing
    cdef public object holder, number, requested_at, size, turn_s, turns
    cdef public bint failed_verification, is_plain_only
    cdef public long long lacking
