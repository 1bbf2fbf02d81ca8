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
    ADMISSION_SCORE,
    ALARM_LASTS,
    DESCRIPTORS_PER_CELL,
    DESCRIPTORS_PER_REPLY,
    MAX_TALLIES,
    Announcement,
    Command,
    Page,
    Receipt,
    Tally,
    act_when_confirmed,
)
from lanternfish.rendezvous.relay.demand import Demand
from lanternfish.rendezvous.topic import POSITION_SIZE
from lanternfish.wire import Reader

# At either limit, a newcomer displaces the lowest bid if it bids more, and is refused otherwise. Within a
# topic, seeders that do not bid displace each other in turn, so that a reader comes to know all of a large
# swarm.
MAX_SLOTS_PER_TOPIC = 64  # few enough for a downloader to try those of three relays within a minute
MAX_SLOTS = budget.ANNOUNCEMENTS.entries
SENIOR_SLOTS = 4  # a topic's longest held, which no latecomer to that topic can displace
# Public seeders cost the relays least, so this many of their slots are the last to be displaced, and one is
# named in every reply. Anybody can claim to be public: liars gain these slots and that one place, and nothing
# else.
PUBLIC_SLOTS = 8
MAX_LIFETIME = 4 * 3600
SWEEP_INTERVAL = 10.0
# A full store is swept in steps, with time between them for forwarding cells.
TOPICS_PER_SWEEP_STEP = 1000
SWEEP_STEP_INTERVAL = 0.02

PAGES_PER_POLL = 4
PAGES_PER_SECOND = 100.0  # for all readers together: about 1 Mbit/s
PAGE_BURST = 64
NEWS_INTERVAL = 0.5  # open readers are told of changes unasked, this often at most
MAX_READERS_TOLD = 64  # beyond this they have to poll, or one descriptor would cost us too many cells
FOLLOW_UP_DELAY = 0.02  # lets the reply that opens the circuit get ahead

# A topic is hot above either figure. Its readers are then sent on to a wider part of the ring.
HOT_LOOKUPS_PER_SECOND = 5.0
HOT_READERS = 200
HEAT_MEMORY = 20.0


@dataclass(slots=True, repr=False, eq=False)
class _Slot:
    sealed: bytes
    serial: int
    expires_at: float = 0.0
    bid: int = 0
    bid_lapses_at: float = 0.0
    public: bool = False

    def worth(self, now: float) -> int:
        return self.bid if now < self.bid_lapses_at else 0


class _Board:
    """One topic's slots and readers. It is kept for as long as it has either."""

    __slots__ = ("_heat", "_heat_at", "alarm_until", "latest", "readers", "slots")

    def __init__(self, now: float) -> None:
        self.slots: dict[bytes, _Slot] = {}  # by claim, the longest held first
        self.latest = 0
        self.readers: dict[_Reading, None] = {}
        self.alarm_until = now
        self._heat = 0.0
        self._heat_at = now

    def count_lookup(self, now: float) -> None:
        self._heat = self._lookups_per_second(now) + 1 / HEAT_MEMORY
        self._heat_at = now

    def hear_alarm(self, flag: bytes, now: float) -> None:
        if any(flag):
            self.alarm_until = now + ALARM_LASTS

    def is_hot(self, now: float, arriving: int = 0) -> bool:
        """`arriving` is the number of readers that are asking, and have not been added yet."""
        crowded = len(self.readers) + arriving > HOT_READERS
        return crowded or self._lookups_per_second(now) > HOT_LOOKUPS_PER_SECOND

    def price(self, same_topic: bool, now: float) -> int:
        """The median bid among the slots that can be displaced.

        If senior slots were counted, token bids could take all the others.
        """
        slots = list(self.slots.values())[SENIOR_SLOTS if same_topic else 0 :]
        return max(1, median_low(slot.worth(now) for slot in slots))

    def public_slots(self) -> list[_Slot]:
        """The newest public slots, so that those who came first cannot shut out a new mirror."""
        return [slot for slot in self.slots.values() if slot.public][-PUBLIC_SLOTS:]

    def page(self, after: int, size: int, now: float) -> Page:
        news = sorted((slot for slot in self.slots.values() if slot.serial > after), key=lambda s: s.serial)
        through = news[size - 1].serial if len(news) > size else self.latest
        return Page(after, through, self.latest, self.is_hot(now), tuple(slot.sealed for slot in news[:size]))

    def _lookups_per_second(self, now: float) -> float:
        return self._heat * math.exp((self._heat_at - now) / HEAT_MEMORY)


