"""Tests which relays are reachable at their addresses, and so get this authority's vote.

A KNOCK proves nothing. The authority first calls the address from a fresh port, which shows that strangers
can reach it. It then opens a link of its own to that address and key, sends probes, and believes only what
comes back over that link. It calls again every few probes, in case a firewall has appeared.

A relay that cannot be called may apply as outbound-only. It is then probed over the standing link that it
has opened to the authority, and on which it has proved its key. Its answer repeats a nonce from the probe,
which shows that the relay still receives at the address that it is counted against.

Silence is counted in unanswered calls and probes, not in seconds, and only while somebody else is heard. So
an authority that was paused or cut off does not blame the relays.
"""

import math
from collections import Counter
from contextlib import suppress
from dataclasses import replace
from typing import Any

from lanternfish.crypto import KEY_SIZE, PrivateKey
from lanternfish.directory.addresses import is_ipv6, is_public, machine, subnet
from lanternfish.directory.authority.bandwidth import BandwidthScanner, Rating
from lanternfish.directory.authority.history import History
from lanternfish.directory.authority.known_relays import KnownRelays
from lanternfish.directory.calls import Calls, call_secret
from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.enrolment import (
    NONCE_SIZE,
    RULINGS,
    Ruling,
    credential,
    encode_any_address,
    read_any_address,
    read_description,
)
from lanternfish.directory.identities import accept_identities
from lanternfish.directory.keys import AuthoritySecret
from lanternfish.directory.messages import Heading, listen
from lanternfish.directory.records import Records, claims, encode_relay
from lanternfish.directory.relays import NO_ADDRESS, SUBNET, Relay, relay_id
from lanternfish.host import Host, Timer, trim
from lanternfish.link import Link, Links
from lanternfish.wire import Address, Malformed, Reader

MAX_WEIGHT = 250_000_000 // 8  # however fast a relay is, it should not see more of the network than this

# Candidates are relays that have knocked and are not yet admitted. Beyond either limit, knocks are refused.
MAX_CANDIDATES = 4096
MAX_CANDIDATES_PER_MACHINE = 4
CANDIDATE_MISSES = 6
PROBES_PER_CALL = 5
MAX_RULINGS = 4096  # then the oldest is forgotten
RECENT_PROBES = 32
BUSY_LOAD = 0.9
SLOWER_WHEN_BEHIND = 2.5  # any slower, and relays would think that we had forgotten them, and knock
IPV6_MISSES = 5  # the second address gets one try with each routine probe
IPV6_SELDOM = 16  # after this many misses, only one probe in this many: it may be a stranger's address


class Watch:
    """The probing of one key at one address."""

    timer: Timer

    def __init__(self, key: bytes, address: Address, credential: bytes, now: float) -> None:
        self.key, self.address, self.credential = key, address, credential
        self.rating: Rating | None = None  # only while it is admitted
        self.link: Link | None = None
        self.link6: Link | None = None
        self.address6: Address | None = None  # as claimed
        self.misses = 0
        self.probes_before_call = 0  # the answered probes that may pass before the next call
        self.misses6 = IPV6_MISSES
        self.since = now  # when it was admitted
        self.candidate: bytes | None = None  # the machine that knocked, until the relay is admitted
        self.outbound_only = address in NO_ADDRESS.values()
        self.subnet: bytes | None = None  # where an outbound-only relay was last seen
        self.nonce = b""  # what an outbound-only relay must repeat; empty while no probe is unanswered
        self.nonce_sent_to: tuple[Link, Address] | None = None  # the answer counts only from there

    @property
    def call_is_due(self) -> bool:
        return not self.outbound_only and not self.probes_before_call


