"""Publishes a seeder's descriptors to their ring relays, and re-announces them before they expire.

Each announcement travels in the CREATE cell of its own circuit, which is closed when the receipt arrives. A
ring relay therefore cannot tell that two collections have the same seeder, and an idle seeder keeps no
circuits open to the ring.

A seeder cannot tell whether a full topic holds honest seeders or an attacker's fakes. Only a downloader knows
whether the announced seeders serve it. A seeder therefore does not start bidding with proofs of work merely
because a topic is full, but waits until a downloader raises the alarm.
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
from lanternfish.onion import Circuit, CircuitManager, CloseReason
from lanternfish.rendezvous.descriptors import Descriptor
from lanternfish.rendezvous.messages import (
    CLAIM_OWNER_SIZE,
    CLAIM_SECRET_SIZE,
    DEFER_UNTIL_CONFIRMED,
    FLOOD_ALARM_DURATION_S,
    MAX_SLOT_LIFETIME_S,
    MIN_ANNOUNCEMENT_POW_SCORE,
    Announcement,
    AnnouncementReceipt,
    ServiceRequest,
    last_hop_failed,
)
from lanternfish.rendezvous.proof_of_work import NO_POW_SALT, ProofOfWork, ProofOfWorkQuote, ProofOfWorkSearch
from lanternfish.rendezvous.service.uplink_share import UplinkShare
from lanternfish.rendezvous.topic import (
    DESCRIPTOR_REPLICAS,
    HOT_TOPIC_REPLICAS,
    MAX_CLOCK_SKEW_S,
    RESERVE_DESCRIPTOR_REPLICAS,
    Topic,
    plausible_times,
    rest_of_topic_day_s,
    topic_day_number,
)
from lanternfish.wire import Malformed, Reader

# Re-announcing restores a descriptor to a ring relay that has restarted. A seeder with many collections
# lengthens the interval, so that its total rate of announcements stays near `REANNOUNCEMENTS_PER_S`. That
# rate is exceeded if slots would otherwise expire.
MIN_REANNOUNCE_INTERVAL_S = 30.0
REANNOUNCEMENTS_PER_S = 0.75
REANNOUNCEMENTS_PER_SLOT_LIFETIME = 3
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
# the topic has room.
HOT_TOPIC_EXTRA_REPLICAS = 2
FULL_TOPIC_REANNOUNCE_S = 15.0
REANNOUNCE_INTERVAL_WHILE_BIDDING_S = FULL_TOPIC_REANNOUNCE_S / 3
NEW_BID_PAUSE_S = 1.0
# The delay before retrying a failed announcement, which doubles with each failure.
INITIAL_RETRY_BACKOFF_S = 0.25
# A cheap proof of work that an original seeder offers for a slot in a full topic when there is no alarm.
NOMINAL_SLOT_BID = 4 * MIN_ANNOUNCEMENT_POW_SCORE
MIN_NOMINAL_BID_INTERVAL_S = MIN_REANNOUNCE_INTERVAL_S
MIN_SLOT_BID = 2 * NOMINAL_SLOT_BID
MAX_SLOT_BID = 2**17  # The highest bid for a descriptor slot, which takes about twelve seconds on one core.
# An original seeder bids without waiting for an alarm if its descriptor has never been stored, or has been
# refused for this long. The interval is long enough that even hundreds of such seeders do not keep the price
# high and evict each other repeatedly.
OUTBID_BACKOFF_S = 1200.0


def _interval_for_s(placements: int) -> float:
    multiple = max(1, placements / REANNOUNCEMENTS_PER_S / MIN_REANNOUNCE_INTERVAL_S)
    return min(MIN_REANNOUNCE_INTERVAL_S * (1 << round(math.log2(multiple))), MAX_REANNOUNCE_INTERVAL_S)


class Announcer:
    """Queues and sends the announcements for all of a seeder's collections, under shared rate limits."""

    def __init__(
        self, host: Host, circuits: CircuitManager, directory_client: DirectoryClient, public: bool
    ) -> None:
        self.host = host
        self.circuits = circuits
        self.directory_client = directory_client
        self.placement_count = 0
        self.postponed_count = 0  # The descriptors that have no placements yet, but will have.
        self.exposed_count = 0  # The placements that a flood could evict between two renewals.
        self.public = public
        self._queue: deque[_Placement] = deque()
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

    def enqueue(self, placement: "_Placement", now: float) -> None:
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

    def __init__(
        self,
        announcer: Announcer,
        uri: ShareUri,
        secret: bytes,
        origin: bool,
        on_stored: Callable[[float], None],
        *,
        bids_without_alarm: bool = False,
        owner_secret: bytes = b"",
    ) -> None:
        """Sets up the publication.

        `bids_without_alarm` is for descriptors, such as catalogue pointers, whose readers cannot tell that
        they have been given only fakes, and so never raise an alarm. Ring relays count publications
        with the same `owner_secret`, which is by default `secret`, as one seeder.
        """
        self.announcer = announcer
        self.secret = secret
        self._owner_secret = owner_secret or secret
        self.origin = origin
        self.is_awaited = False  # Set by the owner if a downloader is known to be waiting for the descriptor.
        self._on_stored = on_stored
        self._uri = uri
        self._bids_without_alarm = bids_without_alarm
        self._await_alarm_until = -math.inf
        self._descriptor: Descriptor | None = None
        # The current topics, each with the descriptor encrypted under that topic's key.
        self._topics: dict[Topic, bytes] = {}
        self._placements: dict[tuple[Topic, bytes], _Placement] = {}
        self._timer = announcer.host.timer(self.check_days)

    @property
    def is_stored(self) -> bool:
        """Whether downloaders can find the descriptor.

        That takes two replicas, because a lookup reads three of the four. One is enough if all the other
        replicas are failing.
        """
        for topic in self._topics:
            placements = [each for each in self._placements.values() if each.topic == topic]
            stored = sum(each.stored for each in placements)
            if stored < 2 and not (stored and all(each.stored or each.failing for each in placements)):
                return False
        return bool(self._topics)

    def findable_for_s(self, now: float) -> float:
        """Returns how long a stored descriptor would remain findable if it were never announced again."""
        expires_at = median_low(each.stored_until for each in self._placements.values() if each.stored)
        time = self.announcer.directory_client.clock.unix_time(now)
        has_tomorrow = any(topic.day == topic_day_number(self._uri, time) + 1 for topic in self._topics)
        moves_in_s = math.inf if has_tomorrow else rest_of_topic_day_s(self._uri, time) - MAX_CLOCK_SKEW_S / 2
        return min(expires_at - now, moves_in_s)

    def needs_proof_of_work(self, topic: Topic, now: float) -> bool:
        """Returns whether the seeder should bid with proofs of work for slots in a full topic.

        At least two ring relays must report the need, so that one dishonest relay cannot make seeders waste
        processor time.
        """
        placements = [each for each in self._placements.values() if each.topic == topic]
        if sum(each.contested for each in placements) < 2:
            return False
        shut_out = sum(each.stored for each in placements) < 2 <= sum(each.refused for each in placements)
        alarmed = sum(now < each.alarm_until for each in placements) >= 2
        return self._bids_without_alarm or alarmed or (shut_out and now >= self._await_alarm_until)

    def reannounce_to_full_relays(self, topic: Topic, now: float) -> None:
        """Announces at once to the topic's other full relays, to learn their current prices."""
        for each in self._placements.values():
            if each.topic == topic and each.contested and not each.is_bidding_for_slot:
                each.reannounce_now(now)

    def on_announcement_result(self, now: float) -> None:
        """Updates the set of relays and notifies the owner, after an announcement has succeeded or failed."""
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
        wanted = {(topic, relay.id): relay for topic in self._topics for relay in self._relays_for(topic)}
        for key in [key for key in self._placements if key not in wanted]:
            self._placements.pop(key).close(now)
        for key, relay in wanted.items():
            if key in self._placements:
                self._placements[key].relay = relay
            else:
                self._placements[key] = _Placement(self, key[0], relay, now)

    def close(self, now: float) -> None:
        self._timer.close()
        self.announcer.forget(self)
        self._topics = {}
        self.reassign_ring_relays(now)

    def check_days(self, now: float) -> None:
        """Moves the descriptor to the topics of every day that it may be for a downloader."""
        assert self._descriptor is not None
        host = self.announcer.host
        days = sorted(
            {
                topic_day_number(self._uri, time + s)
                for time in plausible_times(self.announcer.directory_client, now)
                for s in (-MAX_CLOCK_SKEW_S, MAX_CLOCK_SKEW_S)
            }
        )
        topics = [Topic.for_day(self._uri, day) for day in days]
        self._topics = {
            t: self._topics.get(t) or t.encrypt_descriptor(self._descriptor.encode(), host.random)
            for t in topics
        }
        self._timer.set(now + DAY_ROLLOVER_CHECK_INTERVAL_S)
        self.reassign_ring_relays(now)

    def _relays_for(self, topic: Topic) -> list[Relay]:
        relays = self.announcer.directory_client.current
        if relays is None:
            return []
        chosen: list[Relay] = []
        working, with_room, hot = 0, 0, False
        for relay in relays.ring_successors(
            topic.day, topic.position, DESCRIPTOR_REPLICAS + RESERVE_DESCRIPTOR_REPLICAS
        ):
            if working < DESCRIPTOR_REPLICAS:
                placement = self._placements.get((topic, relay.id))
                chosen.append(relay)
                working += placement is None or not placement.failing
                hot |= placement is not None and placement.hot
                with_room += placement is not None and placement.stored and not placement.contested
        chosen += topic.unrelated_replica(relays, self.announcer.circuits.paths.is_related)
        if hot:
            overflow = relays.ring_successors(topic.day, topic.position, HOT_TOPIC_REPLICAS)[
                DESCRIPTOR_REPLICAS:
            ]
            overflow.sort(key=lambda relay: derive_key(self.secret, b"extra" + relay.id))
            is_one_of_many = with_room < 2 and not (self.origin or self.announcer.public)
            chosen += overflow[:HOT_TOPIC_EXTRA_REPLICAS] if is_one_of_many else overflow
        return chosen


