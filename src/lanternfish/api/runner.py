"""Runs a client on the real event loop, and enforces the monthly traffic limit."""

import contextlib

from lanternfish.client.client import Client, Limits
from lanternfish.client.events import WaitingEvent
from lanternfish.directory import Network
from lanternfish.library.library import Library
from lanternfish.runtime.driver import EventLoopDriver
from lanternfish.runtime.traffic_meter import TrafficMeter


class ClientRunner:
    """Connects a `Client` to an event loop and a traffic meter.

    The commands, the daemon and the Python interface each create one.
    """

    def __init__(
        self,
        driver: EventLoopDriver,
        library: Library,
        network: Network | None,
        limits: Limits,
        *,
        metered: bool,
        keep_circuits_ready_s: float = 0,
    ) -> None:
        """Creates the client. Traffic is counted if there is a monthly limit, or if `metered` is true."""
        # Load the database first, because the traffic limits saved in it apply to every command.
        if library.database.path.exists():
            with contextlib.suppress(OSError):
                library.database.read_snapshot()
        now = driver.now()
        self.client = Client(
            driver.host, network, library, limits, now, keep_circuits_ready_s=keep_circuits_ready_s
        )
        self.meter: TrafficMeter | None = None
        driver.listeners.append(self.client.handle_node_event)
        if metered or self.client.limits.monthly:
            self.meter = TrafficMeter(
                driver, library.home, "user", self.client.limits.monthly, self._follow_meter
            )
            driver.host.spawn(self._follow_settings(self.meter))
            if self.meter.spent:
                self._follow_meter(now)

    def close(self) -> None:
        """Saves the traffic count and the downloads' progress. Call this after the event loop has ended."""
        if self.meter:
            self.meter.close()
        # If saving fails, each download recomputes its progress from its own files at the next start.
        with contextlib.suppress(OSError):
            self.client.library.save_resume_data()
        self.client.library.roles.release_all()

    async def _follow_settings(self, meter: TrafficMeter) -> None:
        while True:
            await self.client.news.wait_until(lambda: meter.limit != self.client.limits.monthly)
            meter.limit = self.client.limits.monthly

    def _follow_meter(self, now: float) -> None:
        assert self.meter
        wait = self.meter.quota_wait_status(now)
        self.client.set_network_suspended(WaitingEvent(**wait) if wait else None, now)
