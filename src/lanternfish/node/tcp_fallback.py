"""Decides when a reader turns from UDP to TCP, whom it may reach that way, and when it turns back.

TCP is tried only while no datagram at all is arriving, and only to the reader's own download guards and the
authorities. Guards are never chosen for whether they accept it, so blocking UDP steers nobody to new ones.
"""

import math
from collections.abc import Callable, Collection
from typing import NamedTuple

from lanternfish.directory import Relay, Side
from lanternfish.directory.client import DirectoryClient, PathSelector
from lanternfish.directory.client.connectivity import UDP_SUSPECTED
from lanternfish.host import Host, evict_oldest_entries
from lanternfish.link import Links
from lanternfish.link.cell import SESSION_INDEX_SIZE
from lanternfish.link.encrypted.handshake import pad_to_cell_size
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
FORGET_BLOCK_AFTER_S = 120.0  # An idle node probes nobody, so it reports a block only for this long.

TCP_MESSAGE = "This network lets no UDP through, so downloads use TCP, which starts more slowly."
UDP_MESSAGE = "UDP gets through again, and is back in use."
SHARING_NEEDS_UDP = (
    "this network blocks UDP, so this machine can download, but cannot share until UDP returns"
)
NO_GUARD_BY_TCP_MESSAGE = (
    "this network blocks UDP, and none of your entry relays can be reached over TCP. Trying others would let"
    " the network steer you to its own relay, so try another network"
)
CARRIES_NOTHING = "it connects but carries nothing, as when a line drops large packets"
GIVE_UP_ADVICE = (
    "Sharing needs UDP, and downloads need either that or TCP. Waiting will not lift a block, so try another"
    " network; `lanternfish doctor` also checks the network file and connection"
)


