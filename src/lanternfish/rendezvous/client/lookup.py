"""A downloader's search for seeders: it reads a collection's descriptors at three ring relays at once."""

from collections.abc import Callable
from typing import Any, Generic, TypeVar

from lanternfish.directory import Relay
from lanternfish.directory.client import DirectoryClient
from lanternfish.directory.versions import PROTOCOLS
from lanternfish.host import Host, TokenBucket, trim
from lanternfish.manifest import ShareUri
from lanternfish.onion import Circuit, CircuitManager, CloseReason
from lanternfish.rendezvous.descriptors import Descriptor, SeederDescriptor
from lanternfish.rendezvous.messages import (
    DEFER_UNTIL_CONFIRMED,
    DescriptorPage,
    ServiceCommand,
    ServiceRequest,
    last_hop_failed,
)
from lanternfish.rendezvous.topic import HOT_TOPIC_REPLICAS, REPLICAS, RESERVE_REPLICAS, Topic, day_of
from lanternfish.wire import Malformed, Reader

PARALLEL_RING_READERS = 3
# Ring relays tell their readers of changes. Polls repair losses, and show that the circuit is alive.
FAST_POLL_INTERVAL_S = 4.0
SLOW_POLL_INTERVAL_S = 15.0
CONGESTED_LOOKUP_PAUSE_S = (
    120.0  # on a crowded network, a reader that has read everything leaves for about this long
)
MAX_UNANSWERED_POLLS = 4  # then the circuit is taken for dead
POLL_TIMEOUT_S = 1.5
# A ring relay may be new, lying or flooded, so one reader moves from relay to relay.
EMPTY_RELAY_ROTATION_S = 5.0
RELAY_ROTATION_S = 20.0
AVOID_FAILED_RING_RELAY_S = 20.0
LOOKUP_RETRY_PAUSE_S = 0.5
NO_PATH_BACKOFF_S = 2.0

# A hot topic's replicas are left at once. Its further relays get brief visits, with these pauses between.
HOT_TOPIC_SHORT_PAUSE_S = 20.0
HOT_TOPIC_LONG_PAUSE_S = 80.0
HOT_TOPIC_MEMORY_S = 300.0

MAX_REMEMBERED_PEERS = 2048  # remembered, so as to report each descriptor once; the oldest is forgotten
# A rate limit on descriptors from one ring relay, so that it cannot bury real ones under forgeries.
DESCRIPTOR_BURST = 80.0
DESCRIPTORS_PER_RELAY_PER_S = 1.0  # doubled during an alarm, when an origin's descriptor may come last

R = TypeVar("R", bound=Descriptor)


