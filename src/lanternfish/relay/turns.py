"""A guard's line: it has a fixed number of places, and calls the user who has waited longest to a free one.

When relays are overloaded, most people finish sooner if few downloads run at a time. A guard cannot see that
the network is full, because the limit may be anywhere on the path, so its places follow from its capacity.
It only advises: no circuit or cell is ever refused for want of a turn. `onion/turns.py` is the user's side.
"""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from lanternfish.directory.client.guards import PRIMARY_GUARD_COUNT
from lanternfish.host import Host, budget, evict_oldest_entries
from lanternfish.link import CELL_WIRE_BYTES, AllowancePerSource, Link, Links, Source, subnet_of
from lanternfish.link.encrypted.incoming import IncomingLink
from lanternfish.onion.turns import (
    MAX_TURN_WAIT_S,
    TICKET_LIFETIME_S,
    TURN_ANSWER_MESSAGE_TYPE,
    TURN_ASK_MESSAGE_TYPE,
    TURN_S,
    TurnWish,
)

LINE_REVIEW_INTERVAL_S = 0.5
CELLS_PER_S_PER_PLACE = 110.0  # That is one place for each 1.1 Mbit/s of uplink.
# The number of places is off by up to this many, and that secret changes at random intervals of this mean.
# A turn that begins therefore does not prove that somebody else's has ended.
PLACES_NOISE, PLACES_NOISE_INTERVAL_S = 2.5, 20.0
# Further turns of one subnet take up no place, so it can neither book them all nor shut its own users out.
MAX_PLACES_PER_SUBNET = 2
# A user who has had a turn lets newcomers pass for this long, because they may need only one.
NEWCOMERS_PASS_S = 2 * TURN_S
# A turn is starting for this long, and only this part of the places may be, since a start is mostly circuits.
STARTING_S, STARTING_PLACES_FRACTION = 3.0, 0.5

# A turn takes up a place only while its link carries this much, measured over this time, so that booking one
# costs bandwidth. Until then it is presumed to, unless the last turn in its subnet went unused.
MIN_USED_CELLS_PER_S, USE_MEASURED_S = 1.0, 10.0
# A full network keeps its guards busier than this, give or take a secret amount. At a guard that has been
# less busy for so long, the turns of that age are limited elsewhere, and take up no place.
IDLE_UTILISATION, IDLE_NOISE, IDLE_FOR_S = 0.4, 0.1, 10.0
# If it has had a line all that time, perhaps of strangers, its places then double at this interval.
DOUBLING_S, MAX_DOUBLINGS = 2.5, 10

# Beyond this many tickets, a user is told to go on. As many sources are remembered, the latest ones.
MAX_TICKETS = budget.TURN_TICKETS.max_entries
MAX_TICKETS_PER_SOURCE = 16  # Further ones get no answer.
MAX_ASKS_PER_S, ASK_BURST = 4.0, 32  # From one source. Further ones get no answer.
SHORTEST_QUOTE_S = 15  # The waits that a guard quotes are this, times a power of two.
USUAL_TURN_S, TURNS_AVERAGED = TURN_S / 3, 16  # Until turns have been timed, quotes assume this length.


@dataclass(eq=False, slots=True)
class _Ticket:
    """What a guard knows about one user who wants a turn, or has one."""

    link: IncomingLink
    source: Source
    subnet: Source
    serial: int
    position: float  # The lowest goes first.
    heard_at: float
    called_at: float = math.inf
    answered_at: float = -math.inf
    is_in_use: bool = False
    measured_at: float = math.inf
    sent_cells: int = 0  # The link's count at that time.


