"""What a node remembers across restarts, in SQLite. Several processes may share one file."""

import contextlib
import logging
import os
import sqlite3
import threading
from pathlib import Path

log = logging.getLogger(__name__)

BUSY_TIMEOUT = 10
_DAMAGE = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)


class Memory:
    """A failing disk must not stop a node, so trouble is logged, and the values wait for the next save."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._unsaved: dict[str, bytes] = {}
        self._noting = threading.Lock()  # never held while waiting for the disk
        self._saving = threading.Lock()
        self._failing = False

    def load(self) -> dict[str, bytes]:
        if not self._path.exists():
            return {}
        try:
            with contextlib.closing(self._connect()) as database:
                return dict(database.execute("SELECT key, value FROM memory"))
        except sqlite3.DatabaseError as error:
            if error.sqlite_errorcode & 0xFF not in _DAMAGE:
                raise OSError(None, str(error), str(self._path)) from None
            log.warning("%s is damaged. It has been set aside, and this node starts afresh.", self._path)
            self._path.replace(self._path.with_suffix(".damaged"))
            return {}

    def note(self, values: dict[str, bytes]) -> None:
        """Never blocks. A newer value replaces one that is still waiting, so a slow disk grows no queue."""
        with self._noting:
            self._unsaved.update(values)

    @property
    def behind(self) -> bool:
        return bool(self._unsaved)

    def save(self) -> bool:
        """Writes all that was noted, in one transaction, and says whether that worked. Blocks."""
        with self._saving:
            with self._noting:
                values, self._unsaved = self._unsaved, {}
            if not values:
                return True
            try:
                with contextlib.closing(self._connect()) as database, database:
                    database.executemany("REPLACE INTO memory VALUES (?, ?)", values.items())
                self._failing = False
            except (sqlite3.Error, OSError) as error:
                if not self._failing:
                    log.warning(
                        "Cannot save to %s: %s. Carrying on, and trying again later.", self._path, error
                    )
                self._failing = True
                with self._noting:
                    self._unsaved = values | self._unsaved
            return not self._failing

    def _connect(self) -> sqlite3.Connection:
        if not self._path.exists():
            os.close(os.open(self._path, os.O_CREAT | os.O_WRONLY, 0o600))  # it names the entry relays
        database = sqlite3.connect(self._path, timeout=BUSY_TIMEOUT)
        try:
            database.execute("CREATE TABLE IF NOT EXISTS memory (key TEXT PRIMARY KEY, value BLOB NOT NULL)")
        except sqlite3.Error:
            database.close()
            raise
        return database
