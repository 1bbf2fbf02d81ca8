"""Errors that are meant for people."""


class Refused(Exception):
    """A request that cannot be met and has changed nothing. The message is one line that says what to do."""


def explain(error: OSError) -> str:
    """The operating system's complaint, without Python's decoration."""
    reason = error.strerror or str(error) or type(error).__name__
    return f"{error.filename}: {reason}" if error.filename else reason
