"""Lets a home that was restored from a backup catch up with what its owner has withdrawn since.

The rule: a home that shows any sign of being a restore serves nothing of its own unless a record vouches that
it has caught up.

The record is a small file beside the home folder, which a restore of the home leaves alone. It has each
path's exclusions and ended links, with a `revision` that every change raises, the last signed edition, and
the seeding transfers that have been removed. A home takes on whatever restrictions it has missed, and nothing
is ever lifted that way. The file is encrypted, and named, with a key from the home, so it tells nothing once
the home has been deleted.

A record vouches only while it is the very file that was written. So one that falls behind is emptied, or is
replaced with a copy of itself: when it cannot be rewritten, when the home moves to another folder, and when a
home with another key withdraws something in its place.

Without such a record, the home's age is unknown. Its links are then held until their owner shares them again,
and the daemon pauses its mirrors and the downloads that seed. `RollbackGuard._is_of_unknown_age` has the
signs of a restore. One is a second file beside the home, the place marker, which is named after the home's
folder, and tells a backup without a key that something has been withdrawn there.

Every function here blocks.
"""

import contextlib
import errno
import json
import os
import re
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from msgspec.structs import replace

from lanternfish import system
from lanternfish.archive.pointer import EDITION_VERSION_BYTES
from lanternfish.crypto import derive_key
from lanternfish.directory import Network, is_same_network
from lanternfish.library.choices import (
    ExcludedFilesRecord,
    ExclusionOverride,
    LibrarySnapshot,
    SharedPathRecord,
    StoredRecord,
    combine_rules_strictly,
    hashed_record_key,
)
from lanternfish.library.contents import ContentId, content_of_hashed, split_ids
from lanternfish.library.requests import (
    MirrorCatalogueRequest,
    PublishCatalogueRequest,
    ShareRequest,
    TransferRequest,
    seeder_visibility_of,
)
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import NETWORK_FILE_NAME, Home
from lanternfish.store import KEEP_STORED_RULES, LOCAL_DISK, FileSelectionRules
from lanternfish.store.hashes import HashesByPath

SECRET_NAME = "exclusions"
# Has the inode number and change time that the key's file had when this home was last known to be current,
# and the record's `epoch`. Every backup has this file, so unpacking one over a later home replaces the epoch.
IDENTITY_FILE = "exclusions.identity"
# Only the daemon can pause its transfers, so a command that finds the home to be a copy leaves it this file.
COPY_MARKER_FILE = "copied"
FOLDER_FILE = "exclusions.folder"  # Names the folder in which the home last kept the file.
# Has the name under which the home last seeded, by which a restore under a new name knows its removals.
NAMES_FILE = "exclusions.names"
# Like `IDENTITY_FILE`, for the last time that the home seeded. A home that only mirrors has no other.
SEEDING_IDENTITY_FILE = "exclusions.seeding"
# A record with only the removals, which the database does not have. A new record takes them over from it.
REMOVALS_FILE = "exclusions.removals"
# Exists in a home that no earlier release has ever used, and has the identity with which its key was made.
NEW_HOME_MARKER_FILE = "exclusions.new"
# Exists once a process was not allowed to write the file, which then vouches for no later backup.
UNKEPT_MARKER_FILE = "exclusions.unkept"
RECORD_NAME = re.compile(r"\.lanternfish(-[0-9a-f]{16}){1,2}")  # Also matches a draft that a crash has left.
NONCE_BYTES = 12
MAX_RECORD_BYTES = 64 << 20  # A longer file, which another account may have planted, counts as missing.
MAX_REMOVED_TRANSFERS = 1000  # Beyond this, the earliest removals are forgotten.


class _Restrictions(StoredRecord, frozen=True):
    """What one path keeps private."""

    root: str | None = None
    rules: FileSelectionRules | None = KEEP_STORED_RULES
    waived: tuple[ExclusionOverride, ...] = ()
    withdrawn: bytes = b""
    ended_links: tuple[str, ...] = ()


