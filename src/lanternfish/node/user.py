"""A user: downloads through entry relays of one side, and seeds through those of the other."""

from collections.abc import Callable, Collection
from typing import Any
from weakref import WeakValueDictionary

from lanternfish.directory import Network, Relay, Side
from lanternfish.directory.client import Follower, Paths
from lanternfish.host import Host
from lanternfish.link import Links
from lanternfish.manifest import ShareLink
from lanternfish.onion import Circuits
from lanternfish.rendezvous.client import Reserve
from lanternfish.rendezvous.service import Listener
from lanternfish.store import Destination, Source
from lanternfish.swarm import bits
from lanternfish.swarm.download import Customer, Download, Fleet, Pinger, Throttle
from lanternfish.swarm.upload import Seeder, Seeding
from lanternfish.transport import Downlink

SECRET = "seeder secret"


class UserNode:
    def __init__(self, host: Host, network: Network, now: float) -> None:
        self.host = host
        self.links = Links(host, testing=network.testing)
        self.receive = self.links.receive
        self._circuits: dict[Side, Circuits] = {}
        self.follower = Follower(host, self.links, network, now, mirrors=self._entries)
        self._listeners: dict[bool, Listener] = {}  # by whether it is public
        self._seeder = Seeder(host, self.links.uplink)
        self._downlink = Downlink(host, self.links.downlink_delay)
        self._throttle = Throttle()
        self._reserve: Reserve | None = None
        self._downloads: list[Download] = []
        self._shares: list[Seeding] = []
        self._seedings: WeakValueDictionary[ShareLink, Seeding] = WeakValueDictionary()  # of downloads too

    def circuits(self, side: Side) -> Circuits:
        """Made on first use: someone who only downloads must never contact the other side's relays."""
        if side not in self._circuits:
            self._circuits[side] = Circuits(self.host, self.links, Paths(self.host, self.follower, side))
        return self._circuits[side]

    def share(self, source: Source, now: float, *, public: bool = False) -> Seeding:
        seeding = self._seed(source, bits.first(source.manifest.piece_count), now, public=public)
        self._shares = [share for share in self._shares if not share.closed] + [seeding]
        return seeding

    def share_quietly(self, source: Source, now: float, *, public: bool) -> Seeding | None:
        """For a folder's earlier link. It gives way to any other seeding of that link, now or later."""
        if (other := self._seedings.get(source.manifest.link)) and not other.closed:
            return None
        seeding = self.share(source, now, public=public)
        seeding.quiet = True
        return seeding

    def get(
        self,
        link: ShareLink,
        destination: Destination,
        now: float,
        *,
        seed: bool = False,
        circuits: int | None = None,
        files: Collection[int] | None = None,
    ) -> Download:
        def new_fleet(customer: Customer, now: float) -> Fleet:
            spares = None if self._reserve is None else self._reserve.hand_over(now)
            circuits = self.circuits(Side.DOWNLOAD)
            return Fleet(self.host, circuits, self.follower, link, customer, now, spares, self._downlink)

        download = Download(
            self.host,
            link,
            destination,
            now,
            new_fleet=new_fleet,
            new_seeding=self._seed if seed else None,
            throttle=self._throttle,
            circuits=circuits,
            files=files,
        )
        self._downloads = [other for other in self._downloads if not other.closed] + [download]
        return download

    def ping(self, link: ShareLink, interval: float, now: float) -> Pinger:
        return Pinger(self.host, self.circuits(Side.DOWNLOAD), self.follower, link, interval, now)

    def stand_by(self, wanted: bool, now: float) -> None:
        """Keeps circuits ready for the next download, or stops doing so."""
        if wanted and self._reserve is None:
            self._reserve = Reserve(self.host, self.circuits(Side.DOWNLOAD), now)
        elif not wanted and self._reserve is not None:
            self._reserve.close(now)
            self._reserve = None

    def limit(self, upload: float | None, download: float | None) -> None:
        self.links.uplink.ceiling = upload
        self._throttle.rate = download

    def status(self, now: float) -> dict[str, Any]:
        return {
            "role": "user",
            "relay_list": self.follower.status(now),
            "links": self.links.status(now),
            "circuits_ready": len(self._reserve or ()),
            "downloads": [download.status(now) for download in self._downloads if not download.closed],
            "shares": [share.status(now) for share in self._shares if not share.closed],
            "drops": dict(self.host.drops),
        }

    def _entries(self, now: float) -> list[Relay]:
        return [relay for circuits in self._circuits.values() for relay in circuits.paths.entries(now)]

    def _seed(
        self,
        source: Source,
        pieces: int,
        now: float,
        on_damage: Callable[[int, float], None] | None = None,
        public: bool = False,
    ) -> Seeding:
        if public not in self._listeners:
            secret = self.host.secret(SECRET)
            circuits = self.circuits(Side.SEED)
            self._listeners[public] = Listener(self.host, circuits, self.follower, secret, public)
        link = source.manifest.link
        if (other := self._seedings.get(link)) and other.quiet and not other.closed:
            other.close(now)
        seeding = Seeding(self._seeder, self._listeners[public], source, pieces, now, on_damage)
        self._seedings[link] = seeding
        return seeding
