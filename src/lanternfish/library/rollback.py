"""Lets a home that was restored from a backup catch up with what its owner has withdrawn since.

Every change to a path's exclusions or ended links raises that path's `revision`, and is copied to a small
file beside the home folder, which a restore of the home leaves alone. The file is encrypted, and named, with
a key from the home, so it tells nothing once the home has been deleted. A path whose revision is behind the
file's takes on the file's restrictions. Nothing is ever lifted that way.

If the home's files are copies, and that file is missing or is a copy too, nothing says how old the home is.
Its links are then held until their owner shares them again, and the daemon pauses its mirrors and the
downloads that seed. Every function here blocks.
"""

import contextlib
import errno
import json
import os
import re
from pathlib import Path

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from msgspec.structs import replace

from lanternfish import system
from lanternfish.crypto import derive_key
from lanternfish.library.choices import (
    ExclusionOverride,
    LibrarySnapshot,
    SharedPathRecord,
    StoredRecord,
    combine_rules_strictly,
    hashed_record_key,
)
from lanternfish.library.contents import split_ids
from lanternfish.library.requests import seeder_visibility_of
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import Home
from lanternfish.store import KEEP_STORED_RULES, LOCAL_DISK, FileSelectionRules

SECRET_NAME = "exclusions"
# Has the inode number and change time that the key's file had when this home was last known to be current.
IDENTITY_FILE = "exclusions.identity"
# Only the daemon can pause its transfers, so a command that finds the home to be a copy leaves it this file.
COPY_MARKER_FILE = "copied"
RECORD_NAME = re.compile(r"\.lanternfish(-[0-9a-f]{16}){1,2}")  # Also matches a draft that a crash has left.
NONCE_BYTES = 12
MAX_RECORD_BYTES = 64 << 20  # A longer file, which another account may have planted, counts as missing.


class _Restrictions(StoredRecord, frozen=True):
    """What one path keeps private."""

    root: str | None = None
    rules: FileSelectionRules | None = KEEP_STORED_RULES
    waived: tuple[ExclusionOverride, ...] = ()
    withdrawn: bytes = b""
    ended_links: tuple[str, ...] = ()


class _Record(msgspec.Struct, frozen=True):
    """The content of the file beside the home."""

    inode: int = 0  # The file's own inode number, which a copy of the file does not have.
    has_excluded: bool = False
    paths: dict[str, tuple[int, _Restrictions]] = {}  # With their revisions, by the keys of their records.


