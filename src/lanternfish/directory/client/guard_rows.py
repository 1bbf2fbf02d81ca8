"""A saved record of seeding guards, such as those that have seen the home's address."""

from lanternfish.directory.relays import RELAY_ID_SIZE
from lanternfish.host import Host

# A row is a guard's id and the end of its term, so a draw that was never saved matches nothing.
ROW_SIZE = RELAY_ID_SIZE + 8
MAX_ROWS = 48  # Beyond this many rows, the oldest are dropped.


class GuardRows:
    """Each change is on the disk before its call returns, unless the disk refuses it."""

    def __init__(self, host: Host, name: str) -> None:
        self._host = host
        self._name = name
        record = host.load_saved_value(name) or b""
        self._rows = [record[start : start + ROW_SIZE] for start in range(0, len(record), ROW_SIZE)]

    def __contains__(self, row: bytes) -> bool:
        return row in self._rows

    @property
    def ids(self) -> list[bytes]:
        return [row[:RELAY_ID_SIZE] for row in self._rows]

    def add(self, rows: list[bytes]) -> None:
        self._rows = list(dict.fromkeys(self._rows + rows))[-MAX_ROWS:]
        self._host.save_at_once(self._name, b"".join(self._rows))

    def remove(self, row: bytes) -> bool:
        """Strikes a guard off. Returns False, and keeps it, if that cannot be saved."""
        rest = [each for each in self._rows if each != row]
        if rest != self._rows and self._host.save_at_once(self._name, b"".join(rest), or_later=False):
            self._rows = rest
        return row not in self._rows
