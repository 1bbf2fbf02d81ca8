"""Serves a collection's file over HTTP, with range requests, while the collection is still downloading.

Every piece has been verified against the manifest with which the response began, wherever it was read from.
If a piece is missing, the response waits, and that piece and the following ones are fetched first.
"""

import asyncio
import contextlib
import re
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from typing import Any
from urllib.parse import quote

from aiohttp import web

from lanternfish.daemon.player import PlaybackPieceReader
from lanternfish.daemon.views import media_kind_of_file, mime_type_of_file
from lanternfish.host.bounds import evict_oldest_entries
from lanternfish.manifest import PIECE_SIZE, Manifest, ShareUri
from lanternfish.runtime.bridge import ThreadBridge
from lanternfish.runtime.errors import Refused
from lanternfish.store import DamagedPiecesError, StoreError

# The most pieces to request ahead of playback. A piece takes several seconds from request to disk, so a short
# read-ahead would limit the bit rate.
MAX_READ_AHEAD_PIECES = 64
# A recording is read ahead by this many pieces, plus as many as its player took in the last READ_AHEAD_S.
MIN_READ_AHEAD_PIECES = 3
READ_AHEAD_S = 6.0
# A player starts by filling its own buffer as fast as it can, which says nothing of its pace. So the lead
# grows by at most this much for each piece that is taken. A film needs a long lead sooner.
READ_AHEAD_GROWTH = {"audio": 0.25, "video": 1.0}
MAX_REMEMBERED_RUNS = 1024  # A player whose run has been forgotten starts again with the least read-ahead.
# The page's player gets this many pieces in a response, and then asks for more. An endless response
# would first fill the sockets' buffers, which hold minutes of sound.
PIECES_PER_PLAYER_RESPONSE = 2
# Each exchange with the node's thread may wait for a turn of its loop. So a response whose pieces come and go
# this quickly reads and sends several at a time.
MAX_S_PER_PIECE_IN_RUNS, MAX_PIECES_IN_RUN = 0.1, 16

# The content security policy for a collection's files. Even in a tab of its own, such a file runs no scripts
# and does not share the web page's origin.
SANDBOX_CONTENT_SECURITY_POLICY = "sandbox; default-src 'none'; frame-ancestors 'none'"

READ_ERRORS = Refused, DamagedPiecesError, StoreError, OSError


