"""The model of the volunteer internet, the same as in yardstick/wan.c.

A datagram passes the sender's uplink FIFO, the pair's loss and delay, and the receiver's downlink FIFO.
Reordering is an addition to that model, and is off unless a `Weather` asks for it.
"""

from dataclasses import dataclass
from random import Random

MBIT = 125_000  # The bytes per second in one megabit per second.
HEADERS = 28  # The bytes of IPv4 and UDP headers on each datagram.

Range = float | tuple[float, float]


class Fifo:
    """A modem's first-in, first-out queue, modelled by the time at which it next becomes idle."""

    __slots__ = ("buffer", "bytes", "dropped", "idle_at", "packets", "rate", "waited")

    def __init__(self, rate: float, buffer: float) -> None:
        self.rate = rate  # The modem's rate in bytes per second, including headers.
        self.buffer = buffer  # The queue's length in seconds. A packet that would wait longer is dropped.
        self.idle_at = 0.0
        self.bytes = self.packets = self.dropped = 0
        self.waited = 0.0  # The total seconds that all packets have waited in this queue.

    def admit(self, size: int, now: float) -> float | None:
        """Queues a packet. Returns when its transmission starts, or None if the queue is full."""
        start = self.idle_at
        if start <= now:
            start = now
        elif start - now > self.buffer:
            self.dropped += 1
            return None
        self.idle_at = start + size / self.rate
        self.packets += 1
        self.bytes += size
        self.waited += start - now
        return start

    def delay(self, now: float) -> float:
        return max(0.0, self.idle_at - now)


class Route:
    """The delay, loss and reordering in one direction between two simulated machines."""

    def __init__(
        self,
        delay: float,
        loss: float = 0.0,
        jitter: float = 0.0,
        burst: float = 1.0,
        reorder: float = 0.0,
        max_hold: float = 0.0,
    ) -> None:
        self.delay, self.loss, self.jitter = delay, loss, jitter
        self.burst = burst  # The mean number of consecutive packets in a burst of loss.
        self.reorder = reorder  # The fraction of packets that are delayed, so that others overtake them.
        self.max_hold = max_hold  # The longest extra delay of a reordered packet, in seconds.
        self.packets = 0
        self._losing = False
        self._last_arrival = 0.0

    def carry(self, sent: float, random: Random) -> float | None:
        """Returns the arrival time of a packet sent at the time `sent`, or None if the packet is lost."""
        self.packets += 1
        if self.burst <= 1:
            if random.random() < self.loss:
                return None
        else:
            # The Gilbert model loses packets in bursts, at the same overall loss rate.
            stay = 1 - 1 / self.burst
            self._losing = random.random() < (stay if self._losing else self._chance_of_a_run())
            if self._losing:
                return None
        arrival = sent + self.delay
        if self.jitter:
            # Jitter does not reorder packets: none arrives before the previous one.
            arrival = self._last_arrival = max(self._last_arrival, arrival + random.random() * self.jitter)
        if self.reorder and random.random() < self.reorder:
            arrival += random.random() * self.max_hold
        return arrival

    def _chance_of_a_run(self) -> float:
        return self.loss / (self.burst * (1 - self.loss)) if self.loss < 1 else 1.0


@dataclass(frozen=True, slots=True)
class Weather:
    """The network conditions between simulated machines.

    Each pair of machines draws its values once from any range given. Times are in seconds, and probabilities
    are between 0 and 1.
    """

    rtt: Range = 0.1
    loss: Range = 0.0
    jitter: Range = 0.0
    burst: float = 1.0
    garble: float = 0.0  # The fraction of datagrams that arrive with one bit flipped.
    duplicate: float = 0.0  # The fraction of datagrams that arrive a second time, up to half a second later.
    # `reorder` tests links that reorder datagrams, and has exposed two bugs (journal/mutations.md). It is off
    # so that it draws no random numbers, and existing seeds keep their runs. Turn it on to test a control
    # loop.
    reorder: float = 0.0  # The fraction of datagrams that are delayed, so that later datagrams overtake them.
    max_hold: float = 0.02  # The longest extra delay of a reordered datagram, in seconds.

    def route(self, seed: int, one: str, other: str) -> Route:
        """Draws the route between two machines.

        The result depends only on the seed and the two names, so it is the same in both directions.
        """
        random = Random(f"{seed} {min(one, other)} {max(one, other)}")
        rtt, loss, jitter = (draw(value, random) for value in (self.rtt, self.loss, self.jitter))
        return Route(rtt / 2, loss, jitter, self.burst, self.reorder, self.max_hold)


def draw(value: Range, random: Random) -> float:
    return random.uniform(*value) if isinstance(value, tuple) else value
