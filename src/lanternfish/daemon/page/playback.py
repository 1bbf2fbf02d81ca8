"""Serves a collection's file over HTTP, with range requests, while the collection is still downloading.

Every piece is verified against the manifest with which the response began, wherever the piece was read from.
If a piece is missing, the response waits, and that piece and the following ones are fetched first.
"""

import asyncio
import contextlib
from collections.abc import Iterator
from urllib.parse import quote

from aiohttp import web

from lanternfish.daemon.player import PlaybackPieceReader
from lanternfish.daemon.views import media_kind_of_file, mime_type_of_file
from lanternfish.manifest import PIECE_SIZE, Manifest, ShareUri
from lanternfish.runtime.bridge import ThreadBridge
from lanternfish.runtime.errors import Refused
from lanternfish.store import DamagedPiecesError, StoreError

# The most pieces to request ahead of playback. A piece takes several seconds from request to disk, so a short
# read-ahead would limit the bit rate.
MAX_READ_AHEAD_PIECES = 64
# For audio and video, read-ahead starts at this many pieces and grows by one per piece read, since the user
# may soon seek or stop.
INITIAL_READ_AHEAD_PIECES = 8

# The content security policy for a collection's files. Even in a tab of its own, such a file runs no scripts
# and does not share the web page's origin.
SANDBOX_CONTENT_SECURITY_POLICY = "sandbox; default-src 'none'; frame-ancestors 'none'"


class MediaRequestHandler:
    """Answers HTTP requests for the content of a collection's files."""

    def __init__(self, bridge: ThreadBridge, player: PlaybackPieceReader) -> None:
        self._bridge = bridge
        self._player = player
        self._responding: list[ShareUri] = []  # The collection of each response that is in progress.

    async def fetch_manifest(self, id: str) -> Manifest:
        return await asyncio.wrap_future(self._bridge.submit(self._player.fetch_manifest(id)))

    async def respond(
        self, request: web.Request, id: str, manifest: Manifest, file: int
    ) -> web.StreamResponse:
        if file >= len(manifest.files):
            raise Refused("There is no file with that index. Choose from what `files` lists.")
        path, size, _ = manifest.files[file]
        start, stop = (part := _requested_part(request, size)) or (0, size)
        kind = mime_type_of_file(path[-1])
        disposition = "inline" if kind else "attachment"
        response = web.StreamResponse(
            headers={
                "Accept-Ranges": "bytes",
                "Content-Type": kind or "application/octet-stream",
                "Content-Disposition": f"{disposition}; filename*=UTF-8''{quote(path[-1])}",
                "Content-Length": str(stop - start),
                "Content-Security-Policy": SANDBOX_CONTENT_SECURITY_POLICY,
            }
        )
        if part:
            response.set_status(206)
            response.headers["Content-Range"] = f"bytes {start}-{stop - 1}/{size}"
        await response.prepare(request)
        pieces = manifest.pieces_of_file(file)[start // PIECE_SIZE : (stop + PIECE_SIZE - 1) // PIECE_SIZE]
        with (
            contextlib.suppress(Refused, DamagedPiecesError, StoreError, OSError),
            self._counted(manifest.uri),
        ):
            for at, piece in enumerate(pieces):
                # Concurrent responses for one collection share a piece cache, so they divide the read-ahead
                # to avoid overflowing it.
                share = max(1, MAX_READ_AHEAD_PIECES // self._responding.count(manifest.uri))
                coming = [*pieces[at : at + min(share, read_ahead_piece_count(path[-1], at))]]
                if kind and start == at == 0:
                    # Fetch the file's last piece early, because many media formats keep an index there that
                    # the player needs.
                    coming.insert(2, pieces[-1])
                parcel = await asyncio.wrap_future(
                    self._bridge.submit(self._player.fetch_piece(id, manifest, file, coming))
                )
                for span, content in manifest.unpack_parcel(piece, parcel):
                    if span.file == file:
                        await response.write(content[max(0, start - span.offset) : stop - span.offset])
            return response
        # The success status has already been sent, so closing the connection is the only way left to signal
        # that the file is incomplete.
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


def read_ahead_piece_count(name: str, pieces_read: int) -> int:
    """Returns how many pieces of a file to request ahead of the piece that is being sent."""
    is_recording = media_kind_of_file(name) in ("audio", "video")
    return (
        min(MAX_READ_AHEAD_PIECES, INITIAL_READ_AHEAD_PIECES + pieces_read)
        if is_recording
        else MAX_READ_AHEAD_PIECES
    )


def _requested_part(request: web.Request, size: int) -> tuple[int, int] | None:
    """Returns the one range of bytes to send, or None for the whole file, as RFC 9110 (14.2) allows.

    `If-Range` can never match, since responses carry neither a date nor a tag.
    """
    asked = request.headers.get("Range")
    if not (asked and size) or request.method != "GET" or "If-Range" in request.headers:
        return None
    try:
        start, stop, _ = request.http_range.indices(size)
    except ValueError:  # Several ranges, another unit, or no valid range.
        return None
    if start >= stop or asked.rstrip("0").endswith("=-"):  # The parser takes the last 0 bytes for all.
        raise web.HTTPRequestRangeNotSatisfiable(headers={"Content-Range": f"bytes */{size}"})
    return start, stop
