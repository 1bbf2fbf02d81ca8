"""A node's table of links, which receives every datagram and passes it to the right link."""

import itertools
import math
from collections import Counter
from collections.abc import Callable, Collection, Container, Iterable
from typing import Any

from lanternfish.crypto import PrivateKey
from lanternfish.host import Host, TokenBucket, budget, no_op_callback
from lanternfish.link import handshake
from lanternfish.link.acceptor import LinkAcceptor
from lanternfish.link.cell import CELL_WIRE_BYTES, SESSION_INDEX_SIZE, CellKind
from lanternfish.link.grants import Grants
from lanternfish.link.incoming import IncomingLink
from lanternfish.link.intake import Intake
from lanternfish.link.late_arrivals import LateArrivals
from lanternfish.link.link import Link, LoopbackLink
from lanternfish.link.meters import ReportReader
from lanternfish.link.outgoing import DummyLink, OutgoingLink
from lanternfish.link.pace import Pace
from lanternfish.link.report_batch import ReportBatch
from lanternfish.link.sealed import SealedLink
from lanternfish.link.sources import IPV6_HOUSEHOLD_BITS, Source, ipv6_number_of, netblock_of, subnet_of
from lanternfish.link.uplink import Uplink
from lanternfish.link.uplink_estimator import NEIGHBOURS_PINGED_FOR_DELAY, UplinkEstimator
from lanternfish.link.user_reports import UserReportReader
from lanternfish.link.witnesses import Witnesses
from lanternfish.wire import Address, sizes

# The limit on incoming links. In a full table, `_loser_in_full_table` chooses which link gives way.
MAX_INCOMING_LINKS = budget.INCOMING_LINKS.max_entries
# The limit for each source, listed relays included. It is generous because many users may share one address
# behind NAT. At the limit, `_loser_in_full_source` chooses which of the source's own links gives way.
MAX_INCOMING_LINKS_PER_NETBLOCK = 128
MAX_EVICTION_CANDIDATES = 128
# A search of the whole table takes about 2 ms, so a flood of handshakes must not cause one each.
FAILED_SEARCH_PAUSE_S = 1.0
# An idle link that was heard this recently may be a newcomer's, which is about to carry its first circuit.
RECENTLY_HEARD_S = 10.0
# The links of listed relays are protected from eviction, up to this fraction of the link table. The rest of
# the table stays available to other nodes, such as users and authorities.
MAX_PROTECTED_LINKS_FRACTION = 0.75

# The rate limit on HELLO retransmissions, across all links that are opening. Retransmissions beyond it are
# skipped.
HELLO_RETRY_UPLINK_FRACTION = 0.05
HELLO_RETRY_BURST = 48  # Enough for all the HELLO retransmissions to two neighbours that never answer.

LOOPBACK_BYTES_PER_S = 1e9


