"""Lets a long-running command wait out a disk that is too full for it to start."""

import contextlib
import errno
import functools
import gc
import io
import os
import signal
import sys
import time
from collections import deque
from collections.abc import Callable
from typing import Concatenate, ParamSpec, TypeVar

import click

from lanternfish import system
from lanternfish.cli.options import CommonOptions
from lanternfish.cli.output import EventPrinter, print_event_json
from lanternfish.host import Event, no_op_callback
from lanternfish.runtime import Home, Refused
from lanternfish.runtime.errors import HOME_DISK_FULL_CAUSE, is_due_to_full_disk

RETRY_S = 5
# The most events that wait for room under stdout. Beyond this, the oldest are dropped.
MAX_HELD_EVENTS = 10_000
WAITING = {
    "event": "waiting",
    "stage": "disk",
    "cause": HOME_DISK_FULL_CAUSE,
    "retry_s": RETRY_S,
}
# An environment variable for a command in the background, whose wait nobody could see or stop.
NO_WAITING = "_LANTERNFISH_NO_WAITING_FOR_ROOM"
_HAS_STARTED = "lanternfish.has_started"
_END_WAIT = "lanternfish.end_wait"

Arguments = ParamSpec("Arguments")
ResultT = TypeVar("ResultT")
Command = Callable[Concatenate[CommonOptions, Arguments], ResultT]


def waits_for_room(command: Command[Arguments, ResultT]) -> Command[Arguments, ResultT]:
    """Repeats a command from its beginning for as long as a full disk keeps it from starting its node."""

    @functools.wraps(command)
    def repeat(common: CommonOptions, /, *args: Arguments.args, **options: Arguments.kwargs) -> ResultT:
        show = print_event_json if common.json else EventPrinter()
        context = click.get_current_context()
        while True:
            try:
                return command(common, *args, **options)
            except (Refused, OSError) as error:
                if _HAS_STARTED in context.meta or NO_WAITING in os.environ or not is_due_to_full_disk(error):
                    raise
            if context.command.name == "daemon":
                # There may be no room for a control socket, so `stop` finds the process and signals it.
                signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
                context.meta.pop(_END_WAIT, no_op_callback)()  # The last attempt may have dropped the name.
                with contextlib.suppress(OSError):
                    context.meta[_END_WAIT] = system.name_this_process(_name_while_waiting(common.home))
            gc.collect()  # The collector is off until a node runs, and attempts may go on for days.
            show_if_there_is_room(show, WAITING, time.monotonic())
            time.sleep(RETRY_S)

    return repeat


def show_if_there_is_room(show: Callable[[Event, float], object], event: Event, now: float) -> None:
    """Shows an event that is no command's result, and so may be late or lost if stdout is on a full disk."""
    try:
        show(event, now)
    except OSError as error:
        if not is_due_to_full_disk(error):
            raise


class PatientOutput:
    """Shows events, and holds them back in order for as long as stdout is on a full disk."""

    def __init__(self, show: Callable[[Event, float], object]) -> None:
        self._show = show
        self._held: deque[tuple[Event, float]] = deque(maxlen=MAX_HELD_EVENTS)
        self._unwritten = b""  # The rest of the event that is being written.

    def __call__(self, event: Event, now: float) -> None:
        if self._held and self._held[-1][0]["event"] == event["event"] in ("progress", "waiting"):
            self._held.pop()
        self._held.append((event, now))
        self.flush_if_there_is_room()

    def flush_if_there_is_room(self) -> None:
        try:
            self.flush()
        except OSError as error:
            if not is_due_to_full_disk(error):
                raise

    def flush(self) -> None:
        while self._unwritten or self._held:
            if self._unwritten:
                # The stream's buffers are bypassed, since after an error they may or may not keep the bytes.
                sys.stdout.flush()
                written = getattr(sys.stdout.buffer, "raw", sys.stdout.buffer).write(self._unwritten)
                if written is None:
                    raise BlockingIOError(errno.EAGAIN, os.strerror(errno.EAGAIN))
                self._unwritten = self._unwritten[written:]
            else:
                self._unwritten = self._render(*self._held.popleft())

    def _render(self, event: Event, now: float) -> bytes:
        """Shows an event, but returns what belongs on stdout instead of writing it."""
        with contextlib.redirect_stdout(io.StringIO(newline=os.linesep)) as text:
            self._show(event, now)
        return (
            text.getvalue().encode(sys.stdout.encoding, sys.stdout.errors or "strict") if sys.stdout else b""
        )


def is_waiting_daemon() -> bool:
    return _END_WAIT in click.get_current_context().meta


def note_that_node_has_started() -> None:
    """From now on an error ends the command, which its user may already have told to stop."""
    if context := click.get_current_context(silent=True):
        context.meta[_HAS_STARTED] = True
        context.meta.pop(_END_WAIT, no_op_callback)()


def find_waiting_daemon(home: Home) -> int | None:
    """Returns the process id of a daemon that is waiting for room to start in this home.

    Ask this before asking the control socket, or a daemon that starts in between would be missed.
    """
    return system.find_named_process(_name_while_waiting(home), home.path)


def _name_while_waiting(home: Home) -> bytes:
    return b"waiting daemon " + os.fsencode(os.path.normcase(os.path.realpath(home.path)))
