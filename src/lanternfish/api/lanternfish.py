"""The blocking Python interface for sharing, downloading and opening collections."""

import contextlib
import math
import os
import sys
import threading
import warnings
from collections import Counter, deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, Self

import msgspec

from lanternfish.api.hung_disks import await_disks_of
from lanternfish.api.remote_file import RemoteFile
from lanternfish.api.results import CollectionInfo, FileInfo
from lanternfish.api.runner import ClientRunner
from lanternfish.client.client import Limits
from lanternfish.client.events import (
    DownloadSaved,
    EditionPublished,
    Event,
    LinkResolved,
    Progress,
    SeedingTakenDown,
    ShareAnnounced,
    WaitingEvent,
)
from lanternfish.client.one_shot_requests import coroutine_for_request
from lanternfish.client.task import TransferTask, close_on_exit
from lanternfish.client.tasks.download import DownloadTask
from lanternfish.client.tasks.one_shots import OnDemandPieceFetcher, run_to_end
from lanternfish.client.tasks.stored_download import absent_name_message
from lanternfish.library.library import Library
from lanternfish.library.own_links import load_anonymous_manifest
from lanternfish.library.requests import (
    CollectionDescription,
    DownloadRequest,
    Moves,
    PrioritiseDownload,
    PublishCatalogueRequest,
    RemoveTransfer,
    ShareRequest,
    UpdateCatalogues,
    seeder_visibility_of,
    takes_something_back,
)
from lanternfish.library.restores import HomeSummary, confirm_home, describe_home
from lanternfish.library.subscriptions import describe_replacement
from lanternfish.library.validation import normalise_catalogue_link, parse_citation, with_exact_link
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.manifest.citation import Citation
from lanternfish.manifest.names import is_within
from lanternfish.runtime import EventLoopDriver, Home, Refused, UdpSockets
from lanternfish.runtime.bridge import ThreadBridge
from lanternfish.runtime.network_file import (
    load_network_file,
    network_for_user,
    reaches_by_ipv4,
    remember_network,
    require_network,
)

# Seconds to keep running after `close`, so that the cells that close circuits are sent.
SHUTDOWN_DELAY_S = 0.05
# With `patience`, a call checks this often whether it is reading or writing files. That time is not counted.
LOCAL_WORK_CHECK_INTERVAL_S = 0.25
# The most lists of files that are kept in memory. The least recently used is forgotten.
MAX_REMEMBERED_MANIFESTS = 4

StrPath = str | os.PathLike[str]
_Request = DownloadRequest | ShareRequest | PublishCatalogueRequest
ABSENT_CATALOGUE_PATIENCE_S = 30.0  # After this long, a search makes do with the catalogues that it has.


class _AbsentFileError(Refused, FileNotFoundError):
    """A link names a file that its collection lacks."""


