"""Which feed is asked for which chunks.

Each feed holds a few round trips of work at its own rate, so work flows to the fast ones without anybody
ranking them, and is taken back from one that slows down. journal/scheduling.md tells how this came about.
"""

from lanternfish.swarm import bits
from lanternfish.swarm.download import endgame
from lanternfish.swarm.download.connection import CHUNKS_PER_ACK, Feed
from lanternfish.swarm.download.partial_piece import Assembly
from lanternfish.swarm.download.request_table import Worktable

# A feed that can fetch a parcel in this long takes it whole. Slower ones share parcels, so that pieces
# still get finished, verified and passed on.
BITE_TIME = 2.0
LEAST_BITE = 4

# A young channel's rate multiplies each round trip, faster than we can measure it.
YOUTH_IN_ROUND_TRIPS = 6
YOUTH_DEPTH = 2.0

# In multiples of a feed's horizon: a backlog that is cut back, and a request that is given up.
OVERLOADED = 2.0
OVERDUE = 3.0

# A slow channel acknowledges only every several seconds, and repairs a loss no sooner. That is too long to
# wait for the last few chunks of a parcel.
STRAGGLERS = 6


class Schedule:
    def __init__(self, table: Worktable) -> None:
        self.may_hurry = True
        self.awaited: list[int] = []  # by a player, in the order of its need
        self._table = table

    def assign(self, feeds: list[Feed], now: float) -> None:
        """Brings every feed's work up or down to what suits it now."""
        healthy = []
        for feed in feeds:
            if feed.outstanding and feed.silence(now) > 1:
                self._table.cover_for(feed)
                feed.fed_at = now  # it lacks no work, and must not keep others to its supplier away
            elif self._table.only in (None, feed.supplier):
                healthy.append(feed)
        if healthy:
            # Until a feed has delivered something, its rate is only a hope.
            self._share_out(sorted(healthy, key=lambda feed: (not feed.delivered, -feed.rate)), now)
        for feed in feeds:
            feed.flush(now)

    def _share_out(self, feeds: list[Feed], now: float) -> None:
        table = self._table
        usual = feeds[len(feeds) // 4].horizon
        for feed in feeds:
            self._relieve(feed, OVERDUE * min(feed.horizon, 2 * usual), now)
        if self.awaited:
            endgame.rush(table, feeds, self.awaited, now)
            self.awaited = []
        for feed in feeds:
            self._top_up(feed, now)
            self._try_out(feed, now)
            self._chase_stragglers(feed, now)
        if table.open and not table.picker.unstarted:
            endgame.end_game(table, feeds, self.may_hurry, now)

    def _relieve(self, feed: Feed, patience: float, now: float) -> None:
        for number, due_at in list(feed.due_at.items()):
            if now > due_at + patience:
                self._table.take_back(feed, number, feed.asked[number])
                feed.demote()  # or a supplier that withholds a few chunks would be handed them again
        depth = _depth(feed, now)
        if feed.outstanding > _depth(feed, now, OVERLOADED) + feed.rate * BITE_TIME:
            for number, chunks in reversed(list(feed.asked.items())):
                if (excess := int(feed.outstanding - depth)) > 0:
                    self._table.take_back(feed, number, bits.tail(chunks, excess))

    def _top_up(self, feed: Feed, now: float) -> None:
        table, depth = self._table, _depth(feed, now)
        while feed.outstanding < depth and not feed.retires_at and table.throttle.left(now) > 0:
            if (assembly := self._work_for(feed)) is None:
                if table.has_room:
                    return  # its supplier has nothing that we need
                break
            chunks = assembly.free & ~feed.asked.get(assembly.number, 0)
            if not assembly.tainted:  # a tainted one goes to one feed, so that a second failure names it
                bite = max(LEAST_BITE, depth - feed.outstanding, feed.rate * BITE_TIME)
                chunks = bits.head(chunks, int(bite))
            table.ask(feed, assembly, chunks, now)
        feed.fed_at = now

    def _work_for(self, feed: Feed) -> Assembly | None:
        table, picker, has = self._table, self._table.picker, feed.supplier.has
        if feed.supplier.irreplaceable and (rarities := has & ~picker.in_swarm) & picker.unstarted:
            has = rarities | has & picker.preferred  # its time is too precious for what others have
        begun = [
            assembly
            for number, assembly in table.with_free.items()
            if has >> number & 1 and assembly.free & ~feed.asked.get(number, 0)
        ]
        if preferred := picker.preferred & has:
            if urgent := [assembly for assembly in begun if preferred >> assembly.number & 1]:
                return min(urgent, key=lambda assembly: assembly.number)
            if preferred & picker.unstarted and table.has_room:
                begun = []
        if begun:  # the nearest to done, or many would be half done for a long time and none whole
            return min(begun, key=lambda assembly: assembly.free.bit_count())
        if table.has_room and (picked := picker.choose(has)) is not None:
            return table.start(picked)
        return None

    def _try_out(self, feed: Feed, now: float) -> None:
        """Lets a new feed show that it delivers, even if others that have not done so hold all the work."""
        if feed.delivered or feed.outstanding:
            return
        for number, assembly in self._table.open.items():
            unproven = not any(other.delivered for other in assembly.feeds)
            if unproven and feed.supplier.has >> number & 1 and not assembly.tainted:
                self._table.ask(feed, assembly, bits.tail(assembly.missing, LEAST_BITE), now)
                return

    def _chase_stragglers(self, feed: Feed, now: float) -> None:
        for number, asked_at in feed.asked_at.items():
            if asked_at < feed.served_up_to and self._table.open[number].missing.bit_count() <= STRAGGLERS:
                feed.receiver.report_losses(now)
                return


def _depth(feed: Feed, now: float, slack: float = 1) -> float:
    """Only the part that grows with the rate gets slack: the rest is ten seconds' work in a crowd."""
    young = now < feed.opened_at + YOUTH_IN_ROUND_TRIPS * feed.receiver.rtt
    in_transit = feed.rate * feed.horizon - CHUNKS_PER_ACK
    return in_transit * slack * (YOUTH_DEPTH if young else 1) + CHUNKS_PER_ACK
