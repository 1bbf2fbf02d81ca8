"""What a mirror notes in its own folder, so that it outlasts a restore of the home. Everything here blocks.

DIR/.mirror/CATALOGUE.limit      the disk limit that was last requested, and then the names to keep
DIR/.mirror/CATALOGUE.kept       the ids and the names that the collections to be kept have had
"""

import contextlib
import math
from collections.abc import Iterable
from pathlib import Path

import msgspec

from lanternfish.archive.kept import Alias
from lanternfish.manifest.names import composed
from lanternfish.store import Disk


class MirrorNotes:
    """The notes of one catalogue's mirror. Each is a file whose name is `stem` with a suffix."""

    def __init__(self, disk: Disk, stem: Path, limit: int | None, keep: Iterable[str]) -> None:
        self._disk, self._stem, self._limit = disk, stem, limit
        self._keep = {msgspec.json.encode(composed(name)) for name in keep}

    def record_limit(self) -> None:
        """Notes that the operator has just asked for this mirror's limit and names, or for none."""
        lines = f"{self._limit or math.inf}".encode(), *sorted(self._keep)
        self._write(".limit", b"".join(line + b"\n" for line in lines))

    def is_request_outdated(self) -> bool:
        """Whether the last request was for more space than this mirror has, or to keep more."""
        try:
            limit, *keep = self._read(".limit").splitlines()
            return bool(
                self._limit and (float(limit) > float(self._limit) or not self._keep.issuperset(keep))
            )
        except OSError:  # It may have been.
            return True
        except ValueError:
            return False

    def aliases(self) -> frozenset[Alias]:
        with contextlib.suppress(msgspec.DecodeError):  # The lasting names still tell of most renamings.
            return msgspec.json.decode(self._read(".kept"), type=frozenset[Alias])
        return frozenset()

    def add_aliases(self, aliases: frozenset[Alias]) -> None:
        """A full disk must not keep the mirror from making room, so a later call makes up for a failure."""
        if not aliases <= (stored := self.aliases()):
            with contextlib.suppress(OSError):
                self._write(".kept", msgspec.json.encode(sorted(aliases | stored)))

    def _write(self, suffix: str, content: bytes) -> None:
        self._disk.make_folder(self._stem.parent)
        self._disk.write(note := self._stem.with_suffix(suffix), 0, content, len(content))
        for path in note, note.parent, note.parent.parent:
            self._disk.sync(path)

    def _read(self, suffix: str) -> bytes:
        entry = self._disk.stat(note := self._stem.with_suffix(suffix))
        return self._disk.read(note, 0, entry.size) if entry else b""
