"""Lets a client serve only for as long as it can tell that its owner has taken nothing back."""

import contextlib
from collections.abc import Callable

from lanternfish.client.events import WaitingEvent
from lanternfish.client.task import RESTRICTIONS_QUEUE, TaskContext
from lanternfish.host import TaskGroup
from lanternfish.runtime.errors import Refused

# While anything is served, the library is read this often, to notice what another process has excluded. So it
# is in a home that another process may confirm.
LIBRARY_POLL_INTERVAL_S = 1
PERMIT_LIFETIME_S = 10.0

WAITING_FOR_CHOICES = WaitingEvent(
    "home",
    "the home's record of what you have excluded cannot be read, so nothing is served. Check the home's disk",
    LIBRARY_POLL_INTERVAL_S,
)


class SeedingPermit:
    """It lapses unless it is renewed, so a reading that hangs, fails or never starts also ends seeding."""

    def __init__(
        self, client: TaskContext, is_needed: Callable[[], bool], obey: Callable[[], object]
    ) -> None:
        """`obey` applies the choices that have just been read."""
        self._client, self._host = client, client.host
        self._is_needed, self._obey = is_needed, obey
        self._renewed_at = client.host.now

    def stands(self, now: float) -> bool:
        return now < self._renewed_at + PERMIT_LIFETIME_S or not self._is_needed()

    async def keep_renewed(self) -> None:
        host, library = self._host, self._client.library
        with TaskGroup(host) as group:
            group.spawn("reporting", self._report_lapses())
            while True:
                await host.sleep(LIBRARY_POLL_INTERVAL_S)
                asked_at = host.now
                with contextlib.suppress(OSError, Refused):
                    if self._is_needed():
                        await host.await_blocking_job(RESTRICTIONS_QUEUE, library.reload_from_database)
                        self._obey()
                    self._renewed_at = asked_at

    async def _report_lapses(self) -> None:
        host, was_told = self._host, False
        while True:
            await host.sleep(PERMIT_LIFETIME_S / 2)
            if not (was_told or self.stands(host.now)):
                await host.sleep(2 * LIBRARY_POLL_INTERVAL_S)  # The computer may merely have slept.
                if not self.stands(host.now):
                    self._client.dispatch_event(WAITING_FOR_CHOICES, [])
            was_told = not self.stands(host.now)
