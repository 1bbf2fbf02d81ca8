"""All that a gateway's visitors can ask of the daemon: seven read-only methods, feeds, and collections.

This is an allow-list. A method that is added to the API, or a field that is added to a description of the
operator's subscriptions or transfers, does not reach visitors unless it is named here too.

The operator may withdraw something while an answer is being worked out, so the gate is asked afterwards.
"""

import contextlib
from collections.abc import Awaitable, Callable, Iterable, Mapping
from functools import partial
from typing import Any

from msgspec.structs import replace

from lanternfish.archive.feed import MAX_FEED_ENTRIES, write_feed
from lanternfish.archive.pointer import CATALOGUE_URI_SCHEME, CatalogueUri, SignedEditionPointer
from lanternfish.client.catalogue_finder import note_origin
from lanternfish.client.client import Client
from lanternfish.client.tasks.citations import describe_held, find_listed
from lanternfish.daemon.api import ResolveLink, decode_request
from lanternfish.daemon.catalogues import SearchCatalogues, Shelves
from lanternfish.daemon.daemon_api import DaemonApi, cite_link
from lanternfish.daemon.gateway_watch import CATCHING_UP_S, GatewayWatch
from lanternfish.daemon.player import NO_MANIFEST_MESSAGE
from lanternfish.daemon.queries import CiteLink, FetchPreview, InspectLink, ListTransferFiles
from lanternfish.daemon.views import TransferSnapshot, list_files, with_descriptions
from lanternfish.host import TaskGroup
from lanternfish.host.bounds import evict_oldest_entries
from lanternfish.library.gate import CopiedCollection, Edition
from lanternfish.library.records import SubscriptionRecord
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.library.validation import parse_citation
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.manifest.citation import ListedCollection
from lanternfish.runtime.errors import Refused

# The catalogues are looked up afresh this often, in case the relays that are being watched withhold news.
UPDATE_INTERVAL_S = 3600
WAIT_REVIEW_INTERVAL_S, DOUBT_REVIEW_INTERVAL_S = 1, 5
CATCHING_UP_POLL_INTERVAL_S = 0.1
MAX_REMEMBERED_LINKS = 1000  # An older link is looked up in the catalogues again.
_CATALOGUE_FIELDS = "link", "signer", "title", "publisher", "edition", "newest_edition", "updating"
_COLLECTION_FIELDS = "link", "name", "file_count", "total_bytes"


class NotOffered(Refused):
    """A refusal that a visitor may read. Any other may name the operator's files or settings."""

    def __init__(self, message: str = "This reading room does not offer that.") -> None:
        super().__init__(message)


class CatalogueIsDark(NotOffered):
    """A refusal that lasts only until the gateway has caught up with the catalogue."""

    def __init__(self) -> None:
        super().__init__(
            "This reading room is waiting for the catalogue's newest edition, or for word that it has that"
            " already. Try again later."
        )