class _Callers:
    """The calls that have asked for one transfer, from whichever threads."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.count = 0  # How many have not returned.
        self.rounds = Counter[int]()  # How many of those follow each request. Identical calls share one.
        self.task: TransferTask | None = None
        self.seeded_task: TransferTask | None = None


class _Call:
    """What one call has been told, and for how long it has seen no progress."""

    def __init__(self) -> None:
        self.reported: dict[type, Event] = {}
        self.idle_s = 0.0


def _require_utf8_names() -> None:
    """Links and exclusions depend on how file names are decoded, which Python settles when it starts."""
    if (encoding := sys.getfilesystemencoding()) != "utf-8":
        raise Refused(
            f"This locale makes Python read file names as {encoding}, so Lanternfish would misread names and"
            " exclusions. Start the program with `python -X utf8`, or with PYTHONUTF8=1 in its environment."
        )


class Lanternfish:
    """Runs a Lanternfish node on a background thread of this process. Its methods are thread-safe."""

    def __init__(
        self,
        home: StrPath | None = None,
        network: StrPath | None = None,
        *,
        invitation: StrPath | None = None,
        limits: Limits | None = None,
        patience: float | None = None,
    ) -> None:
        """Starts the node. `home` and `network` default to the same paths as for the `lanternfish` command.

        `invitation` is an invitation link or file, which is accepted unless the home already belongs to
        another network. With `patience`, a call raises TimeoutError after that many seconds without progress.
        By default, calls wait indefinitely.
        """
        _require_utf8_names()
        home = home or os.environ.get("LANTERNFISH_HOME")
        network = network or os.environ.get("LANTERNFISH_NETWORK")
        library = Library(Home(Path(home) if home else None), for_program=True)
        named = load_network_file(library.home, Path(network)) if network else None
        named = named and network_for_user(library.home, named)
        if invitation:  # Imported here, so that programs that do not use an invitation start faster.
            from lanternfish.library.joining import join_by_invitation, open_invitation

            join_by_invitation(library, open_invitation(invitation), named)
        joined = named or require_network(load_network_file(library.home))
        library.home.write_format_version()
        with contextlib.suppress(OSError):  # On a full disk, the next start tries again.
            remember_network(library.home, joined)
        with contextlib.ExitStack() as undo:
            udp = undo.enter_context(contextlib.closing(UdpSockets(None, None)))
            self._driver = driver = undo.enter_context(
                contextlib.closing(EventLoopDriver(udp, library.home.open_saved_state("user")))
            )
            driver.host.has_ipv4 = reaches_by_ipv4(joined)
            self._bridge = undo.enter_context(
                contextlib.closing(ThreadBridge(driver, "This Lanternfish has been closed."))
            )
            runner = ClientRunner(driver, library, joined, limits or Limits(), metered=False)
            self._client = undo.enter_context(contextlib.closing(runner)).client
            self._resources = undo.pop_all()
        self._timeout_s = math.inf if patience is None else patience
        self._callers: dict[str, _Callers] = {}  # By the link of a download, or the path of a share.
        self._sought: set[str] = set()  # The absent catalogues for which a search has waited already.
        self._manifests: dict[str, Manifest] = {}  # By link.
        self._untold = deque[str]()
        self._client.listeners.append(self._note_takedown)
        self._thread = threading.Thread(target=self._run, name="lanternfish", daemon=True)
        self._thread.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Stops the node and all seeding. An unfinished download resumes when it is next requested."""

        def stop(now: float) -> None:
            self._client.stop(now)
            self._driver.stop(now + SHUTDOWN_DELAY_S)

        self._driver.call_soon_threadsafe(stop)
        self._thread.join()

    def share(
        self,
        path: StrPath,
        *,
        public: bool = False,
        confirm: str | None = None,
        add: Sequence[StrPath] = (),
        all_new_files: bool = False,
        moved: Mapping[Any, StrPath] | None = None,
    ) -> str:
        """Seeds a file or folder in place until `close`. Returns its link, once others can find it.

        `confirm` is the code from a refusal that listed files. Without it, `add` lets out the new, edited or
        missing files that it names, and `all_new_files` the new files of a path that never had exclusions.
        `moved` has the new path of each folder that has been moved or renamed, by its old one.
        What the command would remark on, such as damaged or omitted files, is issued as a `UserWarning`.
        """
        request = ShareRequest(
            _absolute(path),
            bool(public),
            confirm=confirm,
            add=tuple(map(_absolute, _listed(add))),
            all_new_files=bool(all_new_files),
            moved=_moves(moved),
        )
        sharing = self._perform(request, None)
        assert isinstance(sharing, ShareAnnounced)
        return sharing.link

    def get(
        self,
        link: str,
        to: StrPath = ".",
        *,
        only: Sequence[str] | None = None,
        progress: Callable[[Progress], object] | None = None,
        seed: bool = False,
        public: bool = False,
        replace: str | None = None,
        background: bool = False,
        waiting: Callable[[WaitingEvent], object] | None = None,
    ) -> Path:
        """Downloads a collection into the folder `to`, and returns the path that was saved.

        `progress` is called in the caller's thread, and so is `waiting`, with each new reason for a delay.
        `replace` names an earlier download in that folder, which this collection replaces as a new edition. A
        `UserWarning` says where any replaced files were kept. A `background` download gives way to others
        while the network is full. With `public`, seeding does not hide this machine's address.
        """
        found, patterns = self._resolve(link), _listed(only or ())
        if only is not None and (found.path or not patterns):
            raise Refused("`only` must name some files, and is for a link that names none itself.")
        request = DownloadRequest(
            str(Citation(ShareUri.parse(found.link), found.path)),
            os.path.abspath(to),
            only=patterns,
            seed=bool(seed),
            public=bool(public),
            replace=replace,
            background=bool(background),
        )
        try:
            saved = self._perform(with_exact_link(request), progress, waiting)
        except Refused as refusal:
            if found.path and absent_name_message(found.path) in str(refusal):
                raise _AbsentFileError(str(refusal)) from None
            raise
        assert isinstance(saved, DownloadSaved)
        return Path(saved.path)

    def prioritise(
        self, link: str, place: Literal["first", "last"] | None = None, *, background: bool | None = None
    ) -> None:
        """Reorders a download that another thread is running, or moves it into or out of the background."""
        callers = self._callers.get(self._resolve(link).link)
        if not (task := callers.task if callers else None):
            raise Refused("That link is not being downloaded. Call `get` first, in another thread.")
        self._bridge.run(self._client.change_transfer(PrioritiseDownload(task.id, place, background)))

    def open(self, link: str, path: str | None = None) -> RemoteFile:
        """Opens one file of a collection by its path, without downloading the whole collection.

        Only the parts that are read are fetched, with some read-ahead.
        """
        found = self._resolve(link)
        link, path = found.link, "/".join(filter(None, [found.path, path])) or None
        file = RemoteFile(self._bridge, self._client, link, self._manifests.get(link), path, self._timeout_s)
        self._remember(file.manifest)
        return file

    def files(self, link: str) -> list[FileInfo]:
        """Lists the files of a collection, or of the folder that the link names, without fetching them."""
        found = self._resolve(link)
        manifest = (
            self._manifests.get(found.link)
            or load_anonymous_manifest(self._client.library.database, found.link)
            or self._bridge.run(self._fetch_manifest(found.link))
        )
        self._remember(manifest)
        every = (FileInfo("/".join(file.path), file.size) for file in manifest.files)
        if files := [one for one in every if not found.path or is_within(one.path, found.path)]:
            return files
        raise FileNotFoundError(f"{manifest.name} has no file {found.path!r}")

    def subscribe(self, link: str) -> None:
        """Follows a catalogue, and fetches its newest edition."""
        self._update([normalise_catalogue_link(link)])

    def update(self) -> None:
        """Fetches the newest edition of every followed catalogue, including an invitation's."""
        self._update([*self._client.library.database.read_snapshot().catalogues], only_followed=True)

    def search(self, words: str = "", **filters: str | int | None) -> list[CollectionInfo]:
        """Searches the followed catalogues on this machine, best match first.

        The filters are `creator`, `subject`, `language`, `rights` and `decade`. None sets no filter.
        """
        from lanternfish.api.searching import search_catalogues

        def awaited() -> list[str]:
            return [link for link, one in database.read_snapshot().catalogues.items() if one.awaited]

        def has_any() -> bool:
            return any(one.document for one in database.read_snapshot().catalogues.values())

        def fetch(links: list[str], max_patience_s: float | None) -> None:
            try:
                self._update(links, max_patience_s=max_patience_s)
            except Refused as error:
                if has_any():
                    warnings.warn(f"Some catalogues are not searched, or are outdated. {error}", stacklevel=3)
                elif max_patience_s is None:
                    raise

        database = self._client.library.database
        unsought = [link for link in awaited() if link not in self._sought]
        if unsought and len(database.choices.catalogues) > 1:
            self._sought.update(unsought)
            fetch(unsought, ABSENT_CATALOGUE_PATIENCE_S)
        if not has_any():
            fetch(awaited(), None)
        stated = {name: str(value) for name, value in filters.items() if value is not None}
        return search_catalogues(database, words or "", stated)

    def publish(
        self,
        *paths: StrPath,
        title: str | None = None,
        publisher: str | None = None,
        descriptions: Mapping[Any, Mapping[str, Any]] | None = None,
        without: Sequence[StrPath] = (),
        allow_editions: Sequence[str] = (),
        end_editions: Sequence[str] = (),
        lasting_names: Mapping[Any, str] | None = None,
        public: bool = False,
        confirm: str | None = None,
        add: Sequence[StrPath] = (),
        all_new_files: bool = False,
        moved: Mapping[Any, StrPath] | None = None,
    ) -> str:
        """Adds collections to the home's catalogue, and seeds all that it lists until `close`.

        Returns the catalogue's link, once the new edition can be found. Earlier collections stay listed,
        except those in `without`. `descriptions` has Dublin Core fields, or a `cover`, by path.
        """
        try:
            stated: dict[str, str | CollectionDescription] = {
                _absolute(path): msgspec.convert(fields, CollectionDescription)
                for path, fields in (descriptions or {}).items()
            }
        except msgspec.ValidationError as error:
            raise Refused(f"A description is not valid: {error}.") from None
        request = PublishCatalogueRequest(
            paths=[*map(_absolute, paths)],
            title=title,
            publisher=publisher,
            descriptions=stated,
            keep=self._client.library.database.read_snapshot().published_edition is not None,
            without=[*map(_absolute, _listed(without))],
            allow_editions=_listed(allow_editions),
            end_editions=_listed(end_editions),
            lasting_names={_absolute(path): str(name) for path, name in (lasting_names or {}).items()},
            public=bool(public),
            confirm=confirm,
            add=tuple(map(_absolute, _listed(add))),
            all_new_files=bool(all_new_files),
            moved=_moves(moved),
        )
        published = self._perform(request, None)
        assert isinstance(published, EditionPublished)
        return published.link

    def _update(
        self, links: list[str], *, only_followed: bool = False, max_patience_s: float | None = None
    ) -> None:
        if links:
            self._require_confirmed_home()
            patience = min((s for s in (self._timeout_s, max_patience_s) if s is not None), default=None)
            update = coroutine_for_request(UpdateCatalogues(links, patience, only_followed))
            self._bridge.run(run_to_end(self._client, update))
            self._warn_of_takedowns()

    def _note_takedown(self, event: Event, _: object) -> None:
        if isinstance(event, SeedingTakenDown):
            self._untold.append(f"{event.link}: {event.message}")

    def _warn_of_takedowns(self) -> None:
        """Says, in the caller's thread, why downloads are no longer seeded."""
        self._bridge.run(self._client.newer_editions.obey_takedowns())
        with contextlib.suppress(IndexError):
            while True:
                warnings.warn(self._untold.popleft(), stacklevel=4)

    def _resolve(self, link: str) -> LinkResolved:
        from lanternfish.client.tasks.citations import resolve_link

        self._require_confirmed_home()
        found = self._bridge.run(resolve_link(self._client, parse_citation(link), self._timeout_s))
        if notice := describe_replacement(found.newer_link) if found.newer_link else found.notice:
            warnings.warn(notice, stacklevel=3)
        return found

    async def _fetch_manifest(self, link: str) -> Manifest:
        with close_on_exit(self._client.host, OnDemandPieceFetcher(self._client, link)) as viewer:
            return await viewer.while_data_arrives(lambda: viewer.fetch_manifest(self._timeout_s))

    def _remember(self, manifest: Manifest) -> None:
        others = [item for item in self._manifests.items() if item[1].uri != manifest.uri]
        # The table is replaced, and never changed, because any thread may be reading it.
        self._manifests = dict([*others, (str(manifest.uri), manifest)][-MAX_REMEMBERED_MANIFESTS:])

    def describe_home(self) -> HomeSummary:
        """Returns what the home holds, and whether it is a copy that has yet to be confirmed."""
        return describe_home(self._client.library)

    def confirm_home(self, *, up_to_date: bool = False) -> HomeSummary:
        """Lets a copied or restored home go on. Until then, it contacts nobody, and refuses to work."""
        return self._bridge.run(
            self._client.run_library_transaction(
                lambda: confirm_home(self._client.library, up_to_date=up_to_date)
            )
        )

    def _require_confirmed_home(self) -> None:
        if self._client.library.database.is_unconfirmed and not self.describe_home().confirmed:
            raise Refused(
                "This home has been copied or restored. Look at `describe_home()`, and call `confirm_home()`"
                " or run `lanternfish home confirm`."
            )

    def _run(self) -> None:
        with self._resources:
            self._driver.run(self._client, embedded=True)

    def _perform(
        self,
        request: _Request,
        progress: Callable[[Progress], object] | None,
        waiting: Callable[[WaitingEvent], object] | None = None,
    ) -> Event:
        """Adds a transfer, blocks until it is saved or shared, and returns the event that says so."""
        self._require_confirmed_home()
        if self._timeout_s < math.inf:
            self._bridge.run(await_disks_of(self._client.host, request, self._timeout_s))
        with (
            self._telling_of_takedown(request),
            self._as_caller_of(request) as callers,
            self._submitted(request, callers) as (task, round),
        ):
            callers.task, call = task, _Call()
            try:
                while isinstance(
                    found := self._bridge.run(self._next_event(task, round, call)), Progress | WaitingEvent
                ):
                    if progress and isinstance(found, Progress):
                        progress(found)
                    elif waiting and isinstance(found, WaitingEvent):
                        waiting(found)
                if seeder_visibility_of(request):
                    callers.seeded_task = task
            finally:  # Files may have been set aside although the call is interrupted.
                with contextlib.suppress(Refused):  # The node may have been closed.
                    if notice := self._bridge.run(_notice_of(task)):
                        warnings.warn(notice, stacklevel=3)
            return found

    @contextlib.contextmanager
    def _telling_of_takedown(self, request: _Request) -> Iterator[None]:
        """Warns of what a refused publication has taken down all the same, once the mirrors can know."""
        try:
            yield
        except Refused:
            if isinstance(request, PublishCatalogueRequest) and takes_something_back(request):
                from lanternfish.client.tasks.publish import wait_for_takedown

                if found := self._bridge.run(wait_for_takedown(self._client, self._timeout_s)):
                    warnings.warn(found["message"], stacklevel=5)
            raise

    @contextlib.contextmanager
    def _submitted(self, request: _Request, callers: _Callers) -> Iterator[tuple[TransferTask, int]]:
        """Adds a request. A download's ends with the last call that awaits it, and holds up no other."""
        if not isinstance(request, DownloadRequest):
            yield self._bridge.run(self._client.add_transfer(request))
            return
        with callers.lock:
            task, round = self._bridge.run(self._client.add_transfer(request))
            callers.rounds[round] += 1
        try:
            yield task, round
        finally:
            assert isinstance(task, DownloadTask)
            with callers.lock, contextlib.suppress(Refused):  # The node may have been closed.
                callers.rounds -= Counter([round])
                self._bridge.run(task.abandon_requests_except({*callers.rounds}))

    @contextlib.contextmanager
    def _as_caller_of(self, request: _Request) -> Iterator[_Callers]:
        """Counts a call. The last to end removes the transfer, unless some call has begun to seed it.

        A download that has been removed can be made again to another folder.
        """
        key = ""  # A home has only one catalogue.
        if not isinstance(request, PublishCatalogueRequest):
            key = request.path if isinstance(request, ShareRequest) else request.link
        callers = self._callers.setdefault(key, _Callers())
        with callers.lock:
            callers.count += 1
        try:
            yield callers
        finally:
            with callers.lock:
                callers.count -= 1
                if callers.task and callers.task is not callers.seeded_task and not callers.count:
                    task, callers.task = callers.task, None
                    with contextlib.suppress(Refused):  # The node may have been closed.
                        self._bridge.run(self._client.change_transfer(RemoveTransfer(task.id)))

    async def _next_event(self, task: TransferTask, round: int, call: _Call) -> Event:
        """Waits for progress or a delay other than those last reported, or for the transfer's outcome."""

        def news() -> Event | None:
            outcome = task.outcome_of(round)
            latest = {type(event): event for event in client.latest_events(task, client.host.now)}
            kinds = (Progress,) if outcome else (Progress, WaitingEvent)
            unreported = (
                latest[kind] for kind in kinds if latest.get(kind) not in (None, call.reported.get(kind))
            )
            return next(unreported, outcome)

        client = self._client
        step_s = min(LOCAL_WORK_CHECK_INTERVAL_S, self._timeout_s / 4)
        while True:
            received = task.received_chunks
            if found := await client.news.wait_until(news, step_s):
                call.reported[type(found)] = found
                if isinstance(found, Progress):
                    call.idle_s = 0.0
                    call.reported.pop(WaitingEvent, None)
                return found
            if task.received_chunks > received:  # On a slow line, a whole piece can take minutes.
                call.idle_s = 0.0
            elif not task.is_working_locally:
                call.idle_s += step_s
                if call.idle_s >= self._timeout_s:
                    break
        waits = (
            event.cause
            for event in client.latest_events(task, client.host.now)
            if isinstance(event, WaitingEvent)
        )
        raise TimeoutError(next(waits, "nothing has arrived"))


def _moves(moved: Mapping[Any, StrPath] | None) -> Moves:
    return tuple((_absolute(old), _absolute(new)) for old, new in dict(moved or {}).items())


def _absolute(path: StrPath) -> str:
    if not os.fspath(path):
        raise Refused("The path to share is empty. To share the working folder, give '.'.")
    return os.path.abspath(path)


def _listed(names: StrPath | Sequence[StrPath]) -> list[str]:
    """Takes a single name for a list of one, and not for its letters."""
    return [os.fspath(name) for name in ([names] if isinstance(names, str | os.PathLike) else names)]


async def _notice_of(task: TransferTask) -> str | None:
    return task.resume_data.notice
