"""A ring relay's descriptors. It can read none of them, and keeps them in memory only.

Seeders repeat their descriptors, so a relay that comes back empty fills up again. Until then it is one
replica of four, and an empty answer never means that there are no seeders.
"""

import math
from collections import OrderedDict
from dataclasses import dataclass, replace
from functools import partial
from statistics import median_low

from lanternfish.host import Host, budget
from lanternfish.onion import CircuitEnd
from lanternfish.rendezvous import proof_of_work
from lanternfish.rendezvous.messages import (
    ALARM_DURATION_S,
    DESCRIPTORS_PER_CELL,
    DESCRIPTORS_PER_REPLY,
    MAX_TALLIES_PER_REQUEST,
    MIN_ANNOUNCEMENT_POW_SCORE,
    Announcement,
    AnnouncementReceipt,
    DescriptorPage,
    ServiceCommand,
    TopicTally,
    act_when_confirmed,
)
from lanternfish.rendezvous.relay.demand import DemandCounter
from lanternfish.rendezvous.topic import POSITION_SIZE
from lanternfish.wire import Reader

# At either limit, a newcomer displaces the lowest bid if it bids more, and is refused otherwise. Within a
# topic, seeders that do not bid displace each other in turn, so that a reader comes to know all of a large
# swarm.
MAX_SLOTS_PER_TOPIC = 64  # few enough for a downloader to try those of three relays within a minute
MAX_SLOTS = budget.ANNOUNCEMENTS.entries
PROTECTED_OLDEST_SLOTS = 4  # a topic's longest held, which no latecomer to that topic can displace
# Public seeders cost the relays least, so this many of their slots are the last to be displaced, and one is
# named in every reply. Anybody can claim to be public: liars gain these slots and that one place, and nothing
# else.
PREFERRED_PUBLIC_SLOTS = 8
MAX_SLOT_LIFETIME_S = 4 * 3600
EXPIRY_SWEEP_INTERVAL_S = 10.0
# A full store is swept in steps, with time between them for forwarding cells.
TOPICS_PER_SWEEP_STEP = 1000
SWEEP_STEP_INTERVAL_S = 0.02

PAGES_PER_POLL = 4
PAGES_PER_S = 100.0  # for all readers together: about 1 Mbit/s
PAGE_BURST = 64
MIN_PUSH_INTERVAL_S = 0.5  # open readers are told of changes unasked, this often at most
MAX_READERS_FOR_PUSH = 64  # beyond this they have to poll, or one descriptor would cost us too many cells
SECOND_PAGE_DELAY_S = 0.02  # lets the reply that opens the circuit get ahead

# A topic is hot above either figure. Its readers are then sent on to a wider part of the ring.
HOT_TOPIC_LOOKUPS_PER_S = 5.0
HOT_TOPIC_READERS = 200
LOOKUP_RATE_WINDOW_S = 20.0


@dataclass(slots=True, repr=False, eq=False)
class _Slot:
    sealed: bytes
    serial: int
    expires_at: float = 0.0
    bid: int = 0
    bid_expires_at: float = 0.0
    public: bool = False

    def current_bid(self, now: float) -> int:
        return self.bid if now < self.bid_expires_at else 0


class _StoredTopic:
    """One topic's slots and readers. It is kept for as long as it has either."""

    __slots__ = ("_lookup_rate", "_lookup_rate_at", "alarm_until", "latest", "readers", "slots")

    def __init__(self, now: float) -> None:
        self.slots: dict[bytes, _Slot] = {}  # by claim, the longest held first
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
            self.alarm_until = now + ALARM_DURATION_S

    def is_hot(self, now: float, arriving: int = 0) -> bool:
        """`arriving` is the number of readers that are asking, and have not been added yet."""
        crowded = len(self.readers) + arriving > HOT_TOPIC_READERS
        return crowded or self._lookups_per_second(now) > HOT_TOPIC_LOOKUPS_PER_S

    def price(self, same_topic: bool, now: float) -> int:
        """The median bid among the slots that can be displaced.

        If senior slots were counted, token bids could take all the others.
        """
        slots = list(self.slots.values())[PROTECTED_OLDEST_SLOTS if same_topic else 0 :]
        return max(1, median_low(slot.current_bid(now) for slot in slots))

    def public_slots(self) -> list[_Slot]:
        """The newest public slots, so that those who came first cannot shut out a new mirror."""
        return [slot for slot in self.slots.values() if slot.public][-PREFERRED_PUBLIC_SLOTS:]

    def page(self, after: int, size: int, now: float) -> DescriptorPage:
        unread = sorted((slot for slot in self.slots.values() if slot.serial > after), key=lambda s: s.serial)
        through = unread[size - 1].serial if len(unread) > size else self.latest
        return DescriptorPage(
            after, through, self.latest, self.is_hot(now), tuple(slot.sealed for slot in unread[:size])
        )

    def _lookups_per_second(self, now: float) -> float:
        return self._lookup_rate * math.exp((self._lookup_rate_at - now) / LOOKUP_RATE_WINDOW_S)


