"""Packet-level models of a household's other traffic, which shares one modem's queue with a node."""

import math
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from lab.internet import Fifo
from lab.simulator import Simulator

PACKET_BYTES = 1500
SERVER_RTT_S = 0.02  # The household's servers are nearby, which makes their flows as aggressive as they come.
INITIAL_WINDOW = 10.0
CUBIC_BETA, CUBIC_C = 0.7, 0.4
BBR_STARTUP_GAIN = 2.89
BBR_GAIN_CYCLE = (1.25, 0.75, 1, 1, 1, 1, 1, 1)
BBR_MIN_RTT_LIFETIME_S = 10.0
BBR_PROBE_RTT_S = 0.2
VIDEO_SEGMENT_S = 4.0
CALL_PACKET_INTERVAL_S = 0.01


class Flow:
    """Counts what one of the household's programs puts through the modem."""

    def __init__(self, sim: Simulator, modem: Fifo) -> None:
        self.bytes = self.packets = self.dropped = 0
        self._sim, self._modem = sim, modem

    def _transmit(self, size: int) -> bool:
        if self._modem.admit(size, self._sim.now) is None:
            self.dropped += 1
            return False
        self.packets += 1
        self.bytes += size
        return True

    def _at(self, due: float, action: Callable[[], object]) -> None:
        # `Simulator.after` would poll every node after each packet.
        self._sim._schedule(due, lambda _: action(), None)


class Call(Flow):
    """A call over UDP, which never slows down."""

    def __init__(self, sim: Simulator, modem: Fifo, rate: float) -> None:
        super().__init__(sim, modem)
        self._size = int(rate * CALL_PACKET_INTERVAL_S)
        self._speak()

    def _speak(self) -> None:
        self._transmit(self._size)
        self._at(self._sim.now + CALL_PACKET_INTERVAL_S, self._speak)


class _Packet(NamedTuple):
    sent_at: float
    acknowledged_before: int
    is_lost: bool


class Tcp(Flow):
    """A window of packets in flight. A loss is noticed when the packet's acknowledgement would have come."""

    def __init__(self, sim: Simulator, modem: Fifo) -> None:
        super().__init__(sim, modem)
        self._window = INITIAL_WINDOW
        self._gap_s = self._next_at = 0.0  # The pacing interval, and the time of the next packet.
        self._is_waiting = False
        self._unsent_bytes = 0.0
        self._in_flight = self._acknowledged = 0

    def write(self, size: float) -> None:
        if not self._in_flight:
            self._restart()
        self._unsent_bytes += size
        self._send()

    def stop(self) -> None:
        self._unsent_bytes = -math.inf

    def stream(self, rate: float) -> None:
        """Sends a video's segments, each as fast as the line allows."""
        self.write(rate * VIDEO_SEGMENT_S)
        self._at(self._sim.now + VIDEO_SEGMENT_S, lambda: self.stream(rate))

    def _send(self) -> None:
        now = self._sim.now
        while self._unsent_bytes > 0 and self._in_flight < self._window and not self._is_waiting:
            if now < self._next_at:
                self._is_waiting = True
                self._at(self._next_at, self._resume)
                return
            self._next_at = now + self._gap_s
            self._unsent_bytes -= PACKET_BYTES
            self._in_flight += 1
            packet = _Packet(now, self._acknowledged, not self._transmit(PACKET_BYTES))
            self._sim._schedule(now + self._modem.delay(now) + SERVER_RTT_S, self._settle, packet)

    def _resume(self) -> None:
        self._is_waiting = False
        self._send()

    def _settle(self, packet: _Packet) -> None:
        self._in_flight -= 1
        if packet.is_lost:
            self._unsent_bytes += PACKET_BYTES
        else:
            self._acknowledged += 1
        self._react(packet, self._sim.now)
        self._send()

    def _restart(self) -> None:
        """Prepares to send after an idle time."""

    def _react(self, packet: _Packet, now: float) -> None:
        raise NotImplementedError


class Cubic(Tcp):
    """RFC 9438, with Linux's slow start after an idle time and its exit from slow start on delay."""

    _threshold = math.inf
    _peak = _reno = _plateau_at = 0.0
    _cut_at = -math.inf

    def _restart(self) -> None:
        self._threshold = max(self._threshold, 0.75 * self._window)
        self._window = min(self._window, INITIAL_WINDOW)
        self._begin_epoch(self._sim.now)

    def _begin_epoch(self, now: float) -> None:
        self._peak, self._reno = max(self._peak, self._window), self._window
        self._plateau_at = now + math.cbrt((self._peak - self._window) / CUBIC_C)

    def _react(self, packet: _Packet, now: float) -> None:
        rtt = now - packet.sent_at
        if packet.is_lost:
            if packet.sent_at > self._cut_at:
                self._peak = self._window * (1 if self._window >= self._peak else (1 + CUBIC_BETA) / 2)
                self._window = self._threshold = max(2.0, CUBIC_BETA * self._window)
                self._cut_at = now
                self._begin_epoch(now)
        elif self._window < self._threshold:
            self._window += 1
            if self._window >= 16 and rtt > SERVER_RTT_S + 0.016:
                self._threshold = self._window
            self._begin_epoch(now)
        elif self._unsent_bytes > 0:
            self._reno += 3 * (1 - CUBIC_BETA) / (1 + CUBIC_BETA) / self._window
            target = min(1.5 * self._window, self._peak + CUBIC_C * (now + rtt - self._plateau_at) ** 3)
            self._window = max(self._reno, self._window + max(0.0, target - self._window) / self._window)


class Bbr(Tcp):
    """The first version of BBR, which Linux ships. It ignores loss."""

    def __init__(self, sim: Simulator, modem: Fifo) -> None:
        super().__init__(sim, modem)
        self._rates = deque([INITIAL_WINDOW / SERVER_RTT_S], maxlen=10)  # Each round's packets a second.
        self._rounds = self._round_ends = 0
        self._is_starting = True
        self._min_rtt, self._min_rtt_at = math.inf, math.inf
        self._probes_rtt_until = -math.inf

    def _react(self, packet: _Packet, now: float) -> None:
        if packet.is_lost:
            return
        rtt, rates = now - packet.sent_at, self._rates
        if packet.acknowledged_before >= self._round_ends:
            self._is_starting &= len(rates) < 4 or max(rates) > 1.25 * rates[-4]
            self._rounds, self._round_ends = self._rounds + 1, self._acknowledged
            rates.append(0.0)
        rates[-1] = max(rates[-1], (self._acknowledged - packet.acknowledged_before) / rtt)
        if has_expired := now > self._min_rtt_at + BBR_MIN_RTT_LIFETIME_S:
            self._probes_rtt_until = now + rtt + BBR_PROBE_RTT_S
        if has_expired or rtt < self._min_rtt:
            self._min_rtt, self._min_rtt_at = rtt, now
        gain = BBR_STARTUP_GAIN if self._is_starting else BBR_GAIN_CYCLE[self._rounds % len(BBR_GAIN_CYCLE)]
        self._gap_s = 1 / (gain * max(rates))
        self._window = 4 + (0 if now < self._probes_rtt_until else max(2, gain) * max(rates) * self._min_rtt)
