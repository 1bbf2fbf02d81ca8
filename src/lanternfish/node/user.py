"""Assembles a user's node, which downloads through one set of guards and seeds through another."""

import math
import os
from collections.abc import Callable, Collection, Hashable
from functools import cached_property, partial
from typing import Any
from weakref import WeakKeyDictionary, WeakValueDictionary

from lanternfish.directory import Network, Relay, Side
from lanternfish.directory.client import DirectoryClient, PathSelector
from lanternfish.directory.client.path_selection import has_saved_guards
from lanternfish.host import Host, no_op_callback
from lanternfish.link import Links
from lanternfish.manifest import Manifest, ShareUri, WholeCollection
from lanternfish.node.delistings import Delistings
from lanternfish.node.guard_recovery import GuardRecovery
from lanternfish.node.tcp_fallback import TcpFallback
from lanternfish.node.tolerance import WaitTolerance
from lanternfish.onion import CircuitManager, SeedGuards
from lanternfish.onion.turns import Ticket
from lanternfish.rendezvous import SeederDescriptor
from lanternfish.rendezvous.client import PreemptiveCircuits
from lanternfish.rendezvous.client.seeder_lookup import CatalogueFinder
from lanternfish.rendezvous.service import UNLISTED, Listing, SeederListener, is_own_descriptor
from lanternfish.rendezvous.service.expected import ExpectedCollections
from lanternfish.store import DownloadDestination, PieceSource, PieceStore, SharedPath
from lanternfish.swarm import bits
from lanternfish.swarm.download import (
    ConnectionPool,
    ConnectionPoolOwner,
    Download,
    DownloadRateLimiter,
    IdleConnectionPools,
    OnDemandFetcher,
    Pinger,
    PublisherLine,
    ViewedPieces,
)
from lanternfish.swarm.download.fetch import PieceFetcher
from lanternfish.swarm.download.tuning import DEFAULT_MULTIPATH_PARAMETERS, MultipathParameters
from lanternfish.swarm.upload import Seeder, Seeding
from lanternfish.swarm.upload.read_through import ProofReader
from lanternfish.swarm.upload.seeding import always
from lanternfish.transport import DownlinkAllocator

# A side that was not asked for counts as in use for this long after a path was last chosen on it.
SIDE_IN_USE_S = 60.0
# Viewers beyond this many, as at a gateway, start with two circuits. They share one line, so more would
# mostly add handshakes and acknowledgements.
FULL_SIZED_VIEWERS = 4

SAVED_SEEDER_SECRET_KEY = "seeder secret"
SAVED_USER_SIDE_KEY = "side last used"
COPY_LABEL_SIZE = 16


def side_last_used(host: Host) -> Side | None:
    """Returns the side whose guards a home has used most recently, or None if it has used none."""
    if saved := host.load_saved_value(SAVED_USER_SIDE_KEY):
        return Side(saved.decode())
    # Earlier releases drew seeding guards only in order to seed, but download guards whenever they were idle.
    return next((side for side in (Side.SEED, Side.DOWNLOAD) if has_saved_guards(host, side)), None)


def _place_of(source: PieceSource) -> bytes:
    return os.fsencode(source.path) if isinstance(source, SharedPath | PieceStore) else b""


