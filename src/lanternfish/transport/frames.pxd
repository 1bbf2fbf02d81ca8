# Acknowledgements are a fifth of a fast connection's cost, so this module is compiled. It needs no C types.
