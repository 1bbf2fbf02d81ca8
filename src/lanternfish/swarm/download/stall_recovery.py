"""What a download does while nothing arrives: it tries every peer it knows, many at a time and each in turn.

A fleet invites a few peers and prefers the promising. But most of those announced may have left, or be an
attacker's inventions, and nothing tells them from a real seeder except asking.
"""

from collections.abc import Callable, Iterable

from lanternfish.host import Host
from lanternfish.onion import Circuits
from lanternfish.rendezvous.client import Meeting
from lanternfish.swarm.download.connection import Feed, Supplier

# A download is stranded once it has known of peers for this long without getting this many chunks.
STRANDED_AFTER = 5.0
FLOWING_CHUNKS = 16

# A silent peer takes ten seconds to give up on, and three ring relays can name some 200.
MOST_SCOUTS = 80
SCOUTS_PER_SECOND = 16  # three circuits each, which the entry relays allow
TRIAL_TIME = 4.0  # for a channel that opens but brings nothing
FIRST_REST, LONGEST_REST = 3.0, 60.0


class Scouts:
    def __init__(
        self,
        host: Host,
        circuits: Circuits,
        now: float,
        *,
        invite: Callable[[Meeting, Supplier, float], None],
        on_unanswered: Callable[[Meeting, float], None],
        drop: Callable[[Feed, float], None],
    ) -> None:
        self._host = host
        self._circuits = circuits
        self._invite = invite
        self._on_unanswered = on_unanswered
        self._drop = drop
        self._building: dict[Meeting, Supplier] = {}
        self._invited: list[Meeting] = []
        self._delivered: dict[Feed, int] = {}  # as of when chunks last flowed
        self._flowed_at = self._sent_at = now
        self._out = False

    def review(self, suppliers: Iterable[Supplier], feeds: list[Feed], size: int, now: float) -> None:
        suppliers = [supplier for supplier in suppliers if not supplier.banned]
        arrived = sum(feed.delivered - self._delivered.get(feed, 0) for feed in feeds)
        if arrived >= FLOWING_CHUNKS or len(suppliers) < 2:
            self._delivered = {feed: feed.delivered for feed in feeds}
            self._flowed_at = self._sent_at = now
            if self._out:
                self._recall(feeds, size, now)
        elif now > self._flowed_at + STRANDED_AFTER:
            self._send(suppliers, feeds, now)

    def close(self, now: float) -> None:
        for meeting in self._building:
            meeting.close(now)
        self._building = {}

    def _send(self, suppliers: list[Supplier], feeds: list[Feed], now: float) -> None:
        self._invited = [meeting for meeting in self._invited if meeting.is_pending]
        waiting = [s for s in suppliers if not s.feeds and not s.invitations and now >= self._due(s)]
        waiting.sort(key=lambda supplier: supplier.scouted_at)  # those never tried in the order of finding
        allowed = int(min(now - self._sent_at, 1) * SCOUTS_PER_SECOND)
        idle = [feed for feed in feeds if not feed.delivered and now > feed.opened_at + TRIAL_TIME]
        for supplier in waiting[:allowed]:
            if self._circuits.backlogged:
                break
            if len(self._building) + len(self._invited) + len(feeds) >= MOST_SCOUTS:
                if not idle:
                    break
                self._drop(idle.pop(0), now)
            self._out, self._sent_at, supplier.scouted_at = True, now, now
            meeting = Meeting(
                self._host,
                self._circuits,
                now,
                seed_side=supplier.peer.public,
                on_ready=self._ready,
                on_failed=self._failed,
            )
            self._building[meeting] = supplier

    @staticmethod
    def _due(supplier: Supplier) -> float:
        return supplier.scouted_at + min(LONGEST_REST, FIRST_REST * (1 << supplier.failures))

    def _ready(self, meeting: Meeting, now: float) -> None:
        supplier = self._building.pop(meeting)
        if meeting.suits(supplier.peer):
            self._invited.append(meeting)
            self._invite(meeting, supplier, now)
        else:
            meeting.close(now)

    def _failed(self, meeting: Meeting, now: float) -> None:
        if self._building.pop(meeting, None) is None:
            self._on_unanswered(meeting, now)

    def _recall(self, feeds: list[Feed], size: int, now: float) -> None:
        self.close(now)
        for meeting in self._invited:
            if meeting.is_pending:
                meeting.close(now)
                self._on_unanswered(meeting, now)
        for feed in sorted(feeds, key=lambda feed: -feed.delivered)[size:]:
            self._drop(feed, now)
        self._invited, self._out = [], False
