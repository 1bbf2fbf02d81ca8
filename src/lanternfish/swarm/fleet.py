"""The channels of one download: which peers to invite, and which channels to give up."""

import math
from collections.abc import Callable
from functools import partial
from typing import Protocol

from lanternfish.crypto import derive
from lanternfish.directory import Follower
from lanternfish.host import Host
from lanternfish.manifest import ShareLink
from lanternfish.onion import Circuits
from lanternfish.rendezvous import Channel, Finder, Meeting, Peer
from lanternfish.swarm import messages, sizing
from lanternfish.swarm.feed import Feed, Supplier
from lanternfish.swarm.messages import Down, Hello, Up
from lanternfish.swarm.scouts import Scouts
from lanternfish.swarm.spares import Spares
from lanternfish.transport import Downlink
from lanternfish.wire import Malformed, Reader

# Peers remembered. At the limit, a new one takes the place of the unused one that failed most.
MOST_SUPPLIERS = 256
MOST_INVITATIONS = 16
SPARE_MEETINGS = 2

# Channels to peers that have nothing for us just now cost next to nothing, so they do not count towards
# the size of the fleet. This many of them may be kept on top of it.
MOST_STARVED = 8
STARVED_AFTER = 1.0
STARVED_FOR_TOO_LONG = 12.0

# A channel is given up once it has been silent for this many times what loss would explain.
DEAD_SILENCE = 2.0

# A channel that has had time to show its pace, and is this far below the mean, makes way for another.
TRIAL_SECONDS = 8.0
LAGGARD = 0.4
CRAWLING = 0.08
REPLACE_INTERVAL = 1.5

# Channels beyond the number wanted that are let be, since that number wavers.
SURPLUS = 1

LATE = 3.5  # for an invitation, of which 95% are answered in 2.1 s
MOST_DOUBTFUL = 4

PROVEN_AFTER = 2.5
FULL_FOR = 10.0  # how long a line is taken to be full, after the last sign of it

LONGEST_REST = 60.0
LONGEST_REST_WHEN_STRANDED = 3.0


class Customer(Protocol):
    """What a fleet works for."""

    def wants_manifest(self) -> bool: ...

    def on_chunk(self, feed: Feed, number: int, index: int, chunk: bytes, now: float) -> None: ...

    def on_holdings(self, feed: Feed, now: float) -> None:
        """The feed is new, or its supplier's holdings have changed."""

    def on_lost(self, feed: Feed, now: float) -> None: ...


