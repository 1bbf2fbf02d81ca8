"""The files that people make in the model. No two have the same bytes, so any copy can be recognised."""

import itertools
import os
from hashlib import sha256
from pathlib import Path

BLOCK = 16384
SMALL = 200
LARGE = BLOCK + 200  # two blocks, so that a 64-byte file can have the same Merkle root
FIRST_DATE = 1_700_000_000


def block_hashes(content: bytes) -> bytes:
    return b"".join(sha256(content[at : at + BLOCK]).digest() for at in range(0, len(content), BLOCK))


def identity(content: bytes) -> tuple[int, bytes]:
    """The size and Merkle root (BEP 52) of a file of at most two blocks."""
    hashes = block_hashes(content)
    return len(content), sha256(hashes).digest() if len(content) > BLOCK else hashes


def read_tree(root: Path) -> dict[str, bytes]:
    """Every file below a folder, by its relative path."""
    found = {}
    prefix = len(str(root)) + 1
    for folder, _, names in os.walk(root):
        for name in names:
            path = f"{folder}/{name}"
            with open(path, "rb", buffering=0) as file:
                found[path[prefix:]] = file.read()
    return found


class Files:
    """Makes files, edits them and lets them rot, and remembers every content that it has made."""

    def __init__(self) -> None:
        self.made: set[bytes] = set()
        self._before_rot: dict[bytes, bytes] = {}
        self._serial = itertools.count(1)

    def content(self, label: str, size: int = SMALL) -> bytes:
        content = f"{next(self._serial)} {label} ".encode().ljust(size, b".")[:size]
        self.made.add(content)
        return content

    def write(self, path: Path, content: bytes, *, in_place: bool = False) -> None:
        """Gives the file a new date. Most editors replace a file, and some write to it in place."""
        self.made.add(content)
        path.parent.mkdir(parents=True, exist_ok=True)
        if not in_place:
            path.unlink(missing_ok=True)
        path.write_bytes(content)
        date = FIRST_DATE + next(self._serial)
        os.utime(path, (date, date))

    def rot(self, path: Path) -> bytes:
        """Changes the file's bytes, and neither its size nor its date."""
        before, stat = path.read_bytes(), path.stat()
        after = before[:-8] + next(self._serial).to_bytes(8)
        path.write_bytes(after)
        os.utime(path, ns=(stat.st_atime_ns, stat.st_mtime_ns))
        self.made.add(after)
        self._before_rot[after] = before
        return after

    def lineage(self, content: bytes) -> list[bytes]:
        """The content, and all that it was before it rotted."""
        before = self._before_rot.get(content)
        return [content, *self.lineage(before)] if before else [content]
