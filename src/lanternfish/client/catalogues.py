"""Publishing a catalogue, and mirroring one. A daemon keeps both across restarts."""

from collections.abc import Collection
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from lanternfish.archive import bags, sharing
from lanternfish.archive.catalogue import MAX_NAMES, MAX_NAMES_EACH, Catalogue, Item
from lanternfish.archive.mirror import CatalogueMirror
from lanternfish.archive.pointer import CatalogueUri, Pointer, date_of, time_of
from lanternfish.archive.publisher import issue
from lanternfish.archive.publisher_startup import PublisherStartup
from lanternfish.archive.subscriptions import Subscriptions
from lanternfish.client.client import RETRY_AFTER
from lanternfish.client.events import (
    Changed,
    Event,
    Holdings,
    Mirrored,
    NewEdition,
    Published,
    Reading,
    Sharing,
    Waiting,
)
from lanternfish.client.storage import Role
from lanternfish.client.task import Owner
from lanternfish.client.transfers import ResumeData, Transfer
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused
from lanternfish.store import SharedPath
from lanternfish.store.selection import some
from lanternfish.swarm.upload import Seeding

STOCK_INTERVAL = 5
FAILURE_SHOWN_FOR = 5  # so that the command which asked for a refused edition hears why
MAX_TITLE = 200  # of a mirrored catalogue, which a stranger chose


@dataclass(frozen=True, slots=True)
class _Edition:
    pointer: Pointer
    document: SharedPath
    catalogue: Catalogue
    offerings: list[sharing.Offering]  # one for each path


