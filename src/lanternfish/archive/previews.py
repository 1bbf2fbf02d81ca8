"""Makes small copies of a collection's pictures, keeps them, and gives them out as its companion.

A preview is made from its file's pixels alone, and is kept under that file's hash. So it says nothing that
the file does not, and a new edition makes only those of new pictures. Every method here blocks.
"""

import contextlib
import re
import shutil
from collections.abc import Iterable
from functools import partial
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from lanternfish.archive.companions import Part, PartsSource, hash_pieces
from lanternfish.archive.covers import (
    MAX_COVER_SOURCE_IMAGE_BYTES,
    PICTURE_FORMATS,
    encode_within,
    is_cover_safe_to_decode,
    read_pixels,
)
from lanternfish.manifest import PIECE_SIZE, BadManifest, Manifest, ManifestFile
from lanternfish.manifest.encoding import MAX_PATH_BYTES, MAX_PATH_DEPTH
from lanternfish.manifest.names import MAX_FILE_NAME_BYTES
from lanternfish.store import LOCAL_DISK, SharedPath
from lanternfish.store.removal import delete_working_files

PREVIEWS_FOLDER = "previews"  # In a home, and also the name of a companion.
MAX_PREVIEWED_PICTURES = 50_000  # In one collection, so that its companion can list them. Others get none.
MIN_FREE_BYTES = 1 << 30  # No more previews are made once the home's disk has less room than this.
# A picture gets none once the process has died this often while decoding it, as for lack of memory.
MAX_ATTEMPTS = 2

PreviewKind = Literal["thumbnail", "large"]

_PICTURE_NAME = re.compile(r"\.(jpe?g|png|webp|gif|tiff?|bmp|jp2|j2k|jpf|jpx)\Z", re.IGNORECASE)
_HEADER_BYTES = 256  # A kept file begins with the size and the piece hashes of each preview that follows.
_HEADER = msgspec.msgpack.Decoder(dict[PreviewKind, tuple[int, bytes]])


class _Shape(NamedTuple):
    min_original_bytes: int  # A smaller picture is quick enough to fetch as it is.
    max_bytes: int
    steps: tuple[tuple[int, int], ...]  # Sides in pixels, with JPEG qualities. The first that fits is used.


# The larger comes first, since the smaller is made from it. A piece holds a screen of thumbnails.
# A map stays legible for longer if its quality gives way before its size (journal/previews.md).
SHAPES: dict[PreviewKind, _Shape] = {
    "large": _Shape(
        1_000_000, 2 * PIECE_SIZE, ((2560, 55), (2560, 40), (2048, 40), (2048, 28), (1600, 28), (1024, 28))
    ),
    "thumbnail": _Shape(32_000, 8192, ((240, 55), (200, 55), (200, 40), (160, 40), (100, 40))),
}


def path_of_preview(kind: PreviewKind, file: ManifestFile) -> str:
    return f"{kind}/{'/'.join(file.path)}.jpg"


def is_preview_safe_to_decode(kind: PreviewKind, preview: bytes) -> bool:
    return is_cover_safe_to_decode(preview, SHAPES[kind].max_bytes, SHAPES[kind].steps[0][0])


def pictures_in(manifest: Manifest) -> list[ManifestFile]:
    """Returns the files that may have previews."""

    def has_room_in_name(file: ManifestFile) -> bool:
        path = path_of_preview("thumbnail", file).encode()
        is_short = len(path) <= MAX_PATH_BYTES and len(path.rpartition(b"/")[2]) <= MAX_FILE_NAME_BYTES
        return is_short and len(file.path) < MAX_PATH_DEPTH

    smallest = SHAPES["thumbnail"].min_original_bytes
    large = (one for one in manifest.files if smallest <= one.size <= MAX_COVER_SOURCE_IMAGE_BYTES)
    pictures = (one for one in large if _PICTURE_NAME.search(one.path[-1]))
    return [*filter(has_room_in_name, pictures)][:MAX_PREVIEWED_PICTURES]


def pieces_without(companion: Manifest, originals: Iterable[ManifestFile]) -> int:
    """Returns the bitset of a companion's pieces that hold no part of these files' previews."""
    pieces = (1 << companion.piece_count) - 1
    unwanted = {path_of_preview(kind, file) for file in originals for kind in SHAPES}
    for index, preview in enumerate(companion.files if unwanted else ()):
        for piece in companion.pieces_of_file(index) if "/".join(preview.path) in unwanted else ():
            pieces &= ~(1 << piece)
    return pieces


