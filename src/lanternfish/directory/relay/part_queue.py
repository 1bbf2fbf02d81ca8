"""Paces a relay's answers to requests for the consensus, and shares them among the askers' subnets.

One ASK draws up to 32 cells, and each link has its own share of the uplink. Without this queue, one address
with many links could therefore take the uplink from the circuits at almost no cost.

The sources wait in lines, which take turns. Each subnet has a line, but the sources that have lately drawn
more than an honest user needs all share one. A lasting flood therefore comes down to one turn.
"""

from collections.abc import Iterable

from lanternfish.directory.client.request import MAX_WINDOW_PARTS
from lanternfish.directory.messages import (
    MAX_PARTS_PER_REQUEST,
    MAX_ROUTINE_UPDATE_PARTS,
    ConsensusPart,
    MessageType,
)
from lanternfish.directory.periods import HOUR
from lanternfish.host import Host, TokenBucket, budget
from lanternfish.link import CELL_WIRE_BYTES, AllowancePerSource, Link, Links, Source, subnet_of

LIST_UPLINK_FRACTION = 0.1  # The most of a relay's uplink that the queue may use.
# The lines divide this many places among them, and each line's sources divide that line's. Parts beyond a
# source's places are dropped. So are the parts of any further source, once each is down to one place.
MAX_WAITING_PARTS = 512
MAX_PART_WAIT_S = 5.0  # A part that has waited this long is dropped, since its asker has given up on it.

# This many of a source's requests for routine updates are answered at once, with one part each. No limit on
# them is shared, because others could watch it, and see when somebody polled. None is needed, since each
# answer costs the asker as much as it costs the relay.
UNQUEUED_UPDATE_PARTS, UNQUEUED_UPDATE_PARTS_PER_S = MAX_ROUTINE_UPDATE_PARTS, 0.1
MAX_UPDATING_SOURCES = budget.INCOMING_LINKS.max_entries  # Beyond this, the longest silent is forgotten.

# Beyond this allowance, which is about forty whole lists, a source gets one part for each request. A trickle
# of requests could otherwise use up a relay's monthly quota.
AMPLIFIED_PARTS, AMPLIFIED_PARTS_PER_S = 8192, 1.0

# A source waits in its subnet's line for this many parts, which is two whole lists with their losses. The
# allowance returns in eight hours, which is how long a user must be away to need a whole list again.
MODEST_PARTS, MODEST_PARTS_PER_S = 512, 512 / (8 * HOUR)
_HEAVY_SOURCES: Source = b""

_Parts = dict[tuple[Link, ConsensusPart], float]


class PartQueue:
    """Sends one waiting part for each line in turn, at a fixed fraction of the uplink's rate."""

    def __init__(self, host: Host, links: Links) -> None:
        self._host = host
        self._links = links
        # For each source, its parts and when each was first asked for.
        self._waiting: dict[Source, _Parts] = {}
        # The lines, and the sources in each, in the order of their turns.
        self._lines: dict[Source, dict[Source, None]] = {}
        self._line_of: dict[Source, Source] = {}
        self._modest = AllowancePerSource(MODEST_PARTS, MODEST_PARTS_PER_S, MAX_UPDATING_SOURCES)
        self._allowance = TokenBucket(MAX_PARTS_PER_REQUEST)
        self._unqueued = AllowancePerSource(
            UNQUEUED_UPDATE_PARTS, UNQUEUED_UPDATE_PARTS_PER_S, MAX_UPDATING_SOURCES
        )
        self._amplified = AllowancePerSource(AMPLIFIED_PARTS, AMPLIFIED_PARTS_PER_S, MAX_WAITING_PARTS)
        self._timer = host.timer(self._send_due_parts)

    def push(self, link: Link, parts: Iterable[ConsensusPart], now: float, *, is_update: bool) -> None:
        """Takes the answer to one request. An update is a short diff, or word that nothing is newer."""
        for earlier, part in enumerate(parts):
            source = self._links.source_of(link)
            if is_update and not earlier and self._unqueued.try_take(source, now):
                link.send_message(MessageType.PART, part.encode(), now)
                return
            is_full = len(self._waiting.get(source, ())) >= self._places_for(source, now)
            if is_full or (earlier and not self._amplified.try_take(source, now)):
                self._host.drops["too many list requests"] += 1
                return
            if source not in self._waiting:
                self._line_up(source, {}, now)
            self._waiting[source].setdefault((link, part), now)
            self._send_due_parts(now)

    def _line_for(self, source: Source, now: float) -> Source:
        if source in self._line_of:
            return self._line_of[source]
        return subnet_of(source) if self._modest.has_token(source, now) else _HEAVY_SOURCES

    def _places_for(self, source: Source, now: float) -> int:
        line = self._line_for(source, now)
        lines = len(self._lines) + (line not in self._lines)
        sources = len(self._lines.get(line, ())) + (source not in self._waiting)
        return min(MAX_WINDOW_PARTS, MAX_WAITING_PARTS // (lines * sources))

    def _line_up(self, source: Source, parts: _Parts, now: float) -> None:
        line = self._line_of[source] = self._line_for(source, now)
        self._lines.setdefault(line, {})[source] = None
        self._waiting[source] = parts

    def _send_due_parts(self, now: float) -> None:
        per_second = LIST_UPLINK_FRACTION * self._links.uplink.rate / CELL_WIRE_BYTES
        while self._waiting and self._allowance.available_tokens(per_second, now) >= 1:
            sources = self._lines.pop(line := next(iter(self._lines)))
            source = next(iter(sources))
            del sources[source], self._line_of[source]
            if sources:
                self._lines[line] = sources
            parts = self._waiting.pop(source)
            while parts:
                link, part = oldest = next(iter(parts))
                if now - parts.pop(oldest) < MAX_PART_WAIT_S and link.is_open:
                    self._allowance.spend()
                    self._modest.try_take(source, now)
                    link.send_message(MessageType.PART, part.encode(), now)
                    break
            # The source may have fewer places than when it asked, and then loses its newest parts.
            for _ in range(len(parts) - self._places_for(source, now)):
                parts.popitem()
            if parts:
                self._line_up(source, parts, now)
        if self._waiting:
            self._timer.set_no_later_than(now + 1 / per_second)
