"""Tests a seeder's lanes by building circuits along them, which keeps them ready and detects broken ones.

A lane is a guard paired with one long-term middle relay. A peer can make a circuit fail in a way that looks
like the middle's fault, so such a failure only marks the lane as suspect. A lane is replaced by a backup only
after a test fails, because the seeder chooses a test's last hop itself.
"""

from collections.abc import Callable, Sequence
from functools import partial

from lanternfish.directory import Relay
from lanternfish.directory.client.guards import GuardFault
from lanternfish.host import Host, no_op_callback
from lanternfish.onion import Circuit, CircuitManager, CloseReason
from lanternfish.onion.circuits import LAST_HOP_INDEX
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


def build_test_circuit(
    circuits: CircuitManager,
    path: Sequence[Relay],
    now: float,
    done: Callable[[GuardFault | None, float], object],
) -> Circuit:
    """Tests the first two hops of a path. `done` receives their fault, or None if both work."""

    def on_open(_reply: bytes, now: float) -> None:
        circuit.close(now)
        done(None, now)

    def on_close(why: CloseReason, now: float) -> None:
        if why is CloseReason.GUARD_LOST:
            done(GuardFault.SILENT, now)
        elif why is CloseReason.REFUSED or circuit.failed_at == LAST_HOP_INDEX:
            done(None, now)
        elif why in (CloseReason.UNREACHABLE, CloseReason.NOT_LISTED):
            done(GuardFault.MIDDLE_DEAD, now)
        else:
            done(GuardFault.BUSY, now)

    circuit = circuits.build(
        path, LANE_TEST_REQUEST, now, on_open=on_open, on_cell=no_op_callback, on_close=on_close
    )
    return circuit


class LaneTester:
    """Tests idle, suspect and failed lanes periodically, for as long as the seeder offers any collection."""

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
        due = [
            (guard, lane)
            for guard, lane in paths.lanes_in_use(now)
            if (lane.suspect or now > lane.opened_at + IDLE_LANE_TEST_AFTER_S)
            and not self._circuits.build_delay_s(now)
        ]
        # Failed lanes have their own backoff. They do not wait for the retry budget, which they exhaust.
        for guard, lane in due + paths.failed_lanes_to_test(now):
            too_soon = guard.id in self._tests or now < lane.tested_at + MIN_LANE_TEST_INTERVAL_S
            if not too_soon and (path := paths.path_from_guard(guard, now)):
                lane.tested_at = now
                done = partial(self._on_result, guard, lane.suspect)
                self._tests[guard.id] = build_test_circuit(self._circuits, path, now, done)

    def _on_result(self, guard: Relay, was_suspect: bool, fault: GuardFault | None, now: float) -> None:
        # A failure at the guard is handled separately, because our own network connection may be down.
        if self._tests.pop(guard.id).failed_at != 0 and fault and was_suspect:
            self._circuits.paths.on_lane_failed(guard, now, fault)
        elif fault is None:
            self._circuits.paths.guards.on_circuit_opened(guard, now)
