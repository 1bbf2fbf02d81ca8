"""The daemon's API (see docs/api.md), which both the command line and the web page use.

Each method is a coroutine that runs on the node's event loop and receives a typed request. Requests that
change the user's stored choices are defined in `library/requests.py`, and are answered only after the change
is committed to the database. Read-only queries are defined here.
"""

import os
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec.structs import asdict, replace

from lanternfish.archive.catalogue import entry_with_link
from lanternfish.archive.mirror_policy import TARGET_SEEDER_COUNT
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.client.catalogue_finder import note_origin
from lanternfish.client.check_logs import open_fixity_log
from lanternfish.client.client import Client
from lanternfish.client.one_shot_requests import coroutine_for_request
from lanternfish.client.submissions import store_moves
from lanternfish.client.task import TransferTask
from lanternfish.client.tasks.citations import resolve_link
from lanternfish.client.tasks.publish import wait_for_takedown
from lanternfish.daemon import folders
from lanternfish.daemon.catalogues import UPDATE_TIMEOUT_S, CatalogueService, SearchCatalogues
from lanternfish.daemon.checks import FixityScheduler
from lanternfish.daemon.edition_preview import preview_edition
from lanternfish.daemon.followers import EventStream
from lanternfish.daemon.player import NO_MANIFEST_MESSAGE, PlaybackPieceReader
from lanternfish.daemon.setup import SetupService
from lanternfish.daemon.views import TransferSnapshot, TransferStatusViews, list_files, render_piece_map
from lanternfish.host import PathQueue
from lanternfish.library import keys, requests
from lanternfish.library.earlier_editions import find_earlier_edition
from lanternfish.library.first_withdrawal import withdraw_before_reading
from lanternfish.library.library import NO_SUCH_TRANSFER_MESSAGE
from lanternfish.library.requests import NonNegativeCount, Request
from lanternfish.library.spreadsheets import export_descriptions
from lanternfish.library.stated_rules import refuse_empty_pattern
from lanternfish.library.usage import SAVED_USAGE_KEY, UsageTotals
from lanternfish.library.validation import (
    absolute_path,
    normalise_catalogue_link,
    normalise_share_link,
    parse_citation,
    refusal_after_withdrawal,
    require_readable_path,
    with_absolute_log_path,
)
from lanternfish.manifest.citation import Citation, ListedCollection, is_collection_id
from lanternfish.manifest.names import composed, invalid_name_reason, shown
from lanternfish.manifest.share_uri import SHARE_URI_SCHEME
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.runtime.traffic_meter import TrafficMeter


class ListTransfers(Request, tag="list", frozen=True):
    """An API request for the node's state, and for a summary of each transfer that matches the filters."""

    search: str = ""
    kind: Literal["get", "share", "publish", "mirror"] | None = None
    # `at_risk` lists only what is damaged or scarce. That is a convenience, and was not measured. It is off
    # because it hides the rest. Turn it on to see what needs attention. The journal has no entry on this
    # flag; journal/library.md says when seeders are counted.
    at_risk: bool = False
    limit: NonNegativeCount | None = None


class SummariseTransfer(Request, tag="summary", frozen=True):
    """An API request for the summary of one transfer."""

    id: str


class ShowTransfer(SummariseTransfer, tag="show", frozen=True):
    """An API request for one transfer's summary, with its rate history, circuits and map of pieces."""


class FollowTransfer(SummariseTransfer, tag="follow", frozen=True):
    """An API request for a stream of one transfer's events."""

    # From the summary with which the request was answered.
    round: Annotated[int, msgspec.Meta(ge=0, le=1 << 53)] | None = None


class ListTransferFiles(SummariseTransfer, tag="files", frozen=True):
    """An API request for one page of a collection's file list."""

    indices: list[NonNegativeCount] | None = None
    search: str = ""
    offset: NonNegativeCount = 0
    limit: NonNegativeCount = 1000


class InspectLink(Request, tag="look", frozen=True):
    """An API request for a collection's name and size. It fetches the manifest, but starts no download."""

    link: str
    patience: Annotated[float, msgspec.Meta(ge=0, le=30)] = 2
    catalogue: str | None = None  # The catalogue in which the user found the link.


