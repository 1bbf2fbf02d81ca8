"""Where a publisher's keys lie. The lasting key leaves the home only once it is safely somewhere else."""

import contextlib
import os
from pathlib import Path

from lanternfish import system
from lanternfish.archive.pointer import CatalogueUri, generation_of
from lanternfish.archive.signer import Signer
from lanternfish.library.subscriptions import Subscriptions
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import SECRET_BYTES, Home
from lanternfish.store import LOCAL
from lanternfish.wire import Malformed

ROLE = "catalogue"
WORKING = "catalogue-working.key"


def has_key(home: Home) -> bool:
    return any((home.path / name).exists() for name in (WORKING, f"{ROLE}.key"))


def signer_of(home: Home) -> Signer:
    """A home that has no key yet becomes a new catalogue."""
    if not (home.path / WORKING).exists():
        return Signer.lasting(home.secret(ROLE))
    if signer := _working(home):
        return signer
    raise Refused(f"{home.path / WORKING} is damaged. Make another with `lanternfish catalogue rekey`.")


def replace_key(home: Home, path: Path, subscriptions: Subscriptions, unix_time: float) -> CatalogueUri:
    """`path` holds the lasting key, or is to. If this is interrupted, it can be run again."""
    if path.resolve().is_relative_to(home.path.resolve()):
        raise Refused("The lasting key must be kept outside the home. Name a file on another disk.")
    at_home = home.path / f"{ROLE}.key"
    current = _working(home) or (Signer.lasting(home.secret(ROLE)) if at_home.exists() else None)
    if not path.exists():
        if not at_home.exists():
            raise Refused(f"{path} does not exist, and this home has no lasting key to move there.")
        system.create_private(path)
        path.write_text(home.secret(ROLE).hex() + "\n")
    lasting = _read_hex(path)
    if len(lasting) != SECRET_BYTES or (current and current.uri != CatalogueUri.of(lasting)):
        raise Refused(f"{path} is not the lasting key of this home's catalogue. Name the file that is.")
    known = subscriptions.get(CatalogueUri.of(lasting))
    last = max(current.generation if current else 0, generation_of(known.newest.version) if known else 0)
    signer = Signer.appoint(lasting, os.urandom(SECRET_BYTES), last, unix_time)
    leaving = at_home.exists() and home.secret(ROLE) == lasting
    if leaving:
        LOCAL.sync(path.resolve())
        LOCAL.sync(path.resolve().parent)
    home.write(WORKING, signer.encode().hex() + "\n")
    if leaving:
        at_home.unlink()
    return signer.uri


def _working(home: Home) -> Signer | None:
    with contextlib.suppress(FileNotFoundError, Malformed):
        return Signer.decode(_read_hex(home.path / WORKING))
    return None


def _read_hex(path: Path) -> bytes:
    with contextlib.suppress(ValueError), open(path) as file:
        return bytes.fromhex(file.read(1024))
    return b""
