"""Settles which download in a folder a link may replace. Every function here blocks.

That is decided before the link's manifest is seen, because the manifest's author chooses its name. The
program goes only by the followed catalogues. A person may also say that a link is an update.
"""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from lanternfish.library.database import Database
from lanternfish.library.requests import DownloadRequest
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.library.validation import format_as_sentence
from lanternfish.manifest import ShareUri
from lanternfish.runtime.disks import why_disk_is_unfit
from lanternfish.runtime.errors import Refused
from lanternfish.store import (
    LOCAL_DISK,
    STAGING_FOLDER,
    LocalCollection,
    downloads_saved_in_folder,
    staging_folder_name,
)
from lanternfish.store.place import edition_saved_as, settle_places_in, sole_collection_saved_in, successor_of
from lanternfish.store.saved import edition_identity, record_names_in
from lanternfish.store.unfinished import drafts_in_folder


class EarlierEdition(NamedTuple):
    """A download that a catalogue has replaced. It is not `saved` if none of its files is in view yet."""

    folder: str
    name: str
    saved: bool


def find_earlier_edition(database: Database, link: str, folder: Path) -> EarlierEdition | None:
    """Returns the download in a folder that the catalogues have replaced with this link.

    An update replaces everything of that name, so there is none if another collection shares the name. Nor is
    there if the collection has been renamed, since the new edition then has a folder of its own.
    """
    if not (earlier := (table := SubscriptionTable(database)).find_earlier_editions(link)):
        return None
    saved, drafts = _saved_in(folder), drafts_in_folder(LOCAL_DISK, folder)
    links = {str(one.manifest.uri): one.manifest.name for one in [*saved, *drafts]}
    for name in sorted({links[one] for one in earlier & links.keys()}):
        is_alone = all(one in earlier or one == link for one in links if links[one] == name)
        if is_alone and table.may_be_named(link, name):
            return EarlierEdition(str(folder), name, name in _names(saved))
    return None


def with_earlier_edition(database: Database, request: DownloadRequest) -> DownloadRequest:
    """Fills in `replace` for a request that does not name what it replaces.

    Without `update`, only a download that never finished is taken over, since nothing in view changes.
    """
    if (request.update or request.replace) and (
        cause := why_disk_is_unfit(database.home, Path(request.to), request.replace, is_update=True)
    ):
        raise Refused(format_as_sentence(cause))
    if request.replace:
        return replace(request, update=False)
    folder, uri = LOCAL_DISK.resolve(Path(request.to)), ShareUri.parse(request.link)
    if not request.update:
        # Most downloads have nothing to take over. Only a daemon need not wait for its database to say so.
        if database.for_daemon and not SubscriptionTable(database).find_earlier_editions(request.link):
            return request
        others = {*record_names_in(folder, LOCAL_DISK)} - {staging_folder_name(uri)}
        if not any(LOCAL_DISK.stat(folder / STAGING_FOLDER / one / "draft") for one in others):
            return request
    settle_places_in(folder)
    if (listed := find_earlier_edition(database, request.link, folder)) and (
        request.update or not listed.saved
    ):
        return replace(request, replace=listed.name, update=True)
    if not request.update or _has_been_renamed(database, request.link, folder):
        return request
    return replace(request, replace=_sole_candidate(folder, uri))


def _has_been_renamed(database: Database, link: str, folder: Path) -> bool:
    """Whether the link follows a download in the folder under a new name, which nothing there has yet."""
    table, saved = SubscriptionTable(database), _saved_in(folder)
    is_successor = not table.find_earlier_editions(link).isdisjoint(str(one.manifest.uri) for one in saved)
    return is_successor and not any(table.may_be_named(link, name) for name in _names(saved))


def edition_replaced_by(database: Database, request: DownloadRequest) -> str | None:
    """Returns the `replaces_edition` of a new request's transfer."""
    folder = Path(request.to)
    if not request.replace:
        return successor_of(ShareUri.parse(request.link), folder)
    if (saved := edition_saved_as(folder, request.replace)) or not request.update:
        return saved
    # The download that a guess names goes on until the manifest agrees, so it may be saved by then.
    running = [
        draft.path.parent
        for draft in drafts_in_folder(LOCAL_DISK, LOCAL_DISK.resolve(folder))
        if draft.manifest.name == request.replace and (link := str(draft.manifest.uri)) != request.link
        if database.choices.transfers_with_link(link)
    ]
    return edition_identity(LOCAL_DISK, running[0]) if len(running) == 1 else ""


def _sole_candidate(folder: Path, uri: ShareUri) -> str | None:
    """Returns the name under which the link is saved, or else the only saved or unfinished download's."""
    if own := _names([one for one in _saved_in(folder) if one.manifest.uri == uri]):
        return own[0]
    if saved := sole_collection_saved_in(folder, LOCAL_DISK):
        return saved
    begun = _names([one for one in drafts_in_folder(LOCAL_DISK, folder) if one.manifest.uri != uri])
    return begun[0] if len(begun) == 1 else None


def _saved_in(folder: Path) -> list[LocalCollection]:
    return [one for one in downloads_saved_in_folder(folder) if LOCAL_DISK.stat(one.path)]


def _names(collections: Sequence[LocalCollection]) -> list[str]:
    return sorted({one.manifest.name for one in collections})
