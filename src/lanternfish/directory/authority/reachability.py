"""Tests which relays are reachable at their addresses. The authority votes only for those relays.

A relay asks to be listed by sending KNOCK, which proves nothing. The authority first sends a call to the
relay's address from a fresh port, which shows that strangers can reach the relay. The authority then opens
its own link to that address and key, sends probes, and trusts only the answers on that link. The call is
repeated every few probes, in case a firewall has appeared.

A relay that cannot be called may apply as outbound-only. It is then probed over the standing link that it has
opened to the authority, on which it has proved its key. Its answer repeats a nonce from the probe, which
shows that the relay still receives packets at the address that it is counted against.

A relay's silence is counted in unanswered calls and probes, not in seconds, and only while the authority
hears from some relay, or from all the other authorities, and its own polls are answered promptly. An
authority that was paused, disconnected or starved, alone or together with another, therefore blames no relay.
"""

import math
from collections import Counter
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import replace
from typing import Any

from lanternfish.crypto import KEY_SIZE, PrivateKey
from lanternfish.directory.addresses import is_ipv6, is_public_address, provider_subnet, subscriber_ip_prefix
from lanternfish.directory.authority.bandwidth import BandwidthRating, BandwidthScanner
from lanternfish.directory.authority.history import RelayHistory
from lanternfish.directory.authority.known_relays import KnownRelays
from lanternfish.directory.authority.outage_reports import OutageReports
from lanternfish.directory.authority.sides import SideRegister
from lanternfish.directory.calls import ReachabilityCalls, reachability_call_secret
from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.client.sources import AddressAndKey
from lanternfish.directory.enrolment import (
    LISTING_RULINGS_BY_CODE,
    NONCE_SIZE,
    ListingRuling,
    Particulars,
    authority_credential_to_sign,
    encode_any_address,
    read_any_address,
    read_relay_description,
    split_off_particulars,
)
from lanternfish.directory.identities import install_identity_handler
from lanternfish.directory.keys import AuthoritySecret
from lanternfish.directory.messages import MessageType, register_message_handler
from lanternfish.directory.records import EncodedRelayRecords, encode_relay, self_declared_fields
from lanternfish.directory.relays import (
    OUTBOUND_ONLY_ADDRESSES,
    STABLE_SINCE_EXTENSION_TYPE,
    SUBNET_EXTENSION_TYPE,
    Relay,
    relay_id,
)
from lanternfish.host import Host, Timer, evict_oldest_entries
from lanternfish.link import Link, Links
from lanternfish.wire import Address, Malformed, Reader

# The cap on a relay's listed capacity, so that no single relay sees too much of the network's traffic.
MAX_LISTED_BYTES_PER_S = 250_000_000 // 8

# A candidate is a relay that has asked to be listed and is not yet admitted. Further requests are refused at
# either of these limits.
MAX_CANDIDATE_RELAYS = 4096
MAX_CANDIDATES_PER_MACHINE = 4
MAX_CANDIDATE_MISSED_PROBES = 6
# A relay is reported as silent after this many probes, of which the last may still be answered.
SILENT_AFTER_PROBES = 4
# A prompt answer shows for this many probe intervals that the authority's line works. That is longer than the
# time between its polls, and shorter than it takes to give a relay up.
LINE_EVIDENCE_PROBES = 1.25
PROBES_PER_REACHABILITY_CALL = 5
MAX_REMEMBERED_RULINGS = 4096  # When more refusals than this are remembered, the oldest is forgotten.
# The fraction of probes that are answered is averaged over about this many probes.
ANSWER_RATE_WINDOW_PROBES = 32
OVERLOADED_CPU_FRACTION = 0.9
# While the authority's uplink is backlogged, probes are this many times less frequent. With a larger factor,
# relays would conclude that the authority had forgotten them, and would register again.
BACKLOG_PROBE_SLOWDOWN_FACTOR = 2.5
# A new consensus brings the next probes forward, which tell the relays of it, at about this rate.
NEWS_PROBES_PER_S = 100
# A relay's IPv6 address is probed once with each routine probe, and is delisted after this many misses.
MAX_IPV6_MISSED_PROBES = 5
# After this many misses, an IPv6 address is tried only once in this many probes, because the address may
# belong to an uninvolved third party.
IPV6_BACKOFF_PROBES = 16
# The authority votes to add a relay only if the relay has answered within this many probe intervals.
NEWCOMER_ANSWER_LIFETIME_PROBES = 3


