"""Stores the subscribed catalogues, each with the newest signed pointer that has ever been seen for it.

That pointer is the only defence against a rollback attack, in which an old edition is presented as the
newest. So it is made durable before it is used, and its version never decreases, even when several commands
update it at once.

The catalogues are also the program's only source for which collection is a newer edition of which. Names
prove nothing, because anybody can give a folder any name.
"""

import contextlib
import hashlib
import threading
from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass
from itertools import islice
from typing import Literal, NamedTuple
from weakref import WeakValueDictionary

from msgspec.structs import replace

from lanternfish import system
from lanternfish.archive.catalogue import (
    Catalogue,
    CatalogueEntry,
    EditionChanges,
    entry_with_link,
    lists_link,
)
from lanternfish.archive.dublin_core import DublinCore
from lanternfish.archive.file_descriptions import PartReader
from lanternfish.archive.news import gathered_news, withdrawn_names
from lanternfish.archive.pointer import (
    CatalogueUri,
    SignedEditionPointer,
    format_version_date,
    unix_time_of_version,
)
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.database import Database
from lanternfish.library.records import SubscriptionRecord
from lanternfish.library.rows import document_digest
from lanternfish.manifest.names import composed
from lanternfish.runtime.errors import Refused
from lanternfish.wire import Malformed

# The catalogues that are in use, by their documents' digests. One can take 100 MB, so its users share it.
_DECODED: WeakValueDictionary[str, Catalogue] = WeakValueDictionary()
_WHOLE_EDITIONS_LOCK = threading.Lock()
# Beyond this many links that one catalogue has stopped listing, the oldest are forgotten.
MAX_FORMER_LINKS = 5000

# Why a catalogue is fetched: to subscribe to it, to open a lasting link, or only if it is followed already.
FetchPurpose = Literal["subscribe", "cite", "update"]


@contextlib.contextmanager
def holding_whole_editions() -> Iterator[None]:
    """Lets one job at a time have whole editions in memory. Enter it before taking the database's locks."""
    with _WHOLE_EDITIONS_LOCK:
        system.release_free_memory()  # What earlier jobs have freed on other threads can be 100 MiB.
        yield


class NewerEdition(NamedTuple):
    """The link that a catalogue now gives for one of its entries."""

    link: str
    catalogue: str


@dataclass(frozen=True, slots=True)
class Subscription:
    """A subscribed catalogue: its newest known pointer, and the edition that has been downloaded."""

    uri: CatalogueUri
    newest: SignedEditionPointer
    # The version of the downloaded edition, which may be older than the newest known one.
    version: int | None
    catalogue: Catalogue | None
    news: EditionChanges | None = None
    withdrawn_names: tuple[str, ...] = ()
    waived_version: int = 0
    lacks_descriptions: bool = False

    @property
    def has_newest_edition(self) -> bool:
        return self.version == self.newest.version

    def change_status_by_index(self) -> dict[int, str]:
        """Maps the index of each new or changed collection in the catalogue to "new" or "changed"."""
        return (
            dict.fromkeys(self.news.new, "new") | dict.fromkeys(self.news.changed, "changed")
            if self.news
            else {}
        )


