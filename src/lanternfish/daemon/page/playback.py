"""Serves a file of a collection over HTTP, in any range, while it downloads.

Each parcel is checked against the one manifest that the response began with, whatever it was read from.
Where a piece is still missing, the response waits, and the download fetches it and those after it first.
"""

import asyncio
import contextlib
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from urllib.parse import quote

from aiohttp import web

from lanternfish.client.transfers import Get, Transfer
from lanternfish.daemon.page.threads import off_loop
from lanternfish.daemon.views import media_type
from lanternfish.manifest import PIECE, Manifest, verify_piece
from lanternfish.runtime.driver import Driver
from lanternfish.runtime.errors import Refused
from lanternfish.store import Damaged, StoreError

# In pieces. One takes several seconds from its request to the disk, so a short lead would cap the bit rate.
READ_AHEAD = 64
POLL_INTERVAL = 0.1

# Even if it is opened in a tab of its own, content gets no scripts and an origin that is not the page's.
SANDBOX = "sandbox; default-src 'none'; frame-ancestors 'none'"


class Playback:
    def __init__(self, driver: Driver, find: Callable[[str], Transfer]) -> None:
        self._driver = driver
        self._find = find

    async def manifest(self, id: str) -> Manifest:
        if manifest := await off_loop(partial(self._driver.call, lambda now: self._find(id).manifest)):
            return manifest
        raise Refused("Its list of files has not arrived yet. Try again shortly.")

    async def respond(
        self, request: web.Request, id: str, manifest: Manifest, file: int
    ) -> web.StreamResponse:
        chosen = await off_loop(partial(self._driver.call, lambda now: self._find(id).resume_data.files))
        if file >= len(manifest.files) or (chosen is not None and file not in chosen):
            raise Refused("That file is not being downloaded. Choose it first.")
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
        with contextlib.suppress(Refused, Damaged, StoreError, OSError):
            for at, piece in enumerate(pieces):
                coming = [*pieces[at : at + READ_AHEAD]]
                if kind and start == at == 0:
                    coming.insert(1, pieces[-1])  # many formats keep an index there, which a player needs
                parcel = await self._parcel(id, manifest, coming)
                for span, content in manifest.unpack(piece, parcel):
                    if span.file == file:
                        await response.write(content[max(0, start - span.offset) : stop - span.offset])
            return response
        # The status has been sent. Only a broken connection can still say that the file is not whole.
        if request.transport:
            request.transport.close()
        return response

    async def _parcel(self, id: str, manifest: Manifest, coming: list[int]) -> bytes:
        while True:
            future: Future[bytes | None] = Future()
            future.set_running_or_notify_cancel()  # so that a player that hangs up cannot cancel it
            self._driver.post(partial(self._read, id, manifest, coming, future))
            if (parcel := await asyncio.wrap_future(future)) is not None:
                return parcel
            await asyncio.sleep(POLL_INTERVAL)

    def _read(
        self, id: str, manifest: Manifest, coming: list[int], future: "Future[bytes | None]", now: float
    ) -> None:
        """On the node's loop. The future gets the first piece's parcel, or None if it is not there yet."""
        try:
            transfer = self._find(id)
            if transfer.resume_data.link != str(manifest.uri):
                raise Refused("The collection has changed.")
        except Refused as gone:
            future.set_exception(gone)
            return
        held = transfer.held()
        if isinstance(transfer, Get) and (missing := [piece for piece in coming if piece not in held]):
            transfer.prefer(missing, now)
        if coming[0] not in held or (reader := transfer.reader(now)) is None:
            future.set_result(None)
            return
        queue, read = reader
        self._driver.host.run(
            queue,
            partial(_checked, manifest, read, coming[0]),
            lambda parcel, now: future.set_result(parcel),
            lambda error, now: future.set_exception(error),
        )


def _checked(manifest: Manifest, read: Callable[[int], bytes], piece: int) -> bytes:
    if verify_piece(manifest, piece, parcel := read(piece)):
        raise Damaged([piece])
    return parcel


def _range(request: web.Request, size: int) -> tuple[int, int]:
    with contextlib.suppress(ValueError):
        start, stop, _ = request.http_range.indices(size)
        if start < stop or "Range" not in request.headers:
            return start, stop
    raise web.HTTPRequestRangeNotSatisfiable(headers={"Content-Range": f"bytes */{size}"})