class ReachabilityTester:
    def __init__(
        self,
        host: Host,
        links: Links,
        directory_client: DirectoryClient,
        secret: AuthoritySecret,
        bandwidth: float,
        now: float,
    ) -> None:
        self._heard_at = -math.inf
        self._answer_rate = 1.0
        self._host, self._links, self._directory_client, self._secret = host, links, directory_client, secret
        self._periods, self._testing = directory_client.periods, directory_client.network.testing
        self._link_key = PrivateKey(secret.link_secret)
        self.calls = Calls(host, links)
        self._known_relays = KnownRelays(self._testing)
        self.history = History(host, self._periods, self._known_relays.relays, now)
        self._scanner = BandwidthScanner(host, self._link_to, self._periods, bandwidth, self._badge)
        self._watches: dict[tuple[bytes, Address], Watch] = {}
        self._candidates: Counter[bytes] = Counter()  # by machine
        self._rulings: dict[tuple[bytes, Address], Ruling] = {}
        self._adopt(now)
        directory_client.listeners.append(self._adopt)
        accept_identities(host, links, self._link_key)
        listen(host, links, Heading.KNOCK, self._on_knock)
        listen(host, links, Heading.DESCRIPTION, self._on_description)

    def opinion(self, now: float) -> Records:
        records = []
        for key, relay in self._known_relays.relays.items():
            watch, listed = self._watches[key, relay.address], self._listed(key)
            rating, uptime = watch.rating, now - watch.since
            assert rating
            standing = rating.standing
            awaited = not standing.burst and not self._scanner.swamped
            wait = self._periods.measure_wait if awaited else self._periods.probation
            if listed or (uptime if awaited else max(uptime, standing.service)) >= wait:
                if watch.subnet:
                    relay = replace(relay, extensions=relay.extensions | {SUBNET: watch.subnet})
                records.append(encode_relay(self._judged(relay, rating, listed)))
        return tuple(sorted(records))

    def _judged(self, relay: Relay, rating: Rating, listed: Relay | None) -> Relay:
        """The relay with our verdicts on its capacity and stability.

        A new network cannot wait for days, so it trusts the relays that have served for half of its life.
        """
        standing, header = rating.standing, self._directory_client.consensus.header
        service = max(0, standing.service)
        founder = not header.founded or service >= (header.serial - header.founded) / 2
        stable = founder or service >= self._periods.stable_after or bool(listed and listed.stable)
        sustained = standing.sustained or (MAX_WEIGHT if founder else self._periods.unscanned)
        capacity = int(min(self._scanner.capacity(rating), sustained, MAX_WEIGHT))
        return replace(relay, capacity=capacity, stable=stable)

    def hear(self, now: float) -> None:
        """Notes that somebody reached us, which shows that our own network works."""
        self._heard_at = now

    def status(self, now: float) -> dict[str, Any]:
        return {"vouched_for": len(self._known_relays.relays), "candidates": self._candidates.total()}

    def _listed(self, key: bytes) -> Relay | None:
        return self._directory_client.current.find(relay_id(key)) if self._directory_client.current else None

    def _adopt(self, now: float) -> None:
        """Starts probing listed relays that we do not know, as after a restart.

        Meanwhile they count as alive.
        """
        listed = self._directory_client.current
        for relay in listed.relays + listed.outbound if listed else ():
            if (relay.key, relay.address) not in self._watches and relay.key not in self._known_relays.relays:
                watch = self._watch(relay.key, relay.address, now)
                watch.timer.set(now + self._host.random.uniform(0, self._interval()))
                watch.address6, watch.misses6 = relay.address6, 0 if relay.address6 else IPV6_MISSES
                watch.subnet = relay.extensions.get(SUBNET)
                self._known_relays.enter(claims(relay))
                self._rate(watch, relay, now)

    def _watch(self, key: bytes, address: Address, now: float) -> Watch:
        watch = self._watches[key, address] = Watch(key, address, self._secret.sign(credential(key)), now)
        watch.timer = self._host.timer(lambda now: self._probe(watch, now))
        return watch

    def _on_knock(self, link: Link, reader: Reader, now: float) -> None:
        key, address = reader.take(KEY_SIZE), read_any_address(reader)
        self.hear(now)
        ruling = RULINGS.index(self._consider(key, address, link, now))
        addresses = encode_any_address(address) + encode_any_address(link.address)
        link.send_message(Heading.RULING, bytes([ruling]) + addresses, now)

    def _consider(self, key: bytes, address: Address, link: Link, now: float) -> Ruling:
        source = link.address
        is_outbound = address in NO_ADDRESS.values() and self._links.standing.get(key) is link
        where = machine(source if is_outbound else address, self._testing)
        if not self._testing and not is_public(source if is_outbound else address):
            return Ruling.PRIVATE
        # Otherwise anybody could aim our handshakes at a stranger.
        if address[0] != source[0] and where != machine(source, self._testing):
            return Ruling.WRONG_ADDRESS
        if not self._is_of_our_family(source):
            return Ruling.UNREACHABLE
        watch = self._watches.get((key, address))
        if watch is None:
            if self._candidates[where] >= MAX_CANDIDATES_PER_MACHINE:
                return Ruling.CROWDED
            if len(self._candidates) >= MAX_CANDIDATES:
                return Ruling.FULL
            watch = self._watch(key, address, now)
            watch.candidate = where
            self._candidates[where] += 1
            watch.timer.set(now)
        # Whoever shares the relay's address can knock in its name, so while we are overloaded a knock must
        # not hasten probes that the relay might miss.
        if watch.candidate or not self._strained():
            watch.timer.set_by(now + self._periods.retry)
        return self._rulings.get((key, address), Ruling.CHECKING)

    def _is_of_our_family(self, address: Address) -> bool:
        """Whether the address is of the family, IPv4 or IPv6, in which this network's relays call each other.

        Our second address is for users. Relays could not call a relay there, and IPv6 addresses are so cheap
        that the limit for each machine would not hold anybody back.
        """
        return is_ipv6(address) == is_ipv6(self._directory_client.network.authorities[0].address)

    def _probe(self, watch: Watch, now: float) -> None:
        dead = watch.misses >= (CANDIDATE_MISSES if watch.candidate else self._periods.misses)
        if dead:
            self._known_relays.excuse(watch.key, watch.address)
            self._strike_off(watch, Ruling.UNREACHABLE)
            if (watch.key, watch.address) not in self._watches:
                return
        seat = self._directory_client.network.seat(self._secret.public)
        if seat is not None:
            if watch.call_is_due:
                self._call(watch)
            else:
                self._send_probe(watch, seat, now)
            self._note_outcome(watch, answered=False)
            watch.misses += bool(watch.candidate) or now - self._heard_at < self._periods.consensus
        watch.timer.set(now + (self._interval() if dead or self._strained() else self._periods.retry))

    def _call(self, watch: Watch) -> None:
        def answered(now: float) -> None:
            if watch.call_is_due and self._watches.get((watch.key, watch.address)) is watch:
                self.hear(now)
                self._note_outcome(watch, answered=True)
                watch.misses = 0
                watch.probes_before_call = PROBES_PER_CALL
                watch.timer.set(now)

        watch.link = None  # until the call is answered, nothing that comes over the link counts
        with suppress(Malformed):  # a key that no relay can have is simply never called
            self.calls.call(watch.address, call_secret(self._link_key, watch.key), answered)

    def _send_probe(self, watch: Watch, seat: int, now: float) -> None:
        probe = bytes([seat]) + watch.credential + self._directory_client.consensus.serial.to_bytes(8)
        watch.link = self._link_to(watch.address, watch.key, now)
        if watch.link:
            # A nonce that was heard at one address must not vouch for another, so each gets its own.
            target = watch.link, watch.link.address
            if watch.outbound_only and (not watch.nonce or target != watch.nonce_sent_to):
                watch.nonce, watch.nonce_sent_to = self._host.random.randbytes(NONCE_SIZE), target
            watch.link.send_message(Heading.PROBE, probe + watch.nonce, now)
        if watch.address6 and not watch.misses and self._directory_client.network.authorities[seat].address6:
            if watch.misses6 < IPV6_SELDOM or not watch.misses6 % IPV6_SELDOM:
                watch.link6 = self._links.connect(watch.address6, watch.key, now)
                watch.link6.send_message(Heading.PROBE, probe, now)
            watch.misses6 += 1

    def _link_to(self, address: Address, key: bytes, now: float) -> Link | None:
        if address in NO_ADDRESS.values():
            link = self._links.standing.get(key)
            return link if link and self._is_of_our_family(link.address) else None
        return self._links.connect(address, key, now)

    def _note_outcome(self, watch: Watch, answered: bool) -> None:
        if watch.misses == 1 and not watch.candidate:  # only a relay that answered its last probe counts
            self._answer_rate += (answered - self._answer_rate) / RECENT_PROBES

    def _strained(self) -> bool:
        """Whether we are overloaded or most probes fail.

        The trouble is then ours, and retries would add to it.
        """
        return self._behind() or self._answer_rate < 0.5 or self._host.load > BUSY_LOAD

    def _behind(self) -> bool:
        return self._links.uplink.backlog_s > self._periods.retry / 4

    def _interval(self) -> float:
        """The time between routine probes.

        Each probe brings a request for the list, so it is longer while our uplink is behind.
        """
        slower = SLOWER_WHEN_BEHIND if self._behind() else 1
        return self._periods.probe * self._periods.stretch(len(self._watches)) * slower

    def _on_description(self, link: Link, reader: Reader, now: float) -> None:
        key = reader.take(KEY_SIZE)
        watch = self._watches.get((key, read_any_address(reader)))
        if watch is None or (link is not watch.link and link is not watch.link6):
            return
        self.hear(now)
        if link is not watch.link:
            watch.misses6 = 0
            return
        relay = read_description(reader) if reader.remaining else None
        if relay and (relay.key, relay.address) != (key, watch.address):
            raise Malformed("describes another relay")
        if relay and watch.outbound_only:
            if reader.take(NONCE_SIZE) != watch.nonce or (link, link.address) != watch.nonce_sent_to:
                return
            watch.nonce = b""
        self._note_outcome(watch, answered=True)
        watch.misses = 0
        if not watch.call_is_due:  # otherwise unasked descriptions could put the call off for ever
            watch.probes_before_call -= not watch.outbound_only
            watch.timer.set(now + self._interval() * self._host.random.uniform(0.9, 1))
        if relay is None:
            self._strike_off(watch, Ruling.CHECKING)  # it is leaving
            return
        if watch.outbound_only:
            # Never the subnet of a testing network, whose port would differ for each authority.
            watch.subnet = subnet(link.address, testing=False)
            self._enrol(watch, relay, now, seen_at=link.address)
            return
        if relay.address6 != watch.address6 and (
            not relay.address6 or self._testing or is_public(relay.address6)
        ):
            watch.address6, watch.misses6 = relay.address6, max(watch.misses6, IPV6_MISSES)
        self._enrol(
            watch, replace(relay, address6=watch.address6 if watch.misses6 < IPV6_MISSES else None), now
        )

    def _enrol(self, watch: Watch, relay: Relay, now: float, seen_at: Address | None = None) -> None:
        before = self._known_relays.relays.get(relay.key)
        if relay == before and not self._known_relays.arrives(relay, seen_at):
            return
        if relay.outbound_only and before and not before.outbound_only:
            self._strike_off(watch, Ruling.CHECKING)  # a relay that we can call is of more use that way
            return
        for other in self._known_relays.displaced_by(relay):
            self._strike_off(self._watches[other.key, other.address], Ruling.UNREACHABLE)
        listed = self._listed(relay.key)
        refusal = (
            Ruling.OTHER_SIDE
            if listed and listed.side is not relay.side
            else self._known_relays.admit(relay, now, seen_at)
        )
        if refusal:
            self._strike_off(watch, refusal)
            return
        if before and before.address != relay.address:
            self._strike_off(self._watches[before.key, before.address], Ruling.UNREACHABLE)
        self._rate(watch, relay, now)
        self._end_candidacy(watch)
        self._rulings.pop((watch.key, watch.address), None)

    def _rate(self, watch: Watch, relay: Relay, now: float) -> None:
        if watch.rating is None:
            listed, standing = self._listed(relay.key), self.history[relay.key]
            if listed and not standing.burst:  # we have lost our history, or the others were quicker
                standing.burst = listed.capacity
                standing.service = max(standing.service, self._periods.stable_after * listed.stable)
            watch.rating = Rating(relay.address, relay.key, standing)
            watch.since = now
            self._scanner.add(watch.rating, now)
        self._scanner.claim(watch.rating, relay.capacity, now)

    def _badge(self, key: bytes) -> bytes:
        seat = self._directory_client.network.seat(self._secret.public)
        return bytes([seat or 0]) + self._secret.sign(credential(key))

    def _strike_off(self, watch: Watch, ruling: Ruling) -> None:
        """Stops vouching for a relay.

        We go on probing it while it is listed, or `_adopt` would add it again.
        """
        name = watch.key, watch.address
        enrolled, listed = self._known_relays.relays.get(watch.key), self._listed(watch.key)
        if enrolled and enrolled.address == watch.address:
            self._known_relays.remove(watch.key)
        if watch.rating:
            self._scanner.remove(watch.rating)
            watch.rating = None
        self._rulings[name] = ruling
        trim(self._rulings, MAX_RULINGS)
        self._end_candidacy(watch)
        if not listed or listed.address != watch.address:
            watch.timer.cancel()
            del self._watches[name]

    def _end_candidacy(self, watch: Watch) -> None:
        if where := watch.candidate:
            watch.candidate = None
            self._candidates[where] -= 1
            if not self._candidates[where]:
                del self._candidates[where]
