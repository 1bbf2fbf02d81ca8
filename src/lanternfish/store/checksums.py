"""CRC-32 checksums of the verified pieces that this process wrote to large files.

The checksums make it cheap to confirm that the pieces are still intact before a download is saved. Every hash
or read call hands the GIL to another thread, which in a fast download costs more than the work itself. So one
checksum covers a run of adjacent pieces that were written together, and one read covers several runs.
"""

import zlib
from array import array
from collections.abc import Callable, Iterable
from pathlib import Path

from lanternfish.manifest import PIECE_SIZE, FileSpan, Manifest
from lanternfish.store.disk import Disk
from lanternfish.store.source import read_or_empty_if_damaged

MAX_PIECES_PER_CHECKSUM = 16  # The most pieces that one checksum covers. They are read into memory together.


class WrittenPieceChecksums:
    """Remembers in memory a checksum for each run of adjacent pieces that was written to disk."""

    def __init__(self, disk: Disk, manifest: Manifest, path_of: Callable[[int], Path]) -> None:
        self._disk = disk
        self._manifest = manifest
        self._path_of = path_of
        # The length in pieces and the checksum of each run, indexed by the run's first piece.
        self._lengths = bytearray(manifest.piece_count)
        self._sums = array("I", bytes(4 * manifest.piece_count))

    def record(self, spans: Iterable[tuple[FileSpan, memoryview]]) -> None:
        """Records checksums for spans that were just written.

        The spans must be in order, and in large files.
        """
        runs: dict[int, list[memoryview]] = {}
        run: list[memoryview] = []
        following = None
        for (file, offset, size), content in spans:
            if (file, offset) != following or len(run) == MAX_PIECES_PER_CHECKSUM:
                run = runs[self._manifest.pieces_of_file(file)[offset // PIECE_SIZE]] = []
            run.append(content)
            following = file, offset + size
        for first, run in runs.items():
            self._lengths[first], self._sums[first] = len(run), zlib.crc32(b"".join(run))

    def read_back_and_verify(self, first: int) -> range:
        """Reads back pieces starting at `first`, and returns those whose checksums still match.

        The range is empty if no checksum starts at that piece, or if the first checksum does not match.
        """
        if not self._lengths[first]:
            return range(0)
        [(file, offset, _)] = self._manifest.file_spans(first)
        starts, end = [], first
        while (
            end - first < MAX_PIECES_PER_CHECKSUM
            and end in self._manifest.pieces_of_file(file)
            and self._lengths[end]
        ):
            starts.append(end)
            end += self._lengths[end]
        size = sum(map(self._manifest.piece_bytes, range(first, end)))
        # Reading one byte past the expected end detects a file that has grown.
        past_end = offset + size == self._manifest.files[file].size
        content = memoryview(
            read_or_empty_if_damaged(self._disk, self._path_of(file), offset, size + past_end)
        )
        if len(content) != size:
            return range(0)
        for start in starts:
            run = content[(start - first) * PIECE_SIZE :][: self._lengths[start] * PIECE_SIZE]
            if zlib.crc32(run) != self._sums[start]:
                return range(first, start)
        return range(first, end)
