"""Answers a request for the preview of one picture."""

import base64
from functools import lru_cache, partial

from lanternfish.archive.previews import (
    SHAPES,
    PreviewCache,
    PreviewKind,
    is_preview_safe_to_decode,
    path_of_preview,
)
from lanternfish.client.client import Client
from lanternfish.daemon.player import PATIENCE_S, PlaybackPieceReader
from lanternfish.daemon.queries import FetchPreview
from lanternfish.host import TaskGroup
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.library.validation import normalise_catalogue_link, normalise_share_link
from lanternfish.manifest import ManifestFile
from lanternfish.runtime.errors import Refused

MAX_REMEMBERED_COMPANIONS = 64  # Another is looked up in its catalogue again.


class PreviewReader:
    """Reads previews from the home's own cache, or else from the companion that a catalogue names."""

    def __init__(self, client: Client, player: PlaybackPieceReader) -> None:
        self._client = client
        self._host = client.host
        self._player = player
        table = SubscriptionTable(client.library.database)
        self._find_companion = lru_cache(MAX_REMEMBERED_COMPANIONS)(table.previews_in_edition)

    async def read(self, query: FetchPreview) -> str | None:
        """Returns a `data:` URL, or None if the picture has no such preview."""
        link, job = normalise_share_link(query.link), partial(self._host.await_blocking_job, "previews")
        followed = self._client.choices.catalogues.get(normalise_catalogue_link(query.catalogue))
        if not (
            followed and (companion := await job(partial(self._find_companion, followed.document, link)))
        ):
            return None
        if query.index >= len(files := (await self._player.fetch_manifest(link)).files):
            raise Refused("There is no file with that index. Choose from what `files` lists.")
        own = self._client.choices.published_edition
        # To look up the previews of one's own collection could show who has published it.
        if (own and any(one.previews == companion for one in own.listings)) or not self._player.may_look_up(
            link
        ):
            preview = await job(partial(self._read_own, query.kind, files[query.index]))
            if self._client.seeds.has_lost_file(link, query.index):
                return None
        else:
            preview = await self._fetch(companion, query.kind, files[query.index])
        if not is_preview_safe_to_decode(query.kind, preview):
            return None
        return f"data:image/jpeg;base64,{base64.b64encode(preview).decode()}"

    def _read_own(self, kind: PreviewKind, file: ManifestFile) -> bytes:
        part = (PreviewCache(self._client.library.home.path).parts_of(file) or {}).get(kind)
        return part.read(0, part.size) if part else b""

    async def _fetch(self, companion: str, kind: PreviewKind, file: ManifestFile) -> bytes:
        async def end_a_vain_wait() -> None:
            progress = None
            while progress != (progress := self._player.progress_of(companion)):
                await self._host.sleep(PATIENCE_S)
            raise Refused("The preview is not arriving. Try again later, or open the original.")

        manifest, preview = await self._player.fetch_manifest(companion), b""
        index = manifest.find_file(path_of_preview(kind, file))
        if index is None or manifest.files[index].size > SHAPES[kind].max_bytes:
            return b""
        with TaskGroup(self._host) as group:
            group.spawn("watching", end_a_vain_wait())
            for at, piece in enumerate(pieces := manifest.pieces_of_file(index)):
                # Only the last piece ends the wait, and on a slow line redundant requests delay it.
                parcel = await self._player.fetch_piece(
                    companion,
                    manifest,
                    index,
                    [*pieces[at:]],
                    shows_damage=False,
                    may_hurry=piece == pieces[-1],
                )
                preview += b"".join(
                    part for span, part in manifest.unpack_parcel(piece, parcel) if span.file == index
                )
        return preview
