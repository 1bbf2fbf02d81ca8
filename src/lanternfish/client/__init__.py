"""Everything that a user's node does, behind one `Client` that has no sockets, clocks or threads.

`client` compares what is running with the choices that `library` has committed, and starts and stops `tasks`
and `seeds` until the two match. All that they say is in `events`.
"""
