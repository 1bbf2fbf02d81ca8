"""The peers that one download knows of: which to invite next, and which channel to give up."""

import math
from random import Random

from lanternfish.rendezvous import Peer
from lanternfish.swarm.download import sizing
from lanternfish.swarm.download.connection import Feed, Supplier

# At the limit, a new peer takes the place of the unused one that failed most.
MOST_SUPPLIERS = 256

# After failing to answer, a peer is left alone for twice as long each time, unless we have nobody else.
LONGEST_REST = 60.0
LONGEST_REST_WHEN_STRANDED = 3.0
MOST_FAILURES = 6  # more are not counted, since the rest is then at its longest
REST_AFTER_STARVING = 15.0
STARVED_FOR_TOO_LONG = 12.0
LATELY = 1.0  # a peer that delivered this recently is alive

# Channels to one peer are added by halves, once the last ones have been measured for this long.
PROVEN_AFTER = 2.5

# A channel that has had time to show its pace, and is this far below the mean, makes way for another.
TRIAL_TIME = 8.0
LAGGARD = 0.4

# Channels beyond the number wanted that are let be, since that number wavers.
SURPLUS = 1
KEPT_WHILE_EXPLORING = 2  # a peer's channels beyond these make way for peers not yet tried

# What one more channel to a peer promises, as factors of what a channel usually brings.
COMPLETE_BONUS = 1.5  # for an untried peer that has every piece
PUBLIC_BONUS = 2.0  # its cells cross three relays instead of five
LUCK = 0.7, 1.3  # so that downloaders who know the same do not all choose the same
CROWDING = 1.5  # the power of its number of channels by which the promise falls


class Roster:
    def __init__(self, random: Random) -> None:
        self.suppliers: dict[bytes, Supplier] = {}
        self.fixed = True  # the number of channels is not ours to choose, and only broken ones are replaced
        self.own_key = b""
        self._random = random
        self._answering = 0
        self._rivals = 1.0

    @property
    def others_downloading(self) -> int:
        return sum(not s.peer.complete and not s.failures for s in self.suppliers.values())

    def learn(self, peer: Peer) -> Supplier | None:
        if peer.key == self.own_key:
            return None
        if supplier := self.suppliers.get(peer.key):
            if peer != supplier.peer:
                supplier.peer, supplier.rest_until = peer, 0
                if supplier.worth:  # it has served us before, and is evidently back
                    supplier.failures = 0
            return supplier
        if len(self.suppliers) >= MOST_SUPPLIERS:
            if not (unused := [s for s in self.suppliers.values() if not s.feeds and not s.invitations]):
                return None
            del self.suppliers[max(unused, key=lambda s: (not s.banned, s.failures)).peer.key]
        return self.suppliers.setdefault(peer.key, Supplier(peer))

    def take_stock(self, rivals: float) -> None:
        self._answering = sum(not s.banned and not s.failures for s in self.suppliers.values())
        self._rivals = rivals

    def unanswered(self, supplier: Supplier, now: float) -> None:
        # Invitations that went out together fail together. And if it still delivers, the path failed.
        alive = not self.fixed and any(feed.silence(now) < LATELY for feed in supplier.feeds)
        if now >= supplier.rest_until and not alive:
            supplier.failures = min(supplier.failures + 1, MOST_FAILURES)
            supplier.rest_until = now + min(LONGEST_REST, 2**supplier.failures - 1)

    def room(self, supplier: Supplier, stranded: bool, now: float) -> float:
        """How many more invitations it should be sent just now."""
        rest = 2**supplier.failures - 1
        forgiven = max(0, min(LONGEST_REST, rest) - LONGEST_REST_WHEN_STRANDED) if stranded else 0
        if supplier.banned or now < supplier.rest_until - forgiven:
            return 0
        if supplier.failures and supplier.channels > len(supplier.feeds):
            return 0  # one at a time, until it answers again
        if self.fixed:
            return math.inf
        if any(feed.starved(now) for feed in supplier.feeds):
            return 0
        proven = sum(feed.measured_for > PROVEN_AFTER for feed in supplier.feeds)
        step = max(
            sizing.channels_to_one(0, self._answering, self._rivals, False),
            proven + max(1, proven // 2),
        )
        return max(0, min(self._allowed(supplier, now), step) - supplier.channels)

    def to_invite(self, feeds: list[Feed], now: float) -> list[Supplier]:
        """The most promising first."""
        typical = sum(feed.rate for feed in feeds) / len(feeds) if feeds else 1.0
        available = [s for s in self.suppliers.values() if self.room(s, not feeds, now)]
        return sorted(available, key=lambda supplier: -self._promise(supplier, typical))

    def to_replace(self, feeds: list[Feed], size: int, full: bool, now: float) -> Feed | None:
        """A feed whose place would be better used by another, if there is one."""
        waiting = [s for s in self.suppliers.values() if not s.channels and self.room(s, False, now)]
        starved = [feed for feed in feeds if now > feed.fed_at + STARVED_FOR_TOO_LONG and not feed.asked]
        if starved and waiting:
            feed = min(starved, key=lambda feed: feed.fed_at)
            feed.supplier.rest_until = now + REST_AFTER_STARVING
            return feed
        working = [feed for feed in feeds if not feed.starved(now)]
        tried = sorted((f for f in working if now > f.opened_at + TRIAL_TIME), key=lambda f: f.rate)
        if self.fixed or not tried:
            return None
        unexplored = full and any(supplier.worth is None for supplier in waiting)
        mean = sum(feed.rate for feed in tried) / len(tried)
        for feed in tried:
            supplier, channels = feed.supplier, len(feed.supplier.feeds)
            if (
                (len(working) > size + SURPLUS and (channels > 1 or not supplier.irreplaceable))
                or channels > self._allowed(supplier, now) + 2 * SURPLUS
                or (channels > KEPT_WHILE_EXPLORING and unexplored)
                or feed.rate < LAGGARD * supplier.rate / channels  # the path is slow, not the peer
                or (full and feed.rate < LAGGARD * mean and not supplier.irreplaceable)
            ):
                return feed
        return None

    def _allowed(self, supplier: Supplier, now: float) -> int:
        return sizing.channels_to_one(supplier.rate, self._answering, self._rivals, now < supplier.full_until)

    def _promise(self, supplier: Supplier, typical: float) -> float:
        """What one more channel to this supplier should bring, with some luck mixed in."""
        if supplier.feeds:
            worth = sum(feed.rate for feed in supplier.feeds) / len(supplier.feeds)
        elif supplier.worth is None:
            worth = typical * (COMPLETE_BONUS if supplier.peer.complete else 1)
        else:
            worth = (supplier.worth + typical / 2) / 2
        if supplier.peer.public:
            worth *= PUBLIC_BONUS
        luck = self._random.uniform(*LUCK)
        return worth * luck / math.pow(1 + supplier.channels, CROWDING) / (1 + supplier.failures)
