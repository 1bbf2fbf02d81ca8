"""Keeps a home's seeding guards apart from the relays at which its downloads meet public seeders.

A public seeder connects directly to the rendezvous point, which is a relay on the `seed` side. If the reader
also seeded through that relay, the relay would know both users' addresses, and could link them by timing.

No download therefore uses a guard through which the home has ever seeded, because a relay remembers an
address after the command has ended. If no other relay is left, the download waits. So that one is left,
seeding never takes the network's last unused `seed` relay while it has another guard that works.

Both uses of a relay are also claimed first, and whichever use comes second does without that relay until the
first has ended. So that seeding need not wait, downloads leave the first guard free too, and all of them
while the home offers a whole copy. They do use the rest of the sample: guards are the fastest relays, and a
small network has few others.
"""

import math
from collections.abc import Callable, Hashable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any

from lanternfish.directory import Relay, Side
from lanternfish.directory.client import DirectoryClient, PathSelector
from lanternfish.host import Host
from lanternfish.link import Links
from lanternfish.onion.circuit import Circuit
from lanternfish.onion.relay_claims import RelayClaims, RelayUse

CLAIM_REVIEW_INTERVAL_S = 2.0
# A guard stays claimed for this long after it was last chosen, which covers a request for the consensus.
GUARD_CLAIM_LINGER_S = 60.0
# Where seeding would take the network's only `seed` relay, a download has this long to meet a public seeder.
DOWNLOAD_HEAD_START_S = 20.0
# Seeding takes the last unused `seed` relay once its other guards have failed for longer than a restart.
LAST_RELAY_TAKEN_AFTER_S = 60.0
# After a takeover, a download has this long to resume before its earlier rendezvous points are free again.
RESUMPTION_PATIENCE_S = 20.0

SEEDING_WAITS_MESSAGE = (
    "the network has so few seed relays that a download in this home meets a public seeder at all of yours."
    " They must not learn your address meanwhile, so seeding begins when that download ends"
)
LAST_RELAY_KEPT_MESSAGE = (
    "the seed relays that this home seeds through are failing, and the only other one is kept for its"
    " downloads from public seeders. Seeding goes on when one of them works again, or the network has another"
    " seed relay"
)
UNWRITABLE_HOME_MESSAGE = (
    "Lanternfish's home cannot record which relays it seeds through. Free some space on that disk, or make"
    " the folder writable"
)
DOWNLOAD_WAITS_MESSAGE = (
    "this home has seeded through every seed relay of the network, so a public seeder cannot be met without"
    " showing one relay both addresses. The download goes on when the network has another seed relay, or the"
    " collection has a hidden seeder"
)
FREE_RELAYS_FAIL_MESSAGE = (
    "this home has seeded through every seed relay that answers, so a public seeder cannot be met without"
    " showing one relay both addresses. The download goes on when another relay answers"
)


@dataclass(slots=True, repr=False)
class _Transfer:
    """The rendezvous points at which one collection has been requested from public seeders."""

    points: list[Relay] = field(default_factory=list)
    circuits: list[Circuit] = field(default_factory=list)


