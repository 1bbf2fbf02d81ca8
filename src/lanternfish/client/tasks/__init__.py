"""The coroutines that do a client's work.

`download`, `share`, `publish` and `mirror` each carry out one kind of transfer. `one_shots` and `verify` last
only while somebody waits for them. `fetching`, `subscriber`, `curator` and `announcing` are their parts.
"""
