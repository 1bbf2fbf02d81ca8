"""Work that lasts only as long as somebody waits for it, and so is never written down."""

import shutil
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from statistics import median_high
from typing import TYPE_CHECKING

from lanternfish import system
from lanternfish.client.events import Event, Failed, Listed, ManifestArrived, Outdated, Waiting
from lanternfish.client.task import Owner, Task
from lanternfish.directory import Side
from lanternfish.host import ignore
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.rendezvous.client import Survey
from lanternfish.rendezvous.messages import Tally
from lanternfish.runtime.errors import Refused
from lanternfish.store import Destination
from lanternfish.swarm.download import Download, OnDemand, store_queue

if TYPE_CHECKING:
    from lanternfish.archive.order import Order
    from lanternfish.archive.subscriber import Subscriber
    from lanternfish.archive.subscriptions import Subscriptions

WATCH_INTERVAL = 0.25
EXPLAIN_INTERVAL = 6


@dataclass(frozen=True, slots=True)
class ListFiles:
    link: str = field(repr=False)


@dataclass(frozen=True, slots=True)
class FetchCopies:
    """Sound copies of some files, into a folder on the side, for a repair."""

    link: str = field(repr=False)
    folder: str
    files: list[int]
    patience: float


@dataclass(frozen=True, slots=True)
class UpdateCatalogues:
    links: list[str] = field(repr=False)
    patience: float | None


@dataclass(frozen=True, slots=True)
class Ping:
    link: str = field(repr=False)
    interval: float


@dataclass(frozen=True, slots=True)
class ReadPieces:
    link: str = field(repr=False)


@dataclass(frozen=True, slots=True)
class CountSeeders:
    links: list[str] = field(repr=False)
    own: bool  # whether we seed them, and so must ask through the seeding side's relays


Request = ReadPieces | ListFiles | FetchCopies | UpdateCatalogues | CountSeeders | Ping


class Errand(Task):
    _done = False

    @staticmethod
    def of(request: Request, owner: Owner, id: str) -> "Errand":
        match request:
            case ListFiles():
                return _Listing(owner, id, request)
            case FetchCopies():
                return _Copying(owner, id, request)
            case UpdateCatalogues():
                return _Updating(owner, id, request)
            case ReadPieces():
                return Reading(owner, id, request)
            case CountSeeders():
                return Census(owner, id, request)
            case Ping():
                return _Pinging(owner, id, request)

    @property
    def finished(self) -> bool:
        return self._done

    def hear(self, event: Event, now: float) -> None:
        super().hear(event, now)
        if isinstance(event, Failed) and self.running:
            self.stop(now)
            self.error = event.message

    def _finish(self, _: object, now: float) -> None:
        self._done = True
        self._owner.changed(now)


class _Listing(Errand):
    def __init__(self, owner: Owner, id: str, request: ListFiles) -> None:
        super().__init__(owner, id)
        self._uri = ShareUri.parse(request.link)
        self._download: Download | None = None

    def stop(self, now: float) -> None:
        super().stop(now)
        if self._download:
            self._download.close(now)

    def hear(self, event: Event, now: float) -> None:
        super().hear(event, now)
        if isinstance(event, ManifestArrived) and self._download and (manifest := self._download.manifest):
            self.report(Listed(manifest.name, [("/".join(file.path), file.size) for file in manifest.files]))
            self._download.close(now)
            self._run(store_queue(self._uri), ignore, self._finish)

    def _begin(self, now: float) -> None:
        def claimed(destination: Destination, now: float) -> None:
            self._download = self._owner.user.get(self._uri, destination, now, files=[], task=self.id)
            if not self.running:
                self._download.close(now)

        def refused(error: Exception, now: float) -> None:
            with self.contained(now):
                raise error

        folder = self._owner.storage.folder
        self._host.run(store_queue(self._uri), lambda: Destination(self._uri, folder()), claimed, refused)


class _Copying(Errand):
    def __init__(self, owner: Owner, id: str, request: FetchCopies) -> None:
        super().__init__(owner, id)
        self._request = request
        self._uri = ShareUri.parse(request.link)
        self._order: Order | None = None
        self._timer = self._host.timer(self._lose_patience)

    def stop(self, now: float) -> None:
        super().stop(now)
        self._timer.cancel()
        if self._order:
            self._order.close(now)

    def _begin(self, now: float) -> None:
        from lanternfish.archive.order import Order

        user, claim = self._owner.user, partial(Destination, self._uri, Path(self._request.folder))
        self._order = Order(
            user, self._uri, claim, now, self._on_end, files=self._request.files, task=self.id
        )
        self._timer.set(now + self._request.patience)

    def _on_end(self, path: Path | None, now: float) -> None:
        self._timer.cancel()
        if path:
            # The copies are about to be moved, so the download must first have let go of them.
            self._run(store_queue(self._uri), ignore, self._finish)

    def _lose_patience(self, now: float) -> None:
        assert self._order
        if now < (due := self._order.moved_at + self._request.patience):
            self._timer.set(due)
        else:
            self.fail("not repaired, since no sound copy could be reached; try again later", now)


