"""The API methods for subscribed catalogues: updating, listing, searching and counting seeders."""

import base64
import contextlib
import math
import sqlite3
from bisect import bisect_left
from collections import deque
from collections.abc import Callable, Generator, Mapping, Sequence
from functools import partial
from itertools import islice
from typing import Annotated, Any, NamedTuple, TypeVar

import msgspec

from lanternfish import system
from lanternfish.archive.catalogue import Catalogue, CatalogueEntry, EditionChanges
from lanternfish.archive.dublin_core import SEARCH_FILTERS, DublinCore
from lanternfish.archive.pointer import CatalogueUri, SignedEditionPointer, unix_time_of_version
from lanternfish.archive.search import (
    MAX_CACHE_BYTES,
    MAX_TITLE_CHARACTERS,
    SearchIndex,
    count_facets,
)
from lanternfish.client.client import Client
from lanternfish.client.task import OneShotTask
from lanternfish.client.tasks.catalogue_update import update_catalogues
from lanternfish.client.tasks.seeder_counts import SeederCount, count_seeders
from lanternfish.client.tasks.subscriber import CATALOGUE_JOB_QUEUE
from lanternfish.daemon.api import UPDATE_TIMEOUT_S
from lanternfish.daemon.views import media_kind_of_file
from lanternfish.directory import Side
from lanternfish.host import ConditionVariable, no_op_callback
from lanternfish.library.records import SubscriptionRecord
from lanternfish.library.requests import (
    NonNegativeCount,
    PublishCatalogueRequest,
    Request,
    SubscribeToCatalogue,
    UnsubscribeFromCatalogue,
)
from lanternfish.library.subscriptions import SubscriptionTable, holding_whole_editions
from lanternfish.library.validation import normalise_catalogue_link, normalise_share_link
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import Home

# The most catalogue updates at once. Further ones wait, and a subscription is refused while so many are
# running or have failed.
MAX_CONCURRENT_UPDATES = 64
UPDATE_TURN_INTERVAL_S = 1
# The titles of this many collections are kept in memory. Any other is looked up when a transfer needs it.
MAX_PRELOADED_TITLES = 20_000
MAX_NAMES_SHOWN = 5  # The most matching file names returned for each collection in a search result.
# A collection's seeders are counted again after this many seconds.
RECOUNT_SEEDERS_AFTER_S = 3600
# A count of zero seeders is repeated sooner, because a new seeder may not have been announced yet.
RECOUNT_NO_SEEDERS_AFTER_S = 120
# Before each count of seeders, all but this many of the latest earlier counts are forgotten.
MAX_REMEMBERED_COUNTS = 120_000
# The list of catalogues waits this long for the index. It is then given as it last stood.
INDEXING_PATIENCE_S = 10.0
SEARCH_INDEX_JOB_QUEUE = "index"
SEARCH_INDEX_FILE = "run/search-index.db"

ResultT = TypeVar("ResultT")


class SearchCatalogues(Request, tag="search", frozen=True):
    """An API request to search the subscribed catalogues by words and filters."""

    words: str = ""
    catalogue: str | None = None
    link: str | None = None
    filters: dict[str, str] = msgspec.field(default_factory=dict)
    only_news: bool = False
    # Whether the collections with the fewest seeders come first, in place of the best matches.
    scarce_first: bool = False
    newest_first: bool = False  # The order of a feed, by the day on which each collection was added to.
    offset: NonNegativeCount = 0
    limit: Annotated[int, msgspec.Meta(ge=0, le=1000)] = 20


class Shelves(NamedTuple):
    """A part of what the home follows: some catalogues, less some of their collections. Both are links."""

    catalogues: frozenset[str]
    without: frozenset[str]


class _Outline(NamedTuple):
    """All that the daemon keeps in memory of an edition."""

    title: str
    publisher: str
    collections: int


