"""A node's state folder, which only its owner may read.

format                      the version of everything below
directory.key, relay.key    secrets, in hexadecimal
settings.toml               optional; written by hand
network.toml                a copy of the network file that was named last, or that an invitation held
ROLE.db                     what a directory, relay or user remembers: lists, guards
library.db                  every choice: transfers, exclusions, links, catalogues, checks, settings
library.reserve             room that the daemon keeps, to record a pause or a removal on a full disk
exclusions-lost             exists after damage to library.db that may have cost exclusions
ROLE-usage.db               the traffic in each month
disk-*                      one for each mount point that has been saved to, named by a hash of its path
daemon.log                  what the daemon has said since `open` last started it
hashes/                     hashes of shared files, so that they need not be read again; it may be deleted
fixity/, fixity.log         what each of one's own collections held at its first check, and the checks since
edition/                    editions of catalogues, while they are being fetched
catalogue.key               a publisher's signing key
catalogue-working.key       takes the place of catalogue.key, once that has been moved elsewhere
NAME.damaged-N              a file that was found damaged, and set aside
run/                        a control socket for each running command, and locks
"""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from lanternfish import system
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.runtime.saved_state import SavedState
from lanternfish.wire.stamps import MAX_STAMP, STAMP_FILE, UNSTAMPED, read_stamp, write_stamp

FORMAT = 2  # of a home that has library.db
FORMAT_WITHOUT_LIBRARY = 1
SECRET_BYTES = 32


class Home:
    def __init__(self, path: Path | None = None) -> None:
        """Creates nothing yet, so that a command that is refused leaves no trace."""
        if path is None:
            import platformdirs

            path = platformdirs.user_state_path("lanternfish", appauthor=False)
        self.path = path.absolute()
        self._stamped = False

    def check_format(self) -> int:
        """The version of what is stored. Raises Refused if only a later release can read that."""
        try:
            with open(self.path / STAMP_FILE, "rb") as file:
                version = read_stamp(file.read(MAX_STAMP))
        except (FileNotFoundError, NotADirectoryError):
            return UNSTAMPED
        if version > FORMAT:
            raise Refused(
                f"{self.path} was last used by a newer Lanternfish, and has been left as it is."
                " Upgrade, or name another home with --home."
            )
        return version

    def stamp(self) -> None:
        """Marks the home's format, to keep earlier releases out. Called once a command cannot be refused."""
        outdated, self._stamped = self.check_format() < FORMAT_WITHOUT_LIBRARY, True
        if outdated:
            # No release misreads this version for want of a stamp, so a full disk need not stop us.
            with contextlib.suppress(OSError):
                self.write(STAMP_FILE, write_stamp(FORMAT_WITHOUT_LIBRARY).decode())

    def require_format(self) -> None:
        """Marks the home as one that has library.db. Raises OSError if that cannot be done."""
        self.write(STAMP_FILE, write_stamp(FORMAT).decode())

    def folder(self, name: str = "") -> Path:
        """The home itself or a folder in it, made if missing."""
        if not self._stamped:
            self.check_format()
        try:
            system.make_private_folder(self.path)
            system.make_private_folder(self.path / name)
        except OSError as error:
            raise Refused(
                f"Cannot use the home folder: {describe_os_error(error)}. Name another with --home."
            ) from None
        return self.path / name

    def refuse_to_share(self, path: Path) -> None:
        """Raises Refused if the path holds this home, or is in it."""
        path, home = Path(os.path.realpath(path)), self.path.resolve()
        if home.is_relative_to(path) or path.is_relative_to(home):
            raise Refused(f"{path} holds this node's keys and history. Share only folders that do not.")

    def memory(self, role: str) -> SavedState:
        return SavedState(self.folder() / f"{role}.db")

    def secret(self, role: str) -> bytes:
        """The role's secret key, which is made on first use and never replaced."""
        path = self.path / f"{role}.key"
        if not path.exists():
            # Making the hard link fails if another process got there first, and then both use that one's key.
            with (
                self._draft(os.urandom(SECRET_BYTES).hex() + "\n") as draft,
                contextlib.suppress(FileExistsError),
            ):
                system.link(draft, path)
        with contextlib.suppress(OSError):  # a key that was restored from a backup may have lost its mode
            if not system.is_private(path):
                system.make_private(path)
        with contextlib.suppress(ValueError):
            secret = bytes.fromhex(path.read_text())
            if len(secret) == SECRET_BYTES:
                return secret
        raise Refused(f"{path} is damaged. Restore it from a backup, or delete it to become a new {role}.")

    def write(self, name: str, text: str) -> None:
        """Replaces a file in the home, durably and all at once."""
        with self._draft(text) as draft:
            system.replace(draft, self.path / name)

    def forget(self, name: str) -> None:
        """Takes back a `write`."""
        (self.path / name).unlink(missing_ok=True)

    @contextlib.contextmanager
    def exclusive(self, role: str) -> Iterator[None]:
        """Locks a role that one home can play only once.

        The system frees the lock however the process ends.
        """
        try:
            unlock = system.lock(self.folder("run") / f"{role}.lock")
        except BlockingIOError:
            raise Refused(
                f"A {role} is already running in {self.path}. Stop it, or name another home with --home."
            ) from None
        try:
            yield
        finally:
            unlock()

    @contextlib.contextmanager
    def _draft(self, text: str) -> Iterator[Path]:
        """A synced, private file, for the caller to give its real name."""
        draft = self.folder() / f".draft-{os.urandom(8).hex()}"
        try:
            content = text.encode()
            system.create_private(draft)
            system.write(draft, 0, content, len(content))
            system.sync(draft)
            yield draft
        finally:
            draft.unlink(missing_ok=True)
        system.sync(self.path.resolve())
