"""Reads, validates and writes the tag files of one BagIt bag (RFC 8493, and its drafts from 0.93).

A bag may come from a stranger. Its lists are read line by line, and a name is kept only if the bag has such a
file, so memory is bounded by the bag's own files and nothing outside it is opened. Every function here
blocks, and raises ValueError for a fault in the bag.
"""

import codecs
import contextlib
import datetime
import hashlib
import posixpath
import re
import unicodedata
from collections.abc import Callable, Collection, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from lanternfish import system
from lanternfish.store import LOCAL_DISK, EntryKind, walk_folder_tree

DECLARATION_FILE = "bagit.txt"
BAG_INFO_FILE = "bag-info.txt"
PAYLOAD_FOLDER = "data"
MAX_INFO_BYTES = 4 << 20  # A bag with a larger `bag-info.txt` is refused.
MAX_DECLARATION_BYTES = 1024  # A bag with a larger `bagit.txt` is refused. A proper one has two lines.
MAX_LINE_CHARACTERS = 8192  # A bag is refused if one of its lists has a longer line.
WRITTEN_ALGORITHMS = ("sha256", "sha512")

_PAYLOAD = f"{PAYLOAD_FOLDER}/"
_READ_BYTES = 1 << 20
_ALGORITHMS = {name for name in hashlib.algorithms_guaranteed if not name.startswith("shake")}
# The names that Python gives to character sets. Its other codecs unpack or convert, at any cost.
_CHARACTER_SETS = re.compile(
    r"utf-(8|16|32)(-\w+)?|ascii|latin-1|(iso8859-|cp|koi8-|kz|tis-|mac-|euc_|gb|iso2022_)\w+|(big5|shift_jis)\w*"
)
_DECLARATION = re.compile(
    rb"BagIt-Version([ \t]*:[ \t]*)(\d+)\.(\d+)[ \t]*[\r\n]+"
    rb"Tag-File-Character-Encoding([ \t]*:[ \t]*)([!-~]+)\s*"
)
_MANIFEST_NAME = re.compile(r"(tag)?manifest-(\w+)\.txt")
_MANIFEST_LINE = re.compile(r"[ \t]*([0-9A-Fa-f]{1,128})[ \t]+\*?(.+)")
_FETCH_LINE = re.compile(r"[A-Za-z][\w+.-]*:\S+[ \t]+(?:\d+|-)[ \t]+(.+)")
# What may be percent-encoded in the names of a list: as the RFC says, as the `bagit` library writes whatever
# the version, and nothing, as `md5sum` and the early drafts have it.
_RFC_ESCAPES, _LINE_BREAK_ESCAPES, _NO_ESCAPES = map(re.compile, ("(?i)%(0A|0D|25)", "%(0A|0D)", "(?!)()"))


class Declaration(NamedTuple):
    version: tuple[int, int]
    encoding: str

    @classmethod
    def parse(cls, content: bytes) -> "Declaration":
        found = _DECLARATION.fullmatch(content) if len(content) <= MAX_DECLARATION_BYTES else None
        version = (int(found[2]), int(found[3])) if found else (0, 0)
        if not found or (version >= (1, 0) and {found[1], found[4]} - {b": ", b":\t"}):
            raise ValueError(
                f"{DECLARATION_FILE} must be exactly two lines, such as 'BagIt-Version: 1.0' and"
                " 'Tag-File-Character-Encoding: UTF-8', with no byte-order mark"
            )
        if not (0, 93) <= version < (2, 0):
            raise ValueError(f"{DECLARATION_FILE} names an unknown version of BagIt")
        with contextlib.suppress(LookupError):
            if _CHARACTER_SETS.fullmatch(encoding := codecs.lookup(found[5].decode()).name):
                return cls(version, encoding)
        raise ValueError(f"{DECLARATION_FILE} must name a character set as Tag-File-Character-Encoding")

    def decode(self, content: bytes, name: str) -> str:
        with self.decoding(name):
            return content.decode(self.encoding).removeprefix("\N{BYTE ORDER MARK}")

    @contextlib.contextmanager
    def decoding(self, name: str) -> Iterator[None]:
        try:
            yield
        except UnicodeError:
            raise ValueError(f"{name} is not in {self.encoding}, as {DECLARATION_FILE} declares") from None


def parse_tags(text: str) -> Iterator[tuple[str, str | None]]:
    """Yields the labels and values of a `bag-info.txt`. A line without a colon has no value."""
    # An indented line continues the previous tag. The pattern matches one character, because one that matched
    # a run of line breaks would take time that grows with the square of the run's length.
    for line in re.split(r"[\r\n](?![ \t\r\n])", text):
        if line.strip():
            label, colon, value = line.partition(":")
            yield label.strip(), " ".join(value.split()) if colon else None