class MediaRequestHandler:
    """Answers HTTP requests for the content of a collection's files."""

    def __init__(self, bridge: ThreadBridge, player: PlaybackPieceReader) -> None:
        self._bridge = bridge
        self._player = player
        self._responses = 0  # How many are in progress.
        self._pace = PlayerPace()

    async def fetch_manifest(self, id: str) -> Manifest:
        return await asyncio.wrap_future(self._bridge.submit(self._player.fetch_manifest(id)))

    async def respond(
        self,
        request: web.Request,
        id: str,
        manifest: Manifest,
        file: int,
        send: Callable[[web.StreamResponse, memoryview], Awaitable[None]] = web.StreamResponse.write,
        tag: str | None = None,
        fetch: Callable[[list[int], bool], Awaitable[bytes]] | None = None,
    ) -> web.StreamResponse:
        """Answers with a file, each part of which goes through `send`. `tag` is the response's ETag.

        `fetch` stands in for the player, and is told whether the status has been sent. The status then waits
        for the first piece, so that the caller can still answer a failure with an error.
        """

        async def from_player(coming: list[int], has_begun: bool) -> bytes:
            await response.prepare(request)
            reading = self._player.fetch_piece(id, manifest, file, coming)
            return await asyncio.wrap_future(self._bridge.submit(reading))

        if file >= len(manifest.files):
            raise Refused("There is no file with that index. Choose from what `files` lists.")
        path, size, _ = manifest.files[file]
        start, stop = (part := _requested_part(request, size, tag)) or (0, size)
        is_played = part is not None and "play" in request.query
        if is_played:
            stop = min(stop, (start // PIECE_SIZE + PIECES_PER_PLAYER_RESPONSE) * PIECE_SIZE)
        kind = mime_type_of_file(path[-1])
        # Browsers take the encoded name. Programs such as curl know only the plain one.
        plain_name = re.sub(r'["\\;\x00-\x1f\x7f]', "_", path[-1])
        disposition = f'{"inline" if kind else "attachment"}; filename="{plain_name}"'
        response = web.StreamResponse(
            headers={
                "Accept-Ranges": "bytes",
                "Content-Type": kind or "application/octet-stream",
                "Content-Disposition": f"{disposition}; filename*=UTF-8''{quote(path[-1])}",
                "Content-Length": str(stop - start),
                "Content-Security-Policy": SANDBOX_CONTENT_SECURITY_POLICY,
            }
        )
        if tag:
            response.headers["ETag"] = tag
        if part:
            response.set_status(206)
            response.headers["Content-Range"] = f"bytes {start}-{stop - 1}/{size}"
        if request.method == "HEAD":
            stop = 0
        pieces, end = manifest.pieces_of_file(file), (stop + PIECE_SIZE - 1) // PIECE_SIZE
        growth = READ_AHEAD_GROWTH.get(media_kind_of_file(path[-1]) or "")

        async def content_at(at: int) -> memoryview:
            lead = self._lead
            if growth:
                lead = min(lead, self._pace.lead_at(manifest.uri, pieces[at], growth, time.monotonic()))
            coming = [*pieces[at : None if is_played else end][:lead]]
            if growth and at == 0 and pieces[-1] not in coming:
                # Many formats keep an index at their end, which the player needs before it starts.
                coming.insert(2, pieces[-1])
            parcel = await (fetch or from_player)(coming, response.prepared)
            span, content = next(
                one for one in manifest.unpack_parcel(pieces[at], parcel) if one[0].file == file
            )
            return content[max(0, start - span.offset) : stop - span.offset]

        at, run = start // PIECE_SIZE, 1
        with _cut_short_on_failure(request, response), self._counted():
            while at < end:
                began, reads = time.monotonic(), [*map(content_at, range(at, min(at + run, end)))]
                contents = await _all_of(reads)
                await response.prepare(request)
                for content in contents:
                    await send(response, content)
                is_fast = time.monotonic() - began < run * MAX_S_PER_PIECE_IN_RUNS
                at, run = at + run, min(run + 1, MAX_PIECES_IN_RUN, self._lead) if is_fast else 1
        return response

    @property
    def _lead(self) -> int:
        """All responses share the cache, so together they read ahead by at most half of it."""
        return min(MAX_READ_AHEAD_PIECES, max(1, self._player.cache_pieces // 2 // self._responses))

    @contextlib.contextmanager
    def _counted(self) -> Iterator[None]:
        self._responses += 1
        try:
            yield
        finally:
            self._responses -= 1


class PlayerPace:
    """Measures how fast players take consecutive pieces, across their requests. A seek begins a new run."""

    def __init__(self) -> None:
        # Each run's length, and when its recent pieces were taken, by the piece that would continue it.
        self._runs: dict[tuple[ShareUri, int], tuple[int, list[float]]] = {}

    def lead_at(self, uri: ShareUri, piece: int, growth: float, now: float) -> int:
        """Notes that a player takes this piece, and returns how many pieces to fetch from there on."""
        length, times = self._runs.pop((uri, piece), (0, []))
        recent = [at for at in times[-MAX_READ_AHEAD_PIECES:] if at > now - READ_AHEAD_S]
        # Of two players in step, the second finds the run taken, and must not cut it short.
        self._runs[uri, piece + 1] = max(
            (length + 1, [*recent, now]), self._runs.get((uri, piece + 1), (0, []))
        )
        evict_oldest_entries(self._runs, MAX_REMEMBERED_RUNS)
        return MIN_READ_AHEAD_PIECES + min(len(recent), int(length * growth))


async def _all_of(reads: list[Coroutine[Any, Any, memoryview]]) -> list[memoryview]:
    """Like `asyncio.gather`, but a failure ends the other reads."""
    if len(reads) == 1:
        return [await reads[0]]
    tasks = [*map(asyncio.create_task, reads)]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


@contextlib.contextmanager
def _cut_short_on_failure(request: web.Request, response: web.StreamResponse) -> Iterator[None]:
    """Once the status has been sent, only closing the connection can signal that the file is incomplete."""
    try:
        yield
    except READ_ERRORS:
        if not response.prepared:
            raise
        if request.transport:
            request.transport.close()


def _requested_part(request: web.Request, size: int, tag: str | None) -> tuple[int, int] | None:
    """Returns the one range of bytes to send, or None for the whole file, as RFC 9110 (14.2) allows."""
    asked = request.headers.get("Range")
    if not (asked and size) or request.method != "GET" or request.headers.get("If-Range", tag) != tag:
        return None
    try:
        start, stop, _ = request.http_range.indices(size)
    except ValueError:  # Several ranges, another unit, or no valid range.
        return None
    if start >= stop or asked.rstrip("0").endswith("=-"):  # The parser takes the last 0 bytes for all.
        raise web.HTTPRequestRangeNotSatisfiable(headers={"Content-Range": f"bytes */{size}"})
    return start, stop
