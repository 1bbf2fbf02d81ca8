"""Tests a seeder's lanes with circuits of its own, which keeps them warm and finds those that are broken.

A peer can make a circuit fail in a way that looks like the middle's fault. So such a failure only makes the
lane a suspect. It takes a failed test, whose last hop we drew ourselves, to bring in a stand-in lane.
"""

from functools import partial

from lanternfish.host import Host, ignore
from lanternfish.onion import Circuit, CircuitManager, CloseReason
from lanternfish.rendezvous.messages import ServiceRequest
from lanternfish.wire.reader import sized

LANE_CHECK_INTERVAL_S = 0.5
IDLE_LANE_TEST_AFTER_S = 90.0  # half of the time for which a lane stays warm
MIN_LANE_TEST_INTERVAL_S = 3.0  # on one lane, so that a busy network's refusals do not make us ask more
LANE_TEST_REQUEST = bytes([ServiceRequest.TALLY]) + sized(
    b""
)  # of no topics, so it leaves nothing at the last hop


class LaneTester:
    """Runs from `start` to `stop`, which is while the seeder offers anything."""

    def __init__(self, host: Host, circuits: CircuitManager) -> None:
        self._circuits = circuits
        self._tests: dict[bytes, Circuit] = {}  # by guard id
        self._timer = host.timer(self._test_due_lanes)

    def start(self, now: float) -> None:
        self._timer.set_by(now)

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
                    on_cell=ignore,
                    on_close=partial(self._failed, guard.id, lane.suspect),
                )

    def _passed(self, guard_id: bytes, _reply: bytes, now: float) -> None:
        self._tests.pop(guard_id).close(now)

    def _failed(self, guard_id: bytes, was_suspect: bool, why: CloseReason, now: float) -> None:
        circuit = self._tests.pop(guard_id)
        # A lost guard is judged apart, since our own network may be down.
        if was_suspect and circuit.failed_at in (1, None) and why is not CloseReason.REFUSED:
            self._circuits.paths.lane_failed(circuit.path[0], now)
