"""Keeps a restored home, however carelessly it is confirmed, from giving out what was withdrawn since.

A home that seeds keeps a record of what it allows in a small file beside its folder, which a restore leaves
alone. The file is encrypted, and named, with a key from the home, so it tells nothing once the home and its
backups have gone. Its name is `.lanternfish-KEY-PLACE.SERIAL`, where PLACE stands for the name of the home's
folder. The file is written before each commit, and afterwards takes the commit's serial number as its name.
So a record whose number is higher than its home's proves a restore, even one that has kept every inode.

A copy takes on the restrictions of every record that it can read, and nothing is ever lifted that way. That
is enough only if a record vouches for the copy, by having followed it without a gap: the record is of the
copy's epoch, and is the very file that was written. Otherwise the copy's links are held until their owner
shares them again, and its mirrors and seeding downloads are paused.

The file has room to spare, so that it can be overwritten on a full disk. A record that falls behind all the
same is retired, by dropping PLACE from its name, until it can be written. If it cannot even be retired, the
home begins a new epoch, and spoils the record's witness. That is an empty file beside the record, with a
second name inside the home, so that even a service which may write only to its home can reach it. A record
vouches only while its witness is empty. A home that can reach neither file commits no change until its
owner has deleted the witness. A home without that second name may have changed where its record was hidden,
so the record is enough only if the owner says that the copy is up to date. Every function here blocks.
"""

import contextlib
import errno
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
from lanternfish.library import taken_back
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.contents import split_ids
from lanternfish.library.exclusion_rules import combine_rules_strictly
from lanternfish.library.home_kind import kind_of_home
from lanternfish.library.records import (
    SINGLE_ROW_KEY,
    CopiedFile,
    ExclusionOverride,
    PublishedCollection,
    PublishedEdition,
    SharedPathRecord,
    StoredRecord,
    Transfer,
    hashed_record_key,
)
from lanternfish.library.requests import (
    DownloadRequest,
    PublishCatalogueRequest,
    ShareRequest,
    TransferRequest,
    seeder_visibility_of,
)
from lanternfish.library.stamps import has_bare_inode, identity_of
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import NETWORK_FILE_NAME, Home
from lanternfish.store import KEEP_STORED_RULES, LOCAL_DISK, FileSelectionRules
from lanternfish.store.mounts import is_mounted_volume
from lanternfish.system.text import decode_leniently

KEY_NAME = "exclusions"
KEY_FILE = f"{KEY_NAME}.key"
PLACE_FILE = "exclusions.place"  # Has the path at which the home last kept its record.
WITNESS_FILE = "witness-of-record"
SANDBOX_FILE = "exclusions.sandboxed"  # Marks a home that a witness beyond its reach has stopped.
RECORD_NAME = re.compile(r"\.lanternfish(-[0-9a-f]{16}){1,2}(\.[0-9]{1,20}|(?P<draft>-[0-9a-f]{16}))?")
SPARE_RECORD_BYTES = 16_384  # The file has room for a record of twice its size, and this much more.
NONCE_BYTES = 12
TAG_BYTES = 16
MAX_RECORD_BYTES = 64 << 20  # A longer file, which another account may have planted, counts as missing.
# On FAT, or for a home that is a subvolume, the witness has only its name beside the record.
_NO_HARD_LINKS = errno.EXDEV, errno.EPERM, errno.ENOTSUP, errno.ENOSYS, errno.EINVAL


class Restrictions(StoredRecord, frozen=True):
    """What one path keeps private."""

    root: str | None = None
    rules: FileSelectionRules | None = KEEP_STORED_RULES
    waived: tuple[ExclusionOverride, ...] = ()
    withdrawn: bytes = b""
    ended_links: tuple[str, ...] = ()
    copied: tuple[CopiedFile, ...] = ()


