"""Reads a picture's preview for the Python interface."""

from collections.abc import Callable

from lanternfish.api.remote_file import RemoteFile
from lanternfish.archive.previews import SHAPES, PreviewCache, PreviewKind, is_preview_safe_to_decode
from lanternfish.library.database import Database
from lanternfish.library.own_links import load_anonymous_manifest
from lanternfish.library.subscriptions import SubscriptionTable

# Only the newest edition's previews are served, so a wait for others would have no end.
PREVIEW_PATIENCE_S = 30.0


def read_preview(
    database: Database,
    open_file: Callable[[str, str, float], RemoteFile],
    link: str,
    path: str,
    kind: PreviewKind,
) -> bytes | None:
    table, followed = SubscriptionTable(database), database.read_snapshot().catalogues
    # To look up the previews of one's own collection could show who has published it.
    if own := load_anonymous_manifest(database, link):
        index = own.find_file(path)
        parts = None if index is None else PreviewCache(database.path.parent).parts_of(own.files[index])
        return parts[kind].read(0, parts[kind].size) if parts and kind in parts else None
    for companion in filter(
        None, (table.previews_in_edition(one.document, link) for one in followed.values())
    ):
        try:
            with open_file(companion, f"{kind}/{path}.jpg", PREVIEW_PATIENCE_S) as file:
                preview = file.read(SHAPES[kind].max_bytes + 1)
        except FileNotFoundError:
            return None
        except TimeoutError:
            raise TimeoutError(
                "the preview is not arriving, perhaps because the archive has published a later edition;"
                " call `update` and search again, or open the original"
            ) from None
        return preview if is_preview_safe_to_decode(kind, preview) else None
    return None
