"""The line in which slow downloads wait for their turns at a seeder.

When relays are overloaded, most people finish sooner if a few downloads run at a time, because the early ones
need not share with the late ones. Only downloads that ask are put in the line, and the seeder never withholds
a chunk, so whoever fills the line delays nobody whom the relays can serve quickly.
"""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Hashable
from dataclasses import dataclass

from lanternfish.host import Host
from lanternfish.swarm.messages import MAX_TURN_WAIT_S, SLOW_DOWNLOAD_CHUNKS_PER_S, TURN_S
from lanternfish.swarm.upload.connection import UploadConnection

LINE_REVIEW_INTERVAL_S = 1.0
LINE_RATE_MEMORY_S = 10.0
# The fraction of a line that has a turn is the rate of one turn, divided by this. Seeders that share relays
# see the same rate, so their lines advance equally fast although they know nothing of each other.
WHOLE_LINE_CHUNKS_PER_S = 120.0
# Faster turns show that relays have room, and would make many downloads open further connections.
MAX_MEAN_TURN_CHUNKS_PER_S = SLOW_DOWNLOAD_CHUNKS_PER_S / 2
MIN_PLACES = 4  # With fewer, some of a seeder's lanes would often be idle.
MIN_PLACES_FRACTION = 1 / 16  # However slowly strangers read, this much of the line has a turn.
# The number of places is off by up to this many, and that secret changes at random intervals of this mean.
# A turn that begins therefore does not prove that somebody else's has ended.
PLACES_NOISE, PLACES_NOISE_INTERVAL_S = 2.5, 20.0

UNUSED_TURN_S = 15.0  # A turn ends when nothing has been sent in it for this long.
# A download keeps its position for this long without a connection, so that it can wait elsewhere meanwhile.
ABSENT_TICKET_S = MAX_TURN_WAIT_S + TURN_S
MAX_TICKETS = 1024  # Beyond this many, a download is told to go on.
# A download that has had a turn lets newcomers pass for this long, because they may need only one.
NEWCOMERS_PASS_S = 2 * TURN_S
SHORTEST_QUOTE_S = 30  # The waits that a seeder quotes are this, times a power of two.


@dataclass(eq=False, slots=True)
class _Ticket:
    """What a line knows about one download."""

    collection: Hashable
    collection_chunks: int
    seen_at: float
    position: float = math.inf  # The lowest goes first. It is infinity unless the download waits.
    called_at: float = -math.inf
    turn_until: float = -math.inf
    has_turn: bool = False


