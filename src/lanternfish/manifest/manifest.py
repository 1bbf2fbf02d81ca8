"""A collection's files, their division into pieces, and the layout of each piece's parcel.

A parcel is the form in which a piece is transferred: a Merkle proof, then the leaf hashes, then the content.
`verify.py` checks a parcel against the manifest.
"""

from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple
from weakref import WeakValueDictionary

from lanternfish.manifest import merkle
from lanternfish.manifest.encoding import BadManifest, ManifestFile, decode_manifest, encode_manifest
from lanternfish.manifest.merkle import HASH_SIZE, MERKLE_BLOCK_SIZE, PIECE_SIZE, ceil_div
from lanternfish.manifest.names import composed
from lanternfish.manifest.share_uri import MAX_MANIFEST_BYTES, ShareUri

# This many pieces hold 256 GiB. The count is limited because a downloader keeps a few bytes of state for
# every piece that a manifest lists.
MAX_PIECES_PER_COLLECTION = 1 << 20
MAX_FILES_IN_PIECE = 256  # This limit bounds how many files must be opened to read one piece.


class FileSpan(NamedTuple):
    """The part of one file that lies in a piece."""

    file: int
    offset: int
    size: int


class Manifest:
    """A parsed manifest, which lists a collection's files and maps them to pieces.

    A manifest is immutable, so threads may share it. Constructing one takes most of a second for 100,000
    files, and 30 MB. So `of`, `parse` and `build` return an equal one that is in use already.
    """

    def __init__(self, encoded: bytes) -> None:
        if len(encoded) > MAX_MANIFEST_BYTES:
            raise BadManifest(f"its list of files is longer than {MAX_MANIFEST_BYTES >> 20} MiB")
        self.encoded = encoded
        self.uri = ShareUri.for_manifest(encoded)
        self.files: Sequence[ManifestFile]
        self.name, self.files, self.is_folder = decode_manifest(encoded)
        self.total_bytes = sum(file.size for file in self.files)
        self.piece_count = 0
        # A run is either one file that spans several pieces, or a group of small files that share one piece.
        # The following arrays have one element for each run, in order.
        self._first_piece = array("L")
        self._first_file = array("L")
        self._content = array("Q")
        self._leaves = array("L")  # The bytes of leaf hashes in a run of small files.
        self._lay_out()

    @classmethod
    def of(cls, encoded: bytes) -> "Manifest":
        return _IN_USE.get(encoded) or _IN_USE.setdefault(encoded, cls(encoded))

    @classmethod
    def parse(cls, encoded: bytes, uri: ShareUri) -> "Manifest":
        if ShareUri.for_manifest(encoded) != uri:
            raise BadManifest("its list of files does not match the link")
        return cls.of(encoded)

    @classmethod
    def build(cls, name: str, files: Iterable[ManifestFile], *, is_folder: bool = True) -> "Manifest":
        """Builds a manifest from a list of files, applying the same checks that a downloader applies."""
        return cls.of(encode_manifest(name, files, is_folder))

    def _lay_out(self) -> None:
        for index, (_, size, _) in enumerate(self.files):
            if not size:
                continue
            if not (
                self.piece_count
                and self._content[-1] + size <= PIECE_SIZE
                and index - self._first_file[-1] < MAX_FILES_IN_PIECE
            ):
                self._first_piece.append(self.piece_count)
                self._first_file.append(index)
                self._content.append(0)
                self._leaves.append(0)
                self.piece_count += ceil_div(size, PIECE_SIZE)
                if self.piece_count > MAX_PIECES_PER_COLLECTION:
                    raise BadManifest(f"it is larger than {MAX_PIECES_PER_COLLECTION * PIECE_SIZE >> 30} GiB")
            self._content[-1] += size
            if MERKLE_BLOCK_SIZE < size <= PIECE_SIZE:
                self._leaves[-1] += leaf_hashes_size(size, size)

    def _run_of(self, piece: int) -> int:
        if not 0 <= piece < self.piece_count:
            raise IndexError("the piece number is outside the collection")
        return bisect_right(self._first_piece, piece) - 1

    def find_file(self, path: str) -> int | None:
        """Returns the index of the file that has this path, with slashes between its names."""
        index = bisect_left(self.files, parts := tuple(path.split("/")), key=lambda file: file.path)
        if index < len(self.files) and self.files[index].path == parts:
            return index
        paths, wanted = (composed("/".join(file.path)) for file in self.files), composed(path)
        return next((index for index, one in enumerate(paths) if one == wanted), None)

    def pieces_of_file(self, file_index: int) -> range:
        size = self.files[file_index].size
        if not size:
            return range(0)
        first = self._first_piece[bisect_right(self._first_file, file_index) - 1]
        return range(first, first + ceil_div(size, PIECE_SIZE))

    def pieces_of_files(self, file_indexes: Iterable[int]) -> Iterator[int]:
        """Yields the pieces of these files. Neighbours that share a piece yield it once."""
        start = end = 0
        for index in file_indexes:
            if not start <= index < end and self.files[index].size:
                run = bisect_right(self._first_file, index)
                start, end = self._first_file[run - 1], (*self._first_file[run : run + 1], len(self.files))[0]
                yield from self.pieces_of_file(index)

    def piece_bytes(self, piece: int) -> int:
        run = self._run_of(piece)
        return min(PIECE_SIZE, self._content[run] - (piece - self._first_piece[run]) * PIECE_SIZE)

    def proof_size(self, piece: int) -> int:
        return HASH_SIZE * merkle.tree_height(ceil_div(self._content[self._run_of(piece)], PIECE_SIZE))

    def parcel_size(self, piece: int) -> int:
        run, size = self._run_of(piece), self.piece_bytes(piece)
        if self._content[run] <= PIECE_SIZE:
            return self._leaves[run] + size
        return self.proof_size(piece) + HASH_SIZE * ceil_div(size, MERKLE_BLOCK_SIZE) + size

    def file_spans(self, piece: int) -> list[FileSpan]:
        run, left = self._run_of(piece), self.piece_bytes(piece)
        index = self._first_file[run]
        if self._content[run] > PIECE_SIZE:
            return [FileSpan(index, (piece - self._first_piece[run]) * PIECE_SIZE, left)]
        spans = []
        while left:
            if size := self.files[index].size:
                spans.append(FileSpan(index, 0, size))
                left -= size
            index += 1
        return spans

    def unpack_parcel(self, piece: int, parcel: bytes) -> Iterator[tuple[FileSpan, memoryview]]:
        at = len(parcel) - self.piece_bytes(piece)
        for span in self.file_spans(piece):
            yield span, memoryview(parcel)[at : at + span.size]
            at += span.size

    def piece_hashes_size(self, piece: int) -> int:
        """Returns the size in bytes of the proof and leaf hashes at the start of a piece's parcel."""
        return self.parcel_size(piece) - self.piece_bytes(piece)


_IN_USE = WeakValueDictionary[bytes, Manifest]()


def leaf_hashes_size(span_size: int, file_size: int) -> int:
    """Returns the size in bytes of the leaf hashes that a parcel carries for one span of a file.

    A file of a single block needs none, because its root hash is its only leaf.
    """
    return HASH_SIZE * ceil_div(span_size, MERKLE_BLOCK_SIZE) if file_size > MERKLE_BLOCK_SIZE else 0
