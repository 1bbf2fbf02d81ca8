"""A ring relay's store of seeder descriptors, which are encrypted.

A relay that restarts keeps the long-lived slots, and the seeders of the others soon announce again. Meanwhile
its pages say that it is refilling, so that nobody concludes anything from what they lack.
"""

import math
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from statistics import median_low

from lanternfish.host import Host, budget
from lanternfish.onion import CircuitEnd
from lanternfish.rendezvous import proof_of_work
from lanternfish.rendezvous.messages import (
    CLAIM_OWNER_SIZE,
    DESCRIPTORS_PER_CELL,
    DESCRIPTORS_PER_REPLY,
    FLOOD_ALARM_DURATION_S,
    MAX_SLOT_LIFETIME_S,
    MAX_TALLIES_PER_REQUEST,
    MIN_ANNOUNCEMENT_POW_SCORE,
    Announcement,
    AnnouncementReceipt,
    DescriptorPage,
    ServiceCommand,
    TopicTally,
    act_when_confirmed,
    day_in,
    shared_claim,
)
from lanternfish.rendezvous.relay.demand import DemandCounter
from lanternfish.rendezvous.relay.own_places import OwnPlaces
from lanternfish.rendezvous.relay.saved_slots import SavedSlot, SavedSlots
from lanternfish.rendezvous.ring_place import RingPlace
from lanternfish.rendezvous.topic import RING_POSITION_SIZE
from lanternfish.wire import Reader

# When a topic is full, a new announcement evicts the lowest bid if it bids more, and is refused otherwise.
# Announcements without bids evict each other in rotation, so that a downloader eventually learns of every
# seeder in a large swarm.
# Few enough that a downloader can try all the seeders at three ring relays within a minute.
MAX_DESCRIPTORS_PER_TOPIC = 64
# When the whole store is full, a new announcement must outbid the newest of this many slots, drawn at random.
# A flood therefore displaces mostly itself, and hardly ever a slot that has been renewed for long. If that
# slot's lease has not ended, the draw is repeated, and after the last draw the announcement is refused.
MAX_STORED_DESCRIPTORS = budget.ANNOUNCEMENTS.max_entries
EVICTION_SAMPLE_SLOTS, MAX_EVICTION_DRAWS = 8, 16
# The slots in this first part of the store are saved, and are leased for their whole lifetime at every
# renewal. The seeders of other slots are told to renew them soon. It must not be under 4,096 slots,
# which a relay may have saved and leased already.
MAX_SAFE_STORE_FRACTION = 0.29
# Once less than this much of the store is free, the leases of other slots shrink with the square of the free
# part, down to none. Within a minute of filling up, a store therefore has hundreds of slots to sell.
SHORTER_LEASES_BELOW_FREE_FRACTION = 0.5
# This many of a topic's oldest descriptors cannot be evicted by newer announcements for the same topic.
PROTECTED_OLDEST_SLOTS = 4
# A seeder that asks for a longer lifetime than this renews too rarely to notice an eviction. If it was told
# that the topic had room, its slot is reserved until it next announces. Reserved slots take no place from
# other announcements, so a topic can hold up to twice `MAX_DESCRIPTORS_PER_TOPIC`.
MAX_UNRESERVED_LIFETIME_S = 180
# Public seeders use the least relay capacity, so this many of their descriptors are evicted last among equal
# bids, and the first page of every lookup includes one. Anybody can claim to be public, but gains nothing
# beyond those two advantages.
PREFERRED_PUBLIC_SLOTS = 8
REFILL_S = 45.0  # Within this time after a restart, the slots that were not saved have been announced again.
SAVED_HAS_STORED_KEY = "has stored slots"
EXPIRY_SWEEP_INTERVAL_S = 10.0
# Expired descriptors are removed in steps of this many topics, so that a sweep of a full store does not stall
# the forwarding of cells.
TOPICS_PER_SWEEP_STEP = 1000
SWEEP_STEP_INTERVAL_S = 0.02

