"""A home folder, as a client sees it. Every call blocks."""

import contextlib
import os
import threading
from pathlib import Path
from typing import TYPE_CHECKING

from lanternfish import system
from lanternfish.client.storage import MIXED_SHARES, Role
from lanternfish.runtime import disks
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import Home

if TYPE_CHECKING:
    from lanternfish.archive.signer import Signer
    from lanternfish.archive.subscriptions import Subscriptions


class HomeStorage:
    def __init__(self, home: Home) -> None:
        self._home = home
        self.subscriptions_written = threading.Event()  # by this process
        self._claims: dict[Role, tuple[set[str], contextlib.ExitStack]] = {}  # the tasks, and the lock

    def folder(self, name: str = "") -> Path:
        return self._home.folder(name)

    def claim(self, task: str, role: Role) -> None:
        if role not in self._claims:
            with contextlib.ExitStack() as lock:
                if role == "catalogue":
                    lock.enter_context(self._home.exclusive(role))
                else:
                    self._seed_as(role, lock)
                self._claims[role] = set(), lock.pop_all()
        self._claims[role][0].add(task)

    def release(self, task: str) -> None:
        for role, (tasks, lock) in list(self._claims.items()):
            tasks.discard(task)
            if not tasks:
                del self._claims[role]
                lock.close()

    def missing_disk(self, folder: Path) -> str | None:
        return disks.missing_disk(self._home, folder)

    def remember_disk(self, folder: Path) -> None:
        disks.remember_disk(self._home, folder)

    def subscriptions(self) -> "Subscriptions":
        from lanternfish.archive.subscriptions import Subscriptions

        system.touch_private(self.folder() / "catalogues.db")  # the home may be older than we are, and open
        return Subscriptions(self.folder(), disks.WaryDisk(self._home), self.subscriptions_written.set)

    def signer(self) -> "Signer":
        from lanternfish.session.catalogue_keys import signer_of

        return signer_of(self._home)

    def _seed_as(self, role: Role, lock: contextlib.ExitStack) -> None:
        """Claims a seeding role.

        Each process locks before it looks for others, so two cannot miss each other.
        """
        other = "hidden" if role == "public" else "public"
        lock.enter_context(self._home.exclusive(f"{role}-{os.getpid()}"))
        lock.callback(_forget, self.folder("run") / f"{role}-{os.getpid()}.lock")
        for path in self.folder("run").glob(f"{other}-*.lock"):
            try:
                with self._home.exclusive(path.stem):
                    _forget(path)  # left by a process that was killed
            except Refused:
                raise Refused(MIXED_SHARES.format(other)) from None


def _forget(path: Path) -> None:
    with contextlib.suppress(OSError):
        path.unlink()
