"""A node's table of links, which receives every datagram and passes it to the right link."""

import itertools
import math
from collections.abc import Callable, Container
from typing import Any

from lanternfish.crypto import PrivateKey
from lanternfish.host import Host, TokenBucket, no_op_callback
from lanternfish.link.cell import CELL_WIRE_BYTES, SESSION_INDEX_SIZE, CellKind
from lanternfish.link.encrypted import handshake
from lanternfish.link.encrypted.acceptor import LinkAcceptor
from lanternfish.link.encrypted.incoming import IncomingLink
from lanternfish.link.encrypted.incoming_links import IncomingLinks, close_oldest
from lanternfish.link.encrypted.intake import Intake
from lanternfish.link.encrypted.link import Link, LoopbackLink
from lanternfish.link.encrypted.outgoing import DummyLink, OutgoingLink
from lanternfish.link.encrypted.report_batch import ReportBatch
from lanternfish.link.encrypted.reports import ReportReader, UserReportReader
from lanternfish.link.encrypted.sealed import SealedLink
from lanternfish.link.encrypted.segment_trials import SegmentTrials
from lanternfish.link.lines.uplink_estimator import NEIGHBOURS_PINGED_FOR_DELAY, UplinkEstimator
from lanternfish.link.lines.witnesses import Witnesses
from lanternfish.link.scheduling.grants import Grants
from lanternfish.link.scheduling.pace import Pace
from lanternfish.link.scheduling.uplink import Uplink
from lanternfish.link.sources import Source, netblock_of
from lanternfish.wire import Address, sizes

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
        self.downlink = Grants(self.uplink)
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
        intake = Intake(host, self.downlink.line, self._receive_outside_links)
        self.receive, self.by_index = intake.receive, intake.by_index
        # The outgoing links that have a handshake in progress, by the index of the future session.
        self.dialling: dict[bytes, OutgoingLink] = {}
        self.by_token: dict[bytes, OutgoingLink] = {}
        self.held = 0  # The number of cells that are waiting for their links to open.
        self._outgoing: dict[tuple[Address, bytes] | DummyLink, OutgoingLink] = {}
        self._incoming = IncomingLinks(host, self)
        trials = SegmentTrials(host, self.uplink, self._outgoing.values)
        self.on_marked_pong: Callable[[Address, int, float], None] = trials.on_answer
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
            self._close_idle_outgoing(1, now)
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
            self._close_idle_outgoing(1, now)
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

    @property
    def has_outgoing_circuits(self) -> bool:
        return any(link.circuits for link in self._outgoing.values())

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
            return sum(each.queued_message_count for each in self._incoming.from_source_of(link))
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
        self._incoming.shrink_to_memory_limit(now)
        self._close_idle_outgoing(0, now)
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
        self._incoming.remove(link)

    def _admit(self, acceptor: LinkAcceptor, datagram: bytes, source: Address, now: float) -> None:
        opened = acceptor.half_open[datagram[:SESSION_INDEX_SIZE]]
        cell = opened.session.opener.open(datagram[SESSION_INDEX_SIZE:])
        if cell is None:
            self.host.drops["forged or repeated cell"] += 1
            return
        acceptor.forget_half_open_link(opened.session.index)
        holder = acceptor.source_at(opened.address)
        if not self._incoming.make_room(holder, opened.address, now):
            self.host.drops["too many links"] += 1
            return
        link = IncomingLink(self, acceptor, opened, now)
        self._incoming.add(link, opened.address, holder)
        link.receive(opened.session, cell, source, now)

    def _close_idle_outgoing(self, free_places: int, now: float) -> None:
        limit = self._max_outgoing * self.host.room - free_places
        close_oldest(self._outgoing.values(), lambda link: not (link.circuits or link.standing), limit, now)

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
