"""The daemon's API (docs/api.md), which the command line and the web page both use.

Each method is a struct of its parameters. A request is checked whole, and off the loop, before anything
is changed; and a change is on disk before it is confirmed.
"""

import contextlib
import os
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Annotated, Any, TypeVar

import msgspec

from lanternfish.archive.mirror_policy import ENOUGH_SEEDERS
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.client.errands import FetchCopies, ListFiles, Request, UpdateCatalogues
from lanternfish.client.transfers import Get, ResumeData, Transfer
from lanternfish.daemon import bookmark, folders
from lanternfish.daemon.catalogues import Catalogues
from lanternfish.daemon.checks import Checks
from lanternfish.daemon.followers import Followers
from lanternfish.daemon.library import Library
from lanternfish.daemon.views import Views, list_files
from lanternfish.directory import Network
from lanternfish.manifest import ShareUri
from lanternfish.runtime.control_socket import MAX_FIXED_CIRCUITS
from lanternfish.runtime.disks import missing_disk
from lanternfish.runtime.errors import Refused, explain
from lanternfish.runtime.units import MAX_DURATION, MAX_SIZE
from lanternfish.session.inspector import Terms
from lanternfish.session.local import rules_by_path, vet
from lanternfish.store import Destination, Rules, StoreError, mount_point

MAX_DESCRIPTION = 10_000

T = TypeVar("T")
Seconds = Annotated[float, msgspec.Meta(ge=0, le=MAX_DURATION)]

Count = Annotated[int, msgspec.Meta(ge=0, le=1 << 32)]


class Params(msgspec.Struct, forbid_unknown_fields=True):
    pass


class Which(Params):
    id: str  # or the collection's name, or its link


class GetParams(Params):
    link: str
    to: str
    files: list[Count] | None = None
    only: list[str] = []
    seed: bool = False
    circuits: Annotated[int, msgspec.Meta(ge=1, le=MAX_FIXED_CIRCUITS)] | None = None
    replace: str | None = None


class RulesParams(Params, kw_only=True):
    hidden: bool | None = None
    exclude: tuple[str, ...] | None = None
    skip_bad_names: bool | None = None

    @property
    def rules(self) -> Rules:
        return Rules(self.hidden, self.exclude, self.skip_bad_names)


class ShareParams(RulesParams):
    path: str
    public: bool = False
    exclude_as_is: bool = False


class PublishParams(RulesParams):
    paths: Annotated[list[str], msgspec.Meta(min_length=1)]
    title: str | None = None
    publisher: str | None = None
    descriptions: dict[str, Annotated[str, msgspec.Meta(max_length=MAX_DESCRIPTION)]] = {}
    choices: dict[str, RulesParams] = {}
    public: bool = False
    exclude_as_is: bool = False


class LinkParams(Params):
    link: str


class MirrorParams(LinkParams):
    to: str
    public: bool = False
    disk: Annotated[int, msgspec.Meta(ge=1, le=MAX_SIZE)] | None = None


class CopiesParams(LinkParams):
    folder: str
    files: Annotated[list[Count], msgspec.Meta(min_length=1)]
    patience: Seconds


class UpdateParams(Params):
    links: list[str]
    patience: Seconds | None = None


class FilesParams(Which):
    search: str = ""
    offset: Count = 0
    limit: Count = 1000


class ChooseParams(Which):
    files: Annotated[list[Count], msgspec.Meta(min_length=1)] | None


class RemoveParams(Which):
    discard: bool = False


class FoldersParams(Params):
    prefix: str = ""


class PathParams(RulesParams):
    path: str


class BrowseParams(Params):
    path: str = "~"


class ListParams(Params):
    search: str = ""
    at_risk: bool = False
    limit: Count | None = None


class CatalogueParams(Params):
    catalogue: str | None = None


class SearchParams(CatalogueParams):
    words: str = ""
    scarce_first: bool = False
    offset: Count = 0
    limit: Annotated[int, msgspec.Meta(ge=0, le=1000)] = 20


class TermsParams(Params, kw_only=True):
    repair: bool = True
    insist: bool = False
    accept: bool = False
    patience: Seconds = 600
    log: str | None = None

    def terms(self) -> Terms:
        log = self.log and str(_absolute(self.log))
        return Terms(self.repair, self.insist, self.accept, self.patience, log)


class VerifyParams(TermsParams):
    id: str | None = None
    paths: list[str] = []
    every: Seconds | None = None


class InspectParams(TermsParams):
    path: str


