"""The descriptions of single files, and the companion in which an edition gives them out.

The companion has one part for each described collection: lines of JSON, compressed with gzip, and named by
their SHA-256. A new edition therefore costs a reader only the parts that have changed. Parts are untrusted.
"""

import contextlib
import gzip
import io
import zlib
from collections.abc import Callable, Collection, Iterator, Mapping

import msgspec
from msgspec.structs import replace

from lanternfish.archive.catalogue import MAX_FILE_NAME_CHARACTERS, Catalogue
from lanternfish.archive.companions import Part, PartsSource
from lanternfish.archive.dublin_core import DublinCore
from lanternfish.manifest import Manifest

COMPANION_NAME, PART_SUFFIX = "descriptions", ".jsonl.gz"
# The limits for one catalogue. A publisher refuses to exceed them, and a reader ignores what lies beyond.
MAX_DESCRIBED_FILES = 500_000
MAX_DESCRIPTIONS_BYTES = 32 << 20
MAX_UNPACKED_DESCRIPTIONS_BYTES = 256 << 20
MAX_LINE_BYTES = 256 << 10  # More than the longest description that may be published.

LoadPart = Callable[[str], bytes | None]  # By its SHA-256. It returns None for a part that is not here.


class DescribedFile(DublinCore, frozen=True, omit_defaults=True):
    """One line of a part."""

    file: str = ""

    @property
    def about(self) -> DublinCore:
        return DublinCore(*msgspec.structs.astuple(self)[:-1])


_DECODER = msgspec.json.Decoder(DescribedFile)


def encode_part(files: Mapping[str, DublinCore]) -> bytes:
    lines = [DescribedFile(**files[name].specified_elements(), file=name) for name in sorted(files)]
    return gzip.compress(msgspec.json.Encoder().encode_lines(lines), 6, mtime=0)


def decode_part(part: bytes) -> dict[str, DublinCore]:
    """Decodes a part that this home's owner has written. It keeps elements that are empty."""
    return {one.file: one.about for one in PartReader().read(part)}


class PartReader:
    """Reads parts, which together may not exceed a catalogue's limits."""

    def __init__(self) -> None:
        self._lines_left, self._bytes_left = MAX_DESCRIBED_FILES, MAX_UNPACKED_DESCRIPTIONS_BYTES

    def read(self, part: bytes, is_wanted: Callable[[bytes], bool] = bool) -> Iterator[DescribedFile]:
        """Yields the wanted lines, up to the first that is damaged."""
        with (
            contextlib.suppress(
                OSError, EOFError, zlib.error, ValueError, msgspec.DecodeError, RecursionError
            ),
            io.BufferedReader(gzip.GzipFile(fileobj=io.BytesIO(part))) as lines,
        ):
            while self._lines_left and self._bytes_left > 0 and (line := lines.readline(MAX_LINE_BYTES)):
                self._lines_left -= 1
                self._bytes_left -= len(line)
                if is_wanted(line) and len((one := _DECODER.decode(line)).file) <= MAX_FILE_NAME_CHARACTERS:
                    yield one


def open_descriptions(catalogue: Catalogue, load: LoadPart) -> PartsSource | None:
    """Returns the companion of an edition's descriptions, or None if it has none, or a part is not here."""
    parts = {digest + PART_SUFFIX: load(digest) for digest in catalogue.description_parts()}
    held = {name: Part.in_memory(content) for name, content in parts.items() if content}
    return PartsSource(COMPANION_NAME, held) if held and len(held) == len(parts) else None


def pieces_describing(companion: Manifest, files: Mapping[str, Collection[str]], load: LoadPart) -> int:
    """Returns the bitset of the pieces whose parts describe any of these files, which are given by part."""
    pieces = set[int]()
    for digest, names in files.items():
        index = companion.find_file(digest + PART_SUFFIX)
        if index is not None and any(one.file in names for one in PartReader().read(load(digest) or b"")):
            pieces.update(companion.pieces_of_file(index))
    return sum(1 << piece for piece in pieces)


def with_descriptions_link(catalogue: Catalogue, load: LoadPart) -> Catalogue:
    """Gives an edition the link of its companion. An entry whose part is lost no longer names it."""
    parts = {digest: load(digest) for digest in catalogue.description_parts()}
    entries = (
        one if not one.described or parts[one.described.part] else replace(one, described=msgspec.UNSET)
        for one in catalogue.collections
    )
    catalogue = replace(catalogue, collections=tuple(entries))
    source = open_descriptions(catalogue, parts.get)
    return replace(catalogue, descriptions=str(source.manifest.uri) if source else msgspec.UNSET)