class SubscriptionTable:
    """Reads and updates the database's table of subscribed catalogues."""

    def __init__(self, database: Database) -> None:
        self._database = database

    def list_all(self) -> list[Subscription]:
        links = self._database.read_snapshot().catalogues
        return list(filter(None, (self.get(CatalogueUri.parse(link)) for link in links)))

    def get(self, uri: CatalogueUri, earlier: Subscription | None = None) -> Subscription | None:
        """Returns a subscription, or None if no pointer has been seen for the catalogue yet.

        A stored edition that is damaged is treated as not downloaded. If `earlier` has the stored
        edition, its catalogue is used, which saves decoding it again.
        """
        followed = self._database.read_snapshot().catalogues.get(str(uri))
        if not (followed and followed.newest):
            return None
        newest = SignedEditionPointer.decode(uri, followed.newest)
        same = earlier.catalogue if earlier and earlier.version == followed.version else None
        if catalogue := same or self.load_edition(followed.document):
            news = followed.gathered_news or followed.news
            return Subscription(
                uri,
                newest,
                followed.version,
                catalogue,
                news,
                followed.withdrawn_names,
                followed.waived_version,
                followed.lacks_descriptions,
            )
        return Subscription(uri, newest, None, None)

    def store_if_newer(
        self,
        pointer: SignedEditionPointer,
        catalogue: Catalogue | None = None,
        purpose: FetchPurpose = "subscribe",
        *,
        may_add: bool = True,
    ) -> None:
        """Stores a pointer, and its edition if given, unless newer ones are stored already.

        Without `may_add`, nothing is stored for a catalogue that is not followed.
        """
        with self._database.transaction() as draft:
            if may_add or str(CatalogueUri(pointer.key)) in draft.catalogues:
                self.store_if_newer_in_transaction(draft, pointer, catalogue, purpose)

    def stored_document(self, uri: CatalogueUri) -> bytes | None:
        """Returns the stored edition's bytes. They were encoded anew, so they may differ from its file."""
        followed = self._database.read_snapshot().catalogues.get(str(uri))
        return self._database.load_document(followed.document) if followed and followed.document else None

    def is_followed(self, uri: CatalogueUri) -> bool:
        return str(uri) in self._database.read_snapshot().catalogues

    def note_news_seen(self, versions: Mapping[str, int | None]) -> None:
        """Lets the next edition of each catalogue replace its news, if its version is the one that was seen.

        A home that cannot be written keeps the news for longer.
        """

        def unseen(followed: Mapping[str, SubscriptionRecord]) -> list[str]:
            shown = (link for link, one in followed.items() if one.news and versions.get(link) == one.version)
            return [link for link in shown if not followed[link].is_news_seen]

        with contextlib.suppress(OSError, Refused):
            if unseen(self._database.read_snapshot().catalogues):
                with self._database.transaction() as draft:
                    for link in unseen(draft.catalogues):
                        draft.catalogues[link] = replace(draft.catalogues[link], is_news_seen=True)

    def waived_version(self, uri: CatalogueUri) -> int:
        followed = self._database.read_snapshot().catalogues.get(str(uri))
        return followed.waived_version if followed else 0

    def serve_held_edition(self, uri: CatalogueUri, edition: int) -> None:
        """Lets mirrors and gateways serve the edition of this date, despite those that are known to be newer.

        A later edition that may have withdrawn something stops them again.
        """
        with self._database.transaction() as draft:
            followed = draft.catalogues.get(str(uri))
            if not (followed and followed.newest and followed.version):
                raise Refused("This home has no edition of that catalogue.")
            if edition != (held := unix_time_of_version(followed.version)):
                raise Refused(
                    f"This home can serve only the edition that it has, which is {held},"
                    f" of {format_version_date(followed.version)}."
                )
            newest = SignedEditionPointer.decode(uri, followed.newest)
            draft.catalogues[str(uri)] = replace(followed, waived_version=newest.version)

    def store_if_newer_in_transaction(
        self,
        draft: LibrarySnapshot,
        pointer: SignedEditionPointer,
        catalogue: Catalogue | None,
        purpose: FetchPurpose = "subscribe",
        *,
        is_own: bool = False,
    ) -> None:
        """An edition that `is_own` has just been signed here, so its descriptions are in the database."""
        uri = CatalogueUri(pointer.key)
        followed = draft.catalogues.get(str(uri), SubscriptionRecord(is_only_cited=True))
        if purpose == "subscribe":
            followed = replace(followed, is_only_cited=False)
        if not followed.newest or SignedEditionPointer.decode(uri, followed.newest).version < pointer.version:
            followed = replace(followed, newest=pointer.encode())
        if catalogue and (followed.version or 0) <= pointer.version:
            # It is encoded twice, so that its bytes are never in memory beside both decoded editions.
            document = followed.document and document_digest(catalogue.encode())
            if followed.document != document:
                system.release_free_memory()
                followed = self._with_news(followed, catalogue)
                system.release_free_memory()
            if not (document and document == followed.document and self._database.load_document(document)):
                document = self._database.add_document(catalogue.encode())
            _DECODED.setdefault(document, catalogue)
            parts = catalogue.description_parts() if catalogue.descriptions else ()
            is_lacking = followed.lacks_descriptions or not {*parts} <= {*followed.description_parts}
            followed = replace(
                followed,
                version=pointer.version,
                document=document,
                awaited=False,
                descriptions=catalogue.descriptions or None,
                description_parts=parts,
                lacks_descriptions=bool(parts) and is_lacking and not is_own,
            )
        draft.catalogues[str(uri)] = followed

    def _with_news(self, followed: SubscriptionRecord, catalogue: Catalogue) -> SubscriptionRecord:
        """Records how a new edition differs from the one that is held."""
        held = self.load_edition(followed.document)
        system.release_free_memory()  # That of its bytes, which the comparison would not use again.
        news = catalogue.changes_since(held) if held else None
        unseen = None if followed.is_news_seen else followed.gathered_news or followed.news
        return replace(
            _with_former_links(followed, held or catalogue, catalogue),
            news=news,
            gathered_news=gathered_news(unseen, held, news, catalogue) if unseen and held and news else None,
            is_news_seen=False,
            withdrawn_names=withdrawn_names(held or catalogue, catalogue),
        )

    def store_descriptions(self, catalogue: str, companion: str, parts: Iterable[bytes]) -> None:
        """Stores the parts that were lacking, unless another edition has arrived meanwhile."""
        with self._database.transaction() as draft:
            if (followed := draft.catalogues.get(catalogue)) and followed.descriptions == companion:
                for part in parts:
                    self._database.add_document(part)
                draft.catalogues[catalogue] = replace(followed, lacks_descriptions=False)

    def previews_in_edition(self, document: str | None, link: str) -> str | None:
        """Returns the link of a collection's previews, if a stored edition names one."""
        entry = entry_with_link((document and self._database.load_document(document)) or b"", link)
        return entry.previews.companion if entry and entry.link == link and entry.previews else None

    def describe_files(self, link: str, catalogues: Collection[str] | None = None) -> dict[str, DublinCore]:
        """Returns what the first of these catalogues that describes a collection's files says of them."""
        for catalogue, followed in self._database.read_snapshot().catalogues.items():
            if (
                followed.document
                and followed.descriptions
                and (catalogues is None or catalogue in catalogues)
            ):
                entry = entry_with_link(self._database.load_document(followed.document) or b"", link)
                if entry and entry.link == link and entry.described:
                    lines = PartReader().read(self._database.load_document(entry.described.part) or b"")
                    return {one.file: one.truncated_to_limits() for one in lines}
        return {}

    def find_newer_editions(self, links: Iterable[str]) -> dict[str, NewerEdition]:
        """Returns the current edition of each of these links that has been replaced.

        Any catalogue can list any link. So a link counts as replaced only if every followed catalogue that
        has listed it now gives the same other link for that entry.
        """
        followed, found = self._database.read_snapshot().catalogues, {}
        for link in links:
            claims = {
                record.former_links[link]: catalogue
                for catalogue, record in followed.items()
                if link in record.former_links
            }
            if len(claims) == 1 and (newer := next(iter(claims))):
                found[link] = NewerEdition(newer, claims[newer])
        for record in followed.values():
            if record.document and (unsure := [link for link in found if link not in record.former_links]):
                document = self._database.load_document(record.document) or b""
                for link in (link for link in unsure if lists_link(document, link)):
                    del found[link]
        return found

    def find_earlier_editions(self, link: str) -> set[str]:
        """Returns the links of which this one is the current edition."""
        followed = self._database.read_snapshot().catalogues.values()
        former = {old for record in followed for old, now in record.former_links.items() if now == link}
        return {*self.find_newer_editions(former)}

    def may_be_named(self, link: str, name: str) -> bool:
        """Whether a link that has replaced another has this name, as far as the catalogues say."""
        followed = self._database.read_snapshot().catalogues.values()
        return all(composed(one.successors_names.get(link, name)) == composed(name) for one in followed)

    def load_edition(self, digest: str | None) -> Catalogue | None:
        """Returns a stored edition, or None if it is damaged. A daemon must not hold on to it."""
        if digest and (document := self._database.load_document(digest)):
            # An earlier release may have stored a catalogue that this one refuses.
            with contextlib.suppress(Malformed):
                return _DECODED.get(digest) or _DECODED.setdefault(digest, Catalogue.decode(document))
        return None


