"""Finds out how much UDP gets through to one neighbour, since one datagram may pass where no download can."""

from collections.abc import Callable

from lanternfish.host import Host
from lanternfish.link import Uplink
from lanternfish.link.cell import SESSION_INDEX_SIZE
from lanternfish.link.handshake import pad_to_cell_size
from lanternfish.wire import Address

TRIAL_PROBES = 32  # A relay answers so many at once.
# Probes are this far apart, or take this fraction of a slower uplink.
PROBE_SPACING_S, PROBE_UPLINK_FRACTION = 0.025, 0.5
LAST_ANSWER_TIMEOUT_S = 1.5


class UdpTrial:
    """Sends a train of cells of no link, each of which the neighbour answers with a RESET.

    It calls `on_end` once `needed` have been answered, or no more answers can come.
    """

    def __init__(
        self,
        host: Host,
        uplink: Uplink,
        send: Callable[[bytes, Address], object],
        address: Address,
        needed: int,
        on_end: Callable[["UdpTrial", float], None],
        now: float,
    ) -> None:
        self.address, self.answers = address, 0
        self.index = host.random.randbytes(SESSION_INDEX_SIZE)
        self._host, self._uplink, self._send, self._on_end = host, uplink, send, on_end
        self._needed, self._unsent = needed, TRIAL_PROBES
        self._timer = host.timer(self._step, now)

    @property
    def has_passed(self) -> bool:
        return self.answers >= self._needed

    def on_answer(self, now: float) -> None:
        self.answers += 1
        if self.has_passed:
            self._timer.set(now)

    def cancel(self) -> None:
        self._timer.cancel()

    def _step(self, now: float) -> None:
        uplink = self._uplink
        if self.has_passed or not self._unsent:
            self._on_end(self, now)
        elif now < uplink.held_until:
            self._timer.set(uplink.held_until)
        else:
            self._unsent -= 1
            self._send(pad_to_cell_size(self.index, self._host.random), self.address)
            uplink.count_departure(now)
            uplink.postpone(uplink.estimator.spacing, now)
            spacing_s = max(PROBE_SPACING_S, uplink.estimator.spacing / PROBE_UPLINK_FRACTION)
            self._timer.set(now + (spacing_s if self._unsent else LAST_ANSWER_TIMEOUT_S))
