"""Runs a client on the real event loop, and enforces the monthly traffic limit."""

import contextlib
from typing import TYPE_CHECKING

from lanternfish.client.client import Client
from lanternfish.client.events import WaitingEvent
from lanternfish.client.limits import Limits
from lanternfish.directory import Network
from lanternfish.library.library import Library
from lanternfish.runtime.driver import EventLoopDriver

if TYPE_CHECKING:
    from lanternfish.runtime.traffic_meter import TrafficMeter


class ClientRunner:
    """Connects a `Client` to an event loop and a traffic meter."""

    def __init__(
        self,
        driver: EventLoopDriver,
        library: Library,
        network: Network | None,
        limits: Limits,
        *,
        keep_circuits_ready_s: float = 0,
    ) -> None:
        # Load the database first, because the traffic limits saved in it apply to every command.
        if library.database.path.exists():
            with contextlib.suppress(OSError):
                library.database.read_snapshot()
        self._driver = driver
        self.client = Client(
            driver.host, network, library, limits, driver.now(), keep_circuits_ready_s=keep_circuits_ready_s
        )
        self.meter: TrafficMeter | None = None
        driver.listeners.append(self.client.handle_node_event)

    def count_traffic(self, *, always: bool) -> None:
        """Starts the meter if there is a monthly limit, or `always`. Call this before any task runs."""
        driver, client = self._driver, self.client
        if always or client.limits.monthly:
            from lanternfish.runtime.traffic_meter import TrafficMeter

            self.meter = TrafficMeter(
                driver, client.library.home, "user", client.limits.monthly, self._follow_meter
            )
            driver.host.spawn(self._follow_settings(self.meter))
            if self.meter.spent:
                self._follow_meter(driver.now())

    def close(self) -> None:
        """Saves the traffic count and the downloads' progress. Call this after the event loop has ended."""
        if self.meter:
            self.meter.close()
        # If saving fails, each download recomputes its progress from its own files at the next start.
        with contextlib.suppress(OSError):
            self.client.library.save_resume_data()
        self.client.library.roles.release_all()

    async def _follow_settings(self, meter: "TrafficMeter") -> None:
        while True:
            await self.client.news.wait_until(lambda: meter.limit != self.client.limits.monthly)
            meter.limit = self.client.limits.monthly

    def _follow_meter(self, now: float) -> None:
        assert self.meter
        wait = self.meter.quota_wait_status(now)
        self.client.set_network_suspended(WaitingEvent(**wait) if wait else None, now)
