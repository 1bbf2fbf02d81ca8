"""Which feed is asked for which chunks.

Each feed holds a few round trips of work at its own rate, so work flows to the fast ones without anybody
ranking them. Work is taken back from a feed that slows down, and the last chunks are asked for twice.
"""

from collections.abc import Callable

from lanternfish.swarm import bits
from lanternfish.swarm.allowance import Allowance
from lanternfish.swarm.assembly import Assembly
from lanternfish.swarm.feed import CHUNKS_PER_ACK, Feed, Supplier
from lanternfish.swarm.messages import Up
from lanternfish.swarm.picker import Picker
from lanternfish.wire.sizes import CHUNK

# Parcels in memory at once, from their first request until they are on disk. At the limit nothing new is
# started, which is also how a slow disk slows the download.
MOST_ASSEMBLIES = 448

# A feed that can fetch a parcel in this long takes it whole. Slower ones share parcels, so that pieces
# still get finished, verified and passed on.
BITE_SECONDS = 2.0
LEAST_BITE = 4

# A young channel's rate multiplies each round trip, faster than we can measure it.
YOUTH_IN_ROUND_TRIPS = 6
YOUTH_DEPTH = 2.0

# In multiples of a feed's horizon: a backlog that is cut back, and a request that is given up.
OVERLOADED = 2.0
OVERDUE = 3.0

# A slow channel acknowledges only every ten seconds or so, and repairs a loss no sooner. That is too long to
# wait for the last few chunks of a parcel.
STRAGGLERS = 6

# When what is missing would take all feeds together this long, everyone is asked for all of it.
LAST_GASP_SECONDS = 0.15

# The first parcels that a player waits for are asked of several feeds at once, so that hardly a chunk needs
# repair, which takes round trips. Each feed gives this much of its time to that (journal/web-page.md).
RUSH_PARCELS = 2
RUSH_COPIES = 4
RUSH_SECONDS = 1.5