def make_previews(picture: bytes) -> dict[PreviewKind, bytes]:
    """Returns none for a file that is no readable picture. Of several pages, it takes the first."""
    shapes = {kind: shape for kind, shape in SHAPES.items() if len(picture) >= shape.min_original_bytes}
    try:
        pixels = read_pixels(
            picture, max(one.steps[0][0] for one in shapes.values()), (*PICTURE_FORMATS, "JPEG2000")
        )
    except ValueError:
        return {}
    made = {
        kind: encode_within(pixels, one.steps, min(one.max_bytes, len(picture) // 4))
        for kind, one in shapes.items()
    }
    return {kind: preview for kind, preview in made.items() if preview}


class PreviewCache:
    """The previews that a publisher's home has made. Any that is lost is made again by the next edition."""

    def __init__(self, home: Path) -> None:
        self._folder = home / PREVIEWS_FOLDER

    def lacking(self, pictures: Iterable[ManifestFile]) -> list[ManifestFile]:
        return [one for one in pictures if self.parts_of(one) is None]

    def make(self, collection: SharedPath, file: ManifestFile) -> None:
        """The folder must exist. Raises OSError if its disk has too little room."""
        if shutil.disk_usage(self._folder).free < MIN_FREE_BYTES:
            raise OSError(None, "too little room")
        if picture := collection.read_verified_file("/".join(file.path), MAX_COVER_SOURCE_IMAGE_BYTES):
            self.add(file, picture)

    def add(self, file: ManifestFile, picture: bytes) -> None:
        """Until the result is there, the file's length counts the attempts."""
        path = self._folder / file.root.hex()
        attempts = found.size if (found := LOCAL_DISK.stat(path)) and found.size <= MAX_ATTEMPTS else 0
        LOCAL_DISK.write(path, 0, tally := bytes(min(attempts + 1, MAX_ATTEMPTS)), len(tally))
        previews = make_previews(picture) if attempts < MAX_ATTEMPTS else {}
        header = msgspec.msgpack.encode(
            {kind: (len(one), hash_pieces(one)) for kind, one in previews.items()}
        )
        content = b"".join([(bytes([len(header)]) + header).ljust(_HEADER_BYTES), *previews.values()])
        LOCAL_DISK.write(path, 0, content, len(content))
        LOCAL_DISK.sync(path)

    def parts_of(self, file: ManifestFile) -> dict[PreviewKind, Part] | None:
        """Returns None unless the picture has been tried, and the result is all there."""
        path, parts, at = self._folder / file.root.hex(), dict[PreviewKind, Part](), _HEADER_BYTES
        with contextlib.suppress(OSError, IndexError, msgspec.DecodeError):
            header = LOCAL_DISK.read(path, 0, _HEADER_BYTES)
            for kind, (size, hashes) in _HEADER.decode(header[1 : 1 + header[0]]).items():
                parts[kind] = Part(size, hashes, partial(_read, self._folder, file.root, at))
                at += size
            if (found := LOCAL_DISK.stat(path)) and found.size == at:
                return parts
        return None

    def open(self, manifest: Manifest) -> PartsSource | None:
        """Returns a collection's companion, or None if it has no previews."""
        parts = {
            path_of_preview(kind, file): part
            for file in pictures_in(manifest)
            for kind, part in (self.parts_of(file) or {}).items()
        }
        with contextlib.suppress(BadManifest):  # One picture's preview may have the name of another's folder.
            return PartsSource(PREVIEWS_FOLDER, parts) if parts else None
        return None

    def keep_only(self, pictures: Iterable[ManifestFile]) -> None:
        kept = {one.root.hex() for one in pictures}
        for name in {*LOCAL_DISK.list_folder(self._folder)} - kept:
            delete_working_files(LOCAL_DISK, self._folder / name, within=PREVIEWS_FOLDER)


def _read(folder: Path, root: bytes, start: int, offset: int, size: int) -> bytes:
    return LOCAL_DISK.read(folder / root.hex(), start + offset, size)
