"""The catalogues that a home follows, as the API shows them, and how many seed what they list."""

import contextlib
import threading
from collections.abc import Sequence
from functools import partial
from typing import Any

from lanternfish.archive.catalogue import Catalogue
from lanternfish.archive.pointer import CatalogueUri, time_of
from lanternfish.archive.search import Index, matching_names
from lanternfish.archive.subscriptions import Subscription
from lanternfish.client.errands import Census, CountSeeders, Errand, UpdateCatalogues
from lanternfish.daemon.library import Library
from lanternfish.daemon.views import media_kind
from lanternfish.runtime.errors import Refused

PATIENCE = 120  # for a catalogue
MAX_UPDATES = 64  # at once, counting failed ones that are still shown; more are refused
MAX_TITLE = 200  # characters of a title or a publisher's name; the rest is cut, since each result repeats it
NAMES_SHOWN = 5  # of each collection that is found
RECOUNT_AFTER = 3600
RECOUNT_FEW_AFTER = 120  # one that has just begun to be seeded may not have been announced yet


class Catalogues:
    """Its public methods block."""

    def __init__(self, library: Library) -> None:
        self._driver = library.session.driver
        self._client = library.session.client
        self._reading = threading.Lock()  # guards the next three
        self._versions: object = None
        self._known: list[Subscription] = []
        self._index = Index([])
        # These belong to the loop, though anybody may look up a count.
        self._updates: dict[str, Errand] = {}  # the latest, by catalogue
        self._censuses: dict[bool, Errand] = {}  # by whether they are of what this home seeds
        self._counted_at: dict[str, float] = {}
        self.seeders: dict[str, int] = {}  # by link
        library.watchers.append(self._on_change)
        with contextlib.suppress(OSError, Refused):  # whoever asks for the list is told what is wrong
            for uri in self._client.storage.subscriptions().awaited()[:MAX_UPDATES]:
                self._driver.post(partial(self._begin_update, str(uri)))
        written = library.session.storage.subscriptions_written
        threading.Thread(target=self._keep_indexed, args=[written], daemon=True).start()

    def list(self) -> Sequence[dict[str, Any]]:
        def look(now: float) -> tuple[dict[str, str | None], set[str | None], bool]:
            own = {one.link for one in self._client.transfers.values() if one.resume_data.kind == "publish"}
            updates = {link: errand.error for link, errand in self._updates.items()}
            return updates, own, False in self._censuses

        updates, own, counting = self._driver.call(look)
        with self._reading:
            known = {str(one.uri): one for one in self._refresh()}
        return [
            _heading(link, known.get(link))
            | {"yours": link in own, "counting": counting}
            | {"updating": link in updates and not updates[link], "error": updates.get(link)}
            for link in {**known, **updates}
        ]

    def update(self, uri: CatalogueUri) -> None:
        """Looks for its newest edition. Until the first has arrived, so does each start of the daemon."""
        self._driver.call(partial(self._begin_update, str(uri)))
        self._client.storage.subscriptions().expect(uri)

    def drop(self, uri: CatalogueUri) -> None:
        def forget(now: float) -> None:
            if self._client.with_link(str(uri)):
                raise Refused("This home publishes or mirrors that catalogue. Remove that first.")
            self._forget(str(uri), now)
            # Behind whatever the update had still to write.
            self._driver.host.run("catalogues", idle.set, lambda _, now: None)

        idle = threading.Event()
        self._driver.call(forget)
        idle.wait()
        self._client.storage.subscriptions().drop(uri)

    def search(self, query: str, within: str | None, scarce: bool, offset: int, limit: int) -> dict[str, Any]:
        with self._reading:
            headings = [_heading(str(one.uri), one) for one in self._refresh() if one.catalogue]
            hits = self._index.search(query)
        if within:
            hits = [hit for hit in hits if headings[hit.catalogue]["link"] == within]
        if scarce:
            hits = sorted(hits, key=lambda hit: self.seeders.get(hit.item.link, 1.5))
        found = []
        for at, item in hits[offset : offset + limit]:
            names = matching_names(item, query)[:NAMES_SHOWN]
            found.append(
                {key: getattr(item, key) for key in ("name", "link", "files", "bytes", "description")}
                | {"catalogue": headings[at]["title"], "signer": headings[at]["signer"]}
                | {"seeders": self.seeders.get(item.link)}
                | {"names": [{"path": name, "media": media_kind(name)} for name in names]}
            )
        return {"matches": len(hits), "collections": found}

    def count_seeders(self, uri: CatalogueUri | None) -> None:
        """Counts the seeders of a whole catalogue, or of what this home seeds.

        Counting only a search's results would reveal the search.
        """

        def begin(now: float) -> None:
            seeded = (link for one in self._client.transfers.values() for link in one.seeded)
            links = [link for link in (listed if uri else seeded) if self._is_stale(link, now)]
            if links and (own := uri is None) not in self._censuses:
                self._counted_at |= dict.fromkeys(links, now)
                self._censuses[own] = self._client.begin(CountSeeders(links, own), now)

        known = uri and self._client.storage.subscriptions().get(uri)
        if uri and not (known and known.catalogue):
            raise Refused("That catalogue has not arrived. Subscribe to it first.")
        listed = [item.link for item in known.catalogue.collections] if known and known.catalogue else []
        self._driver.call(begin)

    def _is_stale(self, link: str, now: float) -> bool:
        wait = RECOUNT_AFTER if self.seeders.get(link) else RECOUNT_FEW_AFTER
        return link not in self._counted_at or now >= self._counted_at[link] + wait

    def _keep_indexed(self, written: threading.Event) -> None:
        """A large index takes a second or two to build, so that is not left to the first search."""
        while True:
            written.clear()
            with contextlib.suppress(OSError, Refused), self._reading:
                self._refresh()
            written.wait()

    def _refresh(self) -> Sequence[Subscription]:
        """Commands and mirrors write to the same file, so it is asked each time what it holds."""
        subscriptions = self._client.storage.subscriptions()
        if (versions := subscriptions.versions()) != self._versions:
            known = list(filter(None, map(subscriptions.get, subscriptions.links())))
            if _editions(known) != _editions(self._known):
                self._index = Index(_editions(known))
            self._known, self._versions = known, versions
        return self._known

    def _begin_update(self, link: str, now: float) -> None:
        self._forget(link, now)
        if len(self._updates) >= MAX_UPDATES:
            raise Refused("Too many catalogues are being looked for. Remove those that were not found.")
        self._updates[link] = self._client.begin(UpdateCatalogues([link], PATIENCE), now)

    def _forget(self, link: str, now: float) -> None:
        if errand := self._updates.pop(link, None):
            self._client.remove(errand, now)

    def _on_change(self, now: float) -> None:
        for link in [link for link, errand in self._updates.items() if errand.finished]:
            self._forget(link, now)
        for own in True, False:
            census = self._censuses.get(own)
            if isinstance(census, Census) and (census.finished or census.error):
                self.seeders |= census.seeders
                self._client.remove(self._censuses.pop(own), now)


def _editions(known: Sequence[Subscription]) -> list[Catalogue]:
    return [one.catalogue for one in known if one.catalogue]


def _heading(link: str, known: Subscription | None) -> dict[str, Any]:
    catalogue = known and known.catalogue
    return {
        "link": link,
        "signer": CatalogueUri.parse(link).fingerprint,
        "title": catalogue and catalogue.title[:MAX_TITLE],
        "publisher": catalogue and catalogue.publisher[:MAX_TITLE],
        "collections": catalogue and len(catalogue.collections),
        "edition": known and known.version and time_of(known.version),
        "newest_edition": known and time_of(known.newest.version),
    }
