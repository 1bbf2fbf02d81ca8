"""Errors that are meant for people."""


class Refused(Exception):
    """A request that cannot be met and has changed nothing. The message is one line that says what to do."""


def describe_bug(error: Exception) -> str:
    """The message for an unexpected error, which must fail only the work that met it."""
    return f"something unexpected went wrong ({type(error).__name__}: {str(error)[:200]}); please report it"


def describe_os_error(error: OSError) -> str:
    """The operating system's complaint, without Python's decoration."""
    reason = error.strerror or str(error) or type(error).__name__
    return f"{error.filename}: {reason}" if error.filename else reason
