"""Remembers the folders that were left out of the catalogue, and the links that were ended by name.

They are recorded before the request is validated, so no refusal or failure makes the home forget them. A
later request may name one again, which counts only if that request is signed. Their collections are marked
for good, so that their files return only on an answer, under whatever name. Nothing here performs I/O.
"""

import contextlib
import os
from collections.abc import Collection

from msgspec.structs import replace

from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.records import SharedPathRecord, hashed_record_key
from lanternfish.library.requests import PublishCatalogueRequest
from lanternfish.library.validation import absolute_path, normalise_share_link
from lanternfish.runtime.errors import Refused


def stated_by(request: PublishCatalogueRequest, choices: LibrarySnapshot) -> list[str]:
    """Returns the real paths and links that a request takes back, whatever else is wrong with it."""
    links, unwanted = [], set()
    for link in request.end_editions:
        with contextlib.suppress(Refused):
            links.append(require_older_edition(link, choices))
    for path in (*request.without, *request.left_out):
        with contextlib.suppress(Refused):
            unwanted.add(absolute_path(path))
    places = choices.unsigned_places() | {one.path: one.root for one in choices.listings}
    roots = {root for path, root in places.items() if path in unwanted or root in unwanted}
    return [*links, *_links_leaving_with(roots, choices), *sorted(roots)]


def _links_leaving_with(roots: Collection[str], choices: LibrarySnapshot) -> list[str]:
    """A share of a folder that leaves must not go on serving what its mirrors have been told to stop."""
    staying = {one.link for one in choices.listings if one.root not in roots}
    issued = (
        one for root in sorted({*roots} - firmly(choices)) for one in choices.issued_links_of_path(root)
    )
    return [one.link for one in issued if one.listed and one.link not in staying]


def require_older_edition(link: str, choices: LibrarySnapshot) -> str:
    """Normalises the link of an edition to end, which may have ended already.

    Any other link is refused, because the edition that the user meant to end would still be served.
    """
    key = hashed_record_key(link := normalise_share_link(link))
    for listing in choices.listings:
        past = choices.record_at(listing.root).past_links
        if link in listing.foreign_links or (key in past and link != listing.link):
            return link
    raise Refused(
        f"{link} is not an older edition of a collection in your catalogue, so it cannot be ended."
        " Give the link that you allowed."
    )


def record(draft: LibrarySnapshot, subjects: Collection[str]) -> None:
    draft.change_settings(taken_back=draft.current_settings.taken_back | dict.fromkeys(subjects, "firmly"))
    for key in _paths_with(draft, subjects):
        draft.paths[key] = replace(draft.paths[key], has_been_taken_down=True)


def paths_with_takedowns(choices: LibrarySnapshot) -> list[SharedPathRecord]:
    """Returns the collections that have ever been left out, or have had a link ended."""
    unmarked = _paths_with(choices, {*choices.current_settings.taken_back, *left_out_paths(choices)})
    return [path for key, path in choices.paths.items() if path.has_been_taken_down or key in unmarked]


def _paths_with(choices: LibrarySnapshot, subjects: Collection[str]) -> set[str]:
    """Returns the keys of the paths that are among these real paths, or have issued one of these links."""
    keys = {*map(hashed_record_key, subjects)}
    paths = choices.paths.items() if keys else ()
    return {key for key, path in paths if key in keys or not keys.isdisjoint(path.past_links)}


def note_named_again(draft: LibrarySnapshot, named: Collection[str]) -> None:
    """Lets the request that is being accepted list these, unless a still later one takes them back."""
    known = draft.current_settings.taken_back
    draft.change_settings(taken_back={one: "unless named" if one in named else "firmly" for one in known})


def note_issued(draft: LibrarySnapshot, link: str) -> None:
    """Serves an ended link again, since its owner has asked for exactly these files."""
    if link in (known := draft.current_settings.taken_back):
        draft.change_settings(taken_back={one: how for one, how in known.items() if one != link})


def left_out_paths(choices: LibrarySnapshot) -> set[str]:
    """Returns the real paths that only an answer lists again. Release 0.2.0 noted none that it dropped."""
    listed = {one.root for one in choices.listings}
    dropped = {one.root for one in choices.retired_collections() if one.root and one.link} - listed
    return dropped.union(filter(os.path.isabs, choices.current_settings.taken_back))


def require_same_edition(choices: LibrarySnapshot, request: PublishCatalogueRequest) -> None:
    """Refuses a request whose list of collections was worked out before another request changed it."""
    if (edition := choices.published_edition) and request.kept_from:
        number, kept = request.kept_from
        unwanted = {one.path for one in edition.listings if one.root in choices.current_settings.taken_back}
        if number != edition.number or not unwanted.isdisjoint(kept):
            raise Refused("Another `publish` has changed the catalogue since this one began. Publish again.")


def firmly(choices: LibrarySnapshot) -> set[str]:
    return {one for one, how in choices.current_settings.taken_back.items() if how == "firmly"}


def note_signed(draft: LibrarySnapshot, listed: Collection[str]) -> None:
    """Forgets what has been named again. The rest is kept, since a backup's edition may still list it."""
    known = {*draft.paths, *(key for path in draft.paths.values() for key in path.past_links)}
    kept = (
        one for one in firmly(draft) if one in listed or os.path.isabs(one) or hashed_record_key(one) in known
    )
    draft.change_settings(taken_back=dict.fromkeys(sorted(kept), "firmly"))
