"""Lets a job that only reads end early, once nobody waits for it. `Host.await_reading` starts such jobs."""

from collections.abc import Callable
from contextvars import ContextVar

_is_abandoned = ContextVar[Callable[[], bool]]("is_abandoned", default=bool)  # Each thread has its own.


class _Abandoned(BaseException):
    """It is no `Exception`, so that nothing takes it for damage, or for a failure that must be logged."""


def stop_if_abandoned() -> None:
    """Call this between the pieces of any long reading. It does nothing in a job that commits."""
    if _is_abandoned.get()():
        raise _Abandoned


def run_until_abandoned(work: Callable[[], object], is_abandoned: Callable[[], bool]) -> None:
    earlier = _is_abandoned.set(is_abandoned)
    try:
        work()
    except _Abandoned:
        pass
    finally:
        _is_abandoned.reset(earlier)
