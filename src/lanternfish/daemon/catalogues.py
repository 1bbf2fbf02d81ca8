"""The API methods for subscribed catalogues: updating, listing, searching and counting seeders."""

import base64
import contextlib
import math
import re
from collections.abc import Sequence
from functools import partial
from typing import Annotated, Any

import msgspec

from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.dublin_core import SEARCH_FILTERS
from lanternfish.archive.pointer import CatalogueUri, unix_time_of_version
from lanternfish.archive.search import (
    SearchIndex,
    apply_search_filters,
    count_facets,
    file_names_matching_query,
)
from lanternfish.client.client import Client
from lanternfish.client.task import OneShotTask
from lanternfish.client.tasks.one_shots import count_seeders
from lanternfish.client.tasks.subscriber import CATALOGUE_JOB_QUEUE, update_catalogues
from lanternfish.daemon.views import media_kind_of_file
from lanternfish.directory import Side
from lanternfish.library.choices import SubscriptionRecord
from lanternfish.library.requests import (
    NonNegativeCount,
    PublishCatalogueRequest,
    Request,
    SubscribeToCatalogue,
    UnsubscribeFromCatalogue,
)
from lanternfish.library.subscriptions import Subscription, SubscriptionTable
from lanternfish.library.validation import normalise_catalogue_link, normalise_share_link
from lanternfish.runtime.errors import Refused

UPDATE_TIMEOUT_S = 120  # Seconds to wait for a catalogue's newest edition before reporting a failure.
# The most catalogue updates at once, including failed ones that are still displayed. Further ones are
# refused.
MAX_CONCURRENT_UPDATES = 64
# A title or publisher's name is truncated to this many characters, since every search result repeats it.
MAX_TITLE_CHARACTERS = 200
MAX_NAMES_SHOWN = 5  # The most matching file names returned for each collection in a search result.
# A collection's seeders are counted again after this many seconds.
RECOUNT_SEEDERS_AFTER_S = 3600
# A count of zero seeders is repeated sooner, because a new seeder may not have been announced yet.
RECOUNT_NO_SEEDERS_AFTER_S = 120
SEARCH_INDEX_JOB_QUEUE = "index"


class SearchCatalogues(Request, tag="search", frozen=True):
    """An API request to search the subscribed catalogues by words and filters."""

    words: str = ""
    catalogue: str | None = None
    link: str | None = None
    filters: dict[str, str] = msgspec.field(default_factory=dict)
    only_news: bool = False
    scarce_first: bool = False
    offset: NonNegativeCount = 0
    limit: Annotated[int, msgspec.Meta(ge=0, le=1000)] = 20


