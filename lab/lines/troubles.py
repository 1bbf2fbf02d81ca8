"""What can happen to one direction of one machine's access line. Each public method is one trouble."""

import math
from collections.abc import Callable
from random import Random

from lab.internet import MBIT, Fifo
from lab.lines.household import Bbr, Call, Cubic, Flow, Tcp
from lab.lines.modems import Codel, Policer, Schedule, Varying
from lab.simulator import Machine, Simulator

SUDDEN_TROUBLE_AT_S = 20.0
SCHEDULE_LENGTH_S = 1000.0


class TroubledLine:
    """One direction of a line. A trouble that replaces the modem must come before any that adds traffic."""

    def __init__(self, sim: Simulator, machine: Machine, direction: str) -> None:
        self._sim, self._machine, self._direction = sim, machine, direction
        self._random = Random(f"{sim.seed} line")
        self._rate = self.modem.rate
        # The rate that the ideal gets: the line's, less the household's fair part.
        self.fair_rates: Schedule = [(sim.now, self._rate)]
        self.other: Flow | None = None
        self.changes_at: float | None = None  # The time after which the node should find its speed again.

    @property
    def modem(self) -> Fifo:
        modem: Fifo = getattr(self._machine, self._direction)
        return modem

    def cubic(self, start_s: float = 0, stop_s: float = math.inf) -> None:
        """A bulk CUBIC flow, which is entitled to half of the line."""
        self._bulk(Cubic(self._sim, self.modem), start_s, stop_s)

    def bbr(self, start_s: float = 0, stop_s: float = math.inf) -> None:
        """A bulk BBR flow, which is entitled to half of the line."""
        self._bulk(Bbr(self._sim, self.modem), start_s, stop_s)

    def video(self, fraction: float = 0.25) -> None:
        """Bursts of TCP that average this fraction of the line."""
        self.other = Cubic(self._sim, self.modem)
        self.other.stream(fraction * self._rate)
        self._reserve(fraction * self._rate)

    def call(self, mbit: float = 1) -> None:
        self.other = Call(self._sim, self.modem, mbit * MBIT)
        self._reserve(mbit * MBIT)

    def longer(self, ms: float = 60) -> None:
        """Every path suddenly becomes longer by this much each way."""
        self.changes_at = self._sim.now + SUDDEN_TROUBLE_AT_S
        self._sim.after(SUDDEN_TROUBLE_AT_S, lambda: self._lengthen(ms / 1000))

    def handover(self, ms: float = 60) -> None:
        """A move from Wi-Fi to mobile data: longer paths, and a new address."""
        self.longer(ms)
        self._sim.after(SUDDEN_TROUBLE_AT_S, self._machine.change_address)

    def wander(self, ms: float = 60, every_s: float = 15, level_s: float = 0) -> None:
        """The radio's delay keeps taking a new level, of up to `ms` each way, without any queue."""
        new_level_s = self._random.uniform(0, ms / 1000)
        self._lengthen(new_level_s - level_s)
        self._sim.after(every_s, lambda: self.wander(ms, every_s, new_level_s))

    def swing(self, every_s: float = 3, factor: float = 10) -> None:
        """The rate keeps jumping between the full rate and a fraction of it."""
        self._vary(lambda rate: self._rate / factor if rate == self._rate else self._rate, every_s)

    def mobile(self, spread: float = 0.25) -> None:
        """The rate is a random walk around half of the full rate, with fades, like a trace from a bus."""

        def step(rate: float) -> float:
            if self._random.random() < 0.01:
                return self._rate / 50
            pulled = rate * math.pow(self._rate / 2 / rate, 0.15)
            return min(self._rate, pulled * self._random.lognormvariate(0, spread))

        self._vary(step, 0.25)

    def policer(self, burst_kb: float = 64) -> None:
        self._replace_modem(Policer(self._rate, burst_kb * 1000))

    def codel(self) -> None:
        self._replace_modem(Codel(self._rate, self.modem.buffer))

    def _replace_modem(self, modem: Fifo) -> None:
        setattr(self._machine, self._direction, modem)

    def _reserve(self, taken: float) -> None:
        self.fair_rates = [(at, max(rate / 2, rate - taken)) for at, rate in self.fair_rates]

    def _bulk(self, flow: Tcp, start_s: float, stop_s: float) -> None:
        self.other = flow
        self._sim.after(start_s, lambda: flow.write(math.inf))
        self.fair_rates.append((self._sim.now + start_s, self._rate / 2))
        if stop_s < math.inf:
            self.changes_at = self._sim.now + stop_s
            self._sim.after(stop_s, flow.stop)
            self.fair_rates.append((self.changes_at, self._rate))

    def _lengthen(self, seconds: float) -> None:
        for other in self._sim.machines.values():
            self._sim.route(self._machine, other).delay += seconds
            self._sim.route(other, self._machine).delay += seconds

    def _vary(self, next_rate: Callable[[float], float], every_s: float) -> None:
        at, rate = self.fair_rates[0]
        while at < self._sim.now + SCHEDULE_LENGTH_S:
            at, rate = at + self._random.uniform(0.5, 1.5) * every_s, next_rate(rate)
            self.fair_rates.append((at, rate))
        self._replace_modem(Varying(self.fair_rates, self.modem.buffer * self._rate))
