"""A downloader's search for seeders: it reads a collection's descriptors at three ring relays at once."""

from collections.abc import Callable
from typing import Any, Generic, TypeVar

from lanternfish.directory import Relay
from lanternfish.directory.client import DirectoryClient
from lanternfish.directory.versions import PROTOCOLS
from lanternfish.host import Host, TokenBucket, trim
from lanternfish.manifest import ShareUri
from lanternfish.onion import Circuit, Circuits, Closed
from lanternfish.rendezvous.descriptors import Descriptor, SeederDescriptor
from lanternfish.rendezvous.messages import DEFERRED, Command, Page, Request, last_hop_failed
from lanternfish.rendezvous.topic import HOT_REPLICAS, REPLICAS, RESERVES, Topic, day_of
from lanternfish.wire import Malformed, Reader

READERS = 3
# Ring relays tell their readers of changes. Polls repair losses, and show that the circuit is alive.
EAGER_INTERVAL = 4.0
CALM_INTERVAL = 15.0
CROWDED_PAUSE = 120.0  # on a crowded network, a reader that has read everything leaves for about this long
POLLS_UNANSWERED = 4  # then the circuit is taken for dead
UNANSWERED_AFTER = 1.5
# A ring relay may be new, lying or flooded, so one reader moves from relay to relay.
ROAM_IF_EMPTY_AFTER = 5.0
ROAM_AFTER = 20.0
SHUN_FOR = 20.0
RETRY_PAUSE = 0.5
NO_PATH_PAUSE = 2.0

# A hot topic's replicas are left at once. Its further relays get brief visits, with these pauses between.
HOT_PAUSE = 20.0
CALM_HOT_PAUSE = 80.0
HOT_MEMORY = 300.0

MAX_PEERS = 2048  # remembered, so as to report each descriptor once; the oldest is forgotten
# A rate limit on descriptors from one ring relay, so that it cannot bury real ones under forgeries.
DESCRIPTOR_BURST = 80.0
DESCRIPTORS_PER_SECOND = 1.0  # doubled during an alarm, when an origin's descriptor may come last

R = TypeVar("R", bound=Descriptor)


