"""The requests with which a Python program lists a collection and reads its files, without saving them."""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

from lanternfish.client.client import Client
from lanternfish.client.task import close_on_exit
from lanternfish.client.tasks.one_shots import OnDemandPieceFetcher
from lanternfish.daemon.api import Api
from lanternfish.daemon.followers import EventStream, OneShotStream
from lanternfish.host import evict_oldest_entries
from lanternfish.library.own_links import load_anonymous_manifest
from lanternfish.library.requests import Request, Seconds
from lanternfish.manifest import PIECE_SIZE, Manifest
from lanternfish.manifest.names import is_within
from lanternfish.runtime.errors import Refused

ResultT = TypeVar("ResultT")

MAX_REMEMBERED_MANIFESTS = 4  # Beyond this many lists of files, the least recently used is forgotten.
# Read-ahead starts at zero and doubles up to this while reads are sequential, so scattered reads cost little.
MAX_READ_AHEAD_PIECES = 64


class ListFolder(Request, tag="list_folder", frozen=True):
    link: str
    path: str | None
    patience: Seconds


class View(Request, tag="view", frozen=True):
    """Keeps a collection open under a name of the caller's choosing, for the next two requests."""

    name: str
    link: str
    patience: Seconds


class DescribeFile(Request, tag="describe_file", frozen=True):
    view: str
    path: str | None


class ReadFile(Request, tag="read_file", frozen=True):
    """Returns the offset and the bytes of the piece that has `at`, and begins to fetch those after it."""

    view: str
    file: int
    at: int
    stop: int
    read_ahead: int


class _UnreadStream(OneShotStream):
    def _hears(self, event: object, tasks: object) -> bool:
        return False


class Reading:
    """Adds those requests to an API."""

    def __init__(self, api: Api, client: Client) -> None:
        self._client = client
        self._views: dict[str, tuple[OnDemandPieceFetcher, View]] = {}
        self._manifests: dict[str, Manifest] = {}  # By link.
        api.register_stream(self._view, View)
        api.register_handler(self._list, ListFolder)
        api.register_handler(self._describe, DescribeFile)
        api.register_handler(self._read, ReadFile)

    async def _view(self, view: View) -> EventStream:
        self._views = {name: one for name, one in self._views.items() if not one[0].task.abandoned}
        viewer = OnDemandPieceFetcher(self._client, view.link, self._manifests.get(view.link))
        self._views[view.name] = viewer, view
        return _UnreadStream(self._client, viewer.task)

    async def _list(self, asked: ListFolder) -> list[tuple[str, int]]:
        load = partial(load_anonymous_manifest, self._client.library.database, asked.link)
        host = self._client.host
        if not (
            manifest := self._manifests.get(asked.link) or await host.await_blocking_job("listing", load)
        ):
            with close_on_exit(host, OnDemandPieceFetcher(self._client, asked.link)) as viewer:
                manifest = await _fetch(viewer, viewer.fetch_manifest, asked.patience)
        self._remember(asked.link, manifest)
        every = (("/".join(file.path), file.size) for file in manifest.files)
        if files := [one for one in every if not asked.path or is_within(one[0], asked.path)]:
            return files
        raise Refused(f"{manifest.name} has no file {asked.path!r}", "absent_file")

    async def _describe(self, asked: DescribeFile) -> tuple[int, str, int]:
        viewer, view = self._views[asked.view]
        self._remember(view.link, manifest := await _fetch(viewer, viewer.fetch_manifest, view.patience))
        if asked.path is None and len(manifest.files) > 1:
            raise Refused(f"{manifest.name} has {len(manifest.files):,} files. Name one of them.")
        if (index := 0 if asked.path is None else manifest.find_file(asked.path)) is None:
            raise Refused(f"{manifest.name} has no file {asked.path!r}", "absent_file")
        return index, "/".join(manifest.files[index].path), manifest.files[index].size

    async def _read(self, asked: ReadFile) -> tuple[int, bytes]:
        viewer, view = self._views[asked.view]
        manifest, first = await _fetch(viewer, viewer.fetch_manifest, view.patience), asked.at // PIECE_SIZE
        count = min(MAX_READ_AHEAD_PIECES, max((asked.stop - 1) // PIECE_SIZE - first, asked.read_ahead)) + 1
        pieces = manifest.pieces_of_file(asked.file)[first : first + count]
        parcel = await _fetch(viewer, partial(viewer.fetch_piece, pieces), view.patience)
        parts = manifest.unpack_parcel(pieces[0], parcel)
        return next((span.offset, bytes(content)) for span, content in parts if span.file == asked.file)

    def _remember(self, link: str, manifest: Manifest) -> None:
        self._manifests.pop(link, None)
        self._manifests[link] = manifest
        evict_oldest_entries(self._manifests, MAX_REMEMBERED_MANIFESTS)


async def _fetch(
    viewer: OnDemandPieceFetcher, attempt: Callable[[float], Awaitable[ResultT]], patience: float
) -> ResultT:
    try:
        return await viewer.while_data_arrives(partial(attempt, patience))
    except TimeoutError as error:
        raise Refused(str(error), "timeout") from None
