"""Writes a server's log on other threads, so that a pipe or a terminal that blocks cannot stop the server."""

import contextlib
import io
import logging
import os
import sys
import threading
from collections.abc import Iterator
from queue import Full, Queue
from typing import TextIO

MAX_WAITING_LINES = 1024  # While this many wait for one stream, further lines are dropped.
MAX_WAITING_EVENTS = 100_000  # Likewise for a daemon, which may announce a whole catalogue at one moment.
MAX_LOG_DRAIN_S = 2.0  # A process that is ending waits this long for each stream to take its last lines.


class _BackgroundStream(io.TextIOBase):
    """Stands in for a stream, and passes whole lines to a thread that writes them."""

    def __init__(self, raw: io.RawIOBase, encoding: str, max_lines: int) -> None:
        self._raw, self._encoding = raw, encoding
        self._begun = ""
        self._lines: Queue[str | None] = Queue(max_lines)
        self._thread = threading.Thread(target=self._write_lines, daemon=True)
        self._thread.start()

    def write(self, text: str) -> int:
        lines, newline, self._begun = (self._begun + text).rpartition("\n")
        if newline:
            with contextlib.suppress(Full):
                self._lines.put_nowait(lines + newline)
        return len(text)

    def drain(self) -> None:
        with contextlib.suppress(Full):
            self._lines.put_nowait(None)
        self._thread.join(MAX_LOG_DRAIN_S)

    def _write_lines(self) -> None:
        while lines := self._lines.get():
            data = lines.replace("\n", os.linesep).encode(self._encoding, "backslashreplace")
            with contextlib.suppress(OSError):  # The disk may be full, or the pipe's reader gone.
                while data and (written := self._raw.write(data)):
                    data = data[written:]


@contextlib.contextmanager
def logging_in_background(max_lines: int = MAX_WAITING_LINES) -> Iterator[None]:
    """Meanwhile, nothing that is printed or logged blocks or fails. What cannot be written is lost."""
    with contextlib.ExitStack() as stack:
        stack.enter_context(contextlib.redirect_stdout(_stand_in_for(sys.stdout, stack, max_lines)))
        stack.enter_context(contextlib.redirect_stderr(_stand_in_for(sys.stderr, stack, max_lines)))
        yield


@contextlib.contextmanager
def warning_in_background() -> Iterator[None]:
    """Does the same for the logger alone, through which a command's node speaks."""
    with contextlib.ExitStack() as stack:
        _stand_in_for(sys.stderr, stack, MAX_WAITING_LINES)
        yield


def _stand_in_for(stream: TextIO, stack: contextlib.ExitStack, max_lines: int) -> TextIO:
    # The stream's buffer is bypassed, because Python aborts at exit if a blocked thread holds its lock.
    buffer = getattr(stream, "buffer", None)
    if not isinstance(raw := getattr(buffer, "raw", buffer), io.RawIOBase):
        return stream
    background = _BackgroundStream(raw, stream.encoding, max_lines)
    stack.callback(background.drain)
    for handler in logging.getLogger().handlers:
        if isinstance(handler, logging.StreamHandler) and handler.stream is stream:
            stack.callback(handler.setStream, handler.setStream(background))
    return background  # type: ignore[return-value]
