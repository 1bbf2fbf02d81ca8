"""Stores, backs up and rotates the keys that sign the user's catalogue.

The master key is deleted from the home only after it has been durably written somewhere else.
"""

import contextlib
import json
import os
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

from lanternfish import system
from lanternfish.archive.pointer import CatalogueUri, key_generation_of_version
from lanternfish.archive.signer import ENCODED_SIGNER_BYTES, CatalogueSigner
from lanternfish.crypto import derive_key
from lanternfish.library.database import Database
from lanternfish.library.requests import BackUpCatalogueKey
from lanternfish.library.rollback import RECORD_NAME, network_of
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.library.validation import absolute_path, errors_as_refusals
from lanternfish.manifest import shown
from lanternfish.runtime.damage import erase_copy
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.former_guards import FORMER_GUARDS_NAME
from lanternfish.runtime.home import SECRET_BYTES, Home
from lanternfish.store import LOCAL_DISK, join_manifest_path
from lanternfish.store.disk import store_record
from lanternfish.store.selection import FileSelection
from lanternfish.system.text import decode_leniently
from lanternfish.wire import Malformed
from lanternfish.wire.stamps import FORMAT_VERSION_FILE_NAME

CATALOGUE_KEY_NAME = "catalogue"
WORKING_KEY_FILE = "catalogue-working.key"
MOVING_KEY_FILE = "catalogue.moving"
_DRAFT_NAME = "lanternfish-draft-{}.key"
_FINGERPRINT = re.compile(r"[a-z2-7]{4}(-[a-z2-7]{4}){5}")
_BACKUP_NAME = re.compile(r"lanternfish-[a-z2-7]{4}-[a-z2-7]{4}\.key")
# The possible sizes in bytes of a key file: a hexadecimal key, perhaps a line with its fingerprint, and a few
# more that an editor may have added.
_KEY_FILE_SIZES = {
    size + extra
    for size in (2 * SECRET_BYTES, 2 * SECRET_BYTES + 30, 2 * ENCODED_SIGNER_BYTES)
    for extra in range(9)
}

_HOME_FILES = {(name,) for name in ("library.db", "user.db", "relay.key", "directory.key")}


def has_catalogue_key(home: Home) -> bool:
    return any((home.path / name).exists() for name in (WORKING_KEY_FILE, f"{CATALOGUE_KEY_NAME}.key"))


def catalogue_uri_if_any(home: Home) -> CatalogueUri | None:
    return load_or_create_signer(home).uri if has_catalogue_key(home) else None


def load_or_create_signer(home: Home) -> CatalogueSigner:
    """Returns the signer of the user's catalogue. If the home has no key, a new one is generated."""
    if not (home.path / WORKING_KEY_FILE).exists():
        return CatalogueSigner.from_master_key(home.load_or_create_secret(CATALOGUE_KEY_NAME))
    if signer := _working(home):
        return signer
    raise Refused(
        f"{home.path / WORKING_KEY_FILE} is damaged. Make another with `lanternfish catalogue rekey`."
    )


def signer_for_publishing(database: Database) -> CatalogueSigner:
    """Returns the catalogue's signer. A key that has to be made is first recorded as the home's own."""
    if not has_catalogue_key(home := database.home):
        link = str(CatalogueUri.from_secret_key(secret := os.urandom(SECRET_BYTES)))
        with database.transaction() as draft:
            draft.change_settings(made_key=link, restored_since_signing=False)
        home.write_file_atomically(f"{CATALOGUE_KEY_NAME}.key", secret.hex() + "\n")
    return load_or_create_signer(home)


def require_key_of_edition(home: Home, link: str | None) -> None:
    """Refuses to publish with a missing or damaged key, which would silently start a new catalogue."""
    if link and not (has_catalogue_key(home) and str(load_or_create_signer(home).uri) == link):
        raise Refused(
            f"This home has lost its catalogue's key, or has a different one. Move any"
            f" {CATALOGUE_KEY_NAME}.key or {WORKING_KEY_FILE} out of {home.path}, and give your backup to"
            " `lanternfish catalogue rekey`."
            " To begin a new catalogue, use another home"
        )