class SeedGuards:
    """Decides which `seed` relays a node may use as seeding guards, and which as rendezvous points."""

    def __init__(
        self,
        host: Host,
        links: Links,
        directory_client: DirectoryClient,
        is_downloading: Callable[[Hashable | None], bool],
        has_whole_copy: Callable[[], bool],
        close_idle_connections: Callable[[float], object] = lambda _: None,
    ) -> None:
        """`is_downloading` says whether the given collection, or with None any, is still being fetched.

        `has_whole_copy` says whether the node offers all of any collection. `close_idle_connections` closes
        those that are kept after their downloads have ended.
        """
        # Whether the node uses the `seed` side, and whether it hides its address there. A public seeder
        # contacts `seed` relays of other people's choosing, so it has nothing to keep from them.
        self.is_seeding = False
        self.is_hidden = True
        self.may_download = False  # Whether a download could begin at any time, as in a mirror.
        self.has_seeded = False  # Whether the home had ever seeded when the node began.
        self.download_waits = False  # Whether the latest search found no rendezvous point that works.
        self.download_wait_reason = DOWNLOAD_WAITS_MESSAGE  # For the user.
        self.seeding_wait_reason = SEEDING_WAITS_MESSAGE  # Says why every guard is refused.
        self._host = host
        self._links = links
        self._directory_client = directory_client
        self._is_downloading = is_downloading
        self._has_whole_copy = has_whole_copy
        self._close_idle_connections = close_idle_connections
        self._kept_free_since = math.inf  # The time since which seeding has needed the last unused relay.
        self._claims = RelayClaims(directory_client.network.testing)
        # The claimed guards, and the time at which each was last chosen, by id and addresses.
        self._guards: dict[Hashable, tuple[Relay, float]] = {}
        self._refused: list[Relay] = []  # The guards that were refused since the latest review.
        self._transfers: dict[Hashable, _Transfer] = {}
        self._inherited: dict[Hashable, Sequence[bytes]] = {}  # See `inherit_points`.
        self._inherited_at = -math.inf
        self._timer = host.timer(self._review)

    @cached_property
    def paths(self) -> PathSelector:
        """The path selector of the seeding role, which contacts nobody by itself."""
        paths = PathSelector(self._host, self._directory_client, Side.SEED)
        paths.claim_guard = self._claim_guard
        return paths

    @property
    def claimed_guards(self) -> list[Relay]:
        return [guard for guard, _ in self._guards.values()]

    @property
    def points(self) -> dict[Hashable, list[bytes]]:
        """The ids of the relays at which each unfinished download has met public seeders."""
        points = {collection: [*ids] for collection, ids in self._inherited.items()}
        for collection, transfer in self._transfers.items():
            points.setdefault(collection, []).extend(one.id for one in transfer.points)
        return points

    def inherit_points(self, points: Mapping[Any, Sequence[bytes]], now: float) -> None:
        """Keeps seeding away from the `points` of the home's last node, while their downloads go on here."""
        for collection, ids in points.items():
            self._inherited[collection] = sorted({*ids, *self._inherited.get(collection, ())})
            self._inherited_at = now
            self._timer.set_no_later_than(now + CLAIM_REVIEW_INTERVAL_S)

    @property
    def last_relay_wait_reason(self) -> str | None:
        """A message for the user while seeding could go on only through the relay that downloads need."""
        if not (self.is_hidden and self._expects_downloads and self._used()) or self._has_working_guard():
            return None
        is_kept = any(map(self._is_last_unused, self.paths.guards.not_known_to_fail))
        return LAST_RELAY_KEPT_MESSAGE if is_kept else None

    def choose_rendezvous_point(self, downloading: PathSelector, now: float) -> Relay | None:
        """Chooses a relay at which to meet a public seeder, or returns None if there is none for now."""
        if self.is_seeding:
            self.paths.refresh_guards(now)
        sample = self.paths.sampled_guards(now)
        point = self._draw_unclaimed(downloading, self._avoided(), now)
        if point is None or downloading.has_failed_recently(point, now):
            point = self._draw_unclaimed(downloading, self._barred(), now)
        is_failing = bool(point and downloading.has_failed_recently(point, now) and self._barred())
        self.download_waits = is_failing or (point is None and bool(sample))
        self.download_wait_reason = FREE_RELAYS_FAIL_MESSAGE if is_failing else DOWNLOAD_WAITS_MESSAGE
        return point

    def is_avoided(self, relay: Relay) -> bool:
        """Whether downloads avoid a relay as a seeding guard, or as one that is related to such a guard."""
        return self.paths.is_related(relay, self._avoided())

    def is_barred(self, relay: Relay) -> bool:
        """Whether no download may use a relay, even if all others fail. See `_barred`."""
        return self.paths.is_related(relay, self._used())

    def claim_rendezvous_point(self, circuit: Circuit, collection: Hashable, now: float) -> bool:
        """Keeps the home from seeding through a circuit's last hop until the collection has been fetched.

        Returns False if the home already seeds through that relay.
        """
        point, transfer = circuit.path[-1], self._transfers.setdefault(collection, _Transfer())
        self._timer.set_no_later_than(now + CLAIM_REVIEW_INTERVAL_S)
        if all(_place(point) != _place(other) for other in transfer.points):
            if not self._claims.claim(point, RelayUse.RENDEZVOUS_POINT):
                return False
            transfer.points.append(point)
        transfer.circuits.append(circuit)
        return True

    def _avoided(self) -> list[Relay]:
        keeps_reserves = self.is_hidden and self._has_whole_copy()
        return [*self.paths.sample[: None if keeps_reserves else 1], *self.paths.used_guards]

    def _barred(self) -> list[Relay]:
        """Returns the guards that have, or may have, seen the home's address.

        Guards that were drawn on a full disk count as used. In a home that has never seeded, that doubt must
        not stop downloads for good. Only its first guard can have been used without a record.
        """
        used, first = self.paths.used_guards, self.paths.sample[:1]
        if self.has_seeded or self.paths.has_recorded_guard_use or self._lists_another_seed_relay(used):
            return used
        return first if self._lists_another_seed_relay(first) else []

    def _lists_another_seed_relay(self, taken: list[Relay]) -> bool:
        relays = listed.relays if (listed := self._directory_client.current) else ()
        return any(relay.side is Side.SEED and not self.paths.is_related(relay, taken) for relay in relays)

    def _draw_unclaimed(self, downloading: PathSelector, avoid: list[Relay], now: float) -> Relay | None:
        while point := downloading.pick_relay(now, side=Side.SEED, avoid=avoid):
            if not self._claims.is_claimed(point, RelayUse.SEEDING_GUARD):
                break
            avoid = [*avoid, point]
        return point

    def _claim_guard(self, guard: Relay, now: float) -> bool:
        if not self.is_hidden:
            return True
        self._timer.set_no_later_than(now + CLAIM_REVIEW_INTERVAL_S)
        if _place(guard) not in self._guards:
            if guard in self._refused:
                return False
            if self._is_kept_free(guard, now) or not self._take(guard):
                self._refused.append(guard)
                return False
            self._kept_free_since = math.inf
        self._guards[_place(guard)] = guard, now
        return True

    def _take(self, guard: Relay) -> bool:
        """Claims a guard and records its use, so that the home's later nodes keep downloads away from it."""
        if self._host.is_onlooker:
            return guard in self.paths.used_guards
        self.seeding_wait_reason = SEEDING_WAITS_MESSAGE
        inherited = (self.paths.reachable_relay_by_id(id) for ids in self._inherited.values() for id in ids)
        if self.paths.is_related(guard, [*filter(None, inherited)]):
            return False
        if not self._claims.claim(guard, RelayUse.SEEDING_GUARD):
            return False
        if self.paths.record_guard_use(guard):
            return True
        self.seeding_wait_reason = UNWRITABLE_HOME_MESSAGE
        self._claims.release(guard, RelayUse.SEEDING_GUARD)
        return False

    def _is_kept_free(self, guard: Relay, now: float) -> bool:
        """Whether a guard is the last possible rendezvous point, and is kept for the home's downloads.

        A node that may download keeps it for good, unless it has no other guard and a whole copy to offer. A
        download that needs the relay has claimed it before that node stops waiting.
        """
        if not self._is_last_unused(guard):
            return False
        used, may_download = self._used(), self._expects_downloads
        if self._has_working_guard() or (may_download and (used or not self._has_whole_copy())):
            return True
        self._kept_free_since = min(self._kept_free_since, now)
        patience = LAST_RELAY_TAKEN_AFTER_S if used else DOWNLOAD_HEAD_START_S * may_download
        return now < self._kept_free_since + patience

    @property
    def _expects_downloads(self) -> bool:
        return self.may_download or self._is_downloading(None)

    def _used(self) -> list[Relay]:
        return [*self.claimed_guards, *self._barred()]

    def _is_last_unused(self, guard: Relay) -> bool:
        used = self._used()
        return not self.paths.is_related(guard, used) and not self._lists_another_seed_relay([guard, *used])

    def _has_working_guard(self) -> bool:
        """A guard counts until somebody else has answered, so that an outage of our own spends no relay."""
        used = self._used()
        return any(self.paths.is_related(guard, used) for guard in self.paths.guards.not_known_to_fail)

    def _review(self, now: float) -> None:
        """Releases the relays of the transfers that have ended, and the guards that are no longer used."""
        ended = [one for collection, one in self._transfers.items() if not self._is_downloading(collection)]
        if any(self.paths.is_related(guard, one.points) for guard in self._refused for one in ended):
            self._close_idle_connections(now)
        self._refused.clear()
        if self._has_working_guard():
            self._kept_free_since = math.inf
        if now > self._inherited_at + RESUMPTION_PATIENCE_S:
            self._inherited = {one: ids for one, ids in self._inherited.items() if self._is_downloading(one)}
        for collection, transfer in list(self._transfers.items()):
            transfer.circuits = [circuit for circuit in transfer.circuits if not circuit.closed]
            if not transfer.circuits and not self._is_downloading(collection):
                for point in self._transfers.pop(collection).points:
                    self._claims.release(point, RelayUse.RENDEZVOUS_POINT)
        in_use_since = now - GUARD_CLAIM_LINGER_S if self.is_seeding and self.is_hidden else math.inf
        unused = [guard for guard, chosen_at in self._guards.values() if chosen_at < in_use_since]
        for guard in unused:
            if self._links.close_if_unused(guard.address, guard.key, now):
                self._claims.release(self._guards.pop(_place(guard))[0], RelayUse.SEEDING_GUARD)
        if self._guards or self._transfers or self._inherited:
            self._timer.set(now + CLAIM_REVIEW_INTERVAL_S)


def _place(relay: Relay) -> Hashable:
    """Returns the parts of a relay's record that a claim depends on."""
    return relay.id, relay.addresses, relay.family