class DescriptorStore:
    def __init__(self, host: Host, demand_period: float) -> None:
        self._host = host
        self._demand = DemandCounter(host, demand_period)
        self._salts = proof_of_work.SaltIssuer(host)
        self._topics: OrderedDict[bytes, _StoredTopic] = OrderedDict()
        self._scheduler = _PageScheduler(host)
        self.slot_count = 0
        self._unswept: list[bytes] = []  # the positions that the sweep under way has yet to visit
        self._sweeper = host.timer(self._sweep)

    def announce(self, circuit_end: CircuitEnd, request: Reader, now: float) -> bytes | None:
        announcement = Announcement.read(request)
        position, claim, proof = announcement.position, announcement.claim, announcement.proof
        score = proof_of_work.score(position + claim, proof.salt, proof.nonce)
        if score < MIN_ANNOUNCEMENT_POW_SCORE:
            self._host.drops["announcement without work"] += 1
            return None
        return act_when_confirmed(circuit_end, request, partial(self._store, announcement, score), now)

    def _store(self, announcement: Announcement, score: int, now: float) -> bytes:
        """Stores an announcement unless it is outbid, and returns the receipt."""
        position, claim = announcement.position, announcement.claim
        lapses_at = self._salts.expires_at(announcement.proof.salt, now)
        bid = score if lapses_at > now else 0

        topic = self._topic(position, now)
        contested = self._topic_to_evict_from(topic)
        price = contested.price(contested is topic, now) if contested else 0
        stored = (
            claim in topic.slots
            or contested is None
            or self._displace(contested, contested is topic, bid, now)
        )
        if stored:
            slot = self._write(topic, claim, announcement.sealed, now)
            slot.expires_at = now + min(announcement.lifetime, MAX_SLOT_LIFETIME_S)
            slot.bid, slot.bid_expires_at, slot.public = bid, lapses_at, announcement.public
            self._sweeper.set_by(now + EXPIRY_SWEEP_INTERVAL_S)
        else:
            self._host.drops["announcement outbid"] += 1
            self._forget_if_unused(position)
        quote = proof_of_work.BidQuote(self._salts.current(now), price)
        return AnnouncementReceipt(stored, topic.is_hot(now), quote, now < topic.alarm_until).encode()

    def look_up(self, circuit_end: CircuitEnd, request: Reader, now: float) -> bytes:
        """Replies with a first page. That changes nothing here, so it need not wait for a confirmation."""
        position = request.take(POSITION_SIZE)
        flags = request.take(min(2, request.remaining))
        page = self._first_page(self._topics.get(position) or _StoredTopic(now), now)
        add_reader = partial(self._add_reader, circuit_end, position, flags, page.hot, page.through)
        act_when_confirmed(circuit_end, request, add_reader, now)
        return page.encode()

    def _add_reader(
        self, circuit_end: CircuitEnd, position: bytes, flags: bytes, hot: bool, through: int, now: float
    ) -> bytes:
        """Counts a lookup, and sends its reader whatever follows the first page."""
        topic = self._topic(position, now)
        topic.count_lookup(now)
        topic.note_alarm(flags[:1], now)
        if any(flags[1:2]):  # a download's first lookup
            self._demand.count(position, now)
        reader = _ReaderSession(self._scheduler, circuit_end, topic)
        topic.readers[reader] = None
        circuit_end.on_cell = reader.on_cell
        circuit_end.on_close = partial(self._reader_left, position, reader)
        if not hot:
            reader.follow_up(through, now)
            if topic.is_hot(now):  # a crowd came together, so its first pages could not say so
                reader.schedule_push(now)
        return b""

    def tally(self, circuit_end: CircuitEnd, request: Reader, now: float) -> bytes:
        positions, reply = Reader(request.sized()[: MAX_TALLIES_PER_REQUEST * POSITION_SIZE]), b""
        while positions.remaining:
            position = positions.take(POSITION_SIZE)
            slots = self._topics[position].slots if position in self._topics else {}
            public = sum(slot.public for slot in slots.values())
            reply += TopicTally(len(slots), public, self._demand.published_count(position, now)).encode()
        return reply

    def _first_page(self, topic: _StoredTopic, now: float) -> DescriptorPage:
        random, public_slots = self._host.random, topic.public_slots()
        crowded = len(topic.slots) > DESCRIPTORS_PER_REPLY
        public = [random.choice(public_slots).sealed] if public_slots and crowded else []
        room = DESCRIPTORS_PER_REPLY - len(public)
        if topic.is_hot(now, arriving=1):
            # The sample is random, or every downloader would go to the same few seeders.
            others = [slot.sealed for slot in topic.slots.values() if slot.sealed not in public]
            sample = random.sample(others, min(len(others), room))
            return DescriptorPage(0, 0, topic.latest, True, (*sample, *public))
        page = topic.page(0, room, now)
        return replace(page, descriptors=tuple(dict.fromkeys([*page.descriptors, *public])))

    def _topic(self, position: bytes, now: float) -> _StoredTopic:
        if position not in self._topics:
            self._topics[position] = _StoredTopic(now)
        return self._topics[position]

    def _topic_to_evict_from(self, topic: _StoredTopic) -> _StoredTopic | None:
        """The board that must give up a slot before this one can have another, if any."""
        if len(topic.slots) >= MAX_SLOTS_PER_TOPIC:
            return topic
        if self.slot_count < MAX_SLOTS * self._host.room:
            return None
        while True:  # the topics take turns
            position, other = next(iter(self._topics.items()))
            self._topics.move_to_end(position)
            if other.slots and other is not topic:  # not this one, whose slots may all be senior
                return other

    def _displace(self, topic: _StoredTopic, same_topic: bool, bid: int, now: float) -> bool:
        claims = list(topic.slots)[PROTECTED_OLDEST_SLOTS:] if same_topic else reversed(topic.slots)
        spared = topic.public_slots()
        claim = min(
            claims, key=lambda claim: (topic.slots[claim].current_bid(now), topic.slots[claim] in spared)
        )
        current_bid = topic.slots[claim].current_bid(now)
        if current_bid >= bid and (current_bid or not same_topic):
            return False
        del topic.slots[claim]
        self.slot_count -= 1
        return True

    def _write(self, topic: _StoredTopic, claim: bytes, sealed: bytes, now: float) -> _Slot:
        slot = topic.slots.get(claim)
        if slot is None:
            slot = topic.slots[claim] = _Slot(b"", 0)
            self.slot_count += 1
        if slot.sealed != sealed:
            topic.latest += 1
            slot.sealed, slot.serial = sealed, topic.latest
            if len(topic.readers) <= MAX_READERS_FOR_PUSH and not topic.is_hot(now):
                for reader in topic.readers:
                    reader.schedule_push(now)
        return slot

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
            for claim in [claim for claim, slot in topic.slots.items() if slot.expires_at <= now]:
                del topic.slots[claim]
                self.slot_count -= 1
            # A dict does not shrink when its entries are deleted.
            topic.slots, topic.readers = dict(topic.slots), dict(topic.readers)
            self._forget_if_unused(position)
        if self._unswept:
            self._sweeper.set(now + SWEEP_STEP_INTERVAL_S)
        elif self.slot_count:
            self._sweeper.set(now + EXPIRY_SWEEP_INTERVAL_S)


