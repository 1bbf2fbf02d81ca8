"""Decides when a reader turns from UDP to TCP, whom it may reach that way, and when it turns back.

TCP is tried only while no datagram at all is arriving, and only to the reader's own download guards and the
authorities. Guards are never chosen for whether they accept it, so blocking UDP steers nobody to new ones.
"""

import math
from collections.abc import Callable

from lanternfish.directory import Relay, Side
from lanternfish.directory.client import DirectoryClient
from lanternfish.host import Host, evict_oldest_entries
from lanternfish.link import Links
from lanternfish.link.cell import SESSION_INDEX_SIZE
from lanternfish.link.handshake import pad_to_cell_size
from lanternfish.onion import CircuitManager
from lanternfish.onion.circuit import GUARD_SILENCE_TIMEOUT_S
from lanternfish.wire import Address

# UDP is suspected once two neighbours have owed an answer for this long. A stream then opens before the
# waiting circuits give up. One neighbour alone may be dead, so it gets the time in which others are asked.
SUSPECT_UDP_AFTER_S, SUSPECT_UDP_ALONE_AFTER_S = 1.4, 4.5
MAX_TRACKED_NEIGHBOURS = 64  # Beyond this many, the earliest is forgotten.
# UDP is probed at intervals that double within this range. They start again from the shortest only if UDP has
# since worked for a while, so that a network that passes the first few datagrams does not cause flapping.
MIN_UDP_PROBE_INTERVAL_S, MAX_UDP_PROBE_INTERVAL_S = 0.5, 30.0
UDP_PROVEN_AFTER_S = 60.0
# When UDP returns, the guards have this long to answer before their silence counts against them.
RETURN_GRACE_S = 10.0

TCP_MESSAGE = "This network lets no UDP through, so downloads use TCP, which starts more slowly."
UDP_MESSAGE = "UDP gets through again, and is back in use."
SHARING_NEEDS_UDP = (
    "this network blocks UDP, so this machine can download, but cannot share until UDP returns"
)


