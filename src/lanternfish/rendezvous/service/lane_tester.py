"""Tests a seeder's lanes by building circuits along them, which keeps them ready and detects broken ones.

A lane is a guard paired with one long-term middle relay. A peer can make a circuit fail in a way that looks
like the middle's fault, so such a failure only marks the lane as suspect. A lane is replaced by a backup only
after a test fails, because the seeder chooses a test's last hop itself.
"""

from functools import partial

from lanternfish.host import Host, no_op_callback
from lanternfish.onion import Circuit, CircuitManager, CloseReason
from lanternfish.rendezvous.messages import ServiceRequest
from lanternfish.wire.reader import length_prefixed

LANE_CHECK_INTERVAL_S = 0.5
# An unused lane is tested after this long, which is half of the time for which a lane stays eligible for
# peers' circuits.
IDLE_LANE_TEST_AFTER_S = 90.0
# The minimum time between tests of one lane, so that refusals from a congested network do not cause a burst
# of further circuits.
MIN_LANE_TEST_INTERVAL_S = 3.0
# A tally request for no topics, which changes no state at the last hop.
LANE_TEST_REQUEST = bytes([ServiceRequest.TALLY]) + length_prefixed(b"")


class LaneTester:
    """Tests idle and suspect lanes periodically, for as long as the seeder offers any collection."""

    def __init__(self, host: Host, circuits: CircuitManager) -> None:
        self._circuits = circuits
        self._tests: dict[bytes, Circuit] = {}  # The test circuits in progress, by the guard's id.
        self._timer = host.timer(self._test_due_lanes)

    def start(self, now: float) -> None:
        self._timer.set_no_later_than(now)

    def stop(self, now: float) -> None:
        self._timer.cancel()
        for circuit in self._tests.values():
            circuit.close(now)
        self._tests.clear()

    def _test_due_lanes(self, now: float) -> None:
        self._timer.set(now + LANE_CHECK_INTERVAL_S)
        paths = self._circuits.paths
        for guard, lane in paths.lanes_in_use(now):
            due = lane.suspect or now > lane.opened_at + IDLE_LANE_TEST_AFTER_S
            too_soon = guard.id in self._tests or now < lane.tested_at + MIN_LANE_TEST_INTERVAL_S
            if not due or too_soon or self._circuits.build_delay_s(now):
                continue
            if path := paths.path_from_guard(guard, now):
                lane.tested_at = now
                self._tests[guard.id] = self._circuits.build(
                    path,
                    LANE_TEST_REQUEST,
                    now,
                    on_open=partial(self._passed, guard.id),
                    on_cell=no_op_callback,
                    on_close=partial(self._failed, guard.id, lane.suspect),
                )

    def _passed(self, guard_id: bytes, _reply: bytes, now: float) -> None:
        self._tests.pop(guard_id).close(now)

    def _failed(self, guard_id: bytes, was_suspect: bool, why: CloseReason, now: float) -> None:
        circuit = self._tests.pop(guard_id)
        # A failure at the guard is handled separately, because our own network connection may be down.
        if was_suspect and circuit.failed_at in (1, None) and why is not CloseReason.REFUSED:
            self._circuits.paths.on_lane_failed(circuit.path[0], now)
