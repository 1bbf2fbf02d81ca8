"""Remembers which of a seeder's descriptors are still on the ring after it restarts.

A seeder with thousands of collections needs many minutes to announce them all, so its slots last for hours.
After a restart it listens at the introduction circuits that those descriptors name, and replaces each one
when its renewal is due, when its replicas have changed, or as soon as a downloader has used it.

No key is saved. An introduction for an old descriptor is recognised by its label and is never decrypted or
answered, so replays are refused whatever has happened to the disk. Losing these records costs only time.
"""

import math
import struct
from collections.abc import Callable, Container, Iterable, Sequence
from typing import NamedTuple

from lanternfish.crypto import derive_key
from lanternfish.directory import RELAY_ID_SIZE, RelayList
from lanternfish.host import Host
from lanternfish.manifest import ShareUri
from lanternfish.rendezvous.descriptors import INTRO_CIRCUITS_PER_DESCRIPTOR, IntroCircuitAddress
from lanternfish.rendezvous.introduction import COLLECTION_LABEL_SIZE
from lanternfish.rendezvous.messages import CLAIM_SECRET_SIZE, MAX_SLOT_LIFETIME_S
from lanternfish.rendezvous.service.intro_circuits import IntroPointClaim
from lanternfish.rendezvous.topic import DESCRIPTOR_REPLICAS, Topic, topic_day_number

# Records are saved in pages, so that each save writes little.
STANDING_PAGES = 64
# A crash forgets the announcements of at most this many seconds, which are then made again.
STANDING_SAVE_DELAY_S = 10.0
# A new label is saved within this time, which is about as soon as a downloader could use it.
NEW_LABEL_SAVE_DELAY_S = 1.0
# A descriptor is replaced at once if the seeder has fewer than this many of its introduction circuits.
MIN_STANDING_INTRO_CIRCUITS = 2
# It is also replaced if more than this many of its replicas were not given it.
MAX_NEW_REPLICAS = 1
MAX_SAVED_HOLDERS = 2 * DESCRIPTOR_REPLICAS  # A descriptor may be stored for today and for tomorrow.

_NAME_SIZE, _ID_PREFIX_SIZE = 8, 4
_ROW_WITHOUT_HOLDERS = struct.Struct(  # Earlier releases saved these rows, in pages with other keys.
    f">{_NAME_SIZE}s{COLLECTION_LABEL_SIZE}s{COLLECTION_LABEL_SIZE}s"
    f"{INTRO_CIRCUITS_PER_DESCRIPTOR * _ID_PREFIX_SIZE}sqq"
)
_ROW = struct.Struct(f"{_ROW_WITHOUT_HOLDERS.format}{MAX_SAVED_HOLDERS * _ID_PREFIX_SIZE}s")
_POINT = struct.Struct(f">B{RELAY_ID_SIZE}s{CLAIM_SECRET_SIZE}s")


class StandingDescriptor(NamedTuple):
    """What a seeder remembers about a descriptor that it has announced."""

    label: bytes
    previous_label: bytes  # Some replicas may still hold the descriptor that this one replaces.
    intro_circuits: bytes
    renew_at_unix: int
    expires_at_unix: int
    holders: bytes = b""  # Marks of the ring relays that stored it, from `mark_holders`.

    @property
    def labels(self) -> tuple[bytes, bytes]:
        return self.label, self.previous_label

    def leads_to(self, addresses: Sequence[IntroCircuitAddress]) -> bool:
        listed = sum(abbreviate([address]) in self.intro_circuits for address in addresses)
        return listed >= MIN_STANDING_INTRO_CIRCUITS

    def is_at_replicas(
        self, uri: ShareUri, relays: RelayList, unix_time: float, emptied: Container[bytes] = ()
    ) -> bool:
        """Whether the relays that downloaders ask, from now until its renewal, are those that stored it."""
        if unix_time >= self.renew_at_unix:
            return False
        for day in {topic_day_number(uri, time) for time in (unix_time, self.renew_at_unix)}:
            topic = Topic.for_day(uri, day)
            replicas = relays.ring_successors(day, topic.position, DESCRIPTOR_REPLICAS)
            holding = sum(_mark(topic, one.id) in self.holders and one.id not in emptied for one in replicas)
            if holding < max(1, len(replicas) - MAX_NEW_REPLICAS):
                return False
        return True

    def held_until(self, unix_offset: float, interval_s: float, topic: Topic, relay_id: bytes) -> float:
        """Returns a time that a relay's slot should outlast. Its replicas were renewed at different times."""
        is_holder = _mark(topic, relay_id) in self.holders
        return self.expires_at_unix - unix_offset - 1.25 * interval_s if is_holder else -math.inf