class _Identity(NamedTuple):
    """The content of `IDENTITY_FILE`."""

    inode: int
    changed: int
    epoch: str | None = None


class _Removal(NamedTuple):
    """A transfer that has been removed. Its id alone would not do, since a later one may draw the same."""

    subject: str
    home: str  # The name of the home's folder, since copies of a home share the file.
    is_undone: bool = False  # Whether the subject has been added again since its last removal.


class _Record(msgspec.Struct, frozen=True):
    """The content of the file beside the home."""

    inode: int = 0  # The file's own inode number, which a copy of the file does not have.
    key_id: str | None = None  # None if there is no file that the home's key can read.
    # Random, and set when a home of unknown age writes the file. The file then lacks whatever that home had
    # missed, so it vouches only for the backups that are made afterwards.
    epoch: str | None = None
    has_excluded: bool = False
    edition: tuple[str, bytes] | None = None  # The catalogue's link, and the pointer that was last signed.
    paths: dict[str, tuple[int, _Restrictions]] = {}  # With their revisions, by the keys of their records.
    # The seeding transfers that have been removed, by id, oldest first.
    removed: dict[str, _Removal] = {}
    # The rest go by the name of the home's folder, since copies of a home share the file.
    moves: dict[str, tuple[int, str]] = {}  # The last `network_move`, with the network file that it led to.
    hidden: frozenset[str] = frozenset()  # The homes that seed hidden, and must not begin to seed publicly.


