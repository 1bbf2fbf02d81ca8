"""The home folder, which holds a node's state and which only its owner may read.

format                      the version of everything below
directory.key, relay.key    secrets, in hexadecimal
relay.key.sum               a checksum of relay.key
settings.toml               optional; written by hand
network.toml                a copy of the network file; once a user has run here, only `join` replaces it
ROLE.db                     what a directory, relay or user remembers: lists, guards
ROLE.db-*reserve*           room for what must be saved on a full disk too, and a copy of the guards
library.db                  every choice: transfers, exclusions, links, catalogues, checks, settings
library.reserve             room for the daemon to record a pause, a removal or a refusal on a full disk
exclusions-lost             exists after damage to library.db that may have cost exclusions
stamp-*, stamp.spare*       empty files that tell this home from a copy of it (`library/stamps.py`)
exclusions.key              encrypts the record that is kept beside the home (`library/rollback.py`)
exclusions.place            where that record was last kept
exclusions.trusted          exists from a restore for which that record vouched, until a daemon starts
seeds-hidden, seeds-public  one of these empty files says how the home seeds, once it has begun to
volunteer.json              the terms of the relay that the daemon runs, while its owner volunteers one
volunteer/                  that relay's own home
ROLE-usage.db*              the traffic in each month, and room for its total on a full disk
disk-*                      one for each mount point that has been saved to, named by a hash of its path
daemon.log                  what the daemon has said since `open` last started it
hashes/                     hashes of shared files, so that they need not be read again; it may be deleted
fixity/                     notes of repairs, marks of lost inventories, and earlier releases' baselines
fixity.log                  every check and repair
fixity.copies               the entries that were written to other logs of checks, for the daemon to read
fixity.damage               when the daemon first saw that a log of checks was unreadable, or had a torn end
fixity.order                the number of the last entry in any log of checks
edition/                    editions of catalogues, while they are being fetched
catalogue.key               a publisher's signing key
catalogue-working.key       takes the place of catalogue.key, once that has been moved elsewhere
catalogue.moving            the folder to which `rekey` is moving catalogue.key
NAME.damaged-N              a file that was found damaged, and set aside
run/                        control sockets, locks, and the daemon's temporary files
"""

import contextlib
import os
import re
from collections.abc import Callable, Iterator
from pathlib import Path

from lanternfish import system
from lanternfish.directory import Network
from lanternfish.directory.consensus import Consensus
from lanternfish.host import SAVED_CONSENSUS_KEY
from lanternfish.runtime.errors import Refused, describe_os_error, is_due_to_full_disk
from lanternfish.runtime.saved_state import SavedState
from lanternfish.wire import Malformed
from lanternfish.wire.stamps import (
    FORMAT_VERSION_FILE_NAME,
    MAX_FORMAT_STAMP_BYTES,
    UNKNOWN_FORMAT_VERSION,
    encode_format_stamp,
    parse_format_stamp,
)

HOME_FORMAT_VERSION = 7  # The library's records are converted, as `library/conversions.py` lists.
FIRST_FORMAT_WITH_LIBRARY = 2
NETWORK_FILE_NAME = "network.toml"
VOLUNTEER_FILE_NAME = "volunteer.json"
BANS_FILE_NAME = "bans.txt"
FORMAT_WITHOUT_LIBRARY = 1
SECRET_BYTES = 32
# One file would not do, since another thread's temporary file may have taken the last inode for a moment.
FILES_TRIED_FOR_ROOM = 8
# Lanternfish's own entries in a home, which may be a folder that its owner also uses for other things.
_OWN_ENTRY = re.compile(
    r"""(
        (library|user|relay|directory|catalogues)(-usage)?\.db(-[-a-z0-9]+)?
        | (catalogue|catalogue-working|relay|directory)\.key(\.sum)? | catalogue\.moving
        | exclusions\.(key|place|trusted|unproven|sandboxed) | exclusions-lost | witness-of-record
        | stamp\.spare\d | stamp-(adrift|(un)?confirmed)-[-.0-9a-f]+ | \.draft-[-.a-z0-9]+
        | fixity(\.(log|copies|damage|order))? | (library|progress|checks)\.json | library\.reserve
        | bans\.txt | disk-[0-9a-f]+ | volunteer(\.json)? | seeds-(hidden|public) | format | settings\.toml
        | hashes | previews | edition | run | daemon\.log | bookmark\.html | network\.toml | claims\.lock
    )(\.damaged-\d+)?""",
    re.VERBOSE,
)


