"""Offers a seeder's collections on the network, and answers the introductions that arrive for them."""

from collections import Counter
from collections.abc import Callable
from functools import partial

from lanternfish.crypto import KEY_SIZE, derive_key
from lanternfish.directory import Relay, Side
from lanternfish.directory.client import DirectoryClient
from lanternfish.host import Host, evict_oldest_entries
from lanternfish.manifest import ShareUri
from lanternfish.onion import CircuitManager
from lanternfish.rendezvous.connection import Connection
from lanternfish.rendezvous.descriptors import SeederDescriptor, SeederKeys, is_signed_with_secret
from lanternfish.rendezvous.introduction import (
    COLLECTION_LABEL_SIZE,
    Invitation,
    collection_label,
    respond_to_handshake,
)
from lanternfish.rendezvous.service.announcer import Announcer, PublishedDescriptor
from lanternfish.rendezvous.service.intro_circuits import IntroCircuitSet
from lanternfish.rendezvous.service.join import RendezvousJoin
from lanternfish.rendezvous.service.lane_tester import LaneTester
from lanternfish.rendezvous.topic import plausible_times, topic_day_number
from lanternfish.wire import Malformed, Reader

# A seeder has at most this many sets of introduction circuits, because each set causes traffic even when
# idle. Further collections share a set, which lets a downloader see that they have the same seeder.
MAX_INTRO_CIRCUIT_SETS = 4
# This many introductions are remembered in order to reject replays. The oldest are forgotten first. They
# need not be saved, because a restarted seeder has new keys.
REPLAY_CACHE_INTRODUCTIONS = 32_768
# While this many circuits to rendezvous points are being built, further introductions are ignored.
MAX_PENDING_JOINS = 1024
# A lane on which a build has waited this long, while no other circuit has opened, counts as carrying this
# many more circuits. A choked lane would otherwise look like the emptiest, because its circuits have closed.
STALLED_LANE_AFTER_S, STALLED_LANE_PENALTY_CIRCUITS = 1.4, 1000

AdmitCallback = Callable[[bytes, float], bytes | None]


def _secret_for(secret: bytes, public: bool) -> bytes:
    """Derives separate secrets for public and hidden seeding.

    A relay that learnt a seeder's address while it was public therefore cannot recognise its keys once it is
    hidden.
    """
    return derive_key(secret, b"public" if public else b"hidden")


def is_own_descriptor(descriptor: SeederDescriptor, secret: bytes, uri: ShareUri) -> bool:
    """Whether a listener with this secret, in any process, published the descriptor."""
    return is_signed_with_secret(descriptor, _secret_for(secret, descriptor.public), uri)