class RollbackGuard:
    """Keeps the file beside one home, and compares the home's choices with it."""

    def __init__(self, home: Home, load_document: Callable[[str], bytes | None], *, for_daemon: bool) -> None:
        self._home = home
        self._load_document = load_document
        self._for_daemon = for_daemon
        self._is_age_unknown = False  # As `caught_up` last found it.
        self._key_id: str | None = None  # Likewise.
        self.is_on_left_network = False  # Likewise, whether a restore has undone `join --leave-network`.
        self._is_name_recorded = False
        self.has_stranded_removals = False  # Whether the home has removals, but no file of its own beside it.
        self._key_file = home.path / f"{SECRET_NAME}.key"
        self._saved: LibrarySnapshot | None = None  # The choices that were last copied to the file.
        self._removed: dict[str, _Removal] = {}  # The removals that have yet to be copied to it.
        self._added: set[str] = set()  # Likewise, the subjects that have been added again.
        self._removed_subjects: set[str] = set()  # Those that the file had when it was last read.

    def caught_up(self, stored: LibrarySnapshot, *, were_exclusions_lost: bool) -> LibrarySnapshot:
        """Returns the choices with what they have missed. This writes nothing, so it works on a full disk."""
        record, is_original = self._load()
        self.has_stranded_removals = not is_original and os.path.lexists(self._home.path / REMOVALS_FILE)
        choices = stored.copy()
        if record.has_excluded and not choices.has_excluded:
            choices.mark_as_having_excluded()
        lifted: set[ContentId] = set()
        for key, (revision, later) in record.paths.items():
            path = choices.paths.get(key) or SharedPathRecord(later.root, doubted=were_exclusions_lost)
            had = stored.withheld.get(key)
            if path.revision < revision and had and had.revision == revision and path.rules and path.links:
                # This is no backup. An earlier release has rewritten the record, without the newer fields.
                choices.paths[key] = replace(path, revision=revision, withdrawn=later.withdrawn)
                lifted |= self._lifted_contents(path.links[0].document, later.rules, path.rules)
            elif path.revision < revision:
                new = replace(_restricted(path, later), revision=revision)
                # A request that is pending here may be the one whose link has since been issued and ended.
                if key in stored.paths and not new.links and {*later.ended_links} - {*path.past_links}:
                    new = replace(new, copy_hold="found")
                choices.paths[key] = new
        choices.release_withdrawn(lifted)
        if (
            record.edition
            and choices.published_edition
            and choices.published_edition.link == record.edition[0]
        ):
            # The home then treats itself as it would once it had heard of that edition from the network.
            link, pointer = record.edition
            if (followed := choices.catalogues.get(link)) and _version(pointer) > _version(followed.newest):
                choices.catalogues[link] = replace(followed, newest=pointer)
        if is_keyless := self._is_keyless_backup(stored):
            choices.mark_as_having_excluded()
        self._is_age_unknown = is_keyless or self._is_of_unknown_age(stored, record, is_original=is_original)
        self.is_on_left_network = self._has_missed_change_of_network(stored, record)
        self._is_age_unknown |= self.is_on_left_network
        self._key_id, self._removed_subjects = record.key_id, {one.subject for one in record.removed.values()}
        for key in stored.paths if self._is_age_unknown else ():
            choices.paths[key] = replace(choices.paths[key], copy_hold="found", agreed=None)
        if self._for_daemon and (self._is_age_unknown or (self._home.path / COPY_MARKER_FILE).exists()):
            self._is_age_unknown = True
            for id, transfer in stored.transfers.items():
                if seeder_visibility_of(transfer.request) and not transfer.roots:
                    choices.transfers[id] = replace(transfer, paused=True)
        for id in choices.transfers.keys() & record.removed:
            subject, home, is_undone = record.removed[id]
            is_copy = self._is_home_a_copy() or self._is_home_a_copy(SEEDING_IDENTITY_FILE)
            is_ours = home in (self._home.path.resolve().name, *self._recorded_names()) or is_copy
            if is_ours and not is_undone and subject == _subject(choices.transfers[id].request):
                del choices.transfers[id]
                choices.resume_data.pop(id, None)
                choices.drop_pending_rules(id)
        return stored if choices == stored else choices

    def _lifted_contents(
        self, document: str, before: FileSelectionRules | None, now: FileSelectionRules
    ) -> set[ContentId]:
        """Returns the content of those files in a link that were excluded `before`, but are not `now`."""
        content = self._load_document(document)
        files = msgspec.msgpack.decode(content, type=tuple[str, HashesByPath])[1] if content else {}
        return {
            content_of_hashed(file)
            for name, file in files.items()
            if name
            and before
            and before.excludes(parts := tuple(name.split("/")))
            and not now.excludes(parts)
        }

    def _is_of_unknown_age(self, stored: LibrarySnapshot, record: _Record, *, is_original: bool) -> bool:
        """Whether the home, or its database alone, has been restored, and the record cannot vouch for it."""
        paths, identity = stored.paths.values(), self._recorded_identity()
        if record.key_id and any(path.guarded_by not in (None, record.key_id) for path in paths):
            return True  # The database came from another home.
        if self._is_earlier_database_of_another_home(stored, record):
            return True
        # An epoch begins with every link held, and a new home has none from an earlier release.
        if any(one.links and not (one.given_out or one.copy_hold) for one in paths) and (
            (record.epoch and (identity is None or identity.epoch))
            or os.path.lexists(self._home.path / NEW_HOME_MARKER_FILE)
        ):
            return True  # That release's backup has come back.
        if not os.path.lexists(self._home.path / IDENTITY_FILE):
            # Only an earlier release gave out links without that file, and it did not record `given_out`.
            return any(path.given_out for path in paths)
        # The record may have begun after this backup, or the home may have begun another somewhere else.
        is_other_epoch = identity and identity.epoch != record.epoch
        vouches = is_original and not (is_other_epoch or (self._home.path / UNKEPT_MARKER_FILE).exists())
        return not vouches and self._is_home_a_copy()

    def _has_missed_change_of_network(self, stored: LibrarySnapshot, record: _Record) -> bool:
        """Whether the database is from before the last move, and the home is not on that move's network."""
        with contextlib.suppress(OSError, ValueError):
            names = (self._home.path.resolve().name, *self._recorded_names()) if record.moves else ()
            number, joined = max((record.moves.get(name, (0, "")) for name in names), default=(0, ""))
            if stored.current_settings.network_move < number:
                return not is_same_network(self._own_network(), Network.parse(joined))
        return False

    def _own_network(self) -> Network:
        return Network.parse((self._home.path / NETWORK_FILE_NAME).read_text("utf-8"))

    def last_network_move(self) -> int:
        return max((number for number, _ in self._load()[0].moves.values()), default=0)

    def has_seeded_hidden(self) -> bool:
        return self._home.path.resolve().name in self._load()[0].hidden

    def _was_copied(self) -> bool:
        return self._is_home_a_copy(IDENTITY_FILE if self._recorded_identity() else SEEDING_IDENTITY_FILE)

    def _is_earlier_database_of_another_home(self, stored: LibrarySnapshot, record: _Record) -> bool:
        """Whether an earlier release's database, which names no key, has been put into a home that shares."""
        paths = stored.paths.values()
        if any(one.guarded_by or one.given_out or one.copy_hold for one in paths):
            return False
        if not (record.key_id and any(one.links for one in paths)):
            return False
        if record.paths:
            return record.paths.keys().isdisjoint(stored.paths)
        with contextlib.suppress(OSError, Refused):
            own = self._place(self._home.load_or_create_secret(SECRET_NAME)).name.encode()
            return system.read_file_at_offset(self._place_marker(), 0, len(own)) != own
        return False

    def _is_keyless_backup(self, stored: LibrarySnapshot) -> bool:
        """Whether an earlier release's backup lies where something has been withdrawn since.

        A new home gets its key before its database, so the place marker does not bind it.
        """
        if os.path.lexists(self._home.path / IDENTITY_FILE) or not self._is_place_marked():
            return False
        return any(path.links for path in stored.paths.values()) or not os.path.lexists(self._key_file)

    def name_key_in(self, draft: LibrarySnapshot) -> None:
        """Ties the database to this home's key. Call this in a transaction that has caught up."""
        for key, path in [*draft.paths.items()]:
            if path.guarded_by != self._key_id:
                draft.paths[key] = replace(path, guarded_by=self._key_id)

    def create_key(self) -> None:
        """Gives a new home its key, so that even its earliest backup can read the file."""
        with contextlib.suppress(OSError, Refused):
            self._home.load_or_create_secret(SECRET_NAME)
            self._home.write_file_atomically(
                NEW_HOME_MARKER_FILE, json.dumps(_Identity(*_identity(self._key_file)))
            )

    def save(self, earlier: LibrarySnapshot, choices: LibrarySnapshot) -> None:
        """Copies committed choices to the file. Call this as the database's only writer.

        A failure is ignored, since nothing may block a withdrawal. The next commit tries again.
        """
        self._note_transfers(earlier, choices)
        was_copied = self._was_copied()
        if self._for_daemon and not (self._is_name_recorded or self.is_on_left_network):
            self._record_name_if_seeding(choices)
        before = self._saved
        is_saved = before and (before.paths, before.withheld) == (choices.paths, choices.withheld)
        is_saved = is_saved and before and before.editions == choices.editions
        # A home that only mirrors cannot tell a move from a restore, so its new file begins an epoch.
        needs_epoch = self._is_age_unknown or (self.has_stranded_removals and not choices.paths)
        # A home that has never seeded leaves nothing beside itself.
        has_moved = (move := choices.current_settings.network_move) != earlier.current_settings.network_move
        has_moved = has_moved and any(map(self._recorded_identity, (IDENTITY_FILE, SEEDING_IDENTITY_FILE)))
        has_news = self._removed or self._added or has_moved
        if (is_saved or not choices.paths) and not (needs_epoch or has_news):
            return
        with contextlib.suppress(OSError, Refused):
            if self._is_age_unknown and self._for_daemon:
                self._home.delete_file(COPY_MARKER_FILE)
            elif self._is_age_unknown:
                self._home.write_file_atomically(COPY_MARKER_FILE, "")
            secret = self._load_or_replace_secret()
            with contextlib.suppress(OSError):
                self._leave_earlier_folder(secret, was_copied=was_copied)
            old, is_original = self._load()
            revised = {
                key: (path.revision, _restrictions_of(path))
                for key, path in choices.paths.items()
                if path.revision > old.paths.get(key, [0])[0]
            }
            kept = self._load_removals(secret)
            known = old.removed if is_original else old.removed | kept
            # A backup may have any of the ids that a subject has had, so its last removal applies to all.
            latest = {one.subject: one for one in self._removed.values()}
            removed = [
                (
                    id,
                    one._replace(is_undone=True)
                    if one.subject in self._added
                    else latest.get(one.subject, one),
                )
                for id, one in (known | self._removed).items()
            ]
            is_new_epoch = needs_epoch and not (is_original and old.epoch)
            # A copy without an identity file may be a backup from before the first share.
            recorded = self._recorded_identity()
            if not (is_original or recorded):
                is_new_epoch |= self.has_stranded_removals or self._is_home_a_copy(NEW_HOME_MARKER_FILE)
            # A home that has become a mount point may be unable to reach its file, which must stop vouching.
            has_left_file = os.path.ismount(self._home.path.resolve()) and bool(choices.paths)
            has_left_file = has_left_file and os.path.lexists(self._home.path / FOLDER_FILE)
            is_new_epoch |= has_left_file
            # A home without its file keeps its epoch, or the file of an earlier one would vouch again.
            epoch = recorded.epoch if recorded and recorded.epoch and not is_original else old.epoch
            has_hidden_link = any(not one.public for path in choices.paths.values() for one in path.links)
            name, moves = self._home.path.resolve().name, old.moves
            hidden = old.hidden | {name} if has_hidden_link else old.hidden
            if move > moves.get(name, (0, ""))[0]:
                with contextlib.suppress(OSError, ValueError):
                    moves = moves | {name: (move, self._own_network().to_toml())}
            new = _Record(
                old.inode,
                derive_key(secret, b"rollback key id", 8).hex(),
                os.urandom(8).hex() if is_new_epoch else epoch,
                old.has_excluded or choices.has_excluded,
                _later_edition(old.edition, choices),
                old.paths | revised,
                dict(removed[-MAX_REMOVED_TRANSFERS:]),
                moves,
                hidden - {name} if (self._home.path / "seeds-public").exists() else hidden,
            )
            # A home that has never shared has nothing to confirm, and so may be moved freely.
            identity = _Identity(*_identity(self._key_file), new.epoch)
            if recorded and not needs_epoch and (self._home.path / UNKEPT_MARKER_FILE).exists():
                identity = identity._replace(epoch=recorded.epoch)  # Any other epoch is that of a copy.
            if choices.paths and recorded != identity:
                self._home.write_file_atomically(IDENTITY_FILE, json.dumps(identity))
            if has_left_file:
                self._home.delete_file(FOLDER_FILE)
            try:
                if new != old or not is_original:
                    self._write(secret, new)
            except OSError as error:
                if error.errno in (errno.EROFS, errno.EACCES, errno.EPERM):
                    with contextlib.suppress(OSError):
                        system.ensure_owner_only_file(self._home.path / UNKEPT_MARKER_FILE)
                # The outdated file must not vouch for a backup. Emptying it needs no room.
                if is_original:
                    system.write_file_at_offset(self._place(secret), 0, b"", 0)
                raise
            if new.paths or new.has_excluded or new.removed:
                self._mark_place(secret)
            if new.removed != kept:
                self._home.write_file_atomically(
                    REMOVALS_FILE, _sealed(secret, _Record(removed=new.removed)).hex()
                )
            self._saved, self._removed, self._added = choices, {}, set()

    def _note_transfers(self, before: LibrarySnapshot, after: LibrarySnapshot) -> None:
        """Notes the removals that a backup would undo, and those that the owner has undone.

        A home that has neither shared nor mirrored notes none, so that it leaves nothing beside itself.
        """
        for id in sorted(before.transfers.keys() - after.transfers.keys()):
            request = before.transfers[id].request
            if seeder_visibility_of(request) and (after.paths or isinstance(request, MirrorCatalogueRequest)):
                self._removed[id] = _Removal(_subject(request), self._home.path.resolve().name)
                self._added.discard(self._removed[id].subject)
        new = after.transfers.keys() - before.transfers.keys() if self._for_daemon else ()
        added = {_subject(after.transfers[id].request) for id in new}
        self._added |= added & self._removed_subjects.union(one.subject for one in self._removed.values())

    def _record_name_if_seeding(self, choices: LibrarySnapshot) -> None:
        if any(seeder_visibility_of(one.request) for one in choices.transfers.values()):
            with contextlib.suppress(OSError, Refused):
                # The home has caught up, so later removals under its earlier name are another home's.
                if (names := [self._home.path.resolve().name]) != self._recorded_names():
                    self._home.write_file_atomically(NAMES_FILE, json.dumps(names))
                identity = _Identity(*_identity(self._key_file))
                if identity != self._recorded_identity(SEEDING_IDENTITY_FILE):
                    self._home.write_file_atomically(SEEDING_IDENTITY_FILE, json.dumps(identity))
                self._is_name_recorded = True

    def _recorded_names(self) -> list[str]:
        with contextlib.suppress(OSError, ValueError):
            return msgspec.convert(json.loads((self._home.path / NAMES_FILE).read_bytes()), list[str])
        return []

    def _load_removals(self, secret: bytes) -> dict[str, _Removal]:
        with contextlib.suppress(OSError, InvalidTag, ValueError):
            return _unsealed(secret, bytes.fromhex((self._home.path / REMOVALS_FILE).read_text())).removed
        return {}

    def _is_place_marked(self) -> bool:
        """Whether this home, or another in its place, has withdrawn something."""
        with contextlib.suppress(OSError):
            return os.path.lexists(self._place_marker())
        return False

    def _mark_place(self, secret: bytes) -> None:
        """Records that what is withdrawn in this place is now in this home's file, and in no other."""
        marker, place, earlier = self._place_marker(), self._place(secret), ""
        with contextlib.suppress(OSError, ValueError):
            earlier = system.read_file_at_offset(marker, 0, len(place.name)).decode()
        if earlier != place.name:
            if RECORD_NAME.fullmatch(earlier):
                _replace_with_copy(place.with_name(earlier))
            _replace_file(marker, lambda _: place.name.encode())

    def _leave_earlier_folder(self, secret: bytes, *, was_copied: bool) -> None:
        """Stops the file that a home has left, by a move or by becoming a mount point, from vouching."""
        home, earlier = self._home.path.resolve(), None
        folder = None if os.path.ismount(home) else str(home.parent)
        with contextlib.suppress(OSError, ValueError):
            earlier = str(json.loads((self._home.path / FOLDER_FILE).read_bytes()))
        if earlier != folder:
            # A copy's earlier folder may be on a disk that hangs, and its original may still be in use there.
            if earlier and not was_copied:
                _replace_with_copy(Path(earlier, _record_name(secret)))
            if folder:
                self._home.write_file_atomically(FOLDER_FILE, json.dumps(folder))

    def _load_or_replace_secret(self) -> bytes:
        try:
            return self._home.load_or_create_secret(SECRET_NAME)
        except Refused:  # The key is damaged. A new one at least protects the backups that are made from now.
            self._home.delete_file(self._key_file.name)
            return self._home.load_or_create_secret(SECRET_NAME)

    def _place(self, secret: bytes) -> Path:
        return self._real_home().parent / _record_name(secret)

    def _place_marker(self) -> Path:
        home = self._real_home()
        return home.parent / f".lanternfish.{hashed_record_key(home.name)[:16]}"

    def _real_home(self) -> Path:
        if os.path.ismount(home := self._home.path.resolve()):
            # The volume may be encrypted or removable so that the computer keeps no trace of the home.
            raise OSError(errno.EXDEV, "nothing is kept outside the home's volume")
        return home

    def _load(self) -> tuple[_Record, bool]:
        """Returns the file's content, and whether the file is the very one that was written.

        A file that this process could not even empty may be outdated, so it counts as a copy.
        """
        with contextlib.suppress(OSError, Refused, InvalidTag, ValueError):
            if self._key_file.exists():
                secret = self._home.load_or_create_secret(SECRET_NAME)
                record = _unsealed(secret, _read_file(place := self._place(secret)))
                return record, record.inode == _identity(place)[0] and os.access(place, os.W_OK)
        return _Record(), False

    def _write(self, secret: bytes, record: _Record) -> None:
        _replace_file(
            self._place(secret), lambda draft: _sealed(secret, replace(record, inode=_identity(draft)[0]))
        )

    def _recorded_identity(self, name: str = IDENTITY_FILE) -> _Identity | None:
        with contextlib.suppress(OSError, ValueError):
            return msgspec.json.decode((self._home.path / name).read_bytes(), type=_Identity)
        return None

    def _is_home_a_copy(self, since: str = IDENTITY_FILE) -> bool:
        """Both numbers must differ, since `chown` alters the change time, and some disks renumber inodes."""
        with contextlib.suppress(OSError):
            if recorded := self._recorded_identity(since):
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
            if revision := draft.paths[key].revision:
                draft.withheld[key] = ExcludedFilesRecord("none", revision)


