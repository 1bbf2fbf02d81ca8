"""Decides whether a mirror may serve its collections, and explains why it is dark when it may not."""

import contextlib
from collections.abc import Callable
from functools import partial

from lanternfish.client.events import Event, WaitingEvent
from lanternfish.client.tasks.subscriber import CATALOGUE_JOB_QUEUE, CatalogueSubscriber
from lanternfish.host import Host
from lanternfish.library.subscriptions import SubscriptionTable, why_edition_may_not_be_served
from lanternfish.manifest import ShareUri
from lanternfish.runtime.errors import Refused

PERMIT_REVIEW_INTERVAL_S = 5.0


class MirrorPermit:
    """A mirror serves only while the ring's answer stands, and it lacks no edition that did more than add."""

    def __init__(self, host: Host, subscriber: CatalogueSubscriber, held_version: Callable[[], int]) -> None:
        """`held_version` returns that of the latest edition that has arrived, or 0."""
        self.served_version = 0  # Set by the mirror once it has stopped all that this edition does not list.
        self._host = host
        self._subscriber = subscriber
        self._held_version = held_version
        self._waived_version = 0
        self._verdict: tuple[object, bool] = None, False  # The last result of `may_serve`, with its grounds.

    def may_serve(self) -> bool:
        """Every connection asks this several times a second."""
        grounds = self._host.now, self.served_version, self._subscriber.ring.pointers
        if grounds != self._verdict[0]:
            self._verdict = grounds, bool(self.served_version) and not self.darkness
        return self._verdict[1]

    def may_serve_copy(self, uri: ShareUri) -> bool:
        """A collection that a lacking edition is known not to concern is served all the same."""
        return self.may_serve() or (bool(self.served_version) and self.is_partly_dark and self.spares(uri))

    def spares(self, uri: ShareUri) -> bool:
        return not (newest := self._subscriber.newest) or newest.spares(self._version, uri)

    @property
    def is_partly_dark(self) -> bool:
        """Whether nothing darkens the mirror but an edition whose pointer says what that concerns."""
        newest, ring = self._subscriber.newest, self._subscriber.ring
        return bool(
            newest
            and newest.names_changes_since(self._version)
            and ring.final_answer
            and not ring.line.is_down
        )

    @property
    def _version(self) -> int:
        return max(self.served_version or self._held_version(), self._waived_version)

    @property
    def lacked_change(self) -> str | None:
        """Describes the edition that the mirror must have before it serves again, if there is one."""
        newest, version = self._subscriber.newest, self.served_version or self._held_version()
        if not (newest and version):
            return None
        return why_edition_may_not_be_served(newest, version, self._waived_version)

    @property
    def darkness(self) -> WaitingEvent | None:
        """Why the mirror may not serve all of its edition, if it has one."""
        subscriber, ring, cause = self._subscriber, self._subscriber.ring, self.lacked_change
        if not cause and ((ring.final_answer and not ring.line.is_down) or not self._held_version()):
            return None
        wait = subscriber.make_waiting_event(PERMIT_REVIEW_INTERVAL_S, str(subscriber.uri))
        if wait.stage == "blocked" or subscriber.has_storage_error:
            cause = f"{wait.cause.rstrip('.')}. Also, {cause}" if cause else wait.cause
        cause = cause or f"{ring.wait_reason}, so no collection is served"
        return WaitingEvent(wait.stage, cause, wait.retry_s, wait.link)

    async def run(self, subscriptions: SubscriptionTable, report: Callable[[Event], object]) -> None:
        """Reports any darkness that lasts, and looks for an order to serve, which any command may store."""
        news, read = self._subscriber.news, partial(subscriptions.waived_version, self._subscriber.uri)
        while True:
            await news.wait_until(self._held_version)
            if self.lacked_change:
                with contextlib.suppress(OSError, Refused):
                    self._waived_version = await self._host.await_blocking_job(CATALOGUE_JOB_QUEUE, read)
                news.notify()
            was_dark = self.darkness
            await self._host.sleep(PERMIT_REVIEW_INTERVAL_S)
            if was_dark and (wait := self.darkness):
                report(wait)