DESCRIPTOR_PAGES_PER_POLL = 4
MAX_DESCRIPTOR_PAGES_PER_S = (
    100.0  # The rate limit on pages sent to all downloaders together, about 1 Mbit/s.
)
DESCRIPTOR_PAGE_BURST = 64
MIN_PUSH_INTERVAL_S = 0.5  # Changes to a topic are pushed to each connected downloader at most this often.
# A topic with more connected downloaders than this gets no pushes, and they must poll. Otherwise one
# announcement would make the relay send too many cells.
MAX_READERS_FOR_PUSH = 64
# A short delay that lets the CREATED cell, with the first page, arrive before the following pages.
SECOND_PAGE_DELAY_S = 0.02

# A topic is hot when its lookup rate or its number of connected downloaders exceeds these limits. Downloaders
# are then redirected to more relays further along the ring.
HOT_TOPIC_LOOKUPS_PER_S = 5.0
HOT_TOPIC_READERS = 200
LOOKUP_RATE_WINDOW_S = 20.0

# Returns the relay's place, at the given time, for the topic of one request.
_Locate = Callable[[float], RingPlace | None]


@dataclass(slots=True, repr=False, eq=False)
class _Slot:
    """One seeder's stored descriptor, with its expiry time and its proof-of-work bid."""

    position: bytes
    claim: bytes
    created_at: float
    index: int  # The slot's place in the store's list of all slots.
    sealed: bytes = b""
    serial: int = 0
    expires_at: float = 0.0
    bid: int = 0
    bid_expires_at: float = 0.0
    public: bool = False
    is_reserved: bool = False
    leased_until: float = -math.inf  # A full store does not evict the slot before this time.

    def current_bid(self, now: float) -> int:
        return self.bid if now < self.bid_expires_at else 0

    @property
    def is_shared(self) -> bool:
        return self.claim == shared_claim(self.position, self.sealed)

    def renew(self, lifetime_s: float, bid: int, bid_expires_at: float, has_room: bool, now: float) -> None:
        """Applies an announcement's terms. Those of a shared slot only ever improve."""
        is_private, expires_at = not self.is_shared, now + min(lifetime_s, MAX_SLOT_LIFETIME_S)
        if is_private or bid >= self.current_bid(now):
            self.bid, self.bid_expires_at = bid, bid_expires_at
        if is_private or expires_at >= self.expires_at:
            self.expires_at = expires_at
            self.is_reserved = has_room and lifetime_s > MAX_UNRESERVED_LIFETIME_S


class _StoredTopic:
    """One topic's descriptors and connected downloaders. It is deleted when it has neither."""

    __slots__ = ("_lookup_rate", "_lookup_rate_at", "alarm_until", "latest", "readers", "slots", "whole_at")

    def __init__(self, now: float, whole_at: float) -> None:
        self.whole_at = whole_at  # When the store has refilled.
        self.slots: dict[bytes, _Slot] = {}  # Keyed by the seeder's claim, with the oldest slot first.
        self.latest = 0
        self.readers: dict[_ReaderSession, None] = {}
        self.alarm_until = now
        self._lookup_rate = 0.0
        self._lookup_rate_at = now

    def count_lookup(self, now: float) -> None:
        self._lookup_rate = self._lookups_per_second(now) + 1 / LOOKUP_RATE_WINDOW_S
        self._lookup_rate_at = now

    def note_alarm(self, flag: bytes, now: float) -> None:
        if any(flag):
            self.alarm_until = now + FLOOD_ALARM_DURATION_S

    def is_hot(self, now: float, arriving: int = 0) -> bool:
        """Returns whether the topic is busy enough that downloaders should be redirected to further relays.

        `arriving` is the number of downloaders whose lookups are being handled, and are not yet in `readers`.
        """
        crowded = len(self.readers) + arriving > HOT_TOPIC_READERS
        return crowded or self._lookups_per_second(now) > HOT_TOPIC_LOOKUPS_PER_S

    def evictable_slots(self) -> list[_Slot]:
        return [slot for slot in list(self.slots.values())[PROTECTED_OLDEST_SLOTS:] if not slot.is_reserved]

    def median_evictable_bid(self, now: float) -> int:
        """Returns the median bid among the slots that can be evicted.

        The protected oldest slots are left out. Their low bids would lower the median, and an attacker could
        then hold all the other slots with bids that the quoted price does not beat.
        """
        return max(1, median_low(slot.current_bid(now) for slot in self.evictable_slots()))

    def cheapest_slot(self, now: float) -> _Slot:
        spared = self.public_slots()
        return min(self.evictable_slots(), key=lambda slot: (slot.current_bid(now), slot in spared))

    def public_slots(self) -> list[_Slot]:
        """Returns the newest public seeders' slots, so that earlier claimants cannot exclude a new mirror."""
        return [slot for slot in self.slots.values() if slot.public][-PREFERRED_PUBLIC_SLOTS:]

    def descriptor_page(self, after: int, size: int, now: float) -> DescriptorPage:
        unread = sorted((slot for slot in self.slots.values() if slot.serial > after), key=lambda s: s.serial)
        through = unread[size - 1].serial if len(unread) > size else self.latest
        sealed = tuple(slot.sealed for slot in unread[:size])
        return DescriptorPage(after, through, self.latest, self.is_hot(now), sealed, now < self.whole_at)

    def _lookups_per_second(self, now: float) -> float:
        return self._lookup_rate * math.exp((self._lookup_rate_at - now) / LOOKUP_RATE_WINDOW_S)