class DescriptorStore:
    def __init__(self, host: Host, demand_period: float) -> None:
        self._host = host
        self._demand = Demand(host, demand_period)
        self._salts = proof_of_work.Salts(host)
        self._boards: OrderedDict[bytes, _Board] = OrderedDict()
        self._post = _Post(host)
        self.slot_count = 0
        self._unswept: list[bytes] = []  # the positions that the sweep under way has yet to visit
        self._sweeper = host.timer(self._sweep)

    def announce(self, circuit_end: CircuitEnd, request: Reader, now: float) -> bytes | None:
        announcement = Announcement.read(request)
        position, claim, proof = announcement.position, announcement.claim, announcement.proof
        score = proof_of_work.score(position + claim, proof.salt, proof.nonce)
        if score < ADMISSION_SCORE:
            self._host.drops["announcement without work"] += 1
            return None
        return act_when_confirmed(circuit_end, request, partial(self._store, announcement, score), now)

    def _store(self, announcement: Announcement, score: int, now: float) -> bytes:
        """Stores an announcement unless it is outbid, and returns the receipt."""
        position, claim = announcement.position, announcement.claim
        lapses_at = self._salts.lapses_at(announcement.proof.salt, now)
        bid = score if lapses_at > now else 0

        board = self._board(position, now)
        rivals = self._rivals(board)
        price = rivals.price(rivals is board, now) if rivals else 0
        stored = claim in board.slots or rivals is None or self._displace(rivals, rivals is board, bid, now)
        if stored:
            slot = self._write(board, claim, announcement.sealed, now)
            slot.expires_at = now + min(announcement.lifetime, MAX_LIFETIME)
            slot.bid, slot.bid_lapses_at, slot.public = bid, lapses_at, announcement.public
            self._sweeper.set_by(now + SWEEP_INTERVAL)
        else:
            self._host.drops["announcement outbid"] += 1
            self._forget_if_unused(position)
        quote = proof_of_work.Price(self._salts.current(now), price)
        return Receipt(stored, board.is_hot(now), quote, now < board.alarm_until).encode()

    def look_up(self, circuit_end: CircuitEnd, request: Reader, now: float) -> bytes:
        """Replies with a first page. That changes nothing here, so it need not wait for a confirmation."""
        position = request.take(POSITION_SIZE)
        flags = request.take(min(2, request.remaining))
        page = self._first_page(self._boards.get(position) or _Board(now), now)
        add_reader = partial(self._add_reader, circuit_end, position, flags, page.hot, page.through)
        act_when_confirmed(circuit_end, request, add_reader, now)
        return page.encode()

    def _add_reader(
        self, circuit_end: CircuitEnd, position: bytes, flags: bytes, hot: bool, through: int, now: float
    ) -> bytes:
        """Counts a lookup, and sends its reader whatever follows the first page."""
        board = self._board(position, now)
        board.count_lookup(now)
        board.hear_alarm(flags[:1], now)
        if any(flags[1:2]):  # a download's first lookup
            self._demand.count(position, now)
        reader = _Reading(self._post, circuit_end, board)
        board.readers[reader] = None
        circuit_end.on_cell = reader.on_cell
        circuit_end.on_close = partial(self._reader_left, position, reader)
        if not hot:
            reader.follow_up(through, now)
            if board.is_hot(now):  # a crowd came together, so its first pages could not say so
                reader.tell(now)
        return b""

    def tally(self, circuit_end: CircuitEnd, request: Reader, now: float) -> bytes:
        positions, reply = Reader(request.sized()[: MAX_TALLIES * POSITION_SIZE]), b""
        while positions.remaining:
            position = positions.take(POSITION_SIZE)
            slots = self._boards[position].slots if position in self._boards else {}
            public = sum(slot.public for slot in slots.values())
            reply += Tally(len(slots), public, self._demand.tell(position, now)).encode()
        return reply

    def _first_page(self, board: _Board, now: float) -> Page:
        random, public_slots = self._host.random, board.public_slots()
        crowded = len(board.slots) > DESCRIPTORS_PER_REPLY
        public = [random.choice(public_slots).sealed] if public_slots and crowded else []
        room = DESCRIPTORS_PER_REPLY - len(public)
        if board.is_hot(now, arriving=1):
            # The sample is random, or every downloader would go to the same few seeders.
            others = [slot.sealed for slot in board.slots.values() if slot.sealed not in public]
            sample = random.sample(others, min(len(others), room))
            return Page(0, 0, board.latest, True, (*sample, *public))
        page = board.page(0, room, now)
        return replace(page, descriptors=tuple(dict.fromkeys([*page.descriptors, *public])))

    def _board(self, position: bytes, now: float) -> _Board:
        if position not in self._boards:
            self._boards[position] = _Board(now)
        return self._boards[position]

    def _rivals(self, board: _Board) -> _Board | None:
        """The board that must give up a slot before this one can have another, if any."""
        if len(board.slots) >= MAX_SLOTS_PER_TOPIC:
            return board
        if self.slot_count < MAX_SLOTS * self._host.room:
            return None
        while True:  # the topics take turns
            position, other = next(iter(self._boards.items()))
            self._boards.move_to_end(position)
            if other.slots and other is not board:  # not this one, whose slots may all be senior
                return other

    def _displace(self, board: _Board, same_topic: bool, bid: int, now: float) -> bool:
        claims = list(board.slots)[SENIOR_SLOTS:] if same_topic else reversed(board.slots)
        spared = board.public_slots()
        claim = min(claims, key=lambda claim: (board.slots[claim].worth(now), board.slots[claim] in spared))
        worth = board.slots[claim].worth(now)
        if worth >= bid and (worth or not same_topic):
            return False
        del board.slots[claim]
        self.slot_count -= 1
        return True

    def _write(self, board: _Board, claim: bytes, sealed: bytes, now: float) -> _Slot:
        slot = board.slots.get(claim)
        if slot is None:
            slot = board.slots[claim] = _Slot(b"", 0)
            self.slot_count += 1
        if slot.sealed != sealed:
            board.latest += 1
            slot.sealed, slot.serial = sealed, board.latest
            if len(board.readers) <= MAX_READERS_TOLD and not board.is_hot(now):
                for reader in board.readers:
                    reader.tell(now)
        return slot

    def _reader_left(self, position: bytes, reader: "_Reading", now: float) -> None:
        reader.close()
        del self._boards[position].readers[reader]
        self._forget_if_unused(position)

    def _forget_if_unused(self, position: bytes) -> None:
        board = self._boards[position]
        if not board.slots and not board.readers:
            del self._boards[position]

    def _sweep(self, now: float) -> None:
        unswept = self._unswept or list(self._boards)
        self._unswept = unswept[TOPICS_PER_SWEEP_STEP:]
        for position in unswept[:TOPICS_PER_SWEEP_STEP]:
            if (board := self._boards.get(position)) is None:
                continue
            for claim in [claim for claim, slot in board.slots.items() if slot.expires_at <= now]:
                del board.slots[claim]
                self.slot_count -= 1
            # A dict does not shrink when its entries are deleted.
            board.slots, board.readers = dict(board.slots), dict(board.readers)
            self._forget_if_unused(position)
        if self._unswept:
            self._sweeper.set(now + SWEEP_STEP_INTERVAL)
        elif self.slot_count:
            self._sweeper.set(now + SWEEP_INTERVAL)


