"""Finds the files of downloads and mirrors' copies that a shared path excludes.

They are recorded with the exclusion, so that the gate knows them although no transfer names their copy, the
copy is deleted, or a later edition is saved elsewhere.
"""

import contextlib
import dataclasses
from collections.abc import Iterator, Mapping
from pathlib import Path

from msgspec.structs import replace

from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.contents import ContentId, content_id, read_content, size_of
from lanternfish.library.path_table import components
from lanternfish.library.records import CopiedFile, hashed_record_key
from lanternfish.store import (
    LOCAL_DISK,
    FileSelectionRules,
    LocalCollection,
    downloads_saved_in_folder,
    join_manifest_path,
)
from lanternfish.store.selection import FileSelection


def find_excluded_copied_files(
    draft: LibrarySnapshot, root: str, selection: FileSelection
) -> set[CopiedFile]:
    """Reads the records of the downloads around and inside a path. This blocks."""
    rules, top = FileSelectionRules(exclude=tuple(draft.own_exclusion_patterns(root))), components(root)
    found = set()
    for copy, is_renamed in _copies_near(Path(root), selection) if rules.has_patterns else ():
        place, link = components(str(copy.path)), str(copy.manifest.uri)
        if rules.excludes(place[len(top) :]):
            continue  # An exclusion of a whole copy only keeps it out of the share.
        for index, (path, size, merkle_root) in enumerate(
            copy.manifest.files if copy.manifest.is_folder else ()
        ):
            if (parts := place + path)[: len(top)] == top and rules.excludes(parts := parts[len(top) :]):
                content = content_id(size, merkle_root) if size else None
                if not is_renamed or (content and _has_content(copy.path_of(index), content)):
                    found.add(CopiedFile("/".join(parts), link, content))
    return found


def newly_excluded_contents(
    choices: LibrarySnapshot, root: str, files: set[CopiedFile], selection: FileSelection
) -> set[ContentId]:
    """These count as having been given out, since nothing records whether a copy was ever seeded.

    As in `find_withdrawals`, content that the request keeps under another of the download's names is not
    withdrawn.
    """
    contents = {file.content for file in files.difference(choices.record_at(root).copied) if file.content}
    sizes = {*map(size_of, contents)}
    copies, top = _copies_near(Path(root), selection) if contents else (), components(root)
    names = {components(str(copy.path)) + file.path for copy, _ in copies for file in copy.manifest.files}
    kept = selection.files.items()
    alike = ((parts, stat) for parts, stat in kept if stat.size in sizes and top + parts in names)
    return contents.difference(
        read_content(join_manifest_path(Path(root), *parts), stat) for parts, stat in alike
    )


def record_copied_files(draft: LibrarySnapshot, found: Mapping[str, set[CopiedFile]]) -> None:
    """Adds those files to their paths' records, and forgets any that are excluded no longer."""
    for root, files in found.items():
        if (path := draft.paths.get(key := hashed_record_key(root))) and (files or path.copied):
            draft.paths[key] = replace(path, copied=tuple(sorted(files.union(path.excluded_copied_files()))))


def _copies_near(root: Path, selection: FileSelection) -> Iterator[tuple[LocalCollection, bool]]:
    """Yields each copy, and whether its place is only a guess at the new name of one that has gone."""
    for folder in *root.parents, *(join_manifest_path(root, *parts[:-1]) for parts in selection.staging):
        # An unreadable record must not hold up the exclusion, which still applies to that place by name.
        with contextlib.suppress(OSError):
            for copy in downloads_saved_in_folder(folder):
                for place in [copy.path] if LOCAL_DISK.stat(copy.path) else folder.iterdir():
                    if root.is_relative_to(place) or place.is_relative_to(root):
                        yield dataclasses.replace(copy, path=place), place != copy.path


def _has_content(file: Path, content: ContentId) -> bool:
    with contextlib.suppress(OSError):
        stat = LOCAL_DISK.stat(file)
        return bool(stat and stat.size == size_of(content) and read_content(file, stat) == content)
    return False
