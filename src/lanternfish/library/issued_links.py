"""Reads back what the home's links say of a path's files, for a scan or a check. Everything here blocks."""

from collections.abc import Iterable, Iterator
from pathlib import Path

from msgspec.structs import replace

from lanternfish import system
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.damage import by_place, contradicted_records, hashes_of_latest_link
from lanternfish.library.database import Database
from lanternfish.library.library import Library
from lanternfish.library.link_documents import make_issued_link_record, rebuild_legacy_link
from lanternfish.library.records import IssuedLink, hashed_record_key
from lanternfish.manifest import Manifest, shown
from lanternfish.store import KEEP_STORED_RULES, LOCAL_DISK, FileSelectionRules, LocalCollection, SharedPath
from lanternfish.store.hashes import cached_paths_overlapping, restore_cached_hashes


def describe_corruption_known_to_other_shares(
    library: Library, found: SharedPath, earlier: Iterable[SharedPath] = (), confirmed: Iterable[str] = ()
) -> str | None:
    """Describes a file that is in doubt by the record of a path above or inside this one.

    Content that the owner has given out or confirmed is exempt.
    """
    cache, others = library.home.ensure_folder("hashes"), [*_latest_shares_overlapping(library, found.path)]
    cached = cached_paths_overlapping(LOCAL_DISK, cache, found.path, found.manifest)
    hashes = found.file_hashes() if cached or others else {}
    for key in confirmed:
        hashes.pop(key, None)
    for link in earlier:
        given = link.file_hashes() if hashes else {}
        hashes = {
            k: v for k, v in hashes.items() if k not in given or v.piece_hashes != given[k].piece_hashes
        }
    new = by_place(found.path, hashes)
    for link in others:
        for place, old in by_place(link.path, link.file_hashes()).items():
            if place in new and new[place].piece_hashes == old.piece_hashes:
                del new[place]
    for place, other in contradicted_records(cache, new, cached, others):
        return (
            f"{shown(place)} changed while the size and date did not, which usually means corruption."
            f" Repair it with `lanternfish verify {system.quote_for_shell(str(other))}`. If it is an"
            " edit that kept the date, `touch` the file"
        )
    return None


def last_shared_manifest_and_rules(
    library: Library, path: Path
) -> tuple[Manifest | None, FileSelectionRules | None]:
    """Returns the manifest of a path's latest link and its sharing rules, or Nones if it was never shared."""
    adopt_early_link(library, str(path))
    choices, root = library.database.read_snapshot(), str(LOCAL_DISK.resolve(path))
    if not (known := choices.paths.get(hashed_record_key(root))) or known.is_only_checked():
        return None, None
    restore_cache(library, root)
    shared_path = load_issued_link(library.database, root, known.links[0].document) if known.links else None
    return shared_path.manifest if shared_path else None, choices.rules_after(root, KEEP_STORED_RULES)


def earlier_manifests(library: Library, path: Path) -> Iterator[Manifest]:
    """Yields the manifests of a path's links other than the latest."""
    root = str(LOCAL_DISK.resolve(path))
    record = library.database.choices.record_at(root)
    for issued in record.links[1:]:
        if shared_path := load_issued_link(library.database, root, issued.document):
            yield shared_path.manifest


def latest_links_overlapping(library: Library, root: Path) -> Iterator[LocalCollection]:
    """Yields the latest link of each other shared path that is inside a real path, or contains it."""
    library.database.read_snapshot()
    for found in _latest_shares_overlapping(library, root):
        restore_cache(library, str(found.path))
        yield LocalCollection(found.path, found.manifest, range(len(found.manifest.files)))


def _latest_shares_overlapping(library: Library, root: Path) -> Iterator[SharedPath]:
    """Loads those links from the home, without touching their folders."""
    for other, issued in overlapping_link_records(library.database.choices, root).items():
        if found := load_issued_link(library.database, other, issued.document):
            yield found


def overlapping_link_records(choices: LibrarySnapshot, root: Path) -> dict[str, IssuedLink]:
    """Returns the records of those links, by real path."""
    return {
        known.root: known.links[0]
        for known in choices.related_paths(str(root)).values()
        if known.root and known.links
        if Path(known.root).is_relative_to(root) or root.is_relative_to(known.root)
    }


def adopt_early_link(library: Library, path: str) -> None:
    cache = library.home.path / "hashes"
    if not (shared_path := rebuild_legacy_link(cache, path)):
        return
    with library.database.transaction() as draft:
        if (known := draft.paths.get(hashed_record_key(shared_path.path))) and known.has_early_link:
            link = make_issued_link_record(shared_path, False, library.database.add_document)
            draft.paths[hashed_record_key(shared_path.path)] = replace(
                known, links=(link,), has_early_link=False
            )


def restore_cache(library: Library, root: str) -> None:
    """Gives a path's hash cache whatever it lacks of the latest link's record.

    The cache may have been lost, or its disk may have been full when that link's files were hashed. Without a
    file's earlier modification time, corruption could not be distinguished from an edit.
    """
    if hashes := hashes_of_latest_link(library.database, library.database.choices, root):
        restore_cached_hashes(LOCAL_DISK, library.home.ensure_folder("hashes"), Path(root), hashes)


def load_issued_link(database: Database, root: str, digest: str) -> SharedPath | None:
    document = database.load_link_document(digest)
    return SharedPath(LOCAL_DISK, Path(root), *document) if document else None
