"""The catalogues that a home follows, as the API shows them, and how many seed what they list."""

import base64
import contextlib
import re
from collections.abc import Sequence
from functools import partial
from typing import Annotated, Any

import msgspec

from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.covers import is_safe_cover
from lanternfish.archive.dublin_core import SEARCH_FILTERS
from lanternfish.archive.pointer import CatalogueUri, time_of
from lanternfish.archive.search import SearchIndex, count_facets, filtered, matching_names
from lanternfish.client.client import Client
from lanternfish.client.task import Errand
from lanternfish.client.tasks.errands import count_seeders
from lanternfish.client.tasks.subscriber import QUEUE, update_catalogues
from lanternfish.daemon.views import media_kind
from lanternfish.directory import Side
from lanternfish.library.choices import Followed
from lanternfish.library.requests import Count, Publish, Request, Subscribe, Unsubscribe
from lanternfish.library.subscriptions import Subscription, Subscriptions
from lanternfish.library.validation import catalogue_link, share_link
from lanternfish.runtime.errors import Refused

PATIENCE = 120  # for a catalogue
MAX_UPDATES = 64  # at once, counting failed ones that are still shown; more are refused
MAX_TITLE = 200  # characters of a title or a publisher's name; the rest is cut, since each result repeats it
NAMES_SHOWN = 5  # of each collection that is found
RECOUNT_AFTER = 3600
RECOUNT_FEW_AFTER = 120  # one that has just begun to be seeded may not have been announced yet
INDEX_QUEUE = "index"


class Search(Request, tag="search", frozen=True):
    """Asks for the collections that have some words, and that pass some filters."""

    words: str = ""
    catalogue: str | None = None
    link: str | None = None
    filters: dict[str, str] = msgspec.field(default_factory=dict)
    only_news: bool = False
    scarce_first: bool = False
    offset: Count = 0
    limit: Annotated[int, msgspec.Meta(ge=0, le=1000)] = 20