class Lookup(Generic[R]):
    """Reports each descriptor that `decode` accepts, unless it knows a later version from the same signer."""

    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
        directory_client: DirectoryClient,
        uri: ShareUri,
        now: float,
        decode: Callable[[bytes], R],
        on_descriptor: Callable[[R, float], object],
    ) -> None:
        self.answered = False  # whether any ring relay has answered
        self.congested = (
            False  # our connections are so slow that polling would be a large part of our traffic
        )
        self._host = host
        self._circuits = circuits
        self._directory_client = directory_client
        self._uri = uri
        self._decode = decode
        self._on_descriptor = on_descriptor
        self._wants_more_seeders = True
        self._alarmed = False
        self._closed = False
        self._versions: dict[bytes, int] = {}
        self._descriptors: dict[bytes, bytes] = {}  # each one seen, with its signer's key
        self._avoided_until: dict[bytes, float] = {}
        self._buckets: dict[bytes, TokenBucket] = {}  # by ring relay, the most recent last
        self._readers = [
            _RingReader(self, now, rotates=number == 0) for number in range(PARALLEL_RING_READERS)
        ]
        directory_client.listeners.append(self._list_changed)

    @property
    def wants_more_seeders(self) -> bool:
        """Whether more seeders would help. It decides how often we ask."""
        return self._wants_more_seeders

    @wants_more_seeders.setter
    def wants_more_seeders(self, wants_more_seeders: bool) -> None:
        if wants_more_seeders and not self._wants_more_seeders:
            for reader in self._readers:
                reader.poll_sooner()
        self._wants_more_seeders = wants_more_seeders

    @property
    def alarmed(self) -> bool:
        """Whether the announced seeders fail to serve us.

        The ring tells the origins, who then bid for slots.
        """
        return self._alarmed

    @alarmed.setter
    def alarmed(self, alarmed: bool) -> None:
        if alarmed and not self._alarmed:
            for reader in self._readers:
                reader.poll_now()
        self._alarmed = alarmed

    @property
    def interval(self) -> float:
        """The usual time between polls."""
        return FAST_POLL_INTERVAL_S if self._wants_more_seeders else SLOW_POLL_INTERVAL_S

    @property
    def waiting(self) -> str:
        """Why there may be no seeder to download from, for people."""
        if cause := self._directory_client.waiting:
            return cause
        if not self.answered:
            return "no relay that would know of seeders has answered yet"
        return "the seeders that were announced do not answer" if self._versions else "nobody is seeding this"

    def paths(self) -> list[tuple[Relay, ...]]:
        """The paths of the readers' circuits, those that are open first."""
        circuits = [reader._circuit for reader in self._readers if reader._circuit is not None]
        return [circuit.path for circuit in sorted(circuits, key=lambda circuit: not circuit.is_open)]

    def forget(self, key: bytes) -> None:
        """Forgets a signer's version, so that its next descriptor is reported even if its clock went back."""
        if self._versions.pop(key, None) is not None:
            self._descriptors = {
                descriptor: signer for descriptor, signer in self._descriptors.items() if signer != key
            }

    def close(self, now: float) -> None:
        if not self._closed:
            self._closed = True
            self._directory_client.listeners.remove(self._list_changed)
            for reader in self._readers:
                reader.close(now)

    def _list_changed(self, now: float) -> None:
        for reader in self._readers:
            reader.on_relay_list_changed(now)

    def _should_save_traffic(self, now: float) -> bool:
        return (self.congested and not self._wants_more_seeders) or self._circuits.budget.is_backing_off(now)

    def _topic(self, now: float) -> Topic:
        return Topic.of(self._uri, day_of(self._uri, self._host.unix_time(now)))

    def _ring(self, topic: Topic, count: int) -> list[Relay]:
        return (
            []
            if self._directory_client.current is None
            else self._directory_client.current.ring(topic.day, topic.position, count)
        )

    def _candidates(self, topic: Topic, hot: bool, now: float) -> list[Relay]:
        """The ring relays to try, best first: the replicas, their reserves, and last those that failed us."""
        ring = self._ring(topic, HOT_TOPIC_REPLICAS if hot else REPLICAS + RESERVE_REPLICAS)
        first, rest = (ring[REPLICAS:], ring[:REPLICAS]) if hot else (ring[:REPLICAS], ring[REPLICAS:])
        self._host.random.shuffle(first)
        self._avoided_until = {id: until for id, until in self._avoided_until.items() if until > now}
        taken = [reader.relay_id for reader in self._readers]
        free = [relay for relay in first + rest if relay.id not in taken]
        return sorted(free, key=lambda relay: self._avoided_until.get(relay.id, 0))

    def _accept_descriptor(self, topic: Topic, relay_id: bytes, sealed: bytes, now: float) -> bool:
        """Takes one descriptor. Returns False if this relay is over its rate limit. Raises `Malformed`."""
        descriptor = topic.open(sealed)
        if descriptor in self._descriptors:
            return True
        bucket = self._buckets.pop(relay_id, None) or TokenBucket(DESCRIPTOR_BURST)
        self._buckets[relay_id] = bucket
        trim(self._buckets, 2 * HOT_TOPIC_REPLICAS)
        if not bucket.take(DESCRIPTORS_PER_RELAY_PER_S * (1 + self._alarmed), now):
            return False
        signed = self._decode(descriptor)
        self._descriptors[descriptor] = signed.key
        trim(self._descriptors, MAX_REMEMBERED_PEERS)
        if signed.version > self._versions.get(signed.key, -1):
            self._versions.pop(signed.key, None)
            self._versions[signed.key] = signed.version
            trim(self._versions, MAX_REMEMBERED_PEERS)
            self._on_descriptor(signed, now)
        return True


class SeederLookup(Lookup[SeederDescriptor]):
    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
        directory_client: DirectoryClient,
        uri: ShareUri,
        now: float,
        on_descriptor: Callable[[SeederDescriptor, float], object],
    ) -> None:
        def report_if_compatible(descriptor: SeederDescriptor, now: float) -> None:
            if descriptor.protocols.overlaps(PROTOCOLS):
                on_descriptor(descriptor, now)
            else:
                self._incompatible = True

        self._incompatible = False
        super().__init__(
            host, circuits, directory_client, uri, now, SeederDescriptor.decode, report_if_compatible
        )

    @property
    def waiting(self) -> str:
        if self._incompatible:
            return f"{super().waiting}, and some run a version that this Lanternfish cannot speak with"
        return super().waiting


