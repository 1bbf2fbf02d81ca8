"""Decides whether the share of a parent or a subfolder has overruled a checked path's record of a file.

Each shared path's latest link says which version of a file its owner wants, or that the file has gone. The
record stands against such a link only if the link is known to be outdated, in one of two ways:

- The link existed when a check last found the path as recorded.
- A link with a higher serial number has the recorded version.

Neither depends on a clock. Even an outdated link protects a file that has its content, since it is serving
that file. Every function here blocks.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import NamedTuple

from lanternfish.archive.repair import FileVersion, versions_in
from lanternfish.library.choices import IssuedLink, LibrarySnapshot, hashed_record_key
from lanternfish.library.library import Library
from lanternfish.library.links import load_issued_link, overlapping_link_records
from lanternfish.store import (
    KEEP_STORED_RULES,
    LOCAL_DISK,
    FileSelectionRules,
    LocalCollection,
    to_manifest_names,
)
from lanternfish.store.hashes import HashedFile, is_unmodified_since_hashing
from lanternfish.store.source import matches_merkle_root


class Objection(NamedTuple):
    """An overlapping link that has another version of a file than the record, or none."""

    shared_path: Path
    is_shared_since: bool  # Whether the link is later than the record, and has the file's present content.
    # If the file has lost the link's content but kept its size and date, and the link is known to be later.
    version_to_restore: FileVersion | None = None


def overlapping_link_marks(choices: LibrarySnapshot, root: Path) -> frozenset[str]:
    """Identifies the latest links of the overlapping shares. A link that is issued again gets a new mark."""
    return frozenset(_mark(*one) for one in overlapping_link_records(choices, root).items())


def latest_link_marks(choices: LibrarySnapshot, root: Path) -> frozenset[str]:
    """Likewise, but with the path's own latest link."""
    own = choices.issued_links_of_path(str(root))[:1]
    return overlapping_link_marks(choices, root).union(_mark(str(root), one) for one in own)


def latest_first(choices: LibrarySnapshot, links: Iterable[LocalCollection]) -> list[LocalCollection]:
    """Sorts the latest links of several real paths. Those whose order is unknown keep their places."""

    def serial_of(link: LocalCollection) -> int:
        return next((one.serial for one in choices.issued_links_of_path(str(link.path))), 0)

    return sorted(links, key=serial_of, reverse=True)


def find_objections(
    library: Library,
    recorded: LocalCollection,
    changed: Collection[int],
    outdated: Collection[str],
    *,
    look_corrupted: bool = False,
) -> dict[int, Objection]:
    """Returns an objection for each `changed` file that must not be put back as it is `recorded`.

    `outdated` has the marks of the links that existed when a check last found the path as recorded.

    Files that `look_corrupted` have their recorded size and date, but so does an edit that kept them. A link
    objects to their repair only if it has their present content, or had their present size and date.
    """
    choices, root = library.database.read_snapshot(), LOCAL_DISK.resolve(recorded.path)
    if not (changed and (others := overlapping_link_records(choices, root))):
        return {}
    expected = versions_in(recorded, changed)
    issued_by_path = {str(root): one for one in choices.issued_links_of_path(str(root))[:1]} | others
    files_by_path = defaultdict[str, list[int]](list)
    for file, version in expected.items():
        for path in issued_by_path.keys() & map(str, (version.place, *version.place.parents)):
            files_by_path[path].append(file)
    agreed = dict.fromkeys(expected, 0)  # The highest serial number of a link with the recorded version.
    differing: list[tuple[str, int, FileVersion | None, HashedFile | None]] = []
    for path in sorted(files_by_path, key=lambda path: (issued_by_path[path].serial, path)):
        linked = _versions_by_place(library, path, issued_by_path[path])
        rules = choices.effective_rules(
            path, choices.paths[hashed_record_key(path)].rules or KEEP_STORED_RULES
        )
        if not any(place.is_relative_to(root) for place in linked) and _has_file_for(recorded, path, rules):
            continue  # The parent was shared while the path's disk was absent, so it says nothing about it.
        for file in files_by_path[path]:
            place = expected[file].place
            given, hashed = linked.get(place, (None, None))
            if given == expected[file]:
                agreed[file] = issued_by_path[path].serial
            elif path in others and (
                given or not rules.omits_path(to_manifest_names(place.relative_to(path).parts))
            ):
                differing.append((path, file, given, hashed))
    objections = {}
    for path, file, given, hashed in differing:
        is_present = given is not None and matches_merkle_root(LOCAL_DISK, *given)
        serial = others[path].serial
        is_outdated = serial < agreed[file] or _mark(path, others[path]) in outdated
        is_later = not is_outdated and serial > agreed[file]
        looks_alike = hashed and is_unmodified_since_hashing(LOCAL_DISK, expected[file].place, hashed)
        if is_present:
            objections[file] = Objection(Path(path), is_later)
        elif not is_outdated and (looks_alike or not look_corrupted):
            objections[file] = Objection(Path(path), False, given if is_later and looks_alike else None)
    return objections


def files_shared_since_own_link(
    library: Library, recorded: LocalCollection, files: Collection[int]
) -> set[int]:
    """Returns those `files` that a later link than the path's own has as they are `recorded`.

    A file that has the own link's content is never among them.
    """
    choices, root = library.database.read_snapshot(), LOCAL_DISK.resolve(recorded.path)
    if not (files and (issued := choices.issued_links_of_path(str(root)))):
        return set()
    expected, found = versions_in(recorded, files), set[int]()
    for path, other in overlapping_link_records(choices, root).items():
        if other.serial > issued[0].serial:
            linked = {version for version, _ in _versions_by_place(library, path, other).values()}
            found.update(file for file, version in expected.items() if version in linked)
    own = _versions_by_place(library, str(root), issued[0]) if found else {}
    return {
        file
        for file in found
        if not ((given := own.get(expected[file].place)) and matches_merkle_root(LOCAL_DISK, *given[0]))
    }


def _has_file_for(recorded: LocalCollection, parent: str, rules: FileSelectionRules) -> bool:
    """Whether a path still has a recorded file that a parent's rules do not leave out."""
    return any(
        version.place.is_relative_to(parent)
        and not rules.omits_path(to_manifest_names(version.place.relative_to(parent).parts))
        and matches_merkle_root(LOCAL_DISK, *version)
        for version in sorted(versions_in(recorded, recorded.files).values(), key=lambda one: one.size)
    )


def _versions_by_place(
    library: Library, root: str, issued: IssuedLink
) -> dict[Path, tuple[FileVersion, HashedFile]]:
    if not (shared := load_issued_link(library.database, root, issued.document)):
        return {}
    link = LocalCollection(shared.path, shared.manifest, range(len(shared.manifest.files)))
    hashes, manifest = shared.file_hashes(), shared.manifest
    return {
        one.place: (one, hashes["/".join(manifest.files[file].path) if manifest.is_folder else ""])
        for file, one in versions_in(link, link.files).items()
    }


def _mark(root: str, issued: IssuedLink) -> str:
    return hashed_record_key(f"{issued.serial} {issued.document} {root}")