class Lookup(Generic[R]):
    """Reports each descriptor that `decode` accepts, unless it knows a later version from the same signer."""

    def __init__(
        self,
        host: Host,
        circuits: Circuits,
        directory_client: DirectoryClient,
        uri: ShareUri,
        now: float,
        decode: Callable[[bytes], R],
        on_descriptor: Callable[[R, float], object],
    ) -> None:
        self.answered = False  # whether any ring relay has answered
        self.crowded = False  # our connections are so slow that polling would be a large part of our traffic
        self._host = host
        self._circuits = circuits
        self._directory_client = directory_client
        self._uri = uri
        self._decode = decode
        self._on_descriptor = on_descriptor
        self._eager = True
        self._alarmed = False
        self._closed = False
        self._versions: dict[bytes, int] = {}
        self._descriptors: dict[bytes, bytes] = {}  # each one seen, with its signer's key
        self._shunned_until: dict[bytes, float] = {}
        self._buckets: dict[bytes, TokenBucket] = {}  # by ring relay, the most recent last
        self._readers = [_Reader(self, now, roams=number == 0) for number in range(READERS)]
        directory_client.listeners.append(self._list_changed)

    @property
    def eager(self) -> bool:
        """Whether more seeders would help. It decides how often we ask."""
        return self._eager

    @eager.setter
    def eager(self, eager: bool) -> None:
        if eager and not self._eager:
            for reader in self._readers:
                reader.hurry()
        self._eager = eager

    @property
    def alarmed(self) -> bool:
        """Whether the announced seeders fail to serve us.

        The ring tells the origins, who then bid for slots.
        """
        return self._alarmed

    @alarmed.setter
    def alarmed(self, alarmed: bool) -> None:
        if alarmed and not self._alarmed:
            for reader in self._readers:
                reader.rouse()
        self._alarmed = alarmed

    @property
    def interval(self) -> float:
        """The usual time between polls."""
        return EAGER_INTERVAL if self._eager else CALM_INTERVAL

    @property
    def waiting(self) -> str:
        """Why there may be no seeder to download from, for people."""
        if cause := self._directory_client.waiting:
            return cause
        if not self.answered:
            return "no relay that would know of seeders has answered yet"
        return "the seeders that were announced do not answer" if self._versions else "nobody is seeding this"

    def paths(self) -> list[tuple[Relay, ...]]:
        """The paths of the readers' circuits, those that are open first."""
        circuits = [reader._circuit for reader in self._readers if reader._circuit is not None]
        return [circuit.path for circuit in sorted(circuits, key=lambda circuit: not circuit.is_open)]

    def forget(self, key: bytes) -> None:
        """Forgets a signer's version, so that its next descriptor is reported even if its clock went back."""
        if self._versions.pop(key, None) is not None:
            self._descriptors = {
                descriptor: signer for descriptor, signer in self._descriptors.items() if signer != key
            }

    def close(self, now: float) -> None:
        if not self._closed:
            self._closed = True
            self._directory_client.listeners.remove(self._list_changed)
            for reader in self._readers:
                reader.close(now)

    def _list_changed(self, now: float) -> None:
        for reader in self._readers:
            reader.follow_the_list(now)

    def _is_sparing(self, now: float) -> bool:
        return (self.crowded and not self._eager) or self._circuits.budget.strained(now)

    def _topic(self, now: float) -> Topic:
        return Topic.of(self._uri, day_of(self._uri, self._host.unix_time(now)))

    def _ring(self, topic: Topic, count: int) -> list[Relay]:
        return (
            []
            if self._directory_client.current is None
            else self._directory_client.current.ring(topic.day, topic.position, count)
        )

    def _candidates(self, topic: Topic, hot: bool, now: float) -> list[Relay]:
        """The ring relays to try, best first: the replicas, their reserves, and last those that failed us."""
        ring = self._ring(topic, HOT_REPLICAS if hot else REPLICAS + RESERVES)
        first, rest = (ring[REPLICAS:], ring[:REPLICAS]) if hot else (ring[:REPLICAS], ring[REPLICAS:])
        self._host.random.shuffle(first)
        self._shunned_until = {id: until for id, until in self._shunned_until.items() if until > now}
        taken = [reader.relay_id for reader in self._readers]
        free = [relay for relay in first + rest if relay.id not in taken]
        return sorted(free, key=lambda relay: self._shunned_until.get(relay.id, 0))

    def _learn(self, topic: Topic, relay_id: bytes, sealed: bytes, now: float) -> bool:
        """Takes one descriptor. Returns False if this relay is over its rate limit. Raises `Malformed`."""
        descriptor = topic.open(sealed)
        if descriptor in self._descriptors:
            return True
        bucket = self._buckets.pop(relay_id, None) or TokenBucket(DESCRIPTOR_BURST)
        self._buckets[relay_id] = bucket
        trim(self._buckets, 2 * HOT_REPLICAS)
        if not bucket.take(DESCRIPTORS_PER_SECOND * (1 + self._alarmed), now):
            return False
        signed = self._decode(descriptor)
        self._descriptors[descriptor] = signed.key
        trim(self._descriptors, MAX_PEERS)
        if signed.version > self._versions.get(signed.key, -1):
            self._versions.pop(signed.key, None)
            self._versions[signed.key] = signed.version
            trim(self._versions, MAX_PEERS)
            self._on_descriptor(signed, now)
        return True