class Bag:
    """A bag's files and lists. A file is named by its path in the bag, as the disk spells it."""

    def __init__(self, path: Path) -> None:
        """Reads the lists. Every file that they name must be there."""
        self._path = path
        entries = walk_folder_tree(LOCAL_DISK, path, enters=self._is_readable_or_payload)
        self._sizes = {"/".join(parts): one.size for parts, one in entries if one.kind is EntryKind.FILE}
        self._composed = {unicodedata.normalize("NFC", name): name for name in self._sizes}
        self._declaration = Declaration.parse(self._read(DECLARATION_FILE, MAX_DECLARATION_BYTES))
        self._is_draft = self._declaration.version < (1, 0)
        self._manifests: dict[str, dict[str, str]] = {}  # For each list, the checksums by file.
        for name in self._sizes:
            if (found := _MANIFEST_NAME.fullmatch(name)) and found[2] in _ALGORITHMS:
                self._manifests[name] = self._read_manifest(name)
        self._payload_manifests = [name for name in self._manifests if not name.startswith("tag")]
        # The files without which the bag would not be valid.
        self.needed = {DECLARATION_FILE, *self._payload_manifests}.union(*self._manifests.values())

    def validate(self, is_included: Callable[[str], bool] = lambda name: True) -> None:
        """Checks completeness and every checksum. An unlisted file is a fault only if it `is_included`."""
        if not self._payload_manifests:
            raise ValueError("it has no payload manifest of a known kind, such as manifest-sha256.txt")
        if not system.to_long_path_form(self._path / PAYLOAD_FOLDER).is_dir():
            raise ValueError(f"it has no `{PAYLOAD_FOLDER}` folder")
        payload = {
            name
            for name in self._sizes
            if name.startswith(_PAYLOAD) and (name in self.needed or is_included(name))
        }
        self._require_complete_lists(payload)
        self._check_fetch_list()
        for name in sorted(self.needed):
            lists = [one for one, checksums in self._manifests.items() if name in checksums]
            found = _checksums(self._path / name, map(_algorithm, lists))
            for one in lists:
                if found[_algorithm(one)] != self._manifests[one][name]:
                    raise ValueError(f"{name} does not match its checksum in {one}")
        self._check_info(payload)

    def _require_complete_lists(self, payload: set[str]) -> None:
        if unlisted := payload - self.needed:
            raise ValueError(f"{min(unlisted)} is in no manifest")
        for name, checksums in () if self._is_draft else self._manifests.items():
            is_of_payload = name in self._payload_manifests
            if unlisted := (payload if is_of_payload else {*self._payload_manifests}) - checksums.keys():
                raise ValueError(f"{name} does not list {min(unlisted)}")
            if misplaced := [file for file in checksums if (file in payload) != is_of_payload]:
                raise ValueError(f"{name} must not list {misplaced[0]}")

    def _check_fetch_list(self) -> None:
        for number, line in self._lines("fetch.txt") if "fetch.txt" in self._sizes else ():
            found = _FETCH_LINE.fullmatch(line)
            if not (found and posixpath.normpath(found[1]).startswith(_PAYLOAD)):
                raise ValueError(f"line {number} of fetch.txt is not a URL, a length and a payload file")

    def _check_info(self, payload: Collection[str]) -> None:
        name = BAG_INFO_FILE if self._declaration.version >= (0, 96) else "package-info.txt"
        content = self._read(name, MAX_INFO_BYTES) if name in self._sizes else b""
        oxum = _oxum([self._sizes[file] for file in payload])
        for label, value in parse_tags(self._declaration.decode(content, name)):
            if value is None:
                raise ValueError(f"{name} has a line that is not 'Label: value'")
            if label.lower() == "payload-oxum" and re.sub(r"\b0+\B", "", value) != oxum:
                raise ValueError(f"the Payload-Oxum in {name} should be {oxum}")

    def _read_manifest(self, name: str) -> dict[str, str]:
        """Reads a list with the first kind of escapes under which it names the bag's files."""
        kinds = [_RFC_ESCAPES, _LINE_BREAK_ESCAPES, _NO_ESCAPES]
        faults = []
        for escapes in reversed(kinds) if self._is_draft else kinds:
            try:
                return self._checksums_listed(name, escapes)
            except ValueError as fault:
                faults.append(str(fault))
        raise ValueError(faults[0])

    def _checksums_listed(self, name: str, escapes: re.Pattern[str]) -> dict[str, str]:
        checksums: dict[str, str] = {}
        for number, line in self._lines(name):
            if not (found := _MANIFEST_LINE.fullmatch(line)):
                raise ValueError(f"line {number} of {name} is not a checksum and a name")
            listed = posixpath.normpath(escapes.sub(lambda code: chr(int(code[1], 16)), found[2]))
            if not (file := self._file_named(listed) or self._file_named(listed.rstrip())):
                raise ValueError(f"{listed[:200]} is missing, although {name} lists it")
            if file in checksums and not (self._is_draft and checksums[file] == found[1].lower()):
                raise ValueError(f"{name} lists {file} twice")
            checksums[file] = found[1].lower()
        return checksums

    def _file_named(self, name: str) -> str | None:
        """Finds a file although this system forbids its name, or its disk has normalised the accents."""
        for one in "/".join(map(system.to_disk_file_name, name.split("/"))), name:
            if found := one if one in self._sizes else self._composed.get(unicodedata.normalize("NFC", one)):
                return found
        return None

    def _lines(self, name: str) -> Iterator[tuple[int, str]]:
        """Yields the numbered lines of a list, except blank ones and comments."""
        path, declaration = system.to_long_path_form(self._path / name), self._declaration
        with declaration.decoding(name), open(path, encoding=declaration.encoding) as text:
            for number, line in enumerate(iter(lambda: text.readline(MAX_LINE_CHARACTERS + 1), ""), 1):
                if len(line) > MAX_LINE_CHARACTERS:
                    raise ValueError(f"line {number} of {name} is too long")
                line = line.removeprefix("\N{BYTE ORDER MARK}").removesuffix("\n")
                if line.strip()[:1] not in ("", "#"):
                    yield number, line

    def _read(self, name: str, most: int) -> bytes:
        if name not in self._sizes or self._sizes[name] > most:
            raise ValueError(f"{name} is not a plain file of at most {most:,} bytes")
        return LOCAL_DISK.read(self._path / name, 0, self._sizes[name])

    def _is_readable_or_payload(self, folder: Path) -> bool:
        """A bag at the top of a disk may have a `lost+found` that only root can read."""
        is_payload = folder.relative_to(self._path).parts[:1] in ((), (PAYLOAD_FOLDER,))
        return is_payload or LOCAL_DISK.permits(folder, writing=False)


