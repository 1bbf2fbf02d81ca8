"""A peer with one relay times the link between a middle and a guard alone, with no flood.

It forges a cell, so that the seeder closes the circuit. Now and then the DESTROY is lost on the way. The spy
then sends one more cell, and the first node that has forgotten the circuit may answer it with a DESTROY, at
once. When that node is the guard, the spy has timed d(spy, middle) + d(middle, guard). Without the fix, the
seeder has a mesh of middles and its guards answer such cells.
"""

import math
from collections import defaultdict
from contextlib import ExitStack
from unittest.mock import patch

from lab.rigs.lanes import mesh
from lanternfish.directory import Side
from lanternfish.link import CellKind
from lanternfish.onion import outbound
from tests.attackers.side_channels.rig import Hunt, Result, Setting, running
from tests.attackers.side_channels.round_trips import distance

MEETINGS_PER_S, PATIENCE = 5, 1.5
JITTER, SPREAD = 0.010, 0.003  # what four crossings add to a sample: the mean, and its deviation


class Poker:
    """Sends two cells back along a circuit, and times any DESTROY that follows the second."""

    def __init__(self, host, hop, times: list[float], now: float) -> None:
        self.on_link_lost = hop.on_link_lost
        self._hop = hop
        self._times = times
        self._poked_again_at = None
        host.timer(self._poke, now + 0.1)
        host.timer(self._poke_again, now + 0.1 + PATIENCE)

    def _poke(self, now: float) -> None:
        if not self._hop.closed:
            self._hop._flow_queue.push(CellKind.DATA, bytes(64), now)

    def _poke_again(self, now: float) -> None:
        self._poke(now)
        self._poked_again_at = now

    def on_cell(self, kind, body, now) -> None:
        if kind is CellKind.DESTROY and self._poked_again_at:
            self._times.append(now - self._poked_again_at)
        self._hop.on_cell(kind, body, now)


def attack(setting: Setting) -> Result:
    with ExitStack() as stack:
        if not setting.fixed:
            stack.enter_context(mesh())
            stack.enter_context(patch.object(outbound, "NO_DESTROY_REPLY_ID_BIT", 0))
            stack.enter_context(patch("lanternfish.onion.unknown_circuits.NO_DESTROY_REPLY_ID_BIT", 0))
            stack.enter_context(patch("lanternfish.relay.circuit_table.NO_DESTROY_REPLY_ID_BIT", 0))
        net = stack.enter_context(running(setting))
        hunt, times = Hunt(net, Side.SEED), defaultdict(list)
        spy = hunt.spy
        spy.meddle = lambda hop, middle, now: Poker(spy.host, hop, times[middle], now)
        hunt.provoke(int(setting.seconds * MEETINGS_PER_S), gap=1 / MEETINGS_PER_S)
        beyond = {m: [t - distance(net, setting, spy.relay, m) for t in each] for m, each in times.items()}

        def score(guard) -> float:
            def nearness(middle) -> float:
                expected = distance(net, setting, guard, middle) + JITTER
                return sum(math.exp(-(((time - expected) / SPREAD) ** 2) / 2) for time in beyond[middle])

            return sum(math.log(0.3 + nearness(middle)) for middle in beyond if middle != guard)

        return net.rank(hunt.victim, Side.SEED, score)