def hold_published_paths(choices: LibrarySnapshot) -> None:
    """Holds the links that overlap a published path, after damage has lost the record of a newer edition."""
    listed = {one.root for one in choices.paths.values() if any(link.listed for link in one.links)}
    for key, path in [*choices.paths.items()]:
        if path.root and not listed.isdisjoint([path.root, *choices.related_paths(path.root)]):
            choices.paths[key] = replace(path, copy_hold="found")


def _record_name(secret: bytes) -> str:
    return ".lanternfish-" + derive_key(secret, b"rollback record name", 8).hex()


def _version(pointer: bytes | None) -> bytes:
    return (pointer or b"")[:EDITION_VERSION_BYTES]


def _later_edition(old: tuple[str, bytes] | None, choices: LibrarySnapshot) -> tuple[str, bytes] | None:
    own = choices.published_edition
    if own and not (old and old[0] == own.link and _version(old[1]) > _version(own.pointer)):
        return own.link, own.pointer
    return old


def _subject(request: TransferRequest) -> str:
    """Returns a hash of what a request seeds, and how."""
    match request:
        case ShareRequest():
            what = [request.path]
        case PublishCatalogueRequest():
            what = []  # A home has one catalogue, whatever its editions list.
        case _:
            what = [request.link, request.to]
    return hashed_record_key(ascii((type(request).__name__, seeder_visibility_of(request), what)))


