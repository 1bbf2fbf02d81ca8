"""The blocking Python interface for sharing, downloading and opening collections."""

import contextlib
import itertools
import os
import sys
import warnings
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any, Literal, Self, Unpack

import msgspec

from lanternfish.api.arguments import (
    EditionTerms,
    SharingTerms,
    StrPath,
    absolute,
    checked,
    description_fields,
    edition_fields,
    listed,
    moves,
    require_known,
    sharing_fields,
)
from lanternfish.api.remote_file import RemoteFile
from lanternfish.api.results import CatalogueInfo, CheckResult, CollectionInfo, FileInfo, FileMatch
from lanternfish.client.events import (
    DownloadSaved,
    EditionPublished,
    Event,
    FixityCheckLogged,
    LinkResolved,
    MirrorUpToDate,
    Progress,
    ShareAnnounced,
    TaskFailed,
    WaitingEvent,
)
from lanternfish.client.limits import Limits
from lanternfish.daemon.api import (
    AwaitMirrors,
    AwaitTakedown,
    ConfirmHome,
    DescribeHome,
    ExportDescriptions,
    PreviewEdition,
    ResolveLink,
    decode_request,
)
from lanternfish.daemon.calls import (
    AwaitCheck,
    AwaitTransfer,
    ListFollowed,
    RequireConfirmedHome,
    SearchFollowed,
    TakeNotices,
)
from lanternfish.daemon.local import HomeNode
from lanternfish.daemon.reading import ListFolder, View
from lanternfish.daemon.session import PROGRAM
from lanternfish.library.database import Database
from lanternfish.library.requests import (
    BackUpCatalogueKey,
    CheckFixityNow,
    DownloadRequest,
    MirrorCatalogueRequest,
    NameMirror,
    PrioritiseDownload,
    PruneMirror,
    PublishCatalogueRequest,
    Request,
    ServeHeldEdition,
    ShareRequest,
    TransferRequest,
    UnsubscribeFromCatalogue,
    UpdateCatalogues,
    takes_something_back,
)
from lanternfish.library.restores import HomeSummary
from lanternfish.library.subscriptions import SubscriptionTable, describe_replacement
from lanternfish.library.validation import (
    errors_as_refusals,
    normalise_catalogue_link,
    refusal_after_withdrawal,
    with_exact_link,
)
from lanternfish.manifest import ShareUri
from lanternfish.manifest.citation import Citation
from lanternfish.runtime import Home, Refused
from lanternfish.runtime.network_file import (
    load_network_file,
    network_for_user,
    remember_network,
    require_network,
)
from lanternfish.runtime.units import MAX_PARSED_DURATION_S

ABSENT_CATALOGUE_PATIENCE_S = 30.0  # After this long, a search makes do with the catalogues that it has.


class _AbsentFileError(Refused, FileNotFoundError):
    """A link names a file that its collection lacks."""


@contextlib.contextmanager
def _as_python_errors() -> Iterator[None]:
    try:
        yield
    except Refused as refusal:
        if refusal.reason == "timeout":
            raise TimeoutError(str(refusal)) from None
        if refusal.reason == "absent_file":
            raise _AbsentFileError(str(refusal), refusal.reason) from None
        raise


def _require_utf8_names() -> None:
    """Links and exclusions depend on how file names are decoded, which Python settles when it starts."""
    if (encoding := sys.getfilesystemencoding()) != "utf-8":
        raise Refused(
            f"This locale makes Python read file names as {encoding}, so Lanternfish would misread names and"
            " exclusions. Start the program with `python -X utf8`, or with PYTHONUTF8=1 in its environment."
        )


