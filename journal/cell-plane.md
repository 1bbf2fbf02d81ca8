# The cell plane

The work that every cell needs is written once, in Python, in the modules that have a `.pxd` file beside them. Cython
compiles them into classes that call each other directly. The same files run uncompiled, and the simulator runs either.
