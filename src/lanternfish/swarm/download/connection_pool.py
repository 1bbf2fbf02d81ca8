"""The channels of one download: opens them, watches them, and replaces them. `roster` says with whom."""

from functools import partial
from typing import Protocol

from lanternfish.crypto import derive
from lanternfish.directory.client import Follower
from lanternfish.host import Host
from lanternfish.manifest import ShareLink
from lanternfish.onion import Circuits
from lanternfish.rendezvous import Channel, Peer
from lanternfish.rendezvous.client import Finder, Meeting, Spares
from lanternfish.swarm import messages
from lanternfish.swarm.download import sizing
from lanternfish.swarm.download.connection import Feed, Supplier
from lanternfish.swarm.download.flood_alarm import Alarm
from lanternfish.swarm.download.peer_list import LONGEST_REST_WHEN_STRANDED, Roster
from lanternfish.swarm.download.stall_recovery import Scouts
from lanternfish.swarm.messages import Down, Hello, Up
from lanternfish.swarm.wait import Wait
from lanternfish.transport import Downlink
from lanternfish.wire import Malformed, Reader

MOST_INVITATIONS = 16
SPARE_MEETINGS = 2

# Channels to peers that have nothing for us just now cost next to nothing, so they do not count towards
# the size of the fleet. This many of them may be kept on top of it.
MOST_STARVED = 8

# A channel is given up once it has been silent for this many times what loss would explain.
DEAD_SILENCE = 2.0

# Slow channels are replaced one by one. But a relay that has slowed to a crawl spoils several at once.
REPLACE_INTERVAL = 1.5
CRAWLING = 0.08


LATE = 3.5  # for an invitation, of which 95% are answered in 2.1 s
MOST_DOUBTFUL = 6  # channels to one peer that are being replaced before they have failed

FAILURES_WHEN_OUTDATED = 4  # then any record of the peer's is as likely to work as the one we have

# News of holdings can cross on its way, and leave us believing for good that a peer lacks what we need.
RECOUNT_WHEN_STARVED = 15.0

FULL_FOR = 10.0  # how long a line is taken to be full, after the last sign of it
DOWNLINK_FULL_FOR = 5.0

_CHUNK = int(Down.CHUNK)  # looked up once, not for every chunk