class GuardLine:
    """Decides how many of a guard's users may download at once, and calls them in order."""

    def __init__(self, host: Host, links: Links, is_download_guard: Callable[[], bool]) -> None:
        self._host = host
        self._links = links
        self._is_download_guard = is_download_guard
        self._waiting: dict[Link, _Ticket] = {}
        self._called: dict[Link, _Ticket] = {}
        self._per_source: Counter[Source] = Counter()
        self._last_called_at: dict[Source, float] = {}
        self._idle_subnets: dict[Source, None] = {}  # Those whose last turn has not proved used.
        self._turn_s = USUAL_TURN_S
        self._noise = self._idle_noise = 0.0
        self._noise_until = self._busy_at = self._line_began_at = -math.inf
        self._asks = AllowancePerSource(ASK_BURST, MAX_ASKS_PER_S, MAX_TICKETS)
        # Only a review frees places, so that an answer does not show the moment at which somebody left.
        self._free = 0
        self._held: Counter[Source] = Counter()  # The turns of each subnet that are presumed to be in use.
        self._timer = host.timer(self._review)
        links.message_handlers[TURN_ASK_MESSAGE_TYPE] = self._on_ask

    def _on_ask(self, link: Link, body: bytes, now: float) -> None:
        if not isinstance(link, IncomingLink) or len(body) != 2 or body[1] > max(TurnWish):
            self._host.drops["malformed turn"] += 1
            return
        serial, wish = body
        ticket = self._waiting.get(link) or self._called.get(link)
        if ticket and (wish == TurnWish.LEAVE) == (serial == ticket.serial):
            self._remove(ticket, now)
            ticket = None
        if wish == TurnWish.LEAVE or not self._asks.try_take(self._links.source_of(link), now):
            return
        if not self._is_download_guard():  # Its answers would show the load on a hidden seeder's guard.
            self._answer(link, serial, 0, now)
            return
        if not self._timer.armed:
            self._review(now)
            self._timer.set(now + LINE_REVIEW_INTERVAL_S)
        if ticket := ticket or self._add(link, serial, wish == TurnWish.AGAIN, now):
            ticket.heard_at = now
            if link in self._waiting and self._free > 0:
                self._call(ticket, now)
            if link in self._called:
                self._answer(link, serial, 0, now)
            elif ticket.answered_at == -math.inf:
                self._quote(ticket, len(self._waiting), now)

    def _add(self, link: IncomingLink, serial: int, has_had_turn: bool, now: float) -> _Ticket | None:
        source = self._links.source_of(link)
        if self._per_source[source] >= MAX_TICKETS_PER_SOURCE:
            self._host.drops["too many tickets"] += 1
        elif len(self._waiting) + len(self._called) >= MAX_TICKETS:
            self._answer(link, serial, 0, now)
        else:
            has_had_turn |= now < self._last_called_at.get(source, -math.inf) + NEWCOMERS_PASS_S
            self._per_source[source] += 1
            if not self._waiting:
                self._line_began_at = now
            position = now + NEWCOMERS_PASS_S * has_had_turn
            self._waiting[link] = _Ticket(link, source, subnet_of(source), serial, position, now)
        return self._waiting.get(link)

    def _remove(self, ticket: _Ticket, now: float) -> None:
        if not self._waiting.pop(ticket.link, None):
            del self._called[ticket.link]
            if now > ticket.called_at + STARTING_S:  # Otherwise another guard had called first.
                self._turn_s += (now - ticket.called_at - self._turn_s) / TURNS_AVERAGED
        self._per_source[ticket.source] -= 1
        if not self._per_source[ticket.source]:
            del self._per_source[ticket.source]

    def _review(self, now: float) -> None:
        for ticket in [*self._waiting.values(), *self._called.values()]:
            if ticket.link.closed or now > min(
                ticket.heard_at + TICKET_LIFETIME_S, ticket.called_at + TURN_S
            ):
                self._remove(ticket, now)
            elif now >= ticket.measured_at + USE_MEASURED_S:
                self._measure_use(ticket, now)
        self._count_places(now)
        for ahead, ticket in enumerate(self._in_order(), 1 - self._free):
            if self._free > 0:
                self._call(ticket, now)
                for _ in range(2):  # A lost call would leave the place idle until the user asks again.
                    self._answer(ticket.link, ticket.serial, 0, now)
            elif ticket.heard_at > ticket.answered_at:
                self._quote(ticket, ahead, now)
        if self._per_source:
            self._timer.set(now + LINE_REVIEW_INTERVAL_S)

    def _measure_use(self, ticket: _Ticket, now: float) -> None:
        sent = ticket.link.sent_cell_count
        # The count starts again with new keys.
        ticket.is_in_use = (
            not 0 <= sent - ticket.sent_cells < MIN_USED_CELLS_PER_S * (now - ticket.measured_at)
        )
        ticket.measured_at, ticket.sent_cells = now, sent
        if ticket.is_in_use:
            self._idle_subnets.pop(ticket.subnet, None)

    def _count_places(self, now: float) -> None:
        random = self._host.random
        if now >= self._noise_until:
            self._noise = random.uniform(-PLACES_NOISE, PLACES_NOISE)
            self._idle_noise = random.uniform(-IDLE_NOISE, IDLE_NOISE)
            self._noise_until = now + random.expovariate(1 / PLACES_NOISE_INTERVAL_S)
        if self._links.uplink.utilisation > IDLE_UTILISATION + self._idle_noise:
            self._busy_at = now
        in_vain_s = now - max(self._busy_at, self._line_began_at) - IDLE_FOR_S
        doublings = min(max(0, in_vain_s // DOUBLING_S), MAX_DOUBLINGS) if self._waiting else 0
        called = [ticket for ticket in self._called.values() if ticket.is_in_use]
        is_idle = now > self._busy_at + IDLE_FOR_S
        places = max(self._places * 2**doublings + self._noise, is_idle)  # An idle guard has at least one.
        self._held = Counter(one.subnet for one in called if not is_idle or now < one.called_at + IDLE_FOR_S)
        starting = Counter(one.subnet for one in called if now < one.called_at + STARTING_S)
        may_start = math.ceil(STARTING_PLACES_FRACTION * places) - _places_taken(starting)
        self._free = max(0, min(round(places) - _places_taken(self._held), may_start))

    @property
    def _places(self) -> float:
        return self._links.uplink.rate / CELL_WIRE_BYTES / CELLS_PER_S_PER_PLACE

    def _in_order(self) -> list[_Ticket]:
        """Returns the line, in which each subnet has one user before any has a second."""
        ahead, rounds = self._held.copy(), {}
        for ticket in sorted(self._waiting.values(), key=lambda each: each.position):
            rounds[ticket] = ahead[ticket.subnet]
            ahead[ticket.subnet] += 1
        return sorted(rounds, key=rounds.__getitem__)

    def _call(self, ticket: _Ticket, now: float) -> None:
        ticket.is_in_use = ticket.subnet not in self._idle_subnets
        self._idle_subnets[ticket.subnet] = None
        evict_oldest_entries(self._idle_subnets, MAX_TICKETS)
        self._free -= ticket.is_in_use and self._held[ticket.subnet] < MAX_PLACES_PER_SUBNET
        self._held[ticket.subnet] += ticket.is_in_use
        self._called[ticket.link] = self._waiting.pop(ticket.link)
        ticket.called_at = ticket.measured_at = now
        ticket.sent_cells = ticket.link.sent_cell_count
        self._last_called_at.pop(ticket.source, None)
        self._last_called_at[ticket.source] = now
        evict_oldest_entries(self._last_called_at, MAX_TICKETS)

    def _quote(self, ticket: _Ticket, ahead: int, now: float) -> None:
        """Says roughly how long the wait is. Most of those ahead will be called by another guard."""
        seconds = (ahead / PRIMARY_GUARD_COUNT + self._noise) * self._turn_s / self._places
        seconds = min(max(seconds, SHORTEST_QUOTE_S), MAX_TURN_WAIT_S)
        ticket.answered_at = now
        rough_s = SHORTEST_QUOTE_S << round(math.log2(seconds / SHORTEST_QUOTE_S))
        self._answer(ticket.link, ticket.serial, rough_s, now)

    def _answer(self, link: Link, serial: int, wait_s: int, now: float) -> None:
        link.send_message(TURN_ANSWER_MESSAGE_TYPE, bytes([serial]) + wait_s.to_bytes(2), now)


def _places_taken(turns_by_subnet: Counter[Source]) -> int:
    return sum(min(turns, MAX_PLACES_PER_SUBNET) for turns in turns_by_subnet.values())
