"""A list of the relays through which a home has seeded, kept beside its folder. Every method here blocks.

Those relays remember the machine's address after the home has been emptied or restored, so downloads must go
on avoiding them. An emptied home has lost its keys, so the list cannot be encrypted. It is never put on
another volume than the home's, and a home that may not write there does without it.
"""

import contextlib
import hashlib
import os
import re
from pathlib import Path

from lanternfish import system
from lanternfish.directory import RELAY_ID_SIZE

FORMER_GUARDS_NAME = re.compile(r"\.lanternfish\.guards-[0-9a-f]{16}")
MAX_FORMER_GUARDS = 48  # Earlier entries are not read.


class FormerGuards:
    """The file holds relay ids, with the latest last."""

    def __init__(self, home: Path) -> None:
        real = home.resolve()
        place = hashlib.sha256(os.fsencode(real.name)).hexdigest()[:16]
        self._home = real
        self._path = real.parent / f".lanternfish.guards-{place}"

    def read(self) -> list[bytes]:
        with contextlib.suppress(OSError):
            start = max(0, self._length() - MAX_FORMER_GUARDS * RELAY_ID_SIZE)
            ids = system.read_file_at_offset(self._path, start, self._length() - start)
            return [ids[at : at + RELAY_ID_SIZE] for at in range(0, len(ids), RELAY_ID_SIZE)]
        return []

    def add(self, relay_id: bytes) -> None:
        # Relays load this module too, and their memory budget has no room for the store's code.
        from lanternfish.store.mounts import is_mounted_volume

        if relay_id in self.read() or is_mounted_volume(self._home):
            return
        with contextlib.suppress(OSError):
            with contextlib.suppress(FileExistsError):
                system.create_owner_only_file(self._path)
                system.give_to_owner_of(self._home, self._path)
            system.write_file_at_offset(self._path, self._length(), relay_id, -1)
            system.fsync_path(self._path)

    def _length(self) -> int:
        """Leaves out a torn entry. Raises OSError for a file that another account has planted."""
        found = self._path.lstat()
        if found.st_uid != self._home.stat().st_uid:
            raise PermissionError(self._path)
        with contextlib.suppress(OSError):  # It may have been restored without its permissions.
            if not (self._path.is_symlink() or system.is_owner_only(self._path)):
                system.restrict_to_owner(self._path)
        return found.st_size - found.st_size % RELAY_ID_SIZE