class Customer(Protocol):
    """What a fleet works for."""

    def wants_manifest(self) -> bool: ...

    def on_enclosure(self, encoded: bytes, now: float) -> None:
        """What may be the whole manifest came with a greeting."""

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
        self.seeds = False  # whether what it fetches will be passed on
        self._host = host
        self._paths = circuits.paths
        self._downlink = downlink
        self._follower = follower
        self._link = link
        self._customer = customer
        self._secret = host.random.randbytes(32)
        self._roster = Roster(host.random)
        self._invited: dict[Meeting, Supplier] = {}
        self._doubtful = 0
        self._replace_at = self._recount_at = self._downlink_full_until = now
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
        self._alarm = Alarm(now)
        self._finder = Finder(host, circuits, follower, link, now, self._on_peer)

    @property
    def suppliers(self) -> list[Supplier]:
        return [supplier for supplier in self._roster.suppliers.values() if supplier.feeds]

    def leave_out(self, key: bytes) -> None:
        """For our own record, which lookups bring like any other."""
        self._roster.own_key = key

    def resize(self, pieces: int | None, pieces_left: int, now: float) -> None:
        """Chooses `size`. A fleet that is never resized keeps exactly the size that it was given."""
        self._roster.fixed = False
        self.size = sizing.fleet_size(
            pieces, pieces_left, self._roster.others_downloading, self._spares.rivals
        )
        rate = sum(supplier.rate for supplier in self.suppliers)
        if self._downlink and self._downlink.is_full:
            self._downlink_full_until = now + DOWNLINK_FULL_FOR
        if now < self._downlink_full_until:
            self.size = min(self.size, sizing.through_a_full_downlink(rate))

    def waiting(self, now: float) -> Wait:
        """For when nothing arrives."""
        if self._follower.current is None:
            cause = self._follower.waiting or "asking the directories"
            return Wait("relay list", cause, self._follower.retry_in(now))
        if not self._roster.suppliers:
            return Wait("lookup", self._finder.waiting, self._finder.interval)
        if not self.feeds:
            cause = f"none of {len(self._roster.suppliers)} known seeders has answered yet"
            return Wait("meeting", cause, LONGEST_REST_WHEN_STRANDED)
        cause = "no seeder that we can reach is sending the missing pieces"
        return Wait("transfer", cause, self._finder.interval)

    def review(self, now: float) -> None:
        self._roster.take_stock(self._spares.rivals)
        for feed in list(self.feeds):
            feed.measure(now)
            if feed.ailing(now) and not feed.doubted:
                self._doubt_path(feed, now)
            feed.doubted = feed.ailing(now)
            if feed.silence(now) > DEAD_SILENCE or feed.has_retired(now):
                self.drop(feed, now)
        if now >= self._replace_at:
            self._replace_one(now)
        self._count_doubtful(now)
        self._recount_if_starved(now)
        self._scouts.review(self._roster.suppliers.values(), self.feeds, self.size, now)
        self._finder.alarmed = self._alarm.rings(self._roster.suppliers.values(), self.feeds, now)
        self._invite(now)

    def drop(self, feed: Feed, now: float) -> None:
        supplier = feed.supplier
        feed.close(now)
        self.feeds.remove(feed)
        supplier.feeds.remove(feed)
        supplier.doubtful = 0
        supplier.worth = 0 if feed.starved(now) else feed.rate
        if not supplier.feeds:
            supplier.has = supplier.taken = 0
        elif feed.watching:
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
        """A lookup's answer names several peers. The next review invites them, having seen them all."""
        supplier = self._roster.learn(peer)
        for meeting in [meeting for meeting, invited in self._invited.items() if invited is supplier]:
            meeting.follow(peer, now)

    def _count_doubtful(self, now: float) -> None:
        """Their replacements are invited at once, without waiting to be sure."""
        late = [supplier for meeting, supplier in self._invited.items() if now > meeting.invited_at + LATE]
        late += [feed.supplier for feed in self.feeds if feed.retires_at or feed.doubted]
        self._doubtful = 0 if self._roster.fixed else min(len(late), self.size)
        for supplier in self._roster.suppliers.values():
            has_answered = supplier.feeds or supplier.worth is not None
            supplier.doubtful = min(late.count(supplier), MOST_DOUBTFUL) if has_answered else 0

    def _doubt_path(self, bad: Feed, now: float) -> None:
        """The fault may be in the seeder's half. It is not at a relay that carries a sound channel."""
        sound = [feed for feed in self.feeds if feed.rate > 2 * bad.rate and feed.silence(now) < 0.5]
        for relay in bad.circuit.suspects(now):
            if not any(relay in feed.circuit.path for feed in sound):
                self._paths.doubt(relay, now)
                self._spares.avoid(relay, now)

    def _replace_one(self, now: float) -> None:
        feeds = [feed for feed in self.feeds if not feed.retires_at]
        worst = self._roster.to_replace(feeds, self.size, self._vacancies(now) <= 0, now)
        if worst is None:
            return
        if worst.outstanding and worst.rate < CRAWLING * max(
            feed.rate for feed in feeds if feed.delivered or feed is worst
        ):
            self._doubt_path(worst, now)
            self.drop(worst, now)
        else:
            self._replace_at = now + REPLACE_INTERVAL
            worst.retire(now)

    def _recount_if_starved(self, now: float) -> None:
        if not all(feed.starved(now) for feed in self.feeds):
            self._recount_at = now + RECOUNT_WHEN_STARVED
        elif now >= self._recount_at:
            self._recount_at = now + RECOUNT_WHEN_STARVED
            for feed in self.feeds:
                if feed.watching:
                    feed.tell(Up.WATCH, now)

    def _vacancies(self, now: float) -> int:
        starved = 0 if self._roster.fixed else sum(feed.starved(now) for feed in self.feeds)
        return self.size + min(starved, MOST_STARVED) + self._doubtful - len(self.feeds) - len(self._invited)

    def _invite(self, now: float) -> None:
        if self._follower.current is None:
            return
        while self._vacancies(now) > 0 and len(self._invited) < MOST_INVITATIONS and len(self._spares):
            for supplier in self._roster.to_invite(self.feeds, now):
                if meeting := self._spares.take(supplier.peer):
                    self._send_invitation(meeting, supplier, now)
                    break
            else:
                break
        self._restock(now)

    def _restock(self, now: float) -> None:
        peers = [supplier.peer for supplier in self._roster.suppliers.values() if not supplier.banned]
        vacancies = max(0, self._vacancies(now))
        room = sum(self._roster.room(s, not self.feeds, now) for s in self._roster.suppliers.values())
        wanted = int(min(vacancies, room if peers else vacancies, MOST_INVITATIONS)) + SPARE_MEETINGS
        public = sum(peer.public for peer in peers) / len(peers) if peers else 0.5
        for_public = max(1, round(wanted * public)) if public else 0
        self._spares.stock(for_public, max(1, wanted - for_public) if public < 1 else 0, now)
        self._finder.eager = vacancies > 0 or len(peers) < self.size

    def _send_invitation(self, meeting: Meeting, supplier: Supplier, now: float) -> None:
        hello = Hello(
            token=derive(self._secret, supplier.peer.key, messages.TOKEN),
            # A fixed fleet opens all at once, and each circuit was told what just one more would get.
            share=messages.coarse(meeting.circuit.share / (self.size if self._roster.fixed else 1)),
            rtt=meeting.circuit.rtt,
            watch=not supplier.feeds and not supplier.invitations,
            wants_manifest=self._customer.wants_manifest(),
            seeds=self.seeds,
        )
        # Through an open channel if there is a lively one, which spares the peer's introduction points.
        lively = [feed for feed in supplier.feeds if feed.lively(now) and not supplier.failures]
        via = partial(self._introduce, max(lively, key=lambda feed: feed.rate)) if lively else None
        supplier.invitations += 1
        self._alarm.note_trial(supplier, now)
        self._invited[meeting] = supplier
        on_open = partial(self._on_open, meeting)
        meeting.invite(supplier.peer, self._link, hello.encode(), now, via=via, on_open=on_open)
        if via and any(feed.doubted for feed in supplier.feeds):
            meeting.post(now)

    def _introduce(self, feed: Feed, introduction: bytes, now: float) -> None:
        if feed in self.feeds:
            feed.tell(Up.INTRODUCE, now, introduction, urgent=True)

    def _on_unanswered(self, meeting: Meeting, now: float) -> None:
        if supplier := self._invited.pop(meeting, None):
            supplier.invitations -= 1
            supplier.doubtful = 0
            self._roster.unanswered(supplier, now)
            if supplier.failures >= FAILURES_WHEN_OUTDATED:
                self._finder.forget(supplier.peer.key)

    def _on_open(self, meeting: Meeting, channel: Channel, now: float) -> None:
        supplier = self._invited.pop(meeting)
        supplier.invitations -= 1
        supplier.failures = supplier.doubtful = 0
        supplier.rest_until = now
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
        self._customer.on_enclosure(messages.read_enclosure(channel.greeting, self._link), now)
        self._customer.on_holdings(feed, now)

    def _on_message(self, feed: Feed, message: bytes, now: float) -> None:
        if message[0] == _CHUNK:
            number = message[1] << 16 | message[2] << 8 | message[3]
            self._customer.on_chunk(feed, number, message[4], message[5:], now)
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