class Home:
    """A node's private state folder: its keys, saved state, locks and format version."""

    def __init__(self, path: Path | None = None) -> None:
        """Does not create the folder, so that a command that is refused leaves nothing on disk."""
        if path is None:
            import platformdirs

            path = platformdirs.user_state_path("lanternfish", appauthor=False)
        self.path = path.absolute()
        self._stamped = False
        self._has_checked_permissions = False

    def check_format(self) -> int:
        """Returns the home folder's format version. Raises Refused if only a newer release can read it."""
        try:
            with open(self.path / FORMAT_VERSION_FILE_NAME, "rb") as file:
                version = parse_format_stamp(file.read(MAX_FORMAT_STAMP_BYTES))
        except (FileNotFoundError, NotADirectoryError):
            return UNKNOWN_FORMAT_VERSION
        if version > HOME_FORMAT_VERSION:
            raise Refused(
                f"{self.path} was last used by a newer Lanternfish, and has been left as it is."
                " Upgrade, or name another home with --home."
            )
        return version

    def write_format_version(self) -> None:
        """Writes the home folder's format version, so that older releases refuse to use the folder.

        Call this only once the command can no longer be refused.
        """
        outdated, self._stamped = self.check_format() < FORMAT_WITHOUT_LIBRARY, True
        if outdated:
            # A failure is ignored, for example on a full disk, because no release misreads this format when
            # the version file is missing.
            with contextlib.suppress(OSError):
                self.write_file_atomically(
                    FORMAT_VERSION_FILE_NAME, encode_format_stamp(FORMAT_WITHOUT_LIBRARY).decode()
                )

    def upgrade_format_for_library(self) -> None:
        """Marks the home folder as containing library.db. Raises OSError if the mark cannot be written."""
        stamp = encode_format_stamp(HOME_FORMAT_VERSION)
        if self.check_format() == UNKNOWN_FORMAT_VERSION:
            self.write_file_atomically(FORMAT_VERSION_FILE_NAME, stamp.decode())
        else:  # Overwriting one sector is atomic too, and needs no room on a full disk.
            system.write_file_at_offset(self.path / FORMAT_VERSION_FILE_NAME, 0, stamp, len(stamp))
            system.fsync_path(self.path / FORMAT_VERSION_FILE_NAME)

    def ensure_folder(self, name: str = "") -> Path:
        """Returns the home folder or one of its subfolders, creating it if necessary."""
        if not self._stamped:
            self.check_format()
        try:
            system.make_owner_only_folder(self.path)
            system.make_owner_only_folder(self.path / name)
            system.give_to_owner_of(self.path, self.path / name)
        except OSError as error:
            raise Refused(
                f"Cannot use the home folder: {describe_os_error(error)}. Name another with --home."
            ) from None
        if not self._has_checked_permissions:
            self._has_checked_permissions = True
            self._restrict_own_entries()
        return self.path / name

    def _restrict_own_entries(self) -> None:
        """Makes a home private again after it was restored without its permissions, as from a zip file."""
        with contextlib.suppress(OSError):
            for path in () if system.is_owner_only(self.path) else self.path.iterdir():
                with contextlib.suppress(OSError):
                    if _OWN_ENTRY.fullmatch(path.name) and not (
                        path.is_symlink() or system.is_owner_only(path)
                    ):
                        system.restrict_to_owner(path)

    def has_had_a_user(self) -> bool:
        """Whether anything but a relay or a directory has kept records here."""
        return any((self.path / name).exists() for name in ("user.db", "library.db"))

    @property
    def of_own_relay(self) -> "Home":
        return Home(self.path / "volunteer")

    def runs_relay(self) -> bool:
        """Whether a relay is running for this home, or will be once its daemon is."""
        is_wanted = (self.path / VOLUNTEER_FILE_NAME).exists()
        return is_wanted or self.is_role_locked("relay") or self.of_own_relay.is_role_locked("relay")

    def state_of_former_relay(self, since: Path) -> Path | None:
        """Returns the database of a relay of this home that has joined a network since a file was made."""
        made = since.stat().st_mtime_ns if since.exists() else 0
        for path in (home.path / "relay.db" for home in (self, self.of_own_relay)):
            has_run = path.exists() and path.stat().st_mtime_ns >= made
            if has_run and SavedState(path).read_value(SAVED_CONSENSUS_KEY):
                return path
        return None

    def open_saved_state(self, role: str) -> SavedState:
        return SavedState(self.ensure_folder() / f"{role}.db")

    def time_of_saved_list(self, network: Network) -> int:
        """Returns the Unix time of the user's list of relays, or 0 unless this network has signed it."""
        return self.saved_list(network).serial

    def saved_list(self, network: Network) -> Consensus:
        """Returns the user's list of relays, or an empty one unless this network has signed it."""
        document = SavedState(self.path / "user.db").read_value(SAVED_CONSENSUS_KEY) or b""
        with contextlib.suppress(Malformed):
            return Consensus.empty(network).parse_and_verify_next(document)
        return Consensus.empty(network)

    def load_or_create_secret(self, role: str) -> bytes:
        """Returns the secret key for a role, which is generated on first use and never replaced."""
        path = self.path / f"{role}.key"
        if not path.exists():
            # If another process created the key first, the hard link fails, and both processes use that
            # process's key.
            with (
                self._draft(os.urandom(SECRET_BYTES).hex() + "\n") as draft,
                contextlib.suppress(FileExistsError),
            ):
                system.rename_exclusively(draft, path)
        # A key file that was restored from a backup may have lost its private permissions.
        with contextlib.suppress(OSError):
            if not system.is_owner_only(path):
                system.restrict_to_owner(path)
        with contextlib.suppress(ValueError):
            # A backup of a catalogue's key has the fingerprint on a second line.
            secret = bytes.fromhex(path.read_text().strip().partition("\n")[0])
            if len(secret) == SECRET_BYTES:
                return secret
        raise Refused(f"{path} is damaged. Restore it from a backup, or delete it to become a new {role}.")

    def create_file(self, path: Path) -> None:
        """Creates an empty, private file. It belongs to the home's owner, even if root runs the command."""
        system.create_owner_only_file(path)
        system.give_to_owner_of(self.path, path)

    def write_file_atomically(self, name: str, text: str) -> None:
        """Replaces a file in the home folder atomically, and syncs it to disk."""
        with self._draft(text) as draft:
            system.rename_replacing(draft, self.path / name)

    def is_disk_full(self) -> bool:
        """Finds out, by trying, whether the home's disk lacks the room for a few more small files."""
        try:
            with contextlib.ExitStack() as drafts:
                for _ in range(FILES_TRIED_FOR_ROOM):
                    drafts.enter_context(self._draft("\n"))
        except (OSError, Refused) as error:
            return is_due_to_full_disk(error)
        return False

    def delete_file(self, name: str) -> None:
        """Deletes a file that `write_file_atomically` created in the home folder."""
        (self.path / name).unlink(missing_ok=True)

    @contextlib.contextmanager
    def lock_role(self, role: str, patience: float = 0) -> Iterator[None]:
        """Locks a role, such as relay, so that only one process runs it in this home folder.

        The operating system releases the lock however the process ends.
        """
        try:
            unlock = system.wait_for_file_lock(self.ensure_folder("run") / f"{role}.lock", patience)
        except BlockingIOError:
            advice = "Stop it, or name another home with --home."
            if role == "catalogue":
                advice = "Stop it. If a daemon publishes it, use `lanternfish catalogue publish`."
            raise Refused(f"A {role} is already running in {self.path}. {advice}") from None
        try:
            yield
        finally:
            unlock()

    def is_role_locked(self, role: str) -> bool:
        try:
            if (path := self.path / "run" / f"{role}.lock").exists():  # There may be no room to create it.
                system.probe_file_lock(path)
        except OSError as error:
            return isinstance(error, BlockingIOError)
        return False

    def note_offering(self) -> Callable[[], None]:
        """Shows that this process shares or publishes, even while it is suspended, and so on no node."""
        return system.mark_path((self.path / "run").resolve(), b"offering")

    def has_offering_command(self) -> bool:
        return system.is_path_marked((self.path / "run").resolve(), b"offering")

    def lock_for_node(self) -> Callable[[], None] | None:
        """Takes the right to run the home's one node, and returns its release. None if another has it."""
        with contextlib.suppress(BlockingIOError):
            return system.lock_folder(self.ensure_folder("run"))
        return None

    @contextlib.contextmanager
    def _draft(self, text: str) -> Iterator[Path]:
        """Yields a private temporary file that holds `text` and is synced, for the caller to rename."""
        draft = self.ensure_folder() / f".draft-{os.urandom(8).hex()}"
        try:
            content = text.encode()
            self.create_file(draft)
            system.write_file_at_offset(draft, 0, content, len(content))
            system.fsync_path(draft)
            yield draft
        finally:
            draft.unlink(missing_ok=True)
        system.fsync_path(self.path.resolve())


def refuse_to_share_home(root: str, home: str) -> None:
    """Raises Refused if either of these real paths contains the other."""
    one, other = (os.path.join(os.path.normcase(path), "") for path in (root, home))
    if one.startswith(other) or other.startswith(one):
        raise Refused(f"{root} holds this node's keys and history. Share a different folder.")