class Links:
    """Opens, accepts and evicts all of one node's links.

    Without an `identity`, the node accepts no incoming links. Without a `ceiling`, the node estimates its
    uplink's rate by itself.
    """

    def __init__(
        self,
        host: Host,
        *,
        identity: PrivateKey | None = None,
        ceiling: float | None = None,
        testing: bool = False,
        max_outgoing: float = math.inf,
    ) -> None:
        """Beyond `max_outgoing` outgoing links, the oldest link that carries no circuits is closed."""
        self.host = host
        self.testing = testing  # On a testing network many nodes share one address, so limits apply per port.
        at_relay = identity is not None
        self.uplink = Uplink(
            host, UplinkEstimator(ceiling, self._ping_other_neighbours, at_relay=at_relay), at_relay=at_relay
        )
        self.downlink = Grants(host, self.uplink)
        self.downlink_witnesses = Witnesses(self._ping_other_neighbours, at_relay=False)
        self.reports = (
            ReportReader(host, self.uplink, self.downlink)
            if at_relay
            else UserReportReader(host, self.uplink, self.downlink_witnesses)
        )
        self.report_batch = ReportBatch(host, self.reports, at_relay)
        self.on_unknown_circuit: Callable[[Link, CellKind, int, bytes, float], None] = (
            self._drop_unknown_circuit
        )
        self.message_handlers: dict[int, Callable[[Link, bytes, float], None]] = {}
        self.is_relay: Callable[[Address], bool] = lambda address: False
        self.is_outbound_relay: Callable[[bytes], bool] = lambda key: False
        # Takes a relay's key or one of its addresses. Returns its main address, or else its argument.
        self.main_address_of: Callable[[Address | bytes], Address | bytes] = lambda relay: relay
        # Whether each reachable relay's newest link to this node is protected from eviction, as standing
        # links always are. Otherwise an attacker could fill a middle relay's link table, and identify a
        # seeder's guard as the only relay whose link had survived.
        self.protects_relay_links = False
        # A callback that says whether the node is overloaded. While it is, only relays may open new links.
        self.is_busy: Callable[[], bool] = lambda: False
        # A callback that receives each outgoing link as it opens, with the neighbour's public key.
        self.on_opened: Callable[[Link, bytes, float], None] = no_op_callback
        # A callback for each round of HELLOs or liveness pings, with the address that should answer.
        self.on_answer_owed: Callable[[Address, float], None] = no_op_callback
        # A callback for each RESET that concerns no link, with the session index that it names.
        self.on_stray_reset: Callable[[bytes, float], None] = no_op_callback
        # Whether a link that this node opened has a relay's vote, although its address is not listed.
        self.trusts_dialled: Callable[[Address], bool] = lambda address: True
        self.is_user = identity is None
        self.public_key = identity.public if identity else b""
        self.behind_nat = self.is_user
        # The links that outbound-only relays keep open to this node, by the relay's public key.
        self.standing: dict[bytes, Link] = {}
        intake = Intake(host, self.downlink, self._receive_outside_links)
        self.receive, self.by_index = intake.receive, intake.by_index
        # The outgoing links that have a handshake in progress, by the index of the future session.
        self.dialling: dict[bytes, OutgoingLink] = {}
        self.by_token: dict[bytes, OutgoingLink] = {}
        self.held = 0  # The number of cells that are waiting for their links to open.
        self._outgoing: dict[tuple[Address, bytes] | DummyLink, OutgoingLink] = {}
        # The incoming links, oldest first, each with its opener's address, source and IPv6 number.
        self._incoming: dict[SealedLink, tuple[Address, Source, int]] = {}
        self._by_source: dict[Source, dict[SealedLink, None]] = {}
        self._links_per_subnet: Counter[Source] = Counter()  # Listed relays are not counted.
        self._late_arrivals = LateArrivals()
        self._newest_by_address: dict[Address, SealedLink] = {}
        # The relays' links that are protected from eviction when the link table is full.
        self._protected: set[SealedLink] = set()
        self._may_search_table_at = -math.inf
        self._max_outgoing = max_outgoing
        self._hello_retries = TokenBucket(HELLO_RETRY_BURST)
        self._loop: LoopbackLink | None = None
        self._acceptor = identity and LinkAcceptor(
            host,
            identity,
            self.uplink,
            self.new_session_index,
            lambda address: self.is_relay(address),
            lambda: self.is_busy(),
            testing,
        )

    def _receive_outside_links(self, datagram: bytes, source: Address, now: float) -> None:
        if len(datagram) != sizes.CELL_SIZE:
            if not (self._acceptor and self._acceptor.answer_probe(datagram, source, now)):
                self.host.drops["wrong size"] += 1
        elif dialling := self.dialling.get(datagram[:SESSION_INDEX_SIZE]):
            dialling.on_handshake_reply(datagram, now)
        elif self._acceptor and datagram[:SESSION_INDEX_SIZE] in self._acceptor.half_open:
            self._admit(self._acceptor, datagram, source, now)
        elif token := handshake.read_link_reset(datagram):
            if forgotten := self.by_token.get(token):
                forgotten.on_reset_received(now)
            else:
                self.on_stray_reset(datagram[:SESSION_INDEX_SIZE], now)
        elif self._acceptor:
            self._acceptor.receive(datagram, source, now)
        else:
            self.host.drops["unknown link"] += 1

    def connect(self, address: Address, key: bytes, now: float, *, low_retry: bool = False) -> Link:
        """Returns the link to a neighbour, starting a handshake if there is none.

        The link may not be open yet.

        With `low_retry`, the link retransmits its handshake and pings less often.
        """
        if self._acceptor and key == self._acceptor.identity.public:
            if not self._loop or self._loop.closed:
                self._loop = LoopbackLink(
                    self,
                    Uplink(self.host, UplinkEstimator(LOOPBACK_BYTES_PER_S, self._ping_other_neighbours)),
                    address,
                    now,
                )
            return self._loop
        if (address, key) not in self._outgoing:
            self._close_idle(self._outgoing.values(), self._max_outgoing * self.host.room - 1, now)
            self._outgoing[address, key] = OutgoingLink(self, address, key, now, low_retry=low_retry)
            if self.is_user:
                self._outgoing[address, key].grant.shared_pace = Pace()
        return self._outgoing[address, key]

    def source_of(self, link: Link) -> Source:
        """Returns the party that is charged for what a link uses. It is a `str` unless it is a relay."""
        if self.is_relay(link.address):
            return link.address
        if link.neighbour_key and self.is_outbound_relay(link.neighbour_key):
            return link.neighbour_key
        return netblock_of(link.address, self.testing)

    def accept_reachability_calls(self, admits_call: Callable[[bytes, float], bool]) -> None:
        """Answers the reachability calls that `admits_call` accepts, even beyond the RESET rate limit."""
        assert self._acceptor, "only a node that accepts links can be called"
        self._acceptor.admits_call = admits_call

    def close_if_unused(self, address: Address, key: bytes, now: float) -> bool:
        """Closes the link to a neighbour, unless a circuit is using it. Returns whether no link remains."""
        if (link := self._outgoing.get((address, key))) and not link.circuits:
            link.close(now)
        return not (link and link.circuits)

    def handshake(
        self, address: Address, key: bytes, now: float, done: Callable[[float | None, float], object]
    ) -> None:
        """Opens a link to a neighbour, or performs a dummy handshake if the link already exists.

        `done` receives the handshake's round-trip time, or None if the handshake failed.
        """
        link: Link
        if (address, key) in self._outgoing:
            self._close_idle(self._outgoing.values(), self._max_outgoing * self.host.room - 1, now)
            link = DummyLink(self, address, key, now)
            self._outgoing[link] = link
        else:
            link = self.connect(address, key, now)
        if isinstance(link, OutgoingLink):
            link.on_handshake = done
        else:
            # A relay's link to itself needs no handshake, so it is reported as instantaneous.
            self.host.timer(lambda now: done(0.0, now), now)

    def has_received_since(self, then: float) -> bool:
        """Whether any open outgoing link has received a cell since the given time."""
        return any(link.is_open and link.heard_at > then for link in self._outgoing.values())

    def has_heard_anybody_since(self, then: float) -> bool:
        """Like `has_received_since`, but incoming links count too."""
        return self.has_received_since(then) or any(link.heard_at > then for link in self._incoming)

    def open_outgoing_addresses(self) -> list[Address]:
        return [link.address for link in self._outgoing.values() if link.is_open]

    def ping_any_neighbour(self, now: float) -> None:
        """Pings a random open outgoing link, if there is one."""
        links = [link for link in self._outgoing.values() if link.is_open]
        if links:
            self.host.random.choice(links).ping(now)

    def queued_message_count(self, link: Link) -> int:
        """Counts the messages queued in the uplink for all the links of the source that opened `link`."""
        if isinstance(link, SealedLink) and link in self._incoming:
            return sum(each.queued_message_count for each in self._by_source[self._incoming[link][1]])
        return link.queued_message_count

    def status(self, now: float) -> dict[str, Any]:
        uplink = self.uplink
        return {
            "links": len(self._outgoing) + len(self._incoming),
            "uplink_rate": round(uplink.rate),
            "uplink_utilisation": round(uplink.utilisation, 3),
            "uplink_cuts": uplink.estimator.cuts,
            "queued_cells": uplink.queued,
            "sent_bytes": uplink.sent_bytes,
        }

    def shrink_to_memory_limit(self, now: float) -> None:
        """Closes idle links until the link tables fit the host's memory `room`."""
        self._close_idle(self._incoming, MAX_INCOMING_LINKS * self.host.room, now)
        self._close_idle(self._outgoing.values(), self._max_outgoing * self.host.room, now)
        self.uplink.shrink_to_memory_limit()

    def is_session_index_free(self, index: bytes) -> bool:
        tables = self.by_index, self.dialling, self._acceptor.half_open if self._acceptor else {}
        return not any(index in table for table in tables)

    def new_session_index(self) -> bytes:
        while True:
            if self.is_session_index_free(index := self.host.random.randbytes(SESSION_INDEX_SIZE)):
                return index

    def may_retry_hello(self, now: float) -> bool:
        return self._hello_retries.try_take(
            HELLO_RETRY_UPLINK_FRACTION * self.uplink.rate / CELL_WIRE_BYTES, now
        )

    def remove(self, link: SealedLink) -> None:
        if isinstance(link, OutgoingLink):
            del self._outgoing[link if isinstance(link, DummyLink) else (link.address, link.key)]
            return
        if self.standing.get(link.neighbour_key) is link:
            del self.standing[link.neighbour_key]
        self._protected.discard(link)
        opened_from, source, _ = self._incoming.pop(link)
        if self._newest_by_address.get(opened_from) is link:
            del self._newest_by_address[opened_from]
        del self._by_source[source][link]
        if not self._by_source[source]:
            del self._by_source[source]
        self._count_in_subnet(source, -1)

    def _count_in_subnet(self, source: Source, change: int) -> None:
        if isinstance(source, str):
            self._links_per_subnet[subnet := subnet_of(source)] += change
            if not self._links_per_subnet[subnet]:
                del self._links_per_subnet[subnet]

    def _admit(self, acceptor: LinkAcceptor, datagram: bytes, source: Address, now: float) -> None:
        opened = acceptor.half_open[datagram[:SESSION_INDEX_SIZE]]
        cell = opened.session.opener.open(datagram[SESSION_INDEX_SIZE:])
        if cell is None:
            self.host.drops["forged or repeated cell"] += 1
            return
        acceptor.forget_half_open_link(opened.session.index)
        holder = acceptor.source_at(opened.address)
        if not self._make_room(holder, opened.address, now):
            self.host.drops["too many links"] += 1
            return
        link = IncomingLink(self, acceptor, opened, now)
        self._incoming[link] = opened.address, holder, ipv6_number_of(opened.address)
        self._by_source.setdefault(holder, {})[link] = None
        self._count_in_subnet(holder, 1)
        self._newest_by_address[opened.address] = link
        link.receive(opened.session, cell, source, now)

    def _is_idle(self, link: SealedLink) -> bool:
        """Whether a link may be closed to make room for another."""
        return not (link.circuits or link.standing or self._protect_from_eviction(link))

    def _protect_from_eviction(self, link: SealedLink) -> bool:
        """Protects a listed relay's link from eviction, if the quota allows.

        Returns whether the link is protected.
        """
        self._protected.discard(link)
        key = link.neighbour_key
        has_place = len(self._protected) < MAX_PROTECTED_LINKS_FRACTION * MAX_INCOMING_LINKS * self.host.room
        is_standing = self.standing.get(key) is link and self.is_outbound_relay(key)
        is_newest = self.protects_relay_links and self._newest_by_address.get(link.address) is link
        if has_place and (is_standing or (is_newest and self.is_relay(link.address))):
            self._protected.add(link)
        return link in self._protected

    def _close_idle(self, links: Collection[SealedLink], limit: float, now: float) -> None:
        """Closes the oldest idle links until no more than `limit` links remain."""
        idle = filter(self._is_idle, links)
        for link in list(itertools.islice(idle, math.ceil(max(0, len(links) - limit)))):
            link.close(now)

    def _make_room(self, source: Source, address: Address, now: float) -> bool:
        """Closes a link if that is needed for `source` to have one more. Returns whether there is room."""
        own = self._by_source.get(source, {})
        if len(own) >= MAX_INCOMING_LINKS_PER_NETBLOCK:
            loser = self._loser_in_full_source(own, address)
        elif len(self._incoming) >= int(MAX_INCOMING_LINKS * self.host.room):
            loser = self._loser_in_full_table(source, now)
        else:
            return True
        if loser:
            loser.close(now)
        return loser is not None

    def _loser_in_full_source(self, links: Collection[SealedLink], address: Address) -> SealedLink | None:
        """Chooses the link that gives way to a newcomer at `address` among those of its own source.

        That is the oldest idle link, or else the least used link of the household that holds the most.
        """
        if idle := next(filter(self._is_idle, links), None):
            return idle
        own = ipv6_number_of(address)
        for bits in IPV6_HOUSEHOLD_BITS:
            groups: dict[int, list[SealedLink]] = {}
            for link in links:
                groups.setdefault(self._incoming[link][2] >> 128 - bits, []).append(link)
            most, links = max(groups.values(), key=len), groups.get(own >> 128 - bits, [])
            if len(most) > len(links) + 1:
                return self._least_used(most)
            if not links:
                break
        return None

    def _loser_in_full_table(self, newcomer: Source, now: float) -> SealedLink | None:
        """Chooses the link that gives way to a source, if any does.

        The first choice is an idle link that has been silent for some time. The second is the least used link
        of the source that holds the most. The third, only for a newcomer's first link, is a late arrival's
        in the subnet that has the most of them. The next is any idle link of a source that holds more than
        the newcomer, in a subnet that holds no fewer. The last is the late arrival's whose turn has ended.
        """
        held, held_nearby = (
            len(self._by_source.get(newcomer, ())),
            self._links_per_subnet[subnet_of(newcomer)],
        )
        just_used = None
        for link in list(itertools.islice(self._incoming, MAX_EVICTION_CANDIDATES)):
            if self._is_idle(link):
                if now - link.heard_at >= RECENTLY_HEARD_S:
                    return link
                count = len(self._by_source[holder := self._incoming[link][1]])
                if count > held and max(count, self._links_per_subnet[subnet_of(holder)]) >= held_nearby:
                    just_used = just_used or link
            # The link moves to the back, so that the next eviction search examines other links.
            self._incoming[link] = self._incoming.pop(link)
        if silent := self._silent_idle_link(now):
            return silent
        most = max(self._by_source.values(), key=len, default={})
        loser = self._least_used(most if len(most) > held + 1 else ())
        if loser or held:
            return loser or just_used
        return (
            self._first_loser(self._late_arrivals.in_largest_subnet(self._by_source, newcomer))
            or just_used
            or self._first_loser(self._late_arrivals.at_end_of_turn(self._by_source, newcomer, now))
        )

    def _silent_idle_link(self, now: float) -> SealedLink | None:
        """Searches the whole table for a long-silent idle link, unless such a search has just failed."""
        if now >= self._may_search_table_at:
            for link in self._incoming:
                is_silent = now - link.heard_at >= RECENTLY_HEARD_S
                if is_silent and link not in self._protected and self._is_idle(link):
                    return link
            self._may_search_table_at = now + FAILED_SEARCH_PAUSE_S
        return None

    def _first_loser(self, sources: Iterable[Source]) -> SealedLink | None:
        return next(filter(None, (self._least_used(self._by_source[source]) for source in sources)), None)

    def _least_used(self, links: Iterable[SealedLink]) -> SealedLink | None:
        exposed = (link for link in links if not self._protect_from_eviction(link))
        return min(exposed, key=lambda link: (bool(link.circuits), link.heard_at), default=None)

    def _ping_other_neighbours(self, neighbours: Container[str], now: float) -> bool:
        links = itertools.chain(self._outgoing.values(), reversed(self._incoming))
        # Each reporter has one vote, so one with many links must not be the only one that is asked.
        asked: set[str] = set()
        for link in links:
            if link.is_open and (name := link.reporter[0]) not in neighbours and name not in asked:
                link.ping(now)
                asked.add(name)
                if len(asked) == NEIGHBOURS_PINGED_FOR_DELAY:
                    break
        return bool(asked)

    def _drop_unknown_circuit(
        self, link: Link, kind: CellKind, circuit_id: int, body: bytes, now: float
    ) -> None:
        self.host.drops["unknown circuit"] += 1