class Fleet:
    def __init__(
        self,
        host: Host,
        circuits: Circuits,
        follower: Follower,
        link: ShareLink,
        customer: Customer,
        now: float,
        spares: Spares | None = None,
        downlink: Downlink | None = None,
    ) -> None:
        self.feeds: list[Feed] = []
        self.size = 1  # how many feeds should be at work
        self.fixed = True  # exactly that many, and replaced only when they break
        self.seeds = False  # whether what it fetches will be passed on
        self._host = host
        self._paths = circuits.paths
        self._downlink = downlink
        self._follower = follower
        self._link = link
        self._customer = customer
        self._secret = host.random.randbytes(32)
        self._suppliers: dict[bytes, Supplier] = {}
        self._invited: dict[Meeting, Supplier] = {}
        self._doubtful = 0
        self._answering = 0  # suppliers that have not failed us
        self._replace_at = self._downlink_full_until = now
        self._spares = Spares(host, circuits) if spares is None else spares
        self._spares.on_ready = self._invite
        self._spares.on_failed = self._on_unanswered
        self._scouts = Scouts(
            host,
            circuits,
            now,
            invite=self._send_invitation,
            on_unanswered=self._on_unanswered,
            drop=self.drop,
        )
        self._finder = Finder(host, circuits, follower, link, now, self._on_peer)

    @property
    def suppliers(self) -> list[Supplier]:
        return [supplier for supplier in self._suppliers.values() if supplier.feeds]

    def resize(self, pieces: int | None, pieces_left: int, now: float) -> None:
        others = sum(not s.peer.complete and not s.failures for s in self._suppliers.values())
        self.size = sizing.fleet_size(pieces, pieces_left, others, self._spares.rivals)
        if self._downlink and self._downlink.budget < math.inf:
            self._downlink_full_until = now + FULL_FOR
        if now < self._downlink_full_until:
            self.size = min(self.size, sizing.through_a_full_downlink(sum(s.rate for s in self.suppliers)))

    def _allowed(self, supplier: Supplier, now: float) -> int:
        return sizing.channels_to_one(
            supplier.rate, self._answering, self._spares.rivals, now < supplier.full_until
        )

    def waiting(self) -> tuple[str, str]:
        """The stage and the cause, for when nothing arrives."""
        if self._follower.current is None:
            return "relay list", self._follower.waiting or "asking the directories"
        if not self._suppliers:
            return "lookup", self._finder.waiting
        if not self.feeds:
            return "meeting", f"none of {len(self._suppliers)} known seeders has answered yet"
        return "transfer", "no seeder that we can reach is sending the missing pieces"

    def review(self, now: float) -> None:
        self._answering = sum(not s.banned and not s.failures for s in self._suppliers.values())
        for feed in list(self.feeds):
            feed.measure(now)
            if feed.silence(now) > DEAD_SILENCE:
                self._doubt_path(feed, now)
                self.drop(feed, now)
        self._count_doubtful(now)
        if now >= self._replace_at and (worst := self._least_useful(now)):
            # A relay that has slowed to a crawl spoils several at once, and they should all go soon.
            crawling = worst.rate < CRAWLING * max(
                feed.rate for feed in self.feeds if feed.delivered or feed is worst
            )
            self._replace_at = now + (0 if crawling else REPLACE_INTERVAL)
            if crawling and worst.outstanding:
                self._doubt_path(worst, now)
            worst.supplier.rest_until = now + (LONGEST_REST / 4 if self._starved(worst, now) else 0)
            self.drop(worst, now)
        self._scouts.review(self._suppliers.values(), self.feeds, self.size, now)
        self._invite(now)

    def drop(self, feed: Feed, now: float) -> None:
        supplier = feed.supplier
        feed.close(now)
        self.feeds.remove(feed)
        supplier.feeds.remove(feed)
        supplier.doubtful = 0
        supplier.worth = 0 if self._starved(feed, now) else feed.rate
        if feed.watching and supplier.feeds:
            supplier.feeds[0].watching = True
            supplier.feeds[0].tell(Up.WATCH, now)
        self._customer.on_lost(feed, now)

    def ban(self, supplier: Supplier, now: float) -> None:
        if not supplier.banned:
            supplier.banned = True
            self._host.drops["lying seeder"] += 1
            for feed in list(supplier.feeds):
                self.drop(feed, now)

    def close(self, now: float) -> None:
        self._finder.close(now)
        self._spares.close(now)
        self._scouts.close(now)
        for meeting in self._invited:
            meeting.close(now)
        for feed in self.feeds:
            feed.close(now)
        self.feeds, self._invited = [], {}

    def _on_peer(self, peer: Peer, now: float) -> None:
        if supplier := self._suppliers.get(peer.key):
            supplier.peer, supplier.rest_until = peer, 0
            for meeting in [meeting for meeting, invited in self._invited.items() if invited is supplier]:
                meeting.follow(peer, now)
        elif len(self._suppliers) < MOST_SUPPLIERS or self._forget_one():
            self._suppliers[peer.key] = Supplier(peer)
        # A lookup's answer names several peers. The next review invites them, having seen them all.

    def _count_doubtful(self, now: float) -> None:
        """Their replacements are invited at once, without waiting to be sure."""
        late = [supplier for meeting, supplier in self._invited.items() if now > meeting.invited_at + LATE]
        late += [feed.supplier for feed in self.feeds if feed.silence(now) > 1]
        self._doubtful = 0 if self.fixed else min(len(late), self.size)
        for supplier in self._suppliers.values():
            has_answered = supplier.feeds or supplier.worth is not None
            supplier.doubtful = min(late.count(supplier), MOST_DOUBTFUL) if has_answered else 0

    def _doubt_path(self, bad: Feed, now: float) -> None:
        """The fault may be in the seeder's half. It is not at a relay that carries a sound channel."""
        sound = [feed for feed in self.feeds if feed.rate > 2 * bad.rate and feed.silence(now) < 0.5]
        for relay in bad.circuit.path if sound else ():
            if not any(relay in feed.circuit.path for feed in sound):
                self._paths.doubt(relay, now)
                self._spares.avoid(relay, now)

    def _forget_one(self) -> bool:
        unused = [s for s in self._suppliers.values() if not s.feeds and not s.invitations]
        if unused:
            del self._suppliers[max(unused, key=lambda s: (not s.banned, s.failures)).peer.key]
        return bool(unused)

    @staticmethod
    def _starved(feed: Feed, now: float) -> bool:
        return now > feed.fed_at + STARVED_AFTER

    def _least_useful(self, now: float) -> Feed | None:
        """A feed whose place would be better used by another, if there is one."""
        waiting = [s for s in self._suppliers.values() if not s.channels and self._available(s, now)]
        starved = [feed for feed in self.feeds if now > feed.fed_at + STARVED_FOR_TOO_LONG and not feed.asked]
        if starved and waiting:
            return min(starved, key=lambda feed: feed.fed_at)
        working = [feed for feed in self.feeds if not self._starved(feed, now)]
        tried = sorted((f for f in working if now > f.opened_at + TRIAL_SECONDS), key=lambda f: f.rate)
        if self.fixed or not tried:
            return None
        full = self._vacancies(now) <= 0
        unexplored = full and any(supplier.worth is None for supplier in waiting)
        mean = sum(feed.rate for feed in tried) / len(tried)
        for feed in tried:
            channels, rate = len(feed.supplier.feeds), feed.supplier.rate
            if (
                (len(working) > self.size + SURPLUS and (channels > 1 or not feed.supplier.irreplaceable))
                or channels > self._allowed(feed.supplier, now) + 2 * SURPLUS
                or (channels > 2 and unexplored)
                or feed.rate < LAGGARD * rate / channels  # the path is slow, not the peer
                or (full and feed.rate < LAGGARD * mean and not feed.supplier.irreplaceable)
            ):
                return feed
        return None

    def _vacancies(self, now: float) -> int:
        starved = 0 if self.fixed else sum(self._starved(feed, now) for feed in self.feeds)
        return self.size + min(starved, MOST_STARVED) + self._doubtful - len(self.feeds) - len(self._invited)

    def _available(self, supplier: Supplier, now: float) -> bool:
        if supplier.banned:
            return False
        if supplier.failures and supplier.channels > len(supplier.feeds):
            return False  # one invitation at a time, until it answers again
        if not self.fixed and any(self._starved(feed, now) for feed in supplier.feeds):
            return False
        if not self.fixed and supplier.channels >= min(self._allowed(supplier, now), self._step(supplier)):
            return False
        forgiven = 0 if self.feeds else LONGEST_REST - LONGEST_REST_WHEN_STRANDED
        return now >= supplier.rest_until - min(forgiven, max(0, 2**supplier.failures - 3))

    def _step(self, supplier: Supplier) -> int:
        """Channels to one peer are added by halves, each time seeing what the last ones brought."""
        proven = sum(feed.measured_for > PROVEN_AFTER for feed in supplier.feeds)
        return max(
            sizing.channels_to_one(0, self._answering, self._spares.rivals, False),
            proven + max(1, proven // 2),
        )

    def _promise(self, supplier: Supplier, typical: float) -> float:
        """What one more channel to this supplier should bring, with some luck mixed in."""
        if supplier.feeds:
            worth = sum(feed.rate for feed in supplier.feeds) / len(supplier.feeds)
        elif supplier.worth is None:
            worth = typical * (1.5 if supplier.peer.complete else 1)
        else:
            worth = (supplier.worth + typical / 2) / 2
        if supplier.peer.public:
            worth *= 2  # its cells cross three relays instead of five
        luck = self._host.random.uniform(0.7, 1.3)
        return worth * luck / math.pow(1 + supplier.channels, 1.5) / (1 + supplier.failures)

    def _invite(self, now: float) -> None:
        if self._follower.current is None:
            return
        typical = sum(feed.rate for feed in self.feeds) / len(self.feeds) if self.feeds else 1.0
        while self._vacancies(now) > 0 and len(self._invited) < MOST_INVITATIONS and len(self._spares):
            available = [s for s in self._suppliers.values() if self._available(s, now)]
            available.sort(key=lambda supplier: -self._promise(supplier, typical))
            for supplier in available:
                if meeting := self._spares.take(supplier.peer):
                    self._send_invitation(meeting, supplier, now)
                    break
            else:
                break
        self._restock(now)

    def _restock(self, now: float) -> None:
        peers = [supplier.peer for supplier in self._suppliers.values() if not supplier.banned]
        vacancies = max(0, self._vacancies(now))
        wanted = min(vacancies, MOST_INVITATIONS) + SPARE_MEETINGS
        public = sum(peer.public for peer in peers) / len(peers) if peers else 0.5
        for_public = max(1, round(wanted * public)) if public else 0
        self._spares.stock(for_public, max(1, wanted - for_public) if public < 1 else 0, now)
        self._finder.eager = vacancies > 0 or len(peers) < self.size

    def _send_invitation(self, meeting: Meeting, supplier: Supplier, now: float) -> None:
        hello = Hello(
            token=derive(self._secret, supplier.peer.key, messages.TOKEN),
            share=int(meeting.circuit.share),
            rtt=meeting.circuit.rtt,
            watch=not supplier.feeds and not supplier.invitations,
            wants_manifest=self._customer.wants_manifest(),
            seeds=self.seeds,
        )
        # Through an open channel if there is a lively one, which spares the peer's introduction points.
        lively = [
            feed for feed in supplier.feeds if now < feed.receiver.heard_at + 1 and not supplier.failures
        ]
        via: Callable[[bytes, float], None] | None = partial(self._introduce, lively[0]) if lively else None
        supplier.invitations += 1
        self._invited[meeting] = supplier
        on_open = partial(self._on_open, meeting)
        meeting.invite(supplier.peer, self._link, hello.encode(), now, via=via, on_open=on_open)

    def _introduce(self, feed: Feed, introduction: bytes, now: float) -> None:
        if feed in self.feeds:
            feed.tell(Up.INTRODUCE, now, introduction, urgent=True)

    def _on_unanswered(self, meeting: Meeting, now: float) -> None:
        if supplier := self._invited.pop(meeting, None):
            supplier.invitations -= 1
            supplier.doubtful = 0
            # Invitations that went out together fail together. And if it still delivers, the path failed.
            alive = any(feed.silence(now) < 1 for feed in supplier.feeds) and not self.fixed
            if now >= supplier.rest_until and not alive:
                supplier.failures = min(supplier.failures + 1, 6)
                supplier.rest_until = now + min(LONGEST_REST, 2**supplier.failures - 1)

    def _on_open(self, meeting: Meeting, channel: Channel, now: float) -> None:
        supplier = self._invited.pop(meeting)
        supplier.invitations -= 1
        supplier.failures = supplier.doubtful = 0
        try:
            has = messages.read_greeting(channel.greeting)
        except Malformed:
            self.ban(supplier, now)
        if supplier.banned:
            channel.circuit.close(now)
            return
        feed = Feed(
            self._host,
            supplier,
            channel,
            now,
            on_message=self._on_message,
            on_close=self.drop,
            downlink=self._downlink,
        )
        if not feed.watching and not any(other.watching for other in supplier.feeds):
            feed.watching = True
            feed.tell(Up.WATCH, now)
        supplier.has = has | (supplier.has if supplier.feeds else 0)
        supplier.feeds.append(feed)
        self.feeds.append(feed)
        self._customer.on_holdings(feed, now)

    def _on_message(self, feed: Feed, message: bytes, now: float) -> None:
        if message[0] == Down.CHUNK:
            self._customer.on_chunk(feed, int.from_bytes(message[1:4]), message[4], message[5:], now)
            return
        try:
            parcels = messages.read_set(Reader(message[1:]))
        except Malformed:
            self._host.drops["malformed news"] += 1
            return
        if message[0] == Down.HAVE:
            feed.supplier.has |= parcels
        elif message[0] == Down.LACK:
            feed.supplier.has &= ~parcels
        elif message[0] == Down.TAKEN:
            feed.supplier.taken |= parcels
        elif message[0] == Down.FULL:
            feed.supplier.full_until = now + FULL_FOR
        self._customer.on_holdings(feed, now)
