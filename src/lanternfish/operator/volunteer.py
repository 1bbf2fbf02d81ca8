"""Runs a relay on its owner's terms: within a monthly quota, behind a router, and with a gentle end."""

import logging
from collections.abc import Callable
from typing import Any

from lanternfish.node.relay import RelayNode
from lanternfish.operator.upnp import LEASE_RENEWAL_INTERVAL_S, PortMapping
from lanternfish.relay import DRAIN_TIME_S
from lanternfish.runtime.driver import Driver
from lanternfish.runtime.home import Home
from lanternfish.runtime.traffic_meter import TrafficMeter
from lanternfish.runtime.units import show_duration
from lanternfish.wire import Address

log = logging.getLogger(__name__)

# Part of the quota is held back, because a resting relay still follows the relay list, and cannot stop
# strangers from sending to it.
HIBERNATION_QUOTA_FRACTION = 0.02
MAX_QUOTA_RESERVE_FRACTION = 0.5

LEAVING_CHECK_INTERVAL_S = 0.2  # also time for the withdrawal to leave


class ManagedRelay:
    """Wraps a relay as a `Node`, whose status includes the month's traffic."""

    def __init__(self, driver: Driver, home: Home, node: RelayNode, quota: int | None) -> None:
        self.host = node.host
        self.receive = node.receive
        self._node = node
        self._quota = quota
        self._stopping = False
        self._meter = TrafficMeter(driver, home, "relay", _threshold(quota, node.upload), self._follow_quota)
        if self._meter.spent:
            self._follow_quota(driver.now())

    def status(self, now: float) -> dict[str, Any]:
        month = {"used_bytes": self._meter.used, "limit_bytes": self._quota, "spent": self._meter.spent}
        return self._node.status(now) | {"month": month}

    def keep_mapped(self, mapping: PortMapping, now: float) -> None:
        def renew(now: float) -> None:
            timer.set(now + LEASE_RENEWAL_INTERVAL_S)
            self.host.run("upnp", mapping.renew, renewed, lambda error, _: log.warning("%s", error))

        def renewed(address: Address, now: float) -> None:
            self._node.publisher.move(address, now)

        timer = self.host.timer(renew, now + LEASE_RENEWAL_INTERVAL_S)

    def stop(self, then: Callable[[float], object], now: float) -> None:
        """Calls `then` once every circuit has been told to move."""

        def check(now: float) -> None:
            if self._node.circuit_table.circuit_count:
                timer.set(now + LEAVING_CHECK_INTERVAL_S)
            else:
                then(now)

        self._stopping = True
        self._node.leave(now)
        if circuits := self._node.circuit_table.circuit_count:
            message = f"Letting circuits move away, for up to {DRAIN_TIME_S:.0f} s. Ctrl-C stops at once."
            self.host.report("leaving", circuits=circuits, message=message)
        timer = self.host.timer(check, now + LEAVING_CHECK_INTERVAL_S)

    def close(self) -> None:
        self._meter.close()

    def _follow_quota(self, now: float) -> None:
        if self._meter.spent:
            self._node.leave(now)
            wait = self._meter.renews_in(now)
            message = f"This month's quota is used up. The relay rests for {show_duration(wait)}."
            self.host.report("resting", resumes_in_s=round(wait), message=message)
        elif not self._stopping:
            self._node.rejoin(now)
            self.host.report("resuming", message="A new month has begun. The relay is back at work.")


def _threshold(quota: int | None, upload: float) -> int | None:
    """The traffic at which to start leaving, so that closing circuits stay within the quota."""
    if quota is None:
        return None
    reserve = 2 * upload * DRAIN_TIME_S + HIBERNATION_QUOTA_FRACTION * quota
    return int(quota - min(reserve, MAX_QUOTA_RESERVE_FRACTION * quota))