class SeederListener:
    """Accepts downloaders' connections for all the collections that one seeder offers."""

    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
        directory_client: DirectoryClient,
        secret: bytes,
        public: bool,
        owner_secret: bytes = b"",
    ) -> None:
        """Listeners with the same `owner_secret`, which is by default `secret`, count as one seeder."""
        self._host = host
        self._circuits = circuits
        self._directory_client = directory_client
        self._secret = _secret_for(secret, public)
        self._owner_secret = _secret_for(owner_secret or secret, public)
        self._public = public
        self._announcer = Announcer(host, circuits, directory_client, public)
        self._lane_tester = LaneTester(host, circuits)
        self._offers: dict[bytes, OfferedCollection] = {}  # Keyed by the label that starts each introduction.
        self._sets: dict[IntroCircuitSet, list[OfferedCollection]] = {}
        self._replay_cache: dict[bytes, None] = {}
        self._joins: dict[RendezvousJoin, OfferedCollection] = {}
        directory_client.listeners.append(self._list_changed)

    @property
    def has_offers(self) -> bool:
        return bool(self._offers)

    def offer(
        self,
        uri: ShareUri,
        complete: bool,
        now: float,
        *,
        admit: AdmitCallback,
        on_open: Callable[[Connection, float], object],
        on_findable: Callable[[float], object],
        copy: bytes = b"",
    ) -> "OfferedCollection":
        """Starts announcing a collection and accepting connections for it.

        `admit` receives a downloader's hello, and returns the seeder's greeting, or None to ignore the
        downloader. It should not reserve resources, because the connection may never open. `copy`
        distinguishes this stored copy from others that are seeded with the same secret. Each offer has new
        keys, but takes over the ring slots of the last offer of the same copy.
        """
        if len(self._sets) < MAX_INTRO_CIRCUIT_SETS:
            intro_circuits = self._open_intro_circuits(now)
        else:
            intro_circuits = min(self._sets, key=lambda intro_circuits: len(self._sets[intro_circuits]))
        offer = OfferedCollection(self, intro_circuits, uri, copy, complete, now, admit, on_open, on_findable)
        self._offers[offer._label] = offer
        self._sets[intro_circuits].append(offer)
        self._lane_tester.start(now)
        return offer

    def _open_intro_circuits(self, now: float) -> IntroCircuitSet:
        def deliver(introduction: bytes, now: float) -> None:
            # An introduction is answered only if it arrived on a circuit listed in that collection's
            # descriptor. Otherwise an attacker could test whether two collections have the same seeder.
            offer = self._offers.get(introduction[:COLLECTION_LABEL_SIZE])
            if offer is not None and offer._intro_circuits is intro_circuits:
                offer.answer_introduction(introduction, now)
            else:
                self._host.drops["introduction for an unknown collection"] += 1

        intro_circuits = IntroCircuitSet(
            self._host,
            self._circuits,
            self._public,
            now,
            on_introduction=deliver,
            on_change=self._intro_circuits_changed,
        )
        self._sets[intro_circuits] = []
        return intro_circuits

    def _intro_circuits_changed(self, intro_circuits: IntroCircuitSet, now: float) -> None:
        for offer in self._sets[intro_circuits]:
            offer._timer.set(now)

    def _list_changed(self, now: float) -> None:
        if self._directory_client.current is not None:
            for intro_circuits in self._sets:
                intro_circuits.follow_list(self._directory_client.current, now)
        for offer in list(self._offers.values()):
            offer._published.reassign_ring_relays(now)

    def _answer(self, offer: "OfferedCollection", introduction: bytes, now: float) -> str | None:
        """Answers an introduction and returns None, or returns the reason for ignoring the introduction."""
        message = introduction[COLLECTION_LABEL_SIZE:]
        # The replay cache key includes the collection's label. Otherwise an attacker could send the same
        # ephemeral key to two collections, and learn from the rejected replay that they have the same seeder.
        replay_key = offer._label + message[:KEY_SIZE]
        if replay_key in self._replay_cache:
            return "introduction repeated"
        if len(self._joins) >= MAX_PENDING_JOINS:
            return "too many pending rendezvous circuits"
        try:
            responder = respond_to_handshake(
                offer._uri, offer.key, offer._seeder_keys.connection_key, message
            )
            invitation = Invitation.read(Reader(responder.payload))
        except Malformed:
            return "malformed introduction"
        times = plausible_times(self._directory_client, now)
        if all(abs(invitation.day - topic_day_number(offer._uri, time)) > 1 for time in times):
            return "introduction too old"
        relays = self._directory_client.current
        rendezvous_point = None if relays is None else relays.get_reachable(invitation.rendezvous_point_id)
        if rendezvous_point is None or (self._public and rendezvous_point.side is not Side.SEED):
            return "rendezvous point not allowed"

        self._replay_cache[replay_key] = None
        evict_oldest_entries(self._replay_cache, REPLAY_CACHE_INTRODUCTIONS)
        greeting = offer._admit(invitation.hello, now)
        if greeting is None:
            return "introduction not admitted"
        try:
            keys, reply = responder.reply(greeting, self._host.random)
        except Malformed:
            return "malformed introduction"
        route = partial(self._path_to, rendezvous_point)
        join = RendezvousJoin(
            self._host, self._circuits, route, invitation, keys, reply, greeting, now, self._joined
        )
        self._joins[join] = offer
        return None

    def _path_to(self, rendezvous_point: Relay, now: float) -> tuple[Relay, ...] | None:
        if self._public:
            return (rendezvous_point,)
        stalled = self._circuits.stalled_first_hops(since=now - STALLED_LANE_AFTER_S)
        busy = self._circuits.circuits_per_relay + Counter(
            dict.fromkeys(stalled, STALLED_LANE_PENALTY_CIRCUITS)
        )
        return self._circuits.paths.path_to_rendezvous(rendezvous_point, now, busy)

    def _joined(self, join: RendezvousJoin, connection: Connection | None, now: float) -> None:
        offer = self._joins.pop(join)
        if connection is not None:
            offer._on_open(connection, now)

    def _withdraw(self, offer: "OfferedCollection", now: float) -> None:
        del self._offers[offer._label]
        for join in [join for join, owner in self._joins.items() if owner is offer]:
            del self._joins[join]
            join.abandon(now)
        self._sets[offer._intro_circuits].remove(offer)
        if not self._sets[offer._intro_circuits]:
            del self._sets[offer._intro_circuits]
            offer._intro_circuits.close(now)
        if not self._offers:
            self._lane_tester.stop(now)


