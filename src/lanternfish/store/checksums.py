"""Checksums of the verified pieces that this run has written to large files, for reading them back quickly.

Each call to hash or to read passes the GIL between threads, and for a fast download that costs more than the
work. So one checksum covers the neighbouring pieces of a commit, and one read covers several such stretches.
"""

import zlib
from array import array
from collections.abc import Callable, Iterable
from pathlib import Path

from lanternfish.manifest import PIECE, Manifest, Span
from lanternfish.store.disk import Disk
from lanternfish.store.source import read_or_nothing

MAX_STRETCH = 16  # pieces, which are in memory together


class Checksums:
    def __init__(self, disk: Disk, manifest: Manifest, path_of: Callable[[int], Path]) -> None:
        self._disk = disk
        self._manifest = manifest
        self._path_of = path_of
        # By the first piece of a stretch.
        self._lengths = bytearray(manifest.piece_count)
        self._sums = array("I", bytes(4 * manifest.piece_count))

    def note(self, spans: Iterable[tuple[Span, memoryview]]) -> None:
        """Records the checksums of these spans, which are of large files and in order."""
        stretches: dict[int, list[memoryview]] = {}
        stretch: list[memoryview] = []
        following = None
        for (file, offset, size), content in spans:
            if (file, offset) != following or len(stretch) == MAX_STRETCH:
                stretch = stretches[self._manifest.pieces_of(file)[offset // PIECE]] = []
            stretch.append(content)
            following = file, offset + size
        for first, stretch in stretches.items():
            self._lengths[first], self._sums[first] = len(stretch), zlib.crc32(b"".join(stretch))

    def confirm(self, first: int) -> range:
        """Some pieces from this one on that are still as they were written. It is empty if we cannot tell."""
        if not self._lengths[first]:
            return range(0)
        [(file, offset, _)] = self._manifest.spans(first)
        starts, end = [], first
        while end - first < MAX_STRETCH and end in self._manifest.pieces_of(file) and self._lengths[end]:
            starts.append(end)
            end += self._lengths[end]
        size = sum(map(self._manifest.piece_bytes, range(first, end)))
        past_end = offset + size == self._manifest.files[file].size  # to detect a file that has grown
        content = memoryview(read_or_nothing(self._disk, self._path_of(file), offset, size + past_end))
        if len(content) != size:
            return range(0)
        for start in starts:
            stretch = content[(start - first) * PIECE :][: self._lengths[start] * PIECE]
            if zlib.crc32(stretch) != self._sums[start]:
                return range(first, start)
        return range(first, end)
