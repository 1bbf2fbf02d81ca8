"""Publishes a seeder's descriptors to their ring relays, and re-announces them before they expire.

Each announcement travels in the CREATE cell of its own circuit, which is closed when the receipt arrives. A
ring relay therefore cannot tell that two collections have the same seeder, and an idle seeder keeps no
circuits open to the ring.

A seeder cannot tell whether a full topic holds honest seeders or an attacker's fakes. Only a downloader knows
whether the announced seeders serve it. A seeder therefore does not start bidding with proofs of work merely
because a topic is full, but waits until a downloader raises the alarm. A finished download bids only in its
turns. A mirror makes no token bids, since it may be one of a thousand.
"""

import math
from collections import deque
from collections.abc import Callable
from itertools import islice
from statistics import median_low

from lanternfish.crypto import derive_key
from lanternfish.directory import Relay, Side
from lanternfish.directory.client import DirectoryClient
from lanternfish.host import Host, no_op_callback
from lanternfish.manifest import ShareUri
from lanternfish.onion import CircuitManager
from lanternfish.rendezvous.descriptors import Descriptor
from lanternfish.rendezvous.messages import (
    CLAIM_OWNER_SIZE,
    CLAIM_SECRET_SIZE,
    MAX_SLOT_LIFETIME_S,
    shared_claim,
)
from lanternfish.rendezvous.ring_place import TOPIC_RING_SIZE
from lanternfish.rendezvous.service.copy_turns import CopyTurns
from lanternfish.rendezvous.service.placement import (
    INITIAL_RETRY_BACKOFF_S,
    MIN_REANNOUNCE_INTERVAL_S,
    OUTBID_BACKOFF_S,
    REANNOUNCEMENTS_PER_SLOT_LIFETIME,
    Placement,
)
from lanternfish.rendezvous.service.sampling import RingSampler
from lanternfish.rendezvous.service.uplink_share import UplinkShare
from lanternfish.rendezvous.topic import (
    DESCRIPTOR_REPLICAS,
    HOT_TOPIC_REPLICAS,
    MAX_CLOCK_SKEW_S,
    Topic,
    plausible_times,
    rest_of_topic_day_s,
    topic_day_number,
)

# Re-announcing restores a descriptor to a ring relay that has restarted. A seeder with many collections
# lengthens the interval, so that its total rate of announcements stays near `REANNOUNCEMENTS_PER_S`. That
# rate is exceeded if slots would otherwise expire.
REANNOUNCEMENTS_PER_S = 0.75
MAX_REANNOUNCE_INTERVAL_S = MAX_SLOT_LIFETIME_S / REANNOUNCEMENTS_PER_SLOT_LIFETIME
# Further announcements are queued. The queue is bounded, because it holds at most one entry for each topic at
# each relay.
MAX_CONCURRENT_ANNOUNCEMENTS = 32
# A new relay list is applied in steps, because ten thousand descriptors would stop uploads for a second.
DESCRIPTORS_PER_RING_REVIEW_STEP = 64
RING_REVIEW_STEP_INTERVAL_S = 0.1
DAY_ROLLOVER_CHECK_INTERVAL_S = 300.0
# The clock is checked at this interval, so that descriptors move at once if it is set or corrected.
CLOCK_CHECK_INTERVAL_S = 5.0

# A seeder announces a hot (very popular) topic to all the overflow replicas, because anybody can make a topic
# hot. One that is neither original nor public announces to only this many, unless two replicas have said that
# the topic has room, or it is a whole copy and has its turn.
HOT_TOPIC_EXTRA_REPLICAS = 2


def _interval_for_s(placements: int) -> float:
    multiple = max(1, placements / REANNOUNCEMENTS_PER_S / MIN_REANNOUNCE_INTERVAL_S)
    return min(MIN_REANNOUNCE_INTERVAL_S * (1 << round(math.log2(multiple))), MAX_REANNOUNCE_INTERVAL_S)


