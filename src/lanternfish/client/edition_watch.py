"""Keeps up to date the catalogues whose files a gateway or a seeding reader serves, and says when it may not.

Nothing here depends on what visitors or peers do. A lookup that followed a stalled request would tell the
relays which catalogue lists the collection that is being read.
"""

import math
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from functools import lru_cache, partial
from typing import Protocol

from lanternfish.archive.pointer import CatalogueUri, SignedEditionPointer
from lanternfish.client.services import ServiceContext
from lanternfish.client.task import OneShotTask
from lanternfish.client.tasks.announcing import SILENT_RING_CAUSE, PointerWatch
from lanternfish.client.tasks.subscriber import CATALOGUE_JOB_QUEUE
from lanternfish.directory import Side
from lanternfish.host import no_op_callback
from lanternfish.library.own_links import holds_own_edition
from lanternfish.library.subscriptions import SubscriptionTable, why_edition_may_not_be_served
from lanternfish.manifest import ShareUri
from lanternfish.node.line_watch import LineWatch
from lanternfish.node.user import UserNode

# Each watched catalogue keeps three circuits, over which ring relays pass on a new pointer at once. If there
# are more catalogues than this, they take turns.
MAX_WATCHED_CATALOGUES = 24
TURN_S = 20
LONGEST_TURN_S = 90  # For one whose ring relays have not answered.
REVIEW_INTERVAL_S = 1
# An edition that could not be had is tried again after this long, and then after twice as long each time.
FIRST_RETRY_S, LONGEST_RETRY_S = 15.0, 600.0
# Nobody waits for the answer, and an update that gives up loses its pieces, so it outlasts a long stall.
EDITION_PATIENCE_S = 3600.0

NO_ANSWER = f"{SILENT_RING_CAUSE}, so no collection is served"
LACKING_EDITION = "its catalogue has a newer edition, which may have taken it down, and has not arrived"


class Updater(Protocol):
    """Fetches editions."""

    def is_updating(self, link: str) -> bool: ...

    def start_updates(self, links: Sequence[str], patience: float | None = None) -> None: ...


@dataclass
class _Followed:
    """What the watch knows of one catalogue."""

    task: OneShotTask | None = None  # It has one during its turn.
    began_at: float = -math.inf  # When its last turn began.
    heard: SignedEditionPointer | None = None
    answered_in: object = None  # The spell in which the ring last answered.
    fetch_at: float = 0.0  # When to fetch the edition that was heard of, and the pause after that.
    pause: float = FIRST_RETRY_S


