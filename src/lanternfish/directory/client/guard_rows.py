"""A record of seeding guards that a home's commands share, such as those that have seen its address."""

from collections.abc import Callable

from lanternfish.directory.relays import RELAY_ID_SIZE
from lanternfish.host import Host

# A row is a guard's id and the end of its term, so a draw that lost to another command's matches nothing.
ROW_SIZE = RELAY_ID_SIZE + 8
MAX_ROWS = 48  # Beyond this many rows, the oldest are dropped.


class GuardRows:
    """Changes the record only on the disk, and never later, when a change could undo another command's."""

    def __init__(self, host: Host, name: str) -> None:
        self._host = host
        self._name = name
        self._rows = _split(host.load_saved_value(name) or b"")
        self._is_current = True  # False while the disk cannot show what the other commands have used.

    def __contains__(self, row: bytes) -> bool:
        return self._is_current and row in self._rows

    @property
    def ids(self) -> list[bytes]:
        """The guards that were in the record when it could last be read."""
        return [row[:RELAY_ID_SIZE] for row in self._rows]

    def add(self, rows: list[bytes]) -> None:
        self._change(lambda old: list(dict.fromkeys(old + rows))[-MAX_ROWS:])

    def remove(self, row: bytes) -> bool:
        """Strikes a guard off. Returns False if it is still listed on the disk."""
        return self._change(lambda old: [each for each in old if each != row]) or row not in self._rows

    def reload(self) -> None:
        """Reads the other commands' changes. If that fails, no row counts as being in the record."""
        self._change(list)

    def _change(self, change: Callable[[list[bytes]], list[bytes]]) -> bool:
        while True:
            record = b"".join(change(self._rows))
            saved = self._host.other_commands.compare_and_save(self._name, record)
            if saved is None and self._host.saves_at_once:
                self._host.save_value(self._name, saved := record)
            self._is_current = saved is not None
            if saved is not None:
                self._rows = _split(saved)
            if saved in (None, record):
                return self._is_current


def _split(record: bytes) -> list[bytes]:
    return [record[start : start + ROW_SIZE] for start in range(0, len(record), ROW_SIZE)]
