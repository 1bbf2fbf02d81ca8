"""Runs a relay within its operator's quota and hours, renews its port mapping, and stops it gracefully."""

import logging
from collections.abc import Callable
from typing import Any

from lanternfish.node.relay import RelayNode
from lanternfish.operator.upnp import LEASE_RENEWAL_INTERVAL_S, MAPPING_RETRY_INTERVAL_S, PortMapping
from lanternfish.relay import SHUTDOWN_DRAIN_TIME_S
from lanternfish.runtime.driver import EventLoopDriver
from lanternfish.runtime.home import Home
from lanternfish.runtime.hours import Hours
from lanternfish.runtime.traffic_meter import TrafficMeter
from lanternfish.runtime.units import format_duration
from lanternfish.wire import Address

log = logging.getLogger(__name__)

# This fraction of the monthly quota is reserved, as a resting relay cannot stop others sending to it.
HIBERNATION_QUOTA_FRACTION = 0.02
MAX_QUOTA_RESERVE_FRACTION = 0.5

# A relay that is shutting down checks this often whether its circuits are gone. The first wait also lets its
# request to be delisted go out.
LEAVING_CHECK_INTERVAL_S = 0.2
# The clock is read this often, since it may be changed, and the machine may sleep.
HOURS_CHECK_INTERVAL_S = 5


class ManagedRelay:
    """Wraps a relay with a monthly traffic quota, daily hours, port mapping and graceful shutdown."""

    def __init__(
        self,
        driver: EventLoopDriver,
        home: Home,
        node: RelayNode,
        quota: int | None,
        hours: Hours | None = None,
    ) -> None:
        self.host = node.host
        self.receive = node.receive
        self._node = node
        self._quota = quota
        self._hours = hours
        self._resting: str | None = None  # Why the relay rests: for its "quota", or outside its "hours".
        self._stopping = False
        self._udp = driver.udp
        self._mute_timer = self.host.timer(self._mute_once_drained)
        self._meter = TrafficMeter(driver, home, "relay", _threshold(quota, node.upload), self._rest_or_work)
        self._hours_timer = self.host.timer(self._check_hours)
        (self._check_hours if hours else self._rest_or_work)(driver.now())
        if self._resting:
            self._udp.is_muted = True  # There are no circuits to drain.

    def status(self, now: float) -> dict[str, Any]:
        month = {
            "used_bytes": self._meter.bytes_used_this_month,
            "limit_bytes": self._quota,
            "spent": self._meter.spent,
        }
        return self._node.status(now) | {"month": month, "resting": self._resting}

    def keep_port_mapped(self, mapping: PortMapping, now: float) -> None:
        def renew(now: float) -> None:
            self.host.run("upnp", mapping.renew, renewed, failed)

        def failed(error: Exception, now: float) -> None:
            timer.set(now + MAPPING_RETRY_INTERVAL_S)
            log.warning("%s", error)

        def renewed(address: Address, now: float) -> None:
            timer.set(now + LEASE_RENEWAL_INTERVAL_S)
            self._node.publisher.change_address(address, now)

        wait = LEASE_RENEWAL_INTERVAL_S if mapping.address else MAPPING_RETRY_INTERVAL_S
        timer = self.host.timer(renew, now + wait)

    def stop(self, then: Callable[[float], object], now: float) -> None:
        """Shuts the relay down gracefully, and calls `then` once all its circuits have been closed."""

        def check(now: float) -> None:
            if self._node.circuit_table.circuit_count:
                timer.set(now + LEAVING_CHECK_INTERVAL_S)
            else:
                then(now)

        self._stopping = True
        self._node.begin_graceful_shutdown(now)
        if circuits := self._node.circuit_table.circuit_count:
            message = (
                f"Letting circuits move away, for up to {SHUTDOWN_DRAIN_TIME_S:.0f} s. Ctrl-C stops at once."
            )
            self.host.report("leaving", circuits=circuits, message=message)
        timer = self.host.timer(check, now + LEAVING_CHECK_INTERVAL_S)

    def close(self) -> None:
        self._meter.close()

    def _check_hours(self, now: float) -> None:
        self._hours_timer.set(now + HOURS_CHECK_INTERVAL_S)
        self._rest_or_work(now)

    def _rest_or_work(self, now: float) -> None:
        wait: float = self._hours.begin_in_s(self.host.unix_time(now)) if self._hours else 0
        was_resting, self._resting = (
            self._resting,
            "quota" if self._meter.spent else "hours" if wait else None,
        )
        if self._resting == was_resting:
            return
        if self._resting:
            if not was_resting:
                self._node.begin_graceful_shutdown(now)
                self._mute_timer.set(now + LEAVING_CHECK_INTERVAL_S)
            cause = f"Its hours are {self._hours}."
            if self._meter.spent:
                cause, wait = "This month's quota is used up.", self._meter.quota_renews_in_s(now)
            message = f"{cause} The relay rests for {format_duration(wait)}."
            self.host.report("resting", resumes_in_s=round(wait), message=message)
        elif not self._stopping:
            self._mute_timer.cancel()
            self._udp.is_muted = False
            self._node.cancel_shutdown(now)
            self._node.directory_client.rounds.refresh_soon(now)
            cause = "A new month has begun." if was_resting == "quota" else "Its hours have begun."
            self.host.report("resuming", message=f"{cause} The relay is back at work.")

    def _mute_once_drained(self, now: float) -> None:
        """Takes a resting relay off the network, so that no kind of request can make it send anything."""
        # Draining may use half of the reserve. The rest is for what the neighbours go on sending.
        drain_limit = ((self._meter.limit or 0) + (self._quota or 0)) / 2
        has_room = not self._quota or self._meter.bytes_used_this_month < drain_limit
        if self._node.circuit_table.circuit_count and has_room:
            self._mute_timer.set(now + LEAVING_CHECK_INTERVAL_S)
        else:
            self._udp.is_muted = True


def _threshold(quota: int | None, upload: float) -> int | None:
    """Returns the traffic at which to start hibernating, so that draining the circuits fits in the quota."""
    if quota is None:
        return None
    reserve = 2 * upload * SHUTDOWN_DRAIN_TIME_S + HIBERNATION_QUOTA_FRACTION * quota
    return int(quota - min(reserve, MAX_QUOTA_RESERVE_FRACTION * quota))
