"""The application core of a user's node, behind one `Client` that uses no sockets, clocks or threads.

The `client` module compares what is running with the user's choices, which the `library` package stores. It
starts and stops the coroutines in `tasks` and `seeds` until the two match. The `events` module defines
everything that they report.
"""