class Announcer:
    """Queues and sends the announcements for all of a seeder's collections, under shared rate limits."""

    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
        directory_client: DirectoryClient,
        public: bool,
        on_loss: Callable[[float], object] = no_op_callback,
    ) -> None:
        self.host = host
        self.circuits = circuits
        self.directory_client = directory_client
        self.placement_count = 0
        self.postponed_count = 0  # The descriptors that have no placements yet, but will have.
        self.exposed_count = 0  # The placements that a flood could evict between two renewals.
        self.public = public
        self.sampler = RingSampler(host, lambda: self.upkeep_slowdown, on_loss)
        self._queue: deque[Placement] = deque()
        self._in_flight = 0
        self._share = UplinkShare(circuits.links.uplink)
        self._timer = host.timer(self._start_some)
        self._published: dict[PublishedDescriptor, None] = {}
        self._unreviewed: dict[PublishedDescriptor, None] = {}  # Those not yet compared with the new ring.
        self._review_timer = host.timer(self._review_some)
        self._clock_offset = 0.0
        self._clock_timer = host.timer(self._check_clock)

    @property
    def reannounce_interval_s(self) -> float:
        """The time between re-announcements of one descriptor to one relay, in seconds.

        Ring relays see it, so it takes only a few values. An exact one would mark all of a seeder's topics.
        """
        return _interval_for_s(self.placement_count + DESCRIPTOR_REPLICAS * self.postponed_count)

    @property
    def exposed_interval_s(self) -> float:
        """The same for exposed placements. They have a rate of their own, so floods at most add that rate."""
        return _interval_for_s(self.exposed_count)

    @property
    def upkeep_slowdown(self) -> float:
        return self.circuits.links.uplink.upkeep_slowdown

    def path_to(self, relay: Relay, now: float) -> tuple[Relay, ...] | None:
        if self.public and relay.side is Side.SEED:
            return (relay,)
        return self.circuits.paths.choose_path(now, last=relay, busy=self.circuits.circuits_per_relay)

    def follow_clock(self, published: "PublishedDescriptor", now: float) -> None:
        if not self._published:
            self._check_clock(now)
        self._published[published] = None

    def follow_ring(self, now: float) -> None:
        self._unreviewed |= self._published
        self._review_some(now)

    def forget(self, published: "PublishedDescriptor") -> None:
        self._published.pop(published, None)
        self._unreviewed.pop(published, None)
        if not self._published:
            self._clock_timer.cancel()

    def enqueue(self, placement: Placement, now: float) -> None:
        (self._queue.appendleft if placement.is_awaited else self._queue.append)(placement)
        self._timer.set_no_later_than(now)

    def on_announcement_finished(self, now: float) -> None:
        self._in_flight -= 1
        self._timer.set_no_later_than(now)

    def _review_some(self, now: float) -> None:
        for published in list(islice(self._unreviewed, DESCRIPTORS_PER_RING_REVIEW_STEP)):
            del self._unreviewed[published]
            published.reassign_ring_relays(now)
        if self._unreviewed:
            self._review_timer.set(now + RING_REVIEW_STEP_INTERVAL_S)

    def _check_clock(self, now: float) -> None:
        self._clock_timer.set(now + CLOCK_CHECK_INTERVAL_S)
        offset = self.directory_client.clock.unix_time(now) - now
        if abs(offset - self._clock_offset) > DAY_ROLLOVER_CHECK_INTERVAL_S:
            self._clock_offset = offset
            for published in self._published:
                published.check_days(now)

    def _start_some(self, now: float) -> None:
        while self._queue and self._in_flight < MAX_CONCURRENT_ANNOUNCEMENTS:
            if wait := self.circuits.build_delay_s(now):
                self._timer.set(now + max(wait, INITIAL_RETRY_BACKOFF_S))
                return
            if wait := self._share.claim(now):
                self._timer.set(now + wait)
                return
            self._in_flight += self._queue.popleft().start(now)