class _Reading:
    """One lookup's circuit. The reader says how far it has got, so nothing here is ever resent unasked."""

    __slots__ = ("_after", "_board", "_circuit_end", "_pages_owed", "_post", "_sent_at", "_timer")

    def __init__(self, post: "_Post", circuit_end: CircuitEnd, board: _Board) -> None:
        self._post = post
        self._circuit_end = circuit_end
        self._board = board
        self._after = self._pages_owed = 0
        self._sent_at = -math.inf
        self._timer = post.host.timer(self._queue_up)

    def follow_up(self, after: int, now: float) -> None:
        self._after = after
        if after < self._board.latest:
            self._timer.set(now + FOLLOW_UP_DELAY)

    def tell(self, now: float) -> None:
        self._timer.set_by(max(now, self._sent_at + NEWS_INTERVAL))

    def on_cell(self, command: int, payload: bytes, now: float) -> None:
        if command == Command.POLL:
            self._after = int.from_bytes(payload[:4])
            self._board.hear_alarm(payload[4:5], now)
            self._queue_up(now)
        else:
            self._post.host.drops["unwanted cell at a ring relay"] += 1

    def close(self) -> None:
        self._timer.close()
        self._post.waiting.pop(self, None)

    def send_page(self, now: float) -> bool:
        """Sends one page, and says whether another is owed."""
        page = self._board.page(self._after, DESCRIPTORS_PER_CELL, now)
        self._circuit_end.send(Command.PAGE, page.encode(), now)
        self._after, self._sent_at = page.through, now
        self._pages_owed -= 1
        return self._pages_owed > 0 and page.through < page.latest

    def _queue_up(self, now: float) -> None:
        self._timer.cancel()
        self._pages_owed = PAGES_PER_POLL
        self._post.add(self, now)


class _Post:
    """Sends pages to the readers in turn, within one rate limit for all of them."""

    def __init__(self, host: Host) -> None:
        self.host = host
        self.waiting: OrderedDict[_Reading, None] = OrderedDict()
        self._free_at = -math.inf
        self._timer = host.timer(self._send)

    def add(self, reader: _Reading, now: float) -> None:
        self.waiting[reader] = None
        self._timer.set_by(now)

    def _send(self, now: float) -> None:
        self._free_at = max(self._free_at, now - PAGE_BURST / PAGES_PER_SECOND)
        while self.waiting and self._free_at <= now:
            self._free_at += 1 / PAGES_PER_SECOND
            reader, _ = self.waiting.popitem(last=False)
            if reader.send_page(now):
                self.waiting[reader] = None
        if self.waiting:
            self._timer.set(self._free_at)
