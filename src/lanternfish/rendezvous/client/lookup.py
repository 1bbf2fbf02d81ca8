"""A downloader's search for seeders, which reads descriptors from three ring relays in parallel."""

from collections.abc import Callable
from typing import Any, Generic

from lanternfish.directory import Relay
from lanternfish.directory.client import DirectoryClient
from lanternfish.host import Host, evict_oldest_entries
from lanternfish.manifest import ShareUri
from lanternfish.onion import Circuit, CircuitManager, CloseReason
from lanternfish.rendezvous.client.seen_descriptors import DescriptorT, SeenDescriptors
from lanternfish.rendezvous.messages import (
    DescriptorPage,
    ServiceCommand,
    ServiceRequest,
    last_hop_failed,
    ring_request_ending,
)
from lanternfish.rendezvous.topic import (
    DESCRIPTOR_REPLICAS,
    HOT_TOPIC_REPLICAS,
    RESERVE_DESCRIPTOR_REPLICAS,
    Topic,
    plausible_times,
    topic_day_number,
)
from lanternfish.wire import Malformed, Reader

PARALLEL_RING_READERS = 3
# The intervals between polls of a ring relay, when more seeders are wanted and when they are not. Relays push
# changes without being asked, so polls serve to recover lost pages and to check that the circuit is alive.
FAST_POLL_INTERVAL_S = 4.0
SLOW_POLL_INTERVAL_S = 15.0
# When the network is congested, a lookup that has read all of a relay's descriptors closes its circuit for
# about this long. Slow seeders look like congestion too, so this also delays finding a faster one.
CONGESTED_LOOKUP_PAUSE_S = 30.0
MAX_UNANSWERED_RING_POLLS = 4  # After this many unanswered polls in a row, the circuit is assumed to be dead.
RING_POLL_TIMEOUT_S = 1.5
# A ring relay may have just restarted, be dishonest or be flooded, so one of a lookup's circuits keeps moving
# to other relays. It moves sooner if the current relay has no descriptors.
EMPTY_RING_RELAY_ROTATION_INTERVAL_S = 5.0
RING_RELAY_ROTATION_INTERVAL_S = 20.0
AVOID_FAILED_RING_RELAY_S = 20.0
# A replica that was away may list only dead seeders, while the live ones are at the reserves. A stalled
# download therefore avoids a relay that listed few for longer than it stays at the next, and so gets to them.
AVOID_UNHELPFUL_RING_RELAY_S = 1.5 * RING_RELAY_ROTATION_INTERVAL_S
LOOKUP_RETRY_PAUSE_S = 0.5
NO_PATH_BACKOFF_S = 2.0

# When a topic is hot (very popular), a lookup leaves its usual replicas at once, and makes brief visits to
# the overflow replicas further along the ring. These are the pauses between visits, when more seeders are
# wanted and when they are not.
HOT_TOPIC_SHORT_PAUSE_S = 20.0
HOT_TOPIC_LONG_PAUSE_S = 80.0
HOT_TOPIC_MEMORY_S = 300.0
# A topic counts as hot only if this many relays say so, because one could use the claim to stall a lookup.
HOT_TOPIC_WITNESSES = 2
# A seeder of a full topic announces at only two overflow replicas, and anybody can fill a topic. A download
# that is slow or stalled therefore reads the whole of a usual replica on its first visit after this interval.
HOT_TOPIC_FULL_READ_INTERVAL_S = 50.0
# An overflow replica that lists this many seeders stands in for that read. The interval exceeds the longest
# pause between such a download's visits, so a real crowd of seeders spares the usual replicas.
SEEDERS_IN_A_CROWD = 12


