"""Keeps a client's transfers on disk, so that a daemon goes on with them after a restart."""

import contextlib
import logging
from collections.abc import Callable
from typing import TypeVar

from lanternfish.host import ignore
from lanternfish.runtime.errors import Refused
from lanternfish.session.local import LocalSession
from lanternfish.session.transfer_list import TransferList

log = logging.getLogger(__name__)

T = TypeVar("T")

# Somebody who has just fetched one thing often fetches another. An idle daemon keeps no circuits.
STAND_BY = 60


class Library:
    def __init__(self, session: LocalSession) -> None:
        self.session = session
        self._client = session.client
        self._transfer_list = TransferList(session.home)
        self._client.restore(self._transfer_list.load())
        self._client.on_change = self._on_change
        self.watchers: list[Callable[[float], object]] = []  # told of each change too

    def save(self) -> None:
        """Blocks until the transfers, as they last changed, are safely on disk."""
        self._transfer_list.save()

    def tell(self, describe: Callable[[float], T]) -> T:
        """Runs `describe` on the loop, and returns its result once that is on disk. Call it off the loop.

        So no figure that somebody was shown is taken back by a crash.
        """

        def look(now: float) -> T:
            self._transfer_list.note_progress(one.resume_data for one in self._client.transfers.values())
            return describe(now)

        description = self.session.driver.call(look)
        with contextlib.suppress(Refused):  # a full home must not hide the transfers as well
            self.save()
        return description

    def close(self) -> None:
        """Closes it, after the loop has ended."""
        self._note()
        self.save()

    def _on_change(self, now: float) -> None:
        self._note()
        if self._transfer_list.behind:
            self._client.host.run("library", self.save, ignore, lambda error, _: log.warning("%s", error))
        for watcher in self.watchers:
            watcher(now)

    def _note(self) -> None:
        self._transfer_list.note(one.resume_data for one in self._client.transfers.values())
