"""The API (see docs/api.md), through which the commands, the page and Python programs make every request.

This is the part that every node answers, whether it is a daemon or belongs to one command or program.
`daemon_api.py` has the rest. Every download starts through this module, so each handler imports what only it
needs.
"""

import contextlib
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import asdict, replace

from lanternfish.archive.pointer import CatalogueUri
from lanternfish.client.client import Client
from lanternfish.client.one_shot_requests import coroutine_for_request
from lanternfish.client.submissions import store_moves
from lanternfish.client.task import RESTRICTIONS_QUEUE, OneShotTask, TransferTask
from lanternfish.daemon.followers import EventStream, OneShotStream
from lanternfish.directory import Side
from lanternfish.directory.client.path_selection import keys_of_spares
from lanternfish.host import PathQueue
from lanternfish.library import requests
from lanternfish.library.library import NO_SUCH_TRANSFER_MESSAGE
from lanternfish.library.requests import Request, Seconds
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.library.validation import (
    absolute_path,
    normalise_catalogue_link,
    parse_citation,
    with_absolute_log_path,
)
from lanternfish.manifest import Manifest
from lanternfish.manifest.names import composed
from lanternfish.runtime.errors import Refused, describe_os_error

UPDATE_TIMEOUT_S = 120  # An update fails once nothing of the newest edition has arrived for this long.


class ResolveLink(Request, tag="resolve", frozen=True):
    """An API request for the exact link, and the file, for which a cited link stands."""

    link: str
    patience: Seconds = UPDATE_TIMEOUT_S


class DescribeHome(Request, tag="home", frozen=True):
    """An API request for what the home holds, and for whether it is a copy that awaits confirmation."""


class ConfirmHome(Request, tag="confirm_home", frozen=True):
    """An API request to let a copied or restored home go on."""

    up_to_date: bool = False


class ExportDescriptions(Request, tag="export", frozen=True):
    """An API request for the last edition of the user's catalogue, as CSV."""


class PreviewEdition(requests.PublishCatalogueRequest, tag="preview_edition", frozen=True):
    """An API request for the differences between the last catalogue edition and a proposed one."""


class AwaitTakedown(Request, tag="takedown", frozen=True):
    """An API request for the catalogue's takedown, once it has been announced or something prevents that."""

    patience: Seconds = 0
    announce: bool = True  # Whether the caller's node is to announce it, if nothing is publishing.
    look_up: bool = False  # Whether first to ask the ring if another computer has signed a newer edition.


class ForgetSpares(Request, tag="redraw", frozen=True):
    """An API request to draw new spare guards for a side, should all its guards be dead."""

    side: Side


class AwaitMirrors(Request, tag="mirrors", frozen=True):
    """An API request for what mirrors hold of the user's catalogue, once that is safe or patience ends."""

    patience: Seconds = 0