class UserNode:
    """A user's complete node, which starts downloads and seedings and owns the circuits that they share."""

    def __init__(self, host: Host, network: Network, now: float, viewed: ViewedPieces | None = None) -> None:
        self.host = host
        self.viewed_pieces = ViewedPieces() if viewed is None else viewed
        self.links = Links(host, testing=network.testing)
        self.receive = self.links.receive
        self.expected = ExpectedCollections()
        self.find_catalogue: CatalogueFinder | None = None  # Set by an owner that follows catalogues.
        self._circuits: dict[Side, CircuitManager] = {}
        self.directory_client = DirectoryClient(host, self.links, network, now, caches=self._guards)
        self.directory_client.rounds.chooser.answering_guards = self._answering_guards
        self.directory_client.rounds.chooser.sides_in_use = lambda: self._sides_in_use(host.now)
        Delistings(self.directory_client, self._circuits.values())
        self.tcp_fallback = TcpFallback(host, self.links, self.directory_client, self._circuits_in_use)
        self._idle_pools = IdleConnectionPools(host)
        self._seed_guards = SeedGuards(
            host,
            self.links,
            self.directory_client,
            self._is_downloading,
            self._has_whole_copy,
            self._idle_pools.close,
        )
        self._seed_guards.has_seeded = bool(host.load_saved_value(SAVED_SEEDER_SECRET_KEY))
        # The seeder's listeners, keyed by whether the listener is public and by its key slot.
        self._listeners: dict[tuple[bool, int], SeederListener] = {}
        self._sides: list[Side] | None = None
        self._seeder = Seeder(host, self.links.uplink)
        self._downlink = DownlinkAllocator(host, self.links.downlink_witnesses.reading)
        self._throttle = DownloadRateLimiter()
        self._preemptive_circuits: PreemptiveCircuits | None = None
        self._downloads: list[Download] = []
        self._shares: WeakKeyDictionary[Seeding, None] = WeakKeyDictionary()  # Oldest first.
        self._seedings: WeakValueDictionary[tuple[ShareUri, int], Seeding] = WeakValueDictionary()
        host.tolerable_wait_s = WaitTolerance(host, self.links.uplink, self._downlink, now).review

    def circuit_manager(self, side: Side) -> CircuitManager:
        """Returns the circuit builder for downloading or for seeding.

        It is created on first use, because a user who only downloads must never contact a seed-side guard.
        """
        if side not in self._circuits:
            seeding = side is Side.SEED
            paths = (
                self._seed_guards.paths if seeding else PathSelector(self.host, self.directory_client, side)
            )
            self._circuits[side] = CircuitManager(self.host, self.links, paths, self._seed_guards)
            self._seed_guards.is_seeding |= seeding
            GuardRecovery(
                self.host,
                self._circuits[side],
                self.directory_client,
                lambda now: side in self._sides_in_use(now),
                self.tcp_fallback,
            )
            self._remember_side(side)
        return self._circuits[side]

    @property
    def seed_guards(self) -> SeedGuards:
        return self._seed_guards

    def keep_guards_only_for(self, sides: list[Side], now: float, *, public: bool = False) -> None:
        """Fetches the consensus only from the guards of `sides`, and closes idle links to the other guards.

        Without this, an unused guard could keep its link to the user open for ever by pinging it. With no
        sides, the node contacts nobody once it has a consensus. `public` says that the node seeds publicly.
        """
        if sides and not self._sides:
            self.directory_client.rounds.note_path_selection(now)
        for side in self._sides or ():
            self._circuits[side].paths.used_at = -math.inf
        self._sides = sides
        in_use = self._sides_in_use(now)
        for side in Side:
            if side in in_use:
                self.circuit_manager(side)
            elif side in self._circuits:
                for guard in self._circuits[side].paths.sampled_guards(now):
                    self.links.close_if_unused(guard.address, guard.key, now)
        if sides:
            self._remember_side(sides[-1])
        self._seed_guards.is_seeding = Side.SEED in in_use
        self._seed_guards.may_download = Side.DOWNLOAD in in_use
        self._hide_unless(public)

    def start_seeding(
        self,
        source: PieceSource,
        now: float,
        *,
        public: bool = False,
        listing: Listing = UNLISTED,
        pieces: int = -1,
        may_serve: Callable[[], bool] = always,
    ) -> Seeding:
        pieces &= bits.lowest_n_bits(source.manifest.piece_count)
        seeding = self._seed(source, pieces, now, public=public, listing=listing, may_serve=may_serve)
        self._shares[seeding] = None
        return seeding

    def start_download(
        self,
        uri: ShareUri,
        destination: DownloadDestination,
        now: float,
        *,
        seed: bool = False,
        public: bool = False,
        circuits: int | None = None,
        background: bool = False,
        files: Collection[int] | None = None,
        task: str | None = None,
        listing: Listing = UNLISTED,
        may_serve: Callable[[], bool] = always,
        in_memory: WholeCollection | None = None,
        tuning: MultipathParameters = DEFAULT_MULTIPATH_PARAMETERS,
    ) -> Download:
        if seed:
            # The seeding guards are claimed before the download chooses its rendezvous points.
            self._hide_unless(public)
            self.circuit_manager(Side.SEED)
        new_seeding = partial(self._seed, public=public, listing=listing, may_serve=may_serve)
        download = Download(
            self.host,
            uri,
            destination,
            now,
            viewed=self.viewed_pieces,
            new_pool=partial(self._pool_for, uri, size=circuits, tuning=tuning),
            ticket=(lambda: self._ticket) if circuits is None else None,
            new_seeding=new_seeding if seed else None,
            in_memory=in_memory,
            throttle=self._throttle,
            files=files,
            background=background,
        )
        if task:
            download.labels["task"] = task
        self._downloads = [other for other in self._downloads if not other.closed] + [download]
        return download

    def ping(self, uri: ShareUri, interval: float, now: float) -> Pinger:
        return Pinger(
            self.host, self.circuit_manager(Side.DOWNLOAD), self.directory_client, uri, interval, now
        )

    def line_to_publisher(
        self, uri: ShareUri, check_voucher: Callable[[bytes, bytes], bool], connections: int
    ) -> PublisherLine:
        """`connections` is the number of the collection's seeders that are tried at once."""
        circuits = self.circuit_manager(Side.DOWNLOAD)
        new_pool = partial(ConnectionPool, self.host, circuits, self.directory_client, uri, size=connections)
        return PublisherLine(self.host, new_pool, self._is_own_key, check_voucher)

    def vouch_with(self, voucher_for: Callable[[Seeding], bytes] | None) -> None:
        self._seeder.voucher_for = voucher_for

    @property
    def proofs(self) -> ProofReader:
        return self._seeder.proofs

    def crowds(self) -> dict[Seeding, int]:
        """The sizes of the crowds at the seedings that a publisher vouches for."""
        sizes, voucher_for = self._seeder.crowds.sizes, self._seeder.voucher_for
        return {one: size for one, size in sizes.items() if voucher_for and voucher_for(one)}

    def open_on_demand_fetcher(
        self, uri: ShareUri, now: float, on_news: Callable[[float], object], manifest: Manifest | None = None
    ) -> OnDemandFetcher:
        is_one_of_many = len(self.viewed_pieces.awaited) >= FULL_SIZED_VIEWERS
        tuning = MultipathParameters(initial_size=2) if is_one_of_many else DEFAULT_MULTIPATH_PARAMETERS
        return OnDemandFetcher(
            self.host,
            uri,
            partial(self._pool_for, uri, tuning=tuning),
            self._throttle,
            self.viewed_pieces,
            now,
            on_news,
            manifest,
        )

    def open_piece_fetcher(
        self, uri: ShareUri, now: float, on_piece: Callable[[int, bytes, float], None]
    ) -> PieceFetcher:
        """Opens a fetcher whose owner has the manifest, and asks for pieces a few at a time."""
        new_pool = partial(self._pool_for, uri)
        fetcher = PieceFetcher(
            self.host,
            uri,
            new_pool,
            self._throttle,
            now,
            seeding=False,
            on_manifest=no_op_callback,
            on_piece=on_piece,
        )
        fetcher.disable_endgame()
        return fetcher

    def keep_circuits_ready(self, wanted: bool, now: float, side: Side = Side.DOWNLOAD) -> None:
        """Turns on or off the keeping of spare circuits and finished connections for the next download."""
        if wanted and self._preemptive_circuits is None:
            self._preemptive_circuits = PreemptiveCircuits(self.host, self.circuit_manager(side), now)
        elif not wanted and self._preemptive_circuits is not None:
            self._preemptive_circuits.close(now)
            self._preemptive_circuits = None
            self._idle_pools.close(now)

    def seed_only_while(self, is_permitted: Callable[[float], bool]) -> None:
        """Puts every seeding under one more condition, whoever starts it."""
        self._seeder.is_permitted = is_permitted

    def set_rate_limits(self, upload: float | None, download: float | None) -> None:
        self.links.uplink.ceiling = upload
        self._throttle.rate = download

    def warnings(self, now: float) -> list[str]:
        """Returns those of the node's warnings whose cause is still there."""
        paths = (circuits.paths.warning(now) for circuits in self._circuits.values())
        return [
            *filter(
                None, [self.tcp_fallback.warning(now), self.directory_client.unsaved_lists.warning, *paths]
            )
        ]

    def status(self, now: float) -> dict[str, Any]:
        return {
            "role": "user",
            "transport": self.tcp_fallback.transport,
            "relay_list": self.directory_client.status(now),
            "links": self.links.status(now),
            "circuits_ready": len(self._preemptive_circuits or ()),
            "downloads": [download.status(now) for download in self._downloads if not download.closed],
            "shares": [share.status(now) for share in self._shares if share.is_reported and not share.closed],
            "drops": dict(self.host.drops),
        }

    @cached_property
    def _ticket(self) -> Ticket:
        return Ticket(self.host, self.circuit_manager(Side.DOWNLOAD), self.directory_client)

    def _pool_for(
        self,
        uri: ShareUri,
        owner: ConnectionPoolOwner,
        now: float,
        size: int | None = None,
        tuning: MultipathParameters = DEFAULT_MULTIPATH_PARAMETERS,
    ) -> ConnectionPool:
        if size is None and (pool := self._idle_pools.take(uri)):
            pool.change_owner(owner, now)
            return pool
        spares = None if self._preemptive_circuits is None else self._preemptive_circuits.hand_over_pool(now)
        circuits = self.circuit_manager(Side.DOWNLOAD)
        pool = ConnectionPool(
            self.host, circuits, self.directory_client, uri, owner, now, spares, self._downlink, size, tuning
        )
        if self.find_catalogue:
            pool.lookup.fall_back_on_catalogue(self.find_catalogue)
        if size is None:
            pool.on_released = partial(self._on_pool_released, uri, pool)
        return pool

    def _on_pool_released(self, uri: ShareUri, pool: ConnectionPool, now: float) -> None:
        if self._preemptive_circuits is None:
            pool.close(now)
        else:
            self._idle_pools.keep(uri, pool, now)

    def _sides_in_use(self, now: float) -> list[Side]:
        """Returns the sides that were asked for, or else those on which the node builds circuits anyway."""
        if self._sides is None:
            return list(self._circuits)
        return self._sides or [
            side
            for side, circuits in self._circuits.items()
            if circuits.circuits_per_relay or now < circuits.paths.used_at + SIDE_IN_USE_S
        ]

    def _circuits_in_use(self, side: Side, now: float) -> CircuitManager | None:
        return self._circuits.get(side) if side in self._sides_in_use(now) else None

    def _guards(self, now: float) -> list[Relay] | None:
        """Returns the guards to ask for the consensus, or None if the node should contact nobody."""
        sides = self._sides_in_use(now)
        guards = self._circuits[Side.DOWNLOAD].paths.refresh_guards(now) if Side.DOWNLOAD in sides else []
        if Side.SEED in sides:
            own = self._seed_guards
            # A request for the consensus must not be what takes a relay away from a download.
            guards += own.claimed_guards if guards and own.is_hidden else own.paths.refresh_guards(now)
            # A download needs newer lists, even if it has to ask the authorities for them.
            if not guards and own.paths.are_all_guards_refused and Side.DOWNLOAD not in sides:
                return None
        return guards if sides or self._sides is None else None

    def _answering_guards(self, now: float) -> list[Relay]:
        """Returns the guards that have lately been reached, whether or not they are in use."""
        linked, answering = self.links.open_outgoing_addresses(), list[Relay]()
        for paths in (self._circuits[side].paths for side in self._sides_in_use(now)):
            resting = [guard for guard in paths.guards.resting if paths.claim_guard(guard, now)]
            answering += (guard for guard in paths.sample if guard.address in linked or guard in resting)
        return answering

    def _hide_unless(self, public: bool) -> None:
        """Records whether the node seeds publicly. It does not, as long as any hidden seeding is open."""
        self._seed_guards.is_hidden = not public or any(
            listener.has_offers for (is_public, _), listener in self._listeners.items() if not is_public
        )

    def _is_downloading(self, uri: Hashable | None) -> bool:
        return any(download.fetch and uri in (None, download.uri) for download in self._downloads)

    def is_whole_copy_of_another_home(self, descriptor: SeederDescriptor) -> bool:
        return descriptor.complete and not self._is_own_key(descriptor)

    def count_whole_copies(self, uri: ShareUri) -> int:
        """Counts places on disk, since several transfers may seed the same files."""
        seedings = (one for (seeded, _), one in self._seedings.items() if seeded == uri and not one.closed)
        return len({_place_of(one.source) for one in seedings if one.is_complete and not one.has_lost_files})

    def whole_collections(self) -> set[ShareUri]:
        seedings = (one for one in self._seedings.values() if not (one.closed or one.has_lost_files))
        return {one.manifest.uri for one in seedings if one.is_complete}

    def _has_whole_copy(self) -> bool:
        return any(seeding.is_complete and not seeding.closed for seeding in self._seedings.values())

    def _remember_side(self, side: Side) -> None:
        if self.host.load_saved_value(SAVED_USER_SIDE_KEY) != side.value.encode():
            self.host.save_value(SAVED_USER_SIDE_KEY, side.value.encode())

    def _seeder_secret(self, slot: int) -> bytes:
        return self.host.persistent_secret(
            f"{SAVED_SEEDER_SECRET_KEY} {slot}" if slot else SAVED_SEEDER_SECRET_KEY
        )

    def _is_own_key(self, descriptor: SeederDescriptor) -> bool:
        """Whether a seeder's key belongs to this home, or to a copy of it."""
        slots = [0, *(slot for _, slot in self._listeners)]
        return any(is_own_descriptor(descriptor, self._seeder_secret(slot)) for slot in slots)

    def _copy_label(self, source: PieceSource, pieces: int) -> bytes:
        """Returns what gives a stored copy its own ring slots, although a copied home has the same secret.

        Two seeders with one label overwrite each other's announcements. A whole copy keeps its label when it
        is restarted, and so replaces its old announcements. A partial copy gets a new one each time, so that
        it can never hide a whole one.
        """
        if pieces.bit_count() < source.manifest.piece_count:
            return self.host.random.randbytes(COPY_LABEL_SIZE)
        return self.host.instance_id + _place_of(source)

    def _seed(
        self,
        source: PieceSource,
        pieces: int,
        now: float,
        on_damage: Callable[[int, float], None] | None = None,
        public: bool = False,
        listing: Listing = UNLISTED,
        may_serve: Callable[[], bool] = always,
    ) -> Seeding:
        # A second copy, such as a mirror's, takes the next key slot, and so shares neither ring slots nor
        # introduction circuits with the first.
        uri, slot = source.manifest.uri, 0
        while (other := self._seedings.get((uri, slot))) and not other.closed:
            slot += 1
        self._hide_unless(public)
        if (public, slot) not in self._listeners:
            secret = self._seeder_secret(slot)
            circuits = self.circuit_manager(Side.SEED)
            self._listeners[public, slot] = SeederListener(
                self.host,
                circuits,
                self.directory_client,
                secret,
                public,
                self._seeder_secret(0),
                self.expected,
            )
        listener, copy = self._listeners[public, slot], self._copy_label(source, pieces)
        seeding = Seeding(self._seeder, listener, source, pieces, now, on_damage, copy, listing)
        seeding.is_public = public
        seeding.may_serve = may_serve
        self._seedings[uri, slot] = seeding
        return seeding
