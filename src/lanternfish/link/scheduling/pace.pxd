cimport cython

@cython.final
cdef class Pace:
    cdef public double free_at
    cdef readonly list waiting

@cython.final
cdef class Grant:
    cdef public double create_spacing, granted_spacing, until
    cdef double _average, _averaged_at, _starting_rate, _ungranted_spacing
    cdef public Pace shared_pace
    cpdef double spacing(self, double now) except? -1
    cpdef charge(self, Pace pace, double cost_s, double earliest, random, double now)
