"""Follows the corrupted files that a scan has found, so that its warning ends when they are repaired.

A seed cannot do that, because it learns of corruption only when a reader asks for the piece.
"""

import contextlib

from lanternfish.archive.repair import versions_in
from lanternfish.manifest import shown
from lanternfish.store import LOCAL_DISK, LocalCollection, SharedPath
from lanternfish.store.selection import join_truncated
from lanternfish.store.source import matches_merkle_root

MAX_NAMES_SHOWN = 3


class KnownDamage:
    """The files of a scanned path that were corrupted, and have not been found intact since."""

    def __init__(self, scanned: SharedPath) -> None:
        """This blocks."""
        files, corrupted = scanned.manifest.files, {*scanned.corrupted}
        damaged = [index for index, file in enumerate(files) if file.path in corrupted]
        versions = versions_in(LocalCollection(scanned.path, scanned.manifest, damaged), damaged)
        self._versions = {shown("/".join(files[file].path)): one for file, one in versions.items()}
        self._as_read: dict[str, object] = {}

    @property
    def notice(self) -> str | None:
        if not (names := [*self._versions]):
            return None
        return (
            f"Damaged, so readers cannot finish: {join_truncated(names, MAX_NAMES_SHOWN)}. Repair that with"
            " `lanternfish verify`. If it is an edit that kept the date, `touch` the file and share it again."
        )

    def forget_repaired_files(self) -> None:
        """Reads each file that has changed since the last call. This blocks."""
        remaining = dict(self._versions)
        for name, version in self._versions.items():
            with contextlib.suppress(OSError):
                state = LOCAL_DISK.stat(version.place), LOCAL_DISK.inode_and_ctime(version.place)
                if state != self._as_read.get(name) and matches_merkle_root(LOCAL_DISK, *version):
                    del remaining[name]
                self._as_read[name] = state
        self._versions = remaining
