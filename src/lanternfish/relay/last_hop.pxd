cdef object PING_COMMAND
