cimport cython


cdef class Fifo:
    cdef public double rate, buffer, idle_at, waited
    cdef public long long bytes, packets, dropped

    @cython.locals(start=cython.double)
    cpdef admit(self, long long size, double now)


cdef class Route:
    cdef public double delay, loss, jitter, burst, reorder, max_hold, _last_arrival
    cdef public long long packets
    cdef bint _losing

    @cython.locals(arrival=cython.double)
    cpdef carry(self, double sent, random)
