"""Keeps a gateway's catalogues up to date, since a correction ends the links that an older edition lists.

Nothing here depends on what visitors do. A lookup that followed a stalled request would tell the relays
which catalogue lists the collection that is being read.
"""

import math
from collections.abc import Callable, Collection
from dataclasses import dataclass
from functools import lru_cache, partial

from lanternfish.archive.pointer import CatalogueUri, SignedEditionPointer
from lanternfish.client.client import Client
from lanternfish.client.events import NodeNotice
from lanternfish.client.task import OneShotTask
from lanternfish.client.tasks.announcing import SILENT_RING_CAUSE, PointerWatch
from lanternfish.daemon.catalogues import CatalogueService
from lanternfish.directory import Side
from lanternfish.library.own_links import holds_own_edition
from lanternfish.library.subscriptions import why_edition_may_not_be_served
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
# Visitors wait for a catalogue that has been dark for less than this. After that, its operator is warned.
CATCHING_UP_S = 30.0

_NO_ANSWER = f"{SILENT_RING_CAUSE}, so no collection is served"
SILENT_RING_WARNING = (
    "Visitors get nothing of a catalogue, since too few relays have said whether it has a newer edition."
    " For a reading room without a network, see `lanternfish catalogue serve --help`."
)
LACKING_EDITION_WARNING = (
    "Visitors get nothing of a catalogue, since an edition that may have withdrawn something has not arrived."
    " `lanternfish catalogue list` says which, and what you can do."
)
WITHDRAWAL_WARNING = (
    "Visitors no longer get some collections, since a new edition has withdrawn or replaced them."
    " `lanternfish catalogue list` names them."
)


@dataclass
class _Followed:
    """What the watch knows of one catalogue."""

    task: OneShotTask | None = None  # It has one during its turn.
    began_at: float = -math.inf  # When its last turn began.
    heard: SignedEditionPointer | None = None
    answered_in: object = None  # The spell in which the ring last answered.
    fetch_at: float = 0.0  # When to fetch the edition that was heard of, and the pause after that.
    pause: float = FIRST_RETRY_S
    dark_since: float = math.inf
    was_overdue: bool = False
    version: int | None = None  # That of the held edition, when the operator was last told of changes.


class EditionWatch:
    """Listens for the pointers of some catalogues, updates them, and says which may be served meanwhile."""

    def __init__(
        self, client: Client, catalogues: CatalogueService, links: Callable[[], Collection[str]]
    ) -> None:
        self._client = client
        self._host = client.host
        self._catalogues = catalogues
        self._links = links
        self._line: tuple[UserNode, LineWatch] | None = None
        self._followed: dict[str, _Followed] = {}

    async def run(self) -> None:
        while True:
            self._take_turns(sorted(self._links()))
            self._fetch_new_editions()
            self._tell_operator()
            await self._host.sleep(REVIEW_INTERVAL_S)

    def why_dark(self, link: str) -> str | None:
        """Says why the held edition of one of the watched catalogues may list what has been withdrawn."""
        one, record = self._followed.get(link), self._client.choices.catalogues.get(link)
        if not (record and record.version and record.newest):
            return None  # There is nothing to serve.
        newest = _decode_pointer(link, record.newest)
        if one and one.heard and one.heard.version > newest.version:
            newest = one.heard
        if cause := why_edition_may_not_be_served(newest, record.version, record.waived_version):
            return cause
        # Visitors may notice that the line is back before the node does. But an operator who has named this
        # edition, or has signed it, may have a reading room with no line at all.
        if self._line and self._line[1].is_down:
            may_serve = record.waived_version >= newest.version or holds_own_edition(
                self._client.choices, link
            )
        else:
            may_serve = one is not None and self._has_answer(one)
        return None if may_serve else _NO_ANSWER

    def is_catching_up(self, link: str) -> bool:
        """Whether a catalogue has been dark for so short a time that a visitor had better wait for it."""
        since = one.dark_since if (one := self._followed.get(link)) else math.inf
        return self._host.now < since + CATCHING_UP_S and bool(self.why_dark(link))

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
            one.task, one.began_at = self._client.start_one_shot(partial(self._watch, link, one)), now

    def _fetch_new_editions(self) -> None:
        for link, one in self._followed.items():
            record = self._client.choices.catalogues.get(link)
            is_lacking = record and one.heard and one.heard.version > (record.version or 0)
            if is_lacking and self._host.now >= one.fetch_at and not self._catalogues.is_updating(link):
                one.fetch_at, one.pause = self._host.now + one.pause, min(2 * one.pause, LONGEST_RETRY_S)
                self._catalogues.start_updates([link], EDITION_PATIENCE_S)

    def _tell_operator(self) -> None:
        """A daemon's log never names a catalogue or a collection, so the warnings say where to look."""
        for link, one in self._followed.items():
            record, cause = self._client.choices.catalogues.get(link), self.why_dark(link)
            one.dark_since = min(one.dark_since, self._host.now) if cause else math.inf
            is_overdue = bool(cause) and not self.is_catching_up(link)
            if is_overdue and not one.was_overdue:
                self._warn(SILENT_RING_WARNING if cause == _NO_ANSWER else LACKING_EDITION_WARNING)
            if record and one.version not in (None, record.version) and record.withdrawn_names:
                self._warn(WITHDRAWAL_WARNING)
            one.was_overdue, one.version = is_overdue, record.version if record else None

    def _warn(self, message: str) -> None:
        self._client.dispatch_event(NodeNotice({"event": "warning", "message": message}), [])

    async def _watch(self, link: str, one: _Followed, one_shot: OneShotTask) -> None:
        def note_news() -> None:
            if watch.newest and not (one.heard and one.heard.version >= watch.newest.version):
                one.heard, one.fetch_at, one.pause = watch.newest, self._host.now, FIRST_RETRY_S
            if watch.answer:
                one.answered_in = self._spell()

        user = self._client.user_node
        if not (self._line and self._line[0] is user):
            self._line = user, LineWatch(user.host, user.circuit_manager(Side.DOWNLOAD))
        watch = PointerWatch(user, CatalogueUri.parse(link), Side.DOWNLOAD, note_news, self._line[1])
        await watch.run(counts_as_download=False)


@lru_cache(maxsize=1024)
def _decode_pointer(link: str, record: bytes) -> SignedEditionPointer:
    """Every part of a response asks whether it may go on, and checking a signature takes far longer."""
    return SignedEditionPointer.decode(CatalogueUri.parse(link), record)