def write_tag_files(path: Path, info: dict[str, str]) -> None:
    """Makes a bag of a folder that holds only the payload folder."""
    entries = walk_folder_tree(LOCAL_DISK, path)
    sizes = {"/".join(parts): entry.size for parts, entry in entries if entry.kind is EntryKind.FILE}
    # The `bagit` library, with which most archives validate, does not decode the RFC's `%25`. So a bag with a
    # percent sign is written as the last draft has it, unless that library would misread the plain name too.
    is_draft = any("%" in name for name in sizes) and not any(map(_LINE_BREAK_ESCAPES.search, sizes))
    info = info | {"Bagging-Date": str(datetime.date.today()), "Payload-Oxum": _oxum(sizes.values())}
    declaration = {"BagIt-Version": "0.97" if is_draft else "1.0", "Tag-File-Character-Encoding": "UTF-8"}

    def write(name: str, lines: Iterable[str]) -> str:
        system.to_long_path_form(path / name).write_text("".join(lines), "utf-8", newline="")
        return name

    def write_manifests(kind: str, files: Iterable[str]) -> list[str]:
        escapes = str.maketrans({"\n": "%0A", "\r": "%0D", "%": "%" if is_draft else "%25"})
        rows = {name.translate(escapes): _checksums(path / name, WRITTEN_ALGORITHMS) for name in files}
        return [
            write(f"{kind}-{algorithm}.txt", (f"{sums[algorithm]}  {name}\n" for name, sums in rows.items()))
            for algorithm in WRITTEN_ALGORITHMS
        ]

    tag_files = [
        write(name, (f"{label}: {value}\n" for label, value in tags.items()))
        for name, tags in ((DECLARATION_FILE, declaration), (BAG_INFO_FILE, info))
    ]
    write_manifests("tagmanifest", tag_files + write_manifests("manifest", sizes))


def _algorithm(manifest: str) -> str:
    return manifest.partition("-")[2].removesuffix(".txt")


def _oxum(sizes: Collection[int]) -> str:
    return f"{sum(sizes)}.{len(sizes)}"


def _checksums(path: Path, algorithms: Iterable[str]) -> dict[str, str]:
    hashes = {name: hashlib.new(name, usedforsecurity=False) for name in algorithms}
    with open(system.to_long_path_form(path), "rb") as file:
        while hashes and (block := file.read(_READ_BYTES)):
            for one in hashes.values():
                one.update(block)
    return {name: one.hexdigest() for name, one in hashes.items()}
