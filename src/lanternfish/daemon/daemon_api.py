"""What a daemon adds to the API: stored transfers and their summaries, schedules, and the page's queries.

A request that changes the user's stored choices is answered only after the change has been committed.
"""

import os
from functools import partial
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from lanternfish.archive.catalogue import entry_with_link
from lanternfish.archive.mirror_policy import TARGET_SEEDER_COUNT
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.client.catalogue_finder import note_origin
from lanternfish.client.check_logs import open_fixity_log
from lanternfish.client.client import Client
from lanternfish.client.ledgers import wait_for_ledgers
from lanternfish.client.submissions import store_moves
from lanternfish.client.task import RESTRICTIONS_QUEUE, OneShotTask, TransferTask
from lanternfish.daemon import folders
from lanternfish.daemon.api import Api, ConfirmHome, require_listed_files
from lanternfish.daemon.catalogues import CatalogueService, SearchCatalogues
from lanternfish.daemon.checks import FixityScheduler
from lanternfish.daemon.followers import RequestStream
from lanternfish.daemon.player import NO_MANIFEST_MESSAGE, PlaybackPieceReader
from lanternfish.daemon.previews import PreviewReader
from lanternfish.daemon.queries import (
    BrowseFolder,
    CiteLink,
    CompleteFolderPath,
    CountSeeders,
    DescribeKey,
    FetchPreview,
    FindEarlierEdition,
    FollowTransfer,
    InspectLink,
    ListCatalogues,
    ListPublishedPaths,
    ListTransferFiles,
    ListTransfers,
    ListUnsoundFiles,
    PreviewShare,
    ReadInvitation,
    ShowRepairPlan,
    ShowSettings,
    ShowTransfer,
    ShowUsage,
    StopRepairs,
    SummariseTransfer,
)
from lanternfish.daemon.setup import SetupService
from lanternfish.daemon.views import (
    TransferSnapshot,
    TransferStatusViews,
    list_files,
    render_piece_map,
    with_descriptions,
)
from lanternfish.host import PathQueue
from lanternfish.library import keys, requests, taken_back
from lanternfish.library.earlier_editions import find_earlier_edition
from lanternfish.library.first_withdrawal import note_restriction, withdraw_before_reading
from lanternfish.library.stated_rules import refuse_empty_pattern
from lanternfish.library.subscriptions import SubscriptionTable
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
from lanternfish.manifest import Manifest
from lanternfish.manifest.citation import Citation, ListedCollection, is_collection_id
from lanternfish.manifest.names import invalid_name_reason, shown
from lanternfish.manifest.share_uri import SHARE_URI_SCHEME
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.runtime.traffic_meter import TrafficMeter


