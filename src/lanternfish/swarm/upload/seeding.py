"""Serving one collection: whom to admit, and how the uplink is divided among them."""

from collections import Counter
from collections.abc import Callable
from dataclasses import asdict
from typing import Any

from lanternfish.host import Host
from lanternfish.link import Uplink
from lanternfish.rendezvous import Channel
from lanternfish.rendezvous.service import Listener
from lanternfish.store import Source
from lanternfish.swarm import messages
from lanternfish.swarm.messages import Hello
from lanternfish.swarm.upload.connection import Outlet
from lanternfish.swarm.upload.piece_reader import Cache, Stock
from lanternfish.swarm.wait import Wait
from lanternfish.wire import Malformed
from lanternfish.wire.sizes import CHUNK

# Over all of a node's collections. At the limit, a newcomer takes the place of an idle channel or of one
# of the greediest downloader's; failing that it is refused.
MOST_OUTLETS = 512
IDLE_ENOUGH_TO_EVICT = 20.0

# Chunks kept for repeating: 100 MB, or 400 Mbit/s for two seconds. Beyond it the fullest channel is closed.
MOST_IN_FLIGHT = 80_000

# Copies of what is in flight come after chunks that have not been sent at all.
COPY_WEIGHT = 0.3

# A lost cell has used our uplink for nothing, so a downloader's share goes to those of its channels
# that deliver nearly as well as its best. Not to the best alone: its path may be slow, and what it leaves
# goes to strangers. Below that, a channel's weight falls with this power of the chance that its cells arrive.
GOOD_ENOUGH = 0.97
CHOOSINESS = 16
LEAST_MERIT = 0.05

REVIEW_INTERVAL = 0.25
CENSUS_INTERVAL = 0.7
DAMAGE_REPORT_INTERVAL = 2.0
WATCH_INTERVAL = 5.0  # trouble that is seen twice in a row is reported


class Seeder:
    """What a node's seedings have in common."""

    def __init__(self, host: Host, uplink: Uplink) -> None:
        self.host = host
        self.cache = Cache()
        self._uplink = uplink
        self._outlets: list[Outlet] = []
        self._census_at = 0.0
        self._timer = host.timer(self._review)

    def has_room(self, token: bytes, now: float) -> bool:
        if self._uplink.crowded(now):
            return False
        return len(self._outlets) < MOST_OUTLETS or self._expendable(token, now) is not None

    def add(self, outlet: Outlet, now: float) -> None:
        self._outlets.append(outlet)
        self._timer.set_by(now + REVIEW_INTERVAL)
        if len(self._outlets) > MOST_OUTLETS:
            (self._expendable(outlet.token, now) or outlet).close(now)

    def remove(self, outlet: Outlet) -> None:
        self._outlets.remove(outlet)

    def _expendable(self, token: bytes, now: float) -> Outlet | None:
        idlest = min(self._outlets, key=lambda outlet: outlet.asked_at)
        if now - idlest.asked_at > IDLE_ENOUGH_TO_EVICT:
            return idlest
        channels = Counter(outlet.token for outlet in self._outlets)
        greediest = max(self._outlets, key=lambda outlet: channels[outlet.token])
        return greediest if channels[greediest.token] > channels[token] + 1 else None

    def _review(self, now: float) -> None:
        channels = Counter(outlet.token for outlet in self._outlets if outlet.busy)
        self._weigh(now)
        for outlet in self._outlets:
            outlet.offer_news(now)
        if now >= self._census_at:
            self._census_at = now + CENSUS_INTERVAL
            while sum(outlet.in_flight for outlet in self._outlets) > MOST_IN_FLIGHT:
                max(self._outlets, key=lambda outlet: outlet.in_flight).close(now)
            waited = Counter(outlet.token for outlet in self._outlets if outlet.waited_for_uplink())
            for outlet in self._outlets:
                if 2 * waited[outlet.token] > channels[outlet.token]:
                    outlet.say_full(now)
        if self._outlets:
            self._timer.set(now + REVIEW_INTERVAL)

    def _weigh(self, now: float) -> None:
        """The uplink is fair between lanes. Weights make it fair between downloaders instead."""
        by_token: dict[bytes, list[Outlet]] = {}
        for outlet in self._outlets:
            by_token.setdefault(outlet.token, []).append(outlet)
        for outlets in by_token.values():
            merits = _merits([outlet.delivery(now) for outlet in outlets])
            total = sum(merit for outlet, merit in zip(outlets, merits, strict=True) if outlet.busy)
            for outlet, merit in zip(outlets, merits, strict=True):
                outlet.circuit.weight = (
                    merit / max(merit, total) * (COPY_WEIGHT if outlet.only_copying else 1)
                )


def _merits(deliveries: list[float | None]) -> list[float]:
    good = GOOD_ENOUGH * max((each for each in deliveries if each), default=1)
    return [1 if each is None else max(LEAST_MERIT, min(1, each / good) ** CHOOSINESS) for each in deliveries]


