# The callbacks of a connection see each of its cells, so this module is compiled. It needs no C types.
