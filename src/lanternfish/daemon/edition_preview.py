"""Previews how a new catalogue edition would differ from the last, comparing only file sizes and dates."""

import dataclasses
import os
from collections import Counter
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from lanternfish.library.choices import PublishedCollection
from lanternfish.library.descriptions import MetadataResolver, expand_publish_request
from lanternfish.library.library import Library
from lanternfish.library.lineage import last_published_catalogue
from lanternfish.library.requests import PublishCatalogueRequest
from lanternfish.library.review import FilesSelectedFromPath
from lanternfish.library.spreadsheets import read_descriptions_from_csv
from lanternfish.library.validation import absolute_path, errors_as_refusals
from lanternfish.manifest import shown
from lanternfish.runtime import Refused
from lanternfish.store import LOCAL_DISK, join_manifest_path

# The preview lists collections in this order of status.
COLLECTION_CHANGE_STATUSES = ("new", "changed", "removed", "unchanged")


def preview_edition(library: Library, request: PublishCatalogueRequest) -> dict[str, Any]:
    """Returns the differences between the last edition and the one that a request would sign.

    An error that concerns one collection is returned in its `trouble` field, so that the user can leave it
    out.
    """
    with errors_as_refusals():
        choices, last = library.database.read_snapshot(), last_published_catalogue(library)
        csv, request = request.csv, expand_publish_request(request, choices)
        imported = {} if csv is None else read_descriptions_from_csv(csv, request.paths)
        describer = MetadataResolver(request, choices, last)
        there = [path for path in request.paths if os.access(path, os.R_OK)]
        own = {path: rules for path, rules in request.choices.items() if absolute_path(path) in there}
        review = library.review_files_to_share(
            library.with_rules_resolved(replace(request, paths=there, choices=own))
        )
        selections = {
            path: review.selections.get(str(LOCAL_DISK.resolve(Path(path)))) for path in request.paths
        }
        rows = [_row(library, describer, path, selected) for path, selected in selections.items()]
    for row in rows:
        if stated := imported.get(row["path"]):
            row["imported"] = stated.specified_elements()
    listed = {*request.paths}
    for listing in choices.published_edition.listings if choices.published_edition else ():
        if listing.path not in listed:
            rows.append(_blank(listing.path, "removed"))
    counts = Counter(row["status"] for row in rows)
    return {
        "title": request.title or (last and last.title),
        "publisher": (last and last.publisher) if request.publisher is None else request.publisher,
        "question": review.question and dataclasses.asdict(review.question),
        "counts": {status: counts[status] for status in COLLECTION_CHANGE_STATUSES},
        "collections": sorted(
            rows, key=lambda row: (COLLECTION_CHANGE_STATUSES.index(row["status"]), row["name"].casefold())
        ),
    }


def _blank(path: str, status: str) -> dict[str, Any]:
    row = {"path": path, "name": shown(Path(path).name), "status": status, "about": {}, "described": False}
    return (
        row
        | dict.fromkeys(("files", "bytes", "added", "edited", "deleted"), 0)
        | {"cover": None, "trouble": None}
    )


def _row(
    library: Library, describer: MetadataResolver, path: str, selected: FilesSelectedFromPath | None
) -> dict[str, Any]:
    listing, item = describer.previous_record_and_entry(path)
    row = _blank(path, "changed" if listing else "new")
    try:
        if selected is None:
            raise Refused(f"{shown(path)} is missing or unreadable. Connect its disk, or leave it out.")
        _, selection, trouble = selected
        now = {"/".join(parts): (entry.size, entry.modified) for parts, entry in selection.files.items()}
        before = _listed_files(library, listing)
        row |= {
            "files": len(now),
            "bytes": sum(size for size, _ in now.values()),
            "added": len(now.keys() - before.keys()),
            "edited": sum(before[name] != now[name] for name in now.keys() & before.keys()),
            "deleted": len(before.keys() - now.keys()),
        }
        with errors_as_refusals():
            entry = describer.metadata_for_path(
                path,
                now,
                row["bytes"],
                lambda name, most: (
                    LOCAL_DISK.read(join_manifest_path(Path(path), name), 0, most) if name in now else b""
                ),
            )
            row |= {"about": entry.about.specified_elements(), "cover": entry.cover, "trouble": trouble}
    except Refused as refusal:
        return row | {"trouble": (selected and selected.fault) or str(refusal)}
    if listing and item:
        row["described"] = (entry.about, entry.cover) != (item.to_dublin_core(), listing.cover)
        if not (row["described"] or trouble or now != before):
            row["status"] = "unchanged"
    return row


def _listed_files(library: Library, listing: PublishedCollection | None) -> dict[str, tuple[int, int]]:
    """Returns the size and modification time of each file that the last edition listed for a collection."""
    document = listing and library.database.choices.document_of_listing(listing)
    hashes = library.file_hashes_of_link(document) if document else {}
    return {name: (hashed.size, hashed.modified) for name, hashed in hashes.items()}