class DaemonApi(Api):
    """The API of a node that outlasts its callers."""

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
        super().__init__(client)
        self.player = PlaybackPieceReader(client, self._link_of)
        host, library = client.host, client.library
        self._views = TransferStatusViews(client, meter, now)
        self.catalogues = catalogues = CatalogueService(client)
        self._checks = FixityScheduler(client)
        self._setup = setup = SetupService(client, catalogues, folder, folder_is_fixed)
        self.register_handler(
            self._add,
            requests.DownloadRequest,
            requests.ShareRequest,
            requests.PublishCatalogueRequest,
            requests.MirrorCatalogueRequest,
        )
        self.register_handler(self._share_all, requests.SharePathsRequest)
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
        self.register_handler(setup.join_by_invitation, requests.JoinByInvitation)
        self.register_handler(setup.change_settings, requests.ChangeSettings)
        self.register_handler(lambda query: setup.describe_invitation(query.text), ReadInvitation)
        self.register_handler(lambda _: setup.describe_settings(), ShowSettings)
        self.register_stream(self._follow, FollowTransfer)
        self.register_handler(self._list, ListTransfers)
        self.register_handler(lambda query: self._summary(self._find(query.id)), SummariseTransfer)
        self.register_handler(self._show, ShowTransfer)
        self.register_handler(self._earlier_edition, FindEarlierEdition)
        self.register_handler(self._cite, CiteLink)
        self.register_handler(self._usage, ShowUsage)
        self.register_handler(self._files, ListTransferFiles)
        self.register_handler(self._look, InspectLink)
        self.previews = PreviewReader(client, self.player)
        self.register_handler(self.previews.read, FetchPreview)
        self.register_handler(lambda _: catalogues.describe_subscriptions(), ListCatalogues)
        self.register_handler(catalogues.search, SearchCatalogues)
        self.register_handler(
            lambda query: catalogues.count_seeders(_catalogue(query), again=query.again), CountSeeders
        )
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
            lambda _: host.await_blocking_job(
                "library", partial(keys.describe_catalogue_key, library.database)
            ),
            DescribeKey,
        )
        self.register_handler(self._published_paths, ListPublishedPaths)
        self.register_handler(self._exclude, requests.ExcludeFiles)
        self.register_handler(lambda request: store_moves(client, request.moved), requests.MoveCollections)

    def _link_of(self, which: str) -> str | None:
        return normalise_share_link(which) if which.startswith(SHARE_URI_SCHEME) else self._find(which).link

    def _manifest_of(self, task: TransferTask) -> Manifest | None:
        """A download that has only just begun lacks the list that its reader has been looking at."""
        return task.manifest or self.player.manifest_if_known(task.link or "")

    # Handlers for requests that change state.

    async def _add(self, request: requests.TransferRequest) -> dict[str, Any]:
        if isinstance(request, requests.DownloadRequest) and request.files:
            manifest = self.player.manifest_if_known(normalise_share_link(request.link))
            if manifest is None:
                raise Refused("Call `look` before giving indices in `files`, or name the files in `only`.")
            require_listed_files(manifest, request.files)
        task, round = await self._client.add_transfer(request)
        return await self._summary(task) | {"round": round}

    async def _share_all(self, request: requests.SharePathsRequest) -> list[dict[str, Any]]:
        added = await self._client.add_transfers(*request.shares)
        return [self._describe(task) | {"round": round} for task, round in added]

    async def _change(self, request: requests.TransferChange) -> dict[str, Any]:
        last_summary = self._describe(task := self._find(request.id))
        changed = await super()._change(request)
        if isinstance(request, requests.RemoveTransfer):
            return last_summary | {"state": "removed"}
        return await self._summary(task) | changed

    async def _follow(self, request: FollowTransfer) -> RequestStream:
        return RequestStream(self._client, self._find(request.id), request.round)

    def _start_check(self, path: str, options: requests.FixityCheckOptions) -> OneShotTask:
        return self._checks.start_check(path, options)

    async def _confirm_home(self, request: ConfirmHome) -> dict[str, Any]:
        summary = await super()._confirm_home(request)
        self.catalogues.start_updates([])
        return summary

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

    def _matching(self, query: ListTransfers) -> list[TransferTask]:
        """Returns the transfers that a query finds, in the order in which they are listed."""
        search = query.search.casefold()
        found = [
            task
            for task in self._client.transfers.values()
            if not search
            or any(search in (name or "").casefold() for name in (task.resume_data.name, self._title(task)))
        ]
        if query.kind:
            found = [task for task in found if task.transfer.request.__struct_config__.tag == query.kind]
        if query.at_risk:
            found = [task for task in found if self._risk_status(task)["at_risk"]]
        return sorted(found if query.limit is None else found[::-1], key=lambda task: task.transfer.rank)

    async def _list(self, query: ListTransfers) -> dict[str, Any]:
        everything = self._client.transfers.values()
        if query.search or query.at_risk:
            await wait_for_ledgers(self._client, everything)
        while await wait_for_ledgers(self._client, (found := self._matching(query))[: query.limit]):
            pass  # A download that turns out to have been replaced has left the list.
        overview: dict[str, Any] = self._views.describe_all_transfers(self._host.now) | {
            "transfers": [self._describe(task) for task in found[: query.limit]],
            "matches": len(found),
            "total": len(everything),
            **self._setup.network_and_settings_summary(),
        }
        overview["warnings"] += self._checks.failed_check_warnings()
        if self._client.choices.has_unfinished_takedown and not self._client.publications_in_home():
            overview["warnings"] += [told["message"]] if (told := self._client.courier.describe()) else []
        await self._client.save_resume_data()
        return overview

    async def _summary(self, task: TransferTask) -> dict[str, Any]:
        await wait_for_ledgers(self._client, [task])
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
        return await self.player.describe_link(link, query.patience, self._client.reason_to_suspend)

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

    async def _usage(self, _: ShowUsage) -> object:
        totals, choices = (
            UsageTotals(self._host.load_saved_value(SAVED_USAGE_KEY)),
            self._client.library.database.choices,
        )
        return await self._host.await_blocking_job("views", partial(totals.describe_all, choices))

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
        listing = await self._host.await_job_unless_silent(
            queue, partial(list_files, contents, query.indices, query.search, query.offset, query.limit)
        )
        if not query.described_by:
            return listing
        table, catalogue = (
            SubscriptionTable(self._client.library.database),
            normalise_catalogue_link(query.described_by),
        )
        describe = partial(with_descriptions, listing, table, str(contents.manifest.uri), catalogue)
        return await self._host.await_blocking_job(
            "descriptions", partial(describe, in_full=bool(query.indices))
        )

    async def _exclude(self, query: requests.ExcludeFiles) -> dict[str, Any] | None:
        client, path = self._client, absolute_path(query.path)
        # These read no folder, so they take effect even if its disk is missing or hangs.
        stated: list[requests.ShareRequest | requests.PublishCatalogueRequest] = [
            requests.ShareRequest(path, hidden=query.hidden, exclude=query.exclude),
            requests.PublishCatalogueRequest(without=[path] * query.whole),
        ]
        names = await client.run_library_transaction(
            partial(withdraw_before_reading, client.library.database, stated), RESTRICTIONS_QUEUE
        )
        await client.run_library_transaction(
            partial(note_restriction, client.library.database), RESTRICTIONS_QUEUE
        )
        try:
            if query.exclude:
                excluding = partial(client.library.exclude_files, query)
                await client.run_library_transaction(excluding, PathQueue("validating", query.path))
        except Refused as refusal:
            raise refusal_after_withdrawal(refusal, names) from None
        refuse_empty_pattern(query.exclude)  # Only now, so that the other patterns are in force.
        return await client.courier.wait_until_announced(0)

    async def _published_paths(self, _: ListPublishedPaths) -> list[str]:
        choices = self._client.choices
        listed = choices.published_edition.listed() if choices.published_edition else ()
        places = {one.path: one.root for one in listed} | choices.unsigned_places()
        down = taken_back.firmly(choices)
        return sorted(path for path, root in places.items() if root not in down)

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
        newer = self._client.newer_editions.by_link.get(link := task.link or "")
        title_of = self.catalogues.title_of
        return title_of(link) or (newer and title_of(newer.link)) or task.resume_data.name

    def _risk_status(self, task: TransferTask) -> dict[str, Any]:
        """Returns a transfer's fixity status and seeder count, and whether either puts it at risk.

        A catalogue gets the worst values among its collections.
        """
        fixity, known = self._checks.describe_worst_result(task), self.catalogues.complete_seeders
        count = min((known[link] for link in task.seeded_links if link in known), default=None)
        damaged = fixity is not None and fixity["state"] in ("damaged", "failed")
        return {
            "fixity": fixity,
            "seeders": count and count.seeders,
            "seeders_age_s": count and round(self._host.now - count.counted_at),
            "at_risk": damaged or (count is not None and count.seeders < TARGET_SEEDER_COUNT),
        }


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
