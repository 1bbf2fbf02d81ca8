"""The catalogues that a home follows, each with the newest pointer that it has ever seen.

That memory is all that stands between a reader and an old edition passed off as new. So it is durable before
it is acted on, and only moves forwards, even when several commands use it at once.
"""

from dataclasses import dataclass

from msgspec.structs import replace

from lanternfish.archive.catalogue import Catalogue, EditionChanges
from lanternfish.archive.pointer import CatalogueUri, Pointer
from lanternfish.library.choices import Choices, Followed
from lanternfish.library.database import Database


@dataclass(frozen=True, slots=True)
class Subscription:
    """What is known of one catalogue."""

    uri: CatalogueUri
    newest: Pointer
    version: int | None  # of the edition that is held, which may be older than the newest
    catalogue: Catalogue | None
    news: EditionChanges | None = None

    @property
    def up_to_date(self) -> bool:
        return self.version == self.newest.version

    def news_by_place(self) -> dict[int, str]:
        """For each collection that is "new" or "changed", by its place in the catalogue, which of the two."""
        return (
            dict.fromkeys(self.news.new, "new") | dict.fromkeys(self.news.changed, "changed")
            if self.news
            else {}
        )


class Subscriptions:
    """The `catalogues` table, with its pointers and documents decoded."""

    def __init__(self, database: Database) -> None:
        self._database = database

    def all(self) -> list[Subscription]:
        links = self._database.read().catalogues
        return list(filter(None, (self.get(CatalogueUri.parse(link)) for link in links)))

    def get(self, uri: CatalogueUri) -> Subscription | None:
        """A catalogue of which a pointer has been seen. An edition that is damaged counts as not held."""
        followed = self._database.read().catalogues.get(str(uri))
        if not (followed and followed.newest):
            return None
        newest = Pointer.decode(uri, followed.newest)
        if document := followed.document and self._database.document(followed.document):
            return Subscription(uri, newest, followed.version, Catalogue.decode(document), followed.news)
        return Subscription(uri, newest, None, None)

    def see(self, pointer: Pointer, catalogue: Catalogue | None = None) -> None:
        """Remembers a pointer, and its edition if that is given, unless newer ones are known."""
        with self._database.transaction() as draft:
            self.see_in(draft, pointer, catalogue)

    def see_in(self, draft: Choices, pointer: Pointer, catalogue: Catalogue | None) -> None:
        uri = CatalogueUri(pointer.key)
        followed = draft.catalogues.get(str(uri), Followed())
        if not followed.newest or Pointer.decode(uri, followed.newest).version < pointer.version:
            followed = replace(followed, newest=pointer.encode())
        if catalogue and (followed.version or 0) <= pointer.version:
            document = self._database.add_document(catalogue.encode())
            if followed.document not in (None, document):
                held = followed.document and self._database.document(followed.document)
                followed = replace(
                    followed, news=catalogue.news_since(Catalogue.decode(held)) if held else None
                )
            followed = replace(followed, version=pointer.version, document=document, awaited=False)
        draft.catalogues[str(uri)] = followed
