"""Lets a long-running command wait out a disk that is too full for it to start."""

import errno
import functools
import gc
import os
import time
from collections.abc import Callable
from typing import Concatenate, ParamSpec, TypeVar

import click

from lanternfish.cli.options import CommonOptions
from lanternfish.cli.output import EventPrinter, print_event_json
from lanternfish.runtime import Refused

RETRY_S = 5
WAITING = {
    "event": "waiting",
    "stage": "disk",
    "cause": "the disk that holds the home is full",
    "retry_s": RETRY_S,
}
# An environment variable for a command in the background, whose wait nobody could see or stop.
NO_WAITING = "_LANTERNFISH_NO_WAITING_FOR_ROOM"
_HAS_STARTED = "lanternfish.has_started"

Arguments = ParamSpec("Arguments")
ResultT = TypeVar("ResultT")
Command = Callable[Concatenate[CommonOptions, Arguments], ResultT]


def waits_for_room(command: Command[Arguments, ResultT]) -> Command[Arguments, ResultT]:
    """Repeats a command from its beginning for as long as a full disk keeps it from starting its node."""

    @functools.wraps(command)
    def repeat(common: CommonOptions, /, *args: Arguments.args, **options: Arguments.kwargs) -> ResultT:
        show = print_event_json if common.json else EventPrinter()
        while True:
            try:
                return command(common, *args, **options)
            except (Refused, OSError) as error:
                has_started = _HAS_STARTED in click.get_current_context().meta
                if has_started or NO_WAITING in os.environ or not _is_due_to_full_disk(error):
                    raise
            gc.collect()  # The collector is off until a node runs, and attempts may go on for days.
            show(WAITING, time.monotonic())
            time.sleep(RETRY_S)

    return repeat


def note_that_node_has_started() -> None:
    """From now on an error ends the command, which its user may already have told to stop."""
    if context := click.get_current_context(silent=True):
        context.meta[_HAS_STARTED] = True


def _is_due_to_full_disk(error: BaseException | None) -> bool:
    return error is not None and (
        getattr(error, "errno", None) in (errno.ENOSPC, errno.EDQUOT)
        or getattr(error, "sqlite_errorname", None) == "SQLITE_FULL"
        or _is_due_to_full_disk(error.__context__)
    )
