"""Lets the commands that run in one home at the same time agree on saved values, and on who holds a name.

A command that holds any name keeps the file `OWNER.lock` locked, and has an empty file `OWNER.NAME` for each
name. Empty files need no room on a full disk, and are never synced. The operating system releases the lock
however the command ends, and the files of a command whose lock is free mean nothing.

Until a name's file can be created, the name is a mark on the home's folder, if the system has such marks.
"""

import contextlib
import os
from collections.abc import Callable, Collection
from pathlib import Path

from lanternfish import system
from lanternfish.host import OtherCommands
from lanternfish.runtime.saved_state import SavedState

_LOCK = "lock"
# Another command may take a new lock file for an abandoned one, in the instant before its owner locks it.
MAX_LOCK_ATTEMPTS = 3


class OtherCommandsInHome(OtherCommands):
    """Reaches the other commands through the home's saved state, and through files in `run/claims`."""

    def __init__(self, saved_state: SavedState) -> None:
        self._saved_state = saved_state
        self._folder = saved_state.folder / "run" / "claims"
        self._owner = ""
        self._unshown: set[str] = set()  # The names that are held, but whose files could not be created.
        self._marks: dict[str, Callable[[], None]] = {}  # For such names, the functions that end their marks.
        self._unlock: Callable[[], None] | None = None

    def compare_and_save(self, key: str, value: bytes) -> bytes | None:
        return self._saved_state.compare_and_save(key, value)

    def read_saved_value(self, key: str) -> bytes | None:
        return self._saved_state.read_value(key)

    def hold(self, names: Collection[str]) -> bool:
        self._unshown.update(names)
        for _ in range(MAX_LOCK_ATTEMPTS if self._unshown else 0):
            # A home in which no file can be created must not stop the node.
            with contextlib.suppress(OSError):
                if self._unlock is None:
                    self._register()
                for name in self._unshown:
                    system.ensure_owner_only_file(self._path(self._owner, name))
                self._unshown.clear()
                break
        for name in self._unshown - self._marks.keys():
            with contextlib.suppress(OSError):
                self._marks[name] = system.mark_folder(self._saved_state.folder, name.encode())
        self._unmark(self._marks.keys() - self._unshown)
        return not self._unshown

    def release(self, names: Collection[str]) -> None:
        self._unshown.difference_update(names)
        self._unmark(names)
        self._remove(self._owner, names)

    def hold_any(self, names: Collection[str]) -> bool:
        # A mark ends only once its file exists, so the marks must be read first.
        others = (name.encode() for name in names if name not in self._marks)
        if any(system.has_folder_mark(self._saved_state.folder, name) for name in others):
            return True
        return any(self._is_running(owner) for owner, name in self._entries() if name in names)

    def close(self) -> None:
        self._unmark(list(self._marks))
        if self._unlock is not None:
            self._remove_all(self._owner)
            self._unlock()
            self._unlock = None

    def _unmark(self, names: Collection[str]) -> None:
        for name in names:
            if unmark := self._marks.pop(name, None):
                unmark()

    def _register(self) -> None:
        system.make_owner_only_folder(self._folder.parent)
        system.make_owner_only_folder(self._folder)
        for owner in dict.fromkeys(owner for owner, _ in self._entries()):
            self._is_running(owner)
        self._owner = os.urandom(4).hex()
        self._unlock = self._lock(self._owner)

    def _is_running(self, owner: str) -> bool:
        """Whether `owner` is another command that still runs. If it has ended, its files are removed."""
        if owner == self._owner:
            return False
        try:
            unlock = self._lock(owner)
        except OSError:
            return True
        self._remove_all(owner)
        unlock()
        return False

    def _lock(self, owner: str) -> Callable[[], None]:
        system.ensure_owner_only_file(self._path(owner, _LOCK))
        return system.lock_file(self._path(owner, _LOCK))

    def _entries(self) -> list[tuple[str, str]]:
        try:
            return [file_name.partition(".")[::2] for file_name in os.listdir(self._folder)]
        except OSError:
            return []

    def _remove_all(self, owner: str) -> None:
        names = [name for its_owner, name in self._entries() if its_owner == owner and name != _LOCK]
        self._remove(owner, [*names, _LOCK])

    def _remove(self, owner: str, names: Collection[str]) -> None:
        for name in names:
            with contextlib.suppress(OSError):
                self._path(owner, name).unlink()

    def _path(self, owner: str, name: str) -> Path:
        return self._folder / f"{owner}.{name}"
