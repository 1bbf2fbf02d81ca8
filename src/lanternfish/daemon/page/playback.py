"""Serves a file of a collection over HTTP, in any range, while it downloads.

Each parcel is checked against the one manifest that the response began with, whatever it was read from.
Where a piece is still missing, the response waits, and it and those after it are fetched first.
"""

import asyncio
import contextlib
from collections.abc import Iterator
from urllib.parse import quote

from aiohttp import web

from lanternfish.daemon.player import Player
from lanternfish.daemon.views import media_kind, media_type
from lanternfish.manifest import PIECE, Manifest, ShareUri
from lanternfish.runtime.bridge import Bridge
from lanternfish.runtime.errors import Refused
from lanternfish.store import DamagedPieces, StoreError

# In pieces. One takes several seconds from its request to the disk, so a short lead would cap the bit rate.
READ_AHEAD = 64
# A recording's lead starts here, and grows with each piece read, since a listener may soon jump or leave.
FIRST_LEAD = 8

# Even if it is opened in a tab of its own, content gets no scripts and an origin that is not the page's.
SANDBOX = "sandbox; default-src 'none'; frame-ancestors 'none'"


class Playback:
    """Answers the requests for content."""

    def __init__(self, bridge: Bridge, player: Player) -> None:
        self._bridge = bridge
        self._player = player
        self._responding: list[ShareUri] = []  # the collection of each response that is under way

    async def manifest(self, id: str) -> Manifest:
        return await asyncio.wrap_future(self._bridge.submit(self._player.manifest(id)))

    async def respond(
        self, request: web.Request, id: str, manifest: Manifest, file: int
    ) -> web.StreamResponse:
        if file >= len(manifest.files):
            raise Refused("There is no file with that index. Choose from what `files` lists.")
        path, size, _ = manifest.files[file]
        start, stop = _range(request, size)
        kind = media_type(path[-1])
        disposition = "inline" if kind else "attachment"
        response = web.StreamResponse(
            headers={
                "Accept-Ranges": "bytes",
                "Content-Type": kind or "application/octet-stream",
                "Content-Disposition": f"{disposition}; filename*=UTF-8''{quote(path[-1])}",
                "Content-Length": str(stop - start),
                "Content-Security-Policy": SANDBOX,
            }
        )
        if "Range" in request.headers:
            response.set_status(206)
            response.headers["Content-Range"] = f"bytes {start}-{stop - 1}/{size}"
        await response.prepare(request)
        pieces = manifest.pieces_of(file)[start // PIECE : (stop + PIECE - 1) // PIECE]
        with contextlib.suppress(Refused, DamagedPieces, StoreError, OSError), self._counted(manifest.uri):
            for at, piece in enumerate(pieces):
                # A collection's responses share one cache, which longer leads would overflow.
                share = max(1, READ_AHEAD // self._responding.count(manifest.uri))
                coming = [*pieces[at : at + min(share, lead(path[-1], at))]]
                if kind and start == at == 0:
                    coming.insert(2, pieces[-1])  # many formats keep an index there, which a player needs
                parcel = await asyncio.wrap_future(
                    self._bridge.submit(self._player.parcel(id, manifest, file, coming))
                )
                for span, content in manifest.unpack(piece, parcel):
                    if span.file == file:
                        await response.write(content[max(0, start - span.offset) : stop - span.offset])
            return response
        # The status has been sent. Only a broken connection can still say that the file is not whole.
        if request.transport:
            request.transport.close()
        return response

    @contextlib.contextmanager
    def _counted(self, uri: ShareUri) -> Iterator[None]:
        self._responding.append(uri)
        try:
            yield
        finally:
            self._responding.remove(uri)


def lead(name: str, pieces_read: int) -> int:
    """How many pieces of a file to have under way."""
    is_recording = media_kind(name) in ("audio", "video")
    return min(READ_AHEAD, FIRST_LEAD + pieces_read) if is_recording else READ_AHEAD


def _range(request: web.Request, size: int) -> tuple[int, int]:
    with contextlib.suppress(ValueError):
        start, stop, _ = request.http_range.indices(size)
        if start < stop or "Range" not in request.headers:
            return start, stop
    raise web.HTTPRequestRangeNotSatisfiable(headers={"Content-Range": f"bytes */{size}"})