class Record(msgspec.Struct, frozen=True):
    """What a home allowed at its last change."""

    restrictions: dict[str, Restrictions]  # By the keys of the paths' records.
    # What its transfers seed, unless they are paused (see `_subjects`). None if it is a trial copy's.
    seeded: frozenset[str] | None
    has_excluded: bool
    edition: tuple[str, bytes] | None  # The catalogue's link, and the newest pointer that it knows.
    is_hidden: bool
    network: str | None  # The network file. It is empty while the home must join a network anew.
    epoch: str | None = None  # None if the record vouches for nothing.
    inode: int = 0  # The file's own inode number, which a copy of the file does not have.
    # The names that its copies' records had. One that has not changed since the home did is a trial's.
    outlived: frozenset[str] = frozenset()
    taken_back: frozenset[str] = frozenset()  # What the next edition must not inherit.
    followed: frozenset[str] | None = None  # Hashes of the subscribed catalogues' links, unless not known.
    fetched: frozenset[str] | None = None  # Likewise, of the downloads that are not paused.
    listed: frozenset[str] | None = None  # The keys of that edition's paths, if this home signed it.
    is_witnessed: bool = True  # Whether the home had a second name for the witness, wherever it might run.
    # Every collection that the home has listed, with only its place and the names in its lasting links.
    cited: tuple[PublishedCollection, ...] = ()