class Finder(Lookup[SeederDescriptor]):
    def __init__(
        self,
        host: Host,
        circuits: Circuits,
        directory_client: DirectoryClient,
        uri: ShareUri,
        now: float,
        on_descriptor: Callable[[SeederDescriptor, float], object],
    ) -> None:
        def screen(descriptor: SeederDescriptor, now: float) -> None:
            if descriptor.protocols.overlaps(PROTOCOLS):
                on_descriptor(descriptor, now)
            else:
                self._incompatible = True

        self._incompatible = False
        super().__init__(host, circuits, directory_client, uri, now, SeederDescriptor.decode, screen)

    @property
    def waiting(self) -> str:
        if self._incompatible:
            return f"{super().waiting}, and some run a version that this Lanternfish cannot speak with"
        return super().waiting


class _Reader:
    """Reads descriptors from one ring relay at a time, over one circuit."""

    def __init__(self, lookup: Lookup[Any], now: float, roams: bool) -> None:
        self.relay_id = b""
        self._roams = roams
        self._lookup = lookup
        self._topic = lookup._topic(now)
        self._circuit: Circuit | None = None
        self._cursor = 0  # we have every descriptor up to this serial number
        self._unanswered = 0
        self._first = True  # until a relay answers, so that each download is counted once
        self._found = False
        self._rationed = False  # the relay reached its rate limit at the cursor
        self._visiting = False  # we are at one of a hot topic's further relays
        self._hot_until = self._resting_until = self._built_at = self._polled_at = self._asked_at = now
        self._timer = lookup._host.timer(self._act, now)

    def hurry(self) -> None:
        if self._circuit is not None and self._circuit.is_open:
            self._timer.set_by(self._polled_at + EAGER_INTERVAL)
        elif self._circuit is None and self._roams:
            self._timer.set_by(self._polled_at + HOT_PAUSE)

    def rouse(self) -> None:
        if self._circuit is None or self._circuit.is_open:
            self._timer.set_by(self._polled_at)

    def follow_the_list(self, now: float) -> None:
        """Moves if a new list names other relays, as it does when the stored list was days old."""
        if self._circuit is None:
            self._timer.set_by(max(now, self._resting_until))
        elif self._is_misplaced(now):
            self._leave(0, now)

    def close(self, now: float) -> None:
        self._timer.cancel()
        if self._circuit is not None:
            self._circuit.close(now)
        self._circuit, self.relay_id = None, b""

    def _act(self, now: float) -> None:
        if self._circuit is None:
            self._build(now)
        elif self._unanswered >= POLLS_UNANSWERED or self._should_move(now):
            self._move(now)
        else:
            self._unanswered += 1
            self._polled_at = self._asked_at = now
            self._circuit.send(Command.POLL, self._cursor.to_bytes(4) + bytes([self._lookup.alarmed]), now)
            self._timer.set(now + self._circuit.rtt + UNANSWERED_AFTER)

    def _should_move(self, now: float) -> bool:
        stay = ROAM_AFTER if self._found else ROAM_IF_EMPTY_AFTER
        if self._roams and self._lookup.eager and now > self._built_at + stay:
            return True
        if self._is_misplaced(now):
            return True
        # A relay that only stands in for a replica hears no more from seeders once the replica is back.
        stands_in = all(relay.id != self.relay_id for relay in self._lookup._ring(self._topic, REPLICAS))
        return stands_in and now > self._built_at + SHUN_FOR

    def _is_misplaced(self, now: float) -> bool:
        topic = self._lookup._topic(now)
        ring = self._lookup._ring(topic, HOT_REPLICAS if self._visiting else REPLICAS + RESERVES)
        return topic != self._topic or all(relay.id != self.relay_id for relay in ring)

    def _move(self, now: float) -> None:
        self._lookup._shunned_until[self.relay_id] = now + (RETRY_PAUSE if self._found else SHUN_FOR)
        self._leave(0, now)

    def _build(self, now: float) -> None:
        lookup, circuits = self._lookup, self._lookup._circuits
        if wait := circuits.wait(now):
            self._timer.set(now + wait + RETRY_PAUSE)
            return
        if lookup._is_sparing(now) and not self._roams:
            self._timer.set(now + HOT_PAUSE)  # one reader is enough on crowded relays
            return
        self._topic, self._visiting = lookup._topic(now), now < self._hot_until
        for relay in lookup._candidates(self._topic, self._visiting, now):
            if path := circuits.paths.choose(now, last=relay, busy=circuits.busy):
                self.relay_id, self._built_at = relay.id, now
                self._cursor, self._unanswered, self._found, self._rationed = 0, 0, False, False
                flags = bytes([lookup.alarmed, self._first])
                self._circuit = circuits.build(
                    path,
                    bytes([Request.LOOK_UP]) + self._topic.position + flags + DEFERRED,
                    now,
                    on_open=self._opened,
                    on_cell=self._receive,
                    on_close=self._broke,
                    padded=True,  # the author of a link can vary it until its own relay is a replica
                )
                return
        self._timer.set(now + NO_PATH_PAUSE)

    def _opened(self, first_page: bytes, now: float) -> None:
        assert self._circuit is not None
        self._circuit.confirm(now)
        self._read(first_page, now)

    def _receive(self, command: int, payload: bytes, now: float) -> None:
        if command == Command.PAGE:
            self._read(payload, now)

    def _read(self, encoded: bytes, now: float) -> None:
        lookup = self._lookup
        try:
            page = Page.read(Reader(encoded))
        except Malformed:
            lookup._host.drops["malformed page"] += 1
            lookup._shunned_until[self.relay_id] = now + SHUN_FOR
            self._leave(RETRY_PAUSE, now)
            return
        self._first = False
        lookup.answered, self._unanswered, self._polled_at = True, 0, now
        # Under the rate limit we take the oldest descriptors first, or a stream of new ones would hide those
        # for good.
        in_turn = page.after <= self._cursor
        whole = (in_turn or not self._rationed) and self._take(page, now)
        if self._circuit is None:
            return  # our owner has closed us
        if whole and in_turn:
            self._cursor = max(self._cursor, page.through)
        self._rationed = not whole
        behind = whole and self._cursor < page.latest
        spread = lookup._host.random.uniform(0.5, 1.5)
        if page.hot:
            self._hot_until = now + HOT_MEMORY
        elif self._visiting and not self._found:
            self._hot_until = now  # no seeder has announced further out, so go back to the replicas
        # A visit to a further relay lasts while it has more that we want. A hot replica is left once it has
        # given us any descriptor.
        done_here = not (behind and lookup.eager) if self._visiting else page.hot and self._found
        if done_here:
            self._leave((HOT_PAUSE if lookup.eager else CALM_HOT_PAUSE) * spread, now)
        elif self._found and whole and not behind and lookup._is_sparing(now):
            self._leave(CROWDED_PAUSE * spread, now)
        elif self._should_move(now):  # checked here too, as a stream of pages postpones the timer
            self._move(now)
        elif behind:
            self._timer.set(now + RETRY_PAUSE / 2)  # the rest of this poll's pages may be on their way
        elif lookup.alarmed or not whole:  # only a poll helps, so pages must not postpone it
            self._timer.set(max(now, self._asked_at + lookup.interval / 2))
        else:
            self._timer.set(now + lookup.interval * spread)

    def _take(self, page: Page, now: float) -> bool:
        for sealed in page.descriptors:
            try:
                if self._lookup._closed or not self._lookup._learn(self._topic, self.relay_id, sealed, now):
                    return False
                self._found = True
            except Malformed:
                self._lookup._host.drops["malformed announcement"] += 1
        return True

    def _broke(self, why: Closed, now: float) -> None:
        assert self._circuit is not None
        if why is Closed.BUSY or last_hop_failed(self._circuit, why):
            self._lookup._shunned_until[self.relay_id] = now + SHUN_FOR
        self._leave(max(0, self._built_at + RETRY_PAUSE - now), now)

    def _leave(self, pause: float, now: float) -> None:
        self.close(now)
        self._resting_until = now + pause
        self._timer.set(self._resting_until)