class CatalogueService:
    """Updates, lists and searches the catalogues to which the user subscribes."""

    def __init__(self, client: Client) -> None:
        self.seeders: dict[str, int] = {}  # The most recently counted number of seeders, by collection link.
        # The same for the collections that this node seeds, counting only seeders that have every piece.
        self.complete_seeders: dict[str, int] = {}
        # The title of each listed collection, by link. Another thread replaces the whole mapping at once.
        self.titles: dict[str, str] = {}
        self._client = client
        self._host = client.host
        self._updates: dict[str, OneShotTask] = {}  # The most recent update task of each catalogue, by link.
        self._counts: dict[Side, OneShotTask] = {}
        self._counted_at: dict[tuple[Side, str], float] = {}
        # The following three attributes are used only by jobs on the search index's queue.
        self._indexed: dict[str, SubscriptionRecord] = {}
        self._known: list[Subscription] = []
        self._index = SearchIndex([])
        self.start_updates([])
        client.host.spawn(self._keep_indexed())

    async def describe_subscriptions(self) -> Sequence[dict[str, Any]]:
        # Take the list of unfinished updates before reading the database. An update that has already finished
        # has then stored its edition in time for that read.
        updates = {link: one_shot.error for link, one_shot in self._unfinished_updates().items()}
        known = {
            str(one.uri): one
            for one in await self._host.await_blocking_job(SEARCH_INDEX_JOB_QUEUE, self._refresh)
        }
        transfers = self._client.transfers.values()
        own = {task.link for task in transfers if isinstance(task.transfer.request, PublishCatalogueRequest)}
        return [
            _heading(link, known.get(link))
            | {"yours": link in own, "counting": self._is_counting(Side.DOWNLOAD)}
            | {"updating": link in updates and not updates[link], "error": updates.get(link)}
            for link in {**known, **updates}
        ]

    async def subscribe(self, request: SubscribeToCatalogue) -> None:
        link = normalise_catalogue_link(request.link)
        self.require_update_capacity([link])
        await self._client.run_library_transaction(partial(self._client.library.change_subscription, request))
        self._begin_update(link)

    def require_update_capacity(self, links: Sequence[str]) -> None:
        """Raises Refused if updating these catalogues would exceed the limit on simultaneous updates."""
        if len(self._unfinished_updates().keys() | links) > MAX_CONCURRENT_UPDATES:
            raise Refused(
                "Too many catalogues are being looked for. Unsubscribe from those that were not found."
            )

    def start_updates(self, links: Sequence[str]) -> None:
        """Starts updating these catalogues, and any subscribed catalogue that has never been fetched."""
        awaited = [link for link, followed in self._client.choices.catalogues.items() if followed.awaited]
        for link in list(dict.fromkeys([*links, *awaited]))[:MAX_CONCURRENT_UPDATES]:
            self._begin_update(link)

    async def unsubscribe(self, request: UnsubscribeFromCatalogue) -> None:
        link = normalise_catalogue_link(request.link)
        was_updating = link in self._unfinished_updates()
        self._end_update(link)
        try:
            # Commit on the job queue that catalogue updates use, so that a pending write by the cancelled
            # update cannot restore the subscription.
            await self._client.run_library_transaction(
                partial(self._client.library.change_subscription, request), CATALOGUE_JOB_QUEUE
            )
        except Refused:
            if was_updating:
                self._begin_update(link)
            raise

    async def search(self, asked: SearchCatalogues) -> dict[str, Any]:
        if asked.filters.keys() - SEARCH_FILTERS:
            raise Refused(f"There is no such filter. The filters are {', '.join(SEARCH_FILTERS)}.")
        return await self._host.await_blocking_job(SEARCH_INDEX_JOB_QUEUE, partial(self._search, asked))

    async def count_seeders(self, catalogue: str | None) -> None:
        """Counts the seeders of every collection in a catalogue, or of every collection that this node seeds.

        The whole catalogue is counted because counting only a search's results would reveal the search to
        relays.
        """
        if catalogue:
            known = await self._host.await_blocking_job(SEARCH_INDEX_JOB_QUEUE, self._refresh)
            if not (edition := next((one.catalogue for one in known if str(one.uri) == catalogue), None)):
                raise Refused(
                    "That catalogue has not arrived yet. Subscribe to it first, and wait for it to be"
                    " fetched."
                )
            side, links = Side.DOWNLOAD, [item.link for item in edition.collections]
        # Queries about our own collections go through seeding-side relays, like the rest of our seeding
        # traffic.
        else:
            side, links = (
                Side.SEED,
                [link for task in self._client.transfers.values() for link in task.seeded_links],
            )
        if (links := [link for link in links if self._is_stale(side, link)]) and not self._is_counting(side):
            if side in self._counts:
                self._client.release_one_shot(self._counts[side], self._host.now)
            self._counted_at |= {(side, link): self._host.now for link in links}
            self._counts[side] = self._client.start_one_shot(
                partial(count_seeders, links, self.seeders, None if catalogue else self.complete_seeders),
                side,
            )

    def _is_counting(self, side: Side) -> bool:
        return side in self._counts and not (self._counts[side].is_finished or self._counts[side].error)

    def _is_stale(self, side: Side, link: str) -> bool:
        counts = self.complete_seeders if side is Side.SEED else self.seeders
        wait = RECOUNT_SEEDERS_AFTER_S if counts.get(link) else RECOUNT_NO_SEEDERS_AFTER_S
        return self._host.now >= self._counted_at.get((side, link), -math.inf) + wait

    def _begin_update(self, link: str) -> None:
        self._end_update(link)
        self._updates[link] = self._client.start_one_shot(
            partial(update_catalogues, [link], UPDATE_TIMEOUT_S)
        )

    def _end_update(self, link: str) -> None:
        if one_shot := self._updates.pop(link, None):
            self._client.release_one_shot(one_shot, self._host.now)

    def _unfinished_updates(self) -> dict[str, OneShotTask]:
        for link in [link for link, one_shot in self._updates.items() if one_shot.is_finished]:
            self._end_update(link)
        return self._updates

    async def _keep_indexed(self) -> None:
        """Rebuilds the search index when the subscriptions change, so that searches need not wait."""
        while True:
            seen = self._client.choices.catalogues
            # Ignore errors here. The next request that lists the catalogues meets the same error, and reports
            # it.
            with contextlib.suppress(Exception):
                await self._host.await_blocking_job(SEARCH_INDEX_JOB_QUEUE, self._refresh)
            await self._client.news.wait_until(
                partial(lambda seen: self._client.choices.catalogues != seen, seen)
            )

    # The methods below run on the search index's job queue.

    def _refresh(self) -> Sequence[Subscription]:
        """Returns the subscriptions, rebuilding the search index if their editions have changed.

        The database is read on every call, because other commands may have written to it.
        """
        database = self._client.library.database
        if (followed := database.read_snapshot().catalogues) != self._indexed:
            known = SubscriptionTable(database).list_all()
            if _editions(known) != _editions(self._known):
                # Release the old editions first, because two large indexes would not fit in memory at once.
                self._known, self._indexed, self._index = [], {}, SearchIndex([])
                self._index = SearchIndex(_editions(known))
                self.titles = {hit.item.link: _title(hit.item) for hit in reversed(self._index.hits)}
            self._known, self._indexed = known, followed
        return self._known

    def _search(self, asked: SearchCatalogues) -> dict[str, Any]:
        known = [one for one in self._refresh() if one.catalogue]
        headings, news = (
            [_heading(str(one.uri), one) for one in known],
            [one.change_status_by_index() for one in known],
        )
        within = asked.catalogue and normalise_catalogue_link(asked.catalogue)
        link = asked.link and normalise_share_link(asked.link)
        hits = [
            hit
            for hit in apply_search_filters(self._index.search(asked.words), asked.filters)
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
            heading, names = headings[at], file_names_matching_query(item, asked.words)[:MAX_NAMES_SHOWN]
            about = item.to_dublin_core()
            found.append(
                {key: getattr(item, key) for key in ("name", "link", "files", "bytes", "description")}
                | {
                    "title": about.title or item.name,
                    "about": about.specified_elements(),
                    "cover": _cover_url(item),
                }
                | {"catalogue": heading["title"], "catalogue_link": heading["link"]}
                | {"publisher": heading["publisher"], "signer": heading["signer"]}
                | {"seeders": self.seeders.get(item.link), "news": news[at].get(place)}
                | {"names": [{"path": name, "media": media_kind_of_file(name)} for name in names]}
            )
        facets = {
            name: [{"value": value, "count": count} for value, count in values]
            for name, values in count_facets(hits).items()
        }
        return {"matches": len(hits), "facets": facets, "collections": found}


def _title(item: CatalogueEntry) -> str:
    return (item.to_dublin_core().title or item.name)[:MAX_TITLE_CHARACTERS]


def _natural(title: str) -> str:
    """Returns a natural sort key, by which "Box 2" comes before "box 10"."""
    return re.sub("[0-9]+", lambda number: number[0].zfill(10), title.casefold())


def _cover_url(item: CatalogueEntry) -> str | None:
    if not item.cover:
        return None
    return f"data:image/jpeg;base64,{base64.b64encode(item.cover).decode()}"


def _editions(known: Sequence[Subscription]) -> list[Catalogue]:
    return [one.catalogue for one in known if one.catalogue]


def _heading(link: str, known: Subscription | None) -> dict[str, Any]:
    catalogue = known and known.catalogue
    return {
        "link": link,
        "signer": CatalogueUri.parse(link).fingerprint,
        "title": catalogue and catalogue.title[:MAX_TITLE_CHARACTERS],
        "publisher": catalogue and catalogue.publisher[:MAX_TITLE_CHARACTERS],
        "collections": catalogue and len(catalogue.collections),
        "edition": known and known.version and unix_time_of_version(known.version),
        "newest_edition": known and unix_time_of_version(known.newest.version),
        "news": known and known.news and known.news.counts_by_kind(),
    }
