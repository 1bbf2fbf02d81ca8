"""A mirror's side of its publisher: it obeys the publisher's notices, and reports at the publisher's desk."""

import math
from collections.abc import Awaitable, Callable, Coroutine, Mapping, Sequence
from functools import partial
from itertools import compress, count
from typing import Any, NamedTuple, Protocol

from lanternfish.archive import custody
from lanternfish.archive.notices import CERTAIN, Notice
from lanternfish.archive.pointer import EDITION_VERSION_BYTES, key_generation_of_version
from lanternfish.client.tasks.mirrored_companions import MirroredCompanions
from lanternfish.client.tasks.subscriber import CatalogueSubscriber
from lanternfish.crypto import SigningKey, derive_key
from lanternfish.host import Semaphore, TaskGroup, evict_oldest_entries
from lanternfish.manifest import ShareUri
from lanternfish.node.user import SAVED_SEEDER_SECRET_KEY, UserNode
from lanternfish.store import PieceSource
from lanternfish.swarm.conversation import MAX_REMARK_BYTES, BrokenOffError, Conversation
from lanternfish.wire import Malformed, Reader

CHANGE_POLL_INTERVAL_S = 2.0
# A change is reported after a random pause of up to this part of the interval that the desk has last given.
CHANGE_PAUSE_FRACTION = 0.05
MAX_REPORT_INTERVAL_S = 6 * 3600  # After each failure the interval doubles, up to this.
MAX_CALLS_REMEMBERED = 64  # Beyond this many, the oldest is forgotten.


class ReportingMirror(Protocol):
    """What a mirror shows to the part of it that deals with the publisher."""

    public: bool
    listed: Sequence[ShareUri]  # The entries of the edition that it follows, and then their earlier editions.
    followed_version: int
    stores: dict[ShareUri, PieceSource]  # The whole copies that it serves.
    companions: MirroredCompanions

    @property
    def is_findable(self) -> bool:
        """Whether readers can get that edition, and those copies, here."""

    @property
    def awaits_room_for_edition(self) -> bool: ...

    def is_publishers_seeder(self, uri: ShareUri, key: bytes, voucher: bytes) -> bool: ...

    def answer_call(self, uri: ShareUri) -> Coroutine[Any, Any, None]: ...


class _Told(NamedTuple):
    """The last report that the desk may have accepted."""

    copies: frozenset[ShareUri]
    lapses_at: float


