"""Looks up and announces a catalogue's pointer, the signed record that names its newest edition.

The catalogue's publisher and any of its mirrors may announce the pointer on the ring.
"""

import heapq
import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from lanternfish.archive.notices import NOTICE_MARK, Notice
from lanternfish.archive.pointer import EDITION_VERSION_BYTES, CatalogueUri, SignedEditionPointer
from lanternfish.client.task import close_on_exit
from lanternfish.directory import Side
from lanternfish.host import ConditionVariable, TaskGroup, evict_oldest_entries, no_op_callback
from lanternfish.node.line_watch import LineWatch
from lanternfish.node.user import UserNode
from lanternfish.rendezvous.client import Ending, QuorumLookup
from lanternfish.rendezvous.service import Announcer, SharedRecord

# After the first ring relay has answered a lookup for a pointer, the other relays are given this long to
# answer too, because the first may be out of date or dishonest.
POINTER_LOOKUP_GRACE_S = 4.0
ANSWER_POLL_INTERVAL_S, ANSWER_REVIEW_INTERVAL_S = 0.25, 2.0
# Of the pointers on the ring, only this many of the newest are kept to fall back on.
MAX_POINTERS_HEARD = 8
MAX_NOTICES_HEARD = 64  # Beyond this many, the one that was heard first is forgotten.
EXPLAIN_SILENT_RING_AFTER_S, EXPLAIN_UNANNOUNCED_EDITION_AFTER_S = 6.0, 15.0
SILENT_RING_CAUSE = "too few relays have said whether the catalogue has a newer edition"
UNANNOUNCED_EDITION_CAUSE = "too few relays have stored the edition's announcement, so readers could miss it"


class _FoundPointer(NamedTuple):
    """A lookup reports only the latest version under each key, so every pointer is given a key of its own."""

    key: bytes
    version: int
    pointer: SignedEditionPointer

    def encode(self) -> bytes:
        return self.pointer.encode()


PointerLookup = QuorumLookup[_FoundPointer | Notice]


def look_up_catalogue_pointer(
    user: UserNode,
    uri: CatalogueUri,
    side: Side,
    on_pointer: Callable[[SignedEditionPointer, float], None],
    on_notice: Callable[[Notice], object] = no_op_callback,
) -> PointerLookup:
    """Reports each of a catalogue's pointers and notices that is on the ring, in no particular order."""

    def decode(record: bytes) -> _FoundPointer | Notice:
        if record.startswith(NOTICE_MARK):
            return Notice.decode(uri, record)
        pointer = SignedEditionPointer.decode(uri, record)
        return _FoundPointer(pointer.version.to_bytes(EDITION_VERSION_BYTES), pointer.version, pointer)

    return QuorumLookup(
        user.host,
        user.circuit_manager(side),
        user.directory_client,
        uri.announcement_uri,
        user.host.now,
        decode,
        lambda found, now: on_notice(found) if isinstance(found, Notice) else on_pointer(found.pointer, now),
    )


class RingAnswer(NamedTuple):
    """What the ring has said about a catalogue's editions, who said it, and why nobody else is awaited."""

    pointers: tuple[SignedEditionPointer, ...]  # The newest first.
    answerers: frozenset[bytes]  # The ids of the ring relays that have given all that they have.
    ending: Ending

    @property
    def newest(self) -> SignedEditionPointer | None:
        return next(iter(self.pointers), None)

    @property
    def is_complete(self) -> bool:
        """Whether it cannot have missed an edition that is published, and still announced."""
        return self.ending == "quorum"

    @property
    def is_final(self) -> bool:
        """Whether waiting can bring no better one. In a small network, a seeder cannot reach a quorum."""
        return self.ending != "patience"


