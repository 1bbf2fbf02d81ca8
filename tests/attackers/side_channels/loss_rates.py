"""A peer with one relay matches the loss on a seeder's circuits to the loss between relays.

Relays never repair loss, so the last hop can read it from its layer's counter. Taking away the loss between
the middle and the spy, and between a candidate and the middle, leaves the same remainder at every middle only
for a true guard. Round trips sort the circuits by guard. As in `round_trips`, the attacker is given the true
figures between relays. The seeder's paced cells stand for a download. Without the fix, the seeder has a
padded mesh of middles.
"""

import math
from collections import Counter, defaultdict
from contextlib import nullcontext

from lab.rigs.lanes import mesh
from lanternfish.directory import Relay, Side
from lanternfish.link import CellKind
from lanternfish.onion import END_TO_END_DATA_COMMAND
from lanternfish.rendezvous.service.join import INITIAL_GREETING_RETRANSMIT_S
from tests.attackers.side_channels.rig import Hunt, Result, Setting, running

CONNECTIONS, CELLS_PER_S = 120, 800
WINDOW = 0.008  # round trips within this of each other are taken to share a guard
SPREAD = 0.012  # of a link's loss

Losses = dict[Relay, tuple[float, float]]  # by middle: the logarithmic loss behind it, and its variance


class Meter:
    """Counts the cells of one circuit that reach the spy, and those that were sent."""

    def __init__(self, hop, middle: Relay, now: float) -> None:
        self.on_link_lost = hop.on_link_lost
        self.hop = hop
        self.middle = middle
        self.rtt = None
        self.came = self.sent = 0
        self._started = now + INITIAL_GREETING_RETRANSMIT_S

    def on_cell(self, kind, body, now) -> None:
        self.hop.on_cell(kind, body, now)
        if kind is CellKind.DATA and self.hop._opener:
            self.rtt = self.rtt or now - self._started
            self.came += 1
            self.sent = self.hop._opener._next


def attack(setting: Setting) -> Result:
    with nullcontext() if setting.fixed else mesh(), running(setting) as net:
        hunt = Hunt(net, Side.SEED)

        def route(one: Relay, other: Relay):
            return setting.weather.route(setting.seed, net.machines[one].name, net.machines[other].name)

        def losses(meters: list[Meter]) -> Losses:
            came, sent = Counter(), Counter()
            for meter in meters:
                came[meter.middle] += meter.came
                sent[meter.middle] += meter.sent
            return {
                m: (-math.log(came[m] / sent[m] / (1 - route(hunt.spy.relay, m).loss)), 0.1 / sent[m])
                for m in came
            }

        meters = _measure(net, hunt, setting.seconds)
        beyond = {meter: meter.rtt - 2 * route(hunt.spy.relay, meter.middle).delay for meter in meters}
        groups = [losses(group) for group in _group_by_round_trip(beyond)]

        def score(guard: Relay) -> float:
            return max(
                _misfit([(lost, variance + SPREAD**2) for lost, variance in group.values()])
                - _misfit([(lost + math.log(1 - route(guard, m).loss), v) for m, (lost, v) in group.items()])
                for group in groups
            )

        return net.rank(hunt.victim, Side.SEED, score)


def _measure(net, hunt: Hunt, seconds: float) -> list[Meter]:
    meters = []
    hunt.spy.meddle = lambda *arguments: meters.append(Meter(*arguments)) or meters[-1]
    for _ in range(CONNECTIONS):
        hunt._downloader.meet(hunt._offer.descriptor)
        net.sim.run(0.1)
    net.sim.run(8)
    for meter in meters:
        meter.hop.partner = None  # the spy keeps the cells
    by_middle = defaultdict(list)
    for connection in hunt.victim.connections:
        if connection.circuit.is_open:
            by_middle[connection.circuit.path[1]].append(connection.circuit)
    for circuits in by_middle.values():
        for circuit in circuits:
            _pour(hunt.victim.host, circuit, len(by_middle) * len(circuits) / CELLS_PER_S, net.sim.now)
    net.sim.run(seconds)
    return [meter for meter in meters if meter.rtt and meter.came > 50]


def _pour(host, circuit, gap: float, now: float) -> None:
    def send(now: float) -> None:
        circuit.send(END_TO_END_DATA_COMMAND, b"", now)
        timer.set(now + gap)

    timer = host.timer(send, now + host.random.uniform(0, gap))


def _group_by_round_trip(round_trips: dict[Meter, float]) -> list[list[Meter]]:
    """The three largest groups of circuits whose round trips agree."""
    groups, left = [], dict(round_trips)
    while left and len(groups) < 3:
        near = ([each for each in left if abs(left[each] - rtt) < WINDOW] for rtt in round_trips.values())
        groups.append(max(near, key=len))
        for meter in groups[-1]:
            del left[meter]
    return groups


def _misfit(values: list[tuple[float, float]]) -> float:
    """The negative log-likelihood that these values, each with its variance, have one mean."""
    mean = sum(value / variance for value, variance in values) / sum(1 / variance for _, variance in values)
    return sum((value - mean) ** 2 / variance + math.log(variance) for value, variance in values) / 2