def refuse_to_share_secrets(home: Home, root: Path, selection: FileSelection) -> None:
    """Raises Refused if the files to share include a Lanternfish home or a catalogue's secret key."""
    for parts in selection.files:
        if parts[-1:] in _HOME_FILES and (*parts[:-1], FORMAT_VERSION_FILE_NAME) in selection.files:
            raise Refused(
                f"{shown(join_manifest_path(root, *parts[:-1]))} is a Lanternfish home, which holds secrets."
                " Move it, or leave it out."
            )
        if parts and RECORD_NAME.fullmatch(parts[-1]):
            raise Refused(
                f"{shown(join_manifest_path(root, *parts))} holds the exclusions of a Lanternfish home. Leave"
                " it out, or delete it if that home and its backups have gone."
            )
        if parts and FORMER_GUARDS_NAME.fullmatch(parts[-1]):
            raise Refused(
                f"{shown(join_manifest_path(root, *parts))} names the relays that know a Lanternfish home's"
                " address. Leave it out."
            )
    likely = [
        join_manifest_path(root, *parts)
        for parts, entry in selection.files.items()
        if entry.size in _KEY_FILE_SIZES
    ]
    # Recognise a key by its file name too, because a new computer has no key yet to compare it with.
    named = (parts for parts in selection.files if (parts or root.parts)[-1].endswith(".key"))
    for path in (join_manifest_path(root, *parts) for parts in named):
        if any(map(path.match, ("lanternfish-*.key", f"{CATALOGUE_KEY_NAME}.key", WORKING_KEY_FILE))):
            raise Refused(f"{shown(path)} is your secret key. Move it out of {shown(root)} first.")
    if not (likely and has_catalogue_key(home)):
        return
    uri = load_or_create_signer(home).uri
    for path in likely:
        secret = _read_hex(system.to_long_path_form(path))
        if (
            CatalogueUri.from_secret_key(secret) == uri
            if len(secret) == SECRET_BYTES
            else secret.startswith(uri.key)
        ):
            raise Refused(f"{shown(path)} is your secret key. Move it out of {shown(root)} first.")


def describe_catalogue_key(database: Database) -> dict[str, Any] | None:
    """Returns the catalogue key's link, fingerprint and backup status, or None if the home has no key."""
    if not has_catalogue_key(home := database.home):
        return None
    choices = database.read_snapshot()
    require_key_of_edition(home, choices.own_catalogue)
    uri, backup = load_or_create_signer(home).uri, choices.current_settings.key_backup
    backup = backup if backup and Path(backup).name == _backup_name(uri) else None
    needs_backup = not backup and (home.path / f"{CATALOGUE_KEY_NAME}.key").exists()
    return {
        "link": str(uri),
        "fingerprint": uri.fingerprint,
        "backup": backup,
        "needs_backup": needs_backup,
        "has_edition": choices.published_edition is not None,
    }


def back_up_master_key(database: Database, request: BackUpCatalogueKey) -> dict[str, Any] | None:
    """Copies the master key into a folder that is not shared, and records the backup's location."""
    home, folder = database.home, Path(os.path.realpath(absolute_path(request.folder)))
    if not folder.is_dir() or folder.is_relative_to(home.path.resolve()):
        raise Refused("Choose a folder outside Lanternfish's own, ideally on a disk that you can lock away.")
    for path in request.before_publishing:
        if folder.is_relative_to(os.path.realpath(absolute_path(path))):
            raise Refused(
                f"You are publishing {shown(path)}, and the key is secret. Choose a folder outside it."
            )
    if request.before_publishing and not database.read_snapshot().own_catalogue:
        with errors_as_refusals():
            signer_for_publishing(database)
    if not (home.path / f"{CATALOGUE_KEY_NAME}.key").exists():
        why = (
            "was moved out of it by `catalogue rekey`"
            if has_catalogue_key(home)
            else "is made when you first publish"
        )
        raise Refused(f"This home has no key to back up. The catalogue's key {why}.")
    require_key_of_edition(home, database.read_snapshot().own_catalogue)
    secret = home.load_or_create_secret(CATALOGUE_KEY_NAME)
    backup = folder / _backup_name(CatalogueUri.from_secret_key(secret))
    with errors_as_refusals(), database.transaction() as draft:
        for root in (path.root for path in draft.paths.values() if not path.is_only_checked()):
            if root and folder.is_relative_to(root):
                raise Refused(
                    f"You have shared {shown(root)}, and the key is secret. Choose a folder outside it."
                )
        if not os.path.lexists(backup):
            system.create_owner_only_file(backup)
        # The file is blank if it was just created, or if an earlier backup was interrupted or failed.
        found = LOCAL_DISK.read(backup, 0, backup.stat().st_size)
        store_record(LOCAL_DISK, backup, found if any(found) else _key_file_text(secret).encode(), found)
        LOCAL_DISK.sync(folder)
        if _read_hex(backup) != secret:
            raise Refused(f"{shown(backup)} exists, and is not this catalogue's key. Choose another folder.")
        try:
            _read_master_key(backup)
        except Refused:
            raise Refused(f"{shown(backup)} is damaged. Delete it, or choose another folder.") from None
        draft.change_settings(key_backup=str(backup))
    return describe_catalogue_key(database)