class DescriptorStore:
    """Handles the ANNOUNCE, LOOK_UP and TALLY requests at a ring relay."""

    def __init__(
        self, host: Host, demand_period: float, now: float = 0.0, places: OwnPlaces | None = None
    ) -> None:
        self._host = host
        self._places = places
        self._demand = DemandCounter(host, demand_period)
        self._salts = proof_of_work.SaltIssuer(host)
        self._topics: dict[bytes, _StoredTopic] = {}
        self._scheduler = _PageScheduler(host)
        self._slots: list[_Slot] = []
        # The ring positions that the current expiry sweep has not yet checked.
        self._unswept: list[bytes] = []
        self._sweeper = host.timer(self._sweep)
        # Slots in later places are exposed, so their seeders renew them soon in any case.
        safe_slots = int(MAX_SAFE_STORE_FRACTION * MAX_STORED_DESCRIPTORS)
        self._saved = SavedSlots(host, safe_slots, self._slots_to_save)
        self._has_stored = host.load_saved_value(SAVED_HAS_STORED_KEY) is not None
        self._whole_at = now + REFILL_S if self._has_stored else -math.inf
        self._restore(now)

    @property
    def slot_count(self) -> int:
        return len(self._slots)

    @property
    def _capacity(self) -> float:
        return max(1, MAX_STORED_DESCRIPTORS * self._host.room)

    def save(self, now: float) -> None:
        """Saves the latest slots without the usual delay, because the relay is about to stop."""
        self._saved.save(now)

    def handle_announcement(self, circuit_end: CircuitEnd, request: Reader, now: float) -> bytes | None:
        announcement = Announcement.read(request)
        position, claim, proof = announcement.position, announcement.claim, announcement.proof
        score = proof_of_work.proof_of_work_score(position + claim, proof.salt, proof.nonce)
        if score < MIN_ANNOUNCEMENT_POW_SCORE:
            self._host.drops["announcement lacks proof of work"] += 1
            return None
        ending = request.read_remaining()

        def store(now: float) -> bytes:
            place = self._locate(day_in(ending), position, now)
            return self._store(announcement, score, now) + (place.encode() if place else b"")

        return act_when_confirmed(circuit_end, Reader(ending), store, now)

    def _locate(self, day: int | None, position: bytes, now: float) -> RingPlace | None:
        return self._places.place(day, position, now) if self._places and day is not None else None

    def _store(self, announcement: Announcement, score: int, now: float) -> bytes:
        """Stores an announcement unless it is outbid, and returns the encoded receipt, up to its place."""
        position, claim = announcement.position, announcement.claim
        lapses_at = self._salts.expires_at(announcement.proof.salt, now)
        bid = score if lapses_at > now else 0

        topic = self._topic(position, now)
        has_room = len(topic.slots) < MAX_DESCRIPTORS_PER_TOPIC
        free_slots, exposed, lease_s = self._capacity - self.slot_count, False, 0
        held = topic.slots.get(claim)
        left_s = held.expires_at - now if held else 0
        stored, price = self._make_room(topic, claim, bid, now)
        stored &= not (held and held.sealed != announcement.sealed and held.is_shared)
        if not has_room:
            price = max(1, price)
        if not self._has_stored:
            self._has_stored = True
            self._host.save_value(SAVED_HAS_STORED_KEY, b"")
        if stored:
            slot = self._write(position, claim, announcement.sealed, now)
            slot.renew(announcement.lifetime, bid, lapses_at, has_room, now)
            slot.public = announcement.public
            exposed = slot.index >= MAX_SAFE_STORE_FRACTION * self._capacity
            self._lease(slot, exposed, free_slots, now)
            if slot.is_reserved:  # Any other slot can be evicted from its topic.
                lease_s = round(slot.leased_until - now)
        else:
            self._host.drops["announcement outbid"] += 1
            self._forget_if_unused(position)
        quote = proof_of_work.ProofOfWorkQuote(self._salts.current_salt(now), price)
        left_s = min(max(0, int(left_s)), MAX_SLOT_LIFETIME_S)
        return AnnouncementReceipt(
            stored, topic.is_hot(now), quote, now < topic.alarm_until, exposed, lease_s, left_s
        ).encode()

    def _lease(self, slot: _Slot, exposed: bool, free_slots: float, now: float) -> None:
        """Extends a slot's lease as far as the store can afford."""
        lease_s = 0.0 if exposed else math.inf
        if exposed and slot.is_reserved:
            plenty = max(0, free_slots) / (SHORTER_LEASES_BELOW_FREE_FRACTION * self._capacity)
            lease_s = int(MAX_SLOT_LIFETIME_S * plenty**2)
        slot.leased_until = min(slot.expires_at, max(slot.leased_until, now + lease_s))

    def handle_lookup(self, circuit_end: CircuitEnd, request: Reader, now: float) -> bytes:
        """Replies to a lookup with the first page of descriptors.

        Sending that page changes no state, so it does not wait for the circuit to be confirmed.
        """
        position = request.take(RING_POSITION_SIZE)
        flags = request.take(min(2, request.remaining))
        page = self._first_page(self._topics.get(position) or _StoredTopic(now, self._whole_at), now)
        ending = request.read_remaining()
        locate = partial(self._locate, day_in(ending), position)
        add_reader = partial(self._add_reader, circuit_end, position, flags, page.hot, page.through, locate)
        act_when_confirmed(circuit_end, Reader(ending), add_reader, now)
        return replace(page, place=locate(now)).encode()

    def _add_reader(
        self,
        circuit_end: CircuitEnd,
        position: bytes,
        flags: bytes,
        hot: bool,
        through: int,
        locate: _Locate,
        now: float,
    ) -> bytes:
        """Counts a confirmed lookup, and starts sending the descriptors that follow the first page."""
        topic = self._topic(position, now)
        topic.count_lookup(now)
        topic.note_alarm(flags[:1], now)
        if any(flags[1:2]):  # This flag marks a download's first lookup.
            self._demand.record_download(position, now)
        reader = _ReaderSession(self._scheduler, circuit_end, topic, locate)
        topic.readers[reader] = None
        circuit_end.on_cell = reader.on_cell
        circuit_end.on_close = partial(self._reader_left, position, reader)
        if not hot:
            reader.schedule_next_page(through, now)
            # The topic became hot after this downloader's first page was sent, so push a page that says so.
            if topic.is_hot(now):
                reader.schedule_push(now)
        return b""

    def handle_tally_request(self, circuit_end: CircuitEnd, request: Reader, now: float) -> bytes:
        positions, reply = (
            Reader(request.read_length_prefixed()[: MAX_TALLIES_PER_REQUEST * RING_POSITION_SIZE]),
            b"",
        )
        while positions.remaining:
            position = positions.take(RING_POSITION_SIZE)
            slots = self._topics[position].slots if position in self._topics else {}
            owners = {claim[-CLAIM_OWNER_SIZE:]: slot.public for claim, slot in slots.items()}
            downloads = self._demand.published_count(position, now)
            reply += TopicTally(len(owners), sum(owners.values()), downloads).encode()
        return reply

    def _first_page(self, topic: _StoredTopic, now: float) -> DescriptorPage:
        random, public_slots = self._host.random, topic.public_slots()
        crowded = len(topic.slots) > DESCRIPTORS_PER_REPLY
        public = [random.choice(public_slots).sealed] if public_slots and crowded else []
        room = DESCRIPTORS_PER_REPLY - len(public)
        if topic.is_hot(now, arriving=1):
            # The descriptors are sampled at random, so that downloaders do not all connect to the same few
            # seeders.
            others = [slot.sealed for slot in topic.slots.values() if slot.sealed not in public]
            sample = random.sample(others, min(len(others), room))
            return DescriptorPage(0, 0, topic.latest, True, (*sample, *public), now < self._whole_at)
        page = topic.descriptor_page(0, room, now)
        return replace(page, descriptors=tuple(dict.fromkeys([*page.descriptors, *public])))

    def _topic(self, position: bytes, now: float) -> _StoredTopic:
        if position not in self._topics:
            self._topics[position] = _StoredTopic(now, self._whole_at)
        return self._topics[position]

    def _make_room(self, topic: _StoredTopic, claim: bytes, bid: int, now: float) -> tuple[bool, int]:
        """Evicts a slot if the claim needs one and may have it. Returns whether it fits, and the price."""
        if len(topic.evictable_slots()) >= MAX_DESCRIPTORS_PER_TOPIC - PROTECTED_OLDEST_SLOTS:
            rival, price = topic.cheapest_slot(now), topic.median_evictable_bid(now)
            wins = bid > rival.current_bid(now) or not rival.current_bid(now)
        elif claim not in topic.slots and self.slot_count >= self._capacity:
            if (unleased := self._draw_unleased_slot(now)) is None:
                return False, 1
            rival = unleased
            wins, price = bid > rival.current_bid(now), max(1, rival.current_bid(now))
        else:
            return True, 0
        if claim in topic.slots:
            return True, price
        if wins:
            self._remove(rival, now)
            if self._topics[rival.position] is not topic:
                self._forget_if_unused(rival.position)
        return wins, price

    def _draw_unleased_slot(self, now: float) -> _Slot | None:
        for _ in range(MAX_EVICTION_DRAWS):
            sample = self._host.random.sample(self._slots, min(EVICTION_SAMPLE_SLOTS, self.slot_count))
            if (newest := max(sample, key=lambda slot: (slot.created_at, slot.index))).leased_until <= now:
                return newest
        return None

    def _remove(self, slot: _Slot, now: float) -> None:
        del self._topics[slot.position].slots[slot.claim]
        last = self._slots.pop()
        for place in slot.index, last.index:
            self._saved.note_change(place, now)
        if last is not slot:
            self._slots[slot.index], last.index = last, slot.index

    def _write(self, position: bytes, claim: bytes, sealed: bytes, now: float) -> _Slot:
        topic = self._topic(position, now)
        slot = topic.slots.get(claim)
        if slot is None:
            slot = topic.slots[claim] = _Slot(position, claim, now, self.slot_count)
            self._slots.append(slot)
        if slot.sealed != sealed:
            topic.latest += 1
            slot.sealed, slot.serial = sealed, topic.latest
            if len(topic.readers) <= MAX_READERS_FOR_PUSH and not topic.is_hot(now):
                for reader in topic.readers:
                    reader.schedule_push(now)
        self._saved.note_change(slot.index, now)
        self._sweeper.set_no_later_than(now + EXPIRY_SWEEP_INTERVAL_S)
        return slot

    def _slots_to_save(self, places: slice, now: float) -> list[SavedSlot]:
        unix_time = self._host.unix_time
        return [
            SavedSlot(s.position, s.claim, s.sealed, int(unix_time(s.expires_at)), s.public, s.is_reserved)
            for s in self._slots[places]
            if s.expires_at > now + MAX_UNRESERVED_LIFETIME_S
        ]

    def _restore(self, now: float) -> None:
        for saved in self._saved.load(now):
            if (left := min(saved.expires_at_unix - self._host.unix_time(now), MAX_SLOT_LIFETIME_S)) > 0:
                slot = self._write(saved.position, saved.claim, saved.sealed, now)
                slot.expires_at, slot.public, slot.is_reserved = now + left, saved.public, saved.is_reserved
                slot.leased_until = slot.expires_at

    def _reader_left(self, position: bytes, reader: "_ReaderSession", now: float) -> None:
        reader.close()
        del self._topics[position].readers[reader]
        self._forget_if_unused(position)

    def _forget_if_unused(self, position: bytes) -> None:
        topic = self._topics[position]
        if not topic.slots and not topic.readers:
            del self._topics[position]

    def _sweep(self, now: float) -> None:
        unswept = self._unswept or list(self._topics)
        self._unswept = unswept[TOPICS_PER_SWEEP_STEP:]
        for position in unswept[:TOPICS_PER_SWEEP_STEP]:
            if (topic := self._topics.get(position)) is None:
                continue
            for slot in [slot for slot in topic.slots.values() if slot.expires_at <= now]:
                self._remove(slot, now)
            # Copy the dicts to free memory, because a dict does not shrink when entries are deleted.
            topic.slots, topic.readers = dict(topic.slots), dict(topic.readers)
            self._forget_if_unused(position)
        if self._unswept:
            self._sweeper.set(now + SWEEP_STEP_INTERVAL_S)
        elif self.slot_count:
            self._sweeper.set(now + EXPIRY_SWEEP_INTERVAL_S)