class Publication(Transfer):
    outcome = Published

    def __init__(self, owner: Owner, resume_data: ResumeData) -> None:
        super().__init__(owner, resume_data)
        self._edition: _Edition | None = None
        self._startup: PublisherStartup | None = None
        self._seedings: dict[str, Seeding] = {}  # by link
        self._earlier: list[Seeding | None] = []
        self._announced = self._published = False

    @property
    def roles(self) -> list[Role]:
        return ["catalogue", *super().roles]

    @property
    def fetches(self) -> bool:
        return False

    @property
    def settled(self) -> bool:
        return self._published

    @property
    def seeded(self) -> Collection[str]:
        return self.resume_data.links if self._published else []

    def stop(self, now: float) -> None:
        super().stop(now)
        for part in self._startup, *self._seedings.values(), *self._earlier:
            if part:
                part.close(now)
        self._edition, self._startup, self._seedings, self._earlier = None, None, {}, []
        self._announced = self._published = False

    def fail(self, message: str, now: float) -> None:
        """If a new edition could not be made, the client's next review starts the last edition again."""
        super().fail(message, now)
        asked = self.resume_data
        if asked.signed:
            asked.paths, asked.links = list(asked.signed), list(asked.signed.values())
            asked.path = asked.paths[0]
            asked.signed = {}
            self.failed_at = now - RETRY_AFTER + FAILURE_SHOWN_FOR

    def activity(self, now: float) -> dict[str, Any]:
        state = "seeding" if self._published else "announcing" if self._edition else "reading"
        return {
            "state": state,
            "sent_bytes": sum(s.status(now)["sent_bytes"] for s in self._seedings.values()),
        }

    def concerns(self, event: Event, link: str) -> bool:
        return link in self._seedings and self._is_of_a_seeding(event)

    def hear(self, event: Event, now: float) -> None:
        super().hear(event, now)
        if isinstance(event, Sharing):
            self._report_if_published()

    def _begin(self, now: float) -> None:
        for path in self.resume_data.paths:
            self.report(Reading(f"Reading {path}"))
        self._run("hashing", partial(self._issue, self._host.unix_time(now)), self._on_issued)

    def _issue(self, unix_time: float) -> _Edition:
        """Only its owner's asking makes a new edition. A restart keeps to the links that were signed."""
        asked, storage = self.resume_data, self._owner.storage
        signer, subscriptions, cache = storage.signer(), storage.subscriptions(), storage.folder("hashes")
        known = subscriptions.get(signer.uri)
        last = known and known.catalogue
        if not (title := asked.name or (last and last.title)):
            raise Refused("A new catalogue needs a title. Give one with --title.")
        rules = {
            path: sharing.unless_recorded(Path(path), cache, asked.rules_of(path)) for path in asked.paths
        }
        if asked.links and last:
            offerings = [
                sharing.resume(Path(path), cache, link, asked.public, rules[path])
                for path, link in zip(asked.paths, asked.links, strict=True)
            ]
            catalogue = last
        else:
            offerings = [sharing.offer(Path(path), cache, asked.public, rules[path]) for path in asked.paths]
            described = {item.name: item.description for item in last.collections} if last else {}
            room = min(MAX_NAMES_EACH, MAX_NAMES // len(offerings))
            items = {
                one.shared_path.manifest.uri: _item(
                    one.shared_path, asked.descriptions.get(path), described, room
                )
                for path, one in zip(asked.paths, offerings, strict=True)
            }
            publisher = (last.publisher if last else "") if asked.publisher is None else asked.publisher
            listed = tuple(sorted(items.values(), key=lambda item: (item.name, item.link)))
            catalogue = Catalogue(title, publisher, listed)
        pointer, document = issue(signer, catalogue, subscriptions, storage.folder("edition"), unix_time)
        return _Edition(pointer, document, catalogue, offerings)

    def _on_issued(self, edition: _Edition, now: float) -> None:
        resume_data, user, self._edition = self.resume_data, self._owner.user, edition
        resume_data.link, resume_data.name = str(CatalogueUri(edition.pointer.key)), edition.catalogue.title
        resume_data.links = [str(one.shared_path.manifest.uri) for one in edition.offerings]
        resume_data.signed = {}
        resume_data.total_bytes = resume_data.verified_bytes = sum(
            item.bytes for item in edition.catalogue.collections
        )
        for shared_path in edition.document, *(one.shared_path for one in edition.offerings):
            if (link := str(shared_path.manifest.uri)) not in self._seedings:
                self._seedings[link] = user.share(shared_path, now, public=resume_data.public)
        # As one event, since a command that begins to listen late hears only the last of each kind.
        notices = [_unserved(edition), *(one.notice for one in edition.offerings)]
        resume_data.notice = " ".join(filter(None, notices)) or None
        if resume_data.notice:
            self.report(Changed(resume_data.link, resume_data.notice))
        for offering in edition.offerings:
            self._earlier += [
                user.share_quietly(one.shared_path, now, public=one.public) for one in offering.earlier
            ]
        self._startup = PublisherStartup(user, edition.pointer, now, self._on_announced, self._on_outranked)
        self._owner.changed(now)

    def _on_announced(self, now: float) -> None:
        self._announced = True
        self._report_if_published()

    def _report_if_published(self) -> None:
        findable = self._announced and all(seeding.findable for seeding in self._seedings.values())
        if self._edition and findable and not self._published:
            self._published, pointer = True, self._edition.pointer
            uri = CatalogueUri(pointer.key)
            self.report(Published(str(uri), time_of(pointer.version), uri.fingerprint))

    def _on_outranked(self, newer: Pointer, now: float) -> None:
        def refuse(_: object, now: float) -> None:
            self.fail(
                f"Readers are offered a newer edition, of {date_of(newer.version)}, that this home did"
                " not know. If you made it, publish again. If not, first run `lanternfish catalogue rekey`.",
                now,
            )

        # Once the newer pointer is remembered, another try would outrank it. That is for the owner to decide.
        self._startup, self.resume_data.paused = None, True
        self._host.run("catalogues", lambda: self._owner.storage.subscriptions().see(newer), refuse, refuse)


def _unserved(edition: _Edition) -> str | None:
    """Names what the edition lists and this home does not serve, as when it was signed without the daemon."""
    served = {str(one.shared_path.manifest.uri) for one in edition.offerings}
    served |= {str(old.shared_path.manifest.uri) for one in edition.offerings for old in one.earlier}
    if names := [shown(item.name) for item in edition.catalogue.collections if item.link not in served]:
        return (
            f"The latest edition lists collections that are not served: {some(names, sharing.NAMES_SHOWN)}."
            " Run `lanternfish catalogue publish` again, with every path."
        )
    return None


def _item(shared_path: SharedPath, text: str | None, earlier: dict[str, str], room: int) -> Item:
    """`room` is in bytes, for the names of its files. A description lasts until it is replaced."""
    manifest, names = shared_path.manifest, []
    if text is None:
        text = bags.description(shared_path.path) or earlier.get(manifest.name, "")
    for file in manifest.files:
        name = "/".join(file.path)
        if (room := room - len(name.encode()) - 8) < 0:  # with its quotes and indentation
            break
        names.append(name)
    return Item(
        manifest.name, str(manifest.uri), len(manifest.files), manifest.total_bytes, text, tuple(names)
    )


class Mirror(Transfer):
    outcome = Mirrored

    def __init__(self, owner: Owner, resume_data: ResumeData) -> None:
        super().__init__(owner, resume_data)
        self._uri = CatalogueUri.parse(resume_data.link or "")
        resume_data.name = resume_data.name or self._uri.fingerprint
        self._mirror: CatalogueMirror | None = None
        self._complete = False
        self._counted_at = 0.0
        self._saved: dict[str, str] = {}  # where each whole collection lies, by link

    @property
    def settled(self) -> bool:
        return self._complete

    @property
    def seeded(self) -> Collection[str]:
        return self._saved.keys() if self._complete else []

    @property
    def places(self) -> list[str]:
        return [*self._saved.values()]

    def writes(self, link: str) -> bool:
        return link in self._listed

    def stop(self, now: float) -> None:
        super().stop(now)
        if self._mirror:
            self._mirror.close(now)
        self._mirror, self._complete = None, False

    def activity(self, now: float) -> dict[str, Any]:
        return {"state": "seeding" if self._complete else "downloading" if self._listed else "looking"}

    def concerns(self, event: Event, link: str) -> bool:
        return link == self.resume_data.link or link in self._listed

    def hear(self, event: Event, now: float) -> None:
        super().hear(event, now)
        if isinstance(event, NewEdition | Mirrored):
            self._complete = isinstance(event, Mirrored)
        elif isinstance(event, Holdings):
            self.resume_data.notice = event.message
        # That looks at every collection, so while thousands are being saved it is not done for each.
        due = isinstance(event, NewEdition | Mirrored | Holdings) or now >= self._counted_at + STOCK_INTERVAL
        if due and self._mirror and self._mirror.title is not None:
            self._counted_at = now
            self._take_stock(self._mirror)

    def _take_stock(self, mirror: CatalogueMirror) -> None:
        resume_data = self.resume_data
        resume_data.name = shown(mirror.title)[:MAX_TITLE] or resume_data.name
        resume_data.verified_bytes, resume_data.total_bytes = mirror.progress
        self._saved = {str(uri): str(path) for uri, path in mirror.saved.items()}

    def recap(self) -> list[Event]:
        """Only the catalogue's own events.

        The latest event of another kind would be about a random collection.
        """
        kept = NewEdition | Holdings | (Mirrored if self._complete else Waiting)
        return [event for event in super().recap() if self.error or isinstance(event, kept)]

    @property
    def _listed(self) -> frozenset[str]:
        return self._mirror.links if self._mirror else frozenset()

    def _begin(self, now: float) -> None:
        self._run("catalogues", self._prepare, self._on_prepared)

    def _prepare(self) -> Subscriptions:
        storage, folder = self._owner.storage, Path(self.resume_data.path)
        if not storage.missing_disk(folder):  # or else it is waited for
            folder.mkdir(parents=True, exist_ok=True)
            storage.remember_disk(folder)
        return storage.subscriptions()

    def _on_prepared(self, subscriptions: Subscriptions, now: float) -> None:
        asked, user = self.resume_data, self._owner.user
        self._mirror = CatalogueMirror(
            user, self._uri, subscriptions, Path(asked.path), now, public=asked.public, disk=asked.disk
        )