def _backup_name(uri: CatalogueUri) -> str:
    return f"lanternfish-{uri.fingerprint[:9]}.key"


def rotate_working_key(
    home: Home,
    path: Path,
    subscriptions: SubscriptionTable,
    unix_time: float,
    before_certifying: Callable[[], object] = lambda: None,
) -> CatalogueUri:
    """Replaces the working key, using the master key in the file at `path`.

    The first time, the master key is moved from the home to that file. An interrupted call can be repeated.
    `before_certifying` is called once the master key has been checked, and may wait for `unix_time`.
    """
    real, choices = Path(os.path.realpath(path)), Database(home).read_snapshot()
    # Folders are compared by identity, because a bind mount or a disk that ignores case gives them two paths.
    if any(folder.exists() and folder.samefile(home.ensure_folder()) for folder in real.parents):
        raise Refused("The master key must be kept outside the home. Name a file on another disk.")
    for root in (one.root for one in choices.paths.values() if one.links):
        if root and real.is_relative_to(root):
            raise Refused(f"You have shared {shown(root)}, so a key in it may be fetched. Keep it elsewhere.")
    at_home = home.path / f"{CATALOGUE_KEY_NAME}.key"
    current = _working(home) or (
        CatalogueSigner.from_master_key(home.load_or_create_secret(CATALOGUE_KEY_NAME))
        if at_home.exists()
        else None
    )
    if not path.exists():
        if not at_home.exists():
            raise Refused(f"{path} does not exist, and this home has no master key to move there.")
        if {"*", "?"} & {*path.name}:  # The shell passes on a wildcard that matches nothing.
            raise Refused(f"No file matches {path}. See that its disk is connected.")
        require_key_of_edition(home, choices.own_catalogue)
        _erase_drafts(home, at_home)
        home.write_file_atomically(MOVING_KEY_FILE, json.dumps(str(real.parent)))
        _write_new_key_file(path, home.load_or_create_secret(CATALOGUE_KEY_NAME))
    master_key = _read_master_key(path)
    links = [current and str(current.uri), choices.own_catalogue]
    if not master_key or {*filter(None, links)} - {str(CatalogueUri.from_secret_key(master_key))}:
        raise Refused(f"{path} is not the master key of this home's catalogue. Name the file that is.")
    # With neither a fingerprint nor an earlier key to compare it with, only a subscription can vouch for it.
    is_vouched_for = any(links) or _FINGERPRINT.search(_read_text(path)) or _BACKUP_NAME.fullmatch(path.name)
    if not (is_vouched_for or str(CatalogueUri.from_secret_key(master_key)) in choices.catalogues):
        raise Refused(
            f"{path} has no fingerprint, and is not the key of any catalogue that this home follows. Give"
            " your catalogue's link to `lanternfish catalogue subscribe` first. If you have, this copy is"
            " damaged, so use another."
        )
    _erase_drafts(home, real)
    before_certifying()
    known = subscriptions.get(CatalogueUri.from_secret_key(master_key))
    network = network_of(home)
    # This computer's clock may be behind that of the one which made the last key.
    last = max(
        current.generation if current else 0,
        key_generation_of_version(known.newest.version) if known else 0,
        _noted_generation(real, master_key),
        home.time_of_saved_list(network) // 60 if network else 0,
    )
    signer = CatalogueSigner.certify_working_key(master_key, os.urandom(SECRET_BYTES), last, unix_time)
    _note_generation(real, master_key, signer.generation)
    leaving = at_home.exists() and home.load_or_create_secret(CATALOGUE_KEY_NAME) == master_key
    if leaving:
        LOCAL_DISK.sync(path.resolve())
        LOCAL_DISK.sync(path.resolve().parent)
    home.write_file_atomically(WORKING_KEY_FILE, signer.encode().hex() + "\n")
    if leaving:
        at_home.unlink()
        LOCAL_DISK.sync(home.path.resolve())
        if not path.exists():  # A network share can hide that two paths lead to the same file.
            home.write_file_atomically(at_home.name, master_key.hex() + "\n")
            raise Refused(f"{path} is the home's own key under another name. Name a file on another disk.")
    return signer.uri


