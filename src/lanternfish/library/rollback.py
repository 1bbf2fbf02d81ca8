"""Keeps a restored home, however carelessly it is confirmed, from giving out what was withdrawn since.

A home that seeds keeps a record of what it allows in a small file beside its folder, which a restore leaves
alone. The file is encrypted, and named, with a key from the home, so it tells nothing once the home and its
backups have gone. Its name is `.lanternfish-KEY-PLACE`, where PLACE stands for the name of the home's folder.

A copy takes on the restrictions of every record that it can read, and nothing is ever lifted that way. That
is enough only if a record vouches for the copy, by having followed it without a gap: the record is of the
copy's epoch, and is the very file that was written. Otherwise the copy's links are held until their owner
shares them again, and its mirrors and seeding downloads are paused.

A record that falls behind is retired, by dropping PLACE from its name, and the home begins a new epoch.
Every function here blocks.
"""

import contextlib
import json
import os
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from msgspec.structs import replace

from lanternfish import system
from lanternfish.archive.pointer import EDITION_VERSION_BYTES
from lanternfish.crypto import derive_key
from lanternfish.directory import Network, is_same_network
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.contents import split_ids
from lanternfish.library.exclusion_rules import combine_rules_strictly
from lanternfish.library.home_kind import kind_of_home
from lanternfish.library.records import (
    ExclusionOverride,
    SharedPathRecord,
    StoredRecord,
    Transfer,
    hashed_record_key,
)
from lanternfish.library.requests import (
    PublishCatalogueRequest,
    ShareRequest,
    TransferRequest,
    seeder_visibility_of,
)
from lanternfish.library.stamps import identity_of
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import NETWORK_FILE_NAME, Home
from lanternfish.store import KEEP_STORED_RULES, FileSelectionRules
from lanternfish.system.text import decode_leniently

KEY_NAME = "exclusions"
KEY_FILE = f"{KEY_NAME}.key"
PLACE_FILE = "exclusions.place"  # Has the path at which the home last kept its record.
RECORD_NAME = re.compile(r"\.lanternfish(-[0-9a-f]{16}){1,3}")  # Also matches a draft that a crash has left.
NONCE_BYTES = 12
MAX_RECORD_BYTES = 64 << 20  # A longer file, which another account may have planted, counts as missing.


class Restrictions(StoredRecord, frozen=True):
    """What one path keeps private."""

    root: str | None = None
    rules: FileSelectionRules | None = KEEP_STORED_RULES
    waived: tuple[ExclusionOverride, ...] = ()
    withdrawn: bytes = b""
    ended_links: tuple[str, ...] = ()


class Record(msgspec.Struct, frozen=True):
    """What a home allowed at its last change."""

    restrictions: dict[str, Restrictions]  # By the keys of the paths' records.
    seeded: frozenset[str]  # What its transfers seed, unless they are paused. See `_subjects`.
    has_excluded: bool
    edition: tuple[str, bytes] | None  # The catalogue's link, and the newest pointer that it knows.
    is_hidden: bool
    network: str | None  # The network file. It is empty while the home must join a network anew.
    epoch: str | None = None  # None if the record vouches for nothing.
    inode: int = 0  # The file's own inode number, which a copy of the file does not have.


def record_of(home: Home, choices: LibrarySnapshot, *, is_adrift: bool = False) -> Record:
    """Describes a home, given its choices with the daemon's transfers."""
    own, network = choices.published_edition, _network_of(home)
    newest = choices.catalogues[own.link].newest if own and choices.outdating_version else None
    return Record(
        dict(choices.derived.of(choices.paths, _restrictions_of)),
        frozenset[str]().union(*choices.derived.of(choices.transfers, _subjects_unless_paused).values()),
        choices.has_excluded,
        (own.link, newest or own.pointer) if own else None,
        kind_of_home(home) == "hidden",
        "" if is_adrift else network.to_toml() if network else None,
    )


