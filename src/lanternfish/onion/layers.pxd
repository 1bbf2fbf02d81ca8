cpdef bytes encode_cell_plaintext(command, payload)