class FindEarlierEdition(Request, tag="earlier_edition", frozen=True):
    """An API request for the download that a followed catalogue has replaced with this link."""

    link: str


class ResolveLink(Request, tag="resolve", frozen=True):
    """An API request for the exact link, and the file, for which a cited link stands."""

    link: str


class CiteLink(Request, tag="cite", frozen=True):
    """An API request for a link to a place. It is a lasting one if a catalogue and a name are given."""

    link: str
    catalogue: str | None = None
    name: str | None = None
    path: str | None = None
    start: NonNegativeCount | None = None
    collection_id: str | None = None  # By default, that of the held entry with this link and this name.


class ExportDescriptions(Request, tag="export", frozen=True):
    """An API request for the last edition of the user's catalogue, as CSV."""


class ShowUsage(Request, tag="usage", frozen=True):
    """An API request for how much of each published collection has been served."""


class ListCatalogues(Request, tag="catalogues", frozen=True):
    """An API request for the catalogues to which the user subscribes."""


class CountSeeders(Request, tag="count_seeders", frozen=True):
    """An API request to count the seeders of a catalogue's collections, or of those that this node seeds."""

    catalogue: str | None = None


class CompleteFolderPath(Request, tag="folders", frozen=True):
    """An API request for the local folders whose paths start with a prefix, for autocompletion."""

    prefix: str = ""


class BrowseFolder(Request, tag="browse", frozen=True):
    """An API request for the contents of a local folder."""

    path: str = "~"


class PreviewShare(requests.RequestWithExclusionRules, tag="preview", frozen=True):
    """An API request for the files that sharing a path would publish, and those it would leave out."""

    path: str


class PreviewEdition(requests.PublishCatalogueRequest, tag="preview_edition", frozen=True):
    """An API request for the differences between the last catalogue edition and a proposed one."""


class DescribeKey(Request, tag="key", frozen=True):
    """An API request for the fingerprint and backup status of the key that signs the user's catalogue."""


class ReadInvitation(Request, tag="invitation", frozen=True):
    """An API request to decode an invitation without accepting it."""

    text: str


class ShowRepairPlan(Request, tag="plan", frozen=True):
    """An API request for the repairs that a path's latest check has left to a person's confirmation."""

    path: str


class ListUnsoundFiles(Request, tag="unsound", frozen=True):
    """An API request for the names of the files that did not pass a path's latest check."""

    path: str


class StopRepairs(Request, tag="stop_repairs", frozen=True):
    """An API request to stop waiting for sound copies of a transfer's damaged files."""

    id: str


class ShowSettings(Request, tag="settings", frozen=True):
    """An API request for the current settings."""


class DescribeHome(Request, tag="home", frozen=True):
    """An API request for what the home holds, and for whether it is a copy that awaits confirmation."""


class ConfirmHome(Request, tag="confirm_home", frozen=True):
    """An API request to let a copied or restored home go on."""

    up_to_date: bool = False


STREAMING_REQUESTS = (
    FollowTransfer,
    requests.ListFiles,
    requests.LookUpCollection,
    requests.FetchReplacementFiles,
    requests.UpdateCatalogues,
    requests.CheckFixityNow,
)
_STREAMS_BY_METHOD = {str(kind.__struct_config__.tag): kind for kind in STREAMING_REQUESTS}


def is_stream(method: str) -> bool:
    return method in _STREAMS_BY_METHOD