class DialFailure(NamedTuple):
    """Why a stream did not open. Of several, the greatest is the one on which the user can best act."""

    is_setting_at_fault: bool = False  # Whether the proxy's address or password must be corrected.
    is_by_proxy: bool = False
    is_for_https_port: bool = False  # Most proxies refuse every other port, whoever asks.
    text: str = ""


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
        self.being_dialled: Collection[Address] = ()
        self._host = host
        self._directory_client, self._circuits_in_use = directory_client, circuits_in_use
        self._arrivals = 0
        self._owed_since: dict[Address, float] = {}  # The neighbours asked since the last arrival, in order.
        self._asked_at = -math.inf
        self._failures: dict[Address, DialFailure] = {}  # Of the latest call to each, in the present block.
        # From when each guard's silence is its own fault, because TCP has had its chance too.
        self._tried_at: dict[Address, float] = {}
        self._returned_at = self._active_at = self._probed_at = -math.inf
        self._has_warned_seeder = False
        self._probe_index = b""
        self._streamed_to: Address | None = None  # Where the latest stream opened.
        self._probe_interval_s = MIN_UDP_PROBE_INTERVAL_S
        self._probe_timer = host.timer(self._probe)
        directory_client.connectivity.explain_block = self.explain_block
        links.on_answer_owed, links.on_stray_reset = self._on_answer_owed, self._on_stray_reset

    @property
    def transport(self) -> str | None:
        """It is None if UDP was blocked, and the node has long been idle and cannot know."""
        if not self.is_udp_blocked:
            return "udp"
        return "tcp" if self._probed_at < self._active_at + FORGET_BLOCK_AFTER_S else None

    @property
    def failure(self) -> DialFailure:
        return max(self._failures.values(), default=DialFailure())

    def warning(self, now: float) -> str | None:
        is_needed = self.is_udp_blocked and self._circuits_in_use(Side.SEED, now)
        return f"Nothing is being seeded: {SHARING_NEEDS_UDP}." if is_needed else None

    def explain_block(self) -> str:
        """Says what has been tried while nobody answers. Advice is given only once nothing is left to try."""
        if self.failure.is_setting_at_fault:
            return f"{UDP_SUSPECTED}, and {self.failure.text}"
        now = max(self._host.now, self._asked_at)
        may_dial = any(self.key_to_dial(address, now) for address in self._owed_since)
        has_tried = self._failures and self._failures.keys() >= {*self.being_dialled}
        if self._host.streams.start_dialler and may_dial and not has_tried:
            return f"{UDP_SUSPECTED}. TCP is being tried"
        if self.failure.is_by_proxy:
            return f"{UDP_SUSPECTED}, and {self.failure.text}. {GIVE_UP_ADVICE}"
        return f"{UDP_SUSPECTED}. {GIVE_UP_ADVICE}"

    def wait_reason(self, paths: PathSelector) -> str | None:
        """Says why one side can build no circuit, if a known block of UDP is the cause."""
        if not self.is_udp_blocked:
            return None
        if paths.side is Side.SEED:
            return SHARING_NEEDS_UDP
        if not paths.guards.are_all_dead() or any(self.excuses(one, self._host.now) for one in paths.sample):
            return None
        return self.explain_block() if self.failure.is_setting_at_fault else NO_GUARD_BY_TCP_MESSAGE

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
        self._failures = {at: each for at, each in self._failures.items() if each.text == CARRIES_NOTHING}
        self._active_at, self._streamed_to = now, address
        self._note_tried(address, now + GUARD_SILENCE_TIMEOUT_S)

    def on_dial_failed(self, address: Address, failure: DialFailure, now: float) -> None:
        self._failures[address] = failure
        evict_oldest_entries(self._failures, MAX_TRACKED_NEIGHBOURS)
        self._note_tried(address, now)

    def use_proxy_settings(self, variables: dict[str, str]) -> None:
        """Has later calls try the proxy of a command's environment, before this process's own."""
        if variables not in self._host.streams.proxy_settings:
            self._failures.clear()
        self._host.streams.add_proxy_settings(variables)

    def _note_tried(self, address: Address, now: float) -> None:
        self._tried_at[address] = now
        evict_oldest_entries(self._tried_at, MAX_TRACKED_NEIGHBOURS)

    def on_stream_lost(self, address: Address) -> None:
        """Gives a guard that has carried circuits another chance, since the line may have changed."""
        self._tried_at.pop(address, None)

    def _wait_for_ipv6_s(self) -> float:
        """UDP over IPv6 has its turn first, because it serves for sharing too."""
        client = self._directory_client
        if client.current and Side.DOWNLOAD not in client.current.sides_with_ipv6:
            return 0
        addresses = filter(None, (member.address6 for member in client.network.authorities))
        return client.connectivity.ipv6_trial_s if any(map(self.has_route, addresses)) else 0

    def _on_answer_owed(self, address: Address, now: float) -> None:
        streams = self._host.streams
        if self._arrivals != (arrivals := streams.count_arrivals()):
            self._arrivals, self._owed_since = arrivals, {}
            if not self.is_udp_blocked or self.failure.text == CARRIES_NOTHING:
                self._failures.clear()
        if address in self._owed_since:  # A first request has had no time to be answered.
            self._asked_at = now
            if streams.start_dialler and self.wants_streams:
                streams.start_dialler(self)
        elif len(self._owed_since) < MAX_TRACKED_NEIGHBOURS:
            self._owed_since[address] = now

    def _probe(self, now: float) -> None:
        """Sends each linked guard, or else the latest stream's end, a UDP cell that draws a RESET."""
        host, client = self._host, self._directory_client
        self._probed_at = now
        if any(self._circuits_in_use(side, now) for side in Side):
            self._active_at = now
        self._probe_index = host.random.randbytes(SESSION_INDEX_SIZE)
        linked = self.links.open_outgoing_addresses()
        addresses = [each for each in linked if client.lists_address(each) or not client.current]
        if not addresses and self._streamed_to and self.key_to_dial(self._streamed_to, now):
            addresses = [self._streamed_to]  # Every guard may be dead, and spares wait for the block to end.
        for address in addresses:
            self.send_by_udp(pad_to_cell_size(self._probe_index, host.random), address)
        self._probe_interval_s = min(2 * self._probe_interval_s, MAX_UDP_PROBE_INTERVAL_S)
        self._probe_timer.set(now + self._probe_interval_s)
        if not self._has_warned_seeder and (warning := self.warning(now)):
            self._has_warned_seeder = True
            host.report("warning", message=warning)

    def _on_stray_reset(self, index: bytes, now: float) -> None:
        # A RESET that came over a stream proves nothing, and only a hostile guard would send one.
        if self.is_udp_blocked and index == self._probe_index and not self._host.streams.lag_s:
            self.is_udp_blocked, self._returned_at, self._probe_index = False, now, b""
            self._probe_timer.cancel()
            self._host.report("transport", transport="udp", message=UDP_MESSAGE)
            self.on_udp_returned(now)