class DescriptorLookup(Generic[DescriptorT]):
    """Watches the ring for one topic's descriptors, and reports the new ones to `on_descriptor`."""

    # A lasting set of middles would let a ring relay follow somebody who watches a catalogue for days.
    limits_middles = False
    needs_whole_answer = False  # Whether even a hot topic is read at its usual replicas, and to its end.
    hot_topic_long_pause_s = HOT_TOPIC_LONG_PAUSE_S

    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
        directory_client: DirectoryClient,
        uri: ShareUri,
        now: float,
        decode: Callable[[bytes], DescriptorT],
        on_descriptor: Callable[[DescriptorT, float], object],
    ) -> None:
        self.answered = False  # Whether any ring relay has answered yet.
        # Set by the owner when its connections are so slow that polling would be a large part of its traffic.
        self.congested = False
        # Cleared by an owner that only counts seeders, so that mirrors do not take its lookup for demand.
        self.counts_as_download = True
        self._host = host
        self._circuits = circuits
        self._directory_client = directory_client
        self._uri = uri
        self._seen = SeenDescriptors(decode, on_descriptor)
        self._on_descriptor = on_descriptor
        self._wants_more_seeders = True
        self._closed = self._is_thrifty = self._is_paused = False
        self._avoided_until: dict[bytes, float] = {}
        self._said_hot_until: dict[bytes, float] = {}  # The last few relays that called the topic hot.
        self._full_read_due_at = now + HOT_TOPIC_FULL_READ_INTERVAL_S
        self._readers = [
            _RingReader(self, now, rotates=number == 0) for number in range(PARALLEL_RING_READERS)
        ]
        directory_client.listeners.append(self._list_changed)

    @property
    def wants_more_seeders(self) -> bool:
        """Whether the download needs more seeders, in which case the ring is polled more often."""
        return self._wants_more_seeders

    @wants_more_seeders.setter
    def wants_more_seeders(self, wants_more_seeders: bool) -> None:
        if wants_more_seeders and not self._wants_more_seeders:
            for reader in self._readers:
                reader.poll_sooner()
        self._wants_more_seeders = wants_more_seeders

    @property
    def flood_alarm_raised(self) -> bool:
        """Whether none of the announced seeders is serving this download.

        The ring relays pass this alarm on to the collection's original seeders, which then bid for descriptor
        slots with proofs of work.
        """
        return self._seen.is_alarmed

    @flood_alarm_raised.setter
    def flood_alarm_raised(self, alarmed: bool) -> None:
        if alarmed and not self._seen.is_alarmed:
            for reader in self._readers:
                reader.poll_now()
        self._seen.is_alarmed = alarmed

    def set_thrift(self, is_thrifty: bool, is_paused: bool) -> None:
        """A thrifty lookup reads one relay at a time, and a paused one reads none."""
        is_relaxed = (self._is_paused and not is_paused) or (self._is_thrifty and not is_thrifty)
        self._is_thrifty, self._is_paused = is_thrifty, is_paused
        for reader in self._readers:
            if is_paused:
                reader.close(self._host.now)
            elif is_relaxed and reader._circuit is None:
                reader.poll_now()

    def _note_page(self, reader: "_RingReader", page: DescriptorPage, is_last: bool, now: float) -> None:
        """Lets a subclass see each page. `is_last` says that the relay has no further descriptors."""

    @property
    def poll_interval_s(self) -> float:
        """The current interval between polls of a ring relay, in seconds."""
        return FAST_POLL_INTERVAL_S if self._wants_more_seeders else SLOW_POLL_INTERVAL_S

    @property
    def network_wait_reason(self) -> str | None:
        """What keeps the node from reaching any ring relay, if that is known."""
        return self._directory_client.wait_reason or self._circuits.paths.wait_reason()

    @property
    def wait_reason(self) -> str:
        """The likely reason that no seeder is available, as a phrase to show to the user."""
        if cause := self.network_wait_reason:
            return cause
        if not self.answered:
            return "none of the relays that list this collection's seeders has answered yet"
        if self._seen.has_signers:
            return "the seeders that were found do not answer"
        if len(plausible_times(self._directory_client, self._host.now)) > 1:
            return "no seeder was found, and this computer's clock is hours ahead of the relay list's date"
        return "nobody is seeding this"

    def circuit_paths(self) -> list[tuple[Relay, ...]]:
        """Returns the paths of the lookup's circuits, with the open circuits first."""
        circuits = [reader._circuit for reader in self._readers if reader._circuit is not None]
        return [circuit.path for circuit in sorted(circuits, key=lambda circuit: not circuit.is_open)]

    def clock_error_for_s(self, key: bytes, now: float) -> float:
        """Returns how far the local clock is ahead of the one under which this signer was found."""
        clock = self._directory_client.clock
        is_right = self._seen.was_found_by_local_clock(key) and clock.may_be_right_after_all(now)
        return 0 if is_right else clock.error_s(now)

    def forget_signer(self, key: bytes) -> None:
        """Forgets a signer's descriptors, so that they are reported again if the ring still has them."""
        self._seen.forget_signer(key)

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
        is_content = self.congested and not self._wants_more_seeders
        return is_content or self._is_thrifty or self._circuits.budget.is_backing_off(now)

    def _needs_better_seeders(self) -> bool:
        return self._wants_more_seeders or self.congested

    def _note_hot(self, relay_id: bytes, now: float) -> None:
        self._said_hot_until.pop(relay_id, None)
        self._said_hot_until[relay_id] = now + HOT_TOPIC_MEMORY_S
        evict_oldest_entries(self._said_hot_until, HOT_TOPIC_WITNESSES)

    def _is_hot(self, now: float) -> bool:
        return sum(now < until for until in self._said_hot_until.values()) >= HOT_TOPIC_WITNESSES

    def _pause_at_hot_topic_s(self, now: float) -> float:
        if self._should_save_traffic(now):  # Only one reader of the three is making visits.
            return CONGESTED_LOOKUP_PAUSE_S if self._is_hot(now) else LOOKUP_RETRY_PAUSE_S
        is_content = self._is_hot(now) and not self._wants_more_seeders
        return self.hot_topic_long_pause_s if is_content else HOT_TOPIC_SHORT_PAUSE_S

    def _topic(self, now: float, by_local_clock: bool = False) -> Topic:
        """Returns today's topic. `by_local_clock` disregards a correction that is only provisional."""
        clock = self._directory_client.clock
        is_right = by_local_clock and clock.may_be_right_after_all(now)
        time = self._host.unix_time(now) if is_right else clock.unix_time(now)
        return Topic.for_day(self._uri, topic_day_number(self._uri, time))

    def _ring(self, topic: Topic, count: int) -> list[Relay]:
        """Returns the topic's first `count` relays, and its unrelated replica if that lies beyond them."""
        if (relays := self._directory_client.current) is None:
            return []
        ring = relays.ring_successors(topic.day, topic.position, count)
        further = topic.unrelated_replica(relays, self._circuits.paths.is_related)
        return ring + [relay for relay in further if relay not in ring]

    def _candidates(self, topic: Topic, hot: bool, now: float) -> list[Relay]:
        """Returns the ring relays to try, in order: replicas, reserves, and relays that recently failed."""
        ring = self._ring(
            topic, HOT_TOPIC_REPLICAS if hot else DESCRIPTOR_REPLICAS + RESERVE_DESCRIPTOR_REPLICAS
        )
        first, rest = (
            (ring[DESCRIPTOR_REPLICAS:], ring[:DESCRIPTOR_REPLICAS])
            if hot
            else (ring[:DESCRIPTOR_REPLICAS], ring[DESCRIPTOR_REPLICAS:])
        )
        self._host.random.shuffle(first)
        self._avoided_until = {id: until for id, until in self._avoided_until.items() if until > now}
        taken = [reader.relay_id for reader in self._readers[:PARALLEL_RING_READERS]]
        free = [relay for relay in first + rest if relay.id not in taken]
        return sorted(free, key=lambda relay: self._avoided_until.get(relay.id, 0))