class Api:
    """Dispatches API requests to their handlers. It uses no real clock or socket, so it can be simulated."""

    def __init__(
        self,
        client: Client,
        folder: Path,
        now: float,
        meter: TrafficMeter | None = None,
        *,
        folder_is_fixed: bool = False,
    ) -> None:
        """`folder` is the download folder that the page suggests.

        The user's stored setting overrides it, unless `folder_is_fixed` is true.
        """
        self.player = PlaybackPieceReader(client, self._link_of)
        self._client = client
        self._host = host = client.host
        library = client.library
        self._views = TransferStatusViews(client, meter, now)
        self.catalogues = catalogues = CatalogueService(client)
        self._checks = FixityScheduler(client)
        self._setup = setup = SetupService(client, catalogues, folder, folder_is_fixed)
        self._methods: dict[str, tuple[type[Request], Callable[[Any], Awaitable[Any]]]] = {}
        self.register_handler(
            self._add,
            requests.DownloadRequest,
            requests.ShareRequest,
            requests.PublishCatalogueRequest,
            requests.MirrorCatalogueRequest,
        )
        self.register_handler(self._share_all, requests.SharePathsRequest)
        self.register_handler(
            self._change,
            requests.AddFilesToDownload,
            requests.PauseTransfer,
            requests.ResumeTransfer,
            requests.PrioritiseDownload,
            requests.RemoveTransfer,
        )
        self.register_handler(self._verify, requests.ScheduleFixityChecks)
        self.register_handler(
            lambda query: self._checks.repair_plan(absolute_path(query.path)), ShowRepairPlan
        )
        self.register_handler(
            lambda query: self._checks.unsound_files(absolute_path(query.path)), ListUnsoundFiles
        )
        self.register_handler(lambda query: self._checks.stop_repairs(self._find(query.id)), StopRepairs)
        self.register_handler(catalogues.subscribe, requests.SubscribeToCatalogue)
        self.register_handler(catalogues.unsubscribe, requests.UnsubscribeFromCatalogue)
        self.register_handler(catalogues.serve_held_edition, requests.ServeHeldEdition)
        self.register_handler(setup.join_by_invitation, requests.JoinByInvitation)
        self.register_handler(setup.change_settings, requests.ChangeSettings)
        self.register_handler(lambda query: setup.describe_invitation(query.text), ReadInvitation)
        self.register_handler(lambda _: setup.describe_settings(), ShowSettings)
        self.register_handler(lambda _: setup.describe_home(), DescribeHome)
        self.register_handler(lambda request: setup.confirm_home(request.up_to_date), ConfirmHome)
        self.register_handler(self._list, ListTransfers)
        self.register_handler(lambda query: self._summary(self._find(query.id)), SummariseTransfer)
        self.register_handler(self._show, ShowTransfer)
        self.register_handler(self._earlier_edition, FindEarlierEdition)
        self.register_handler(self._resolve, ResolveLink)
        self.register_handler(self._cite, CiteLink)
        self.register_handler(self._usage, ShowUsage, ExportDescriptions)
        self.register_handler(self._files, ListTransferFiles)
        self.register_handler(self._look, InspectLink)
        self.register_handler(lambda _: catalogues.describe_subscriptions(), ListCatalogues)
        self.register_handler(catalogues.search, SearchCatalogues)
        self.register_handler(lambda query: catalogues.count_seeders(_catalogue(query)), CountSeeders)
        self.register_handler(
            lambda query: host.await_job_unless_silent(
                PathQueue("browsing", os.path.dirname(query.prefix)),
                partial(folders.complete_folder_path, query.prefix),
            ),
            CompleteFolderPath,
        )
        self.register_handler(
            lambda query: host.await_job_unless_silent(
                PathQueue("browsing", query.path),
                partial(folders.list_folder_entries, Path(absolute_path(query.path))),
            ),
            BrowseFolder,
        )
        self.register_handler(self._preview, PreviewShare)
        self.register_handler(
            lambda query: host.await_job_unless_silent(
                f"previews {query.paths}", partial(preview_edition, library, query)
            ),
            PreviewEdition,
        )
        self.register_handler(
            lambda _: host.await_blocking_job(
                "library", partial(keys.describe_catalogue_key, library.database)
            ),
            DescribeKey,
        )
        self.register_handler(
            lambda query: client.run_library_transaction(
                partial(keys.back_up_master_key, library.database, query), "backup"
            ),
            requests.BackUpCatalogueKey,
        )
        self.register_handler(self._exclude, requests.ExcludeFiles)
        self.register_handler(lambda request: store_moves(client, request.moved), requests.MoveCollections)

    def register_handler(self, handler: Callable[[Any], Awaitable[Any]], *kinds: type[Request]) -> None:
        """Registers a handler for these types of request."""
        for kind in kinds:
            self._methods[str(kind.__struct_config__.tag)] = kind, handler

    async def handle_request(self, method: str, params: dict[str, Any]) -> Any:
        """Returns a method's result, or raises Refused."""
        if method not in self._methods:
            raise Refused(f"There is no method {method[:40]!r}. The methods are {', '.join(self._methods)}.")
        kind, handler = self._methods[method]
        try:
            return await handler(
                await self._host.await_blocking_job("decoding", partial(decode_request, kind, params))
            )
        except OSError as error:
            raise Refused(f"The request failed: {describe_os_error(error)}.") from None

    async def open_stream(self, method: str, params: dict[str, Any]) -> EventStream:
        """Starts an API method that replies with a stream of events. The caller must close the stream."""
        client = self._client
        match request := decode_request(_STREAMS_BY_METHOD[method], params):
            case FollowTransfer():
                return EventStream(client, self._find(request.id), self._host.now, request.round)
            case requests.CheckFixityNow():
                await store_moves(client, request.moved)
                one_shot = self._checks.start_check(
                    absolute_path(request.path), with_absolute_log_path(request.to_fixity_options)
                )
            case _:
                one_shot = client.start_one_shot(coroutine_for_request(request), None)
        return EventStream(client, one_shot, self._host.now)

    def _find(self, which: str) -> TransferTask:
        """Finds a transfer by its id, name or link."""
        transfers = self._client.transfers
        if which in transfers:
            return transfers[which]
        name = composed(which.rstrip("/\\"))  # A shell completes a folder's name with a slash.
        found = [
            task
            for task in transfers.values()
            if name and name in (task.link, composed(task.resume_data.name or ""))
        ]
        if len(found) > 1:
            raise Refused(
                "Several collections have that name. Give the id of the one that you mean, which `list`"
                " shows."
            )
        if not found:
            raise Refused(NO_SUCH_TRANSFER_MESSAGE)
        return found[0]

    def _link_of(self, which: str) -> str | None:
        return normalise_share_link(which) if which.startswith(SHARE_URI_SCHEME) else self._find(which).link

    # Handlers for requests that change state.

    async def _add(self, request: requests.TransferRequest) -> dict[str, Any]:
        if isinstance(request, requests.DownloadRequest) and request.files:
            manifest = self.player.manifest_if_known(normalise_share_link(request.link))
            if manifest is None:
                raise Refused("Call `look` before giving indices in `files`, or name the files in `only`.")
            if max(request.files) >= len(manifest.files):
                raise Refused("There is no file with that index. Choose from what `files` lists.")
        task, round = await self._client.add_transfer(request)
        return await self._summary(task) | {"round": round}

    async def _share_all(self, request: requests.SharePathsRequest) -> list[dict[str, Any]]:
        added = await self._client.add_transfers(*request.shares)
        return [self._describe(task) | {"round": round} for task, round in added]

    async def _change(self, request: requests.TransferChange) -> dict[str, Any]:
        task = self._find(request.id)
        last_summary = self._describe(task)
        _, round = await self._client.change_transfer(replace(request, id=task.id))
        if isinstance(request, requests.RemoveTransfer):
            return last_summary | {"state": "removed"}
        return await self._summary(task) | {"round": round}

    async def _verify(self, request: requests.ScheduleFixityChecks) -> None:
        if request.accept and request.every is not None:
            raise Refused("Edits can be accepted only in a single check, and not on a schedule.")
        if (request.only or request.confirm) and request.every is not None:
            raise Refused("A repair can be confirmed only for a single check, and not on a schedule.")
        await store_moves(self._client, request.moved)
        task = self._find(request.id) if request.id else None
        paths = [*map(absolute_path, request.paths), *(task.collection_paths if task else ())]
        # A mirror that has given up all its copies still has a schedule to change or cancel.
        if not (
            paths or (task and request.every is not None and self._client.choices.paths_scheduled_by(task.id))
        ):
            raise Refused(
                "There is nothing to check yet. Give paths, or a collection that is saved or shared."
            )
        request, library = (
            replace(with_absolute_log_path(request), paths=paths, id=task and task.id),
            self._client.library,
        )
        if request.every != 0:
            try:
                await self._host.await_job_unless_silent(
                    PathQueue("log", request.log or library.home.path),
                    partial(open_fixity_log, library.home, request),
                )
            except OSError as error:
                raise Refused(
                    f"Cannot write the log of checks: {describe_os_error(error)}. Name another file."
                ) from None
        await self._checks.schedule(request)

    # Handlers for read-only queries.

    async def _list(self, query: ListTransfers) -> dict[str, Any]:
        await self._client.wait_for_ledgers()
        everything, search = self._client.transfers.values(), query.search.casefold()
        found = [
            task
            for task in everything
            if any(search in (name or "").casefold() for name in (task.resume_data.name, self._title(task)))
        ]
        if query.kind:
            found = [task for task in found if task.transfer.request.__struct_config__.tag == query.kind]
        if query.at_risk:
            found = [task for task in found if self._risk_status(task)["at_risk"]]
        by_age = found if query.limit is None else found[::-1]
        shown = sorted(by_age, key=lambda task: task.transfer.rank)[: query.limit]
        overview: dict[str, Any] = self._views.describe_all_transfers(self._host.now) | {
            "transfers": [self._describe(task) for task in shown],
            "matches": len(found),
            "total": len(everything),
            **self._setup.network_and_settings_summary(),
        }
        overview["warnings"] += self._checks.failed_check_warnings()
        await self._client.save_resume_data()
        return overview

    async def _summary(self, task: TransferTask) -> dict[str, Any]:
        await self._client.wait_for_ledgers()
        summary = self._describe(task)
        await self._client.save_resume_data()
        return summary

    async def _show(self, query: ShowTransfer) -> dict[str, Any]:
        task = self._find(query.id)
        contents = self._views.snapshot_transfer(task, self._host.now)
        shown = self._views.transfer_details(task, contents, self._host.now) | await self._summary(task)
        return shown | {
            "pieces": await self._host.await_blocking_job("views", partial(render_piece_map, contents))
        }

    async def _earlier_edition(self, query: FindEarlierEdition) -> dict[str, Any] | None:
        client, link = self._client, normalise_share_link(query.link)
        await client.newer_editions.refresh()
        listed = [task.path for task in client.newer_editions.downloads_replaced_by(link)]
        for folder in dict.fromkeys((*listed, self._setup.network_and_settings_summary()["folder"])):
            find = partial(find_earlier_edition, client.library.database, link, Path(folder))
            if earlier := await self._host.await_job_unless_silent(PathQueue("validating", folder), find):
                return earlier._asdict()
        return None

    async def _look(self, query: InspectLink) -> dict[str, Any]:
        link = normalise_share_link(query.link)
        if query.catalogue:
            note_origin(self._client.library.database, normalise_catalogue_link(query.catalogue), link)
        return await self.player.describe_link(link, query.patience)

    async def _resolve(self, query: ResolveLink) -> dict[str, Any]:
        return asdict(await resolve_link(self._client, parse_citation(query.link), UPDATE_TIMEOUT_S))

    async def _cite(self, query: CiteLink) -> str:
        database, link = self._client.library.database, str(parse_citation(query.link).collection)
        held = query.catalogue and self._client.choices.catalogues.get(
            normalise_catalogue_link(query.catalogue)
        )
        if held and (document := held.document) and not query.collection_id:
            entry = await self._host.await_blocking_job(
                "views", lambda: entry_with_link(database.load_document(document) or b"", link)
            )
            if entry and entry.lasting_name == query.name:
                query = replace(query, collection_id=entry.id or None)
        return await cite_link(query)

    async def _usage(self, query: ShowUsage | ExportDescriptions) -> object:
        totals, database = (
            UsageTotals(self._host.load_saved_value(SAVED_USAGE_KEY)),
            self._client.library.database,
        )
        if isinstance(query, ExportDescriptions):
            return await self._host.await_blocking_job(
                "views", partial(export_descriptions, database, totals)
            )
        return await self._host.await_blocking_job("views", partial(totals.describe_all, database.choices))

    async def _files(self, query: ListTransferFiles) -> dict[str, Any]:
        if query.id.startswith(SHARE_URI_SCHEME):
            tasks, manifest = self.player.transfers_of_link(query.id), self.player.manifest_if_known(query.id)
        else:
            tasks, manifest = [self._find(query.id)], None
        contents = self._views.snapshot_transfer(tasks[0], self._host.now) if tasks else None
        # The user is previewing this collection and has no transfer for it, so no pieces are held.
        if contents is None and manifest:
            contents = TransferSnapshot(manifest, frozenset(), ())
        if contents is None:
            raise Refused(NO_MANIFEST_MESSAGE)
        queue = PathQueue("views", tasks[0].path) if tasks else "views"
        return await self._host.await_job_unless_silent(
            queue, partial(list_files, contents, query.indices, query.search, query.offset, query.limit)
        )

    async def _exclude(self, query: requests.ExcludeFiles) -> dict[str, Any] | None:
        client, path = self._client, absolute_path(query.path)
        # These read no folder, so they take effect even if its disk is missing or hangs.
        stated: list[requests.ShareRequest | requests.PublishCatalogueRequest] = [
            requests.ShareRequest(path, hidden=query.hidden, exclude=query.exclude),
            requests.PublishCatalogueRequest(without=[path] * query.whole),
        ]
        names = await client.run_library_transaction(
            partial(withdraw_before_reading, client.library.database, stated)
        )
        try:
            if query.exclude:
                excluding = partial(client.library.exclude_files, query)
                await client.run_library_transaction(excluding, PathQueue("validating", query.path))
        except Refused as refusal:
            raise refusal_after_withdrawal(refusal, names) from None
        refuse_empty_pattern(query.exclude)  # Only now, so that the other patterns are in force.
        return await wait_for_takedown(client, 0)

    async def _preview(self, query: PreviewShare) -> dict[str, Any]:
        library = self._client.library
        return await self._host.await_job_unless_silent(
            PathQueue("previews", query.path),
            lambda: folders.preview_share(library, Path(require_readable_path(query.path)), query),
        )

    def _describe(self, task: TransferTask) -> dict[str, Any]:
        return (
            self._views.summarise_transfer(task, self._host.now)
            | self._risk_status(task)
            | {"title": self._title(task)}
        )

    def _title(self, task: TransferTask) -> str | None:
        return self.catalogues.title_of(task.link or "") or task.resume_data.name

    def _risk_status(self, task: TransferTask) -> dict[str, Any]:
        """Returns a transfer's fixity status and seeder count, and whether either puts it at risk.

        A catalogue gets the worst values among its collections.
        """
        fixity, known = self._checks.describe_worst_result(task), self.catalogues.complete_seeders
        seeders = min((known[link] for link in task.seeded_links if link in known), default=None)
        damaged = fixity is not None and fixity["state"] in ("damaged", "failed")
        scarce = seeders is not None and seeders < TARGET_SEEDER_COUNT
        return {"fixity": fixity, "seeders": seeders, "at_risk": damaged or scarce}


def decode_request(kind: type[Request], params: dict[str, Any]) -> Any:
    try:
        return msgspec.convert(params, kind)
    except (msgspec.ValidationError, UnicodeError) as error:
        raise Refused(f"Bad parameters for {kind.__struct_config__.tag!r}: {error}.") from None


async def cite_link(query: CiteLink) -> str:
    collection = parse_citation(query.link).collection
    for name in filter(None, [query.name, *(query.path or "").split("/")]):
        if fault := invalid_name_reason(name):
            raise Refused(f"No link can name '{shown(name)}', since it {fault}.")
    if query.collection_id and not is_collection_id(query.collection_id):
        raise Refused("That is not a collection's id. Give the `collection_id` that `search` returns.")
    if query.catalogue and query.name:
        key = CatalogueUri.parse(normalise_catalogue_link(query.catalogue)).key
        collection = ListedCollection(key, query.name, query.collection_id or "")
    return str(Citation(collection, query.path, query.start if query.path else None))


def _catalogue(query: CountSeeders) -> str | None:
    return normalise_catalogue_link(query.catalogue) if query.catalogue else None