class Api:
    """Dispatches requests to their handlers. It uses no real clock or socket, so it can be simulated."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._host = client.host
        self._methods: dict[str, tuple[type[Request], Callable[[Any], Awaitable[Any]]]] = {}
        self._streams: dict[str, tuple[type[Request], Callable[[Any], Awaitable[EventStream]]]] = {}
        self.register_handler(
            self._change,
            requests.AddFilesToDownload,
            requests.PauseTransfer,
            requests.ResumeTransfer,
            requests.PrioritiseDownload,
            requests.RemoveTransfer,
        )
        self.register_handler(self._resolve, ResolveLink)
        self.register_handler(self._unsubscribe, requests.UnsubscribeFromCatalogue)
        self.register_handler(self._serve_held_edition, requests.ServeHeldEdition)
        self.register_handler(self._join, requests.JoinByInvitation)
        self.register_handler(self._forget_spares, ForgetSpares)
        self.register_handler(self._describe_home, DescribeHome)
        self.register_handler(self._confirm_home, ConfirmHome)
        self.register_handler(self._preview_edition, PreviewEdition)
        self.register_handler(self._await_takedown, AwaitTakedown)
        self.register_handler(self._await_mirrors, AwaitMirrors)
        self.register_handler(self._name_mirror, requests.NameMirror)
        self.register_handler(self._prune, requests.PruneMirror)
        self.register_handler(self._export, ExportDescriptions)
        self.register_handler(self._back_up_key, requests.BackUpCatalogueKey)
        self.register_stream(
            self._run_one_shot, requests.ListFiles, requests.LookUpCollection, requests.FetchReplacementFiles
        )
        self.register_stream(self._update_catalogues, requests.UpdateCatalogues)
        self.register_stream(self._check_now, requests.CheckFixityNow)

    def register_handler(self, handler: Callable[[Any], Awaitable[Any]], *kinds: type[Request]) -> None:
        """Registers a handler for these types of request, in the place of any earlier one."""
        self._methods |= {_method_of(kind): (kind, handler) for kind in kinds}

    def register_stream(self, opener: Callable[[Any], Awaitable[EventStream]], *kinds: type[Request]) -> None:
        self._streams |= {_method_of(kind): (kind, opener) for kind in kinds}

    def is_stream(self, method: str) -> bool:
        return method in self._streams

    async def handle_request(self, method: str, params: dict[str, Any]) -> Any:
        """Does as `handle`, for a request that has arrived as JSON."""
        if method not in self._methods:
            raise Refused(f"There is no method {method[:40]!r}. The methods are {', '.join(self._methods)}.")
        decode = partial(decode_request, self._methods[method][0], params)
        return await self.handle(await self._host.await_blocking_job("decoding", decode))

    def decode(self, request: dict[str, Any]) -> Request:
        """Returns a request of either kind from its JSON, which names the method too."""
        kind, _ = self._methods.get(request["method"]) or self._streams[request["method"]]
        decoded: Request = decode_request(kind, request)
        return decoded

    async def handle(self, request: Request) -> Any:
        """Returns a request's result, or raises Refused."""
        try:
            return await self._methods[_method_of(type(request))][1](request)
        except OSError as error:
            raise Refused(f"The request failed: {describe_os_error(error)}.") from None

    async def open_stream(self, method: str, params: dict[str, Any]) -> EventStream:
        """Does as `open`, for a request that has arrived as JSON."""
        return await self.open(decode_request(self._streams[method][0], params))

    async def open(self, request: Request) -> EventStream:
        """Starts a request that is answered with a stream of events. The caller must close the stream."""
        return await self._streams[_method_of(type(request))][1](request)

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
            raise Refused(NO_SUCH_TRANSFER_MESSAGE, "no_such_transfer")
        return found[0]

    async def _change(self, request: requests.TransferChange) -> dict[str, Any]:
        task = self._find(request.id)
        if isinstance(request, requests.AddFilesToDownload):
            if not (manifest := self._manifest_of(task)):
                raise Refused("Files can be chosen only in a download whose list of files has arrived.")
            require_listed_files(manifest, request.files)
        task, round = await self._client.change_transfer(replace(request, id=task.id))
        return {"id": task.id, "round": round}

    def _manifest_of(self, task: TransferTask) -> Manifest | None:
        return task.manifest

    async def _resolve(self, query: ResolveLink) -> dict[str, Any]:
        from lanternfish.client.tasks.citations import resolve_link

        return asdict(await resolve_link(self._client, parse_citation(query.link), query.patience))

    async def _unsubscribe(self, request: requests.UnsubscribeFromCatalogue) -> None:
        await self._client.run_library_transaction(partial(self._client.library.change_subscription, request))

    async def _serve_held_edition(self, request: requests.ServeHeldEdition) -> None:
        uri = CatalogueUri.parse(normalise_catalogue_link(request.link))
        table = SubscriptionTable(self._client.library.database)
        await self._client.run_library_transaction(partial(table.serve_held_edition, uri, request.edition))

    async def _join(self, request: requests.JoinByInvitation) -> None:
        from lanternfish.library import joining

        client, invitation = self._client, joining.parse_invitation(request.text)
        await client.run_library_transaction(
            partial(joining.join_by_invitation, client.library, invitation, client.network)
        )

    async def _forget_spares(self, request: ForgetSpares) -> None:
        for key in filter(self._host.load_saved_value, keys_of_spares(request.side)):
            if not self._host.save_at_once(key, b"", or_later=False):
                home = self._client.library.home.path
                raise Refused(f"{home} could not be changed. Free some space there, and try again.")

    async def _describe_home(self, _: DescribeHome) -> dict[str, Any]:
        from lanternfish.library.restores import describe_home

        return (
            await self._client.run_library_transaction(partial(describe_home, self._client.library))
        ).to_json()

    async def _confirm_home(self, request: ConfirmHome) -> dict[str, Any]:
        from lanternfish.library.restores import confirm_home

        confirm = partial(confirm_home, self._client.library, up_to_date=request.up_to_date)
        return (await self._client.run_library_transaction(confirm)).to_json()

    async def _preview_edition(self, query: PreviewEdition) -> dict[str, Any]:
        from lanternfish.daemon.edition_preview import preview_edition

        preview = partial(preview_edition, self._client.library, query)
        return await self._host.await_job_unless_silent(f"previews {query.paths}", preview)

    async def _await_takedown(self, query: AwaitTakedown) -> dict[str, Any] | None:
        client, courier = self._client, self._client.courier
        for one in {client: None} | {task.client: None for task in client.publications_in_home()}:
            await one.run_library_transaction(one.library.reload_from_database, RESTRICTIONS_QUEUE)
        with contextlib.suppress(Refused):  # Without a network, the answer says that nobody has been told.
            if query.announce:
                courier.engage()
            if query.look_up:
                await courier.look_for_newer_edition()
        found = await courier.wait_until_announced(query.patience)
        return found and found | {"carrying": courier.is_busy}

    async def _await_mirrors(self, query: AwaitMirrors) -> dict[str, Any] | None:
        from lanternfish.client.tasks.switching_off import wait_for_mirrors

        return await wait_for_mirrors(self._client, query.patience)

    async def _name_mirror(self, request: requests.NameMirror) -> None:
        from lanternfish.library.named_mirrors import name_mirror

        await self._client.run_library_transaction(
            partial(name_mirror, self._client.library.database, request)
        )

    async def _prune(self, request: requests.PruneMirror) -> dict[str, Any]:
        from lanternfish.client.tasks.pruning import prune

        return await prune(self._client, request)

    async def _export(self, _: ExportDescriptions) -> str:
        from lanternfish.library.spreadsheets import export_descriptions
        from lanternfish.library.usage import SAVED_USAGE_KEY, UsageTotals

        totals = UsageTotals(self._host.load_saved_value(SAVED_USAGE_KEY))
        export = partial(export_descriptions, self._client.library.database, totals)
        return await self._host.await_blocking_job("views", export)

    async def _back_up_key(self, request: requests.BackUpCatalogueKey) -> dict[str, Any] | None:
        from lanternfish.library.keys import back_up_master_key

        back_up = partial(back_up_master_key, self._client.library.database, request)
        return await self._client.run_library_transaction(back_up, "backup")

    async def _run_one_shot(self, request: requests.OneShotRequest) -> EventStream:
        return OneShotStream(self._client, self._client.start_one_shot(coroutine_for_request(request), None))

    async def _update_catalogues(self, request: requests.UpdateCatalogues) -> EventStream:
        async def update_and_obey(one_shot: OneShotTask) -> None:
            await update(one_shot)
            with contextlib.suppress(OSError, Refused):  # The client tries again by itself.
                await self._client.newer_editions.obey_takedowns()

        update = coroutine_for_request(request)
        return OneShotStream(self._client, self._client.start_one_shot(update_and_obey, None))

    async def _check_now(self, request: requests.CheckFixityNow) -> EventStream:
        await store_moves(self._client, request.moved)
        path, options = absolute_path(request.path), with_absolute_log_path(request.to_fixity_options)
        listing = request.listing
        if (
            request.accept
            and (listing or request.seen is None)
            and not self._client.library.database.for_daemon
        ):
            from lanternfish.client.tasks.verify import digest_of_listing

            now = await self._host.await_reading(
                PathQueue("validating", path), partial(digest_of_listing, path)
            )
            if (listing := listing or now) == now:
                options = replace(options, seen=None)
        stream = OneShotStream(self._client, self._start_check(path, options))
        # Files may be edited before another node runs.
        stream.resumption = replace(request, seen=(), moved=(), listing=listing)
        return stream

    def _start_check(self, path: str, options: requests.FixityCheckOptions) -> OneShotTask:
        from lanternfish.client.tasks.verify import inspect

        return self._client.start_one_shot(partial(inspect, Path(path), options), None)


def require_listed_files(manifest: Manifest, indices: list[int] | None) -> None:
    if indices and max(indices) >= len(manifest.files):
        raise Refused("There is no file with that index. Choose from what `files` lists.")


def decode_request(kind: type[Request], params: dict[str, Any]) -> Any:
    try:
        return msgspec.convert(params, kind)
    except (msgspec.ValidationError, UnicodeError) as error:
        raise Refused(f"Bad parameters for {_method_of(kind)!r}: {error}.") from None


def _method_of(kind: type[Request]) -> str:
    return str(kind.__struct_config__.tag)
