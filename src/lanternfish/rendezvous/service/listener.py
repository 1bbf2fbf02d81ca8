"""Offers a seeder's collections on the network, and answers the introductions that arrive for them.

Each collection has a descriptor of its own. A seeder of a large catalogue also has one descriptor for the
whole catalogue, through which all its collections can be reached while their own wait to be announced.
"""

import math
from collections import Counter
from collections.abc import Callable, Sequence
from functools import cached_property, partial
from typing import NamedTuple

from lanternfish.crypto import KEY_SIZE, derive_key
from lanternfish.directory import Relay, Side
from lanternfish.directory.client import DirectoryClient
from lanternfish.host import Host, evict_oldest_entries, no_op_callback
from lanternfish.link import CELL_WIRE_BYTES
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
from lanternfish.rendezvous.roll_call import answer_to, is_roll_call
from lanternfish.rendezvous.service.announcer import Announcer, PublishedDescriptor
from lanternfish.rendezvous.service.copy_turns import CopyTurns
from lanternfish.rendezvous.service.expected import ExpectedCollections
from lanternfish.rendezvous.service.intro_circuits import IntroCircuitSet, IntroPointClaim
from lanternfish.rendezvous.service.join import RendezvousJoin
from lanternfish.rendezvous.service.lane_tester import LaneTester
from lanternfish.rendezvous.service.listing import UNLISTED, Listing
from lanternfish.rendezvous.service.standing import (
    NEW_LABEL_SAVE_DELAY_S,
    STANDING_SAVE_DELAY_S,
    StandingDescriptor,
    StandingDescriptors,
    abbreviate,
    mark_holders,
)
from lanternfish.rendezvous.topic import plausible_times, topic_day_number
from lanternfish.wire import Malformed, Reader

# A seeder has at most this many sets of introduction circuits, because each set causes traffic even when
# idle. Further collections share a set, which lets a downloader see that they have the same seeder. A
# restarted seeder may inherit as many again.
MAX_INTRO_CIRCUIT_SETS = 4
# While this many collections await their first receipt, the others wait without keys or proofs of work.
MAX_FIRST_ANNOUNCEMENTS = 32
# The first few offers cost little to announce, so they never rely on a descriptor from before a restart.
ALWAYS_ANNOUNCED_OFFERS = 4
# A descriptor that expires sooner than this is not remembered across a restart. Its seeder has so few
# collections that it announces them all again in seconds.
MIN_STANDING_LIFETIME_S = 600
# A remembered descriptor is replaced after between these fractions of its lifetime.
STANDING_RENEWAL_FRACTIONS = 0.25, 0.6
# Remembered descriptors are compared with a new relay list at this rate, so that uploads do not stop.
STANDING_REVIEWS_PER_S = 640
# This many introductions are remembered in order to reject replays. The oldest are forgotten first. They
# need not be saved, because a restarted seeder has new keys.
REPLAY_CACHE_INTRODUCTIONS = 32_768
# While this many circuits to rendezvous points are being built, further introductions are ignored.
MAX_PENDING_JOINS = 1024
# A lane on which a build has waited this long, while no other circuit has opened, counts as carrying this
# many more circuits. A choked lane would otherwise look like the emptiest, because its circuits have closed.
STALLED_LANE_AFTER_S, STALLED_LANE_PENALTY_CIRCUITS = 1.4, 1000
# With a lower upload limit, staying findable leaves nothing for downloaders.
MIN_SEEDING_BYTES_PER_S = 3 * CELL_WIRE_BYTES

AdmitCallback = Callable[[bytes, float], bytes | None]


class _Route(NamedTuple):
    """What the label of an introduction stands for."""

    offer: "OfferedCollection"
    # The offer whose descriptor the downloader has used, or None if that is from before a restart.
    signer: "OfferedCollection | None"


def _secret_for(secret: bytes, public: bool) -> bytes:
    """Derives separate secrets for public and hidden seeding.

    A relay that learnt a seeder's address while it was public therefore cannot recognise its keys once it is
    hidden.
    """
    return derive_key(secret, b"public" if public else b"hidden")


