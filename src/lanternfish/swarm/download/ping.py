"""Echoes single cells off a seeder, to show what a quiet circuit experiences."""

from dataclasses import asdict

from lanternfish.directory.client import Follower
from lanternfish.host import Host
from lanternfish.manifest import ShareLink
from lanternfish.onion import Circuits
from lanternfish.swarm.download.connection import Feed
from lanternfish.swarm.download.connection_pool import Fleet
from lanternfish.swarm.wait import Wait

REVIEW_INTERVAL = 0.25

# Probes awaiting an echo. The oldest is forgotten, having been lost.
MOST_UNANSWERED = 256

# The circuit is replaced after this many lost probes in a row, once they span this many seconds.
LOSSES_WHEN_BROKEN = 12
SILENCE_WHEN_BROKEN = 8.0


class Pinger:
    def __init__(
        self, host: Host, circuits: Circuits, follower: Follower, link: ShareLink, interval: float, now: float
    ) -> None:
        self._host = host
        self._interval = interval
        self._fleet = Fleet(host, circuits, follower, link, self, now)
        self._seq = 0
        self._sent_at: dict[int, float] = {}
        self._losses = 0
        self._waiting: Wait | None = None
        self._review_timer = host.timer(self._review, now)
        self._probe_timer = host.timer(self._probe, now)

    def close(self, now: float) -> None:
        self._review_timer.cancel()
        self._probe_timer.cancel()
        self._fleet.close(now)

    def wants_manifest(self) -> bool:
        return False

    def on_enclosure(self, encoded: bytes, now: float) -> None:
        pass

    def on_chunk(self, feed: Feed, number: int, index: int, chunk: bytes, now: float) -> None:
        pass

    def on_holdings(self, feed: Feed, now: float) -> None:
        feed.receiver.on_pong = self._on_pong

    def on_lost(self, feed: Feed, now: float) -> None:
        self._losses = 0

    def _review(self, now: float) -> None:
        self._review_timer.set(now + REVIEW_INTERVAL)
        for feed in self._fleet.feeds:
            feed.fed_at = now
        self._fleet.review(now)
        waiting = None if self._fleet.feeds else self._fleet.waiting(now)
        if waiting and waiting != self._waiting:
            self._host.report("waiting", **asdict(waiting))
        self._waiting = waiting

    def _probe(self, now: float) -> None:
        self._probe_timer.set(now + self._interval)
        for feed in self._fleet.feeds[:1]:
            if self._losses >= LOSSES_WHEN_BROKEN and now > feed.receiver.heard_at + SILENCE_WHEN_BROKEN:
                self._fleet.drop(feed, now)
                return
            self._seq += 1
            self._losses += 1
            self._sent_at[self._seq] = now
            self._sent_at.pop(self._seq - MOST_UNANSWERED, None)
            feed.receiver.ping(self._seq, now)

    def _on_pong(self, seq: int, now: float) -> None:
        if (sent_at := self._sent_at.pop(seq, None)) is not None:
            self._losses = 0
            self._host.report("pong", seq=seq, rtt_ms=round((now - sent_at) * 1000, 2))