class _RingReader:
    """Reads descriptors from one ring relay at a time, over one circuit."""

    def __init__(self, lookup: Lookup[Any], now: float, rotates: bool) -> None:
        self.relay_id = b""
        self._rotates = rotates
        self._lookup = lookup
        self._topic = lookup._topic(now)
        self._circuit: Circuit | None = None
        self._cursor = 0  # we have every descriptor up to this serial number
        self._unanswered = 0
        self._first = True  # until a relay answers, so that each download is counted once
        self._found = False
        self._rate_limited = False  # the relay reached its rate limit at the cursor
        self._at_overflow_replica = False  # we are at one of a hot topic's further relays
        self._hot_until = self._paused_until = self._built_at = self._polled_at = self._asked_at = now
        self._timer = lookup._host.timer(self._on_timer, now)

    def poll_sooner(self) -> None:
        if self._circuit is not None and self._circuit.is_open:
            self._timer.set_by(self._polled_at + FAST_POLL_INTERVAL_S)
        elif self._circuit is None and self._rotates:
            self._timer.set_by(self._polled_at + HOT_TOPIC_SHORT_PAUSE_S)

    def poll_now(self) -> None:
        if self._circuit is None or self._circuit.is_open:
            self._timer.set_by(self._polled_at)

    def on_relay_list_changed(self, now: float) -> None:
        """Moves if a new list names other relays, as it does when the stored list was days old."""
        if self._circuit is None:
            self._timer.set_by(max(now, self._paused_until))
        elif self._is_at_wrong_relay(now):
            self._leave(0, now)

    def close(self, now: float) -> None:
        self._timer.cancel()
        if self._circuit is not None:
            self._circuit.close(now)
        self._circuit, self.relay_id = None, b""

    def _on_timer(self, now: float) -> None:
        if self._circuit is None:
            self._build(now)
        elif self._unanswered >= MAX_UNANSWERED_POLLS or self._should_move(now):
            self._move(now)
        else:
            self._unanswered += 1
            self._polled_at = self._asked_at = now
            self._circuit.send(
                ServiceCommand.POLL, self._cursor.to_bytes(4) + bytes([self._lookup.alarmed]), now
            )
            self._timer.set(now + self._circuit.rtt + POLL_TIMEOUT_S)

    def _should_move(self, now: float) -> bool:
        stay = RELAY_ROTATION_S if self._found else EMPTY_RELAY_ROTATION_S
        if self._rotates and self._lookup.wants_more_seeders and now > self._built_at + stay:
            return True
        if self._is_at_wrong_relay(now):
            return True
        # A relay that only stands in for a replica hears no more from seeders once the replica is back.
        stands_in = all(relay.id != self.relay_id for relay in self._lookup._ring(self._topic, REPLICAS))
        return stands_in and now > self._built_at + AVOID_FAILED_RING_RELAY_S

    def _is_at_wrong_relay(self, now: float) -> bool:
        topic = self._lookup._topic(now)
        ring = self._lookup._ring(
            topic, HOT_TOPIC_REPLICAS if self._at_overflow_replica else REPLICAS + RESERVE_REPLICAS
        )
        return topic != self._topic or all(relay.id != self.relay_id for relay in ring)

    def _move(self, now: float) -> None:
        self._lookup._avoided_until[self.relay_id] = now + (
            LOOKUP_RETRY_PAUSE_S if self._found else AVOID_FAILED_RING_RELAY_S
        )
        self._leave(0, now)

    def _build(self, now: float) -> None:
        lookup, circuits = self._lookup, self._lookup._circuits
        if wait := circuits.build_delay_s(now):
            self._timer.set(now + wait + LOOKUP_RETRY_PAUSE_S)
            return
        if lookup._should_save_traffic(now) and not self._rotates:
            self._timer.set(now + HOT_TOPIC_SHORT_PAUSE_S)  # one reader is enough on crowded relays
            return
        self._topic, self._at_overflow_replica = lookup._topic(now), now < self._hot_until
        for relay in lookup._candidates(self._topic, self._at_overflow_replica, now):
            if path := circuits.paths.choose(now, last=relay, busy=circuits.circuits_per_relay):
                self.relay_id, self._built_at = relay.id, now
                self._cursor, self._unanswered, self._found, self._rate_limited = 0, 0, False, False
                flags = bytes([lookup.alarmed, self._first])
                self._circuit = circuits.build(
                    path,
                    bytes([ServiceRequest.LOOK_UP]) + self._topic.position + flags + DEFER_UNTIL_CONFIRMED,
                    now,
                    on_open=self._on_circuit_open,
                    on_cell=self._receive,
                    on_close=self._on_circuit_failed,
                    padded=True,  # the author of a link can vary it until its own relay is a replica
                )
                return
        self._timer.set(now + NO_PATH_BACKOFF_S)

    def _on_circuit_open(self, first_page: bytes, now: float) -> None:
        assert self._circuit is not None
        self._circuit.confirm(now)
        self._read(first_page, now)

    def _receive(self, command: int, payload: bytes, now: float) -> None:
        if command == ServiceCommand.PAGE:
            self._read(payload, now)

    def _read(self, encoded: bytes, now: float) -> None:
        lookup = self._lookup
        try:
            page = DescriptorPage.read(Reader(encoded))
        except Malformed:
            lookup._host.drops["malformed page"] += 1
            lookup._avoided_until[self.relay_id] = now + AVOID_FAILED_RING_RELAY_S
            self._leave(LOOKUP_RETRY_PAUSE_S, now)
            return
        self._first = False
        lookup.answered, self._unanswered, self._polled_at = True, 0, now
        # Under the rate limit we take the oldest descriptors first, or a stream of new ones would hide those
        # for good.
        is_contiguous = page.after <= self._cursor
        accepted_all = (is_contiguous or not self._rate_limited) and self._accept_page(page, now)
        if self._circuit is None:
            return  # our owner has closed us
        if accepted_all and is_contiguous:
            self._cursor = max(self._cursor, page.through)
        self._rate_limited = not accepted_all
        behind = accepted_all and self._cursor < page.latest
        jitter = lookup._host.random.uniform(0.5, 1.5)
        if page.hot:
            self._hot_until = now + HOT_TOPIC_MEMORY_S
        elif self._at_overflow_replica and not self._found:
            self._hot_until = now  # no seeder has announced further out, so go back to the replicas
        # A visit to a further relay lasts while it has more that we want. A hot replica is left once it has
        # given us any descriptor.
        done_here = (
            not (behind and lookup.wants_more_seeders)
            if self._at_overflow_replica
            else page.hot and self._found
        )
        if done_here:
            self._leave(
                (HOT_TOPIC_SHORT_PAUSE_S if lookup.wants_more_seeders else HOT_TOPIC_LONG_PAUSE_S) * jitter,
                now,
            )
        elif self._found and accepted_all and not behind and lookup._should_save_traffic(now):
            self._leave(CONGESTED_LOOKUP_PAUSE_S * jitter, now)
        elif self._should_move(now):  # checked here too, as a stream of pages postpones the timer
            self._move(now)
        elif behind:
            self._timer.set(
                now + LOOKUP_RETRY_PAUSE_S / 2
            )  # the rest of this poll's pages may be on their way
        elif lookup.alarmed or not accepted_all:  # only a poll helps, so pages must not postpone it
            self._timer.set(max(now, self._asked_at + lookup.interval / 2))
        else:
            self._timer.set(now + lookup.interval * jitter)

    def _accept_page(self, page: DescriptorPage, now: float) -> bool:
        for sealed in page.descriptors:
            try:
                if self._lookup._closed or not self._lookup._accept_descriptor(
                    self._topic, self.relay_id, sealed, now
                ):
                    return False
                self._found = True
            except Malformed:
                self._lookup._host.drops["malformed announcement"] += 1
        return True

    def _on_circuit_failed(self, why: CloseReason, now: float) -> None:
        assert self._circuit is not None
        if why is CloseReason.BUSY or last_hop_failed(self._circuit, why):
            self._lookup._avoided_until[self.relay_id] = now + AVOID_FAILED_RING_RELAY_S
        self._leave(max(0, self._built_at + LOOKUP_RETRY_PAUSE_S - now), now)

    def _leave(self, pause: float, now: float) -> None:
        self.close(now)
        self._paused_until = now + pause
        self._timer.set(self._paused_until)