class _ReaderSession:
    """One downloader's open lookup circuit at a ring relay.

    Each poll states how far the downloader has read, so the relay keeps no retransmission state.
    """

    __slots__ = (
        "_after",
        "_circuit_end",
        "_locate",
        "_pages_owed",
        "_scheduler",
        "_sent_at",
        "_timer",
        "_topic",
    )

    def __init__(
        self, scheduler: "_PageScheduler", circuit_end: CircuitEnd, topic: _StoredTopic, locate: _Locate
    ) -> None:
        self._locate = locate
        self._scheduler = scheduler
        self._circuit_end = circuit_end
        self._topic = topic
        self._after = self._pages_owed = 0
        self._sent_at = -math.inf
        self._timer = scheduler.host.timer(self._queue_up)

    def schedule_next_page(self, after: int, now: float) -> None:
        self._after = after
        if after < self._topic.latest:
            self._timer.set(now + SECOND_PAGE_DELAY_S)

    def schedule_push(self, now: float) -> None:
        self._timer.set_no_later_than(max(now, self._sent_at + MIN_PUSH_INTERVAL_S))

    def on_cell(self, command: int, payload: bytes, now: float) -> None:
        if command == ServiceCommand.POLL:
            self._after = int.from_bytes(payload[:4])
            self._topic.note_alarm(payload[4:5], now)
            self._queue_up(now)
        else:
            self._scheduler.host.drops["unexpected command on a lookup circuit"] += 1

    def close(self) -> None:
        self._timer.close()
        self._scheduler.waiting.pop(self, None)

    def send_page(self, now: float) -> bool:
        """Sends the next page of descriptors, and returns whether another page should follow."""
        page = self._topic.descriptor_page(self._after, DESCRIPTORS_PER_CELL, now)
        self._circuit_end.send(ServiceCommand.PAGE, replace(page, place=self._locate(now)).encode(), now)
        self._after, self._sent_at = page.through, now
        self._pages_owed -= 1
        return self._pages_owed > 0 and page.through < page.latest

    def _queue_up(self, now: float) -> None:
        self._timer.cancel()
        self._pages_owed = DESCRIPTOR_PAGES_PER_POLL
        self._scheduler.add(self, now)


class _PageScheduler:
    """Sends pages to the waiting downloaders in round-robin order, under one shared rate limit."""

    def __init__(self, host: Host) -> None:
        self.host = host
        self.waiting: OrderedDict[_ReaderSession, None] = OrderedDict()
        self._free_at = -math.inf
        self._timer = host.timer(self._send)

    def add(self, reader: _ReaderSession, now: float) -> None:
        self.waiting[reader] = None
        self._timer.set_no_later_than(now)

    def _send(self, now: float) -> None:
        self._free_at = max(self._free_at, now - DESCRIPTOR_PAGE_BURST / MAX_DESCRIPTOR_PAGES_PER_S)
        while self.waiting and self._free_at <= now:
            self._free_at += 1 / MAX_DESCRIPTOR_PAGES_PER_S
            reader, _ = self.waiting.popitem(last=False)
            if reader.send_page(now):
                self.waiting[reader] = None
        if self.waiting:
            self._timer.set(self._free_at)
