"""Spares an edit of a downloaded file that has kept its size and date. Everything here blocks.

Such a file passes for corrupted, so its original is fetched unasked. Only then can the two be compared. A
failing disk changes a lone byte or a whole sector, and does not report a write.
"""

import contextlib
import operator
from collections.abc import Mapping
from pathlib import Path

from lanternfish.archive.downloads import real_path_of, record_folder_of
from lanternfish.manifest import PIECE_SIZE, shown
from lanternfish.store import LOCAL_DISK, LocalCollection, StoreError
from lanternfish.store.dates import ModificationTimes
from lanternfish.store.selection import join_truncated

SECTOR_BYTES = 512


def refuse_to_undo_hidden_edits(saved: LocalCollection, originals: Mapping[int, Path]) -> None:
    """`originals` has the fetched copies of some of a download's files. Hold the download's lock."""
    dates, edited = ModificationTimes(LOCAL_DISK, record_folder_of(saved), saved.manifest), []
    for file, original in originals.items():
        entry = LOCAL_DISK.stat(path := real_path_of(saved, file))
        # The repair of any other file has been confirmed.
        is_unasked = entry and not dates.may_be_edited(file, entry)
        if entry and is_unasked and dates.may_be_written(path, entry) and _looks_edited(path, original):
            edited.append(file)
    if edited:
        dates.record_as_edited(edited)
        names = join_truncated([shown(saved.path_of(file).name) for file in edited], 3)
        raise StoreError(
            f"{names} seems to have been edited, although its size and date are unchanged, so nothing was"
            " repaired; verify again to see the plan"
        )


def _looks_edited(path: Path, original: Path) -> bool:
    offset = 0
    with contextlib.suppress(OSError):  # A file that cannot be read is damaged.
        while sound := LOCAL_DISK.read(original, offset, PIECE_SIZE):
            found = LOCAL_DISK.read(path, offset, PIECE_SIZE)
            starts = range(0, len(sound), SECTOR_BYTES) if found != sound else ()
            if any(
                _is_rewritten_in_part(found[at : at + SECTOR_BYTES], sound[at : at + SECTOR_BYTES])
                for at in starts
            ):
                return True
            offset += PIECE_SIZE
    return False


def _is_rewritten_in_part(sector: bytes, sound: bytes) -> bool:
    is_blank = len({*sector}) == 1
    return not is_blank and 1 < sum(map(operator.ne, sector, sound)) <= len(sound) * 3 // 4
