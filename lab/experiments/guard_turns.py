"""Plays a workload with other rules for turns at the guards.

    python -m lab.experiments.guard_turns overload --seed 1 sample
    python -m lab.experiments.guard_turns overload --seed 1 --cells-per-place 150 --connections 4

journal/turns-at-the-guards.md has the results.
"""

import json

from lab.experiments.rules_off import load
from lab.options import new_parser
from lab.rehearsal import Rehearsal
from lab.workload import Cast
from lanternfish.onion import CircuitManager
from lanternfish.onion.turns import Ticket
from lanternfish.relay import turns
from lanternfish.swarm.download import turn
from lanternfish.swarm.download.connection_pool import ConnectionPool
from lanternfish.swarm.download.turn import Turn

SAMPLE_S = 2.6


def sample() -> None:
    """A download measures one connection before it first waits, so that no lie holds it on roomy relays."""
    usual = Turn._ration_by_ticket

    def ration(self: Turn, pool: ConnectionPool, has_manifest: bool, now: float) -> int | None:
        allowed = usual(self, pool, has_manifest, now)
        self.has_sampled |= any(each.measured_for > SAMPLE_S for each in pool.connections)
        return 1 if allowed == 0 and not self.has_sampled else allowed

    Turn.has_sampled, Turn._ration_by_ticket = False, ration


def build_before_the_answer() -> None:
    """A download starts as on roomy relays, and holds back only once its guards have said to wait."""
    usual = Turn._ration_by_ticket

    def ration(self: Turn, pool: ConnectionPool, has_manifest: bool, now: float) -> int | None:
        allowed = usual(self, pool, has_manifest, now)
        return pool.multipath.ration if self._ticket.awaits_answers(now) else allowed

    Turn._ration_by_ticket = ration


def second_copies() -> None:
    """A download that has had to wait still sends each CREATE and each introduction twice."""

    def remember(circuits: CircuitManager, is_sparing: bool) -> None:
        circuits.is_crowded = is_sparing

    CircuitManager.is_sparing = property(lambda _: False, remember)
    Ticket.is_crowded = property(lambda self: self._circuits.is_crowded)


def strict_use() -> None:
    """A turn must carry three cells a second to take up a place, and a stall lifts the ration after 30 s."""
    turns.MIN_USED_CELLS_PER_S, turn.STALLED_AFTER_S = 3.0, 30.0


VARIANTS = {each.__name__: each for each in (sample, build_before_the_answer, second_copies, strict_use)}

if __name__ == "__main__":
    parser = new_parser(__doc__)
    parser.add_argument("workload")
    parser.add_argument("variant", nargs="?", choices=VARIANTS)
    parser.add_argument("--cells-per-place", type=float, default=turns.CELLS_PER_S_PER_PLACE)
    parser.add_argument("--connections", type=int, default=turn.TURN_CONNECTIONS)
    options = parser.parse_intermixed_args()
    turns.CELLS_PER_S_PER_PLACE, turn.TURN_CONNECTIONS = options.cells_per_place, options.connections
    if options.variant:
        VARIANTS[options.variant]()
    rehearsal = Rehearsal(Cast(load(options.workload), options.seed))
    rehearsal.play()
    print(json.dumps(rehearsal.figures()))
