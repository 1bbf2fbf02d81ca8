"""Tells a home of format 3 or earlier, which has no stamp, from a backup of one. Every function here blocks.

Format 3 noted the identity of its key's file, and kept a record of another form where a retired one now lies.
Earlier formats noted nothing, so if such a home seeds, only its owner can say that it is no backup.
"""

import contextlib
import os
from pathlib import Path

import msgspec

from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.rollback import (
    KEY_FILE,
    Record,
    RecordFiles,
    Restrictions,
    has_left_network,
    record_of,
)
from lanternfish.library.stamps import has_bare_inode, is_same_file
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import Home

# Each begins with the key file's identity: at the last share, at the last seeding, and when it was made.
_IDENTITY_FILES = _SHARED, _, _NEW = "exclusions.identity", "exclusions.seeding", "exclusions.new"
_COPY_MARKER_FILE = "copied"
_OTHER_FILES = [f"exclusions.{ending}" for ending in ("folder", "names", "removals", "unkept")]


class _EarlierRecord(msgspec.Struct):
    key_id: str
    has_excluded: bool = False
    edition: tuple[str, bytes] | None = None
    paths: dict[str, tuple[int, Restrictions]] = {}  # With their revisions.
    removed: dict[str, tuple[str, str, bool]] = {}  # By id: a subject, a home, and whether it came back.
    moves: dict[str, tuple[int, str]] = {}  # By home: a count, and the network that it last joined.
    hidden: frozenset[str] = frozenset()  # The homes that seed hidden.


def converted_records(home: Home, choices: LibrarySnapshot) -> list[Record]:
    """Returns the record of format 3, if there is one, with what it has that is later than the choices."""
    if not (old := _load(RecordFiles(home))):
        return []
    kept = choices.copy()
    for id, (_, _, is_undone) in old.removed.items():
        if not is_undone:
            kept.transfers.pop(id, None)
    moves, network = max(old.moves.values(), default=(0, None))
    return [
        Record(
            _later_restrictions(old, choices),
            record_of(home, kept).seeded,
            old.has_excluded,
            old.edition,
            bool(old.hidden),
            network if moves > choices.current_settings.network_move else None,
        )
    ]


def has_had_a_successor(home: Home) -> bool:
    """Whether a home with another key has seeded in this place. It may have withdrawn anything."""
    files = RecordFiles(home)
    return bool(files.of_other_homes()) or (not _load(files) and os.path.lexists(_place_marker(files) or ""))


def is_original(home: Home, choices: LibrarySnapshot) -> bool:
    """Whether a home without a stamp may go on unasked: it shows that it is no copy, or gives nothing out."""
    has_proof = bool(_identities(home))
    return may_be_original(home, choices) and (has_proof or not record_of(home, choices).seeded)


def may_be_original(home: Home, choices: LibrarySnapshot) -> bool:
    """Whether a home without a stamp shows no sign of being a copy, or of having a restored database."""
    identities, paths = _identities(home), choices.paths.values()
    if os.path.lexists(home.path / _COPY_MARKER_FILE):
        return False
    if _SHARED not in identities and any(path.given_out for path in paths):
        return False  # The database is of format 3, and the home has not shared in that format.
    if _NEW in identities and any(one.links and not (one.given_out or one.copy_hold) for one in paths):
        return False  # The database is from before format 3, and the home is not.
    if not identities:
        return not has_had_a_successor(home)
    with contextlib.suppress(FileNotFoundError):
        key = home.path / KEY_FILE
        is_same = any(is_same_file(key, one) or has_bare_inode(key, one[0]) for one in identities.values())
        return is_same and not _has_missed_anything(home, choices)
    return False


def delete_earlier_files(home: Home) -> None:
    """Call this once the home has a stamp. Whatever is left by a failure goes at the next call."""
    with contextlib.suppress(OSError, Refused):
        files = RecordFiles(home)
        if any(os.path.lexists(home.path / name) for name in _IDENTITY_FILES):
            # Earlier backups need the key to read the record, but must never again match its file.
            if files.secret:
                home.write_file_atomically(KEY_FILE, files.secret.hex() + "\n")
            for name in *_OTHER_FILES, _COPY_MARKER_FILE, *_IDENTITY_FILES:
                home.delete_file(name)
        if files.has_kept_one() and (marker := _place_marker(files)):
            marker.unlink(missing_ok=True)


def _has_missed_anything(home: Home, choices: LibrarySnapshot) -> bool:
    """Whether a backup has been unpacked over the home, which leaves the key's file as it was."""
    if not (old := _load(RecordFiles(home))):
        return False
    name = home.path.resolve().name
    moves, network = old.moves.get(name, (0, None))
    own = choices.published_edition
    return bool(
        _later_restrictions(old, choices)
        or any(path.guarded_by not in (None, old.key_id) for path in choices.paths.values())
        or any(id in choices.transfers and one[1:] == (name, False) for id, one in old.removed.items())
        or (own and old.edition and old.edition[0] == own.link and old.edition[1] > own.pointer)
        or (moves > choices.current_settings.network_move and has_left_network(home, network))
    )


def _later_restrictions(old: _EarlierRecord, choices: LibrarySnapshot) -> dict[str, Restrictions]:
    revisions = {key: row.revision for key, row in choices.withheld.items()}
    return {key: later for key, (revision, later) in old.paths.items() if revision > revisions.get(key, 0)}


def _load(files: RecordFiles) -> _EarlierRecord | None:
    with contextlib.suppress(msgspec.ValidationError):
        return msgspec.convert(files.decrypt(files.retired), _EarlierRecord) if files.retired else None
    return None


def _identities(home: Home) -> dict[str, tuple[int, int]]:
    identities = {}
    for name in _IDENTITY_FILES:
        with contextlib.suppress(FileNotFoundError, ValueError):
            inode, changed, *_ = msgspec.json.decode((home.path / name).read_bytes(), type=list[object])
            identities[name] = msgspec.convert((inode, changed), tuple[int, int])
    return identities


def _place_marker(files: RecordFiles) -> Path | None:
    return files.folder and files.folder / f".lanternfish.{files.place}"
