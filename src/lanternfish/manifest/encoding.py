"""Encodes and decodes a manifest, which is a BitTorrent v2 (BEP 52) info dictionary in canonical form.

The decoder is not a general bencode parser. It accepts only the form that `encode_manifest` writes, so a
collection has exactly one share URI. Everything that BEP 52 allows beyond plain files, such as symbolic
links, attributes and padding files, is rejected without being parsed.
"""

import re
from collections.abc import Iterable
from typing import NamedTuple

from lanternfish.manifest.merkle import PIECE_SIZE
from lanternfish.manifest.names import file_name_collision_key, invalid_name_reason, shown

# These limits bound the memory that a parsed manifest uses, and the disk work that a hostile manifest can
# cause for a downloader.
MAX_MANIFEST_ENTRIES = 150_000  # The most files and folders that a manifest may list.
# The limit on the total size of all entries' full paths, in bytes, with PATH_COMPONENT_OVERHEAD_BYTES added
# for each path component.
MAX_TOTAL_PATH_BYTES = 24 << 20
PATH_COMPONENT_OVERHEAD_BYTES = 8  # The overhead, in bytes, that each component adds to the size of a path.
MAX_PATH_DEPTH = 32  # The most components that a path may have.
# The longest path, in bytes. Half of Linux's limit is left for the path of the destination folder.
MAX_PATH_BYTES = 2048

_HEAD = b"d9:file tree"
_BEFORE_NAME = b"12:meta versioni2e4:name"
_TAIL = b"12:piece lengthi%dee" % PIECE_SIZE
# BEP 52 cannot distinguish a single file from a folder that contains only one file with the folder's own
# name. This extra key marks the collection as a folder in that case.
_FOLDER = b"6:folderi1e"

_LENGTH = re.compile(rb"([1-9][0-9]{0,3}):")
_FILE = re.compile(rb"d0:d6:lengthi(?:0e|([1-9][0-9]{0,18})e11:pieces root32:(.{32}))ee", re.DOTALL)


class BadManifest(ValueError):
    """Raised when a manifest is rejected. The message is a single line that is safe to print."""


class ManifestFile(NamedTuple):
    """One file in a manifest: its path, its size in bytes and the root of its Merkle tree."""

    # The path relative to the collection's folder. In a single-file collection, the path is the collection's
    # name.
    path: tuple[str, ...]
    size: int
    root: bytes  # The root hash is empty for an empty file.


def encode_manifest(name: str, files: Iterable[ManifestFile], is_folder: bool) -> bytes:
    tree = bytearray(b"d")
    inside: tuple[str, ...] = ()
    # Python sorts strings by code point, which matches the order of UTF-8 bytes that bencoding requires.
    ordered = sorted(files)
    for path, size, root in ordered:
        while inside != path[: len(inside)]:
            inside = inside[:-1]
            tree += b"e"
        for folder in path[len(inside) : -1]:
            tree += _string(folder) + b"d"
        inside = path[:-1]
        tree += _string(path[-1]) + b"d0:d6:lengthi%de" % size
        tree += b"11:pieces root32:" + root + b"ee" if size else b"ee"
    tree += b"e" * (len(inside) + 1)
    mark = _FOLDER if is_folder and _looks_like_single_file(name, ordered) else b""
    return _HEAD + tree + mark + _BEFORE_NAME + _string(name) + _TAIL


def decode_manifest(encoded: bytes) -> tuple[str, list[ManifestFile], bool]:
    """Returns the collection's name, its files in order, and whether the collection is a folder."""
    parser = _Parser(encoded)
    parser.expect(_HEAD)
    parser.parse_folder((), 0)
    marked = parser.consume_if_next(_FOLDER)
    parser.expect(_BEFORE_NAME)
    name = parser.parse_name(())
    parser.expect(_TAIL)
    single_file = _looks_like_single_file(name, parser.files)
    if parser.at != len(encoded) or (marked and not single_file):
        raise _malformed()
    if name.startswith("."):
        # A collection with a leading dot in its name, saved in a home folder, could become the configuration
        # of a shell or another program.
        raise BadManifest(f"the name '{name}' starts with a dot")
    return name, parser.files, marked or not single_file


def recover_collection_name(remains: bytes) -> str | None:
    """Recovers the collection's name from a damaged manifest, or returns None if that is not possible."""
    parser = _Parser(remains.rpartition(_BEFORE_NAME)[2])
    try:
        name = parser.parse_name(())
        parser.expect(_TAIL)
    except BadManifest:
        return None
    return name


def is_name_unambiguous(tail: bytes) -> bool:
    """Whether `recover_collection_name` is sure of an intact manifest. A name may imitate the encoding."""
    return tail.count(_BEFORE_NAME) == 1


class _Parser:
    def __init__(self, encoded: bytes) -> None:
        self._encoded = encoded
        self._entries = self._weight = 0
        self.at = 0
        self.files: list[ManifestFile] = []

    def consume_if_next(self, text: bytes) -> bool:
        found = self._encoded.startswith(text, self.at)
        if found:
            self.at += len(text)
        return found

    def expect(self, text: bytes) -> None:
        if not self.consume_if_next(text):
            raise _malformed()

    def parse_name(self, inside: tuple[str, ...]) -> str:
        length = _LENGTH.match(self._encoded, self.at)
        if not length:
            raise _malformed()
        self.at = length.end() + int(length[1])
        name = self._encoded[length.end() : self.at].decode(errors="surrogateescape")
        if reason := invalid_name_reason(name):
            raise _refused((*inside, name), reason)
        return name

    def parse_folder(self, inside: tuple[str, ...], path_length: int) -> None:
        self.expect(b"d")
        previous = ""
        # Names are stored as bytes to save memory, because a str can take four bytes per character.
        seen: set[bytes] = set()
        while not (previous and self.consume_if_next(b"e")):
            name = self.parse_name(inside)
            path = (*inside, name)
            length = path_length + 1 + len(name.encode())
            if name <= previous:
                raise _malformed()
            if (alike := file_name_collision_key(name).encode()) in seen:
                raise _refused(path, "would collide with another name on disks that ignore case")
            if len(path) > MAX_PATH_DEPTH or length > MAX_PATH_BYTES:
                raise _refused(path, "is nested too deeply")
            self._entries += 1
            if self._entries > MAX_MANIFEST_ENTRIES:
                raise BadManifest(f"it has more than {MAX_MANIFEST_ENTRIES:,} files and folders")
            self._weight += length + (PATH_COMPONENT_OVERHEAD_BYTES - 1) * len(path)
            if self._weight > MAX_TOTAL_PATH_BYTES:
                raise BadManifest("the total length of its files' paths is too large")
            seen.add(alike)
            previous = name
            if file := _FILE.match(self._encoded, self.at):
                self.files.append(ManifestFile(path, int(file[1] or 0), file[2] or b""))
                self.at = file.end()
            else:
                self.parse_folder(path, length)


def _looks_like_single_file(name: str, files: list[ManifestFile]) -> bool:
    return len(files) == 1 and files[0].path == (name,)


def _string(text: str) -> bytes:
    encoded = text.encode(errors="surrogateescape")
    return b"%d:%s" % (len(encoded), encoded)


def _malformed() -> BadManifest:
    return BadManifest("its list of files is not in a valid format")


def _refused(path: tuple[str, ...], reason: str) -> BadManifest:
    return BadManifest(f"the name '{shown('/'.join(path)[-200:])}' {reason}")
