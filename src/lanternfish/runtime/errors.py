"""Errors whose messages are shown to users."""


class Refused(Exception):
    """A request was refused, and nothing was changed.

    The message is one line that tells the user what to do.
    """


def describe_unexpected_error(error: Exception) -> str:
    """Returns the user's message for an unexpected exception, which fails only the task that raised it."""
    return f"something unexpected went wrong ({type(error).__name__}: {str(error)[:200]}); please report it"


def describe_os_error(error: OSError) -> str:
    """Returns the operating system's error message and the file name, without Python's errno prefix."""
    reason = error.strerror or str(error) or type(error).__name__
    return f"{error.filename}: {reason}" if error.filename else reason