def record_of(home: Home, choices: LibrarySnapshot, *, is_adrift: bool = False) -> Record:
    """Describes a home, given its choices with the daemon's transfers."""
    own, network = choices.published_edition, network_of(home)
    newest = choices.catalogues[own.link].newest if own and choices.outdating_version else None
    return Record(
        {key: one for key, one in choices.derived.of(choices.paths, _shared_restrictions_of).items() if one},
        frozenset[str]().union(*choices.derived.of(choices.transfers, _subjects_unless_paused).values()),
        choices.has_excluded,
        (link, (newest or own.pointer) if own else b"") if (link := choices.own_catalogue) else None,
        kind_of_home(home) == "hidden",
        "" if is_adrift else network.to_toml() if network else None,
        taken_back=frozenset(choices.current_settings.taken_back),
        listed=frozenset(hashed_record_key(one.root) for one in own.listings) if own and not newest else None,
        fetched=frozenset(
            filter(None, choices.derived.of(choices.transfers, _download_unless_paused).values())
        ),
        followed=frozenset(
            hashed_record_key(link) for link, one in choices.catalogues.items() if not one.is_only_cited
        ),
        cited=choices.derived.of(choices.editions, _cited_collections).get(SINGLE_ROW_KEY, ()),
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
        taken_back.record(choices, sorted(record.taken_back))
        link, pointer = record.edition or ("", b"")
        if (own := choices.published_edition) and own.link == link:
            _take_on_restrictions_of_later_places(choices, own, record)
        if link and not own and record.seeded is not None:
            choices.change_settings(later_catalogue=link)
        if own and own.link == link and _version(pointer) > _version(own.pointer):
            _take_on_later_edition(choices, own, record, doubted=doubted)
        followed = choices.catalogues.get(link) if own else None
        # The home then treats itself as it would once it had heard of that edition from the network.
        if followed and _version(pointer) > _version(followed.newest):
            choices.catalogues[link] = replace(followed, newest=pointer)


def _take_on_restrictions_of_later_places(
    choices: LibrarySnapshot, own: PublishedEdition, record: Record
) -> None:
    """A collection that has moved since a backup keeps what was withdrawn from it in its new place."""
    roots = {one.key: one.root for one in record.cited}
    for one in (one for one in own.listings if roots.get(one.key, one.root) != one.root):
        key, later = hashed_record_key(one.root), record.restrictions.get(hashed_record_key(roots[one.key]))
        if later and key in choices.paths:
            choices.paths[key] = _restricted(choices.paths[key], replace(later, root=one.root))
        if roots[one.key] in record.taken_back:
            taken_back.record(choices, [one.root])


def _take_on_later_edition(
    choices: LibrarySnapshot, own: PublishedEdition, record: Record, *, doubted: bool
) -> None:
    """What that edition has dropped stays dropped, and each name stays with the collection that had it."""
    if record.listed:
        places = {one.key: one.root for one in record.cited}
        roots = ((one.root, places.get(one.key, one.root)) for one in own.listings)
        taken_back.record(choices, [old for old, new in roots if hashed_record_key(new) not in record.listed])
    for one in record.cited:
        if (key := hashed_record_key(one.root)) in (record.listed or ()) and key not in choices.paths:
            choices.paths[key] = SharedPathRecord(one.root, doubted=doubted)
    later = {one.key: one for one in record.cited}

    def with_later_names(one: PublishedCollection) -> PublishedCollection:
        now = later.pop(one.key, one)
        names = dict.fromkeys((*now.lasting_names, *one.lasting_names))
        return replace(one, names=tuple(names), cited_id=now.cited_id)

    listings, retired = (
        tuple(map(with_later_names, each)) for each in (own.listings, choices.retired_collections())
    )
    choices.editions[SINGLE_ROW_KEY] = replace(own, listings=listings, retired=(*retired, *later.values()))


def pause_what_has_ended(choices: LibrarySnapshot, records: Iterable[Record]) -> None:
    """Pauses each transfer that some record lacks, and hides the catalogues that it does not follow."""
    for record in records:
        for id, transfer in choices.transfers.items():
            download = _download_unless_paused(transfer)
            if (record.seeded is not None and not _subjects(transfer) <= record.seeded) or (
                record.fetched is not None and download and download not in record.fetched
            ):
                choices.transfers[id] = replace(transfer, paused=True)
        for link, one in choices.catalogues.items():
            if record.followed is not None and hashed_record_key(link) not in record.followed:
                choices.catalogues[link] = replace(one, is_only_cited=True)  # A gateway does not offer it.


def hold_all_seeding(home: Home, choices: LibrarySnapshot) -> None:
    """Stops all that might have a file which was excluded later, in a copy for which no record vouches."""
    restore = os.urandom(8).hex()
    os.utime(home.path)  # This date is compared with those of files, so it comes from the same clock.
    now = home.path.stat().st_mtime_ns
    choices.change_settings(restored_at=now)
    for key, path in [*choices.paths.items()]:
        choices.paths[key] = replace(path, copy_hold="found", held_by_restore=restore, agreed=None)
    for id, transfer in choices.transfers.items():
        if _subjects(transfer) and not transfer.roots:
            choices.transfers[id] = replace(transfer, paused=True)


def has_left_network(home: Home, recorded: str | None) -> bool:
    if recorded is None or (own := network_of(home)) is None:
        return False
    return not (recorded and is_same_network(own, Network.parse(recorded)))


class RecordFiles:
    """The files beside one home. A home that is a mount point has none.

    Its volume may be encrypted or removable, so that the computer keeps no trace of the home.
    """

    def __init__(self, home: Home, before: "RecordFiles | None" = None) -> None:
        self._home = home
        # The record that was last saved, with its file's inode number and date, so that it need not be read.
        self._saved: tuple[Record, int, int] | None = before._saved if before else None
        real = home.path.resolve()
        self.folder = None if is_mounted_volume(real) else real.parent
        self.place = hashed_record_key(real.name)[:16]
        self.secret: bytes | None = None
        with contextlib.suppress(FileNotFoundError, PermissionError, Refused):
            if (home.path / KEY_FILE).stat():
                self.secret = home.load_or_create_secret(KEY_NAME)

    @property
    def retired(self) -> Path | None:
        if not (self.folder and self.secret):
            return None
        return self.folder / f".lanternfish-{derive_key(self.secret, b'rollback record name', 8).hex()}"

    def ensure_key(self) -> None:
        """Makes a key if none can be read. That at least protects the backups that are made later."""
        if not self.secret:
            self._home.delete_file(KEY_FILE)
            self.secret = self._home.load_or_create_secret(KEY_NAME)

    def has_kept_one(self) -> bool:
        return os.path.lexists(self._home.path / PLACE_FILE)

    def can_be_written(self) -> bool:
        """False in a sandbox that lets a service write only to its home."""
        return bool(self.folder and all(os.access(one, os.W_OK) for one in (self.folder, *self._own_files())))

    def has_moved(self) -> bool:
        return self._earlier() not in (None, self._own())

    def serial(self, known: int) -> int:
        """Returns the number of the last change recorded for a home that is at the change `known`.

        A higher one proves a restore, so then only a genuine record counts.
        """
        own, earlier, family = self._own_files(), self._earlier(), self._family()
        if earlier and any(path.stem != earlier.name and self.decrypt(path) for path in own):
            return max(known, _serial_of(own[0])) + 1  # It has taken the place of a copy that was in use.
        left = [path for path in family if path == self.retired or (earlier and path.stem == earlier.name)]
        # If its record has gone, a copy may have taken that along to another name.
        numbers = {path: _serial_of(path) for path in own + left or family}
        return max((one for path, one in numbers.items() if one <= known or self.decrypt(path)), default=0)

    def is_ahead_elsewhere(self, known: int) -> bool:
        """Whether the place from which the home came has a later change, as it does for a snapshot."""
        found = _records_in(earlier.parent, earlier.name) if (earlier := self._earlier()) else []
        return any(_serial_of(path) > known and self.decrypt(path) for path in found)

    def of_other_homes(self) -> list[Path]:
        """Returns the records that homes with other keys have kept in this place."""
        own, found = self._own(), _records_in(self.folder, f".lanternfish-{'?' * 16}-{self.place}")
        return [path for path in found if path.with_suffix("") != own]

    def load(self) -> list[Record]:
        """Returns the records of this home, and of its copies in the same folder."""
        found, earlier = {path: self._read(path) for path in self._family()}, self._earlier()
        # A copy's record cannot stand in for one that has been retired or damaged.
        has_gap = self.retired in found or None in found.values()
        own = next((one for path, one in found.items() if earlier and path.stem == earlier.name), None)
        records = (
            replace(record, seeded=None, followed=None, fetched=None)
            if own and path.name in own.outlived
            else record
            for path, record in found.items()
            if record
        )
        return [replace(record, epoch=None) if has_gap else record for record in records]

    def decrypt(self, path: Path) -> Any:
        """Returns the JSON value in a file, or None if it is missing, damaged or somebody else's."""
        with contextlib.suppress(OSError, InvalidTag, ValueError):
            sealed = system.read_file_at_offset(path, 0, min(path.lstat().st_size, MAX_RECORD_BYTES))
            return json.loads(self._cipher().decrypt(sealed[:NONCE_BYTES], sealed[NONCE_BYTES:], None))
        return None

    def save(self, record: Record, *, is_copy: bool) -> bool:
        """Replaces the home's record, or returns False, since a full disk must not block a withdrawal."""
        # A copy's earlier place may be on a disk that hangs, and its original may still be in use there.
        earlier = None if is_copy else self._earlier()
        with contextlib.suppress(OSError, Refused):
            self.ensure_key()
        if earlier != (own := self._own()) and earlier:
            _retire(_records_in(earlier.parent, earlier.name))
        # Until a copy has been adopted, only the other homes' records show what it may have missed.
        _retire([] if is_copy else self.of_other_homes())
        if not (own and self.retired):
            return False
        path, *outdated = self._own_files() or [own]
        copies = frozenset(one.name for one in self._family() if one.suffix and one.stem != own.name)
        try:
            if self._earlier() != own:
                self._home.write_file_atomically(PLACE_FILE, json.dumps(str(own)))
            self._write_if_changed(path, record := replace(record, outlived=copies))
            for one in *outdated, self.retired:
                one.unlink(missing_ok=True)
            self._renew_witness(_witness_of(path))
            self._write_if_changed(path, record)  # The witness may have gained its second name.
        except (OSError, Refused):
            return False
        return True

    def _write_if_changed(self, path: Path, record: Record) -> None:
        is_witnessed = LOCAL_DISK.is_same_file(_witness_of(path), self._home.path / WITNESS_FILE)
        record = replace(record, is_witnessed=is_witnessed)
        if not (path.exists() and self._saved == (record, *_version_of(path))):
            self._write(path, record)
            self._saved = record, *_version_of(path)

    def retire(self) -> bool:
        """Retires the home's record. Returns False if it may still vouch."""
        _retire(self._own_files())
        if os.path.lexists(self.retired or "") and not self._own_files():
            return True
        with contextlib.suppress(OSError):
            if (inside := self._home.path / WITNESS_FILE).lstat().st_nlink > 1:
                system.write_file_at_offset(inside, 1, b"", 1)
                system.fsync_path(inside)
                inside.unlink()  # A backup that is unpacked over the home would empty it again.
        return False

    def _renew_witness(self, witness: Path) -> None:
        """Call this only once the record is current."""
        inside = self._home.path / WITNESS_FILE
        if _is_unspoilt(witness) and LOCAL_DISK.is_same_file(witness, inside):
            return
        try:
            if not _is_unspoilt(witness):
                witness.unlink(missing_ok=True)
                self._home.create_file(witness)
            inside.unlink(missing_ok=True)
            os.link(witness, inside)
            system.fsync_path(witness.parent)
        except OSError as error:
            if error.errno not in _NO_HARD_LINKS or (self._home.path / SANDBOX_FILE).exists():
                witness.unlink(missing_ok=True)

    def is_out_of_reach(self) -> bool:
        """Whether the home could change, but could neither update a record that vouches nor spoil it."""
        closed = [path for path in self._own_files() if not os.access(path, os.W_OK)]
        return bool(self._unlinked_witness(closed)) and os.access(self._home.path, os.W_OK)

    def refuse_if_still_vouching(self, *, is_copy: bool) -> None:
        """Call this once the record could be neither saved nor retired."""
        earlier = None if is_copy else self._earlier()
        left = _records_in(earlier.parent, earlier.name) if earlier else []
        if witness := self._unlinked_witness(self._own_files() + left):
            with contextlib.suppress(OSError):
                self._home.write_file_atomically(SANDBOX_FILE, "")
            raise Refused(
                "This home cannot update the record of its exclusions that is kept beside it, so a restored"
                f" backup could share what you exclude from now on. Delete the empty file {witness}, which"
                " marks that record as current. Then start Lanternfish again, and repeat this."
            )

    def _unlinked_witness(self, records: list[Path]) -> Path | None:
        for path in records:
            witness, inside = _witness_of(path), self._home.path / WITNESS_FILE
            if _is_unspoilt(witness) and not LOCAL_DISK.is_same_file(witness, inside) and self.decrypt(path):
                return witness
        return None

    def mark_as_committed(self, serial: int) -> None:
        """Names the record after a change that the database now has."""
        for path in self._own_files()[:1]:
            if _serial_of(path) < serial:
                system.rename_replacing(path, path.with_suffix(f".{serial}"))
                system.fsync_path(path.parent)

    def _read(self, path: Path) -> Record | None:
        with contextlib.suppress(OSError, msgspec.ValidationError):
            record = msgspec.convert(self.decrypt(path), Record)
            is_written_here = record.inode == identity_of(path)[0] or (
                not path.suffix and has_bare_inode(path, record.inode)
            )
            # A file that this process could not even retire may be outdated.
            is_current = is_written_here and os.access(path, os.W_OK) and _is_unspoilt(_witness_of(path))
            return replace(record, inode=0, epoch=record.epoch if is_current else None)
        return None

    def _own(self) -> Path | None:
        return self.retired and self.retired.with_name(f"{self.retired.name}-{self.place}")

    def _own_files(self) -> list[Path]:
        """There are several if the folder above the home has been restored over itself."""
        return _records_in(self.folder, own.name) if (own := self._own()) else []

    def _family(self) -> list[Path]:
        return _records_in(self.folder, self.retired.name) if self.retired else []

    def _earlier(self) -> Path | None:
        with contextlib.suppress(OSError, ValueError):
            path = Path(str(json.loads((self._home.path / PLACE_FILE).read_bytes())))
            return path if RECORD_NAME.fullmatch(path.name) else None
        return None

    def _cipher(self) -> ChaCha20Poly1305:
        assert self.secret
        return ChaCha20Poly1305(derive_key(self.secret, b"rollback record"))

    def _write(self, path: Path, record: Record) -> None:
        if path.is_file() and path.stat().st_nlink > 1:
            self._fill(path, record)  # A backup of hard links has this very file, which must not fall behind.
            return
        draft = path.with_name(f"{path.stem}-{'0' * 16}")
        try:
            draft.unlink(missing_ok=True)
            self._home.create_file(draft)
            self._fill(draft, record)
            system.rename_replacing(draft, path)
        except OSError:
            with contextlib.suppress(OSError):
                draft.unlink()
            if not path.is_file():
                raise
            self._fill(path, record)  # If a power cut tears it, it vouches for nothing.
        system.fsync_path(path.parent)

    def _fill(self, path: Path, record: Record) -> None:
        text = json.dumps(msgspec.to_builtins(replace(record, inode=identity_of(path)[0]))).encode()
        size = path.stat().st_size or 2 * len(text) + SPARE_RECORD_BYTES
        text = text.ljust(size - NONCE_BYTES - TAG_BYTES)
        sealed = (nonce := os.urandom(NONCE_BYTES)) + self._cipher().encrypt(nonce, text, None)
        system.write_file_at_offset(path, 0, sealed, len(sealed))
        system.fsync_path(path)


def _records_in(folder: Path | None, prefix: str) -> list[Path]:
    """Returns the records whose names begin so, with the latest first."""
    found = ((path, RECORD_NAME.fullmatch(path.name)) for path in folder.glob(f"{prefix}*")) if folder else ()
    return sorted((path for path, name in found if name and not name["draft"]), key=_serial_of, reverse=True)


def _witness_of(record: Path) -> Path:
    return record.with_name(record.stem.replace("-", ".witness-", 1))


def _is_unspoilt(witness: Path) -> bool:
    return (found := LOCAL_DISK.stat(witness)) is not None and not found.size


def _version_of(path: Path) -> tuple[int, int]:
    return identity_of(path)[0], path.lstat().st_mtime_ns


def _serial_of(path: Path) -> int:
    return int(path.suffix[1:] or 0)


def _retire(paths: list[Path]) -> None:
    """Leaves a record from which a backup can still catch up, but which vouches for none."""
    for path in reversed(paths):
        with contextlib.suppress(OSError):
            try:
                system.rename_replacing(path, path.with_name(path.name.rpartition("-")[0]))
            except OSError:
                if path.is_file():
                    system.write_file_at_offset(path, 0, b"", 0)
            _witness_of(path).unlink(missing_ok=True)
            system.fsync_path(path.parent)


def network_of(home: Home) -> Network | None:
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


def _download_unless_paused(transfer: Transfer) -> str | None:
    if transfer.paused or not isinstance(request := transfer.request, DownloadRequest):
        return None
    return hashed_record_key(ascii((request.link, request.to)))


def _subject(request: TransferRequest) -> str:
    match request:
        case ShareRequest():
            what = [request.path]
        case PublishCatalogueRequest():
            what = []  # A home has one catalogue, whatever its editions list.
        case _:
            what = [request.link, request.to]
    return hashed_record_key(ascii((type(request).__name__, seeder_visibility_of(request), what)))


def _cited_collections(edition: PublishedEdition) -> tuple[PublishedCollection, ...]:
    return tuple(
        PublishedCollection(one.path, one.root, "", id=one.id, names=one.names, cited_id=one.cited_id)
        for one in (*(edition.retired or ()), *edition.listings)
    )


def _shared_restrictions_of(path: SharedPathRecord) -> Restrictions | None:
    """A path that has only been checked may be a download's, which nothing outside the home may name."""
    return None if path.is_only_checked() else _restrictions_of(path)


def _restrictions_of(path: SharedPathRecord) -> Restrictions:
    held = {hashed_record_key(one.link) for one in path.links}
    ended = tuple(sorted({*path.past_links} - held))
    return Restrictions(path.root, path.rules, path.waived, path.withdrawn, ended, path.copied)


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
        copied=tuple(dict.fromkeys((*path.copied, *later.copied))),
        links=links,
        past_links=tuple(dict.fromkeys((*path.past_links, *later.ended_links))),
    )