class Lanternfish:
    """Uses a home's node, and runs it on a thread if no other process does. Its methods are thread-safe."""

    def __init__(
        self,
        home: StrPath | None = None,
        network: StrPath | None = None,
        *,
        invitation: StrPath | None = None,
        limits: Limits | None = None,
        patience: float | None = None,
    ) -> None:
        """`home` and `network` default to the same paths as for the `lanternfish` command.

        `invitation` is an invitation's text or file, which is accepted unless the home already belongs to
        another network. With `patience`, a call raises TimeoutError after that many seconds without progress.
        By default, calls wait indefinitely.
        """
        _require_utf8_names()
        home = home or os.environ.get("LANTERNFISH_HOME")
        network = network or os.environ.get("LANTERNFISH_NETWORK")
        folder = Home(Path(home) if home else None)
        named = load_network_file(folder, Path(network)) if network else None
        named = named and network_for_user(folder, named)
        if invitation:  # Imported here, so that programs that do not use an invitation start faster.
            from lanternfish.library.joining import join_by_invitation, open_invitation
            from lanternfish.library.library import Library

            join_by_invitation(Library(folder), open_invitation(invitation), named)
        joined = named or require_network(load_network_file(folder))
        self._database = Database(folder)
        self._may_leave_takedown = False
        self._patience = None if patience is None else min(max(patience, 0), MAX_PARSED_DURATION_S)
        self._timeout_s = MAX_PARSED_DURATION_S if self._patience is None else self._patience
        self._sought: set[str] = set()  # The absent catalogues for which a search has waited already.
        self._views = itertools.count()
        self._node = HomeNode(
            folder, PROGRAM, limits or Limits(), joined, can_ask=True, patience=self._timeout_s
        )
        try:
            self._ask(TakeNotices())  # A home that cannot be used is refused here.
        except BaseException:
            self.close()
            raise
        with contextlib.suppress(OSError):  # On a full disk, the next start tries again.
            remember_network(folder, joined)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends this program's calls and seeding. An unfinished download resumes when it is next requested."""
        self._node.close()
        if self._may_leave_takedown:
            from lanternfish.library.takedown import LEFT_UNFINISHED

            self._may_leave_takedown = False
            with contextlib.suppress(OSError, Refused):
                if self._database.read_snapshot().has_unfinished_takedown:
                    warnings.warn(LEFT_UNFINISHED, stacklevel=2)

    def share(self, path: StrPath, **terms: Unpack[SharingTerms]) -> str:
        """Seeds a file or folder in place until `close`. Returns its link, once others can find it.

        `confirm` is the `code` of a refusal that listed files. Without it, `add` lets out the new, edited or
        missing files that it names, and `all_new_files` the new files of a path that never had exclusions.
        `moved` has the new path of each folder that has been moved or renamed, by its old one.
        What the command would remark on, such as damaged or omitted files, is issued as a `UserWarning`.
        """
        require_known(terms, SharingTerms)
        sharing = self._perform(ShareRequest(absolute(path), **sharing_fields(terms)))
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
        update: bool = False,
        circuits: int | None = None,
        background: bool = False,
        waiting: Callable[[WaitingEvent], object] | None = None,
    ) -> Path:
        """Downloads a collection into the folder `to`, and returns the path that was saved.

        `progress` is called in the caller's thread, and so is `waiting`, with each new reason for a delay.
        `replace` names an earlier download in that folder, which this collection replaces as a new edition,
        and `update` finds that name by itself. A `UserWarning` says where any replaced files were kept. A
        `background` download gives way to others while the network is full. With `public`, seeding does not
        hide this machine's address.
        """
        found, patterns = self._resolve(link), listed(only or ())
        if only is not None and (found.path or not patterns):
            raise Refused("`only` must name some files, and is for a link that names none itself.")
        request = DownloadRequest(
            str(Citation(ShareUri.parse(found.link), found.path)),
            os.path.abspath(to),
            only=patterns,
            seed=bool(seed),
            public=bool(public),
            replace=replace,
            update=bool(update),
            circuits=circuits,
            background=bool(background),
        )
        saved = self._perform(with_exact_link(checked(request)), progress, waiting)
        assert isinstance(saved, DownloadSaved)
        return Path(saved.path)

    def prioritise(
        self, link: str, place: Literal["first", "last"] | None = None, *, background: bool | None = None
    ) -> None:
        """Reorders a download that another thread is running, or moves it into or out of the background."""
        try:
            self._ask(PrioritiseDownload(self._resolve(link).link, place, background))
        except Refused as refusal:
            if refusal.reason != "no_such_transfer":
                raise
            message = "That link is not being downloaded. Call `get` first, in another thread."
            raise Refused(message, refusal.reason) from None

    def open(self, link: str, path: str | None = None) -> RemoteFile:
        """Opens one file of a collection by its path, without downloading the whole collection.

        Only the parts that are read are fetched, with some read-ahead.
        """
        return self._open(link, path, self._timeout_s)

    def _open(self, link: str, path: str | None, patience: float) -> RemoteFile:
        found = self._resolve(link)
        view = View(str(next(self._views)), found.link, min(patience, self._timeout_s))
        with _as_python_errors():
            finish = partial(self._node.finish, self._node.open(view))
        return RemoteFile(self._ask, view, "/".join(filter(None, [found.path, path])) or None, finish)

    def files(self, link: str) -> list[FileInfo]:
        """Lists the files of a collection, or of the folder that the link names, without fetching them."""
        found = self._resolve(link)
        return [*map(FileInfo._make, self._ask(ListFolder(found.link, found.path, self._timeout_s)))]

    def subscribe(self, link: str) -> None:
        """Follows a catalogue, and fetches its newest edition."""
        self._update([normalise_catalogue_link(link)])

    def update(self) -> None:
        """Fetches the newest edition of every followed catalogue, including an invitation's."""
        self._update([*self._database.read_snapshot().catalogues], only_followed=True)

    def search(self, words: str = "", **filters: str | int | None) -> list[CollectionInfo]:
        """Searches the followed catalogues on this machine, best match first.

        The filters are `creator`, `subject`, `language`, `rights` and `decade`. None sets no filter.
        """
        self._await_catalogues()
        stated = {name: str(value) for name, value in filters.items() if value is not None}
        found = self._ask(SearchFollowed(words or "", stated))
        for *_, about, _ in found:  # It is a list if it has come from another process.
            about |= {name: tuple(value) for name, value in about.items() if isinstance(value, list)}
        return [*map(CollectionInfo._make, found)]

    def search_files(self, words: str) -> list[FileMatch]:
        """Like `search`, but returns the files whose names or descriptions match."""
        from lanternfish.daemon.searching import search_files

        self._await_catalogues()
        return [*map(FileMatch._make, search_files(self._database, words))]

    def describe_files(self, link: str) -> dict[str, dict[str, Any]]:
        """Returns the Dublin Core elements that a followed catalogue gives a collection's files, by path."""
        described = SubscriptionTable(self._database).describe_files(self._resolve(link).link)
        return {path: about.specified_elements() for path, about in described.items()}

    def preview(self, link: str, path: str | None = None, *, large: bool = False) -> bytes | None:
        """Returns a JPEG thumbnail of a picture, or a `large` preview, if a followed catalogue has one."""
        from lanternfish.api.previews import read_preview

        found = self._resolve(link)
        path = "/".join(filter(None, [found.path, path]))
        return read_preview(self._database, self._open, found.link, path, "large" if large else "thumbnail")

    def _await_catalogues(self) -> None:
        def awaited() -> list[str]:
            return [link for link, one in database.read_snapshot().catalogues.items() if one.awaited]

        def has_any() -> bool:
            return any(one.document for one in database.read_snapshot().catalogues.values())

        def fetch(links: list[str], max_patience_s: float | None) -> None:
            try:
                self._update(links, max_patience_s=max_patience_s)
            except Refused as error:
                if has_any():
                    warnings.warn(f"Some catalogues are not searched, or are outdated. {error}", stacklevel=4)
                elif max_patience_s is None:
                    raise

        database = self._database
        unsought = [link for link in awaited() if link not in self._sought]
        if unsought and len(database.choices.catalogues) > 1:
            self._sought.update(unsought)
            fetch(unsought, ABSENT_CATALOGUE_PATIENCE_S)
        if not has_any():
            fetch(awaited(), None)

    def catalogues(self) -> list[CatalogueInfo]:
        """Lists the followed catalogues that have been found."""
        return [*map(CatalogueInfo._make, self._ask(ListFollowed()))]

    def unsubscribe(self, link: str) -> None:
        """Forgets a catalogue, and which of its editions have been seen."""
        self._ask(UnsubscribeFromCatalogue(link))

    def mirror(
        self,
        link: str,
        to: StrPath = "mirror",
        *,
        disk: int | None = None,
        keep: Sequence[str] = (),
        public: bool = False,
        progress: Callable[[Progress], object] | None = None,
        waiting: Callable[[WaitingEvent], object] | None = None,
    ) -> int:
        """Downloads what a catalogue lists, within `disk` bytes, and returns the edition that it then has.

        Until `close`, the mirror goes on seeding, and follows new editions. `progress` is called with the
        figures of each collection in turn.
        """
        names = (keep,) if isinstance(keep, str) else tuple(keep)
        request = MirrorCatalogueRequest(
            normalise_catalogue_link(link), absolute(to), bool(public), disk, names
        )
        mirrored = self._perform(checked(request), progress, waiting)
        assert isinstance(mirrored, MirrorUpToDate)
        return mirrored.edition

    def prune(
        self, link: str, to: StrPath = "mirror", *, confirm: str | None = None, also: Sequence[StrPath] = ()
    ) -> dict[str, Any]:
        """Returns a mirror's old copies. With their code, it deletes duplicates and the files in `also`."""
        request = PruneMirror(link, absolute(to), confirm, tuple(map(absolute, also)))
        found: dict[str, Any] = self._node.send_request(checked(request))
        return found

    def serve_edition(self, link: str, edition: int) -> None:
        """Lets mirrors serve the edition that the home has, although a newer one may have withdrawn files."""
        self._ask(checked(ServeHeldEdition(link, edition)))

    def verify(
        self,
        path: StrPath,
        *,
        repair: bool = True,
        only: Sequence[str] = (),
        confirm: Sequence[str] = (),
        accept: bool = False,
        log: StrPath | None = None,
        moved: Mapping[Any, StrPath] | None = None,
        waiting: Callable[[WaitingEvent], object] | None = None,
    ) -> CheckResult:
        """Reads every byte of a download or a shared path, logs the result, and repairs what it may.

        Damage raises nothing, so look at the result's `passed`. Corruption in a download is repaired at once.
        Any other repair is left as a `plan`, whose code goes into `confirm`.
        """
        fields = {
            "path": absolute(path),
            "repair": bool(repair),
            "only": listed(only),
            "confirm": listed(confirm),
            "accept": bool(accept),
            "log": None if log is None else absolute(log),
            "moved": moves(moved),
        } | ({} if self._patience is None else {"patience": self._patience})
        entries, request = [], AwaitCheck(decode_request(CheckFixityNow, fields), self._patience)
        with _as_python_errors(), self._node.opened(request, on_wait=waiting) as events:
            for event in events:
                if isinstance(event, FixityCheckLogged):
                    entries.append(event.entry)
                elif waiting and isinstance(event, WaitingEvent):
                    waiting(event)
        return CheckResult.of(entries)

    def bag(self, path: StrPath, to: StrPath | None = None) -> Path:
        """Copies a finished download into a BagIt bag, which is by default `PATH.bag`, and returns that."""
        from lanternfish.archive.bag_export import bag_download

        with errors_as_refusals():
            made = bag_download(Path(absolute(path)), None if to is None else Path(absolute(to)))
        if part := made.part:
            warnings.warn(
                f"Only {part['files']:,} of {part['total_files']:,} files were fetched.", stacklevel=2
            )
        if made.left_out:
            warnings.warn(f"Not part of the link, and so left out: {', '.join(made.left_out)}.", stacklevel=2)
        return made.path

    def publish(self, *paths: StrPath, **terms: Unpack[EditionTerms]) -> str:
        """Adds collections to the home's catalogue, and seeds all that it lists until `close`.

        Returns the catalogue's link, once the new edition can be found. Earlier collections stay listed,
        except those in `without`. `descriptions` has Dublin Core fields, or a `cover`, by path.
        """
        request = PublishCatalogueRequest(keep=self._has_published(), **edition_fields(paths, terms))
        try:
            try:
                request = msgspec.structs.replace(request, **description_fields(terms))
            except Refused as refusal:  # A faulty description never holds up an exclusion.
                self._require_confirmed_home()
                raise refusal_after_withdrawal(refusal, self._withdraw(request)) from None
            published = self._perform(request)
        except Refused as refusal:
            is_restricting = takes_something_back(request) and refusal.reason != "stopped"
            if is_restricting and (found := self._ask(AwaitTakedown(self._timeout_s))):
                warnings.warn(found["message"], stacklevel=2)
            raise
        assert isinstance(published, EditionPublished)
        return published.link

    def preview_edition(self, *paths: StrPath, **terms: Unpack[EditionTerms]) -> dict[str, Any]:
        """Returns how the edition that `publish` would sign differs from the last. It changes nothing."""
        fields = edition_fields(paths, terms) | description_fields(terms)
        return dict(self._ask(PreviewEdition(keep=self._has_published(), **fields)))

    def mirrors(self, *, wait: float = 0) -> dict[str, Any] | None:
        """Says what mirrors hold of the edition that is being published, or returns None if there is none.

        It waits up to `wait` seconds for "safe" to be true, which means that you can switch off.
        """
        found: dict[str, Any] | None = self._node.send_request(checked(AwaitMirrors(wait)))
        return found

    def name_mirror(self, name: str, label: str = "", *, forget: bool = False) -> None:
        """Makes the home's catalogue rely on the mirror of this name, or with `forget`, no longer."""
        self._node.send_request(checked(NameMirror(name, label, forget)))

    def export(self) -> str:
        """Returns the home's last edition as CSV, with how much of each collection has been served."""
        return str(self._ask(ExportDescriptions()))

    def back_up_key(self, folder: StrPath) -> Path:
        """Copies the catalogue's secret key into a folder, and returns the copy's path."""
        return Path(self._ask(BackUpCatalogueKey(absolute(folder)))["backup"])

    def _has_published(self) -> bool:
        return self._database.read_snapshot().published_edition is not None

    def _withdraw(self, request: ShareRequest | PublishCatalogueRequest) -> list[str]:
        """Commits a request's exclusions directly, which needs no node."""
        from lanternfish.library.first_withdrawal import withdraw_before_reading

        return withdraw_before_reading(self._database, [request]) if takes_something_back(request) else []

    def _update(
        self, links: list[str], *, only_followed: bool = False, max_patience_s: float | None = None
    ) -> None:
        if links:
            self._require_confirmed_home()
            patience = min(self._timeout_s, max_patience_s or self._timeout_s)
            with _as_python_errors():
                deque(self._node.run_one_shot(UpdateCatalogues(links, patience, only_followed)), 0)
            for notice in self._ask(TakeNotices()):
                warnings.warn(notice, stacklevel=3)

    def _ask(self, request: Request) -> Any:
        with _as_python_errors():
            return self._node.send_request(request)

    def _resolve(self, link: str) -> LinkResolved:
        self._require_confirmed_home()
        found = LinkResolved(**self._ask(ResolveLink(link, self._timeout_s)))
        if notice := describe_replacement(found.newer_link) if found.newer_link else found.notice:
            warnings.warn(notice, stacklevel=3)
        return found

    def describe_home(self) -> HomeSummary:
        """Returns what the home holds, and whether it is a copy that has yet to be confirmed."""
        return HomeSummary.from_json(self._ask(DescribeHome()))

    def confirm_home(self, *, up_to_date: bool = False) -> HomeSummary:
        """Lets a copied or restored home go on. Until then, it contacts nobody, and refuses to work."""
        return HomeSummary.from_json(self._ask(ConfirmHome(bool(up_to_date))))

    def _require_confirmed_home(self) -> None:
        self._ask(RequireConfirmedHome())

    def _perform(
        self,
        request: TransferRequest,
        progress: Callable[[Progress], object] | None = None,
        waiting: Callable[[WaitingEvent], object] | None = None,
    ) -> Event:
        """Runs a transfer, blocks until it has done what was asked, and returns the event that says so."""
        notices: list[str] = []
        told: Event | None = None
        self._may_leave_takedown |= isinstance(request, ShareRequest | PublishCatalogueRequest)
        mirrored = request.link if isinstance(request, MirrorCatalogueRequest) else None
        try:
            self._require_confirmed_home()
            with (
                _as_python_errors(),
                self._node.opened(
                    AwaitTransfer(request, self._patience), on_notice=notices.append, on_wait=waiting
                ) as events,
            ):
                for event in events:
                    if isinstance(event, Progress | WaitingEvent) and event != told:
                        told = event
                        if callback := progress if isinstance(event, Progress) else waiting:
                            callback(event)  # type: ignore[arg-type]
                    elif isinstance(event, TaskFailed) and mirrored and event.link != mirrored:
                        warnings.warn(f"{event.message} (to be tried again)", stacklevel=3)
            return event
        except TimeoutError:
            if isinstance(request, ShareRequest | PublishCatalogueRequest) and self._node.is_silent:
                self._withdraw(request)
            raise
        except Refused as refusal:
            if isinstance(request, ShareRequest | PublishCatalogueRequest) and refusal.reason == "standpoint":
                raise refusal_after_withdrawal(refusal, self._withdraw(request)) from None
            raise
        finally:
            for notice in notices:
                warnings.warn(notice, stacklevel=3)