def is_own_descriptor(descriptor: SeederDescriptor, secret: bytes) -> bool:
    """Whether a listener with this secret, in any process, published the descriptor."""
    return is_signed_with_secret(descriptor, _secret_for(secret, descriptor.public))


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
        expected: ExpectedCollections | None = None,
    ) -> None:
        """Listeners with the same `owner_secret`, which is by default `secret`, count as one seeder."""
        self._host = host
        self._circuits = circuits
        self._directory_client = directory_client
        self._secret = _secret_for(secret, public)
        self._owner_secret = _secret_for(owner_secret or secret, public)
        self._public = public
        self._announcer = Announcer(host, circuits, directory_client, public, self._review_standing_offers)
        self._lane_tester = LaneTester(host, circuits)
        # Large catalogues and their editions have an announcer of their own, so that they never queue behind
        # their collections, and are renewed as often as a small seeder's descriptors.
        self._catalogue_announcer = Announcer(host, circuits, directory_client, public)
        self._routes: dict[bytes, _Route] = {}  # Keyed by the label that starts each introduction.
        self._sets: dict[IntroCircuitSet, dict[OfferedCollection, None]] = {}
        self._catalogues: dict[ShareUri, OfferedCollection] = {}
        self._standing = StandingDescriptors(host, self._secret, self._points_worth_saving)
        # The offers whose first announcement is under way, and those that wait for their turn. The newest
        # goes first, so that a new share does not wait for a whole archive.
        self._announcing: set[OfferedCollection] = set()
        self._waiting: dict[OfferedCollection, None] = {}
        self._expected = expected or ExpectedCollections()
        # The labels of the expected collections, and the state from which they were worked out.
        self._expected_labels: tuple[object, dict[bytes, ShareUri]] = None, {}
        self._replay_cache: dict[bytes, None] = {}
        self._joins: dict[RendezvousJoin, OfferedCollection] = {}
        directory_client.listeners.append(self._list_changed)

    @property
    def has_offers(self) -> bool:
        return bool(self._sets)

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
        listing: Listing = UNLISTED,
    ) -> "OfferedCollection":
        """Starts announcing a collection and accepting connections for it.

        `admit` receives a downloader's hello, and returns the seeder's greeting, or None to ignore the
        downloader. It should not reserve resources, because the connection may never open. `copy`
        distinguishes this stored copy from others that are seeded with the same secret. Each offer has new
        keys, but takes over the ring slots of the last offer of the same copy.
        """
        standing = self._standing.get(uri, now) if complete and not listing.is_edition else None
        if standing and sum(map(len, self._sets.values())) < ALWAYS_ANNOUNCED_OFFERS:
            standing = standing._replace(renew_at_unix=0)
        intro_circuits = self._choose_intro_circuits(standing, now)
        offer = OfferedCollection(
            self, intro_circuits, uri, copy, complete, now, admit, on_open, on_findable, listing, standing
        )
        self._sets[intro_circuits][offer] = None
        offer.set_catalogue(listing.catalogue, now)
        for deliver in self._expected.take_deliveries(uri):
            self._host.timer(deliver, now)
        self._lane_tester.start(now)
        return offer

    def _offer_catalogue(self, topic: ShareUri, is_mirrored: bool, now: float) -> "OfferedCollection":
        def on_findable(now: float) -> None:
            for member in self._catalogues[topic]._members:
                member._timer.set(now)

        if topic not in self._catalogues:
            self._catalogues[topic] = self.offer(
                topic,
                True,
                now,
                admit=no_op_callback,
                on_open=no_op_callback,
                on_findable=on_findable,
                copy=self._host.instance_id,
                listing=Listing(is_edition=True, is_mirrored=is_mirrored),
            )
        return self._catalogues[topic]

    def _choose_intro_circuits(self, standing: StandingDescriptor | None, now: float) -> IntroCircuitSet:
        if standing:
            if points := self._standing.take_points(standing):
                return self._open_intro_circuits(now, points)
            for intro_circuits in self._sets:
                if standing.leads_to(intro_circuits.circuit_addresses):
                    return intro_circuits
        if len(self._sets) < MAX_INTRO_CIRCUIT_SETS:
            return self._open_intro_circuits(now)
        return min(self._sets, key=lambda each: (not each.is_inherited, len(self._sets[each])))

    def _points_worth_saving(self) -> list[list[IntroPointClaim]]:
        largest = sorted(self._sets, key=lambda each: -len(self._sets[each]))
        return [each.points for each in largest[:MAX_INTRO_CIRCUIT_SETS]]

    def _take_turn(self, offer: "OfferedCollection") -> bool:
        """Returns whether an offer may make its first announcement. If not, it is woken when it may."""
        if len(self._announcing) < MAX_FIRST_ANNOUNCEMENTS:
            self._announcing.add(offer)
        elif offer not in self._announcing:
            self._waiting[offer] = None
        return offer in self._announcing

    def _end_turn(self, offer: "OfferedCollection", now: float) -> None:
        self._waiting.pop(offer, None)
        self._announcing.discard(offer)
        if self._waiting and self._take_turn(successor := next(reversed(self._waiting))):
            del self._waiting[successor]
            successor._timer.set(now)

    def _open_intro_circuits(self, now: float, inherited: Sequence[IntroPointClaim] = ()) -> IntroCircuitSet:
        def deliver(introduction: bytes, now: float) -> bytes:
            # An introduction is answered only if it arrived on a circuit listed in that collection's
            # descriptor. Otherwise an attacker could test whether two collections have the same seeder.
            route = self._routes.get(introduction[:COLLECTION_LABEL_SIZE])
            if route and (route.signer or route.offer)._intro_circuits is intro_circuits:
                if not is_roll_call(route.offer._uri, introduction):
                    route.offer.answer_introduction(introduction, now)
                elif route.offer._complete:
                    return answer_to(route.offer._uri, introduction)
            else:
                self._host.drops["introduction for an unknown collection"] += 1
                if uri := self._find_expected(introduction[:COLLECTION_LABEL_SIZE], now):
                    self._expected.hold(uri, partial(deliver, introduction), now)
            return b""

        intro_circuits = IntroCircuitSet(
            self._host,
            self._circuits,
            self._public,
            now,
            on_introduction=deliver,
            on_change=self._intro_circuits_changed,
            inherited=inherited,
        )
        self._sets[intro_circuits] = {}
        return intro_circuits

    def _find_expected(self, label: bytes, now: float) -> ShareUri | None:
        def labels_of(uri: ShareUri) -> list[bytes]:
            standing = self._standing.get(uri, now)
            return [*(collection_label(uri, key) for key in keys), *(standing.labels if standing else ())]

        keys = [catalogue.key for catalogue in self._catalogues.values()]
        if self._expected_labels[0] != (state := (self._expected.additions, keys)):
            self._expected_labels = state, {each: uri for uri in self._expected for each in labels_of(uri)}
        return self._expected_labels[1].get(label)

    def _intro_circuits_changed(self, intro_circuits: IntroCircuitSet, now: float) -> None:
        for offer in self._sets[intro_circuits]:
            offer._timer.set(now)

    def _list_changed(self, now: float) -> None:
        if self._directory_client.current is not None:
            for intro_circuits in self._sets:
                intro_circuits.follow_list(self._directory_client.current, now)
        for announcer in self._announcer, self._catalogue_announcer:
            announcer.follow_ring(now)
        self._review_standing_offers(now)

    def _review_standing_offers(self, now: float) -> None:
        standing = (offer for offers in self._sets.values() for offer in offers if offer._standing)
        for place, offer in enumerate(standing):
            offer._timer.set_no_later_than(now + place / STANDING_REVIEWS_PER_S)

    def _answer(self, offer: "OfferedCollection", introduction: bytes, now: float) -> str | None:
        """Answers an introduction and returns None, or returns the reason for ignoring the introduction."""
        label, message = introduction[:COLLECTION_LABEL_SIZE], introduction[COLLECTION_LABEL_SIZE:]
        route = self._routes.get(label)
        if (signer := route.signer if route and route.offer is offer else offer) is None:
            offer._announce_at_once(now)
            return "introduction from before a restart"
        # The replay cache key names the collection. Otherwise an attacker could send the same
        # ephemeral key to two collections, and learn from the rejected replay that they have the same seeder.
        replay_key = offer._uri.info_hash + signer.key + message[:KEY_SIZE]
        if replay_key in self._replay_cache:
            return "introduction repeated"
        if len(self._joins) >= MAX_PENDING_JOINS:
            return "too many pending rendezvous circuits"
        try:
            responder = respond_to_handshake(
                offer._uri, signer.key, signer._seeder_keys.connection_key, message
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

        greeting = offer._admit(invitation.hello, now)
        if greeting is None:
            return "introduction not admitted"  # It is not remembered, so its downloader's retry counts.
        self._replay_cache[replay_key] = None
        evict_oldest_entries(self._replay_cache, REPLAY_CACHE_INTRODUCTIONS)
        try:
            keys, reply = responder.reply(greeting, self._host.random)
        except Malformed:
            return "malformed introduction"
        path_to = partial(self._path_to, rendezvous_point)
        join = RendezvousJoin(
            self._host, self._circuits, path_to, invitation, keys, reply, greeting, now, self._joined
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
            if offer._turns:
                offer._turns.found_at = now
            offer._on_open(connection, now)

    def _withdraw(self, offer: "OfferedCollection", now: float) -> None:
        for label in offer._labels:
            if label in self._routes and self._routes[label].offer is offer:
                del self._routes[label]
        self._end_turn(offer, now)
        for join in [join for join, owner in self._joins.items() if owner is offer]:
            del self._joins[join]
            join.abandon(now)
        del self._sets[offer._intro_circuits][offer]
        if not self._sets[offer._intro_circuits]:
            del self._sets[offer._intro_circuits]
            offer._intro_circuits.close(now)
        if not self._sets:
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
        listing: Listing,
        standing: StandingDescriptor | None,
    ) -> None:
        self._nonce = listener._host.random.randbytes(KEY_SIZE)
        # This seeder's current descriptor, or None until the offer begins to be announced.
        self.descriptor: SeederDescriptor | None = None
        self._listener = listener
        self._intro_circuits = intro_circuits
        self._uri = uri
        self._copy, self._shares = copy, listing.shares
        self._labels: list[bytes] = []
        self._catalogue: OfferedCollection | None = None
        self._members: dict[OfferedCollection, None] = {}  # Only the offer of a whole catalogue has any.
        self._standing = standing  # The descriptor of an earlier offer, if that is still on the ring.
        self._standing_list: object = None  # The list, and the losses, by which its replicas were confirmed.
        self._is_awaited = False  # Whether a downloader has used that descriptor.
        self._is_edition = listing.is_edition
        self._announcer = listener._catalogue_announcer if listing.is_edition else listener._announcer
        self._announcer.postponed_count += 1
        self._announce_at = now + listing.delay_s
        for label in standing.labels if standing else ():
            self._add_route(label, None)
        self._complete = complete
        self._admit = admit
        self._on_open = on_open
        self._on_findable: Callable[[float], object] | None = on_findable
        self._announced: object = None
        self._closed = False
        self._is_origin = complete and not listing.is_mirrored
        self._stands_by = listing.is_mirrored or listener._public  # Once whole, it needs no turn to bid.
        self._turns: CopyTurns | None = None  # Made when a download that is not an origin has finished.
        self._timer = listener._host.timer(self._update, now)

    @cached_property
    def _seeder_keys(self) -> SeederKeys:
        """The keys are made on first use, because ten thousand of them would delay a start by seconds."""
        keys = SeederKeys(self._listener._secret, self._uri, self._nonce, self._listener._owner_secret)
        if not self._closed:
            self._add_route(collection_label(self._uri, keys.key), self)
        return keys

    @cached_property
    def _published(self) -> PublishedDescriptor:
        return PublishedDescriptor(
            self._announcer,
            self._uri,
            derive_key(self._listener._secret, b"lanternfish slots" + self._uri.info_hash + self._copy),
            self._is_origin,
            self._on_announcement_result,
            owner_secret=self._seeder_keys.lasting_secret,
        )

    @property
    def key(self) -> bytes:
        return self._seeder_keys.key

    @property
    def wait_reason(self) -> str | None:
        """The reason that downloaders cannot get the collection now, as a phrase for the user, or None."""
        directory_client = self._listener._directory_client
        if (self._listener._circuits.links.uplink.ceiling or math.inf) < MIN_SEEDING_BYTES_PER_S:
            return "the upload limit is too low to serve anybody. Raise it to 80 kbit/s or more"
        if directory_client.current is None or directory_client.wait_reason:
            return directory_client.wait_reason
        if self.is_findable:
            return None
        if not self._intro_circuits.is_open:
            circuits = self._listener._circuits
            if circuits.seed_guards and circuits.paths.are_all_guards_refused:
                return circuits.seed_guards.seeding_wait_reason
            if directory_client.connectivity.unanswered_for_s:
                return None  # Nobody has answered lately, so a better cause will be known in seconds.
            count = len(directory_client.current.relays)
            return (
                circuits.paths.wait_reason()
                or (circuits.seed_guards and circuits.seed_guards.last_relay_wait_reason)
                or f"no circuit can be built through the {count} listed relays"
            )
        if self in self._listener._waiting:
            return "other collections are being announced first"
        return "too few relays have stored the announcement"

    def answer_introduction(self, introduction: bytes, now: float) -> None:
        """Answers an introduction that came from an introduction point, or over an existing connection."""
        if not self._closed and (refusal := self._listener._answer(self, introduction, now)):
            self._listener._host.drops[refusal] += 1

    def set_catalogue(self, topic: ShareUri | None, now: float) -> None:
        """Makes the collection reachable through the descriptor of this catalogue, and of no other."""
        listener, former = self._listener, self._catalogue
        if self._closed or topic == (former._uri if former else None):
            return
        if former:
            listener._routes.pop(collection_label(self._uri, former.key), None)
            del former._members[self]
            if not former._members:
                listener._catalogues.pop(former._uri).close(now)
        catalogue = listener._offer_catalogue(topic, not self._is_origin, now) if topic else None
        self._catalogue = catalogue
        if catalogue:
            catalogue._members[self] = None
            listener._routes[collection_label(self._uri, catalogue.key)] = _Route(self, catalogue)
        elif self._announce_at > now:  # Its own announcement is now the only way to reach it.
            self._announce_at = now
            self._timer.set(now)

    def set_complete(self, complete: bool, now: float) -> None:
        self._complete = complete
        if complete and not (self._is_origin or self._stands_by or self._turns):
            self._turns = CopyTurns(int.from_bytes(derive_key(self._nonce, b"turns", 2)) / 0xFFFF)
        if not self._closed:
            self._timer.set(now)

    def close(self, now: float) -> None:
        """Stops offering the collection. Open connections continue, and its announcements just expire."""
        if not self._closed:
            self.set_catalogue(None, now)
            self._closed = True
            self._timer.cancel()
            if self.descriptor:
                self._published.close(now)
            else:
                self._announcer.postponed_count -= 1
            self._listener._withdraw(self, now)

    def _add_route(self, label: bytes, signer: "OfferedCollection | None") -> None:
        self._labels.append(label)
        self._listener._routes[label] = _Route(self, signer)

    def _announce_at_once(self, now: float) -> None:
        if not self._is_awaited:
            self._is_awaited = self._published.is_awaited = True
            self._timer.set(now)

    def _standing_for_s(self, now: float) -> float:
        """Returns for how long the descriptor of an earlier offer can stand in for this offer's."""
        standing = self._standing if self._standing_list is not None else None
        if not (standing and standing.leads_to(self._intro_circuits.circuit_addresses)):
            return 0
        return max(0, standing.renew_at_unix - int(self._listener._host.unix_time(now)))

    def _review_standing(self, now: float) -> None:
        """Stops relying on the descriptor of an earlier offer if downloaders would look for it elsewhere."""
        client, sampler = self._listener._directory_client, self._announcer.sampler
        if (
            self._standing
            and (listed := client.current)
            and (listed.serial, sampler.loss_count) != self._standing_list
        ):
            self._standing_list, time = (listed.serial, sampler.loss_count), client.clock.unix_time(now)
            if not self._standing.is_at_replicas(self._uri, listed, time, sampler.lost_at):
                self._standing = None

    def _begin_announcing(self, now: float) -> bool:
        """Returns whether the time has come for the first announcement. If not, it schedules another try."""
        if not (self._is_awaited or self._is_edition):
            if (due := max(self._announce_at, now + self._standing_for_s(now))) > now:
                self._timer.set(due)
                return False
            if not self._listener._take_turn(self):
                self._standing = None
                return False
        self._announcer.postponed_count -= 1
        if earlier := self._listener._standing.get(self._uri, now):
            offset, interval = self._listener._host.unix_time(0), self._announcer.reannounce_interval_s
            self._published.inherited_until = partial(earlier.held_until, offset, interval)
            label = collection_label(self._uri, self.key)
            replaced = earlier._replace(label=label, previous_label=earlier.label, renew_at_unix=0)
            self._listener._standing.put(self._uri, replaced, now + NEW_LABEL_SAVE_DELAY_S)
        return True

    def _update(self, now: float) -> None:
        intro_circuits, listener = self._intro_circuits.circuit_addresses, self._listener
        self._review_standing(now)
        if self._standing and self._standing_list is None:
            return  # The first relay list will show whether an announcement is needed.
        # A new version of the descriptor is published after an outage even if its contents are unchanged,
        # because that prompts waiting downloaders to try again.
        state = intro_circuits, self._complete, max(1, self._intro_circuits.times_became_reachable)
        if intro_circuits and state != self._announced and (self.descriptor or self._begin_announcing(now)):
            self._announced = state
            self.descriptor = self._seeder_keys.sign(
                listener._public, self._complete, intro_circuits, self._shares
            )
            self._published.stands_by = self._stands_by and self._complete
            self._published.turns = self._turns if self._complete else None
            self._published.publish(self.descriptor, now)
        self._check_findable(now)

    def _on_announcement_result(self, now: float) -> None:
        self._listener._end_turn(self, now)
        if self._complete and self._published.is_stored:
            self._remember_if_lasting(now)
        self._check_findable(now)

    def _remember_if_lasting(self, now: float) -> None:
        assert self.descriptor
        if (lifetime := self._published.findable_for_s(now)) < MIN_STANDING_LIFETIME_S:
            return
        records, time = self._listener._standing, self._listener._host.unix_time(now)
        label, earlier = collection_label(self._uri, self.key), records.get(self._uri, now)
        least, most = STANDING_RENEWAL_FRACTIONS
        standing = StandingDescriptor(
            label,
            earlier.previous_label if earlier else label,
            abbreviate(self.descriptor.intro_circuits),
            int(time + lifetime * (least + (most - least) * int.from_bytes(label[:2]) / 0xFFFF)),
            int(time + lifetime),
            mark_holders(self._published.holders),
        )
        records.put(self._uri, standing, now + STANDING_SAVE_DELAY_S)

    @property
    def is_findable(self) -> bool:
        if self._intro_circuits.is_open and (
            (self.descriptor and self._published.is_stored) or self._standing_for_s(self._listener._host.now)
        ):
            return True
        return self._catalogue is not None and self._catalogue.is_findable

    def _check_findable(self, now: float) -> None:
        if self._on_findable is not None and self.is_findable:
            on_findable, self._on_findable = self._on_findable, None
            on_findable(now)