def _mark(topic: Topic, relay_id: bytes) -> bytes:
    return derive_key(topic.position, b"holder" + relay_id, _ID_PREFIX_SIZE)


def mark_holders(holders: Iterable[tuple[Topic, bytes]]) -> bytes:
    return b"".join(_mark(*holder) for holder in holders)[: MAX_SAVED_HOLDERS * _ID_PREFIX_SIZE]


def abbreviate(addresses: Sequence[IntroCircuitAddress]) -> bytes:
    return b"".join(address.id[:_ID_PREFIX_SIZE] for address in addresses)


class StandingDescriptors:
    """One listener's saved records. `list_points` returns the sets of introduction points worth saving."""

    def __init__(
        self, host: Host, secret: bytes, list_points: Callable[[], list[list[IntroPointClaim]]]
    ) -> None:
        self._host = host
        self._secret = derive_key(secret, b"lanternfish standing")
        self._key = f"standing {derive_key(self._secret, b'key', 4).hex()}"
        self._list_points = list_points
        self._pages = [self._load_page(page) for page in range(STANDING_PAGES)]
        for page in range(STANDING_PAGES):  # An expired record would only show what was once seeded.
            self._save_page(page, host.now)
            self._store(page, [])
        self._changed_pages: set[int] = set()
        self._timer = host.timer(self._save)
        points: dict[int, list[IntroPointClaim]] = {}
        for number, *point in _POINT.iter_unpack(self._load("points")):
            points.setdefault(number, []).append(IntroPointClaim(*point))
        self._unused_points = [*points.values()]

    def get(self, uri: ShareUri, now: float) -> StandingDescriptor | None:
        name = self._name(uri)
        standing = self._pages[name[0] % STANDING_PAGES].get(name)
        return standing if standing and self._is_current(standing, now) else None

    def put(self, uri: ShareUri, standing: StandingDescriptor, save_by: float) -> None:
        name = self._name(uri)
        self._pages[name[0] % STANDING_PAGES][name] = standing
        self._changed_pages.add(name[0] % STANDING_PAGES)
        self._timer.set_no_later_than(save_by)

    def take_points(self, standing: StandingDescriptor) -> list[IntroPointClaim]:
        """Returns the introduction points that a descriptor names, unless they have been taken before."""
        for points in self._unused_points:
            if standing.leads_to([point.address for point in points]):
                self._unused_points.remove(points)
                return points
        return []

    def _name(self, uri: ShareUri) -> bytes:
        return derive_key(self._secret, uri.info_hash, _NAME_SIZE)

    def _is_current(self, standing: StandingDescriptor, now: float) -> bool:
        """A record that would last longer than any slot shows that the clock has been set back."""
        return 0 < standing.expires_at_unix - self._host.unix_time(now) <= MAX_SLOT_LIFETIME_S

    def _load(self, part: object) -> bytes:
        return self._host.load_saved_value(f"{self._key} {part}") or b""

    def _load_page(self, page: int) -> dict[bytes, StandingDescriptor]:
        rows = *_ROW.iter_unpack(self._load(f"{page}h")), *_ROW_WITHOUT_HOLDERS.iter_unpack(self._load(page))
        return {name: StandingDescriptor(*rest) for name, *rest in rows}

    def _store(self, part: object, rows: list[bytes]) -> None:
        if (value := b"".join(rows)) != self._load(part):
            self._host.save_value(f"{self._key} {part}", value)

    def _save_page(self, page: int, now: float) -> None:
        self._pages[page] = {
            name: each for name, each in self._pages[page].items() if self._is_current(each, now)
        }
        self._store(f"{page}h", [_ROW.pack(name, *each) for name, each in self._pages[page].items()])

    def _save(self, now: float) -> None:
        for page in sorted(self._changed_pages):
            self._save_page(page, now)
        self._changed_pages.clear()
        if sets := self._list_points():  # A seeder that is stopping has none left.
            self._store("points", [_POINT.pack(at, *point) for at, each in enumerate(sets) for point in each])