class EditionWatch:
    """Listens for the pointers of some catalogues, updates them, and says which may be served meanwhile."""

    def __init__(
        self,
        client: ServiceContext,
        catalogues: Updater,
        links: Callable[[], Collection[str]],
        side: Side = Side.DOWNLOAD,
    ) -> None:
        self._side = side
        self._client = client
        self._host = client.host
        self._catalogues = catalogues
        self._links = links
        self._line: tuple[UserNode, LineWatch] | None = None
        self._followed: dict[str, _Followed] = {}

    def review(self) -> None:
        """Call this every `REVIEW_INTERVAL_S`."""
        self._take_turns(sorted(self._links()))
        self._fetch_new_editions()

    def why_dark(self, link: str, collection: ShareUri | None = None) -> str | None:
        """Says why a watched catalogue's held edition, or one collection of it, may have been withdrawn."""
        one, record = self._followed.get(link), self._client.choices.catalogues.get(link)
        if not (record and record.version and record.newest):
            return None  # There is nothing to serve.
        newest = _decode_pointer(link, record.newest)
        if one and one.heard and one.heard.version > newest.version:
            newest = one.heard
        held = max(record.version, record.waived_version)
        if collection and newest.version > held and str(collection) in record.former_links:
            return LACKING_EDITION  # A pointer speaks only of the links that the edition before it lists.
        if not (collection and newest.spares(held, collection)) and (
            cause := why_edition_may_not_be_served(newest, record.version, record.waived_version)
        ):
            return cause
        # Visitors may notice that the line is back before the node does. But an operator who has named this
        # edition, or has signed it, may have a reading room with no line at all.
        if self._line and self._line[1].is_down:
            may_serve = record.waived_version >= newest.version or holds_own_edition(
                self._client.choices, link
            )
        else:
            may_serve = one is not None and self._has_answer(one)
        return None if may_serve else NO_ANSWER

    def _has_answer(self, one: _Followed) -> bool:
        return bool(self._line) and one.answered_in == self._spell()

    def _spell(self) -> tuple[LineWatch, int]:
        """Identifies the time since the node last started, woke or regained its line."""
        assert self._line
        return self._line[1], self._line[1].count_breaks()

    def _take_turns(self, links: list[str]) -> None:
        """Those without an answer go first. It also renews watches that failed, as at the monthly limit."""
        now, before = self._host.now, self._followed
        self._followed = {link: before.get(link) or _Followed() for link in links}
        waiting = [one for one in self._followed.values() if not one.task]
        is_urgent = not all(map(self._has_answer, waiting))
        for link, one in before.items():
            turn_s = (0 if is_urgent else TURN_S) if self._has_answer(one) else LONGEST_TURN_S
            must_yield = len(links) > MAX_WATCHED_CATALOGUES and now >= one.began_at + turn_s
            has_failed = one.task and one.task.error and now >= one.began_at + TURN_S
            if one.task and (must_yield or has_failed or link not in self._followed):
                self._client.release_one_shot(one.task, now)
                one.task = None
        idle = [
            (self._has_answer(one), one.began_at, link)
            for link, one in self._followed.items()
            if not one.task
        ]
        for _, _, link in sorted(idle)[: MAX_WATCHED_CATALOGUES - (len(links) - len(idle))]:
            one = self._followed[link]
            one.task = self._client.start_one_shot(partial(self._watch, link, one), self._side)
            one.task.follows_takedowns, one.began_at = True, now

    def _fetch_new_editions(self) -> None:
        for link, one in self._followed.items():
            record = self._client.choices.catalogues.get(link)
            if not (record and one.heard and one.heard.version > (record.version or 0)):
                continue
            if self._host.now >= one.fetch_at and not self._catalogues.is_updating(link):
                one.fetch_at, one.pause = self._host.now + one.pause, min(2 * one.pause, LONGEST_RETRY_S)
                self._catalogues.start_updates([link], EDITION_PATIENCE_S)
                self._host.run(
                    CATALOGUE_JOB_QUEUE, partial(self._remember, one.heard), no_op_callback, no_op_callback
                )

    def _remember(self, pointer: SignedEditionPointer) -> None:
        """Even on a full disk, a restart must not lead back to what has been withdrawn. This blocks."""
        with self._client.library.using_reserve():
            SubscriptionTable(self._client.library.database).store_if_newer(
                pointer, purpose="update", may_add=False
            )

    async def _watch(self, link: str, one: _Followed, one_shot: OneShotTask) -> None:
        had_answer = False

        def note_news() -> None:
            nonlocal had_answer
            if watch.newest and not (one.heard and one.heard.version >= watch.newest.version):
                one.heard, one.fetch_at, one.pause = watch.newest, self._host.now, FIRST_RETRY_S
            # An earlier turn's answer stands until this one has had its own.
            if watch.final_answer or had_answer:
                one.answered_in, had_answer = watch.final_answer and self._spell(), True

        user = self._client.user_node
        if not (self._line and self._line[0] is user):
            self._line = user, LineWatch(user.host, user.circuit_manager(self._side))
        watch = PointerWatch(user, CatalogueUri.parse(link), self._side, note_news, self._line[1])
        # Many readers may seed a catalogue whose publisher has gone, and must not search for it for good.
        await watch.run(counts_as_download=False, needs_pointer=self._side is Side.DOWNLOAD)


@lru_cache(maxsize=1024)
def _decode_pointer(link: str, record: bytes) -> SignedEditionPointer:
    """Every part of a response asks whether it may go on, and checking a signature takes far longer."""
    return SignedEditionPointer.decode(CatalogueUri.parse(link), record)