class CatalogueService:
    """Updates, lists and searches the catalogues to which the user subscribes."""

    def __init__(self, client: Client) -> None:
        self.seeders: dict[str, int] = {}  # The most recently counted number of seeders, by collection link.
        # The same for the collections that this node seeds, counting only seeders that have every piece.
        self.complete_seeders: dict[str, SeederCount] = {}
        # Listed collections' titles, by link. Another thread adds to the mapping, or replaces it at once.
        self._titles: dict[str, str | None] = {}
        self._has_every_title = True
        self._client = client
        self._host = client.host
        self._updates: dict[str, OneShotTask] = {}  # The most recent update task of each catalogue, by link.
        self._update_began_at: dict[str, float] = {}
        self._due: dict[str, float] = {}  # The patience of each update that waits for its turn.
        self._update_timer = client.host.timer(self._start_due_updates)
        self._counts: dict[Side, OneShotTask] = {}
        self._counted_at: dict[tuple[Side, str], float] = {}
        self._headings: dict[str, dict[str, Any]] = {}  # The last result of `_refresh`.
        # The following attributes are used only by jobs on the search index's queue.
        self._indexed: dict[str, SubscriptionRecord] = {}
        self._outlines: dict[str, _Outline] = {}  # By link, in the order of the index's catalogues.
        self._index: SearchIndex | None = SearchIndex([])  # None if it could not be written.
        self.start_updates([])
        client.host.supervise(self._keep_indexed)

    async def describe_subscriptions(self) -> Sequence[dict[str, Any]]:
        # Take the list of unfinished updates before reading the database. An update that has already finished
        # has then stored its edition in time for that read.
        updates = {link: one_shot.error for link, one_shot in self._unfinished_updates().items()}
        is_indexing = not await self._refresh_unless_slow()
        followed = self._client.library.database.choices.catalogues
        known = {link: None for link in followed if followed[link].newest} if is_indexing else self._headings
        transfers = self._client.transfers.values()
        own = {task.link for task in transfers if isinstance(task.transfer.request, PublishCatalogueRequest)}
        return [
            (self._headings.get(link) or _heading(link))
            | {"yours": link in own, "counting": self._is_counting(Side.DOWNLOAD)}
            | {"updating": is_indexing or (link in updates and not updates[link])}
            | {"indexing": is_indexing, "error": updates.get(link)}
            for link in {**known, **updates}
        ]

    async def _refresh_unless_slow(self) -> bool:
        """Brings the headings up to date, or returns False if indexing takes too long to wait for."""

        def end(outcome: object, now: float) -> None:
            outcomes.append(outcome)
            ended.notify()

        outcomes: list[object] = []
        ended = ConditionVariable(self._host)
        self._host.run(SEARCH_INDEX_JOB_QUEUE, self._refresh, end, end)
        if await ended.wait_until(lambda: outcomes, INDEXING_PATIENCE_S) and isinstance(
            outcomes[0], Exception
        ):
            raise outcomes[0]
        return bool(outcomes)

    def title_of(self, link: str) -> str | None:
        """Returns a listed collection's title. Among very many, it may be known only a moment later."""
        if link and not self._has_every_title and link not in self._titles:
            self._titles[link] = None
            self._host.run(
                SEARCH_INDEX_JOB_QUEUE, partial(self._look_up_title, link), no_op_callback, no_op_callback
            )
        return self._titles.get(link)

    async def subscribe(self, request: SubscribeToCatalogue) -> dict[str, str]:
        link = normalise_catalogue_link(request.link)
        self.require_update_capacity([link])
        if not request.only_followed:
            change = partial(self._client.library.change_subscription, request)
            await self._client.run_library_transaction(change)
        self._begin_update(link)
        return {"link": link}

    def require_update_capacity(self, links: Sequence[str]) -> None:
        """Raises Refused if updating these catalogues would exceed the limit on simultaneous updates."""
        if len(self._unfinished_updates().keys() | links) > MAX_CONCURRENT_UPDATES:
            raise Refused(
                "Too many catalogues are being looked for. Unsubscribe from those that were not found."
            )

    def is_updating(self, link: str) -> bool:
        return link in (updates := self._unfinished_updates()) and not updates[link].error

    def start_updates(self, links: Sequence[str], patience: float | None = None) -> None:
        """Starts updating these catalogues, and any subscribed catalogue that has never been fetched."""
        awaited = [link for link, followed in self._client.choices.catalogues.items() if followed.awaited]
        self._due |= dict.fromkeys([*links, *awaited], patience or UPDATE_TIMEOUT_S)
        self._start_due_updates(self._host.now)

    def _start_due_updates(self, now: float) -> None:
        """Starts as many as may run. Those that visitors or the page can already read go first."""
        followed = self._client.choices.catalogues
        self._due = {link: patience for link, patience in self._due.items() if link in followed}
        running = {link for link, one_shot in self._unfinished_updates().items() if not one_shot.error}
        for link in sorted(self._due, key=lambda link: followed[link].awaited):
            if len(running | {link}) <= MAX_CONCURRENT_UPDATES and not self._client.is_unconfirmed:
                running.add(link)
                self._begin_update(link, self._due.pop(link))
        if self._due:
            self._update_timer.set(now + UPDATE_TURN_INTERVAL_S)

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

    async def search(self, asked: SearchCatalogues, shelves: Shelves | None = None) -> dict[str, Any]:
        """Searches every catalogue, or only the given shelves."""
        if asked.filters.keys() - SEARCH_FILTERS:
            raise Refused(f"There is no such filter. The filters are {', '.join(SEARCH_FILTERS)}.")
        return await self._host.await_blocking_job(
            SEARCH_INDEX_JOB_QUEUE, partial(self._with_index, partial(self._search, asked, shelves))
        )

    async def count_seeders(self, catalogue: str | None, *, again: bool = False) -> None:
        """Counts the seeders of every collection in a catalogue, or of every collection that this node seeds.

        The whole catalogue is counted because counting only a search's results would reveal the search to
        relays.
        """
        if (own := self._client.choices.published_edition) and own.link == catalogue and not own.public:
            catalogue = None
        if catalogue:
            listed = partial(self._with_index, partial(self._links_in, catalogue))
            side, links = Side.DOWNLOAD, await self._host.await_blocking_job(SEARCH_INDEX_JOB_QUEUE, listed)
        # Queries about our own collections go through seeding-side relays, like the rest of our seeding
        # traffic.
        else:
            side, links = (
                Side.SEED,
                [link for task in self._client.transfers.values() for link in task.seeded_links],
            )
        links = [link for link in links if again or self._is_stale(side, link)]
        if links and not self._is_counting(side):
            if side in self._counts:
                self._client.release_one_shot(self._counts[side], self._host.now)
            for counts in self._counted_at, self.seeders:
                _forget_oldest(counts)
            self._counted_at |= {(side, link): self._host.now for link in links}
            self._counts[side] = self._client.start_one_shot(
                partial(count_seeders, links, self.seeders, None if catalogue else self.complete_seeders),
                side,
            )

    def _is_counting(self, side: Side) -> bool:
        return side in self._counts and not (self._counts[side].is_finished or self._counts[side].error)

    def _is_stale(self, side: Side, link: str) -> bool:
        whole = self.complete_seeders.get(link)
        count = (whole and whole.seeders) if side is Side.SEED else self.seeders.get(link)
        wait = RECOUNT_SEEDERS_AFTER_S if count else RECOUNT_NO_SEEDERS_AFTER_S
        return self._host.now >= self._counted_at.get((side, link), -math.inf) + wait

    def _begin_update(self, link: str, patience: float | None = None) -> None:
        # An update that has outlasted its timeout is receiving an edition, which a restart would discard.
        earlier = self._unfinished_updates().get(link)
        if earlier and not earlier.error and self._host.now > self._update_began_at[link] + UPDATE_TIMEOUT_S:
            return
        self._end_update(link)
        self._update_began_at[link] = self._host.now
        patience = patience or UPDATE_TIMEOUT_S
        update = partial(
            update_catalogues, [link], patience, purpose="update", is_for_visitors=self._client.has_visitors
        )
        self._updates[link] = self._client.start_one_shot(
            partial(update, makes_do=patience <= UPDATE_TIMEOUT_S), None
        )
        self._updates[link].follows_takedowns = True

    def _end_update(self, link: str) -> None:
        if one_shot := self._updates.pop(link, None):
            del self._update_began_at[link]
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

    def _refresh(self) -> None:
        """Updates the subscriptions' headings, rebuilding the search index if their editions have changed.

        The database is read on every call, because other commands may have written to it.
        """
        followed = self._client.library.database.read_snapshot().catalogues
        may_be_mended = followed != self._indexed and _documents(followed).keys() != self._outlines.keys()
        if may_be_mended or _documents(followed) != _documents(self._indexed):
            with contextlib.suppress(Refused):  # The catalogues are still listed, and a search tries again.
                self._update_index()
        else:
            self._indexed = followed
        if not self._outlines:
            with contextlib.suppress(OSError):  # On Windows, an earlier daemon leaves its index behind.
                self._client.library.home.delete_file(SEARCH_INDEX_FILE)
        self._headings = {
            link: _heading(link, record, self._outlines.get(link))
            for link, record in self._indexed.items()
            if record.newest
        }

    def _update_index(self) -> None:
        """Indexes only the editions that have changed, as long as most of the index is still in use.

        An unsubscription always rebuilds the index, so that nothing of that catalogue stays in the home.
        """
        followed = self._client.library.database.read_snapshot().catalogues
        documents = _documents(followed)
        kept = [link for link in self._outlines if _contents(self._indexed[link]) == documents.get(link)]
        rows = sum(self._outlines[link].collections for link in kept)
        if self._index and self._index.size < 2 * rows and self._outlines.keys() <= documents.keys():
            with contextlib.suppress(Refused):  # A new index needs less room.
                self._rebuild({link: followed[link] for link in kept})
                return
        self._rebuild()

    def _rebuild(self, kept: Mapping[str, SubscriptionRecord] | None = None) -> SearchIndex:
        """Indexes all but the `kept` editions, with one in memory at a time.

        Raises Refused if the disk is full.
        """

        def editions() -> Generator[Catalogue, None, None]:
            for link in links:
                with holding_whole_editions():
                    # A new edition may have replaced this one while the others were being indexed.
                    followed[link] = database.read_snapshot().catalogues.get(link, SubscriptionRecord())
                    if catalogue := SubscriptionTable(database).load_edition(followed[link].document):
                        outlines[link] = _Outline(
                            catalogue.title[:MAX_TITLE_CHARACTERS],
                            catalogue.publisher[:MAX_TITLE_CHARACTERS],
                            len(catalogue.collections),
                        )
                        yield catalogue
                    del catalogue

        kept, database = kept or {}, self._client.library.database
        outlines = {link: self._outlines[link] for link in kept}
        followed = {**database.read_snapshot().catalogues, **kept}
        links = iter([link for link in followed if link not in kept])
        if not kept:
            self._close_index()
        index, self._index = self._index, None  # After any error, the next search starts afresh.
        storage = index.database if index else _new_database(self._client.library.home)
        try:
            with contextlib.closing(editions()) as each:
                if index:
                    for at in reversed([at for at, link in enumerate(self._outlines) if link not in kept]):
                        index.remove(at)
                    index.extend(each)
                else:
                    index = SearchIndex(each, storage, load_part=database.load_document)
            titles = dict(reversed([*islice(index.links_and_titles(), MAX_PRELOADED_TITLES)]))
        except sqlite3.Error as error:
            storage.close()  # The home needs back the space that the unfinished index took.
            deque(editions(), maxlen=0)  # The remaining catalogues must still be listed.
            self._outlines, self._indexed = outlines, followed
            raise _index_failure(error) from None
        self._titles, self._has_every_title = {**titles}, index.size <= MAX_PRELOADED_TITLES
        self._outlines, self._indexed, self._index = outlines, followed, index
        return index

    def _close_index(self) -> None:
        if self._index:
            self._index.database.close()
        self._index = None

    def _with_index(self, use: Callable[[SearchIndex], ResultT]) -> ResultT:
        self._refresh()
        try:
            return use(self._index or self._rebuild())
        except sqlite3.Error as error:
            self._close_index()
            raise _index_failure(error) from None

    def _look_up_title(self, link: str) -> None:
        with contextlib.suppress(sqlite3.Error):
            self._titles[link] = self._index.title_of(link) if self._index else None

    def _links_in(self, catalogue: str, index: SearchIndex) -> list[str]:
        if catalogue not in self._outlines:
            raise Refused(
                "That catalogue has not arrived yet. Subscribe to it first, and wait for it to be fetched."
            )
        return index.links_in([*self._outlines].index(catalogue))

    def _search(self, asked: SearchCatalogues, shelves: Shelves | None, index: SearchIndex) -> dict[str, Any]:
        headings = [_heading(link, self._indexed[link], one) for link, one in self._outlines.items()]
        records = {link: self._indexed[link] for link in self._outlines}
        # Visitors get the last edition's news, since what the operator has seen is not their business.
        news = [one.news if shelves else one.gathered_news or one.news for one in records.values()]
        link = asked.link and normalise_share_link(asked.link)
        hits = index.search(asked.words, asked.filters, link=link, by_title=True)
        if within := asked.catalogue and normalise_catalogue_link(asked.catalogue):
            hits = hits.only(lambda at, _: headings[at]["link"] == within)
        if shelves:
            hits = hits.only(lambda at, _: headings[at]["link"] in shelves.catalogues)
            hits = hits.without_links(shelves.without)
        if asked.only_news:
            hits = hits.only(lambda at, place: _change_status(news[at], place) is not None)
            if not shelves:
                seen = {link: one.version for link, one in records.items() if link == (within or link)}
                SubscriptionTable(self._client.library.database).note_news_seen(seen)
        if asked.newest_first:
            hits = hits.newest_first()
        if asked.scarce_first:
            hits = hits.sorted_by_link(lambda link: self.seeders.get(link, 1.5))
        found = []
        for row in hits.rows[asked.offset : asked.offset + asked.limit]:
            at, item, place = index.hit(row)
            matching_files, names = index.matching_files(row, asked.words, MAX_NAMES_SHOWN)
            names = names or dict.fromkeys((item.names or ())[:MAX_NAMES_SHOWN], DublinCore())
            heading, about = headings[at], item.to_dublin_core()
            found.append(
                {key: getattr(item, key) for key in ("name", "link", "files", "bytes", "description")}
                | {
                    "title": about.title or item.name,
                    "lasting_name": item.lasting_name,
                    "collection_id": item.id or None,
                    "added": item.added.isoformat() if item.added else None,
                    "about": about.specified_elements(),
                    "cover": _cover_url(item),
                    "has_previews": bool(item.previews),
                }
                | {"catalogue": heading["title"], "catalogue_link": heading["link"]}
                | {"publisher": heading["publisher"], "signer": heading["signer"]}
                | {"seeders": self.seeders.get(item.link), "news": _change_status(news[at], place)}
                | {"names": [_describe_name(*one) for one in names.items()], "matching_files": matching_files}
                | {"described": _describe_descriptions(item, records[heading["link"]])}
            )
        facets = {
            name: [{"value": value, "count": count} for value, count in values]
            for name, values in count_facets(hits).items()
        }
        return {"matches": len(hits), "facets": facets, "collections": found}