class Reporter:
    """Follows one catalogue's notices while `run` runs."""

    def __init__(self, user: UserNode, subscriber: CatalogueSubscriber, mirror: ReportingMirror) -> None:
        self._user = user
        self._host = user.host
        self._subscriber = subscriber
        self._mirror = mirror
        # Nobody can link a home's names for two catalogues, or for its public and its hidden mirror.
        label = b"lanternfish mirror name" + subscriber.uri.key + bytes([mirror.public])
        self._secret = derive_key(user.host.persistent_secret(SAVED_SEEDER_SECRET_KEY), label)
        self._key = SigningKey(self._secret)
        self.name = custody.name_of_mirror(self._key.public)
        self.summonses = 0
        self._calls: dict[bytes, Notice] = {}  # Those whose collections the edition does not list yet.
        self._told = _Told(frozenset(), -math.inf)
        self._interval_s: float = custody.NAMED_REPORT_INTERVAL_S
        self._turns = Semaphore(user.host, 1)

    async def run(self) -> None:
        subscriber, mirror = self._subscriber, self._mirror
        with TaskGroup(self._host) as group:
            group.spawn("reporting", self._keep_reporting())
            while True:
                listed = mirror.listed
                await subscriber.news.wait_until(partial(self._has_news, listed))
                while subscriber.ring.notices:
                    self._note(subscriber.ring.notices.popitem()[0])
                for uri in (
                    (uri for uri in mirror.listed if uri.info_hash in self._calls) if self._calls else ()
                ):
                    if self._is_meant(self._calls.pop(uri.info_hash)) and uri not in group:
                        group.spawn(uri, mirror.answer_call(uri))

    async def retract(self, uri: ShareUri) -> bool:
        """Tells the desk that a copy has gone, if it may count on it. Returns whether it no longer does."""

        def is_counted_on() -> bool:
            return uri in self._told.copies and self._host.now < self._told.lapses_at

        with await self._turns.acquire():
            if is_counted_on():
                await self._talk(self._tell_desk)
        return not is_counted_on()

    def _has_news(self, listed: Sequence[ShareUri]) -> bool:
        return bool(self._subscriber.ring.notices) or self._mirror.listed is not listed

    def _note(self, notice: Notice) -> None:
        if not notice.is_call:
            self.summonses += 1
            self._subscriber.news.notify()
            return
        calls = self._calls.pop(notice.collection, notice), notice
        self._calls[notice.collection] = max(calls, key=lambda one: (one.generation, one.hour, one.chance))
        evict_oldest_entries(self._calls, MAX_CALLS_REMEMBERED)

    def _is_meant(self, call: Notice) -> bool:
        """Each mirror has a fixed lot for each collection, so that a wider call adds to those who came."""
        newest, lot = self._subscriber.newest, int.from_bytes(derive_key(self._secret, call.collection, 4))
        return bool(
            newest
            and call.generation == key_generation_of_version(newest.version)
            and call.is_fresh(self._user.directory_client.clock.unix_time(self._host.now))
            and lot % CERTAIN < call.chance
        )

    async def _keep_reporting(self) -> None:
        host, mirror, failures, reported, due = self._host, self._mirror, 0, (0, 0, 0), 0.0

        def state() -> tuple[int, int, int]:
            held = len(mirror.stores) + len(mirror.companions.served)
            return self.summonses, mirror.followed_version * mirror.is_findable, held

        async def visit(desk: Conversation) -> bool:
            """A named mirror stays until it has something to report, so that a roll call reaches it."""
            nonlocal reported, due
            while True:
                with await self._turns.acquire():
                    reported = state()
                    await self._tell_desk(desk)
                due, is_named = (
                    host.now + self._interval_s,
                    self._interval_s == custody.NAMED_REPORT_INTERVAL_S,
                )
                while not (is_named and await desk.wait_for_turn(CHANGE_POLL_INTERVAL_S)):
                    if not is_named or host.now >= due or state() != reported:
                        return True
                await desk.listen(0)

        await self._subscriber.news.wait_until(lambda: self.summonses and mirror.is_findable)
        while True:
            await host.sleep(host.random.uniform(0, CHANGE_PAUSE_FRACTION * self._interval_s))
            failures *= reported[0] == self.summonses
            reported = state()
            failures = 0 if await self._talk(visit) else failures + 1
            if failures:
                due = host.now + min(self._interval_s * 2 ** (min(failures, 16) - 1), MAX_REPORT_INTERVAL_S)
            # A publisher that has gone says so when it is back, and until then changes are no news.
            watched = slice(1 if failures > 1 else None)
            while host.now < due and state()[watched] == reported[watched]:
                await host.sleep(CHANGE_POLL_INTERVAL_S)

    async def _talk(self, script: Callable[[Conversation], Awaitable[bool]]) -> bool:
        def is_desk(key: bytes, voucher: bytes) -> bool:
            return self._mirror.is_publishers_seeder(desk, key, voucher)

        desk = custody.desk_of(self._subscriber.uri).manifest.uri
        line = self._user.line_to_publisher(desk, is_desk, connections=1)
        return bool(await line.talk(script, custody.CONVERSATION_PATIENCE_S))

    async def _tell_desk(self, desk: Conversation) -> bool:
        mirror, key = self._mirror, self._key.public
        listed, copies = mirror.listed, dict(mirror.stores if mirror.is_findable else {})
        whole = self._user.whole_collections()
        copies = {uri: source for uri, source in copies.items() if uri in whole}
        links, served = mirror.companions.listed, mirror.companions.served if mirror.is_findable else ()
        held = [
            *(uri in copies for uri in listed),
            *(one in served and ShareUri.parse(one) in whole for one in links),
        ]
        claims = bytearray(-(-len(held) // 8))
        for place in compress(count(), held):
            claims[place // 8] |= 1 << place % 8
        version = 0 if mirror.awaits_room_for_edition else mirror.followed_version  # It cannot pass that on.
        report = key + version.to_bytes(EDITION_VERSION_BYTES)
        report += len(claims).to_bytes(custody.BITSET_SIZE_BYTES) + claims
        for at in range(0, len(report), MAX_REMARK_BYTES):
            desk.say(report[at : at + MAX_REMARK_BYTES])
        while not (challenge := (await desk.listen(custody.CONVERSATION_PATIENCE_S)).read_remaining()):
            pass  # A roll call has crossed the report.
        proofs = b"".join(
            [await self._prove(challenge, *one) for one in _pieces_in(challenge, listed, copies)]
        )
        signature = self._key.sign(custody.response_bytes_to_sign(desk.seeder_key, bytes(claims), challenge))
        self._told = _Told(self._told.copies.union(copies), self._host.now + custody.MAX_REPORT_LIFETIME_S)
        desk.say(signature + proofs)
        interval_s = (await desk.listen(custody.CONVERSATION_PATIENCE_S)).uint(2)
        self._interval_s = max(interval_s, custody.NAMED_REPORT_INTERVAL_S)
        self._told = _Told(frozenset(copies), self._host.now + custody.REPORT_LIFETIME_INTERVALS * interval_s)
        return True

    async def _prove(self, challenge: bytes, source: PieceSource, piece: int) -> bytes:
        """A piece that cannot be read gets a wrong proof, so that the desk forgets the last report."""
        try:
            [parcel] = await self._user.proofs.read(source, [piece])
        except BrokenOffError:
            parcel = b""
        return custody.proof_of(challenge, self._key.public, parcel)


def _pieces_in(
    challenge: bytes, listed: Sequence[ShareUri], copies: Mapping[ShareUri, PieceSource]
) -> list[tuple[PieceSource, int]]:
    reader, pieces = Reader(challenge[custody.CHALLENGE_NONCE_SIZE :]), list[tuple[PieceSource, int]]()
    while reader.remaining and len(pieces) < custody.CHALLENGED_PIECES:
        place, piece = reader.uint(custody.INDEX_BYTES), reader.uint(custody.INDEX_BYTES)
        source = copies.get(listed[place]) if place < len(listed) else None
        if not (source and piece < source.manifest.piece_count):
            raise Malformed("a challenge names a piece that was not reported")
        pieces.append((source, piece))
    return pieces
