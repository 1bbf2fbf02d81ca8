"""Plays a workload with the rules that sized a download before the multipath controller.

    python -m lab.experiments.first_rules small-peak --seed 1
    python -m lab.experiments.rules_off none small-peak --seed 1   # today's, to compare

Those rules used the load that each relay reported in CREATED. Relays no longer report their load, so this
experiment reads it directly from the simulated relays. Only the sizing is the old one. Peers are ranked, and
slow connections chosen, as today, and the retry budget still holds. journal/rules-off.md has the results.
"""

import json
import math
from collections.abc import Callable, Sequence
from statistics import geometric_mean
from typing import Any

import pytest

from lab.experiments.rules_off import load
from lab.options import new_parser
from lab.rehearsal import Rehearsal
from lab.workload import Cast
from lanternfish.link import CELL_WIRE_BYTES
from lanternfish.onion import Circuit
from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.download.connection_pool import ConnectionPool
from lanternfish.swarm.download.multipath import MultipathController
from lanternfish.wire.sizes import CHUNK_SIZE, MAX_PARCEL_BYTES

MIN_CIRCUITS, MAX_CIRCUITS = 4, 32
FIRST_CIRCUITS, FIRST_CIRCUITS_WHEN_BUSY = 6, 15

# A new download of this many pieces claims this many circuits, and one four times as large claims half.
USUAL_PIECES, USUAL_CLAIM = 400, 10
# By the time that a download is half finished, its number of circuits is multiplied by this further factor.
SENIORITY = 2.0

# All the downloaders of one collection together get this many times one download's circuits, and at most this
# many circuits.
SWARM_CLAIMS, SWARM_CIRCUITS = 5, 96

# Relays count as quiet while a new circuit would share the slowest relay with at most this many other
# circuits.
QUIET_RIVALS = 4.0
# On quiet relays, a download gets this many circuits divided by the number of competing circuits.
QUIET_CIRCUITS = 36
MAX_CIRCUITS_WHEN_QUIET = 24

# The rates, in chunks per second, at which a connection counts as slow and as fast.
THIN_CONNECTION, THICK_CONNECTION = 25.0, 250.0
DOWNLINK_FULL_FOR = 5.0


def first_circuits(rivals: float) -> int:
    return FIRST_CIRCUITS if rivals < QUIET_RIVALS else FIRST_CIRCUITS_WHEN_BUSY


def pool_size(pieces: int, pieces_left: int, others_downloading: int, rivals: float) -> int:
    nearness = math.sqrt(USUAL_PIECES / max(1, pieces_left))
    seniority = math.pow(SENIORITY, min(1, 2 * (1 - pieces_left / pieces)))
    claim = min(USUAL_CLAIM * nearness * seniority, MAX_CIRCUITS)
    when_busy = min(claim, min(SWARM_CLAIMS * claim, SWARM_CIRCUITS) / (1 + others_downloading))
    when_quiet = min(QUIET_CIRCUITS / max(1, rivals), MAX_CIRCUITS_WHEN_QUIET)
    return max(MIN_CIRCUITS, round(min(max(when_busy, when_quiet), pieces)))


def connections_to_one(rate: float, peers: int, rivals: float, its_uplink_is_full: bool) -> int:
    if its_uplink_is_full:
        return max(2, FIRST_CIRCUITS // max(1, peers), 1 + int(rate / THICK_CONNECTION))
    return max(2, first_circuits(rivals) // max(1, peers)) + int(rate / THIN_CONNECTION)


class FirstRules(MultipathController):
    """The earlier rules for a download's number of connections, in place of the multipath controller."""

    def __init__(self, pool: ConnectionPool, rivals_on: Callable[[Circuit], float], now: float) -> None:
        super().__init__(pool.multipath.tuning, now)
        self._pool = pool
        self._rivals_on = rivals_on
        self._rivals = 1.0
        self._pieces = 0
        self._downlink_full_until = now

    def update_connection_target(
        self, working: Sequence[DownloadConnection], chunks_left: int, backing_off: bool, now: float
    ) -> None:
        # The production controller still runs, to estimate the rate that new connections should expect.
        super().update_connection_target(working, chunks_left, False, now)
        pool, self.is_congested = self._pool, False
        if circuits := [connection.circuit for connection in pool.connections]:
            self._rivals = geometric_mean(map(self._rivals_on, circuits))
        pieces_left = round(chunks_left * CHUNK_SIZE / MAX_PARCEL_BYTES)
        self._pieces = max(self._pieces, pieces_left)
        if self._pieces <= 1:  # The manifest has not arrived yet.
            self.size = first_circuits(self._rivals)
            return
        others = sum(not peer.descriptor.complete for peer in self._answering())
        self.size = pool_size(self._pieces, pieces_left, others, self._rivals)
        if pool._downlink and pool._downlink.is_bottleneck:
            self._downlink_full_until = now + DOWNLINK_FULL_FOR
        if now < self._downlink_full_until:
            rate = sum(connection.rate for connection in working)
            self.size = min(self.size, MIN_CIRCUITS + int(rate / THICK_CONNECTION))

    def max_connections_to_peer(self, peer: PeerState, now: float) -> float:
        rate = sum(connection.rate for connection in peer.connections if connection.has_measured_rate)
        return connections_to_one(rate, len(self._answering()), self._rivals, peer.is_uplink_full(now))

    def _answering(self) -> list[PeerState]:
        return [
            peer for peer in self._pool.dialler.queue.peers.values() if not (peer.banned or peer.failures)
        ]


def play(name: str, seed: int) -> dict[str, object]:
    rehearsal = Rehearsal(Cast(load(name), seed))
    relays: dict[object, Any] = {relay.address: relay for relay in rehearsal.world.relays}
    make_pool = ConnectionPool.__init__

    def rivals_on(circuit: Circuit) -> float:
        """Estimates how many bulk circuits a new circuit would compete with at this path's slowest relay."""
        narrowest = min(relay.capacity for relay in circuit.path) / CELL_WIRE_BYTES
        running = [relays[relay.address] for relay in circuit.path if relays[relay.address].running]
        rates = [relay.node.links.uplink.fair_rate(rehearsal.sim.now) for relay in running]
        return max(1, narrowest / max(1, min(rates, default=narrowest)))

    def make_old_pool(pool: ConnectionPool, *arguments: Any, **options: Any) -> None:
        make_pool(pool, *arguments, **options)
        pool.multipath = FirstRules(pool, rivals_on, rehearsal.sim.now)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(ConnectionPool, "__init__", make_old_pool)
        rehearsal.play()
    return rehearsal.figures()


if __name__ == "__main__":
    parser = new_parser(__doc__)
    parser.add_argument("workload")
    options = parser.parse_args()
    print(json.dumps(play(options.workload, options.seed)))
