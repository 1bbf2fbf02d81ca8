"""All the code that differs between Linux, macOS and Windows. No other package checks the platform.

posix.py, windows.py    files and processes: the same functions twice, described in posix.py
sockets.py, pipes.py    waiting for datagrams, and the control channel
names.py                names that Windows cannot hold
desktop.py              opening links, and starting at login
win32.py                the calls of Windows that Python does not offer
"""

import contextlib
import sqlite3
import sys
from pathlib import Path
from typing import Any

if sys.platform == "win32":
    from lanternfish.system import windows as _this
else:
    from lanternfish.system import posix as _this

to_disk = _this.to_disk
from_disk = _this.from_disk
native = _this.native
is_link = _this.is_link
read = _this.read
write = _this.write
sync = _this.sync
rename = _this.rename
replace = _this.replace
link = _this.link
remove = _this.remove
lock = _this.lock
drives = _this.drives
database_uri = _this.database_uri

create_private = _this.create_private
make_private_folder = _this.make_private_folder
make_private = _this.make_private
is_private = _this.is_private
how_to_make_private = _this.how_to_make_private

STOP_SIGNALS = _this.STOP_SIGNALS
DETACHED = _this.DETACHED
alert = _this.alert
prepare_process = _this.prepare_process
resident_bytes = _this.resident_bytes
major_page_faults = _this.major_page_faults


def touch_private(path: Path) -> None:
    with contextlib.suppress(FileExistsError):
        create_private(path)


def open_database(path: Path, **options: Any) -> sqlite3.Connection:
    database: sqlite3.Connection = sqlite3.connect(database_uri(path), uri=True, **options)
    # This makes commits durable on macOS. Other systems ignore the setting.
    database.execute("PRAGMA fullfsync = ON")
    return database