def take_on_restrictions(choices: LibrarySnapshot, records: Iterable[Record], *, doubted: bool) -> None:
    """Adds what the records keep private to the choices. A path that they lack is added as `doubted`."""
    for record in records:
        if record.has_excluded and not choices.has_excluded:
            choices.mark_as_having_excluded()
        for key, later in record.restrictions.items():
            path = choices.paths.get(key) or SharedPathRecord(later.root, doubted=doubted)
            if _restrictions_of(path) != later:
                new = _restricted(path, later)
                # A request that is pending here may be the one whose link has since been issued and ended.
                if key in choices.paths and not new.links and {*later.ended_links} - {*path.past_links}:
                    new = replace(new, copy_hold="found")
                choices.paths[key] = new
        link, pointer = record.edition or ("", b"")
        followed = choices.catalogues.get(link) if choices.published_edition else None
        # The home then treats itself as it would once it had heard of that edition from the network.
        if followed and _version(pointer) > _version(followed.newest):
            choices.catalogues[link] = replace(followed, newest=pointer)


def pause_what_has_ended(choices: LibrarySnapshot, records: Iterable[Record]) -> None:
    """Pauses each transfer that seeds what some record does not. A trial copy's record may be wrong."""
    for record in records:
        for id, transfer in choices.transfers.items():
            if not _subjects(transfer) <= record.seeded:
                choices.transfers[id] = replace(transfer, paused=True)


def hold_all_seeding(choices: LibrarySnapshot) -> None:
    """Stops all that might have a file which was excluded later, in a copy for which no record vouches."""
    for key, path in [*choices.paths.items()]:
        choices.paths[key] = replace(path, copy_hold="found", agreed=None)
    for id, transfer in choices.transfers.items():
        if _subjects(transfer) and not transfer.roots:
            choices.transfers[id] = replace(transfer, paused=True)


def has_left_network(home: Home, recorded: str | None) -> bool:
    if recorded is None or (own := _network_of(home)) is None:
        return False
    return not (recorded and is_same_network(own, Network.parse(recorded)))


class RecordFiles:
    """The files beside one home. A home that is a mount point has none.

    Its volume may be encrypted or removable, so that the computer keeps no trace of the home.
    """

    def __init__(self, home: Home) -> None:
        self._home = home
        real = home.path.resolve()
        self.folder = None if os.path.ismount(real) else real.parent
        self.place = hashed_record_key(real.name)[:16]
        self.secret: bytes | None = None
        with contextlib.suppress(FileNotFoundError, Refused):
            if (home.path / KEY_FILE).stat():
                self.secret = home.load_or_create_secret(KEY_NAME)

    @property
    def retired(self) -> Path | None:
        if not (self.folder and self.secret):
            return None
        return self.folder / f".lanternfish-{derive_key(self.secret, b'rollback record name', 8).hex()}"

    def ensure_key(self) -> None:
        """Makes a key if it is missing or damaged. That at least protects the backups that are made later."""
        if not self.secret:
            self._home.delete_file(KEY_FILE)
            self.secret = self._home.load_or_create_secret(KEY_NAME)

    def has_kept_one(self) -> bool:
        return os.path.lexists(self._home.path / PLACE_FILE)

    def of_other_homes(self) -> list[Path]:
        """Returns the records that homes with other keys have kept in this place."""
        own = self._own()
        return [path for path in self._matching(f".lanternfish-{'?' * 16}-{self.place}") if path != own]

    def load(self) -> list[Record]:
        """Returns the records of this home, and of its copies in the same folder."""
        if not (retired := self.retired):
            return []
        records = filter(None, map(self._read, self._matching(f"{retired.name}*")))
        return [replace(one, epoch=None) if os.path.lexists(retired) else one for one in records]

    def decrypt(self, path: Path) -> Any:
        """Returns the JSON value in a file, or None if it is missing, damaged or somebody else's."""
        with contextlib.suppress(OSError, InvalidTag, ValueError):
            sealed = system.read_file_at_offset(path, 0, min(path.lstat().st_size, MAX_RECORD_BYTES))
            return json.loads(self._cipher().decrypt(sealed[:NONCE_BYTES], sealed[NONCE_BYTES:], None))
        return None

    def save(self, record: Record, *, is_copy: bool) -> bool:
        """Replaces or else retires the home's record. Returns False if an outdated one may still vouch.

        It raises nothing, since nothing may block a withdrawal.
        """
        earlier = None
        # A copy's earlier place may be on a disk that hangs, and its original may still be in use there.
        with contextlib.suppress(OSError, ValueError):
            earlier = None if is_copy else Path(str(json.loads((self._home.path / PLACE_FILE).read_bytes())))
        with contextlib.suppress(OSError, Refused):
            self.ensure_key()
        if earlier != (own := self._own()) and earlier:
            _retire(earlier)
        # Until a copy has been adopted, only the other homes' records show what it may have missed.
        for path in () if is_copy else self.of_other_homes():
            _retire(path)
        if not (own and self.retired):
            return False
        try:
            if earlier != own:
                self._home.write_file_atomically(PLACE_FILE, json.dumps(str(own)))
            if self._read(own) != record:
                self._write(own, record)
            self.retired.unlink(missing_ok=True)
        except (OSError, Refused):
            _retire(own)
            return not os.path.lexists(own)
        return True

    def _read(self, path: Path) -> Record | None:
        with contextlib.suppress(OSError, msgspec.ValidationError):
            record = msgspec.convert(self.decrypt(path), Record)
            # A file that this process could not even retire may be outdated.
            is_current = record.inode == identity_of(path)[0] and os.access(path, os.W_OK)
            return replace(record, inode=0, epoch=record.epoch if is_current else None)
        return None

    def _own(self) -> Path | None:
        return self.retired and self.retired.with_name(f"{self.retired.name}-{self.place}")

    def _matching(self, pattern: str) -> list[Path]:
        return sorted(self.folder.glob(pattern)) if self.folder else []

    def _cipher(self) -> ChaCha20Poly1305:
        assert self.secret
        return ChaCha20Poly1305(derive_key(self.secret, b"rollback record"))

    def _write(self, path: Path, record: Record) -> None:
        draft = path.with_name(f"{path.name}-{os.urandom(8).hex()}")
        try:
            system.create_owner_only_file(draft)
            text = json.dumps(msgspec.to_builtins(replace(record, inode=identity_of(draft)[0]))).encode()
            sealed = (nonce := os.urandom(NONCE_BYTES)) + self._cipher().encrypt(nonce, text, None)
            system.write_file_at_offset(draft, 0, sealed, len(sealed))
            system.fsync_path(draft)
            system.rename_replacing(draft, path)
        finally:
            draft.unlink(missing_ok=True)
        system.fsync_path(path.parent)


