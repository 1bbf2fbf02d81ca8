"""Previews how a new catalogue edition would differ from the last."""

import base64
import os
from collections import Counter
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from lanternfish.library.contents import content_of_hashed, read_content
from lanternfish.library.described_files import next_descriptions
from lanternfish.library.descriptions import MetadataResolver
from lanternfish.library.lasting_names import choose_lasting_names
from lanternfish.library.library import Library
from lanternfish.library.lineage import last_published_catalogue
from lanternfish.library.publication import (
    interpret_publication,
    require_fit_cover,
    require_rows_in_place,
    skipped_subfolders,
)
from lanternfish.library.records import PublishedCollection
from lanternfish.library.requests import CollectionDescription, PublishCatalogueRequest
from lanternfish.library.review import SharingReview
from lanternfish.library.spreadsheets import read_descriptions_from_csv
from lanternfish.library.succession import find_succession, links_listed_for
from lanternfish.library.validation import errors_as_refusals
from lanternfish.manifest import shown
from lanternfish.runtime import Refused
from lanternfish.store import LOCAL_DISK, join_manifest_path
from lanternfish.store.hashes import HashesByPath

# The preview lists collections in this order of status.
COLLECTION_CHANGE_STATUSES = ("new", "changed", "removed", "unchanged")


def preview_edition(library: Library, request: PublishCatalogueRequest) -> dict[str, Any]:
    """Returns the differences between the last edition and the one that a request would sign.

    An error that concerns one collection is returned in its `trouble` field, so that the user can leave it
    out.
    """
    with errors_as_refusals():
        library = library.after_moves_of(request)
        choices, last = library.database.read_snapshot(), last_published_catalogue(library.database)
        csv, folders, packed_before = request.csv, request.subfolders, request.described_files
        request = interpret_publication(library.database, request, must_exist=False)
        skipped = skipped_subfolders(folders, request.paths)
        imported = {} if csv is None else read_descriptions_from_csv(csv, request.paths)
        there = [path for path in request.paths if os.access(path, os.R_OK)]
        review = library.review_files_to_share(replace(request, paths=there))
        succession = review.succession if there else find_succession(library.database, {})
        require_rows_in_place(request, succession)
        describer = MetadataResolver(request, last, succession)
        names = choose_lasting_names(succession, there, request.lasting_names)
        rows = [_row(library, request, describer, path, review, names) for path in request.paths]
    absent = {*request.paths} - {*there}
    were_listed = absent & {one.path for one in succession.listed}
    for row in rows:
        if row["path"] in were_listed:
            row["status"] = "changed"
        if stated := imported.get(row["path"]):
            row["imported"] = stated.description.specified_elements()
        if (packed := request.described_files.get(row["path"])) and packed != packed_before.get(row["path"]):
            row["imported_files"] = base64.b64encode(packed).decode()
    rows += [_blank(one.path, "removed") for one in succession.dropped if one.root and one.path not in absent]
    last_number = choices.published_edition.number if choices.published_edition else 0
    counts = Counter(row["status"] for row in rows)
    return {
        "title": request.title or (last and last.title),
        "publisher": (last and last.publisher) if request.publisher is None else request.publisher,
        **review.questions_as_json(),
        "kept_from": request.kept_from or (last_number, []),
        **skipped,
        "counts": {status: counts[status] for status in COLLECTION_CHANGE_STATUSES},
        "collections": sorted(
            rows, key=lambda row: (COLLECTION_CHANGE_STATUSES.index(row["status"]), row["name"].casefold())
        ),
    }


def _blank(path: str, status: str) -> dict[str, Any]:
    row = {"path": path, "name": shown(Path(path).name), "status": status, "about": {}, "described": False}
    return (
        row
        | dict.fromkeys(
            ("files", "bytes", "added", "edited", "deleted", "damaged", "withdrawn", "described_files"), 0
        )
        | {"fields": [], "bad_names": 0, "is_taken_down": False}
        | dict.fromkeys(("cover", "trouble", "moved_from", "lasting_name", "former_lasting_name"))
    )