class _Placement:
    """Keeps one topic's descriptor stored at one ring relay.

    Each cycle waits for the timer, finds a proof of work if one is needed, joins the announcer's queue, and
    sends the announcement.
    """

    def __init__(self, published: PublishedDescriptor, topic: Topic, relay: Relay, now: float) -> None:
        self.topic = topic
        self.relay = relay
        self.stored = False
        self.failing = False
        self.hot = False
        self.contested = False
        self.refused = False
        self._is_exposed = False
        self.alarm_until = self._nominal_bids_paused_until = self._next_nominal_bid_at = now
        self._published = published
        self._announcer = published.announcer
        self._claim = published.claim_at(topic, relay)
        self._proof: ProofOfWork | None = None
        self._salt, self._target = NO_POW_SALT, MIN_ANNOUNCEMENT_POW_SCORE
        self._failures = 0
        self._sent = b""
        self._search: ProofOfWorkSearch | None = None
        self._circuit: Circuit | None = None
        self._closed = False
        self._timer = self._announcer.host.timer(self._prepare, now)
        # The interval for which the last announcement's lifetime was chosen, and when that lifetime ends.
        self._interval, self._expires_at = MIN_REANNOUNCE_INTERVAL_S, now
        self._expiry_timer = self._announcer.host.timer(self._on_expired)
        self._announcer.placement_count += 1

    @property
    def is_bidding_for_slot(self) -> bool:
        return self._target > NOMINAL_SLOT_BID

    @property
    def is_awaited(self) -> bool:
        return self._published.is_awaited and not (self.stored or self.refused or self._failures)

    @property
    def stored_until(self) -> float:
        """When the slot expires. One that a flood could evict cannot be counted on at all."""
        return -math.inf if self._is_exposed or self.contested else self._expiry_timer.due

    def reannounce_now(self, now: float) -> None:
        """Announces again without waiting for the timer.

        An announcement that is already in progress finishes first, so that it cannot arrive after the newer
        one.
        """
        if self._timer.armed:
            self._timer.set(now)

    def close(self, now: float) -> None:
        self._closed = True
        self._announcer.placement_count -= 1
        self._set_exposed(False)
        self._timer.close()
        self._expiry_timer.close()
        if self._search is not None:
            self._search.cancel()
        self._close_circuit(now)

    def _prepare(self, now: float) -> None:
        if self._proof is not None:
            self._announcer.enqueue(self, now)
        else:
            subject = self.topic.position + self._claim
            self._search = ProofOfWorkSearch(
                self._announcer.host, subject, self._salt, self._target, self._on_proof_found
            )

    def _on_proof_found(self, proof: ProofOfWork, now: float) -> None:
        self._proof, self._search = proof, None
        self._announcer.enqueue(self, now)

    def start(self, now: float) -> bool:
        if self._closed:
            return False
        assert self._proof is not None
        announcer = self._announcer
        path = announcer.path_to(self.relay, now)
        if path is None:  # There is no path to the ring relay, for example because it is our only guard.
            self._fail(True, now)
            return False
        self._sent = self._published.encrypted_for_topic(self.topic)
        least = MIN_REANNOUNCE_INTERVAL_S * announcer.circuits.links.uplink.upkeep_slowdown
        self._interval = max(least, announcer.reannounce_interval_s)
        lifetime = int(self._interval * REANNOUNCEMENTS_PER_SLOT_LIFETIME)
        self._expires_at = now + lifetime
        announcement = Announcement(
            self.topic.position, self._claim, lifetime, self._proof, self._sent, announcer.public
        )
        request = bytes([ServiceRequest.ANNOUNCE]) + announcement.encode() + DEFER_UNTIL_CONFIRMED
        self._circuit = announcer.circuits.build(
            path,
            request,
            now,
            on_open=self._on_circuit_open,
            on_cell=no_op_callback,
            on_close=self._on_circuit_failed,
        )
        return True

    def _on_circuit_open(self, reply: bytes, now: float) -> None:
        assert self._circuit is not None
        # A relay running an earlier release stores the announcement without waiting for confirmation.
        if reply:
            self._on_receipt(reply, now)
        else:
            self._circuit.confirm_to_last_hop(now, self._on_receipt)

    def _on_receipt(self, reply: bytes, now: float) -> None:
        self._close_circuit(now)
        try:
            receipt = AnnouncementReceipt.read(Reader(reply))
        except Malformed:
            self._announcer.host.drops["malformed receipt"] += 1
            self._fail(True, now)
            return
        self.stored, self.hot, self.failing, self._failures = receipt.stored, receipt.hot, False, 0
        self._expiry_timer.set(self._expires_at)
        self.contested, self.refused = bool(receipt.price.score or not receipt.stored), not receipt.stored
        # An origin that is quoted a price, and any seeder that is refused, have shorter pauses of their own.
        self._set_exposed(self.stored and (not self._published.origin if self.contested else receipt.exposed))
        pause = min(self._interval, self._announcer.exposed_interval_s if self._is_exposed else math.inf)
        pause *= self._announcer.host.random.uniform(0.75, 1.25)
        self.alarm_until = now + FLOOD_ALARM_DURATION_S * receipt.alarm
        if self.refused and not self._published.origin:
            pause = self._bid_when_shut_out(receipt.price)
        elif not (self._published.origin and self.contested):
            self._target = MIN_ANNOUNCEMENT_POW_SCORE
        elif self._published.needs_proof_of_work(self.topic, now):
            if not self.is_bidding_for_slot:
                self._published.reannounce_to_full_relays(self.topic, now)
            pause = self._bid(receipt.price)
        else:
            pause = self._make_nominal_bid(receipt.price, now)
        if pause == NEW_BID_PAUSE_S and not self.is_bidding_for_slot:
            # One relay's word is enough for a nominal bid, so it must not be able to ask again at once.
            pause = max(pause, self._next_nominal_bid_at - now)
            self._next_nominal_bid_at = now + pause + MIN_NOMINAL_BID_INTERVAL_S
        self._timer.set(now + pause if self._sent == self._published.encrypted_for_topic(self.topic) else now)
        self._published.on_announcement_result(now)

    def _set_exposed(self, is_exposed: bool) -> None:
        self._announcer.exposed_count += is_exposed - self._is_exposed
        self._is_exposed = is_exposed

    def _on_expired(self, now: float) -> None:
        """Stops counting on a slot that could not be renewed in time."""
        self.stored = False
        self.reannounce_now(now)

    def _bid_when_shut_out(self, price: ProofOfWorkQuote) -> float:
        """Prepares an ordinary seeder's cheap bid, if that could win. It never competes with dearer bids.

        Returns the delay before the next announcement, in seconds.
        """
        if price.score < NOMINAL_SLOT_BID and self._salt != price.salt:
            self._salt, self._target, self._proof = price.salt, NOMINAL_SLOT_BID, None
            return NEW_BID_PAUSE_S
        return MIN_REANNOUNCE_INTERVAL_S

    def _make_nominal_bid(self, price: ProofOfWorkQuote, now: float) -> float:
        """Prepares a cheap bid, which keeps an original seeder's slot as long as few other seeders bid.

        Returns the delay before the next announcement, in seconds.
        """
        self._target = NOMINAL_SLOT_BID
        if price.score > 1:  # Most of the topic's slots are held by bids.
            if self.refused:  # Every slot is held by a bid, so stop renewing nominal bids for a while.
                self._nominal_bids_paused_until = now + OUTBID_BACKOFF_S
        elif self._salt != price.salt and (self.refused or now >= self._nominal_bids_paused_until):
            self._salt, self._proof = price.salt, None
            return NEW_BID_PAUSE_S
        return FULL_TOPIC_REANNOUNCE_S if self.stored else REANNOUNCE_INTERVAL_WHILE_BIDDING_S

    def _bid(self, price: ProofOfWorkQuote) -> float:
        """Prepares a bid above the relay's median bid, doubling the last bid if that one was refused.

        Returns the delay before the next announcement, in seconds.
        """
        lost_a_bid = not self.stored and self._salt == price.salt
        # The first bid is half of the median. The lowest bid is usually about that high, and a smaller proof
        # is found sooner.
        needed = price.score + 1 if self.is_bidding_for_slot else price.score // 2
        target = min(MAX_SLOT_BID, max(MIN_SLOT_BID, needed, 2 * self._target * lost_a_bid))
        enough = self._target >= MAX_SLOT_BID or (self.stored and self._target > price.score)
        if enough and self._salt == price.salt:
            return FULL_TOPIC_REANNOUNCE_S if self.stored else REANNOUNCE_INTERVAL_WHILE_BIDDING_S
        pause = (
            REANNOUNCE_INTERVAL_WHILE_BIDDING_S
            if self.stored and self.is_bidding_for_slot
            else NEW_BID_PAUSE_S
        )
        self._salt, self._target, self._proof = price.salt, target, None
        return pause

    def _on_circuit_failed(self, why: CloseReason, now: float) -> None:
        assert self._circuit is not None
        relay_at_fault = last_hop_failed(self._circuit, why)
        self._close_circuit(now)
        self._fail(relay_at_fault or (self._failures > 0 and why is not CloseReason.GUARD_LOST), now)

    def _fail(self, relay_at_fault: bool, now: float) -> None:
        self._failures += 1
        self.failing |= relay_at_fault
        # A seeder with many collections backs off in proportion to its re-announcement interval, which can be
        # hours. It does so only if the descriptor is already stored elsewhere, because a collection that
        # nobody can find must not wait that long.
        dispensable = self.failing and self._published.is_stored
        backoff_factor = (
            self._announcer.reannounce_interval_s / MIN_REANNOUNCE_INTERVAL_S if dispensable else 1.0
        )
        self._timer.set(
            now
            + backoff_factor
            * min(MIN_REANNOUNCE_INTERVAL_S / 2, INITIAL_RETRY_BACKOFF_S * 2 ** min(self._failures, 8))
        )
        self._published.on_announcement_result(now)

    def _close_circuit(self, now: float) -> None:
        if self._circuit is not None:
            self._circuit.close(now)
            self._circuit = None
            self._announcer.on_announcement_finished(now)