def _new_database(home: Home) -> sqlite3.Connection:
    """Opens an empty private file for the index. Except on Windows, it then loses its name."""
    try:
        home.ensure_folder("run")
        home.delete_file(SEARCH_INDEX_FILE)
        system.ensure_owner_only_file(home.path / SEARCH_INDEX_FILE)
        database = system.open_sqlite_database(home.path / SEARCH_INDEX_FILE, check_same_thread=False)
    except (OSError, sqlite3.Error):
        # Where no file can be made, a small index must still work.
        database = sqlite3.connect(":memory:", check_same_thread=False)
        database.execute("PRAGMA page_size = 4096")
        database.execute(f"PRAGMA max_page_count = {MAX_CACHE_BYTES // 4096}")
    with contextlib.suppress(OSError):
        home.delete_file(SEARCH_INDEX_FILE)
    return database


def _index_failure(error: sqlite3.Error) -> Refused:
    return Refused(
        f"The catalogues cannot be searched, because their index cannot be kept in the home ({error})."
        " Free some space there, or unsubscribe from a catalogue."
    )


def _forget_oldest(counts: dict[Any, Any]) -> None:
    for key in [*islice(counts, max(0, len(counts) - MAX_REMEMBERED_COUNTS))]:
        del counts[key]


def _documents(followed: dict[str, SubscriptionRecord]) -> dict[str, object]:
    return {link: _contents(record) for link, record in followed.items() if record.document}


