"""The coroutines that do a client's work.

The modules `download`, `share`, `publish` and `mirror` each carry out one kind of stored transfer. The tasks
in `one_shots` and `verify` are not stored, and last only while their requester waits. The other modules are
their helpers. No task imports the `Client`: each sees only its context, such as `TaskContext`.
"""
