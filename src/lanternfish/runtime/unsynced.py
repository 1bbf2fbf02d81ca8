"""One small value that is written at once and never synced, so that it outlasts a killed process cheaply.

The value has a file of its own, because a power cut during an unsynced write could damage a database. It also
has its own worker thread, so that it does not wait for the database's commits.
"""

import contextlib
from pathlib import Path

from lanternfish import system
from lanternfish.host import Host

# No more than this is read back. It is one page of memory, which a killed process writes whole or not at all.
MAX_UNSYNCED_BYTES = 4096


class UnsyncedFile:
    """Holds the value that is saved under `UNSYNCED_VALUE_KEY`. A failing disk only loses that value."""

    def __init__(self, beside: Path) -> None:
        self._path = beside.with_name(f"{beside.name}-unsynced")
        self._value = b""
        self._is_writing = False

    def load(self) -> bytes | None:
        """Returns the value, which is empty if the disk refused it, or None if none was ever saved.

        Zeros at the end of the value are dropped with the padding, except for its first byte.
        """
        with contextlib.suppress(OSError), open(self._path, "rb") as file:
            padded = file.read(MAX_UNSYNCED_BYTES)
            return padded.rstrip(b"\0") or padded[:1]
        return None

    def save(self, value: bytes, host: Host) -> None:
        """Has the value written without blocking. It replaces any value that is still waiting."""
        self._value = value
        if not self._is_writing:
            self._is_writing = True
            host.run("unsynced", self._write, lambda written, now: self._on_written(written, host))

    def forget_earlier_loss(self) -> None:
        """Puts a zero in a file that an earlier run left empty, unless this run has a value. This blocks."""
        if not self._value and self.load() == b"":
            # Appending cannot overwrite a value that another thread is saving.
            with contextlib.suppress(OSError), open(self._path, "ab", buffering=0) as file:
                file.write(b"\0")

    def _write(self) -> bytes:
        value = self._value
        with contextlib.suppress(OSError):
            system.ensure_owner_only_file(self._path)
            with open(self._path, "r+b", buffering=0) as file:
                written = 0
                with contextlib.suppress(OSError):
                    # The padding claims all the room that a later value can need.
                    written = file.write(value.ljust(MAX_UNSYNCED_BYTES, b"\0"))
                if written < MAX_UNSYNCED_BYTES:
                    file.truncate(0)  # An old or partial value would hide the loss. An empty file shows it.
        return value

    def _on_written(self, written: bytes, host: Host) -> None:
        self._is_writing = False
        if written != self._value:
            self.save(self._value, host)