class ReadingRoom:
    """Answers visitors from the catalogues that the operator follows. It runs on the node's event loop."""

    def __init__(self, api: DaemonApi, client: Client) -> None:
        self.player = api.player
        self._previews = api.previews
        self._catalogues = api.catalogues
        self._client = client
        self._host = client.host
        # The catalogues in which links have been found, for as long as those stay as they were.
        self._listed: dict[str, list[str]] = {}
        self._shelves: object = None
        client.has_visitors = True
        client.library.database.guard.note_visitors()
        self._host.supervise(self._keep_up_to_date)
        self._watch = GatewayWatch(client, api.catalogues, self._open_to_visitors)
        self._host.supervise(self._watch.run)
        self._host.supervise(self._settle_doubts)

    async def answer(self, method: str, params: Any) -> Any:
        match method:
            case "catalogues":
                followed = await self._catalogues.describe_subscriptions()
                offered = self.offered_catalogues()
                dark = offered - self._not_dark(offered)
                return [
                    _only(_CATALOGUE_FIELDS, one)
                    | {"dark": one["link"] in dark, "news": self._last_news(one["link"])}
                    for one in followed
                    if one["link"] in offered
                ]
            case "search":
                asked = replace(_decode(SearchCatalogues, params), scarce_first=False)
                await self._wait_while_catching_up(self.offered_catalogues())
                found = await self._search(asked, self._links_in_doubt, self._not_dark)
                for one in found["collections"]:
                    if (one["cover"] or one["described"]) and not self._may_quote(one["link"]):
                        one |= {
                            "cover": None,
                            "names": [name for name in one["names"] if "about" not in name],
                        }
                    if one["described"] and (lost := self._client.seeds.names_of_lost_files(one["link"])):
                        one["names"] = [name for name in one["names"] if name["path"] not in lost]
                return found
            case "look":
                await self.require_offered(link := _decode(InspectLink, params).link)
                looked = await self.player.describe_link(link, InspectLink(link).patience)
                await self.require_offered(link, self.player.manifest_if_known(link))
                # A link that is never looked up, because it is the operator's own, must not stand out.
                wait = looked["waiting"] or (None if looked["name"] else {"stage": "lookup"})
                waiting = wait and _only(["stage"], wait)
                return _only(_COLLECTION_FIELDS, looked) | {"waiting": waiting}
            case "files":
                query = _decode(ListTransferFiles, params)
                # Visitors are not told which of the files the operator has chosen or saved.
                contents = TransferSnapshot(manifest := await self.fetch_manifest(query.id), frozenset(), ())
                listing = partial(
                    list_files, contents, query.indices, query.search, query.offset, query.limit
                )
                files = await self._host.await_blocking_job("visitors", listing)
                if catalogue := query.described_by:
                    table = SubscriptionTable(self._client.library.database)
                    describe = partial(
                        with_descriptions, files, table, query.id, catalogue, in_full=bool(query.indices)
                    )
                    await self._host.await_blocking_job("visitors", describe)
                    await self._offered_catalogue(catalogue)
                    lost = self._client.seeds.names_of_lost_files(query.id)
                    for file in (one for one in files["files"] if one["path"] in lost):
                        file.pop("about", None)
                await self.require_offered(query.id, manifest)
                return files
            case "picture":
                picture = _decode(FetchPreview, params)
                await self._offered_catalogue(picture.catalogue)
                manifest = await self.fetch_manifest(picture.link)
                preview = await self._previews.read(picture)
                await self._offered_catalogue(picture.catalogue)
                await self.require_offered(picture.link, manifest)
                return preview
            case "cite":  # The answer holds only what the visitor has sent.
                return await _unless_refused(cite_link(_decode(CiteLink, params)))
            case "resolve":
                return await _unless_refused(self._resolve(_decode(ResolveLink, params).link))
        raise NotOffered

    async def require_address(self, link: str, patience: float) -> None:
        """Raises Refused unless a link leads to a catalogue, collection, folder or file that is offered."""
        if link.startswith(CATALOGUE_URI_SCHEME):
            await self._offered_catalogue(link)
            return
        found = await self.answer("resolve", {"link": link})
        if found["path"]:
            await self.answer("look", {"link": found["link"], "patience": patience})
            if not (manifest := self.player.manifest_if_known(found["link"])):
                raise Refused(NO_MANIFEST_MESSAGE)
            names = tuple(found["path"].split("/"))
            is_listed = partial(any, (file.path[: len(names)] == names for file in manifest.files))
            if not await self._host.await_blocking_job("visitors", is_listed):
                raise NotOffered

    async def write_feed(self, link: str) -> bytes:
        catalogue = await self._offered_catalogue(link)
        found = await self.answer(
            "search", {"catalogue": link, "newest_first": True, "limit": MAX_FEED_ENTRIES}
        )
        return write_feed(catalogue, found["collections"])

    async def _offered_catalogue(self, link: str) -> dict[str, Any]:
        if link in self.offered_catalogues():
            await self._require_current([link])
        for one in await self.answer("catalogues", {}):
            if one["link"] == link:
                if not one["edition"]:
                    raise CatalogueIsDark
                return dict(one)
        raise NotOffered

    def _last_news(self, catalogue: str) -> dict[str, int] | None:
        followed = self._client.choices.catalogues.get(catalogue)
        return followed.news.counts_by_kind() if followed and followed.news else None

    async def _resolve(self, text: str) -> dict[str, Any]:
        """Reads only an edition that is held and on offer, so that a visitor can start no lookup."""
        cited = parse_citation(text)
        link, notice = str(cited.collection), None
        if isinstance(cited.collection, ListedCollection):
            if str(uri := CatalogueUri(cited.collection.catalogue_key)) not in self.offered_catalogues():
                raise NotOffered
            await self._require_current([str(uri)])
            held = self._client.choices.catalogues.get(str(uri), SubscriptionRecord())
            newest = SignedEditionPointer.decode(uri, held.newest).version if held.newest else 0
            if held.version and held.version < newest:
                notice = f"The catalogue could not be brought up to date, so {describe_held(held.version)}"
            table = SubscriptionTable(self._client.library.database)
            find = partial(find_listed, table, uri, cited.readings(), None)
            try:
                cited, link = await self._host.await_blocking_job("visitors' citations", find)
                await self.require_offered(link, self.player.manifest_if_known(link))
            except Refused:
                if notice or not held.version:  # The edition that is lacking may list it.
                    raise CatalogueIsDark from None
                raise
            if str(uri) not in self.offered_catalogues():
                raise NotOffered
            await self._require_current([str(uri)])
        await self.require_offered(link, self.player.manifest_if_known(link))
        return {"link": link, "path": cited.path, "start": cited.start, "notice": notice}

    async def fetch_manifest(self, link: str) -> Manifest:
        """Refuses a collection that is not listed, or that holds a file which the operator has excluded."""
        await self.require_offered(link)
        manifest = await self.player.fetch_manifest(link)
        await self.require_offered(link, manifest)
        return manifest

    async def fetch_piece(self, manifest: Manifest, file: int, coming: list[int], patience: float) -> bytes:
        """Waits while the collection is offered, unless nothing of it arrives for `patience` seconds."""

        async def end_a_vain_wait() -> None:
            progress, since = self.player.progress_of(link), self._host.now
            while self._host.now < since + patience:
                await self._host.sleep(WAIT_REVIEW_INTERVAL_S)
                await self.require_offered(link, manifest)
                if progress != (latest := self.player.progress_of(link)):
                    progress, since = latest, self._host.now
            raise Refused("Nothing of the collection is arriving.")

        link = str(manifest.uri)
        with TaskGroup(self._host) as group:
            group.spawn("watching", end_a_vain_wait())
            parcel = await self.player.fetch_piece(link, manifest, file, coming, shows_damage=False)
        await self.require_offered(link, manifest)
        return parcel

    def offered_catalogues(self) -> frozenset[str]:
        self._client.catch_up_with_library()
        return self._open_to_visitors()

    def _open_to_visitors(self) -> frozenset[str]:
        editions = (Edition(link, one.version or 0) for link, one in self._client.choices.catalogues.items())
        return frozenset(one.link for one in editions if not self._client.gate.why_withheld(one, "visitors"))

    async def _search(
        self,
        asked: SearchCatalogues,
        hidden: Callable[[], list[str]] = list,
        narrow: Callable[[frozenset[str]], frozenset[str]] = frozenset,
    ) -> dict[str, Any]:
        def offered() -> Shelves:
            return Shelves(
                narrow(self.offered_catalogues()), self._client.gate.withheld_links.union(hidden())
            )

        while True:
            found = await self._catalogues.search(asked, shelves := offered())
            if shelves == offered():
                return found

    async def require_offered(self, link: str, manifest: Manifest | None = None) -> None:
        """Waits a little if every catalogue that lists the link is dark."""
        while not self._not_dark(catalogues := (listed := self._listed_links()).get(link, [])):
            if catalogues:
                self._require_not_withheld(link, manifest)
                await self._require_current(catalogues)
                continue
            try:
                asked = SearchCatalogues(link=str(ShareUri.parse(link)))
            except ValueError:
                raise NotOffered from None
            if asked.link != link or not (found := (await self._search(asked))["collections"]):
                raise NotOffered
            note_origin(self._client.library.database, found[0]["catalogue_link"], link)
            listed[link] = [one["catalogue_link"] for one in found]
            evict_oldest_entries(listed, MAX_REMEMBERED_LINKS)
        self._require_not_withheld(link, manifest)

    def _require_not_withheld(self, link: str, manifest: Manifest | None) -> None:
        if self._client.gate.why_withheld(self._as_copy(link, manifest), "visitors"):
            raise NotOffered

    def _not_dark(self, catalogues: Iterable[str]) -> frozenset[str]:
        """Leaves out those that may have withdrawn something."""
        return frozenset(one for one in catalogues if not self._watch.why_dark(one))

    async def _wait_while_catching_up(self, catalogues: Iterable[str]) -> None:
        deadline = self._host.now + CATCHING_UP_S
        while self._host.now < deadline and any(map(self._watch.is_catching_up, catalogues)):
            await self._host.sleep(CATCHING_UP_POLL_INTERVAL_S)

    async def _require_current(self, catalogues: list[str]) -> None:
        await self._wait_while_catching_up(catalogues)
        if not self._not_dark(catalogues):
            raise CatalogueIsDark

    def _as_copy(self, link: str, manifest: Manifest | None) -> CopiedCollection:
        tasks = self._client.transfers.values()
        places = tuple(place for task in tasks for place in task.places_of(manifest)) if manifest else ()
        return CopiedCollection(link, manifest, places)

    def _may_quote(self, link: str) -> bool:
        gate = self._client.gate
        return gate.may_quote(CopiedCollection(link)) or gate.may_quote(
            self._as_copy(link, self.player.manifest_if_known(link))
        )

    def _links_in_doubt(self) -> list[str]:
        """Returns the new editions of withheld collections, unless their lists of files have cleared them."""
        followed, withheld = (
            self._client.choices.catalogues.values(),
            sorted(self._client.gate.withheld_links),
        )
        newer = (one.former_links.get(link) for one in followed for link in withheld)
        return [link for link in newer if link and not self._may_quote(link)]

    async def _settle_doubts(self) -> None:
        while True:
            await self._host.sleep(DOUBT_REVIEW_INTERVAL_S)
            for link in self._links_in_doubt():
                with contextlib.suppress(Refused, OSError):
                    await self.player.describe_link(link, DOUBT_REVIEW_INTERVAL_S)

    def _listed_links(self) -> dict[str, list[str]]:
        if (shelves := (self.offered_catalogues(), self._client.choices.catalogues)) != self._shelves:
            self._shelves, self._listed = shelves, {}
        return self._listed

    async def _keep_up_to_date(self) -> None:
        while True:
            self._catalogues.start_updates(self._without_own(self._client.choices.catalogues))
            await self._host.sleep(UPDATE_INTERVAL_S)

    def _without_own(self, catalogues: Iterable[str]) -> list[str]:
        own = self._client.choices.published_edition
        return [link for link in catalogues if not own or link != own.link]


async def _unless_refused(answer: Awaitable[Any]) -> Any:
    """A collection that is withheld must look like one that was never listed."""
    try:
        return await answer
    except CatalogueIsDark:
        raise
    except Refused:
        raise NotOffered from None


def _decode(kind: Any, params: Any) -> Any:
    try:
        return decode_request(kind, params)
    except Refused:
        raise NotOffered from None


def _only(fields: Iterable[str], description: Mapping[str, Any]) -> dict[str, Any]:
    return {field: description[field] for field in fields}