def _read_file(place: Path) -> bytes:
    return system.read_file_at_offset(place, 0, min(place.lstat().st_size, MAX_RECORD_BYTES))


def _replace_file(place: Path, content_for: Callable[[Path], bytes]) -> None:
    """Writes a file beside the home atomically. Its content may depend on the draft that is to hold it."""
    draft = place.with_name(f"{place.name}-{os.urandom(8).hex()}")
    try:
        system.create_owner_only_file(draft)
        content = content_for(draft)
        system.write_file_at_offset(draft, 0, content, len(content))
        system.fsync_path(draft)
        system.rename_replacing(draft, place)
    finally:
        draft.unlink(missing_ok=True)
    system.fsync_path(place.parent)


def _replace_with_copy(place: Path) -> None:
    """Leaves a record from which a backup can still catch up, but which no longer says that it is enough."""
    with contextlib.suppress(FileNotFoundError, PermissionError):
        content = _read_file(place)
        _replace_file(place, lambda _: content)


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


def _sealed(secret: bytes, record: _Record) -> bytes:
    text = json.dumps(msgspec.to_builtins(record)).encode()
    return (nonce := os.urandom(NONCE_BYTES)) + _cipher(secret).encrypt(nonce, text, None)


def _unsealed(secret: bytes, sealed: bytes) -> _Record:
    text = _cipher(secret).decrypt(sealed[:NONCE_BYTES], sealed[NONCE_BYTES:], None)
    return msgspec.convert(json.loads(text), _Record)


def _cipher(secret: bytes) -> ChaCha20Poly1305:
    return ChaCha20Poly1305(derive_key(secret, b"rollback record"))
