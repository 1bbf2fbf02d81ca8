"""Paces a relay's answers to requests for the consensus, and shares them equally among the askers' sources.

One ASK draws up to 32 cells, and each link has its own share of the uplink. Without this queue, one address
with many links could therefore take the uplink from the circuits at almost no cost.
"""

from collections.abc import Iterable

from lanternfish.directory.client.request import MAX_WINDOW_PARTS
from lanternfish.directory.messages import MAX_PARTS_PER_REQUEST, ConsensusPart, MessageType
from lanternfish.host import Host, TokenBucket, budget
from lanternfish.link import CELL_WIRE_BYTES, AllowancePerSource, Link, Links, Source

LIST_UPLINK_FRACTION = 0.1  # The most of a relay's uplink that the queue may use.
# The sources that are waiting divide this many places among them, and parts beyond a source's places are
# dropped. So are the parts of any further source, once each source is down to one place.
MAX_WAITING_PARTS = 512
MAX_PART_WAIT_S = 5.0  # A part that has waited this long is dropped, since its asker has given up on it.

# Each source gets this much of its routine updates without queueing. A stranger who keeps the queue full
# could otherwise hold them up, and would see from the gaps in its own answers when somebody else had polled.
UNQUEUED_UPDATE_PARTS, UNQUEUED_UPDATE_PARTS_PER_S = 16, 0.1
MAX_UPDATING_SOURCES = budget.INCOMING_LINKS.max_entries  # Beyond this, the longest silent is forgotten.

# Beyond this allowance, which is about forty whole lists, a source gets one part for each request. A trickle
# of requests could otherwise use up a relay's monthly quota.
AMPLIFIED_PARTS, AMPLIFIED_PARTS_PER_S = 8192, 1.0


class PartQueue:
    """Sends one waiting part for each source in turn, at a fixed fraction of the uplink's rate."""

    def __init__(self, host: Host, links: Links) -> None:
        self._host = host
        self._links = links
        # For each source in the order of their turns, its parts and when each was first asked for.
        self._waiting: dict[Source, dict[tuple[Link, ConsensusPart], float]] = {}
        self._allowance = TokenBucket(MAX_PARTS_PER_REQUEST)
        self._unqueued = AllowancePerSource(
            UNQUEUED_UPDATE_PARTS, UNQUEUED_UPDATE_PARTS_PER_S, MAX_UPDATING_SOURCES
        )
        self._amplified = AllowancePerSource(AMPLIFIED_PARTS, AMPLIFIED_PARTS_PER_S, MAX_WAITING_PARTS)
        self._timer = host.timer(self._send_due_parts)

    def push(self, link: Link, parts: Iterable[ConsensusPart], now: float, *, is_update: bool) -> None:
        """Takes the answer to one request. An update is a diff, or the word that there is nothing newer."""
        for earlier, part in enumerate(parts):
            source = self._links.source_of(link)
            if is_update and source not in self._waiting and self._unqueued.try_take(source, now):
                link.send_message(MessageType.PART, part.encode(), now)
                continue
            sources = len(self._waiting) + (source not in self._waiting)
            is_full = len(self._waiting.get(source, ())) >= min(
                MAX_WINDOW_PARTS, MAX_WAITING_PARTS // sources
            )
            if is_full or (earlier and not self._amplified.try_take(source, now)):
                self._host.drops["too many list requests"] += 1
                return
            self._waiting.setdefault(source, {}).setdefault((link, part), now)
            self._send_due_parts(now)

    def _send_due_parts(self, now: float) -> None:
        per_second = LIST_UPLINK_FRACTION * self._links.uplink.rate / CELL_WIRE_BYTES
        while self._waiting and self._allowance.available_tokens(per_second, now) >= 1:
            parts = self._waiting.pop(source := next(iter(self._waiting)))
            while parts:
                link, part = oldest = next(iter(parts))
                if now - parts.pop(oldest) < MAX_PART_WAIT_S and link.is_open:
                    self._allowance.spend()
                    link.send_message(MessageType.PART, part.encode(), now)
                    break
            if parts:
                self._waiting[source] = parts
        if self._waiting:
            self._timer.set_no_later_than(now + 1 / per_second)