class OfferedCollection:
    """One collection that a seeder offers, with its keys, its descriptor and its connection callbacks."""

    def __init__(
        self,
        listener: SeederListener,
        intro_circuits: IntroCircuitSet,
        uri: ShareUri,
        copy: bytes,
        complete: bool,
        now: float,
        admit: AdmitCallback,
        on_open: Callable[[Connection, float], object],
        on_findable: Callable[[float], object],
    ) -> None:
        nonce = listener._host.random.randbytes(KEY_SIZE)
        self._seeder_keys = SeederKeys(listener._secret, uri, nonce, listener._owner_secret)
        self.key = self._seeder_keys.key
        # This seeder's current descriptor, or None until an introduction point has been chosen.
        self.descriptor: SeederDescriptor | None = None
        self._listener = listener
        self._intro_circuits = intro_circuits
        self._uri = uri
        self._label = collection_label(uri, self.key)
        self._complete = complete
        self._admit = admit
        self._on_open = on_open
        self._on_findable: Callable[[float], object] | None = on_findable
        self._announced: object = None
        self._closed = False
        slot_secret = derive_key(listener._secret, b"lanternfish slots" + uri.info_hash + copy)
        self._published = PublishedDescriptor(
            listener._announcer,
            uri,
            slot_secret,
            complete,
            self._check_findable,
            owner_secret=self._seeder_keys.lasting_secret,
        )
        self._timer = listener._host.timer(self._update, now)

    @property
    def wait_reason(self) -> str | None:
        """The reason that downloaders cannot find the collection now, as a phrase for the user, or None."""
        directory_client = self._listener._directory_client
        if directory_client.current is None or directory_client.wait_reason:
            return directory_client.wait_reason
        if not self._intro_circuits.is_open:
            circuits = self._listener._circuits
            if circuits.seed_guards and circuits.paths.are_all_guards_refused:
                return circuits.seed_guards.seeding_wait_reason
            if directory_client.unanswered_for_s:
                return None  # Nobody has answered lately, so a better cause will be known in seconds.
            count = len(directory_client.current.relays)
            return (
                circuits.paths.wait_reason() or f"no circuit can be built through the {count} listed relays"
            )
        return None if self._published.is_stored else "too few relays have stored the announcement"

    def answer_introduction(self, introduction: bytes, now: float) -> None:
        """Answers an introduction that came from an introduction point, or over an existing connection."""
        if not self._closed and (refusal := self._listener._answer(self, introduction, now)):
            self._listener._host.drops[refusal] += 1

    def set_complete(self, complete: bool, now: float) -> None:
        self._complete = complete
        # A public seeder that has completed the collection, such as a mirror, may bid for slots like an
        # original seeder.
        self._published.origin |= complete and self._listener._public
        if not self._closed:
            self._timer.set(now)

    def close(self, now: float) -> None:
        """Stops offering the collection. Open connections continue, and announcements are left to expire."""
        if not self._closed:
            self._closed = True
            self._timer.cancel()
            self._published.close(now)
            self._listener._withdraw(self, now)

    def _update(self, now: float) -> None:
        intro_circuits, listener = self._intro_circuits.circuit_addresses, self._listener
        # A new version of the descriptor is published after an outage even if its contents are unchanged,
        # because that prompts waiting downloaders to try again.
        state = intro_circuits, self._complete, max(1, self._intro_circuits.times_became_reachable)
        if intro_circuits and state != self._announced:
            self._announced = state
            self.descriptor = self._seeder_keys.sign(listener._public, self._complete, intro_circuits)
            self._published.publish(self.descriptor, now)
        self._check_findable(now)

    def _check_findable(self, now: float) -> None:
        if self._on_findable is not None and self._intro_circuits.is_open and self._published.is_stored:
            on_findable, self._on_findable = self._on_findable, None
            on_findable(now)
