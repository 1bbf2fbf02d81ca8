"""One file of a collection, read from the network as if it were on disk."""

import io
import threading
from functools import partial
from typing import TYPE_CHECKING

from lanternfish.client.client import Client
from lanternfish.client.tasks.one_shots import OnDemandPieceFetcher
from lanternfish.manifest import PIECE_SIZE, Manifest
from lanternfish.runtime.bridge import ThreadBridge
from lanternfish.runtime.errors import Refused

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

# The most pieces to read ahead. Read-ahead starts at zero and doubles while reads are sequential, so a few
# scattered reads cost little.
MAX_READ_AHEAD_PIECES = 64


class RemoteFile(io.RawIOBase):
    """A read-only, seekable file whose content is fetched from seeders on demand.

    Every byte is verified against the collection's link before it is returned. Nothing is written to disk.
    """

    def __init__(
        self,
        bridge: ThreadBridge,
        client: Client,
        link: str,
        manifest: Manifest | None,
        path: str | None,
        timeout_s: float,
    ) -> None:
        async def begin() -> OnDemandPieceFetcher:
            return OnDemandPieceFetcher(client, link, manifest)

        self._bridge = bridge
        self._timeout_s = timeout_s
        self._position = 0
        self._lock = threading.RLock()  # Threads take turns, so that each call returns one run of the file.
        # The most recently fetched piece, and its offset in the file.
        self._content, self._content_at = memoryview(b""), 0
        self._read_ahead = 0
        self._viewer = bridge.run(begin())
        try:
            attempt = partial(self._viewer.fetch_manifest, timeout_s)
            self.manifest = bridge.run(self._viewer.while_data_arrives(attempt))
            self._file = _find(self.manifest, path)
        except BaseException:
            self.close()
            raise
        self.name = "/".join(self.manifest.files[self._file].path)
        self.size = self.manifest.files[self._file].size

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
        with self._lock:
            return super().readall()

    def readline(self, size: int | None = -1, /) -> bytes:
        with self._lock:
            return super().readline(size)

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
        if not self.closed and hasattr(self, "_viewer"):
            # Do not wait for the result: the garbage collector may close a file from any thread, including
            # the event loop's own.
            self._bridge.post(self._viewer.close)
        super().close()

    def _require_open(self) -> None:
        if self.closed:
            raise ValueError("the file is closed")

    def _load(self, at: int, stop: int) -> None:
        is_sequential = self._content and at == self._content_at + len(self._content)
        self._read_ahead = min(MAX_READ_AHEAD_PIECES, 2 * self._read_ahead or 1) if is_sequential else 0
        first = at // PIECE_SIZE
        count = min(MAX_READ_AHEAD_PIECES, max((stop - 1) // PIECE_SIZE - first, self._read_ahead)) + 1
        pieces = self.manifest.pieces_of_file(self._file)[first : first + count]
        attempt = partial(self._viewer.fetch_piece, pieces, self._timeout_s)
        parcel = self._bridge.run(self._viewer.while_data_arrives(attempt))
        for span, content in self.manifest.unpack_parcel(pieces[0], parcel):
            if span.file == self._file:
                self._content, self._content_at = content, span.offset


def _find(manifest: Manifest, path: str | None) -> int:
    if path is None:
        if len(manifest.files) > 1:
            raise Refused(f"{manifest.name} has {len(manifest.files):,} files. Name one of them.")
        return 0
    if (index := manifest.find_file(path)) is not None:
        return index
    raise FileNotFoundError(f"{manifest.name} has no file {path!r}")