class _RingReader:
    """Reads a topic's descriptors over one circuit, from one ring relay at a time."""

    def __init__(self, lookup: DescriptorLookup[Any], now: float, rotates: bool) -> None:
        self.relay_id = b""
        self.is_up_to_date = False
        self._rotates = rotates
        self._lookup = lookup
        self._topic = lookup._topic(now)
        self._by_local_clock = False  # Whether `_topic` disregards a provisional correction of the clock.
        self._circuit: Circuit | None = None
        self._cursor = 0  # All of this relay's descriptors up to this serial number have been read.
        self._unanswered = 0
        # Marks requests as the download's first until a relay answers, so that ring relays count each
        # download only once.
        self._first = True
        self._signers: set[bytes] = set()  # The first few seeders that the current relay has listed.
        # The last page was cut short by our rate limit on this relay's descriptors.
        self._rate_limited = False
        self._at_overflow_replica = False  # The current relay is one of a hot topic's overflow replicas.
        self._is_full_read = False  # The current relay is read to its end, even if it calls the topic hot.
        self._hot_until = self._paused_until = self._built_at = self._polled_at = self._asked_at = now
        self._timer = lookup._host.timer(self._on_timer, now)

    @property
    def _found(self) -> bool:
        return bool(self._signers)

    def poll_sooner(self) -> None:
        if self._circuit is not None and self._circuit.is_open:
            self._timer.set_no_later_than(self._polled_at + FAST_POLL_INTERVAL_S)
        elif self._circuit is None and self._rotates:
            self._timer.set_no_later_than(self._polled_at + HOT_TOPIC_SHORT_PAUSE_S)

    def poll_now(self) -> None:
        if self._circuit is None or self._circuit.is_open:
            self._timer.set_no_later_than(self._polled_at)

    def on_relay_list_changed(self, now: float) -> None:
        """Moves to another relay if the new relay list assigns the topic elsewhere.

        This is common at startup, when the stored list may be days old.
        """
        if self._circuit is None:
            self._timer.set_no_later_than(max(now, self._paused_until))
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
        elif self._unanswered >= MAX_UNANSWERED_RING_POLLS or self._should_move(now):
            self._move(now)
        else:
            self._unanswered += 1
            self._polled_at = self._asked_at = now
            self._circuit.send(
                ServiceCommand.POLL, self._cursor.to_bytes(4) + bytes([self._lookup.flood_alarm_raised]), now
            )
            self._timer.set(now + self._circuit.rtt + RING_POLL_TIMEOUT_S)

    def _should_move(self, now: float) -> bool:
        # A few seeders of which none works are no better than none.
        is_useless = self._lookup.flood_alarm_raised and len(self._signers) < SEEDERS_IN_A_CROWD
        is_worth_reading = (self._found and not is_useless) or self._is_full_read
        stay = RING_RELAY_ROTATION_INTERVAL_S if is_worth_reading else EMPTY_RING_RELAY_ROTATION_INTERVAL_S
        if self._rotates and self._lookup.wants_more_seeders and now > self._built_at + stay:
            return True
        # While traffic is being saved, this may be the only reader, so no relay may keep it.
        if self._lookup._should_save_traffic(now) and now > self._built_at + CONGESTED_LOOKUP_PAUSE_S:
            return True
        if self._is_at_wrong_relay(now):
            return True
        # A reserve relay receives no more announcements once the replica that it replaced has recovered, so
        # the reader does not stay there for long.
        stands_in = all(
            relay.id != self.relay_id for relay in self._lookup._ring(self._topic, DESCRIPTOR_REPLICAS)
        )
        return stands_in and now > self._built_at + AVOID_FAILED_RING_RELAY_S

    def _is_at_wrong_relay(self, now: float) -> bool:
        topic = self._lookup._topic(now, self._by_local_clock)
        ring = self._lookup._ring(
            topic,
            HOT_TOPIC_REPLICAS
            if self._at_overflow_replica
            else DESCRIPTOR_REPLICAS + RESERVE_DESCRIPTOR_REPLICAS,
        )
        return topic != self._topic or all(relay.id != self.relay_id for relay in ring)

    def _move(self, now: float) -> None:
        pause = LOOKUP_RETRY_PAUSE_S if self._found else AVOID_FAILED_RING_RELAY_S
        if self._lookup.wants_more_seeders and 0 < len(self._signers) < SEEDERS_IN_A_CROWD:
            pause = AVOID_UNHELPFUL_RING_RELAY_S
        self._lookup._avoided_until[self.relay_id] = now + pause
        self._leave(0, now)

    def _build(self, now: float) -> None:
        lookup, circuits = self._lookup, self._lookup._circuits
        if lookup._is_paused:
            return
        if wait := circuits.build_delay_s(now):
            self._timer.set(now + wait + LOOKUP_RETRY_PAUSE_S)
            return
        if lookup._should_save_traffic(now) and not self._rotates:
            # While the network is congested, only the rotating reader builds circuits.
            self._timer.set(now + HOT_TOPIC_SHORT_PAUSE_S)
            return
        # The local clock may be right after all. Every other visit of the rotating reader therefore goes to
        # that clock's day, while seeders are wanted.
        tries_other_day = self._rotates and lookup.wants_more_seeders and not self._by_local_clock
        self._topic = lookup._topic(now, tries_other_day)
        self._by_local_clock = self._topic != lookup._topic(now)
        is_hot = now < self._hot_until and lookup._is_hot(now) and not lookup.needs_whole_answer
        is_due = self._rotates and lookup._needs_better_seeders() and now >= lookup._full_read_due_at
        self._is_full_read, self._at_overflow_replica = is_hot and is_due, is_hot and not is_due
        for relay in self._candidates(now):
            if path := circuits.paths.choose_path(now, last=relay, busy=circuits.circuits_per_relay):
                if lookup.limits_middles:  # Introductions reuse these middles.
                    key, busy = (ServiceRequest.INTRODUCE, lookup._uri), circuits.circuits_per_relay
                    path = circuits.paths.with_known_middle(key, path, now, busy) or path
                self.relay_id, self._built_at = relay.id, now
                self._cursor, self._unanswered, self._rate_limited = 0, 0, False
                self._signers.clear()
                flags = bytes([lookup.flood_alarm_raised, self._first and lookup.counts_as_download])
                request = self._topic.position + flags + ring_request_ending(self._topic.day)
                self._circuit = circuits.build(
                    path,
                    bytes([ServiceRequest.LOOK_UP]) + request,
                    now,
                    on_open=self._on_circuit_open,
                    on_cell=self._receive,
                    on_close=self._on_circuit_failed,
                    # The author of a collection can vary its contents until the author's own relay is a
                    # replica, so the last hop may be hostile.
                    padded=True,
                )
                return
        self._timer.set(now + NO_PATH_BACKOFF_S)

    def _candidates(self, now: float) -> list[Relay]:
        return self._lookup._candidates(self._topic, self._at_overflow_replica, now)

    def _on_circuit_open(self, first_page: bytes, now: float) -> None:
        assert self._circuit is not None
        self._circuit.confirm_to_last_hop(now)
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
        lookup.answered |= not lookup.needs_whole_answer
        self._unanswered, self._polled_at = 0, now
        # While the relay is rate-limited, pages are accepted only in order. Otherwise a stream of new
        # descriptors could use up the limit, and the older ones would never be read.
        is_contiguous = page.after <= self._cursor
        accepted_all = (is_contiguous or not self._rate_limited) and self._accept_page(page, now)
        if self._circuit is None:
            return  # The `on_descriptor` callback has closed the lookup.
        if accepted_all and is_contiguous:
            self._cursor = max(self._cursor, page.through)
        self._rate_limited = not accepted_all
        behind = accepted_all and self._cursor < page.latest
        lookup._note_page(self, page, accepted_all and not behind, now)
        self.is_up_to_date = self._found and accepted_all and not (behind or page.hot or page.refilling)
        jitter = lookup._host.random.uniform(0.5, 1.5)
        if self._is_full_read or len(self._signers) >= SEEDERS_IN_A_CROWD:
            lookup._full_read_due_at = now + HOT_TOPIC_FULL_READ_INTERVAL_S
        if page.hot:
            self._hot_until = now + HOT_TOPIC_MEMORY_S
            lookup._note_hot(self.relay_id, now)
            if not lookup._is_hot(now):  # The next visit asks for a second opinion.
                lookup._avoided_until[self.relay_id] = now + 2 * HOT_TOPIC_SHORT_PAUSE_S
        elif self._at_overflow_replica and not self._found:
            # No seeder has announced to this overflow replica, so return to the usual replicas.
            self._hot_until = now
        # The reader stays at an overflow replica only while that relay has more descriptors and more are
        # wanted, or the present seeders are slow. It leaves a hot topic's usual replica as soon as it has
        # received any descriptor, except during a full read.
        wants_rest = behind and lookup._needs_better_seeders()
        done_here = (
            not wants_rest
            if self._at_overflow_replica
            else page.hot and self._found and not (self._is_full_read and wants_rest)
        )
        # Any seeder will do for a download, but only one of a topic's pointers is the newest.
        if done_here and not (behind and lookup.needs_whole_answer):
            self._leave(lookup._pause_at_hot_topic_s(now) * jitter, now)
        elif self._found and accepted_all and not behind and lookup._should_save_traffic(now):
            # The next visit goes to another relay, because this one may be withholding a descriptor.
            pause = CONGESTED_LOOKUP_PAUSE_S * jitter
            lookup._avoided_until[self.relay_id] = now + pause + AVOID_FAILED_RING_RELAY_S / 2
            self._leave(pause, now)
        # This is checked here as well as on the timer, because each incoming page postpones the timer.
        elif self._should_move(now):
            self._move(now)
        elif behind:
            # Wait briefly, because more pages from the last poll may be in flight.
            self._timer.set(now + LOOKUP_RETRY_PAUSE_S / 2)
        # Only a poll can repeat the alarm or fetch skipped descriptors, so pushed pages must not postpone the
        # next poll.
        elif lookup.flood_alarm_raised or not accepted_all:
            self._timer.set(max(now, self._asked_at + lookup.poll_interval_s / 2))
        else:
            self._timer.set(now + lookup.poll_interval_s * jitter)

    def _accept_page(self, page: DescriptorPage, now: float) -> bool:
        for sealed in page.descriptors:
            if self._lookup._closed:
                return False
            try:
                signer = self._lookup._seen.accept(
                    self._topic, self._by_local_clock, self.relay_id, sealed, now
                )
            except Malformed:
                self._lookup._host.drops["malformed announcement"] += 1
                continue
            if signer is None:
                return False
            if len(self._signers) < SEEDERS_IN_A_CROWD:
                self._signers.add(signer)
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