def why_edition_may_not_be_served(newest: SignedEditionPointer, held: int, waived: int) -> str | None:
    """Says why a mirror or gateway that has the edition of version `held` must not serve all of it, if so."""
    if newest.only_adds_to(max(held, waived)):
        return None
    what = "what it concerns is not" if newest.names_changes_since(max(held, waived)) else "no collection is"
    return (
        f"the edition of {format_version_date(newest.version)} may have withdrawn something, and has not"
        f" arrived, so {what} served. If its publisher has gone for good, run `lanternfish catalogue"
        f" serve {CatalogueUri(newest.key).fingerprint} {unix_time_of_version(held)}`"
    )


def describe_replacement(newer_link: str) -> str:
    return f"This link is to an edition that its publisher has replaced. The newer one is {newer_link}"


def _with_former_links(record: SubscriptionRecord, held: Catalogue, new: Catalogue) -> SubscriptionRecord:
    """An entry that was taken down is recognised by its id or lasting name when it is listed again."""
    former = _former_links(record.former_links, held, new)
    gone = [link for link, now in former.items() if now is None]
    last_links = {record.former_links.get(link) or link for link in gone}
    last_names = {_hash_of_name(one) for one in held.collections if one.link in last_links}
    were_listed = {link: names for names, link in _links_by_names(held, last_names).items()}
    listed, dropped = _links_by_names(new, {*record.dropped_names.values()}), {}
    for link in gone:
        if names := record.dropped_names.get(link):
            former[link] = listed.get(names)
        if not former[link] and (names := names or were_listed.get(record.former_links.get(link) or link)):
            dropped[link] = names
    successors = {*former.values()}
    named = {one.link: one.name for one in new.collections if one.link in successors}
    return replace(record, former_links=former, dropped_names=dropped, successors_names=named)


def _hash_of_name(entry: CatalogueEntry, *, by_id: bool = True) -> str:
    if by_id and entry.id:
        return entry.id
    return hashlib.sha256(ascii(entry.lasting_name).encode()).hexdigest()[:16]


def _links_by_names(catalogue: Catalogue, wanted: set[str]) -> dict[str, str]:
    """Returns the link for each wanted hash of a name that exactly one entry has."""
    links: dict[str, str | None] = {}
    for entry in catalogue.collections if wanted else ():
        for names in wanted & {_hash_of_name(entry), _hash_of_name(entry, by_id=False)}:
            links[names] = None if names in links else entry.link
    return {names: link for names, link in links.items() if link}


def _former_links(known: dict[str, str | None], held: Catalogue, new: Catalogue) -> dict[str, str | None]:
    """Brings a subscription's `former_links` from the edition that was held up to the new one."""
    dropped, listed = new.links_dropped_since(held), {item.link for item in new.collections}
    former = {link: now and dropped.get(now, now) for link, now in known.items() if link not in listed}
    former |= dropped
    latest = islice(former.items(), max(0, len(former) - MAX_FORMER_LINKS), None)
    return {link: now if now in listed else None for link, now in latest}
