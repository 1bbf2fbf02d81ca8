"""Opens an issued link for serving, and tells what has become of its files. Everything here blocks."""

import contextlib
import errno
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from lanternfish import system
from lanternfish.library.choices import LibrarySnapshot, ServableLink
from lanternfish.library.database import Database
from lanternfish.library.issued_links import (
    load_issued_link,
)
from lanternfish.library.wording import hidden_files_warning, some_names
from lanternfish.manifest import Manifest, shown
from lanternfish.manifest.names import file_name_collision_key
from lanternfish.runtime.errors import Refused
from lanternfish.store import (
    KEEP_STORED_RULES,
    LOCAL_DISK,
    ChangedFiles,
    FileSelectionRules,
    SharedPath,
    StoreError,
)
from lanternfish.store.selection import select_files_to_share


def open_servable_link(
    database: Database, offer: ServableLink, known: SharedPath | None = None
) -> SharedPath:
    """Returns the files to serve for a link, or raises Refused if any of them is now excluded.

    Every link that is served from the user's own files passes through this check.
    """
    for outer, _ in offer.exclusions.barred_by:
        raise Refused(f"you have excluded all of it from {shown(outer)}")
    require_path_not_redirected(offer.root)
    shared_path = known or load_issued_link(database, offer.root, offer.document)
    if shared_path is None:
        raise Refused("the home's record of its link is damaged")
    if excluded := excluded_from(shared_path.manifest, offer.exclusions):
        raise Refused(f"its link would give out {some_names(excluded)}, which you have excluded since")
    return shared_path


def require_path_not_redirected(root: str) -> None:
    """Raises Refused if a shared folder's path now leads elsewhere through a symbolic link.

    Exclusions are stored by real path, so one stated after the move would not protect the earlier links.
    """
    if (place := str(LOCAL_DISK.resolve(Path(root)))) != root:
        raise Refused(f"it has been moved to {shown(place)}")


def excluded_from(manifest: Manifest, rules: FileSelectionRules) -> list[tuple[str, ...]]:
    return [file.path for file in manifest.files if manifest.is_folder and rules.excludes(file.path)]


def unshared_file_warnings(shared_path: SharedPath, choices: LibrarySnapshot) -> str | None:
    """Returns warnings about added or hidden files, for a link that is served again without rehashing."""
    manifest, remarks = shared_path.manifest, []
    rules = choices.rules_after(str(shared_path.path), KEEP_STORED_RULES)
    ours = {tuple(map(file_name_collision_key, file.path)) for file in manifest.files}
    with contextlib.suppress(OSError, StoreError):
        there = select_files_to_share(LOCAL_DISK, shared_path.path, rules)
        if added := sorted(
            parts for parts in there.files if parts and tuple(map(file_name_collision_key, parts)) not in ours
        ):
            remarks.append(
                f"Added, and not part of its link: {some_names(added)}. For a new link, share it again."
            )
        remarks += hidden_files_warning("Its link", manifest.files, there)
    return " ".join(remarks) or None


class ShareHealth(NamedTuple):
    """How many bytes of a shared collection are intact, and advice for the user about the rest."""

    sound_bytes: int
    notice: str | None
    lost: frozenset[int] = frozenset()  # The indexes of the files that readers cannot get.


def share_health(shared_path: SharedPath, *, public: bool = False) -> ShareHealth:
    manifest, where = shared_path.manifest, shown(shared_path.path)
    try:
        changes = shared_path.find_changed_files()
    except OSError as error:
        cause = "has gone" if error.errno == errno.ENODEV else f"cannot be read ({error.strerror})"
        notice = f"{where} {cause}. Check its disk; it is served again as soon as it is back."
        return ShareHealth(0, notice, frozenset(range(len(manifest.files))))
    if not changes.file_indexes:
        return ShareHealth(manifest.total_bytes, None)
    is_edited = bool(changes.missing or changes.edited)
    argument = system.quote_for_shell(str(shared_path.path))
    verify = f"lanternfish verify {argument}" + (
        f" --only {system.quote_for_shell('*')}" if is_edited else ""
    )
    notice = (
        f"Readers cannot finish {manifest.name}: {'; '.join(_clauses(manifest, changes))}. To keep its link,"
        f" put the originals back, or fetch them from others with `{verify}`."
    )
    if changes.unreadable:
        notice += " Check the disk first: a file is served again as soon as it can be read."
    if is_edited:
        flag = " --public" if public else ""
        notice += (
            f" To publish it as it is now, under a new link: `lanternfish share {argument}{flag}`, or"
            f" `lanternfish catalogue publish --keep{flag}` if your catalogue lists it."
        )
    lost = frozenset(changes.file_indexes)
    return ShareHealth(manifest.total_bytes - sum(manifest.files[f].size for f in lost), notice, lost)


def _clauses(manifest: Manifest, changes: ChangedFiles) -> Iterator[str]:
    kinds = {"changed": changes.edited, "gone": changes.missing, "been damaged": changes.damaged}
    kinds["given read errors"] = changes.unreadable
    for what, files in kinds.items():
        if files:
            names = some_names([manifest.files[f].path for f in files])
            yield f"{names} {'have' if files[1:] else 'has'} {what}"
