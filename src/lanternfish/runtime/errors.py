"""Errors whose messages are shown to users."""

import errno
from collections.abc import Mapping
from typing import Any, Literal

HOME_DISK_FULL_CAUSE = "the disk that holds the home is full"


# What a program may need to tell from other refusals. docs/api.md gives the meaning of each.
Reason = Literal[
    "full_disk",
    "withdrawn",
    "occupied",
    "question",
    "absent_file",
    "no_such_transfer",
    "timeout",
    "stopped",
    "standpoint",
]


class Refused(Exception):
    """A request was refused, and nothing was changed.

    The message is one line that tells the user what to do. Code that must tell one refusal from another
    reads `reason`. If the user can answer it by repeating the request, `code` is the value for `confirm`.
    """

    def __init__(self, message: str | None, reason: Reason | None = None, code: str | None = None) -> None:
        super().__init__(message)
        self.reason = reason
        self.code = code

    def to_json(self) -> dict[str, Any]:
        reason = self.reason or ("full_disk" if is_due_to_full_disk(self) else None)
        details = {"reason": reason, "code": self.code}
        return {"error": str(self)} | {name: value for name, value in details.items() if value}

    @staticmethod
    def from_json(reply: Mapping[str, Any]) -> "Refused":
        return Refused(reply["error"], reply.get("reason"), reply.get("code"))


class Interrupted(Refused):
    """The user pressed Ctrl-C before a command had done what was asked. The message says how to go on."""


def describe_unexpected_error(error: Exception) -> str:
    """Returns the user's message for an unexpected exception, which fails only the task that raised it."""
    return f"something unexpected went wrong ({type(error).__name__}: {str(error)[:200]}); please report it"


def describe_os_error(error: OSError) -> str:
    """Returns the operating system's error message and the file name, without Python's errno prefix."""
    reason = error.strerror or str(error) or type(error).__name__
    return f"{error.filename}: {reason}" if error.filename else reason


def is_due_to_full_disk(error: BaseException | None) -> bool:
    """Whether an error, or one that led to it, says that a disk has no free blocks or inodes."""
    return error is not None and (
        getattr(error, "errno", None) in (errno.ENOSPC, errno.EDQUOT)
        or getattr(error, "sqlite_errorname", None) == "SQLITE_FULL"
        or (isinstance(error, Refused) and error.reason == "full_disk")
        or is_due_to_full_disk(error.__context__)
    )