class PointerWatch:
    """Asks the ring for a catalogue's newest edition, and then listens for later ones while `run` runs.

    An answer lapses when the node wakes or regains its line, and the ring is then asked afresh.
    """

    def __init__(
        self,
        user: UserNode,
        uri: CatalogueUri,
        side: Side,
        on_news: Callable[[], object],
        line: LineWatch | None = None,
    ) -> None:
        """`on_news` is called when a pointer has been heard, and when the answer has come or lapsed."""
        self.pointers: tuple[SignedEditionPointer, ...] = ()  # The newest that were heard, the newest first.
        self.notices: dict[Notice, None] = {}  # Those that the owner has not taken yet.
        self.first_pointer_at = math.inf
        self.line = line or LineWatch(user.host, user.circuit_manager(side))
        self.lookup: PointerLookup | None = None
        self._look_up = partial(look_up_catalogue_pointer, user, uri, side, self._on_pointer, self._on_notice)
        self._host = user.host
        self._on_news = on_news
        self._ending: tuple[frozenset[bytes], Ending] | None = None
        self._breaks = 0  # The count of the line's breaks when the present lookup began.

    @property
    def newest(self) -> SignedEditionPointer | None:
        return next(iter(self.pointers), None)

    @property
    def answer(self) -> RingAnswer | None:
        """The ring's answer, unless it is still awaited or has lapsed."""
        if self._ending and self.line.count_breaks() == self._breaks:
            return RingAnswer(self.pointers, *self._ending)
        return None

    @property
    def final_answer(self) -> RingAnswer | None:
        """The only kind of answer on which anything is served or signed."""
        return answer if (answer := self.answer) and answer.is_final else None

    @property
    def wait_reason(self) -> str:
        return (self.lookup and self.lookup.network_wait_reason) or SILENT_RING_CAUSE

    async def run(
        self, *, is_in_a_hurry: bool = False, counts_as_download: bool = True, needs_pointer: bool = True
    ) -> None:
        """Unless `is_in_a_hurry`, it polls less often once it has a final answer, and any needed pointer."""
        while True:
            self._breaks, self._ending = self.line.count_breaks(), None
            self.lookup = lookup = self._look_up()
            lookup.counts_as_download = counts_as_download
            with close_on_exit(self._host, lookup), TaskGroup(self._host) as group:
                group.spawn("answer", self._await_answer(lookup, is_in_a_hurry, needs_pointer))
                await self.line.wait_for_end_of_break(self._breaks)
            self._on_news()

    async def _await_answer(self, lookup: PointerLookup, is_in_a_hurry: bool, needs_pointer: bool) -> None:
        host, grace_ends_at = self._host, math.inf
        while not (
            (ending := lookup.ending(host.now)) and (host.now >= grace_ends_at or lookup.has_read_everything)
        ):
            if lookup.answered:
                grace_ends_at = min(grace_ends_at, host.now + POINTER_LOOKUP_GRACE_S)
            await host.sleep(ANSWER_POLL_INTERVAL_S)
        while (
            True
        ):  # Silent relays may answer later, and a quorum lapses if our list of relays proves outdated.
            if ending != (self._ending and self._ending[1]):
                self._ending = (lookup.answerers(host.now), ending) if ending else None
                self._on_news()
            if self.pointers or not needs_pointer:
                lookup.wants_more_seeders = is_in_a_hurry or ending in (None, "patience")
            await host.sleep(ANSWER_REVIEW_INTERVAL_S)
            ending = lookup.ending(host.now)

    def _on_notice(self, notice: Notice) -> None:
        self.notices[notice] = None
        evict_oldest_entries(self.notices, MAX_NOTICES_HEARD)
        self._on_news()

    def _on_pointer(self, pointer: SignedEditionPointer, now: float) -> None:
        if pointer not in self.pointers:
            heard = *self.pointers, pointer
            self.pointers = tuple(heapq.nlargest(MAX_POINTERS_HEARD, heard, lambda one: one.version))
        self.first_pointer_at = min(self.first_pointer_at, now)
        self._on_news()


async def ask_ring(
    user: UserNode,
    uri: CatalogueUri,
    side: Side,
    on_wait: Callable[[str], object] = no_op_callback,
    *,
    has_listened: bool = False,
    trusts_until: float = -math.inf,
) -> RingAnswer:
    """Waits for the ring's final answer, however long that takes. `on_wait` is told why, if it takes long.

    Whoever `has_listened` ever since a quorum answered makes do with fewer relays. One who heard from them
    only a moment ago even does without any at the time `trusts_until`, unless its own line has failed.
    """

    def enough() -> RingAnswer | None:
        is_unbroken = not (watch.line.is_down or watch.line.count_breaks())
        if began_at < trusts_until <= host.now and is_unbroken:
            return watch.answer or RingAnswer(watch.pointers, frozenset(), "patience")
        return watch.answer if has_listened and is_unbroken else watch.final_answer

    host, news, began_at = user.host, ConditionVariable(user.host), user.host.now
    watch, patience = PointerWatch(user, uri, side, news.notify), EXPLAIN_SILENT_RING_AFTER_S
    with TaskGroup(host) as group:
        group.spawn(watch, watch.run())
        while not (answer := await news.wait_until(enough, patience)):
            on_wait(watch.wait_reason)
            patience = ANSWER_POLL_INTERVAL_S
    return answer


def announce_record(
    user: UserNode,
    uri: CatalogueUri,
    record: SignedEditionPointer | Notice,
    on_stored: Callable[[float], None] = no_op_callback,
) -> SharedRecord:
    announcer = Announcer(user.host, user.circuit_manager(Side.SEED), user.directory_client, public=False)
    return SharedRecord(announcer, uri.announcement_uri, record, on_stored, user.host.now)


class CataloguePointerAnnouncer:
    """Keeps a catalogue's pointer announced on the ring, bidding with proofs of work if slots are scarce.

    The announcements go through guards on the seeding side. All who announce one pointer share one slot. A
    publisher's pointer is `findable` only once so many relays hold it that no quorum can miss it.
    """

    def __init__(
        self,
        user: UserNode,
        pointer: SignedEditionPointer,
        now: float,
        on_findable: Callable[[float], object],
        *,
        is_publisher: bool = True,
    ) -> None:
        self.findable = False
        self._host, self._began_at = user.host, now
        self._on_findable = on_findable
        self._published = announce_record(user, CatalogueUri(pointer.key), pointer, self._on_stored)
        self._published.needs_every_replica = is_publisher

    @property
    def wait_reason(self) -> str | None:
        is_late = not self.findable and self._host.now > self._began_at + EXPLAIN_UNANNOUNCED_EDITION_AFTER_S
        return UNANNOUNCED_EDITION_CAUSE if is_late else None

    def close(self, now: float) -> None:
        self._published.close(now)

    def _on_stored(self, now: float) -> None:
        if self._published.is_stored and not self.findable:
            self.findable = True
            self._on_findable(now)