class ProbeTarget:
    """The state of an authority's probing of one relay key at one address."""

    timer: Timer

    def __init__(self, key: bytes, address: Address, credential: bytes, now: float) -> None:
        self.key = key
        self.address = address
        self.credential = credential
        # The relay's bandwidth measurement, which exists only while the relay is admitted.
        self.rating: BandwidthRating | None = None
        self.link: Link | None = None
        self.link6: Link | None = None
        # The IPv6 address that the relay claims, which may not be verified yet.
        self.address6: Address | None = None
        self.particulars = Particulars()
        self.misses = 0
        self.answered_at = -math.inf
        # The number of answered probes left before the authority must call the relay from a fresh port again.
        self.probes_before_call = 0
        self.misses6 = MAX_IPV6_MISSED_PROBES
        self.since = now  # The time at which the relay was admitted.
        # The machine that asked for this relay to be listed, or None once the relay is admitted.
        self.candidate: bytes | None = None
        self.outbound_only = address in OUTBOUND_ONLY_ADDRESSES.values()
        self.subnet: bytes | None = None  # The subnet from which an outbound-only relay last connected.
        self.seen_at: Address | None = None  # The address itself, once it has answered.
        # The nonce that an outbound-only relay must echo. It is empty while no probe is outstanding.
        self.nonce = b""
        # The link and address to which the nonce was sent. An answer from anywhere else is ignored.
        self.nonce_sent_to: tuple[Link, Address] | None = None

    @property
    def call_is_due(self) -> bool:
        return not self.outbound_only and not self.probes_before_call