class Seeding:
    def __init__(
        self,
        seeder: Seeder,
        listener: Listener,
        source: Source,
        pieces: int,
        now: float,
        on_damage: Callable[[int, float], None] | None = None,
    ) -> None:
        self.manifest = source.manifest
        self.findable = False
        self.closed = False
        self.quiet = False  # an earlier link to a folder is served without being talked about
        self._seeder = seeder
        self._host = seeder.host
        self._on_damage = on_damage
        self._stock = Stock(self._host, source, pieces, seeder.cache, self._damaged)
        self._outlets: list[Outlet] = []
        self._chunks_of_closed = 0
        self._damaged_pieces = 0
        self._damage_report = self._host.timer(self._report_damage)
        self._trouble: str | None = None
        self._waiting: Wait | None = None
        # A download that seeds has a more pressing wait to explain.
        self._watch_timer = self._host.timer(self._watch, now + WATCH_INTERVAL if self._complete else None)
        self._offer = listener.offer(
            self.manifest.link,
            self._complete,
            now,
            admit=self._admit,
            on_open=self._on_open,
            on_findable=self._on_findable,
        )

    @property
    def key(self) -> bytes:
        """What its record is signed with."""
        return self._offer.key

    def gain(self, pieces: int, now: float) -> None:
        self._stock.gain(pieces)
        if self._complete:
            self._offer.set_complete(True, now)

    def lose(self, pieces: int) -> None:
        self._stock.lose(pieces)

    def recheck(self, now: float) -> None:
        self._stock.recheck(now)

    def status(self, now: float) -> dict[str, Any]:
        chunks = self._chunks_of_closed + sum(outlet.sent_chunks for outlet in self._outlets)
        return {
            "name": self.manifest.name,
            "total_bytes": self.manifest.total_bytes,
            "findable": self.findable,
            "waiting": asdict(self._waiting) if self._waiting else None,
            "downloaders": len({outlet.token for outlet in self._outlets}),
            "channels": len(self._outlets),
            "circuits": [outlet.status() for outlet in self._outlets],
            "sent_bytes": chunks * CHUNK,
            "damaged_pieces": self._damaged_pieces - self._stock.recovered,
        }

    def close(self, now: float) -> None:
        if self.closed:
            return
        self.closed = True
        self._offer.close(now)
        self._stock.close()
        self._damage_report.cancel()
        self._watch_timer.cancel()
        for outlet in list(self._outlets):
            outlet.close(now)

    @property
    def _complete(self) -> bool:
        return self._stock.held == self._stock.everything

    def _report(self, event: str, **fields: object) -> None:
        if not self.quiet:
            self._host.report(event, name=self.manifest.name, link=str(self.manifest.link), **fields)

    def _on_findable(self, now: float) -> None:
        if not self.findable:
            self.findable, self._waiting = True, None
            self._report("sharing")

    def _watch(self, now: float) -> None:
        self._watch_timer.set(now + WATCH_INTERVAL)
        before, self._trouble = self._trouble, self._offer.waiting
        waiting = Wait("announcing", self._trouble) if before and self._trouble else None
        if waiting and waiting != self._waiting:
            self._report("waiting", **asdict(waiting))
        self._waiting = waiting

    def _admit(self, hello: bytes, now: float) -> bytes | None:
        try:
            token = Hello.decode(hello).token
        except Malformed:
            self._host.drops["malformed hello"] += 1
            return None
        if not self._seeder.has_room(token, now):
            self._host.drops["no room for a downloader"] += 1
            return None
        held = messages.EVERYTHING if self._complete else self._stock.held
        return messages.write_greeting(held, self.manifest.encoded)

    def _on_open(self, channel: Channel, now: float) -> None:
        outlet = Outlet(
            self._host,
            channel,
            self._stock,
            now,
            on_introduction=self._offer.introduce,
            on_close=self._on_close,
        )
        self._outlets.append(outlet)
        self._seeder.add(outlet, now)

    def _on_close(self, outlet: Outlet, now: float) -> None:
        self._chunks_of_closed += outlet.sent_chunks
        self._outlets.remove(outlet)
        self._seeder.remove(outlet)
        if not self._outlets:
            self._stock.taken = 0

    def _damaged(self, piece: int, now: float) -> None:
        self._damaged_pieces += 1
        self._damage_report.set_by(now + DAMAGE_REPORT_INTERVAL)
        if self._on_damage:
            self._on_damage(piece, now)

    def _report_damage(self, now: float) -> None:
        if pieces := self._damaged_pieces - self._stock.recovered:
            message = (
                f"{pieces} of {self.manifest.piece_count} pieces of {self.manifest.name} are damaged on disk,"
                " and not offered until they are mended. `lanternfish verify` names the files."
            )
            self._report("damaged", pieces=pieces, message=message)