def _row(
    library: Library,
    request: PublishCatalogueRequest,
    describer: MetadataResolver,
    path: str,
    review: SharingReview,
    names: dict[str, str],
) -> dict[str, Any]:
    selected = review.selections.get(str(root := LOCAL_DISK.resolve(Path(path))))
    origin, item = review.succession.predecessors.get(path), describer.last_entry(path)
    listing = origin if origin and origin.root and item else None
    row = _blank(path, "changed" if listing else "new")
    if path in names:
        row["lasting_name"] = shown(names[path])
    if origin and origin.root and (was := origin.moved_from or origin.path) != path:
        row["moved_from"] = was
    if origin and origin.lasting_names[0] != names[path]:
        row["former_lasting_name"] = origin.lasting_names[0]
    try:
        if selected is None:
            raise Refused(f"{shown(path)} is missing or unreadable. Connect its disk, or leave it out.")
        rules, selection, trouble = selected
        now = {"/".join(parts): entry for parts, entry in selection.files.items()}
        found = review.comparisons[str(root)]
        is_same, survey = bool(listing and listing.link == found.unchanged_link), found.survey
        before = {} if is_same else _listed_files(library, listing)

        def is_edited(name: str) -> bool:
            place = join_manifest_path(root, *filter(None, name.split("/")))
            return now[name].size != before[name].size or content_of_hashed(before[name]) != (
                survey.contents.get(name) or read_content(place, now[name])
            )

        row |= {
            "files": len(now),
            "bytes": sum(entry.size for entry in now.values()),
            "added": 0 if is_same else len(now.keys() - before.keys()),
            "edited": sum(map(is_edited, now.keys() & before.keys())),
            "deleted": len(before.keys() - now.keys()),
            "damaged": len(survey.in_doubt),
            "bad_names": 0 if rules.skip_bad_names else len(selection.unacceptable),
            "withdrawn": sum(rules.excludes(tuple(name.split("/"))) for name in before if name),
        }
        with errors_as_refusals():
            require_fit_cover(library.database.choices, request, path)
            entry = describer.metadata_from_disk(path, selection.files)
            row |= {"about": entry.about.specified_elements(), "cover": entry.cover, "trouble": trouble}
    except Refused as refusal:
        return row | {"trouble": (selected and selected.fault) or str(refusal)}
    old = (item.to_dublin_core().specified_elements() if item else {}) | {"cover": listing and listing.cover}
    new = row["about"] | {"cover": entry.cover}
    row["fields"] = [
        name for name in CollectionDescription.__struct_fields__ if old.get(name) != new.get(name)
    ]
    link = listing.link if listing and is_same else None
    described = next_descriptions(
        library.database.load_document, request.described_files.get(path), origin, item, link, now
    )
    row["described_files"] = described.files
    row["fields"] += ["file_descriptions"] * (described.reference != ((item and item.described) or None))
    if listing and item:
        row["described"] = bool(row["fields"])
        choices = library.database.choices
        allowed, ended = {one.link for one in item.earlier or ()}, choices.current_settings.taken_back
        asked = {one.link for one in links_listed_for(choices, listing.root)} & {*request.allow_editions}
        if allowed != asked | allowed.difference(ended, request.end_editions):
            row["fields"].append("allowed_editions")
        edition = choices.published_edition
        row["is_taken_down"] = bool(edition and listing.link in (edition.taken_down or ()))
        changes = "fields", "added", "edited", "deleted", "damaged", "moved_from", "former_lasting_name"
        if not (trouble or row["is_taken_down"] or any(map(row.get, changes))):
            row["status"] = "unchanged"
    return row


def _listed_files(library: Library, listing: PublishedCollection | None) -> HashesByPath:
    """Returns the files that the last edition listed for a collection."""
    document = listing and library.database.choices.document_of_listing(listing)
    return library.database.file_hashes_of_link(document) if document else {}