class RollbackGuard:
    """Keeps the file beside one home, and compares the home's choices with it."""

    def __init__(self, home: Home, *, for_daemon: bool) -> None:
        self._home = home
        self._for_daemon = for_daemon
        self._is_age_unknown = False  # As `caught_up` last found it.
        self._key_file = home.path / f"{SECRET_NAME}.key"
        self._saved: LibrarySnapshot | None = None  # The choices that were last copied to the file.

    def caught_up(self, stored: LibrarySnapshot, *, were_exclusions_lost: bool) -> LibrarySnapshot:
        """Returns the choices with what they have missed. This writes nothing, so it works on a full disk."""
        record, is_original = self._load()
        choices = stored.copy()
        if record.has_excluded and not choices.has_excluded:
            choices.mark_as_having_excluded()
        for key, (revision, later) in record.paths.items():
            path = choices.paths.get(key) or SharedPathRecord(later.root, doubted=were_exclusions_lost)
            if path.revision < revision:
                new = replace(_restricted(path, later), revision=revision)
                # A request that is pending here may be the one whose link has since been issued and ended.
                if key in stored.paths and not new.links and {*later.ended_links} - {*path.past_links}:
                    new = replace(new, copy_hold="found")
                choices.paths[key] = new
        self._is_age_unknown = not is_original and self._is_home_a_copy()
        for key in stored.paths if self._is_age_unknown else ():
            choices.paths[key] = replace(choices.paths[key], copy_hold="found", agreed=None)
        if self._for_daemon and (self._is_age_unknown or (self._home.path / COPY_MARKER_FILE).exists()):
            self._is_age_unknown = True
            for id, transfer in stored.transfers.items():
                if seeder_visibility_of(transfer.request) and not transfer.roots:
                    choices.transfers[id] = replace(transfer, paused=True)
        return stored if choices == stored else choices

    def save(self, choices: LibrarySnapshot) -> None:
        """Copies committed choices to the file. Call this as the database's only writer.

        A failure is ignored, since nothing may block a withdrawal. The next commit tries again.
        """
        before = self._saved
        is_saved = before and (before.paths, before.withheld) == (choices.paths, choices.withheld)
        if (is_saved or not choices.paths) and not self._is_age_unknown:
            return
        with contextlib.suppress(OSError, Refused):
            secret = self._load_or_replace_secret()
            if self._is_age_unknown and self._for_daemon:
                self._home.delete_file(COPY_MARKER_FILE)
            elif self._is_age_unknown:
                self._home.write_file_atomically(COPY_MARKER_FILE, "")
            if self._recorded_identity() != (identity := _identity(self._key_file)):
                self._home.write_file_atomically(IDENTITY_FILE, json.dumps(identity))
            old, is_original = self._load()
            revised = {
                key: (path.revision, _restrictions_of(path))
                for key, path in choices.paths.items()
                if path.revision > old.paths.get(key, [0])[0]
            }
            new = _Record(old.inode, old.has_excluded or choices.has_excluded, old.paths | revised)
            if new != old or not is_original:
                try:
                    self._write(secret, new)
                except OSError:
                    # The outdated file must not vouch for a backup. Emptying it needs no room.
                    if is_original:
                        system.write_file_at_offset(self._place(secret), 0, b"", 0)
                    raise
            self._saved = choices

    def _load_or_replace_secret(self) -> bytes:
        try:
            return self._home.load_or_create_secret(SECRET_NAME)
        except Refused:  # The key is damaged. A new one at least protects the backups that are made from now.
            self._home.delete_file(self._key_file.name)
            return self._home.load_or_create_secret(SECRET_NAME)

    def _place(self, secret: bytes) -> Path:
        if os.path.ismount(home := self._home.path.resolve()):
            # The volume may be encrypted or removable so that the computer keeps no trace of the home.
            raise OSError(errno.EXDEV, "nothing is kept outside the home's volume")
        return home.parent / f".lanternfish-{derive_key(secret, b'rollback record name', 8).hex()}"

    def _load(self) -> tuple[_Record, bool]:
        """Returns the file's content, and whether the file is the very one that was written.

        A file that this process could not even empty may be outdated, so it counts as a copy.
        """
        with contextlib.suppress(OSError, Refused, InvalidTag, ValueError):
            if self._key_file.exists():
                secret = self._home.load_or_create_secret(SECRET_NAME)
                size = min((place := self._place(secret)).lstat().st_size, MAX_RECORD_BYTES)
                sealed = system.read_file_at_offset(place, 0, size)
                text = _cipher(secret).decrypt(sealed[:NONCE_BYTES], sealed[NONCE_BYTES:], None)
                record = msgspec.convert(json.loads(text), _Record)
                return record, record.inode == _identity(place)[0] and os.access(place, os.W_OK)
        return _Record(), False

    def _write(self, secret: bytes, record: _Record) -> None:
        place = self._place(secret)
        draft = place.with_name(f"{place.name}-{os.urandom(8).hex()}")
        try:
            system.create_owner_only_file(draft)
            record = replace(record, inode=_identity(draft)[0])
            nonce, text = os.urandom(NONCE_BYTES), json.dumps(msgspec.to_builtins(record)).encode()
            sealed = nonce + _cipher(secret).encrypt(nonce, text, None)
            system.write_file_at_offset(draft, 0, sealed, len(sealed))
            system.fsync_path(draft)
            system.rename_replacing(draft, place)
        finally:
            draft.unlink(missing_ok=True)
        system.fsync_path(place.parent)

    def _recorded_identity(self) -> tuple[int, int] | None:
        with contextlib.suppress(OSError, ValueError):
            return msgspec.json.decode((self._home.path / IDENTITY_FILE).read_bytes(), type=tuple[int, int])
        return None

    def _is_home_a_copy(self) -> bool:
        """Both numbers must differ, since `chown` alters the change time, and some disks renumber inodes."""
        with contextlib.suppress(OSError):
            if recorded := self._recorded_identity():
                inode, changed = _identity(self._key_file)
                return inode != recorded[0] and changed != recorded[1]
        return False


def raise_revisions(before: LibrarySnapshot, draft: LibrarySnapshot) -> None:
    """Raises the revision of each path whose restrictions a transaction has changed."""
    for key, path in [*draft.paths.items()]:
        old = before.paths.get(key)
        if old is not path:
            old = old or SharedPathRecord(path.root)
            if _restrictions_of(old) != _restrictions_of(path):
                draft.paths[key] = replace(path, revision=max(path.revision, old.revision) + 1)


def hold_published_paths(choices: LibrarySnapshot) -> None:
    """Holds the links that overlap a published path, after damage has lost the record of a newer edition."""
    listed = {one.root for one in choices.paths.values() if any(link.listed for link in one.links)}
    for key, path in [*choices.paths.items()]:
        if path.root and not listed.isdisjoint([path.root, *choices.related_paths(path.root)]):
            choices.paths[key] = replace(path, copy_hold="found")


def _identity(path: Path) -> tuple[int, int]:
    """Returns a file's inode number and change time. The generation is mixed in, since ext4 reuses inodes."""
    inode, changed = LOCAL_DISK.inode_and_ctime(path)
    return inode ^ system.inode_generation(path) << 32, changed


def _restrictions_of(path: SharedPathRecord) -> _Restrictions:
    held = {hashed_record_key(one.link) for one in path.links}
    ended = tuple(sorted({*path.past_links} - held))
    return _Restrictions(path.root, path.rules, path.waived, path.withdrawn, ended)


def _restricted(path: SharedPathRecord, later: _Restrictions) -> SharedPathRecord:
    path = path.with_root_path(later.root) if later.root else path
    links = tuple(one for one in path.links if hashed_record_key(one.link) not in later.ended_links)
    return replace(
        path,
        rules=path.rules and combine_rules_strictly(path.rules, later.rules or path.rules),
        waived=tuple(one for one in path.waived if one in later.waived),
        proposal=None,
        agreed=None,
        withdrawn=b"".join(sorted({*split_ids(path.withdrawn), *split_ids(later.withdrawn)})),
        links=links,
        past_links=tuple(dict.fromkeys((*path.past_links, *later.ended_links))),
    )


def _cipher(secret: bytes) -> ChaCha20Poly1305:
    return ChaCha20Poly1305(derive_key(secret, b"rollback record"))