class Api:
    def __init__(self, library: Library, network: Network, folder: Path, page_port: int) -> None:
        """`folder` is where the page proposes to save things."""
        self._library = library
        self._session = library.session
        self.driver = self._session.driver
        self._client = self._session.client
        self._views = Views(self._session)
        self._followers = Followers(library)
        self._catalogues = Catalogues(library)
        self._checks = Checks(self._session, self._followers)
        self._folder = folder
        self._methods: dict[str, tuple[type[Params], Callable[[Any], Any]]] = {
            "list": (ListParams, self._list),
            "summary": (Which, self._summary),
            "show": (Which, self._show),
            "files": (FilesParams, self._files),
            "get": (GetParams, self._get),
            "share": (ShareParams, self._share),
            "publish": (PublishParams, self._publish),
            "mirror": (MirrorParams, self._mirror),
            "choose": (ChooseParams, self._choose),
            "pause": (Which, lambda which: self._pause(which, True)),
            "resume": (Which, lambda which: self._pause(which, False)),
            "remove": (RemoveParams, self._remove),
            "verify": (VerifyParams, self._verify),
            "catalogues": (Params, lambda _: self._catalogues.list()),
            "subscribe": (LinkParams, lambda asked: self._catalogues.update(_catalogue(asked.link))),
            "unsubscribe": (LinkParams, lambda asked: self._catalogues.drop(_catalogue(asked.link))),
            "search": (SearchParams, self._search),
            "count_seeders": (CatalogueParams, self._count_seeders),
            "folders": (FoldersParams, lambda asked: folders.complete(asked.prefix)),
            "browse": (BrowseParams, lambda asked: folders.browse(_absolute(asked.path))),
            "preview": (PathParams, self._preview),
            "bookmark": (Params, self._bookmark),
            "network": (Params, lambda _: network.to_toml()),
            "page": (Params, lambda _: {"url": self.page_url()}),
        }
        self._streams: dict[str, tuple[type[Params], Callable[[Any], Any]]] = {
            "follow": (Which, lambda which: self._followers.stream(lambda now: self.find(which.id))),
            "list_files": (LinkParams, self._list_files),
            "fetch_copies": (CopiesParams, self._fetch_copies),
            "update_catalogues": (UpdateParams, self._update_catalogues),
            "inspect": (InspectParams, self._inspect),
        }
        self._page_port = page_port
        self._page_url: str | None = None
        self._starting_page = threading.Lock()

    def answer(self, method: str, params: dict[str, Any], *, streams: bool = False) -> Any:
        """Blocks, so it is for any thread but the loop's. Raises Refused.

        With `streams`, the answer may be a generator of events.
        """
        methods = self._methods | self._streams if streams else self._methods
        if method not in methods:
            raise Refused(f"There is no method {method[:40]!r}. The methods are {', '.join(methods)}.")
        kind, handle = methods[method]
        try:
            checked = msgspec.convert(params, kind)
        except (msgspec.ValidationError, UnicodeError) as error:
            raise Refused(f"Bad parameters for {method!r}: {error}.") from None
        try:
            return handle(checked)
        except OSError as error:
            raise Refused(f"That failed: {explain(error)}.") from None

    def page_url(self) -> str:
        """The page is served only once it is asked for, and only then is its server imported."""
        from lanternfish.daemon.page import serve

        with self._starting_page:
            self._page_url = self._page_url or serve(self, self._page_port)
            return self._page_url

    @contextlib.contextmanager
    def keeping_bookmark(self) -> Iterator[None]:
        """For as long as the daemon runs. A port that is taken, or a full home, costs only the bookmark."""
        home = self._session.home
        with contextlib.suppress(Refused, OSError):
            if bookmark.exists(home):
                bookmark.point(home, self.page_url())
        try:
            yield
        finally:
            with contextlib.suppress(Refused, OSError):
                if bookmark.exists(home):
                    bookmark.point(home, None)

    def find(self, which: str) -> Transfer:
        """Finds a transfer by its id, name or link. Call it on the loop."""
        transfers = self._client.transfers
        if which in transfers:
            return transfers[which]
        found = [one for one in transfers.values() if which in (one.resume_data.link, one.resume_data.name)]
        if len(found) > 1:
            raise Refused("Several collections have that name. Give one's id, which `list` shows.")
        if not found:
            raise Refused("There is no such collection. Give an id or name that `list` shows.")
        return found[0]

    def _change(self, change: Callable[[float], Transfer]) -> dict[str, Any]:
        summary = self.driver.call(lambda now: self._describe(change(now), now))
        self._library.save()
        return summary

    def _add(self, resume_data: ResumeData) -> dict[str, Any]:
        vet(resume_data, self._session.home)
        return self._change(lambda now: self._client.add(resume_data, now))

    def _list(self, asked: ListParams) -> dict[str, Any]:
        def describe(now: float) -> dict[str, Any]:
            everything = self._client.transfers.values()
            found = [one for one in everything if search in (one.resume_data.name or "").casefold()]
            if asked.at_risk:
                found = [one for one in found if self._care(one)["at_risk"]]
            shown = found if asked.limit is None else found[::-1][: asked.limit]
            return self._views.overview(now) | {
                "transfers": [self._describe(one, now) for one in shown],
                "matches": len(found),
                "total": len(everything),
                "folder": str(self._folder),
            }

        search = asked.search.casefold()
        return self._library.tell(describe)

    def _care(self, transfer: Transfer) -> dict[str, Any]:
        """On the loop. A catalogue is as safe as the least safe of its collections."""
        fixity, known = self._checks.describe(transfer.places), self._catalogues.seeders
        seeders = min((known[link] for link in transfer.seeded if link in known), default=None)
        unsound = fixity is not None and fixity["state"] in ("damaged", "failed")
        scarce = seeders is not None and seeders < ENOUGH_SEEDERS
        return {"fixity": fixity, "seeders": seeders, "at_risk": unsound or scarce}

    def _describe(self, transfer: Transfer, now: float) -> dict[str, Any]:
        return self._views.summary(transfer, now) | self._care(transfer)

    def _summary(self, which: Which) -> dict[str, Any]:
        return self._library.tell(lambda now: self._describe(self.find(which.id), now))

    def _show(self, which: Which) -> dict[str, Any]:
        finish, care = self._library.tell(
            lambda now: (self._views.detail(transfer := self.find(which.id), now), self._care(transfer))
        )
        return finish() | care

    def _verify(self, asked: VerifyParams) -> None:
        if asked.accept and asked.every is not None:
            raise Refused("Edits are accepted on one occasion, and not on a schedule.")
        paths = [str(_absolute(path)) for path in asked.paths]
        if which := asked.id:
            paths += self.driver.call(lambda now: self.find(which).places)
        if not paths:
            raise Refused(
                "There is nothing to check yet. Give paths, or a collection that is saved or shared."
            )
        self._checks.order(paths, asked.terms(), asked.every)

    def _inspect(self, asked: InspectParams) -> Iterator[Any]:
        return self._checks.stream(str(_absolute(asked.path)), asked.terms())

    def _search(self, asked: SearchParams) -> dict[str, Any]:
        within = asked.catalogue and str(_catalogue(asked.catalogue))
        return self._catalogues.search(asked.words, within, asked.scarce_first, asked.offset, asked.limit)

    def _count_seeders(self, asked: CatalogueParams) -> None:
        self._catalogues.count_seeders(_catalogue(asked.catalogue) if asked.catalogue else None)

    def _preview(self, asked: PathParams) -> dict[str, Any]:
        return folders.preview(_readable(asked.path), asked.rules, self._session.home)

    def _bookmark(self, _: Params) -> dict[str, str]:
        return {"url": bookmark.point(self._session.home, self.page_url()).as_uri()}

    def _files(self, asked: FilesParams) -> dict[str, Any]:
        contents = self.driver.call(lambda now: self._views.contents(self.find(asked.id), now))
        if contents is None:
            raise Refused("Its list of files has not arrived yet. Try again shortly.")
        return list_files(contents, asked.search, asked.offset, asked.limit)

    def _get(self, asked: GetParams) -> dict[str, Any]:
        link = _parsed(ShareUri.parse, asked.link)
        if asked.files:
            raise Refused("Pass `files` as [] and then call `choose`, or name the files in `only`.")
        folder = _absolute(asked.to)
        if not self.driver.call(lambda now: self._client.with_link(str(link))):
            try:
                if cause := missing_disk(self._session.home, folder):
                    raise Refused(_capital(cause))
                Destination(link, folder).close()  # so that a folder that will not do is refused at once
            except StoreError as error:
                raise Refused(str(error)) from None
            except OSError as error:
                raise Refused(f"Cannot save there: {explain(error)}. Choose another folder.") from None
        resume_data = ResumeData("get", str(folder), str(link), seed=asked.seed, circuits=asked.circuits)
        resume_data.mount, resume_data.replace = mount_point(folder), asked.replace
        resume_data.files, resume_data.only = [] if asked.only else asked.files, asked.only
        return self._add(resume_data)

    def _share(self, asked: ShareParams) -> dict[str, Any]:
        path = _readable(asked.path)
        rules = self._rules([str(path)], asked.rules, asked.exclude_as_is)[str(path)]
        # It is named at once, so that one which cannot be read can still be listed and removed by name.
        resume_data = ResumeData("share", str(path), public=asked.public, name=path.name, rules=rules)
        return self._add(resume_data)

    def _rules(self, paths: list[str], rules: Rules, as_is: bool) -> dict[str, Rules]:
        return dict.fromkeys(paths, rules) if as_is else rules_by_path(paths, rules, self._session.home)

    def _publish(self, asked: PublishParams) -> dict[str, Any]:
        paths = [str(_readable(path)) for path in dict.fromkeys(asked.paths)]
        choices = self._rules(paths, asked.rules, asked.exclude_as_is)
        for text, choice in asked.choices.items():
            path = str(_absolute(text))
            own = self._rules([path], choice.rules, asked.exclude_as_is)[path]
            choices[path] = own.over(choices.get(path, Rules()))
        return self._add(
            ResumeData(
                "publish",
                paths[0],
                public=asked.public,
                name=asked.title,
                paths=paths,
                publisher=asked.publisher,
                choices=choices,
                descriptions={str(_absolute(path)): text for path, text in asked.descriptions.items()},
            )
        )

    def _mirror(self, asked: MirrorParams) -> dict[str, Any]:
        link = _catalogue(asked.link)
        folder = str(_absolute(asked.to))
        return self._add(ResumeData("mirror", folder, str(link), public=asked.public, disk=asked.disk))

    def _errand(self, request: Request) -> Iterator[Any]:
        return self._followers.stream(lambda now: self._client.begin(request, now))

    def _list_files(self, asked: LinkParams) -> Iterator[Any]:
        return self._errand(ListFiles(str(_parsed(ShareUri.parse, asked.link))))

    def _fetch_copies(self, asked: CopiesParams) -> Iterator[Any]:
        link, folder = _parsed(ShareUri.parse, asked.link), _absolute(asked.folder)
        return self._errand(FetchCopies(str(link), str(folder), asked.files, asked.patience))

    def _update_catalogues(self, asked: UpdateParams) -> Iterator[Any]:
        links = [str(_catalogue(link)) for link in asked.links]
        return self._errand(UpdateCatalogues(links, asked.patience))

    def _choose(self, asked: ChooseParams) -> dict[str, Any]:
        def choose(now: float) -> Transfer:
            transfer = self.find(asked.id)
            if not isinstance(transfer, Get) or transfer.manifest is None:
                raise Refused("Files can be chosen only in a download whose list of files has arrived.")
            if asked.files and max(asked.files) >= len(transfer.manifest.files):
                raise Refused("There is no file with that index. Choose from what `files` lists.")
            transfer.choose(asked.files, now)
            return transfer

        return self._change(choose)

    def _pause(self, which: Which, paused: bool) -> dict[str, Any]:
        def pause(now: float) -> Transfer:
            transfer = self.find(which.id)
            self._client.pause(transfer, paused, now)
            return transfer

        return self._change(pause)

    def _remove(self, asked: RemoveParams) -> dict[str, Any]:
        def remove(now: float) -> Transfer:
            transfer = self.find(asked.id)
            if asked.discard and transfer.under_repair:
                raise Refused("It is being repaired. Discard it when that has ended.")
            places.extend(transfer.places)
            self._client.remove(transfer, now)
            if asked.discard and isinstance(transfer, Get) and not transfer.resume_data.saved:
                transfer.discard()
            return transfer

        places: list[str] = []
        summary = self._change(remove)
        self._checks.order(places, Terms(), 0)
        return summary | {"state": "removed"}


def _absolute(text: str) -> Path:
    with contextlib.suppress(ValueError):  # characters that no path can hold
        path = os.path.expanduser(text)
        if os.path.isabs(path) and b"\0" not in os.fsencode(path):
            return Path(os.path.normpath(path))
    raise Refused(f"Give a whole path, such as {Path.home() / 'Archive'}.")


def _readable(text: str) -> Path:
    if not os.access(path := _absolute(text), os.R_OK):
        raise Refused(f"{path} is missing or unreadable. Give the path of a file or folder.")
    return path


def _parsed(parse: Callable[[str], T], text: str) -> T:
    try:
        return parse(text)
    except ValueError as error:
        raise Refused(_capital(str(error))) from None


def _catalogue(text: str) -> CatalogueUri:
    return _parsed(CatalogueUri.parse, text)


def _capital(text: str) -> str:
    return f"{text[:1].upper()}{text[1:]}."
