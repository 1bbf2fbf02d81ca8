"""Has Ctrl-Z stop this process only once it holds up no other. A program's own handler is left in place."""

import contextlib
import os
import signal
from collections.abc import Callable

from lanternfish import system

Aside = Callable[[], contextlib.AbstractContextManager[object]]

_asides: dict[Aside, int] = {}  # With the process of each, since a forked child has none of their threads.


def suspend_only_inside(aside: Aside) -> Callable[[], None]:
    """This lasts until the returned function is called."""

    def end() -> None:
        _asides.pop(aside, None)
        if not _asides:
            _replace_handler(_suspend, signal.SIG_DFL)

    _asides[aside] = os.getpid()
    _replace_handler(signal.SIG_DFL, _suspend)
    return end


def _replace_handler(old: object, new: Callable[[int, object], None] | signal.Handlers) -> None:
    for number in system.SUSPEND_SIGNALS:
        with contextlib.suppress(ValueError):  # Only the main thread may do this.
            if signal.getsignal(number) is old:
                signal.signal(number, new)


def _suspend(number: int, _: object) -> None:
    with contextlib.ExitStack() as stack:
        stack.callback(signal.signal, number, signal.signal(number, signal.SIG_DFL))
        for aside in [one for one, pid in [*_asides.items()] if pid == os.getpid()]:
            stack.enter_context(aside())
        signal.raise_signal(number)