class PublishedDescriptor:
    """Keeps one collection's descriptor stored at all the ring relays that are responsible for it."""

    _follows_readers_of_hot_topic = True

    def __init__(
        self,
        announcer: Announcer,
        uri: ShareUri,
        secret: bytes,
        origin: bool,
        on_stored: Callable[[float], None],
        *,
        owner_secret: bytes = b"",
    ) -> None:
        """Ring relays count publications with the same `owner_secret`, by default `secret`, as one seeder."""
        self.announcer = announcer
        self.secret = secret
        self._owner_secret = owner_secret or secret
        self.origin = origin
        self.turns: CopyTurns | None = None  # Set by the owner of a whole copy that is not an origin.
        self.stands_by = False  # Set by the owner of a copy that competes whenever a flood may be hiding it.
        self.is_awaited = False  # Set by the owner if a downloader is known to be waiting for the descriptor.
        # Set by the owner if readers conclude something from the descriptor's absence. It then counts as
        # stored only at as many relays as there are replicas, and reserves stand in for those that refuse it.
        self.needs_every_replica = False
        # Set by the owner, to say until when a relay should still have a topic's slot from before a restart.
        self.inherited_until: Callable[[Topic, bytes], float] = lambda topic, relay_id: -math.inf
        self._on_stored = on_stored
        self._uri = uri
        self._await_alarm_until = -math.inf
        self._descriptor: Descriptor | None = None
        # The current topics, each with the descriptor encrypted under that topic's key.
        self._topics: dict[Topic, bytes] = {}
        self._placements: dict[tuple[Topic, bytes], Placement] = {}
        self._timer = announcer.host.timer(self.check_days)

    @property
    def is_stored(self) -> bool:
        """Whether downloaders can find the descriptor.

        That takes two replicas, because a lookup reads three of the four. One is enough if all the other
        replicas are failing. A relay does not count if a newer list sends downloaders elsewhere.
        """
        for topic in self._topics:
            placements = [each for each in self._placements.values() if each.topic == topic]
            stored = sum(each.is_held and not self._is_displaced(each) for each in placements)
            if stored < 2 and not (stored and all(each.is_held or each.failing for each in placements)):
                return False
            if self.needs_every_replica and not self._is_at_every_replica(topic, placements):
                return False
        return bool(self._topics)

    def _is_at_every_replica(self, topic: Topic, placements: list[Placement]) -> bool:
        """Reserves may stand in. A ring that is too small to have them all needs only those in reach."""
        ring = self._ring(topic)
        held = [each for each in placements if each.is_held and each.relay in ring]
        if sum(not each.place or each.place.is_in_every_ring for each in held) >= DESCRIPTOR_REPLICAS:
            return True
        disputed = sum(map(self._disputes_ring, held))
        has_tried_all = all(each.is_held or each.failing or each.refused for each in placements)
        # One relay's word does not hold a publication up, as its refusal would not.
        return 0 < len(ring) < TOPIC_RING_SIZE and has_tried_all and disputed < min(2, len(held))

    def _ring(self, topic: Topic) -> list[Relay]:
        relays = self.announcer.directory_client.current
        return relays.ring_successors(topic.day, topic.position, TOPIC_RING_SIZE) if relays else []

    def _is_displaced(self, placement: Placement) -> bool:
        """Whether a newer list has put a relay beyond the replicas, and further than our own list does."""
        relays, place = self.announcer.directory_client.current, placement.place
        if not (relays and place and place.has_left(DESCRIPTOR_REPLICAS, relays)):
            return False
        return placement.relay in self._ring(placement.topic)[: place.index]

    def _disputes_ring(self, placement: Placement) -> bool:
        """Whether a relay has said that some readers' quorums may leave it out."""
        relays, place = self.announcer.directory_client.current, placement.place
        if not (relays and place):
            return False
        return not place.is_in_every_ring or place.has_outgrown(len(self._ring(placement.topic)), relays)

    def awaits_changeover_at(self, placement: Placement) -> bool:
        """Whether the descriptor may count as stored as soon as this relay's lists agree with ours."""
        return self.needs_every_replica and self._disputes_ring(placement) and not self.is_stored

    @property
    def holders(self) -> list[tuple[Topic, bytes]]:
        """Each topic with the id of each relay whose slot can be counted on until it expires."""
        return [key for key, each in self._placements.items() if each.stored_until > -math.inf]

    def findable_for_s(self, now: float) -> float:
        """Returns how long a stored descriptor would remain findable if it were never announced again."""
        expires_at = median_low(each.stored_until for each in self._placements.values() if each.stored)
        time = self.announcer.directory_client.clock.unix_time(now)
        has_tomorrow = any(topic.day == topic_day_number(self._uri, time) + 1 for topic in self._topics)
        moves_in_s = math.inf if has_tomorrow else rest_of_topic_day_s(self._uri, time) - MAX_CLOCK_SKEW_S / 2
        return min(expires_at - now, moves_in_s)

    def competes(self, topic: Topic, now: float) -> bool:
        """Whether the seeder makes more than token bids for the topic, if it is full."""
        return self.origin or (self._has_turn(now) and self.needs_proof_of_work(topic, now))

    def _has_turn(self, now: float) -> bool:
        return self.stands_by or (self.turns is not None and self.turns.is_running(now))

    def _may_be_hidden(self, topic: Topic, now: float) -> bool:
        """Whether two relays say that the topic is full, and that it is hot or needs a bid."""
        full = [each for each in self._placements.values() if each.topic == topic and each.contested]
        return len(full) >= 2 and (
            sum(each.hot for each in full) >= 2 or self.needs_proof_of_work(topic, now)
        )

    def needs_proof_of_work(self, topic: Topic, now: float) -> bool:
        """Returns whether the seeder should bid with proofs of work for slots in a full topic.

        At least two ring relays must report the need, so that one dishonest relay cannot make seeders waste
        processor time.
        """
        placements = [each for each in self._placements.values() if each.topic == topic]
        return sum(each.contested for each in placements) >= 2 and self._is_hidden(placements, now)

    def _is_hidden(self, placements: list[Placement], now: float) -> bool:
        shut_out = sum(each.stored for each in placements) < 2 <= sum(each.refused for each in placements)
        alarmed = sum(now < each.alarm_until for each in placements) >= 2
        return alarmed or (shut_out and now >= self._await_alarm_until)

    def reannounce_to_full_relays(self, topic: Topic, now: float) -> None:
        """Announces at once to the topic's other full relays, to learn their current prices."""
        for each in self._placements.values():
            if each.topic == topic and each.contested and not each.is_bidding_for_slot:
                each.reannounce_now(now)

    def renew_if_hidden(self, topic: Topic, now: float) -> None:
        """Renews a topic's doubted slots once there are two, so that one relay's word costs nothing."""
        doubted = [each for each in self._placements.values() if each.topic == topic and each.is_doubted]
        for each in doubted if len(doubted) >= 2 else ():
            each.hurry(now)

    def on_announcement_result(self, now: float) -> None:
        """Updates the set of relays and notifies the owner, after an announcement has succeeded or failed."""
        if self.turns and any(self._may_be_hidden(topic, now) for topic in self._topics):
            self.turns.begin_if_due(now)
        self.reassign_ring_relays(now)
        if self.is_stored:
            self.is_awaited = False
            self._await_alarm_until = now + OUTBID_BACKOFF_S
        self._on_stored(now)

    def publish(self, descriptor: Descriptor, now: float) -> None:
        self._descriptor = descriptor
        self._topics = {}
        self.announcer.follow_clock(self, now)
        self.check_days(now)
        for placement in self._placements.values():
            placement.reannounce_now(now)

    def claim_at(self, topic: Topic, relay: Relay) -> bytes:
        own, owners = (
            derive_key(secret, b"claim" + topic.position + relay.id, CLAIM_SECRET_SIZE)
            for secret in (self.secret, self._owner_secret)
        )
        return own[:-CLAIM_OWNER_SIZE] + owners[-CLAIM_OWNER_SIZE:]

    def encrypted_for_topic(self, topic: Topic) -> bytes:
        return self._topics[topic]

    def reassign_ring_relays(self, now: float) -> None:
        """Recomputes which relays should hold the descriptor, after the ring or their replies change."""
        wanted = {
            (topic, relay.id): relay for topic in self._topics for relay in self._relays_for(topic, now)
        }
        for key in [key for key in self._placements if key not in wanted]:
            self._placements.pop(key).close(now)
        for key, relay in wanted.items():
            if key in self._placements:
                self._placements[key].relay = relay
            else:
                self._placements[key] = Placement(self, key[0], relay, now)

    def close(self, now: float) -> None:
        self._timer.close()
        self.announcer.forget(self)
        self._topics = {}
        self.reassign_ring_relays(now)

    def check_days(self, now: float) -> None:
        """Moves the descriptor to the topics of every day that it may be for a downloader."""
        assert self._descriptor is not None
        days = sorted(
            {
                topic_day_number(self._uri, time + s)
                for time in plausible_times(self.announcer.directory_client, now)
                for s in (-MAX_CLOCK_SKEW_S, MAX_CLOCK_SKEW_S)
            }
        )
        topics = [Topic.for_day(self._uri, day) for day in days]
        self._topics = {t: self._topics.get(t) or self._seal(t, self._descriptor.encode()) for t in topics}
        self._timer.set(now + DAY_ROLLOVER_CHECK_INTERVAL_S)
        self.reassign_ring_relays(now)

    def _seal(self, topic: Topic, descriptor: bytes) -> bytes:
        return topic.encrypt_descriptor(descriptor, self.announcer.host.random)

    def _relays_for(self, topic: Topic, now: float) -> list[Relay]:
        relays = self.announcer.directory_client.current
        if relays is None:
            return []
        chosen: list[Relay] = []
        working, with_room, hot = 0, 0, False
        for relay in self._ring(topic):
            if working < DESCRIPTOR_REPLICAS:
                placement = self._placements.get((topic, relay.id))
                chosen.append(relay)
                working += placement is None or not (
                    placement.failing
                    or (self.needs_every_replica and (placement.refused or self._disputes_ring(placement)))
                )
                hot |= placement is not None and placement.hot
                with_room += placement is not None and placement.stored and not placement.contested
        chosen += topic.unrelated_replica(relays, self.announcer.circuits.paths.is_related)
        if hot and self._follows_readers_of_hot_topic:
            overflow = relays.ring_successors(topic.day, topic.position, HOT_TOPIC_REPLICAS)[
                DESCRIPTOR_REPLICAS:
            ]
            overflow.sort(key=lambda relay: derive_key(self.secret, b"extra" + relay.id))
            is_one_of_many = with_room < 2 and not (
                self.origin or self.announcer.public or self._has_turn(now)
            )
            chosen += overflow[:HOT_TOPIC_EXTRA_REPLICAS] if is_one_of_many else overflow
        return chosen


class SharedRecord(PublishedDescriptor):
    """Keeps a record on the ring that many announce, such as a catalogue's pointer. All share one slot.

    Its readers cannot tell that they have been given only fakes, so it bids without waiting for an alarm.
    They need a quorum of the usual replicas, so it never moves to a hot topic's further ones.
    """

    _follows_readers_of_hot_topic = False

    def __init__(
        self,
        announcer: Announcer,
        uri: ShareUri,
        record: Descriptor,
        on_stored: Callable[[float], None],
        now: float,
    ) -> None:
        super().__init__(announcer, uri, b"", True, on_stored)
        self.publish(record, now)
        announcer.directory_client.listeners.append(self.reassign_ring_relays)

    def close(self, now: float) -> None:
        self.announcer.directory_client.listeners.remove(self.reassign_ring_relays)
        super().close(now)

    def claim_at(self, topic: Topic, relay: Relay) -> bytes:
        return shared_claim(topic.position, self.encrypted_for_topic(topic))

    def _is_hidden(self, placements: list[Placement], now: float) -> bool:
        return True

    def _seal(self, topic: Topic, descriptor: bytes) -> bytes:
        return topic.encrypt_descriptor(descriptor, None)
