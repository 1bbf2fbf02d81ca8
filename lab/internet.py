"""The model of the volunteer internet, the same as in yardstick/wan.c.

A datagram passes the sender's uplink FIFO, the pair's loss and delay, and the receiver's downlink FIFO.
Reordering is an addition to that model, and is off unless a `Weather` asks for it.
"""

from dataclasses import dataclass
from random import Random

MBIT = 125_000  # bytes a second
HEADERS = 28  # IPv4 and UDP

Range = float | tuple[float, float]


class Fifo:
    """A modem's queue, which is just the time at which it next falls idle."""

    __slots__ = ("buffer", "bytes", "dropped", "idle_at", "packets", "rate", "waited")

    def __init__(self, rate: float, buffer: float) -> None:
        self.rate = rate  # bytes a second, headers included
        self.buffer = buffer  # a packet that would wait more seconds than this is dropped
        self.idle_at = 0.0
        self.bytes = self.packets = self.dropped = 0
        self.waited = 0.0  # seconds, summed over packets

    def admit(self, size: int, now: float) -> float | None:
        """When the packet's turn starts, or None if the queue is full. It has left by `idle_at`."""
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


@dataclass(slots=True)
class Route:
    """One direction between two machines."""

    delay: float
    loss: float = 0.0
    jitter: float = 0.0
    burst: float = 1.0  # the mean length of a run of losses
    reorder: float = 0.0  # the fraction of packets that are held back, so that later ones overtake them
    max_hold: float = 0.0  # the longest time for which a packet is held back
    packets: int = 0
    _losing: bool = False
    _last_arrival: float = 0.0

    def carry(self, sent: float, random: Random) -> float | None:
        """When a packet arrives, or None if it is lost."""
        self.packets += 1
        if self.burst <= 1:
            if random.random() < self.loss:
                return None
        else:
            # Gilbert's model: runs of losses, at the same overall rate.
            stay = 1 - 1 / self.burst
            self._losing = random.random() < (stay if self._losing else self._chance_of_a_run())
            if self._losing:
                return None
        arrival = sent + self.delay
        if self.jitter:
            # Jitter keeps the order.
            arrival = self._last_arrival = max(self._last_arrival, arrival + random.random() * self.jitter)
        if self.reorder and random.random() < self.reorder:
            arrival += random.random() * self.max_hold
        return arrival

    def _chance_of_a_run(self) -> float:
        return self.loss / (self.burst * (1 - self.loss)) if self.loss < 1 else 1.0


@dataclass(frozen=True, slots=True)
class Weather:
    """What routes are like. Each pair of machines draws once from a range. Seconds, and shares of 1."""

    rtt: Range = 0.1
    loss: Range = 0.0
    jitter: Range = 0.0
    burst: float = 1.0
    garble: float = 0.0  # datagrams with one bit flipped
    duplicate: float = 0.0  # datagrams that come again up to half a second later
    reorder: float = 0.0  # datagrams that are held back, so that later ones overtake them
    max_hold: float = 0.02  # the longest time for which a datagram is held back

    def route(self, seed: int, one: str, other: str) -> Route:
        """The same both ways, and whatever the order in which pairs first speak."""
        random = Random(f"{seed} {min(one, other)} {max(one, other)}")
        rtt, loss, jitter = (draw(value, random) for value in (self.rtt, self.loss, self.jitter))
        return Route(rtt / 2, loss, jitter, self.burst, self.reorder, self.max_hold)


def draw(value: Range, random: Random) -> float:
    return random.uniform(*value) if isinstance(value, tuple) else value