def _retire(path: Path) -> None:
    """Leaves a record from which a backup can still catch up, but which vouches for none."""
    if RECORD_NAME.fullmatch(path.name):
        with contextlib.suppress(OSError):
            try:
                system.rename_replacing(path, path.with_name(path.name.rpartition("-")[0]))
            except OSError:
                if path.is_file():
                    system.write_file_at_offset(path, 0, b"", 0)
            system.fsync_path(path.parent)


def _network_of(home: Home) -> Network | None:
    with contextlib.suppress(FileNotFoundError, ValueError):
        return Network.parse(decode_leniently((home.path / NETWORK_FILE_NAME).read_bytes()))
    return None


def _version(pointer: bytes | None) -> bytes:
    return (pointer or b"")[:EDITION_VERSION_BYTES]


def _subjects(transfer: Transfer) -> set[str]:
    """Returns a hash of what a transfer seeds or is about to, and how. It is empty if it seeds nothing."""
    requests = transfer.request, *(one.request for one in transfer.waiting)
    return {_subject(one) for one in requests if seeder_visibility_of(one)}


def _subjects_unless_paused(transfer: Transfer) -> set[str]:
    return set() if transfer.paused else _subjects(transfer)


def _subject(request: TransferRequest) -> str:
    match request:
        case ShareRequest():
            what = [request.path]
        case PublishCatalogueRequest():
            what = []  # A home has one catalogue, whatever its editions list.
        case _:
            what = [request.link, request.to]
    return hashed_record_key(ascii((type(request).__name__, seeder_visibility_of(request), what)))


def _restrictions_of(path: SharedPathRecord) -> Restrictions:
    held = {hashed_record_key(one.link) for one in path.links}
    ended = tuple(sorted({*path.past_links} - held))
    return Restrictions(path.root, path.rules, path.waived, path.withdrawn, ended)


def _restricted(path: SharedPathRecord, later: Restrictions) -> SharedPathRecord:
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
