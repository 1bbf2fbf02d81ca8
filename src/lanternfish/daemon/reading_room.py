"""All that a gateway's visitors can ask of the daemon: four read-only methods, and the listed collections.

This is an allow-list. A method that is added to the API, or a field that is added to a description of the
operator's subscriptions or transfers, does not reach visitors unless it is named here too.
"""

import contextlib
from collections.abc import Iterable, Mapping
from functools import partial
from typing import Any

from msgspec.structs import replace

from lanternfish.client.client import Client
from lanternfish.daemon.api import Api, InspectLink, ListTransferFiles, decode_request
from lanternfish.daemon.catalogues import SearchCatalogues
from lanternfish.daemon.views import TransferSnapshot, list_files
from lanternfish.host.bounds import evict_oldest_entries
from lanternfish.library.requests import PublishCatalogueRequest
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.runtime.errors import Refused

UPDATE_INTERVAL_S = 3600  # The catalogues are checked for new editions this often.
MAX_REMEMBERED_LINKS = 1000  # An older link is looked up in the catalogues again.
_CATALOGUE_FIELDS = "link", "signer", "title", "publisher", "edition", "newest_edition", "news", "updating"
_COLLECTION_FIELDS = "link", "name", "file_count", "total_bytes"


class NotOffered(Refused):
    """A refusal that a visitor may read. Any other may name the operator's files or settings."""

    def __init__(self) -> None:
        super().__init__("This reading room does not offer that.")


class ReadingRoom:
    """Answers visitors from the catalogues that the operator follows. It runs on the node's event loop."""

    def __init__(self, api: Api, client: Client) -> None:
        self.player = api.player
        self._catalogues = api.catalogues
        self._client = client
        self._host = client.host
        # The links that have been found in the catalogues, for as long as those stay as they were.
        self._listed: dict[str, None] = {}
        self._shelves: object = None
        # The links that have no excluded file, with their copies, for as long as the home's choices last.
        self._cleared: dict[str, list[str]] = {}
        self._cleared_under = client.choices
        self._host.spawn(self._keep_up_to_date())

    async def answer(self, method: str, params: Any) -> Any:
        match method:
            case "catalogues":
                followed, withheld = await self._catalogues.describe_subscriptions(), self._withheld()
                return [_only(_CATALOGUE_FIELDS, one) for one in followed if one["link"] != withheld]
            case "search":
                asked = replace(_decode(SearchCatalogues, params), scarce_first=False)
                return await self._catalogues.search(asked, without=self._withheld())
            case "look":
                link = await self._require_listed(_decode(InspectLink, params).link)
                looked = await self.player.describe_link(link, InspectLink(link).patience)
                waiting = looked["waiting"] and _only(["stage"], looked["waiting"])
                return _only(_COLLECTION_FIELDS, looked) | {"waiting": waiting}
            case "files":
                query = _decode(ListTransferFiles, params)
                # Visitors are not told which of the files the operator has chosen or saved.
                contents = TransferSnapshot(await self.fetch_manifest(query.id), frozenset(), ())
                listing = partial(list_files, contents, None, query.search, query.offset, query.limit)
                return await self._host.await_blocking_job("visitors", listing)
        raise NotOffered

    async def fetch_manifest(self, link: str) -> Manifest:
        """Refuses a collection that is not listed, or that holds a file which the operator has excluded."""
        manifest = await self.player.fetch_manifest(await self._require_listed(link))
        copies = [path for task in self.player.downloads_of_link(link) for path in task.collection_paths]
        if (choices := self._client.choices) is not self._cleared_under:
            self._cleared_under, self._cleared = choices, {}
        if (cleared := self._cleared).get(link) != copies:
            if await self._host.await_blocking_job(
                "playback", partial(choices.find_withdrawn_file, manifest, copies or None)
            ):
                raise NotOffered
            cleared[link] = copies
            evict_oldest_entries(cleared, MAX_REMEMBERED_LINKS)
        return manifest

    async def _require_listed(self, link: str) -> str:
        if (shelves := (self._client.choices.catalogues, self._withheld())) != self._shelves:
            self._shelves, self._listed = shelves, {}
        listed = self._listed
        if link not in listed:
            with contextlib.suppress(ValueError):
                asked = SearchCatalogues(link=str(ShareUri.parse(link)), limit=0)
                if asked.link == link and (await self._catalogues.search(asked, shelves[1]))["matches"]:
                    listed[link] = None
                    evict_oldest_entries(listed, MAX_REMEMBERED_LINKS)
        if link not in listed:
            raise NotOffered
        return link

    def _withheld(self) -> str | None:
        """Returns the home's own catalogue, unless that is being published publicly.

        A gateway that offered it would give away its hidden publisher's address.
        """
        own = self._client.choices.published_edition
        requests = (task.transfer.request for task in self._client.transfers.values() if task.is_running)
        is_seeded_publicly = any(isinstance(one, PublishCatalogueRequest) and one.public for one in requests)
        # Until a public request has been signed, the last edition may still be a hidden one.
        return None if not own or (own.public and is_seeded_publicly) else own.link

    async def _keep_up_to_date(self) -> None:
        while True:
            choices = self._client.choices
            own = choices.published_edition and choices.published_edition.link
            self._catalogues.start_updates([link for link in choices.catalogues if link != own])
            await self._host.sleep(UPDATE_INTERVAL_S)


def _decode(kind: Any, params: Any) -> Any:
    try:
        return decode_request(kind, params)
    except Refused:
        raise NotOffered from None


def _only(fields: Iterable[str], description: Mapping[str, Any]) -> dict[str, Any]:
    return {field: description[field] for field in fields}
