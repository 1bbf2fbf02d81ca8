"""The parcels that are under way, and who has been asked for which of their chunks.

It keeps the books and makes no choices. Every chunk that a feed has been asked for belongs to an open parcel.
"""

from collections.abc import Callable

from lanternfish.swarm.download.connection import Feed, Supplier
from lanternfish.swarm.download.partial_piece import Assembly
from lanternfish.swarm.download.picker import Picker
from lanternfish.swarm.download.throttle import Throttle
from lanternfish.wire.sizes import CHUNK

# Parcels in memory at once, from their first request until they are on disk. At the limit nothing new is
# started, which is also how a slow disk slows the download.
MOST_ASSEMBLIES = 640


class Worktable:
    def __init__(self, picker: Picker, throttle: Throttle, size_of: Callable[[int], int]) -> None:
        self.picker = picker
        self.throttle = throttle
        self.only: Supplier | None = None  # if set, nobody else is asked or heard
        self.open: dict[int, Assembly] = {}  # oldest first
        self.with_free: dict[int, Assembly] = {}
        self.received_chunks = 0
        self.wasted_chunks = 0
        self._size_of = size_of
        self._in_memory = 0

    @property
    def parcels_left(self) -> int:
        return self.picker.unstarted.bit_count() + len(self.open)

    @property
    def has_room(self) -> bool:
        return self._in_memory < MOST_ASSEMBLIES

    def start(self, number: int) -> Assembly:
        self.picker.unstarted ^= 1 << number
        self._in_memory += 1
        self.reopen(assembly := Assembly(number, self._size_of(number)))
        return assembly

    def ask(self, feed: Feed, assembly: Assembly, chunks: int, now: float) -> None:
        feed.ask(assembly.number, chunks, now)
        self.throttle.spend(chunks.bit_count() * CHUNK)
        if feed not in assembly.feeds:
            assembly.feeds.append(feed)
        assembly.free &= ~chunks
        if not assembly.free:
            self.with_free.pop(assembly.number, None)

    def receive(self, feed: Feed, number: int, index: int, chunk: bytes) -> Assembly | None:
        """Returns the parcel if it is now whole. Once it has been checked, `finish` or `reopen` it."""
        bit = 1 << index
        if (asked_at := feed.asked_at.get(number, 0)) > feed.served_up_to:
            feed.served_up_to = asked_at
        asked = feed.settle(number, bit)
        assembly = self.open.get(number)
        if assembly is None or not assembly.missing & bit:
            self.wasted_chunks += 1
            return None
        # A chunk that crossed its cancellation is welcome, except where we are hunting a liar.
        if not asked and (assembly.tainted or self.only):
            return None
        feed.delivered += 1
        self.received_chunks += 1
        assembly.chunks[index] = chunk
        assembly.senders[index] = feed.supplier
        assembly.missing ^= bit
        if assembly.free:
            assembly.free &= ~bit
        for other in assembly.feeds:
            if other is not feed:
                other.cancel(number, bit)
        if assembly.missing:
            return None
        del self.open[number]
        self.with_free.pop(number, None)
        assembly.feeds = []
        return assembly

    def finish(self, count: int = 1) -> None:
        """That many whole parcels have left memory."""
        self._in_memory -= count

    def reopen(self, assembly: Assembly) -> None:
        self.open[assembly.number] = self.with_free[assembly.number] = assembly

    def cover_for(self, feed: Feed) -> None:
        """The feed may yet deliver, but nothing waits for it any longer."""
        for number, chunks in feed.asked.items():
            self._set_free(self.open[number], chunks, feed)

    def take_back(self, feed: Feed, number: int, chunks: int) -> None:
        assembly = self.open[number]
        feed.cancel(number, chunks)
        self._set_free(assembly, chunks, feed)
        if assembly.untouched:
            # By the time somebody has room for it, it may no longer be the rarest.
            del self.open[number], self.with_free[number]
            self._in_memory -= 1
            self.picker.unstarted |= 1 << number

    def release(self, feed: Feed, parcels: int = -1) -> None:
        """Takes back what was asked of a feed, of these parcels or of all."""
        for number, chunks in list(feed.asked.items()):
            if parcels >> number & 1:
                self.take_back(feed, number, chunks)

    def start_over(self, parcels: int) -> None:
        """Forgets everything that is under way, and fetches these instead."""
        for assembly in self.open.values():
            for feed in assembly.feeds:
                feed.cancel(assembly.number, assembly.missing)
        self.open, self.with_free, self._in_memory = {}, {}, 0
        self.picker.unstarted = parcels

    def _set_free(self, assembly: Assembly, chunks: int, by: Feed) -> None:
        for other in assembly.feeds:
            if other is not by:
                chunks &= ~other.asked.get(assembly.number, 0)
        if chunks:
            assembly.free |= chunks
            self.with_free[assembly.number] = assembly
