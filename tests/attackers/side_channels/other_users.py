"""Makes relays busy, by putting made-up users' cells straight into their real fair queues.

Real users on enough relays to rank would take hours to simulate. These cells take their turns in the uplink
and count in its statistics, but cross no wire and need no cryptography. Their circuits do not react to a
relay's load, except that each keeps only a few cells waiting.
"""

import math
from itertools import accumulate
from random import Random

from lab.simulator import Machine
from lanternfish.link import CELL_WIRE_BYTES, DATA_CELL_KIND
from lanternfish.link.scheduling.uplink import CellTransmitter, FlowQueue

# The range of a relay's mean demand, over its capacity. On a busy network, two relays in five are full.
DEMANDS = {"quiet": None, "light": (0.1, 0.35), "busy": (0.4, 1.4)}
OWN_USERS_FRACTION = 0.6  # Of that demand. The rest comes from other relays.
MAX_CIRCUITS_PER_USER = 6
MEAN_STAY_S = 60.0  # A user, or a circuit from another relay, is away for as long as it stays.
# What a circuit's other hops allow it is log-normal, and is drawn again after this long on average.
MEDIAN_CELLS_PER_S, RATE_SPREAD, MEAN_STEADY_S = 35.0, 0.7, 10.0
ACKS_PER_CELL = 0.1
MEAN_WEIGHT = 0.75  # Downloads give way on their dearer paths.
MAX_WAITING_CELLS = 6
TICK_S, REDRAW_S = 0.005, 0.25


class _Visitor:
    """A user with its circuits, or one circuit from another relay."""

    def __init__(self, queues: list[tuple[FlowQueue, FlowQueue]], random: Random) -> None:
        self.queues = queues  # For each circuit's data, and for its acknowledgements.
        self.is_present = random.random() < 0.5
        self.rates = [_draw_rate(random) for _ in queues]


def _draw_rate(random: Random) -> float:
    return random.lognormvariate(math.log(MEDIAN_CELLS_PER_S), RATE_SPREAD)


class OtherUsers:
    """The traffic that one relay carries for everybody but the victim and the attacker."""

    def __init__(self, machine: Machine, demand: float, random: Random, now: float) -> None:
        self._random, self._uplink = random, machine.node.links.uplink
        self._link = CellTransmitter()
        self._link.is_open = True
        circuit_cells_per_s = MEDIAN_CELLS_PER_S * math.exp(RATE_SPREAD**2 / 2) * (1 + ACKS_PER_CELL)
        circuits = 2 * demand * machine.up.rate / CELL_WIRE_BYTES / circuit_cells_per_s
        self._visitors = [self._visitor(None, 1) for _ in range(round(circuits * (1 - OWN_USERS_FRACTION)))]
        left = round(circuits * OWN_USERS_FRACTION)
        while left:
            left -= (count := min(left, random.randint(1, MAX_CIRCUITS_PER_USER)))
            self._visitors.append(self._visitor(object(), count))
        self._queues = [queue for each in self._visitors for pair in each.queues for queue in pair]
        self._cumulative_rates: list[float] = []
        self._redraw_at = now
        self._timer = machine.host.timer(self._send, now + random.random() * TICK_S)

    def _visitor(self, user: object, circuits: int) -> _Visitor:
        def queue() -> FlowQueue:
            made = FlowQueue(self._uplink, self._link, 1)
            made.user, made.weight = user, MEAN_WEIGHT
            return made

        return _Visitor([(queue(), queue()) for _ in range(circuits)], self._random)

    def _redraw(self) -> None:
        random, rates = self._random, []
        for visitor in self._visitors:
            visitor.is_present ^= random.random() < REDRAW_S / MEAN_STAY_S
            for number, rate in enumerate(visitor.rates):
                if random.random() < REDRAW_S / MEAN_STEADY_S:
                    visitor.rates[number] = _draw_rate(random)
                rates += rate * visitor.is_present, rate * visitor.is_present * ACKS_PER_CELL
        self._cumulative_rates = list(accumulate(rates))

    def _send(self, now: float) -> None:
        if now >= self._redraw_at:
            self._redraw_at += REDRAW_S
            self._redraw()
        random = self._random
        if cells := int(self._cumulative_rates[-1] * TICK_S + random.random()):
            for queue in random.choices(self._queues, cum_weights=self._cumulative_rates, k=cells):
                if queue.queued_cell_count < MAX_WAITING_CELLS:
                    queue.push(DATA_CELL_KIND, b"", now)
        self._timer.set(now + TICK_S)