class _ReaderSession:
    """One lookup's circuit. The reader says how far it has got, so nothing here is ever resent unasked."""

    __slots__ = ("_after", "_circuit_end", "_pages_owed", "_scheduler", "_sent_at", "_timer", "_topic")

    def __init__(self, scheduler: "_PageScheduler", circuit_end: CircuitEnd, topic: _StoredTopic) -> None:
        self._scheduler = scheduler
        self._circuit_end = circuit_end
        self._topic = topic
        self._after = self._pages_owed = 0
        self._sent_at = -math.inf
        self._timer = scheduler.host.timer(self._queue_up)

    def follow_up(self, after: int, now: float) -> None:
        self._after = after
        if after < self._topic.latest:
            self._timer.set(now + SECOND_PAGE_DELAY_S)

    def schedule_push(self, now: float) -> None:
        self._timer.set_by(max(now, self._sent_at + MIN_PUSH_INTERVAL_S))

    def on_cell(self, command: int, payload: bytes, now: float) -> None:
        if command == ServiceCommand.POLL:
            self._after = int.from_bytes(payload[:4])
            self._topic.note_alarm(payload[4:5], now)
            self._queue_up(now)
        else:
            self._scheduler.host.drops["unwanted cell at a ring relay"] += 1

    def close(self) -> None:
        self._timer.close()
        self._scheduler.waiting.pop(self, None)

    def send_page(self, now: float) -> bool:
        """Sends one page, and says whether another is owed."""
        page = self._topic.page(self._after, DESCRIPTORS_PER_CELL, now)
        self._circuit_end.send(ServiceCommand.PAGE, page.encode(), now)
        self._after, self._sent_at = page.through, now
        self._pages_owed -= 1
        return self._pages_owed > 0 and page.through < page.latest

    def _queue_up(self, now: float) -> None:
        self._timer.cancel()
        self._pages_owed = PAGES_PER_POLL
        self._scheduler.add(self, now)


class _PageScheduler:
    """Sends pages to the readers in turn, within one rate limit for all of them."""

    def __init__(self, host: Host) -> None:
        self.host = host
        self.waiting: OrderedDict[_ReaderSession, None] = OrderedDict()
        self._free_at = -math.inf
        self._timer = host.timer(self._send)

    def add(self, reader: _ReaderSession, now: float) -> None:
        self.waiting[reader] = None
        self._timer.set_by(now)

    def _send(self, now: float) -> None:
        self._free_at = max(self._free_at, now - PAGE_BURST / PAGES_PER_S)
        while self.waiting and self._free_at <= now:
            self._free_at += 1 / PAGES_PER_S
            reader, _ = self.waiting.popitem(last=False)
            if reader.send_page(now):
                self.waiting[reader] = None
        if self.waiting:
            self._timer.set(self._free_at)
