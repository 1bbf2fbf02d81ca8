"""Keeps a person's consent to a repair beside the files, where every home can withdraw it.

A confirmed repair may wait hours for a seeder, and homes know nothing of each other. So the repair keeps a
note in its working folder, and goes ahead only if that is still there. Whoever accepts or shares the files
meanwhile deletes it. A note that a crash leaves behind permits nothing. The repair also marks the path
itself, for accounts that may not list that folder. Everything here blocks.
"""

import contextlib
import os
import stat
from collections.abc import Callable, Iterable
from functools import cache
from pathlib import Path

from lanternfish import system
from lanternfish.archive.repair import working_folder_of
from lanternfish.manifest import shown
from lanternfish.store import LOCAL_DISK, STAGING_FOLDER, SharedPath, StoreError, join_manifest_path
from lanternfish.store.hashes import read_checksummed_cache, write_checksummed_cache
from lanternfish.store.mounts import may_be_remote
from lanternfish.store.removal import delete_working_files, remove_if_empty
from lanternfish.store.source import CONSENT_NOTE_PREFIX

_MAX_PATH_BYTES = 1 << 16
_WAITING_REPAIR = b"a repair is waiting"


class RepairConsent:
    """The consent to one repair of a real path, from the start of its check."""

    def __init__(self, root: Path) -> None:
        folder = working_folder_of(root)
        self._note = folder / f"{CONSENT_NOTE_PREFIX}{os.urandom(8).hex()}"
        self._has_made_folder = not LOCAL_DISK.stat(folder)
        self._failure: OSError | StoreError | None = None
        self._held = contextlib.ExitStack()
        self._held.callback(system.mark_path(root, _WAITING_REPAIR))
        subject = self._name_of(root)
        try:
            LOCAL_DISK.make_folder(folder)
            LOCAL_DISK.write(self._note, 0, subject, len(subject))
            self._held.callback(system.hold_file(self._note))
            if _is_hidden_from_other_users(folder, root):
                self._failure = StoreError(
                    f"other accounts can use {shown(root)}, but could not stop this repair, so nothing was"
                    f" repaired; let them list {shown(folder)}, and confirm again"
                )
        except OSError as error:  # The check itself needs no disk that can be written to.
            self._failure = error

    def limit_to(self, places: Iterable[Path]) -> None:
        """Names the files in a second file, since writing to the note could undo its deletion."""
        write_checksummed_cache(
            LOCAL_DISK, self._note.with_suffix(".files"), [*map(self._name_of, places)], durably=False
        )

    def stands(self) -> bool:
        if self._failure:
            raise self._failure
        return bool(LOCAL_DISK.stat(self._note))

    def end(self) -> None:
        self._held.close()
        with contextlib.suppress(OSError):
            delete_working_files(LOCAL_DISK, self._note)
            delete_working_files(LOCAL_DISK, self._note.with_suffix(".files"))
            if self._has_made_folder:
                remove_if_empty(LOCAL_DISK, self._note.parent)

    def _name_of(self, place: Path) -> bytes:
        """It is relative, since another computer may have the disk mounted elsewhere."""
        return os.fsencode(place.relative_to(self._note.parent.parent).as_posix())


def _is_hidden_from_other_users(folder: Path, root: Path) -> bool:
    """Whether somebody who uses the files might see neither the note, nor the mark of another computer."""
    if not (root.exists() and may_be_remote(root)):
        return False
    is_narrower = root.stat().st_mode & ~folder.stat().st_mode & (stat.S_IRGRP | stat.S_IROTH)
    return bool(is_narrower) or (system.is_owner_only(folder) and not system.is_owner_only(root))


def withdraw_consent_to_repair(new: SharedPath, old: SharedPath | None = None) -> None:
    """Stops any home's confirmed repair of a file in which `new` differs from `old`, or else of any in it."""
    changed = {*new.manifest.files}.symmetric_difference(old.manifest.files if old else ())
    files = [file.path * new.manifest.is_folder for file in changed]
    samples = (join_manifest_path(new.path, *one) for one in {one[:-1]: one for one in files}.values())
    folders = {above for place in samples for above in place.parents}
    concerned = cache(lambda: folders | {join_manifest_path(new.path, *one) for one in files})
    for note in (note for folder in folders for note in _notes_in(folder / STAGING_FOLDER, concerned)):
        try:
            if any(
                one in concerned() or (not old and one.is_relative_to(new.path)) for one in _subjects_of(note)
            ):
                delete_working_files(LOCAL_DISK, note)
        except FileNotFoundError:
            continue  # The repair has ended.
        except OSError as error:
            if not system.may_be_held(note):
                continue
            raise StoreError(
                "a repair that is waiting would undo your changes, and cannot be stopped from here"
                f" ({error.strerror}). Have its owner delete {shown(note)}, and ask again"
            ) from None


def _notes_in(folder: Path, concerned: Callable[[], set[Path]]) -> list[Path]:
    """Another account's closed folder stops a request only while a repair has marked a `concerned` path."""
    try:
        names = LOCAL_DISK.list_folder(folder)
    except (FileNotFoundError, NotADirectoryError):
        return []
    except PermissionError as error:
        for path in concerned():
            # Closing the root folder would drop the lock that names this process.
            if (
                path.name
                and path.is_relative_to(folder.parent)
                and system.is_path_marked(path, _WAITING_REPAIR)
            ):
                raise StoreError(
                    f"a repair of {shown(path)} is waiting, may undo your changes, and cannot be stopped"
                    f" from here ({error.strerror}). Have the owner of {shown(folder)} stop it, and ask again"
                ) from None
        return []
    return [folder / name for name in names if name.startswith(CONSENT_NOTE_PREFIX) and "." not in name]


def _subjects_of(note: Path) -> list[Path]:
    """Returns the files that are to be repaired, or the whole path while it is still being checked."""
    files = read_checksummed_cache(LOCAL_DISK, note.with_suffix(".files"), list[bytes])
    return [
        note.parent.parent / os.fsdecode(one) for one in files or [LOCAL_DISK.read(note, 0, _MAX_PATH_BYTES)]
    ]