class ReachabilityTester:
    """Handles relays' requests to be listed, probes the relays, and produces the authority's vote."""

    def __init__(
        self,
        host: Host,
        links: Links,
        directory_client: DirectoryClient,
        secret: AuthoritySecret,
        bandwidth: float,
        now: float,
    ) -> None:
        self.first_knock_at = math.inf
        self.is_banned: Callable[[bytes, Collection[Address]], bool] = lambda key, addresses: False
        self.promptly_answered_at: Callable[[], float] = lambda: -math.inf
        self._heard_at = -math.inf
        self._answer_rate = 1.0
        self._host = host
        self._links = links
        self._directory_client = directory_client
        self._secret = secret
        self._periods = directory_client.periods
        self._testing = directory_client.network.testing
        self._link_key = PrivateKey(secret.link_secret)
        self.calls = ReachabilityCalls(host, links)
        self._known_relays = KnownRelays(self._testing)
        self.sides = SideRegister(host, directory_client)
        self._has_voted = False
        self.history = RelayHistory(host, self._periods, self._known_relays.relays, now)
        self._scanner = BandwidthScanner(
            host, self._link_to, links.has_received_since, self._periods, bandwidth, self._signed_credential
        )
        self._targets: dict[tuple[bytes, Address], ProbeTarget] = {}
        # The number of relays waiting for admission, by machine.
        self._candidates: Counter[bytes] = Counter()
        self._rulings: dict[tuple[bytes, Address], ListingRuling] = {}
        self._probe_listed_relays(now)
        directory_client.listeners.append(self._probe_listed_relays)
        directory_client.on_consensus.append(lambda consensus, now: self._tell_relays(now))
        OutageReports(host, links, directory_client, self._is_silent)
        install_identity_handler(host, links, self._link_key)
        register_message_handler(host, links, MessageType.KNOCK, self._on_knock)
        register_message_handler(host, links, MessageType.DESCRIPTION, self._on_description)

    def proposed_relay_records(self, now: float) -> EncodedRelayRecords:
        """Returns the encoded records of the relays that this authority wants in the next consensus."""
        records, self._has_voted = [], True
        for key, relay in self._known_relays.relays.items():
            if not self.sides.allows(relay):
                continue  # The relay was admitted before the consensus that places its subnet had arrived.
            if self.is_banned(key, self.claimed_addresses_of(relay)):
                continue
            target, listed = self._targets[key, relay.address], self._listed(key)
            rating, uptime = target.rating, now - target.since
            assert rating
            if not listed and now - target.answered_at > NEWCOMER_ANSWER_LIFETIME_PROBES * self._interval():
                continue
            history_entry = rating.history_entry
            awaited = not history_entry.burst and not self._scanner.is_backlogged
            wait = self._periods.measure_wait if awaited else self._periods.probation
            if listed or (uptime if awaited else max(uptime, history_entry.weighted_uptime)) >= wait:
                if target.subnet:
                    relay = replace(
                        relay, extensions=relay.extensions | {SUBNET_EXTENSION_TYPE: target.subnet}
                    )
                records.append(encode_relay(self._with_rated_capacity(relay, rating, listed)))
        return tuple(sorted(records))

    def _with_rated_capacity(self, relay: Relay, rating: BandwidthRating, listed: Relay | None) -> Relay:
        """Returns the relay's record with the capacity and stable flag that this authority assigns.

        A new network cannot wait days for stable relays, so a relay also counts as stable if it has been up
        for half of the network's lifetime.
        """
        history_entry, header = rating.history_entry, self._directory_client.consensus.header
        service = max(0, history_entry.weighted_uptime)
        founder = not header.founded or service >= (header.serial - header.founded) / 2
        stable = founder or service >= self._periods.stable_after or bool(listed and listed.stable)
        sustained = history_entry.sustained or (
            MAX_LISTED_BYTES_PER_S if founder else self._periods.unscanned
        )
        capacity = int(min(self._scanner.rated_capacity(rating), sustained, MAX_LISTED_BYTES_PER_S))
        extensions = relay.extensions
        can_guard = stable and not relay.outbound_only
        if can_guard and (since := history_entry.date_stability(listed, header, self._periods.absence)):
            extensions |= {STABLE_SINCE_EXTENSION_TYPE: since.to_bytes(5)}
        return replace(relay, capacity=capacity, stable=stable, extensions=extensions)

    def note_inbound_traffic(self, now: float) -> None:
        """Records that a packet reached the authority, which shows that its own connection works."""
        self._heard_at = now

    def reachable_relays(self) -> list[AddressAndKey]:
        """Returns the admitted relays to which the authority can open a link, or else the listed ones.

        Relays that have all fallen silent may still hold a newer consensus, so they do not count as none.
        """
        admitted = [relay for relay in self._known_relays.relays.values() if not relay.outbound_only]
        listed = self._directory_client.current
        return [(relay.address, relay.key) for relay in admitted or (listed.relays if listed else ())]

    def status(self, now: float) -> dict[str, Any]:
        return {"vouched_for": len(self._known_relays.relays), "candidates": self._candidates.total()}

    def particulars_of(self, relay: Relay) -> Particulars:
        target = self._targets.get((relay.key, relay.address))
        return target.particulars if target else Particulars()

    def addresses_of(self, relay: Relay) -> tuple[Address, ...]:
        """For an outbound-only relay, that is where its link comes from, if it has answered."""
        if not relay.outbound_only:
            return relay.addresses
        target = self._targets.get((relay.key, relay.address))
        return (target.seen_at,) if target and target.seen_at else ()

    def claimed_addresses_of(self, relay: Relay) -> tuple[Address, ...]:
        """Adds an IPv6 address that has yet to answer, so that a ban of that applies from the start."""
        target, known = self._targets.get((relay.key, relay.address)), self.addresses_of(relay)
        return (
            (*known, target.address6)
            if target and target.address6 and target.address6 not in known
            else known
        )

    def _is_silent(self, key: bytes) -> bool:
        """Whether a listed relay has left, or has not answered for a while."""
        relay = self._known_relays.relays.get(key)
        return relay is None or self._targets[key, relay.address].misses >= SILENT_AFTER_PROBES

    def _listed(self, key: bytes) -> Relay | None:
        return (
            self._directory_client.current.get_reachable_or_outbound(relay_id(key))
            if self._directory_client.current
            else None
        )

    def _probe_listed_relays(self, now: float) -> None:
        """Starts probing the relays in the consensus that the authority does not know, as after a restart.

        Those relays count as reachable until their probes fail. Until one has answered, the authority knows
        only what the consensus says, so a newer consensus overrides what an older one said.
        """
        for key, known in list(self._known_relays.relays.items()):
            target, record = self._targets[key, known.address], self._listed(key)
            if target.answered_at == -math.inf and known != (record and self_declared_fields(record)):
                self._stop_vouching(target, ListingRuling.CHECKING)
                target.timer.cancel()
                self._targets.pop((key, known.address), None)
        listed = self._directory_client.current
        for relay in listed.relays + listed.outbound if listed else ():
            if (relay.key, relay.address) not in self._targets and relay.key not in self._known_relays.relays:
                target = self._add_target(relay.key, relay.address, now)
                target.timer.set(now + self._host.random.uniform(0, self._interval()))
                target.address6 = relay.address6
                target.misses6 = 0 if relay.address6 else MAX_IPV6_MISSED_PROBES
                target.subnet = relay.extensions.get(SUBNET_EXTENSION_TYPE)
                self._known_relays.add_unchecked(self_declared_fields(relay))
                self._rate(target, relay, now)
            if not self._has_voted:
                # The saved history may be lost or old, so no rating starts below the consensus's.
                history_entry = self.history[relay.key]
                history_entry.burst = max(history_entry.burst, relay.capacity)
                if history_entry.sustained or relay.capacity > self._periods.unscanned:
                    history_entry.sustained = max(history_entry.sustained, relay.capacity)

    def _tell_relays(self, now: float) -> None:
        """Each authority begins with other relays, so that they fetch from all of them evenly."""
        spread_s = max(self._periods.retry, len(self._targets) / NEWS_PROBES_PER_S)
        if self._periods.consensus <= self._periods.probe or self._is_overloaded():
            return  # Every probe brings news anyway, or further ones would be lost.
        for target in self._targets.values():
            if not target.misses:
                target.timer.set_no_later_than(now + spread_s * target.credential[0] / 256)

    def _add_target(self, key: bytes, address: Address, now: float) -> ProbeTarget:
        target = self._targets[key, address] = ProbeTarget(
            key, address, self._secret.sign(authority_credential_to_sign(key)), now
        )
        target.timer = self._host.timer(lambda now: self._probe(target, now))
        return target

    def _on_knock(self, link: Link, reader: Reader, now: float) -> None:
        key, address = reader.take(KEY_SIZE), read_any_address(reader)
        self.first_knock_at = min(self.first_knock_at, now)
        self.note_inbound_traffic(now)
        ruling = LISTING_RULINGS_BY_CODE.index(self._rule_on_request(key, address, link, now))
        addresses = encode_any_address(address) + encode_any_address(link.address)
        serial = self._directory_client.consensus.serial.to_bytes(8)
        link.send_message(MessageType.RULING, bytes([ruling]) + addresses + serial, now)

    def _rule_on_request(self, key: bytes, address: Address, link: Link, now: float) -> ListingRuling:
        source = link.address
        is_outbound = address in OUTBOUND_ONLY_ADDRESSES.values() and self._links.standing.get(key) is link
        where = subscriber_ip_prefix(source if is_outbound else address, self._testing)
        if not self._testing and not is_public_address(source if is_outbound else address):
            return ListingRuling.PRIVATE
        # The request must come from the address that it names. Otherwise anybody could direct the authority's
        # handshakes at a third party.
        if address[0] != source[0] and where != subscriber_ip_prefix(source, self._testing):
            return ListingRuling.WRONG_ADDRESS
        if not self._is_of_our_family(source):
            return ListingRuling.UNREACHABLE
        if self.is_banned(key, [source if is_outbound else address]):
            return ListingRuling.BANNED
        target = self._targets.get((key, address))
        if target is None:
            if self._candidates[where] >= MAX_CANDIDATES_PER_MACHINE:
                return ListingRuling.CROWDED
            if len(self._candidates) >= MAX_CANDIDATE_RELAYS:
                return ListingRuling.FULL
            target = self._add_target(key, address, now)
            target.candidate = where
            self._candidates[where] += 1
            target.timer.set(now)
        # Anybody who shares a relay's address can send KNOCK in the relay's name. While the authority is
        # overloaded, a KNOCK therefore must not bring forward probes that the relay might miss.
        if target.candidate or not self._is_overloaded():
            target.timer.set_no_later_than(now + self._periods.retry)
        return self._rulings.get((key, address), ListingRuling.CHECKING)

    def _is_of_our_family(self, address: Address) -> bool:
        """Whether an address is in the IP version that this network's relays use to reach each other.

        An authority's second address is only for users. Other relays could not reach a relay in that IP
        version, and IPv6 addresses are so cheap that the limit on relays per machine would have no effect.
        """
        return is_ipv6(address) == is_ipv6(self._directory_client.network.authorities[0].address)

    def _probe(self, target: ProbeTarget, now: float) -> None:
        dead = target.misses >= (MAX_CANDIDATE_MISSED_PROBES if target.candidate else self._periods.misses)
        if dead:
            # A firewall may have appeared, and the relay's own KNOCK would let a mere probe through it.
            target.probes_before_call = 0
            self._stop_vouching(target, ListingRuling.UNREACHABLE)
            if (target.key, target.address) not in self._targets:
                return
        seat = self._directory_client.network.authority_index(self._secret.public)
        if seat is not None:
            if target.call_is_due:
                self._call(target)
            else:
                self._send_probe(target, seat, now)
            self._note_outcome(target, answered=False)
            target.misses += bool(target.candidate) or self._is_own_line_working(now)
        target.timer.set(now + (self._interval() if dead or self._is_overloaded() else self._periods.retry))

    def _is_own_line_working(self, now: float) -> bool:
        is_answered = now - self.promptly_answered_at() < LINE_EVIDENCE_PROBES * self._periods.probe
        return is_answered and now - self._heard_at < self._periods.probe

    def _call(self, target: ProbeTarget) -> None:
        def answered(now: float) -> None:
            if target.call_is_due and self._targets.get((target.key, target.address)) is target:
                self.note_inbound_traffic(now)
                self._note_outcome(target, answered=True)
                target.misses = 0
                target.probes_before_call = PROBES_PER_REACHABILITY_CALL
                target.timer.set(now)

        # Answers on the existing link are ignored until the relay has answered the call from a fresh port.
        target.link = None
        with suppress(Malformed):  # If the relay's key is cryptographically invalid, no call is sent.
            self.calls.call(target.address, reachability_call_secret(self._link_key, target.key), answered)

    def _send_probe(self, target: ProbeTarget, seat: int, now: float) -> None:
        probe = bytes([seat]) + target.credential + self._directory_client.consensus.serial.to_bytes(8)
        target.link = self._link_to(target.address, target.key, now)
        if target.link:
            # Each address gets its own nonce, so that a nonce received at one address cannot prove that the
            # relay is at another.
            destination = target.link, target.link.address
            if target.outbound_only and (not target.nonce or destination != target.nonce_sent_to):
                target.nonce = self._host.random.randbytes(NONCE_SIZE)
                target.nonce_sent_to = destination
            target.link.send_message(MessageType.PROBE, probe + target.nonce, now)
        if (
            target.address6
            and not target.misses
            and self._directory_client.network.authorities[seat].address6
        ):
            if target.misses6 < IPV6_BACKOFF_PROBES or not target.misses6 % IPV6_BACKOFF_PROBES:
                target.link6 = self._links.connect(target.address6, target.key, now)
                target.link6.send_message(MessageType.PROBE, probe, now)
            target.misses6 += 1

    def _link_to(self, address: Address, key: bytes, now: float) -> Link | None:
        if address in OUTBOUND_ONLY_ADDRESSES.values():
            link = self._links.standing.get(key)
            return link if link and self._is_of_our_family(link.address) else None
        return self._links.connect(address, key, now)

    def _note_outcome(self, target: ProbeTarget, answered: bool) -> None:
        # Only relays that answered their previous probe count towards the overall answer rate.
        if target.misses == 1 and not target.candidate:
            self._answer_rate += (answered - self._answer_rate) / ANSWER_RATE_WINDOW_PROBES

    def _is_overloaded(self) -> bool:
        """Whether the authority is overloaded, or most of its probes are failing.

        The fault is then probably the authority's own, and fast retries would make it worse.
        """
        return (
            self._is_uplink_backlogged()
            or self._answer_rate < 0.5
            or self._host.load > OVERLOADED_CPU_FRACTION
        )

    def _is_uplink_backlogged(self) -> bool:
        return self._links.uplink.backlog_s > self._periods.retry / 4

    def _interval(self) -> float:
        """Returns the seconds between routine probes of one relay.

        The interval is longer while the authority's uplink is backlogged, because each probe makes the relay
        request the consensus.
        """
        slower = BACKLOG_PROBE_SLOWDOWN_FACTOR if self._is_uplink_backlogged() else 1
        return self._periods.probe * self._periods.slowdown_factor(len(self._targets)) * slower

    def _on_description(self, link: Link, reader: Reader, now: float) -> None:
        key = reader.take(KEY_SIZE)
        target = self._targets.get((key, read_any_address(reader)))
        if target is None or (link is not target.link and link is not target.link6):
            return
        self.note_inbound_traffic(now)
        if link is not target.link:
            target.misses6 = 0
            return
        relay = read_relay_description(reader) if reader.remaining else None
        if relay and (relay.key, relay.address) != (key, target.address):
            raise Malformed("description names a different relay from the one that was probed")
        if relay:
            relay, target.particulars = split_off_particulars(relay)
        if relay and target.outbound_only:
            if reader.take(NONCE_SIZE) != target.nonce or (link, link.address) != target.nonce_sent_to:
                return
            target.nonce = b""
        self._note_outcome(target, answered=True)
        target.misses, target.answered_at = 0, now
        # A due call is not rescheduled, or a relay could postpone it for ever by sending unsolicited
        # descriptions.
        if not target.call_is_due:
            target.probes_before_call -= not target.outbound_only
            target.timer.set(now + self._interval() * self._host.random.uniform(0.9, 1))
        if relay is None:
            # An empty description means that the relay is shutting down.
            self._stop_vouching(target, ListingRuling.CHECKING)
            return
        if target.outbound_only:
            # The real subnet is recorded even on a testing network. A testing subnet includes the source
            # port, which would differ for each authority.
            target.subnet = provider_subnet(link.address, testing=False)
            target.seen_at = link.address
            self._admit_or_update(target, relay, now, seen_at=link.address)
            return
        if relay.address6 != target.address6 and (
            not relay.address6 or self._testing or is_public_address(relay.address6)
        ):
            target.address6 = relay.address6
            target.misses6 = max(target.misses6, MAX_IPV6_MISSED_PROBES)
        self._admit_or_update(
            target,
            replace(relay, address6=target.address6 if target.misses6 < MAX_IPV6_MISSED_PROBES else None),
            now,
        )

    def _admit_or_update(
        self, target: ProbeTarget, relay: Relay, now: float, seen_at: Address | None = None
    ) -> None:
        before = self._known_relays.relays.get(relay.key)
        if self.is_banned(relay.key, self.claimed_addresses_of(relay)):
            self._stop_vouching(target, ListingRuling.BANNED)
            return
        if not self.sides.allows(relay):
            self._stop_vouching(target, ListingRuling.OTHER_SIDE)
            return
        if relay == before and not self._known_relays.is_new_or_moved(relay, seen_at):
            return
        if relay.outbound_only and before and not before.outbound_only:
            # A relay that is already admitted as reachable is more useful that way than as outbound-only.
            self._stop_vouching(target, ListingRuling.CHECKING)
            return
        for other in self._known_relays.relays_displaced_by(relay):
            self._stop_vouching(self._targets[other.key, other.address], ListingRuling.UNREACHABLE)
        if refusal := self._known_relays.admit(relay, now, seen_at):
            self._stop_vouching(target, refusal)
            return
        if before and before.address != relay.address:
            self._stop_vouching(self._targets[before.key, before.address], ListingRuling.UNREACHABLE)
        self._rate(target, relay, now)
        self._end_candidacy(target)
        self._rulings.pop((target.key, target.address), None)

    def _rate(self, target: ProbeTarget, relay: Relay, now: float) -> None:
        if target.rating is None:
            listed, history_entry = self._listed(relay.key), self.history[relay.key]
            # The relay is listed but unmeasured here, so either the history was lost or the other authorities
            # measured the relay first. Start from the values in the consensus.
            if listed and not history_entry.burst:
                history_entry.burst = listed.capacity
                history_entry.weighted_uptime = max(
                    history_entry.weighted_uptime, self._periods.stable_after * listed.stable
                )
            target.rating = BandwidthRating(relay.address, relay.key, history_entry)
            target.since = now
            self._scanner.add(target.rating, now)
        self._scanner.update_claimed_bandwidth(target.rating, relay.capacity, now)

    def _signed_credential(self, key: bytes) -> bytes:
        seat = self._directory_client.network.authority_index(self._secret.public)
        return bytes([seat or 0]) + self._secret.sign(authority_credential_to_sign(key))

    def _stop_vouching(self, target: ProbeTarget, ruling: ListingRuling) -> None:
        """Stops voting for a relay.

        The relay is still probed while it is in the consensus, because `_probe_listed_relays` would otherwise
        admit it again.
        """
        name = target.key, target.address
        enrolled, listed = self._known_relays.relays.get(target.key), self._listed(target.key)
        if enrolled and enrolled.address == target.address:
            self._known_relays.allow_free_readmission(target.key, target.address)
            self._known_relays.remove(target.key)
        if target.rating:
            self._scanner.remove(target.rating)
            target.rating = None
        self._rulings[name] = ruling
        evict_oldest_entries(self._rulings, MAX_REMEMBERED_RULINGS)
        self._end_candidacy(target)
        if not listed or listed.address != target.address:
            target.timer.cancel()
            del self._targets[name]

    def _end_candidacy(self, target: ProbeTarget) -> None:
        if where := target.candidate:
            target.candidate = None
            self._candidates[where] -= 1
            if not self._candidates[where]:
                del self._candidates[where]
