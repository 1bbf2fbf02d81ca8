"""A manifest's bytes: a BEP 52 info dictionary, in exactly one form.

This is no general bencode decoder. It accepts only what `encode` writes, so a collection has one share URI,
and whatever BEP 52 allows beyond plain files (symbolic links, attributes, padding) is refused unread.
"""

import re
from collections.abc import Iterable
from typing import NamedTuple

from lanternfish.manifest.merkle import PIECE
from lanternfish.manifest.names import likeness, objection, shown

# These bound the memory that a parsed manifest takes, and what it can make a reader's disk do.
MAX_ENTRIES = 150_000  # files and folders
MAX_PATH_WEIGHT = 24 << 20  # of all their paths, written out in full
NAME_WEIGHT = 8  # what each name adds to a path's weight, beside its bytes
DEEPEST_PATH = 32
MAX_PATH = 2048  # bytes; leaves half of Linux's limit for the destination

_HEAD = b"d9:file tree"
_BEFORE_NAME = b"12:meta versioni2e4:name"
_TAIL = b"12:piece lengthi%dee" % PIECE
# BEP 52 cannot tell a lone file from a folder that holds only a file of its own name. This key marks the
# folder.
_FOLDER = b"6:folderi1e"

_LENGTH = re.compile(rb"([1-9][0-9]{0,3}):")
_FILE = re.compile(rb"d0:d6:lengthi(?:0e|([1-9][0-9]{0,18})e11:pieces root32:(.{32}))ee", re.DOTALL)


class BadManifest(ValueError):
    """A manifest is refused. The message is one line, and safe to print."""


class File(NamedTuple):
    path: tuple[str, ...]  # below the collection's folder; a lone file's is its name
    size: int
    root: bytes  # empty for an empty file


def encode(name: str, files: Iterable[File], is_folder: bool) -> bytes:
    tree = bytearray(b"d")
    inside: tuple[str, ...] = ()
    # Text sorts by code point, which is the order of its UTF-8 bytes.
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
    mark = _FOLDER if is_folder and _looks_lone(name, ordered) else b""
    return _HEAD + tree + mark + _BEFORE_NAME + _string(name) + _TAIL


def decode(encoded: bytes) -> tuple[str, list[File], bool]:
    """The name, the files in order, and whether the collection is a folder."""
    parser = _Parser(encoded)
    parser.expect(_HEAD)
    parser.folder((), 0)
    marked = parser.accept(_FOLDER)
    parser.expect(_BEFORE_NAME)
    name = parser.name(())
    parser.expect(_TAIL)
    looks_lone = _looks_lone(name, parser.files)
    if parser.at != len(encoded) or (marked and not looks_lone):
        raise _malformed()
    if name.startswith("."):
        # Saved in a home folder, it could become the settings of a shell or another program.
        raise BadManifest(f"the name '{name}' starts with a dot")
    return name, parser.files, marked or not looks_lone


def name_in(remains: bytes) -> str | None:
    """The name that a damaged manifest still seems to have."""
    parser = _Parser(remains.rpartition(_BEFORE_NAME)[2])
    try:
        name = parser.name(())
        parser.expect(_TAIL)
    except BadManifest:
        return None
    return name


class _Parser:
    def __init__(self, encoded: bytes) -> None:
        self._encoded = encoded
        self._entries = self._weight = 0
        self.at = 0
        self.files: list[File] = []

    def accept(self, text: bytes) -> bool:
        found = self._encoded.startswith(text, self.at)
        if found:
            self.at += len(text)
        return found

    def expect(self, text: bytes) -> None:
        if not self.accept(text):
            raise _malformed()

    def name(self, inside: tuple[str, ...]) -> str:
        length = _LENGTH.match(self._encoded, self.at)
        if not length:
            raise _malformed()
        self.at = length.end() + int(length[1])
        name = self._encoded[length.end() : self.at].decode(errors="surrogateescape")
        if reason := objection(name):
            raise _refused((*inside, name), reason)
        return name

    def folder(self, inside: tuple[str, ...], path_length: int) -> None:
        self.expect(b"d")
        previous = ""
        seen: set[bytes] = set()  # as bytes, since a str can take four bytes for every letter
        while not (previous and self.accept(b"e")):
            name = self.name(inside)
            path = (*inside, name)
            length = path_length + 1 + len(name.encode())
            if name <= previous:
                raise _malformed()
            if (alike := likeness(name).encode()) in seen:
                raise _refused(path, "is the same as another on disks that ignore case")
            if len(path) > DEEPEST_PATH or length > MAX_PATH:
                raise _refused(path, "is nested too deeply")
            self._entries += 1
            if self._entries > MAX_ENTRIES:
                raise BadManifest(f"it has more than {MAX_ENTRIES:,} files and folders")
            self._weight += length + (NAME_WEIGHT - 1) * len(path)
            if self._weight > MAX_PATH_WEIGHT:
                raise BadManifest("it has too many files for paths so long")
            seen.add(alike)
            previous = name
            if file := _FILE.match(self._encoded, self.at):
                self.files.append(File(path, int(file[1] or 0), file[2] or b""))
                self.at = file.end()
            else:
                self.folder(path, length)


def _looks_lone(name: str, files: list[File]) -> bool:
    return len(files) == 1 and files[0].path == (name,)


def _string(text: str) -> bytes:
    encoded = text.encode(errors="surrogateescape")
    return b"%d:%s" % (len(encoded), encoded)


def _malformed() -> BadManifest:
    return BadManifest("it is not a list of plain files")


def _refused(path: tuple[str, ...], reason: str) -> BadManifest:
    return BadManifest(f"the name '{shown('/'.join(path)[-200:])}' {reason}")
