"""One file of a collection, read from the network as if it were on disk."""

import contextlib
import io
import threading
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any

import msgspec

from lanternfish.daemon.reading import MAX_READ_AHEAD_PIECES, DescribeFile, ReadFile, View
from lanternfish.library.requests import Request

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer


class RemoteFile(io.RawIOBase):
    """A read-only, seekable file whose content is fetched from seeders on demand.

    Every byte is verified against the collection's link before it is returned. Nothing is written to disk.
    """

    def __init__(
        self, ask: Callable[[Request], Any], view: View, path: str | None, finish: Callable[[], object]
    ) -> None:
        self._ask, self._view, self._finish = ask, view.name, finish
        self.size: int
        self._position = 0
        self._lock = threading.RLock()  # Threads take turns, so that each call returns one run of the file.
        # The most recently fetched piece, and its offset in the file.
        self._content, self._content_at = memoryview(b""), 0
        self._read_ahead = 0
        try:
            self._file, self.name, self.size = ask(DescribeFile(view.name, path))
        except BaseException:
            self.close()
            raise

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._require_open()
        with self._lock:
            origins = {io.SEEK_SET: 0, io.SEEK_CUR: self._position, io.SEEK_END: self.size}
            if whence not in origins or origins[whence] + offset < 0:
                raise ValueError("cannot seek before the start of the file, or with an unknown `whence`")
            self._position = origins[whence] + offset
            return self._position

    def readinto(self, buffer: "WriteableBuffer") -> int:
        """Fills the buffer, unless the file ends first. If the call raises, the position is unchanged."""
        with self._lock:
            return self._fill(memoryview(buffer).cast("B"))

    def readall(self) -> bytes:
        with self._all_or_nothing():
            return super().readall()

    def readline(self, size: int | None = -1, /) -> bytes:
        with self._all_or_nothing():
            return super().readline(size)

    def readlines(self, hint: int = -1, /) -> list[bytes]:
        with self._all_or_nothing():
            return super().readlines(hint)

    @contextlib.contextmanager
    def _all_or_nothing(self) -> Iterator[None]:
        """A call that raises returns no bytes, so it must not move the position."""
        with self._lock:
            start = self._position
            try:
                yield
            except BaseException:
                self._position = start
                raise

    def _fill(self, target: memoryview) -> int:
        self._require_open()
        start = self._position
        at, stop = start, min(self.size, start + len(target))
        while at < stop:
            if not self._content_at <= at < self._content_at + len(self._content):
                self._load(at, stop)
            part = self._content[at - self._content_at : stop - self._content_at]
            target[at - start : at - start + len(part)] = part
            at += len(part)
        self._position = at
        return at - start

    def close(self) -> None:
        if not self.closed:
            self._finish()
        super().close()

    def _require_open(self) -> None:
        if self.closed:
            raise ValueError("the file is closed")

    def _load(self, at: int, stop: int) -> None:
        is_sequential = self._content and at == self._content_at + len(self._content)
        self._read_ahead = min(MAX_READ_AHEAD_PIECES, 2 * self._read_ahead or 1) if is_sequential else 0
        offset, content = self._ask(ReadFile(self._view, self._file, at, stop, self._read_ahead))
        self._content, self._content_at = memoryview(msgspec.convert(content, bytes)), offset