class TcpFallback:
    """A user's choice between UDP and TCP. The driver's dialler asks it, and reports each stream's fate."""

    def __init__(
        self,
        host: Host,
        links: Links,
        directory_client: DirectoryClient,
        circuits_in_use: Callable[[Side, float], CircuitManager | None],
    ) -> None:
        self.links = links
        self.is_udp_blocked = False  # Whether a stream has opened while UDP was silent.
        # The dialler sets these. The second sends by UDP even to an address that has a stream.
        self.has_route: Callable[[Address], bool] = lambda address: False
        self.send_by_udp: Callable[[bytes, Address], object] = lambda datagram, address: None
        self.on_udp_returned: Callable[[float], object] = lambda now: None
        self._host = host
        self._directory_client, self._circuits_in_use = directory_client, circuits_in_use
        self._arrivals = 0
        self._owed_since: dict[Address, float] = {}  # The neighbours asked since the last arrival, in order.
        self._asked_at = -math.inf
        # From when each guard's silence is its own fault, because TCP has had its chance too.
        self._tried_at: dict[Address, float] = {}
        self._returned_at = -math.inf
        self._has_warned_seeder = False
        self._probe_index = b""
        self._probe_interval_s = MIN_UDP_PROBE_INTERVAL_S
        self._probe_timer = host.timer(self._probe)
        links.on_answer_owed, links.on_stray_reset = self._on_answer_owed, self._on_stray_reset

    @property
    def transport(self) -> str:
        return "tcp" if self.is_udp_blocked else "udp"

    @property
    def wants_streams(self) -> bool:
        if self.is_udp_blocked:
            return True
        if self._arrivals != self._host.streams.count_arrivals() or not self._owed_since:
            return False
        first_s, *others_s = (self._asked_at - since for since in self._owed_since.values())
        if first_s < self._wait_for_ipv6_s():
            return False
        return first_s >= SUSPECT_UDP_ALONE_AFTER_S or max(others_s, default=0) >= SUSPECT_UDP_AFTER_S

    def key_to_dial(self, address: Address, now: float) -> bytes | None:
        """Returns the link key of the node at an address, if a stream to it is allowed."""
        downloads = self._circuits_in_use(Side.DOWNLOAD, now)
        for guard in downloads.paths.sampled_guards(now) if downloads else ():
            if address in guard.addresses:
                return guard.key
        if downloads or not self._directory_client.current:
            for member in self._directory_client.network.authorities:
                if address in member.addresses:
                    return member.key.link
        return None

    def excuses(self, guard: Relay, now: float) -> bool:
        """Whether a guard's silence may be due to the block, so that no other guard should replace it."""
        if self.is_udp_blocked:
            return all(now < self._tried_at.get(address, math.inf) for address in guard.addresses)
        return now < self._returned_at + RETURN_GRACE_S

    def on_stream_opened(self, address: Address, now: float) -> None:
        if not self.is_udp_blocked:
            self.is_udp_blocked, self._has_warned_seeder = True, False
            self._tried_at.clear()
            self._host.report("transport", transport="tcp", message=TCP_MESSAGE)
            if now > self._returned_at + UDP_PROVEN_AFTER_S:
                self._probe_interval_s = MIN_UDP_PROBE_INTERVAL_S
            self._probe_timer.set(now + self._probe_interval_s)
        self.on_dial_ended(address, now + GUARD_SILENCE_TIMEOUT_S)

    def on_dial_ended(self, address: Address, now: float) -> None:
        self._tried_at[address] = now
        evict_oldest_entries(self._tried_at, MAX_TRACKED_NEIGHBOURS)

    def on_stream_lost(self, address: Address) -> None:
        """Gives a guard that has carried circuits another chance, since the line may have changed."""
        self._tried_at.pop(address, None)

    def _wait_for_ipv6_s(self) -> float:
        """UDP over IPv6 has its turn first, because it serves for sharing too."""
        client = self._directory_client
        addresses = filter(None, (member.address6 for member in client.network.authorities))
        return client.connectivity.ipv6_trial_s if any(map(self.has_route, addresses)) else 0

    def _on_answer_owed(self, address: Address, now: float) -> None:
        streams = self._host.streams
        if self._arrivals != (arrivals := streams.count_arrivals()):
            self._arrivals, self._owed_since = arrivals, {}
        if address in self._owed_since:  # A first request has had no time to be answered.
            self._asked_at = now
            if streams.start_dialler and self.wants_streams:
                streams.start_dialler(self)
        elif len(self._owed_since) < MAX_TRACKED_NEIGHBOURS:
            self._owed_since[address] = now

    def _probe(self, now: float) -> None:
        """Sends each present neighbour a cell of no link by UDP, which it answers with a RESET."""
        host = self._host
        self._probe_index = host.random.randbytes(SESSION_INDEX_SIZE)
        for address in self.links.open_outgoing_addresses():
            self.send_by_udp(pad_to_cell_size(self._probe_index, host.random), address)
        self._probe_interval_s = min(2 * self._probe_interval_s, MAX_UDP_PROBE_INTERVAL_S)
        self._probe_timer.set(now + self._probe_interval_s)
        if not self._has_warned_seeder and self._circuits_in_use(Side.SEED, now):
            self._has_warned_seeder = True
            host.report("warning", message=f"Nothing is being seeded: {SHARING_NEEDS_UDP}.")

    def _on_stray_reset(self, index: bytes, now: float) -> None:
        # A RESET that came over a stream proves nothing, and only a hostile guard would send one.
        if self.is_udp_blocked and index == self._probe_index and not self._host.streams.lag_s:
            self.is_udp_blocked, self._returned_at, self._probe_index = False, now, b""
            self._probe_timer.cancel()
            self._host.report("transport", transport="udp", message=UDP_MESSAGE)
            self.on_udp_returned(now)
