cimport cython

@cython.final
cdef class Pace:
    cdef public double free_at
    cdef readonly list waiting

@cython.final
cdef class Grant:
    cdef public double create_spacing, granted_spacing, until, usual_spacing
    cdef public long long spare_cells
    cdef public Pace shared_pace
    cpdef double spacing(self, double now) except? -1
    cpdef charge(self, Pace pace, double cost_s, double earliest, random)