def _contents(record: SubscriptionRecord) -> object:
    """Returns a value that changes whenever there is something else to index."""
    return record.document, record.lacks_descriptions


def _change_status(news: EditionChanges | None, place: int) -> str | None:
    for status, places in (("new", news.new), ("changed", news.changed)) if news else ():
        if place in places[(at := bisect_left(places, place)) : at + 1]:
            return status
    return None


def _describe_name(name: str, about: DublinCore) -> dict[str, Any]:
    elements = about.specified_elements()
    return {"path": name, "media": media_kind_of_file(name)} | ({"about": elements} if elements else {})


def _describe_descriptions(item: CatalogueEntry, record: SubscriptionRecord) -> dict[str, Any] | None:
    if not item.described:
        return None
    return {"files": item.described.files, "id": item.described.part, "awaited": record.lacks_descriptions}


def _cover_url(item: CatalogueEntry) -> str | None:
    if not item.cover:
        return None
    return f"data:image/jpeg;base64,{base64.b64encode(item.cover).decode()}"


def _heading(
    link: str, record: SubscriptionRecord | None = None, held: _Outline | None = None
) -> dict[str, Any]:
    uri = CatalogueUri.parse(link)
    newest = SignedEditionPointer.decode(uri, record.newest) if record and record.newest else None
    news = record and (record.gathered_news or record.news)
    return {
        "link": link,
        "signer": uri.fingerprint,
        "title": held and held.title,
        "publisher": held and held.publisher,
        "collections": held and held.collections,
        "edition": held and record and record.version and unix_time_of_version(record.version),
        "newest_edition": newest and unix_time_of_version(newest.version),
        "news": held and news and news.counts_by_kind(),
        "withdrawn": [*record.withdrawn_names] if record else [],
    }
