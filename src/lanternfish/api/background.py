"""A client whose loop runs in a thread of its own, and how other threads reach it."""

import contextlib
import math
import threading
from collections.abc import Callable
from time import monotonic
from typing import TypeVar

from lanternfish.client.client import Limits
from lanternfish.directory import Network
from lanternfish.runtime import Driver, Home, Refused, Udp
from lanternfish.session.local import LocalSession
from lanternfish.session.network_file import reaches_by_ipv4

T = TypeVar("T")

FAREWELL_TIME = 0.05  # for the cells that close circuits to leave
POLL_INTERVAL = 0.25  # a waiting thread looks this often even without news, so that Ctrl-C reaches it


class Background:
    def __init__(self, home: Home, network: Network, limits: Limits) -> None:
        home.stamp()
        with contextlib.ExitStack() as undo:
            udp = undo.enter_context(contextlib.closing(Udp(None, None)))
            self._driver = undo.enter_context(contextlib.closing(Driver(udp, home.memory("user"))))
            self._driver.host.has_ipv4 = reaches_by_ipv4(network)
            session = LocalSession(self._driver, home, network, limits, metered=False)
            self.client = undo.enter_context(contextlib.closing(session)).client
            self._resources = undo.pop_all()
        self.client.listeners.append(lambda event, tasks, now: self.ring(now))
        self.client.on_change = self.ring
        self.post = self._driver.post
        self._changed = threading.Condition()
        self._rings = 0
        self._ended = False
        self._thread = threading.Thread(target=self._run, name="lanternfish", daemon=True)
        self._thread.start()

    def ring(self, now: float) -> None:
        """Wakes waiting threads, since what they wait for may have happened. Call it on the loop."""
        with self._changed:
            self._rings += 1
            self._changed.notify_all()

    def call(self, function: Callable[[float], T]) -> T:
        """Runs it on the loop. Unlike the driver's own, this does not wait for a loop that has ended."""
        outcome: list[tuple[T] | Exception] = []

        def run(now: float) -> None:
            try:
                outcome.append((function(now),))
            except Exception as error:
                outcome.append(error)
            with self._changed:
                self._changed.notify_all()

        self._driver.post(run)
        with self._changed:
            while not self._changed.wait_for(lambda: outcome or self._ended, POLL_INTERVAL):
                pass
        if not outcome:
            raise Refused("This Lanternfish has been closed.")
        if isinstance(outcome[0], Exception):
            raise outcome[0]
        return outcome[0][0]

    def wait(
        self, look: Callable[[float], T | None], patience: float | None, cause: Callable[[float], str | None]
    ) -> T:
        """Runs `look` on the loop after all news, until it finds something."""
        deadline = monotonic() + (math.inf if patience is None else patience)
        while True:
            rings = self._rings
            if (found := self.call(look)) is not None:
                return found
            if monotonic() > deadline:
                raise TimeoutError(self.call(cause) or "nothing has arrived")
            with self._changed:
                if rings == self._rings:
                    self._changed.wait(POLL_INTERVAL)

    def close(self) -> None:
        def stop(now: float) -> None:
            self.client.stop(now)
            self._driver.stop(now + FAREWELL_TIME)

        self._driver.post(stop)
        self._thread.join()

    def _run(self) -> None:
        try:
            with self._resources:
                self._driver.run(self.client, as_guest=True)
        finally:
            with self._changed:
                self._ended = True
                self._changed.notify_all()