class Schedule:
    def __init__(self, picker: Picker, allowance: Allowance, size_of: Callable[[int], int]) -> None:
        self.picker = picker
        self.only: Supplier | None = None  # if set, nobody else is asked or heard
        self.whole: list[Assembly] = []  # for the owner to take, check, and `finish` or `reopen`
        self.may_hurry = True
        self.awaited: list[int] = []  # by a player, in the order of its need
        self.received_chunks = 0
        self.wasted_chunks = 0
        self._allowance = allowance
        self._size_of = size_of
        self._open: dict[int, Assembly] = {}  # oldest first
        self._with_free: dict[int, Assembly] = {}
        self._in_memory = 0

    @property
    def parcels_left(self) -> int:
        return self.picker.unstarted.bit_count() + len(self._open)

    def receive(self, feed: Feed, number: int, index: int, chunk: bytes) -> None:
        bit = 1 << index
        if (asked_at := feed.asked_at.get(number, 0)) > feed.served_up_to:
            feed.served_up_to = asked_at
        asked = feed.settle(number, bit)
        assembly = self._open.get(number)
        if assembly is None or not assembly.missing & bit:
            feed.delivered += bool(asked)
            self.wasted_chunks += 1
            return
        # A chunk that crossed its cancellation is welcome, except where we are hunting a liar.
        if not asked and (assembly.tainted or self.only):
            return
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
        if not assembly.missing:
            del self._open[number]
            self._with_free.pop(number, None)
            assembly.feeds = []
            self.whole.append(assembly)

    def finish(self, count: int = 1) -> None:
        """That many whole parcels have left memory."""
        self._in_memory -= count

    def reopen(self, assembly: Assembly) -> None:
        self._open[assembly.number] = self._with_free[assembly.number] = assembly

    def start_over(self, parcels: int) -> None:
        """Forgets everything that is under way, and fetches these instead."""
        for assembly in self._open.values():
            for feed in assembly.feeds:
                feed.cancel(assembly.number, assembly.missing)
        self._open, self._with_free, self.whole, self._in_memory = {}, {}, [], 0
        self.picker.unstarted = parcels

    def release(self, feed: Feed, parcels: int = -1) -> None:
        """Takes back what was asked of a feed, of these parcels or of all."""
        for number, chunks in list(feed.asked.items()):
            if parcels >> number & 1:
                self._take_back(feed, number, chunks)

    def assign(self, feeds: list[Feed], now: float) -> None:
        """Brings every feed's work up or down to what suits it now."""
        healthy = []
        for feed in feeds:
            if feed.outstanding and feed.silence(now) > 1:
                self._cover_for(feed)
            elif self.only in (None, feed.supplier):
                healthy.append(feed)
        if healthy:
            healthy.sort(
                key=lambda feed: (not feed.delivered, -feed.rate)
            )  # until then a rate is only a hope
            usual = healthy[len(healthy) // 4].horizon
            for feed in healthy:
                self._relieve(feed, OVERDUE * min(feed.horizon, 2 * usual), now)
            if self.awaited:
                self._rush(healthy, now)
            for feed in healthy:
                self._top_up(feed, now)
                self._try_out(feed, now)
                self._chase_stragglers(feed, now)
            if self._open and not self.picker.unstarted:
                self._end_game(healthy, now)
        for feed in feeds:
            feed.flush(now)

    def _depth(self, feed: Feed, now: float, slack: float = 1) -> float:
        """Only the part that grows with the rate gets slack: the rest is ten seconds' work in a crowd."""
        young = now < feed.opened_at + YOUTH_IN_ROUND_TRIPS * feed.receiver.rtt
        in_transit = feed.rate * feed.horizon - CHUNKS_PER_ACK
        return in_transit * slack * (YOUTH_DEPTH if young else 1) + CHUNKS_PER_ACK

    def _cover_for(self, feed: Feed) -> None:
        """A silent feed may yet deliver, but nothing waits for it any longer."""
        for number, chunks in feed.asked.items():
            assembly = self._open[number]
            self._set_free(assembly, chunks, feed)

    def _relieve(self, feed: Feed, patience: float, now: float) -> None:
        for number, due_at in list(feed.due_at.items()):
            if now > due_at + patience:
                self._take_back(feed, number, feed.asked[number])
                feed.rate /= 2  # or a supplier that withholds a few chunks would be handed them again
        depth = self._depth(feed, now)
        if feed.outstanding > self._depth(feed, now, OVERLOADED) + feed.rate * BITE_SECONDS:
            for number, chunks in reversed(list(feed.asked.items())):
                if (excess := int(feed.outstanding - depth)) > 0:
                    self._take_back(feed, number, bits.tail(chunks, excess))

    def _take_back(self, feed: Feed, number: int, chunks: int) -> None:
        assembly = self._open[number]
        feed.cancel(number, chunks)
        self._set_free(assembly, chunks, feed)
        if assembly.untouched:
            # By the time somebody has room for it, it may no longer be the rarest.
            del self._open[number], self._with_free[number]
            self._in_memory -= 1
            self.picker.unstarted |= 1 << number

    def _set_free(self, assembly: Assembly, chunks: int, by: Feed) -> None:
        for other in assembly.feeds:
            if other is not by:
                chunks &= ~other.asked.get(assembly.number, 0)
        if chunks:
            assembly.free |= chunks
            self._with_free[assembly.number] = assembly

    def _rush(self, feeds: list[Feed], now: float) -> None:
        """Acts only after a jump: in steady play, what the player needs next was started long ago."""
        awaited, self.awaited = self.awaited, []
        if self._allowance.rate is not None:
            return  # the copies would use up the allowance
        room = {feed: int(feed.rate * RUSH_SECONDS) for feed in sorted(feeds, key=Feed.finish_time)}
        for number in awaited[:RUSH_PARCELS]:
            if not self.picker.unstarted >> number & 1 or self._in_memory >= MOST_ASSEMBLIES:
                return
            self.picker.unstarted ^= 1 << number
            self._in_memory += 1
            self.reopen(assembly := Assembly(number, self._size_of(number)))
            for _ in range(RUSH_COPIES):
                left = assembly.missing
                for feed in room:
                    chunks = bits.head(left & ~feed.asked.get(number, 0), room[feed])
                    if chunks and feed.supplier.has >> number & 1:
                        self._ask(feed, assembly, chunks, now)
                        room[feed] -= chunks.bit_count()
                        left ^= chunks

    def _top_up(self, feed: Feed, now: float) -> None:
        depth = self._depth(feed, now)
        while feed.outstanding < depth and self._allowance.left(now) > 0:
            if (assembly := self._work_for(feed)) is None:
                if self._in_memory < MOST_ASSEMBLIES:
                    return  # its supplier has nothing that we need
                break
            chunks = assembly.free & ~feed.asked.get(assembly.number, 0)
            if not assembly.tainted:  # a tainted one goes to one feed, so that a second failure names it
                bite = max(LEAST_BITE, depth - feed.outstanding, feed.rate * BITE_SECONDS)
                chunks = bits.head(chunks, int(bite))
            self._ask(feed, assembly, chunks, now)
        feed.fed_at = now

    def _try_out(self, feed: Feed, now: float) -> None:
        """Lets a new feed show that it delivers, even if others that have not done so hold all the work."""
        if feed.delivered or feed.outstanding:
            return
        for number, assembly in self._open.items():
            unproven = not any(other.delivered for other in assembly.feeds)
            if unproven and feed.supplier.has >> number & 1 and not assembly.tainted:
                self._ask(feed, assembly, bits.tail(assembly.missing, LEAST_BITE), now)
                return

    def _chase_stragglers(self, feed: Feed, now: float) -> None:
        for number, asked_at in feed.asked_at.items():
            if asked_at >= feed.served_up_to:
                return
            if self._open[number].missing.bit_count() <= STRAGGLERS:
                feed.receiver.report_losses(now)
                return

    def _work_for(self, feed: Feed) -> Assembly | None:
        has = feed.supplier.has
        if feed.supplier.irreplaceable and (rarities := has & ~self.picker.in_swarm) & self.picker.unstarted:
            has = rarities | has & self.picker.preferred  # its time is too precious for what others have
        begun = [
            assembly
            for number, assembly in self._with_free.items()
            if has >> number & 1 and assembly.free & ~feed.asked.get(number, 0)
        ]
        if preferred := self.picker.preferred & has:
            if urgent := [assembly for assembly in begun if preferred >> assembly.number & 1]:
                return min(urgent, key=lambda assembly: assembly.number)
            if preferred & self.picker.unstarted and self._in_memory < MOST_ASSEMBLIES:
                begun = []
        if begun:  # the nearest to done, or many would be half done for a long time and none whole
            return min(begun, key=lambda assembly: assembly.free.bit_count())
        if self._in_memory >= MOST_ASSEMBLIES or (picked := self.picker.take(has)) is None:
            return None
        self._in_memory += 1
        self.reopen(assembly := Assembly(picked, self._size_of(picked)))
        return assembly

    def _ask(self, feed: Feed, assembly: Assembly, chunks: int, now: float) -> None:
        feed.ask(assembly.number, chunks, now)
        self._allowance.spend(chunks.bit_count() * CHUNK)
        if feed not in assembly.feeds:
            assembly.feeds.append(feed)
        assembly.free &= ~chunks
        if not assembly.free:
            self._with_free.pop(assembly.number, None)

    def _end_game(self, feeds: list[Feed], now: float) -> None:
        """Everything has been started. What matters now is when the last chunk arrives."""
        missing = sum(assembly.missing.bit_count() for assembly in self._open.values())
        last_gasp = missing <= LEAST_BITE + LAST_GASP_SECONDS * sum(feed.rate for feed in feeds)
        for rank, feed in enumerate(feeds):
            if self.may_hurry and not feed.hurried and not self._with_free:
                feed.hurried = True
                feed.tell(Up.HURRY, now)
            if last_gasp and rank < 3:
                self._ask_for_the_rest(feed, now)
            else:
                self._help_the_slowest(feed, feeds, now)

    def _ask_for_the_rest(self, feed: Feed, now: float) -> None:
        for number, assembly in self._open.items():
            chunks = assembly.missing & ~feed.asked.get(number, 0)
            if chunks and feed.supplier.has >> number & 1 and not assembly.tainted:
                self._ask(feed, assembly, chunks, now)

    def _help_the_slowest(self, feed: Feed, feeds: list[Feed], now: float) -> None:
        """Moves work from the end of the longest backlog, for as long as it would arrive sooner here."""
        slowest = max(feeds, key=Feed.finish_time)
        for number, chunks in reversed(list(slowest.asked.items())):
            assembly = self._open[number]
            if assembly.tainted or not feed.supplier.has >> number & 1:
                continue
            lead = slowest.finish_time() - feed.finish_time(1) - feed.receiver.rtt / 2
            count = int(lead / (1 / feed.rate + 1 / slowest.rate))
            if count < 1:
                return
            if chunks := bits.tail(chunks & ~feed.asked.get(number, 0), count):
                self._ask(feed, assembly, chunks, now)
                slowest.cancel(number, chunks)
