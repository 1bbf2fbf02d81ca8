"""A second copy of a node's guards and lanes, in reserved room. Every method here blocks.

Each new guard may be an attacker's, so neither a damaged database nor a full disk may cause a draw. A value
is stored with the checksum of what the database had at the time. It counts while the database still has that,
or has lost its value.
"""

import zlib
from collections.abc import Mapping
from pathlib import Path

from lanternfish.runtime.reserve import DiskReserve
from lanternfish.wire.reader import Reader, length_prefixed

# How the keys begin under which `directory/client` saves guards and lanes.
GUARD_KEY_PREFIXES = "entries-", "spares-", "lanes-", "adopted-", "unused-"


class GuardReserve:
    """Holds the saved values whose keys begin with one of `GUARD_KEY_PREFIXES`."""

    def __init__(self, database: Path) -> None:
        self._reserve = DiskReserve(database.with_name(f"{database.name}-guards"))

    def make_room(self) -> None:
        self._reserve.make_room(len(self._reserve.load()))

    def missing_from(self, stored: Mapping[str, bytes]) -> dict[str, bytes]:
        """Returns the values that a database has lost, or was unable to take."""
        return {
            key: value
            for key, (base, value) in self._load().items()
            if key not in stored or (stored[key] != value and zlib.crc32(stored[key]) == base)
        }

    def save(self, values: Mapping[str, bytes], stored: Mapping[str, bytes]) -> bool:
        """Adds values, given those that the database has now. Returns whether it has taken any."""
        new = {
            key: (zlib.crc32(stored.get(key, value)), value)
            for key, value in values.items()
            if key.startswith(GUARD_KEY_PREFIXES)
        }
        rows = (
            length_prefixed(key.encode()) + base.to_bytes(4) + length_prefixed(value)
            for key, (base, value) in (self._load() | new).items()
        )
        return bool(new) and self._reserve.save(b"".join(rows))

    def _load(self) -> dict[str, tuple[int, bytes]]:
        reader, rows = Reader(self._reserve.load()), {}
        while reader.remaining:
            key = reader.read_length_prefixed().decode()
            rows[key] = reader.uint(4), reader.read_length_prefixed()
        return rows
