"""The one place where a client is put on a real loop, and held to its home's monthly limit."""

import contextlib

from lanternfish.client.client import Client, Limits
from lanternfish.client.events import Waiting
from lanternfish.directory import Network
from lanternfish.library.library import Library
from lanternfish.runtime.driver import Driver
from lanternfish.runtime.traffic_meter import TrafficMeter


class Runner:
    """A client on a driver's loop. The commands, the daemon and the Python interface each make one."""

    def __init__(
        self,
        driver: Driver,
        library: Library,
        network: Network | None,
        limits: Limits,
        *,
        metered: bool,
        stand_by: float = 0,
    ) -> None:
        """Traffic is counted if there is a monthly limit, or if `metered` says so."""
        if library.database.path.exists():  # the limits in the home's settings hold for every command
            with contextlib.suppress(OSError):
                library.database.read()
        now = driver.now()
        self.client = Client(driver.host, network, library, limits, now, stand_by=stand_by)
        self.meter: TrafficMeter | None = None
        driver.listeners.append(self.client.hear)
        if metered or self.client.limits.monthly:
            self.meter = TrafficMeter(
                driver, library.home, "user", self.client.limits.monthly, self._follow_meter
            )
            driver.host.spawn(self._follow_settings(self.meter))
            if self.meter.spent:
                self._follow_meter(now)

    def close(self) -> None:
        """Call it after the loop has ended."""
        if self.meter:
            self.meter.close()
        with contextlib.suppress(OSError):  # the downloads will find their figures again
            self.client.library.save_resume_data()
        self.client.library.roles.release_all()

    async def _follow_settings(self, meter: TrafficMeter) -> None:
        while True:
            await self.client.news.until(lambda: meter.limit != self.client.limits.monthly)
            meter.limit = self.client.limits.monthly

    def _follow_meter(self, now: float) -> None:
        assert self.meter
        wait = self.meter.wait(now)
        self.client.suspend(Waiting(**wait) if wait else None, now)
