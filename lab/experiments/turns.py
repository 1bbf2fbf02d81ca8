"""Plays a workload with downloads that take turns under overload, instead of all crawling at once.

    python -m lab.experiments.turns overload --seed 1
    python -m lab.experiments.tuning overload --seed 1   # today's, to compare

A download that is down to one slow connection keeps it open, but asks for nothing until its next probe. If a
probe finds the connection fast enough, the download takes a turn of a fixed number of chunks.
journal/ordering.md has the results.
"""

import json
from collections.abc import Sequence

from lab.experiments.rules_off import load
from lab.options import new_parser
from lab.rehearsal import Rehearsal
from lab.workload import Cast
from lanternfish.swarm.download import connection_pool
from lanternfish.swarm.download.connection import DownloadConnection
from lanternfish.swarm.download.multipath import MultipathController

MIN_TURN_RATE = 10.0  # A download takes a turn only if its probe achieves this many chunks per second.
TURN_CHUNKS = 1500
PROBE_TIME = 6.0
REST_TIME = 30.0


class TakingTurns(MultipathController):
    """A multipath controller that pauses a very slow download, so that downloads take turns."""

    min_turn_rate = MIN_TURN_RATE
    _rest_until = _probe_until = 0.0
    # The number of chunks that will remain when the download's current turn ends.
    _turn_ends_at = float("inf")

    def update_connection_target(
        self, active: Sequence[DownloadConnection], chunks_left: int, backing_off: bool, now: float
    ) -> None:
        super().update_connection_target(active, chunks_left, backing_off, now)
        is_crawling = len(active) == 1 and active[0].has_measured_rate
        if is_crawling and now >= self._probe_until and chunks_left <= self._turn_ends_at:
            if active[0].rate_when_heard >= self.min_turn_rate:
                self._turn_ends_at = chunks_left - TURN_CHUNKS
            else:
                self._rest_until = now + REST_TIME
                self._probe_until = self._rest_until + PROBE_TIME
        for connection in active:
            connection.resting = now < self._rest_until


def install(min_turn_rate: float) -> None:
    TakingTurns.min_turn_rate = min_turn_rate
    connection_pool.MultipathController = TakingTurns
    usual_limit = DownloadConnection.max_outstanding_chunks.fget
    DownloadConnection.resting = False
    DownloadConnection.max_outstanding_chunks = property(
        lambda self: 0 if self.resting else usual_limit(self)
    )


if __name__ == "__main__":
    parser = new_parser(__doc__)
    parser.add_argument("workload")
    parser.add_argument("--min-turn-rate", type=float, default=MIN_TURN_RATE)
    options = parser.parse_args()
    install(options.min_turn_rate)
    rehearsal = Rehearsal(Cast(load(options.workload), options.seed))
    rehearsal.play()
    print(json.dumps(rehearsal.figures()))