def _generation_file(key_file: Path, master_key: bytes) -> Path:
    """It is hidden, so that a wildcard which stands for the key does not match it too."""
    return key_file.with_name(f".{_backup_name(CatalogueUri.from_secret_key(master_key))}.generation")


def _generation_text(master_key: bytes, generation: int) -> bytes:
    """It is authenticated, since damage could otherwise use up every generation."""
    check = derive_key(master_key, b"last generation %d" % generation, 8)
    return f"{generation} {check.hex()}\n".encode()


def _noted_generation(key_file: Path, master_key: bytes) -> int:
    """Returns the generation of the last key that any computer has made with this copy of the master key."""
    with contextlib.suppress(OSError, ValueError):
        text = system.read_file_at_offset(_generation_file(key_file, master_key), 0, 64)
        if text == _generation_text(master_key, generation := int(text.partition(b" ")[0])):
            return generation
    return 0


def _note_generation(key_file: Path, master_key: bytes, generation: int) -> None:
    path, text = _generation_file(key_file, master_key), _generation_text(master_key, generation)
    with contextlib.suppress(OSError):  # A write-protected disk must not block a revocation.
        system.write_file_at_offset(path, 0, text, len(text))
        system.fsync_path(path)
        system.fsync_path(path.parent)


def _erase_drafts(home: Home, key_file: Path) -> None:
    """Erases what an interrupted `rekey` has left of the master key, which `key_file` has whole."""
    folders, text = [key_file.parent], _key_file_text(_read_hex(key_file))
    with contextlib.suppress(FileNotFoundError, ValueError):
        folders.append(Path(str(json.loads((home.path / MOVING_KEY_FILE).read_bytes()))))
    for draft in {one for folder in folders for one in folder.glob(_DRAFT_NAME.format("?" * 8))}:
        with contextlib.suppress(OSError):
            if draft.name != key_file.name and text.startswith(_read_text(draft)[: 2 * SECRET_BYTES]):
                erase_copy(draft, key_file)
    home.delete_file(MOVING_KEY_FILE)


def _key_file_text(secret: bytes) -> str:
    return f"{secret.hex()}\n{CatalogueUri.from_secret_key(secret).fingerprint}\n"


def _write_new_key_file(path: Path, secret: bytes) -> None:
    """Creates a key file under another name and renames it, so that a failure leaves no partial key there."""
    if os.path.lexists(path):
        raise Refused(f"{path} is a symbolic link that leads nowhere. Name another file.")
    draft = path.with_name(_DRAFT_NAME.format(os.urandom(4).hex()))
    try:
        system.create_owner_only_file(draft)
        draft.write_text(_key_file_text(secret))
        system.fsync_path(draft)
        system.rename_without_replacing(draft, path)
    except OSError as error:
        raise OSError(error.errno, error.strerror, str(path)) from None
    finally:
        draft.unlink(missing_ok=True)


def _read_master_key(path: Path) -> bytes | None:
    """Reads a master key, and checks it against the fingerprint in the file and the one in a backup's name.

    Any 32 bytes are a valid key, so a damaged one would otherwise begin another catalogue.
    """
    if len(secret := _read_hex(path)) != SECRET_BYTES:
        return None
    uri, stated = CatalogueUri.from_secret_key(secret), _FINGERPRINT.search(_read_text(path))
    is_misnamed = _BACKUP_NAME.fullmatch(path.name) and path.name != _backup_name(uri)
    if (stated[0] != uri.fingerprint) if stated else is_misnamed:
        raise Refused(f"{path} is damaged, since its key does not match its fingerprint. Use another copy.")
    return secret


def _working(home: Home) -> CatalogueSigner | None:
    with contextlib.suppress(FileNotFoundError, Malformed):
        return CatalogueSigner.decode(_read_hex(home.path / WORKING_KEY_FILE))
    return None


def _read_hex(path: Path) -> bytes:
    with contextlib.suppress(ValueError):
        return bytes.fromhex(_FINGERPRINT.sub("", _read_text(path)))
    return b""


def _read_text(path: Path) -> str:
    with open(path, "rb") as file:
        return decode_leniently(file.read(2048))
