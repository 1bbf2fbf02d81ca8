"""Everything that a user's node does, behind one `Client` that has no sockets, clocks or threads.

A `task` is one piece of work. `transfers` and `catalogues` are the tasks that a daemon keeps across restarts,
and `errands` are those that last only while somebody waits for them. All that they say is in `events`.
"""