class WaitingLine:
    """Decides how many of the downloads that have asked may run, and calls them in order."""

    def __init__(
        self, host: Host, connections: Collection[UploadConnection], is_uplink_full: Callable[[], bool]
    ) -> None:
        """The caller keeps `connections` up to date. Nobody waits while the limit is our own uplink."""
        self._is_uplink_full = is_uplink_full
        self._random = host.random
        self._connections = connections
        self._tickets: dict[bytes, _Ticket] = {}  # By download token.
        # Answers wait for the next review, which bounds their cost and hides when others come and go.
        self._asking: set[UploadConnection] = set()
        self._counted: dict[UploadConnection, int] = {}
        self._rate = 0.0  # The chunks that go to the holders of tickets in a second.
        self._noise, self._noise_until = 0.0, -math.inf
        self._timer = host.timer(self._review)

    def on_asked(self, collection: Hashable, chunks: int, connection: UploadConnection, now: float) -> None:
        """Answers a request for a turn. Asking again does not cost a download its position."""
        if connection.token not in self._tickets and len(self._tickets) >= MAX_TICKETS:
            connection.send_wait(0, now)
            return
        ticket = self._tickets.setdefault(connection.token, _Ticket(collection, chunks, now))
        ticket.has_turn &= now < ticket.turn_until
        if ticket.position == math.inf and not ticket.has_turn:
            was_interrupted, has_had_turn = now < ticket.turn_until, ticket.called_at > -math.inf
            ticket.position = -math.inf if was_interrupted else now + NEWCOMERS_PASS_S * has_had_turn
        self._asking.add(connection)
        self._timer.set_no_later_than(now + LINE_REVIEW_INTERVAL_S)

    def _review(self, now: float) -> None:
        members = {
            each: self._tickets[each.token] for each in self._connections if each.token in self._tickets
        }
        sent = sum(each.sent_chunks - self._counted.get(each, each.sent_chunks) for each in members)
        self._counted = {each: each.sent_chunks for each in members}
        self._rate += (sent - self._rate * LINE_REVIEW_INTERVAL_S) / LINE_RATE_MEMORY_S
        present = {each.token for each in members}
        busy = {each.token for each in members if now < each.served_at + UNUSED_TURN_S}
        for token, ticket in list(self._tickets.items()):
            ticket.has_turn &= now < ticket.turn_until and (
                token in busy or now < ticket.called_at + UNUSED_TURN_S
            )
            if token in present:
                ticket.seen_at = now
            elif now > ticket.seen_at + ABSENT_TICKET_S:
                del self._tickets[token]
        quotes = self._call([ticket for token, ticket in self._tickets.items() if token in present], now)
        for connection, ticket in members.items():
            if connection in self._asking or ticket.called_at == now:
                connection.send_wait(quotes.get(ticket, 0), now)
        self._asking.clear()
        if self._tickets:
            self._timer.set(now + LINE_REVIEW_INTERVAL_S)

    def _call(self, present: list[_Ticket], now: float) -> dict[_Ticket, int]:
        """Fills the free places, and returns roughly how long each of the others will wait.

        Collections share the places in proportion to their readers, so a small one never waits for a large
        one. Each has at least one, so a crowd for one cannot shut out the readers of another.
        """
        lines: dict[Hashable, deque[_Ticket]] = defaultdict(deque)
        for ticket in sorted(present, key=lambda each: each.position):
            if ticket.position < math.inf:
                lines[ticket.collection].append(ticket)
        served = Counter(each.collection for each in present if each.has_turn)
        readers = served + Counter({collection: len(line) for collection, line in lines.items()})
        places = readers.total() if self._is_uplink_full() else self._places(readers.total(), now)
        while lines:
            collection = min(lines, key=lambda each: served[each] / readers[each])
            if served[collection] and served.total() >= places:
                break
            ticket = lines[collection].popleft()
            if ticket.position > -math.inf:  # An interrupted turn is continued, and not renewed.
                ticket.turn_until = now + TURN_S
            ticket.position, ticket.called_at, ticket.has_turn = math.inf, now, True
            served[collection] += 1
            if not lines[collection]:
                del lines[collection]
        quotes: dict[_Ticket, int] = {}
        for collection, line in lines.items():
            turns_per_s = max(places / TURN_S, self._rate / max(1, line[0].collection_chunks))
            turns_per_s *= readers[collection] / readers.total()
            quotes |= {ticket: _rough_s(ahead / turns_per_s) for ahead, ticket in enumerate(line, 1)}
        return quotes

    def _places(self, downloads: int, now: float) -> int:
        if now >= self._noise_until:
            self._noise = self._random.uniform(-PLACES_NOISE, PLACES_NOISE)
            self._noise_until = now + self._random.expovariate(1 / PLACES_NOISE_INTERVAL_S)
        in_step = math.sqrt(downloads * self._rate / WHOLE_LINE_CHUNKS_PER_S)
        not_slow = self._rate / MAX_MEAN_TURN_CHUNKS_PER_S
        return round(self._noise + max(MIN_PLACES, MIN_PLACES_FRACTION * downloads, in_step, not_slow))


def _rough_s(seconds: float) -> int:
    seconds = min(max(seconds, SHORTEST_QUOTE_S), MAX_TURN_WAIT_S)
    return SHORTEST_QUOTE_S << round(math.log2(seconds / SHORTEST_QUOTE_S))
