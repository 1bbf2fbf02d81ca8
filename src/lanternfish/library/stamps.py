"""Tells a home from a copy or a backup of it, by files that cannot be copied. Every function here blocks.

The database names a stamp, and each change of choices replaces it. A stamp is two empty files in the home:

    stamp-NAME                  the witness
    stamp-NAME.INODE.CTIME      the label, which says what inode number and change time the witness was given

No program can set those two numbers. So the stamp that a copied database names is missing, or has been
spoilt, or has a witness that does not match its label. A new stamp is durable before the database names it,
and the old one goes only afterwards, so that no crash makes a home look like a copy.

No change is committed without a new stamp. So that a full disk can have one too, the files of an old stamp
are kept as spares, and are renamed to make the next.
"""

import contextlib
import os
import re
import time
from collections.abc import Callable
from pathlib import Path
from typing import Literal, NamedTuple, Self, cast

from lanternfish import system
from lanternfish.runtime.home import Home
from lanternfish.store import LOCAL_DISK

# A home is `adrift` if it has been restored from before it left its network, and has not joined one since.
Standing = Literal["confirmed", "unconfirmed", "adrift"]
Identity = tuple[int, int]

_PREFIX = "stamp-"
_SPARES = "stamp.spare0", "stamp.spare1"
_NAME = re.compile(r"(confirmed|unconfirmed|adrift)-([0-9]+)-([0-9a-f]+)-([0-9a-f]+)(?:-([0-9]+))?")
_LABEL = re.compile(rf"{_PREFIX}({_NAME.pattern})\.(?P<inode>[0-9]+)\.(?P<ctime>-?[0-9]+)")


class Stamp(NamedTuple):
    """The name of one state of a home's choices."""

    standing: Standing
    changed_at: int  # The Unix time of the last change. Until a copy is confirmed, that of its original's.
    epoch: str  # Lasts for as long as the record beside the home misses nothing. See `rollback.py`.
    nonce: str
    serial: int = 0  # Counts the changes. Format 4 did not.

    def __str__(self) -> str:
        return "-".join(map(str, self if self.serial else self[:-1]))

    @property
    def is_of_format_4(self) -> bool:
        return not self.serial and self != FIRST_STAMP

    @classmethod
    def parse(cls, name: str) -> Self | None:
        if not (found := _NAME.fullmatch(name)):
            return None
        return cls(cast(Standing, found[1]), int(found[2]), found[3], found[4], int(found[5] or 0))

    def successor(self, standing: Standing, *, in_new_epoch: bool) -> "Stamp":
        changed_at = max(0, int(time.time())) if standing == "confirmed" else self.changed_at
        epoch = os.urandom(8).hex() if in_new_epoch else self.epoch
        return Stamp(standing, changed_at, epoch, os.urandom(6).hex(), self.serial + 1)


FIRST_STAMP = Stamp("confirmed", 0, "0", "0")  # That of a database which names none: a new or an earlier one.


def identity_of(path: Path) -> Identity:
    """Returns a file's inode number and change time. The generation is mixed in, since ext4 reuses inodes."""
    inode, changed = LOCAL_DISK.inode_and_ctime(path)
    return inode ^ system.inode_generation(path) << 32, changed


def _identity_of_stamp(path: Path) -> Identity:
    """A stamp is never written to, so its creation time is stable even where a system only imitates one."""
    inode, changed = identity_of(path)
    return inode ^ system.creation_mark(path) << 32, changed


def is_same_file(path: Path, recorded: Identity, identify: Callable[[Path], Identity] = identity_of) -> bool:
    """One number is enough, since `chown` alters the change time, and some disks renumber their inodes."""
    inode, changed = identify(path)
    return inode == recorded[0] or changed == recorded[1]


def has_bare_inode(path: Path, recorded: int) -> bool:
    """Whether a file has the identity that formats up to 4 gave it, on a disk that shows no generations."""
    return LOCAL_DISK.inode_and_ctime(path)[0] == recorded


def create_stamp(home: Home, stamp: Stamp) -> None:
    _ensure_empty_file(home, witness := home.path / f"{_PREFIX}{stamp}")
    _ensure_empty_file(home, home.path / "{}.{}.{}".format(witness.name, *_identity_of_stamp(witness)))
    system.fsync_path(home.path.resolve())


def _ensure_empty_file(home: Home, path: Path) -> None:
    if not path.exists():
        if spare := next(filter(_can_be_reused, (home.path / name for name in _SPARES)), None):
            system.rename_replacing(spare, path)
        else:
            home.create_file(path)
    system.fsync_path(path)


def _can_be_reused(path: Path) -> bool:
    return os.access(path, os.R_OK | os.W_OK) and not path.lstat().st_size


def list_stamps(home: Home) -> dict[Stamp, bool]:
    """Returns the home's stamps, and whether each was made here."""
    stamps: dict[Stamp, bool] = {}
    for label in filter(None, map(_LABEL.fullmatch, os.listdir(home.path))):
        if (stamp := Stamp.parse(label[1])) and not stamps.setdefault(stamp, False):
            witness, recorded = home.path / f"{_PREFIX}{stamp}", (int(label["inode"]), int(label["ctime"]))
            with contextlib.suppress(FileNotFoundError):
                is_same = is_same_file(witness, recorded, _identity_of_stamp) or (
                    not stamp.serial and has_bare_inode(witness, recorded[0])
                )
                stamps[stamp] = is_same and not witness.lstat().st_size
    return stamps


def delete_stamps_except(home: Home, is_kept: Callable[[Stamp], bool]) -> None:
    """Ends the other stamps, and renews the spares. Whatever is left by a failure goes at the next call."""
    with contextlib.suppress(OSError):
        lacking = [home.path / name for name in _SPARES if not _can_be_reused(home.path / name)]
        for path in [*home.path.glob(f"{_PREFIX}*")]:
            stamp = Stamp.parse(path.name.removeprefix(_PREFIX).partition(".")[0])
            if stamp and not is_kept(stamp):
                if path.lstat().st_nlink > 1:  # A backup made of hard links has this very file, so spoil it.
                    system.write_file_at_offset(path, 1, b"", 1)
                if lacking and _can_be_reused(path):
                    system.rename_replacing(path, lacking.pop())
                else:
                    path.unlink()
        for spare in lacking:
            spare.unlink(missing_ok=True)
            home.create_file(spare)
