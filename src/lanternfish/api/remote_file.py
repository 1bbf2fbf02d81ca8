"""One file of a collection, read from the network as if it were on disk."""

import io
from typing import TYPE_CHECKING

from lanternfish.api.background import Background
from lanternfish.client.errands import Reading, ReadPieces
from lanternfish.manifest import PIECE, Manifest
from lanternfish.runtime.errors import Refused

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

# In pieces. The lead doubles while reading goes straight on, so that a few scattered reads cost little.
MAX_READ_AHEAD = 64


class RemoteFile(io.RawIOBase):
    """Every byte has been checked against the link before it is returned. Nothing is written to disk."""

    def __init__(self, background: Background, link: str, path: str | None, patience: float | None) -> None:
        self._background = background
        self._patience = patience
        self._position = 0
        self._content, self._content_at = memoryview(b""), 0  # the piece that was read last
        self._read_ahead = 0
        errand = background.call(lambda now: background.client.begin(ReadPieces(link), now))
        assert isinstance(errand, Reading)
        self._errand = errand
        errand.on_news = background.ring
        try:
            self._manifest = background.wait(errand.manifest, patience, errand.waiting)
            self._file = _find(self._manifest, path)
        except BaseException:
            self.close()
            raise
        self.name = "/".join(self._manifest.files[self._file].path)
        self.size = self._manifest.files[self._file].size

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._require_open()
        origins = {io.SEEK_SET: 0, io.SEEK_CUR: self._position, io.SEEK_END: self.size}
        if whence not in origins or origins[whence] + offset < 0:
            raise ValueError("there is no such position")
        self._position = origins[whence] + offset
        return self._position

    def readinto(self, buffer: "WriteableBuffer") -> int:
        """Reads less than asked only at the end of the file. If it raises, the position is unchanged."""
        self._require_open()
        target, start = memoryview(buffer).cast("B"), self._position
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
        if not self.closed and hasattr(self, "_errand"):
            # Not waited for, since the collector may close a file from any thread, the loop's included.
            self._background.post(lambda now: self._background.client.remove(self._errand, now))
        super().close()

    def _require_open(self) -> None:
        if self.closed:
            raise ValueError("the file is closed")

    def _load(self, at: int, stop: int) -> None:
        goes_on = self._content and at == self._content_at + len(self._content)
        self._read_ahead = min(MAX_READ_AHEAD, 2 * self._read_ahead or 1) if goes_on else 0
        first, errand = at // PIECE, self._errand
        count = min(MAX_READ_AHEAD, max((stop - 1) // PIECE - first, self._read_ahead)) + 1
        pieces = self._manifest.pieces_of(self._file)[first : first + count]
        parcel = self._background.wait(lambda now: errand.parcel(pieces, now), self._patience, errand.waiting)
        for span, content in self._manifest.unpack(pieces[0], parcel):
            if span.file == self._file:
                self._content, self._content_at = content, span.offset


def _find(manifest: Manifest, path: str | None) -> int:
    if path is None:
        if len(manifest.files) > 1:
            raise Refused(f"{manifest.name} has {len(manifest.files):,} files. Name one of them.")
        return 0
    for index, file in enumerate(manifest.files):
        if "/".join(file.path) == path:
            return index
    raise FileNotFoundError(f"{manifest.name} has no file {path!r}")