class Catalogues:
    """Updates, lists and searches the catalogues."""

    def __init__(self, client: Client) -> None:
        self.seeders: dict[str, int] = {}  # by link
        self.titles: dict[str, str] = {}  # of the listed collections, by link; replaced whole
        self._client = client
        self._host = client.host
        self._updates: dict[str, Errand] = {}  # the latest, by catalogue
        self._counts: dict[Side, Errand] = {}
        self._counted_at: dict[str, float] = {}
        # These belong to the index's job queue.
        self._indexed: dict[str, Followed] = {}
        self._known: list[Subscription] = []
        self._index = SearchIndex([])
        self.look_for([])
        client.host.spawn(self._keep_indexed())

    async def describe(self) -> Sequence[dict[str, Any]]:
        # An update that has ended by now has its edition among those that are read next.
        updates = {link: errand.error for link, errand in self._unfinished_updates().items()}
        known = {str(one.uri): one for one in await self._host.job(INDEX_QUEUE, self._refresh)}
        transfers = self._client.transfers.values()
        own = {task.link for task in transfers if isinstance(task.transfer.request, Publish)}
        return [
            _heading(link, known.get(link))
            | {"yours": link in own, "counting": self._is_counting(Side.DOWNLOAD)}
            | {"updating": link in updates and not updates[link], "error": updates.get(link)}
            for link in {**known, **updates}
        ]

    async def subscribe(self, request: Subscribe) -> None:
        link = catalogue_link(request.link)
        self.require_room([link])
        await self._client.commit(partial(self._client.library.follow, request))
        self._begin_update(link)

    def require_room(self, links: Sequence[str]) -> None:
        if len(self._unfinished_updates().keys() | links) > MAX_UPDATES:
            raise Refused("Too many catalogues are being looked for. Remove those that were not found.")

    def look_for(self, links: Sequence[str]) -> None:
        """Looks for the newest edition of these catalogues, and of those that have never arrived."""
        awaited = [link for link, followed in self._client.choices.catalogues.items() if followed.awaited]
        for link in list(dict.fromkeys([*links, *awaited]))[:MAX_UPDATES]:
            self._begin_update(link)

    async def unsubscribe(self, request: Unsubscribe) -> None:
        link = catalogue_link(request.link)
        was_updating = link in self._unfinished_updates()
        self._end_update(link)
        try:
            # On the update's own queue, so that its last write cannot bring the catalogue back.
            await self._client.commit(partial(self._client.library.follow, request), QUEUE)
        except Refused:
            if was_updating:
                self._begin_update(link)
            raise

    async def search(self, asked: Search) -> dict[str, Any]:
        if asked.filters.keys() - SEARCH_FILTERS:
            raise Refused(f"There is no such filter. The filters are {', '.join(SEARCH_FILTERS)}.")
        return await self._host.job(INDEX_QUEUE, partial(self._search, asked))

    async def count_seeders(self, catalogue: str | None) -> None:
        """Counts the seeders of a whole catalogue, or of what this home seeds.

        Counting only a search's results would reveal the search.
        """
        if catalogue:
            known = await self._host.job(INDEX_QUEUE, self._refresh)
            if not (edition := next((one.catalogue for one in known if str(one.uri) == catalogue), None)):
                raise Refused("That catalogue has not arrived. Subscribe to it first.")
            side, links = Side.DOWNLOAD, [item.link for item in edition.collections]
        else:  # we ask about what we seed through the seeding side's relays
            side, links = (
                Side.SEED,
                [link for task in self._client.transfers.values() for link in task.seeded],
            )
        if (links := list(filter(self._is_stale, links))) and not self._is_counting(side):
            if side in self._counts:
                self._client.end(self._counts[side], self._host.now)
            self._counted_at |= dict.fromkeys(links, self._host.now)
            self._counts[side] = self._client.begin(partial(count_seeders, links, self.seeders), side)

    def _is_counting(self, side: Side) -> bool:
        return side in self._counts and not (self._counts[side].finished or self._counts[side].error)

    def _is_stale(self, link: str) -> bool:
        wait = RECOUNT_AFTER if self.seeders.get(link) else RECOUNT_FEW_AFTER
        return link not in self._counted_at or self._host.now >= self._counted_at[link] + wait

    def _begin_update(self, link: str) -> None:
        self._end_update(link)
        self._updates[link] = self._client.begin(partial(update_catalogues, [link], PATIENCE))

    def _end_update(self, link: str) -> None:
        if errand := self._updates.pop(link, None):
            self._client.end(errand, self._host.now)

    def _unfinished_updates(self) -> dict[str, Errand]:
        for link in [link for link, errand in self._updates.items() if errand.finished]:
            self._end_update(link)
        return self._updates

    async def _keep_indexed(self) -> None:
        """A large index takes a second or two to build, so that is not left to the first search."""
        while True:
            seen = self._client.choices.catalogues
            with contextlib.suppress(Exception):  # whoever asks for the list is told what is wrong
                await self._host.job(INDEX_QUEUE, self._refresh)
            await self._client.news.until(partial(lambda seen: self._client.choices.catalogues != seen, seen))

    # The rest runs on the index's job queue.

    def _refresh(self) -> Sequence[Subscription]:
        """Other commands may write to the database, so it is asked each time what it holds."""
        database = self._client.library.database
        if (followed := database.read().catalogues) != self._indexed:
            known = Subscriptions(database).all()
            if _editions(known) != _editions(self._known):
                self._index = SearchIndex(_editions(known))
                self.titles = {hit.item.link: _title(hit.item) for hit in reversed(self._index.hits)}
            self._known, self._indexed = known, followed
        return self._known

    def _search(self, asked: Search) -> dict[str, Any]:
        known = [one for one in self._refresh() if one.catalogue]
        headings, news = (
            [_heading(str(one.uri), one) for one in known],
            [one.news_by_place() for one in known],
        )
        within = asked.catalogue and catalogue_link(asked.catalogue)
        link = asked.link and share_link(asked.link)
        hits = [
            hit
            for hit in filtered(self._index.search(asked.words), asked.filters)
            if (not within or headings[hit.catalogue]["link"] == within)
            and (not link or hit.item.link == link)
            and (not asked.only_news or hit.place in news[hit.catalogue])
        ]
        if not asked.words.strip():
            hits.sort(key=lambda hit: _natural(self.titles[hit.item.link]))
        if asked.scarce_first:
            hits.sort(key=lambda hit: self.seeders.get(hit.item.link, 1.5))
        found = []
        for at, item, place, _ in hits[asked.offset : asked.offset + asked.limit]:
            heading, names = headings[at], matching_names(item, asked.words)[:NAMES_SHOWN]
            about = item.dublin_core()
            found.append(
                {key: getattr(item, key) for key in ("name", "link", "files", "bytes", "description")}
                | {"title": about.title or item.name, "about": about.stated(), "cover": _cover_url(item)}
                | {"catalogue": heading["title"], "catalogue_link": heading["link"]}
                | {"publisher": heading["publisher"], "signer": heading["signer"]}
                | {"seeders": self.seeders.get(item.link), "news": news[at].get(place)}
                | {"names": [{"path": name, "media": media_kind(name)} for name in names]}
            )
        facets = {
            name: [{"value": value, "count": count} for value, count in values]
            for name, values in count_facets(hits).items()
        }
        return {"matches": len(hits), "facets": facets, "collections": found}


def _title(item: CatalogueEntry) -> str:
    return (item.dublin_core().title or item.name)[:MAX_TITLE]


def _natural(title: str) -> str:
    """A key by which "Box 2" comes before "box 10"."""
    return re.sub("[0-9]+", lambda number: number[0].zfill(10), title.casefold())


def _cover_url(item: CatalogueEntry) -> str | None:
    if not (item.cover and is_safe_cover(item.cover)):
        return None
    return f"data:image/jpeg;base64,{base64.b64encode(item.cover).decode()}"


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
        "news": known and known.news and known.news.counts(),
    }
