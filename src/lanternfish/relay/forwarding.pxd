cdef object DATA_CELL_KIND
