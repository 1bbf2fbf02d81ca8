"""Checksums of the verified pieces that this run has written to large files, for reading them back quickly.

Each call to hash or to read makes the network loop hand over the interpreter, and for a fast download those
handovers cost more than the work. So one checksum covers all the neighbouring pieces of one commit.
"""

import zlib
from array import array
from collections.abc import Callable, Iterable
from pathlib import Path

from lanternfish.manifest import PIECE, Manifest, Span
from lanternfish.store.disk import Disk
from lanternfish.store.source import read_or_nothing

LONGEST_STRETCH = 16  # pieces, which are in memory together


class Checksums:
    def __init__(self, disk: Disk, manifest: Manifest, path_of: Callable[[int], Path]) -> None:
        self._disk = disk
        self._manifest = manifest
        self._path_of = path_of
        # By the first piece of a stretch.
        self._lengths = bytearray(manifest.piece_count)
        self._sums = array("I", bytes(4 * manifest.piece_count))

    def note(self, spans: Iterable[tuple[Span, memoryview]]) -> None:
        """Of large files, in order."""
        stretches: dict[int, list[memoryview]] = {}
        stretch: list[memoryview] = []
        following = None
        for (file, offset, size), content in spans:
            if (file, offset) != following or len(stretch) == LONGEST_STRETCH:
                stretch = stretches[self._manifest.pieces_of(file)[offset // PIECE]] = []
            stretch.append(content)
            following = file, offset + size
        for first, stretch in stretches.items():
            self._lengths[first], self._sums[first] = len(stretch), zlib.crc32(b"".join(stretch))

    def confirm(self, first: int) -> range:
        """The pieces from this one on that are still as they were written. It is empty if we cannot tell."""
        if not (pieces := range(first, first + self._lengths[first])):
            return pieces
        [(file, offset, _)] = self._manifest.spans(first)
        size = sum(map(self._manifest.piece_bytes, pieces))
        past_end = offset + size == self._manifest.files[file].size  # to show up a file that has grown
        content = read_or_nothing(self._disk, self._path_of(file), offset, size + past_end)
        return pieces if len(content) == size and zlib.crc32(content) == self._sums[first] else range(0)
