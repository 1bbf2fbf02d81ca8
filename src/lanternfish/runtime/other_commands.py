"""Lets the commands that run in one home at the same time agree on saved values, and on who holds a name.

A name is held as a lock within the home's file `claims.lock`. Locks need no room on the disk, and the
operating system releases them however a command ends. Nothing can be held while that file cannot be opened.

Linux shows every account the positions of all locks, and names tell which relays a home uses. The positions
therefore depend on a secret, which is the file's content.
"""

import contextlib
import os
from collections.abc import Callable, Collection
from typing import BinaryIO

from lanternfish import system
from lanternfish.host import OtherCommands
from lanternfish.runtime.former_guards import FormerGuards
from lanternfish.runtime.saved_state import SavedState

CLAIMS_FILE_NAME = "claims.lock"
CLAIMS_SECRET_BYTES = 16


class OtherCommandsInHome(OtherCommands):
    """Reaches the other commands through the home's saved state, and through locks."""

    may_exist = True

    def __init__(self, saved_state: SavedState, *, makes_file: bool = True) -> None:
        self._saved_state = saved_state
        self._path = saved_state.folder / CLAIMS_FILE_NAME
        self._former_guards = FormerGuards(saved_state.folder)
        self._file: BinaryIO | None = None
        self._secret = b""
        self._held: dict[str, Callable[[], None]] = {}  # The function that unlocks each name.
        if makes_file:
            self.make_file()

    def make_file(self) -> None:
        """Makes the file before it is needed, since the disk may be full by then."""
        with contextlib.suppress(OSError):
            self._ensure_file()

    def compare_and_save(self, key: str, value: bytes) -> bytes | None:
        return self._saved_state.compare_and_save(key, value)

    def hold(self, names: Collection[str]) -> bool:
        try:
            file = self._current_file()
            for name in names:
                if name not in self._held:
                    self._held[name] = system.lock_name(file, self._secret + name.encode())
        except OSError:
            return False
        return True

    def release(self, names: Collection[str]) -> None:
        for name in names:
            if unlock := self._held.pop(name, None):
                with contextlib.suppress(OSError):
                    unlock()

    def hold_any(self, names: Collection[str]) -> bool:
        try:
            file = self._current_file()
            return any(system.is_name_locked(file, self._secret + name.encode()) for name in names)
        except OSError:
            return True

    def former_guards(self) -> list[bytes]:
        return self._former_guards.read()

    def note_former_guard(self, relay_id: bytes) -> None:
        self._former_guards.add(relay_id)

    def close(self) -> None:
        self._held.clear()
        if self._file is not None:
            self._file.close()
            self._file = None

    def _current_file(self) -> BinaryIO:
        """Returns the open file. If a person has deleted or replaced it, the locks move to the new one."""
        self._ensure_file()
        if self._file is None or not os.path.samestat(os.fstat(self._file.fileno()), self._path.stat()):
            with contextlib.ExitStack() as opened:
                file = opened.enter_context(open(self._path, "rb"))
                secret = file.read(CLAIMS_SECRET_BYTES)
                held = {name: system.lock_name(file, secret + name.encode()) for name in self._held}
                opened.pop_all()
            self.close()
            self._file, self._secret, self._held = file, secret, held
        return self._file

    def _ensure_file(self) -> None:
        if self._path.exists():
            return
        draft = self._path.with_name(f".draft-{os.urandom(8).hex()}")
        try:
            system.create_owner_only_file(draft)
            system.give_to_owner_of(draft.parent, draft)
            with contextlib.suppress(OSError):  # A full disk may have room only for an empty file.
                draft.write_bytes(os.urandom(CLAIMS_SECRET_BYTES))
            with contextlib.suppress(FileExistsError):
                system.rename_exclusively(draft, self._path)
        finally:
            draft.unlink(missing_ok=True)