class _Updating(Errand):
    def __init__(self, owner: Owner, id: str, request: UpdateCatalogues) -> None:
        super().__init__(owner, id)
        self._request = request
        self._subscribers: list[Subscriber] = []
        self._watch_timer = self._host.timer(self._watch)
        self._explain_timer = self._host.timer(self._explain)
        self._patience_timer = self._host.timer(self._conclude)

    def stop(self, now: float) -> None:
        super().stop(now)
        self._close(now)
        self._host.run("catalogues", self._clear_scratch, ignore, ignore)

    def _begin(self, now: float) -> None:
        self._run(
            "catalogues", lambda: (self._owner.storage.subscriptions(), self._scratch()), self._subscribe
        )

    def _subscribe(self, opened: "tuple[Subscriptions, Path]", now: float) -> None:
        from lanternfish.archive.pointer import CatalogueUri
        from lanternfish.archive.subscriber import Subscriber

        for link in self._request.links:
            self._subscribers.append(Subscriber(self._owner.user, CatalogueUri.parse(link), *opened, now))
        self._watch_timer.set(now)
        self._explain_timer.set(now + EXPLAIN_INTERVAL)
        if self._request.patience is not None:
            self._patience_timer.set(now + self._request.patience)

    def _watch(self, now: float) -> None:
        if all(subscriber.is_settled(now) for subscriber in self._subscribers):
            self._conclude(now)
        else:
            self._watch_timer.set(now + WATCH_INTERVAL)

    def _explain(self, now: float) -> None:
        self._explain_timer.set(now + EXPLAIN_INTERVAL)
        for subscriber in self._subscribers:
            if not (subscriber.heard and subscriber.subscription and subscriber.subscription.up_to_date):
                self.report(Waiting("catalogue", subscriber.waiting, EXPLAIN_INTERVAL))

    def _conclude(self, now: float) -> None:
        from lanternfish.archive.pointer import date_of

        troubles = []
        for subscriber in self._subscribers:
            known, heard = subscriber.subscription, subscriber.heard
            if subscriber.refusal or not (heard and known and known.up_to_date):
                troubles.append(f"{subscriber.uri.fingerprint}: {subscriber.refusal or subscriber.waiting}")
            elif heard.version < known.newest.version:
                message = f"Only an older edition, of {date_of(heard.version)}, was on offer. It was ignored."
                self.report(Outdated(str(known.uri), message))
        self._close(now)
        if troubles:
            self.fail(f"Not brought up to date. {'; '.join(troubles)}. Try again later.", now)
        else:
            self._run("catalogues", self._clear_scratch, self._finish)

    def _close(self, now: float) -> None:
        for timer in self._watch_timer, self._explain_timer, self._patience_timer:
            timer.cancel()
        while self._subscribers:
            self._subscribers.pop().close(now)

    def _scratch(self) -> Path:
        return self._owner.storage.folder("edition") / f"update-{self.id}"

    def _clear_scratch(self) -> None:
        shutil.rmtree(system.native(self._scratch()), ignore_errors=True)


class Reading(Errand):
    """For a program in the same process, which asks for pieces until it removes the errand."""

    def __init__(self, owner: Owner, id: str, request: ReadPieces) -> None:
        super().__init__(owner, id)
        self.on_news: Callable[[float], object] = ignore
        self._uri = ShareUri.parse(request.link)
        self._pieces: OnDemand | None = None

    def manifest(self, now: float) -> Manifest | None:
        return self._source().manifest

    def parcel(self, pieces: Sequence[int], now: float) -> bytes | None:
        """Of the first of these, if it has arrived. The others are fetched after it."""
        self._source().want(pieces, now)
        return self._source().parcel(pieces[0])

    def waiting(self, now: float) -> str | None:
        return self._source().waiting(now)

    def stop(self, now: float) -> None:
        super().stop(now)
        if self._pieces:
            self._pieces.close(now)
        self._pieces = None

    def _begin(self, now: float) -> None:
        self._pieces = self._owner.user.on_demand(self._uri, now, lambda now: self.on_news(now))

    def _source(self) -> OnDemand:
        if not self._pieces or self._pieces.refusal:
            raise Refused((self._pieces and self._pieces.refusal) or self.error or "The reading has stopped.")
        return self._pieces


class Census(Errand):
    def __init__(self, owner: Owner, id: str, request: CountSeeders) -> None:
        super().__init__(owner, id)
        self.seeders: dict[str, int] = {}  # by link, for those of which the ring has said anything
        self._request = request
        self._survey: Survey | None = None

    @property
    def fetches(self) -> bool:
        return not self._request.own

    def stop(self, now: float) -> None:
        super().stop(now)
        if self._survey:
            self._survey.close(now)

    def _begin(self, now: float) -> None:
        user, uris = self._owner.user, map(ShareUri.parse, self._request.links)
        circuits = user.circuits(Side.SEED if self._request.own else Side.DOWNLOAD)
        self._survey = Survey(self._host, circuits, user.directory_client, uris, now, self._on_tallies)

    def _on_tallies(self, tallies: dict[ShareUri, list[Tally]], now: float) -> None:
        for uri, replies in tallies.items():
            if replies:
                self.seeders[str(uri)] = median_high(tally.seeders for tally in replies)
        self._finish(None, now)


class _Pinging(Errand):
    """It goes on until its process ends, so a daemon does not take it."""

    def __init__(self, owner: Owner, id: str, request: Ping) -> None:
        super().__init__(owner, id)
        self._request = request

    def _begin(self, now: float) -> None:
        self._owner.user.ping(ShareUri.parse(self._request.link), self._request.interval, now)
