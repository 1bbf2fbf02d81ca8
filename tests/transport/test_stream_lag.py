"""A connection whose last hop is TCP, which holds cells up while it repairs a loss."""

import pytest

from tests.transport.test_connection import Path

RATE, LOSS, REPAIR_S = 400, 0.05, 0.35


class StallingStream:
    """Delivers a receiver's cells in order although some need repairs, and says how long each was held up."""

    def __init__(self, path):
        self._world, self._receiver = path.world, path.receiver
        self._due = 0.0
        path.connection.receiver = self

    def receive(self, cell, now):
        repaired_at = now
        while self._world.random.random() < LOSS:
            repaired_at += REPAIR_S
        self._due = max(self._due, repaired_at)
        self._world.at(self._due, self._release, (cell, now))

    def _release(self, held, now):
        self._world.host.streams.lag_s = now - held[1]
        self._receiver.receive(held[0], now)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_tcps_repairs_are_not_taken_for_a_queue(seed):
    path = Path(rate=RATE, rtt=1.0, seed=seed, fair_rate=20)
    StallingStream(path)
    path.run(10)
    assert path.run(20) > 0.95 * RATE
