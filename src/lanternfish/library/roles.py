"""Stops the commands in one home from taking conflicting roles.

Only one command may publish a home's catalogue. A home seeds either publicly or hidden, because a public link
gives away the address behind every hidden link that the home serves or once served. The first link to be
issued or seeded decides which, and leaves an empty file, `seeds-public` or `seeds-hidden`. Its name survives
damage to the database, and needs no room on a full disk. Until then, a request keeps out the other kind only
for as long as it lasts.

A relay's address is listed, and anybody can load it and see whether a hidden seeder slows down. So a home
that has seeded hidden runs no relay, and one that runs a relay does not seed hidden. Nor does one that has
run a relay, until its owner says that the address has changed, since anybody may have kept a list.
"""

import contextlib
import threading
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING, Literal, NamedTuple

from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.home_kind import kind_of_home, record_kind_of_home
from lanternfish.library.requests import (
    PublishCatalogueRequest,
    SeederVisibility,
    TransferRequest,
    seeder_visibility_of,
)
from lanternfish.runtime.errors import Refused
from lanternfish.store.mounts import is_mounted_volume

if TYPE_CHECKING:
    from lanternfish.library.database import Database


class MirrorRole(NamedTuple):
    """The role of a command that mirrors a catalogue. It keeps others from unsubscribing the home."""

    link: str


SeedingRole = SeederVisibility | Literal["catalogue", "relay"] | MirrorRole

MIXED_PUBLIC_AND_HIDDEN_MESSAGE = (
    "This home is for {} shares. It cannot have both kinds, because a public share would give away the"
    " address of a hidden one, past or present. Keep the two apart with --home, best on another machine"
)
RELAY_IN_HIDDEN_HOME_MESSAGE = (
    "This home shares without showing its address, or has done so. A relay's address is public, and could"
    " give away who shared those files. Run the relay on another internet connection."
)
HIDDEN_BESIDE_RELAY_MESSAGE = (
    "This home runs a relay, whose public address could give away who shares these files. Stop the relay"
    " first, in the page's Settings if it was started there, or share publicly."
)
HIDDEN_AFTER_RELAY_MESSAGE = (
    "This home has run a relay, whose address is still in old lists, and could give away who shares these"
    " files. Share publicly, or wait until this computer has another address. Then delete {}, and try again."
)
HIDDEN_ON_MOUNT_POINT_MESSAGE = (
    "This home is the top folder of a disk, so it has no place beside it for the list of the relays that"
    " learn your address, which must outlast a restore. To share hidden, use a folder on that disk: --home {}"
)


def seeding_roles_of(request: TransferRequest) -> list[SeedingRole]:
    visibility = seeder_visibility_of(request)
    roles: list[SeedingRole] = ["catalogue"] if isinstance(request, PublishCatalogueRequest) else []
    return [*roles, visibility] if visibility else roles


def _visibility_so_far(choices: LibrarySnapshot) -> SeederVisibility | None:
    """Returns how a home has seeded under an earlier release, which left no file to say so."""
    begun = (one for one in choices.transfers.values() if one.answered or not one.roots)
    kinds = {seeder_visibility_of(one.request) for one in begun} - {None} or {
        "public" if path.links[0].public else "hidden" for path in choices.paths.values() if path.links
    }
    return "hidden" if "hidden" in kinds else "public" if kinds else None


class SeedingRoles:
    """The roles that one client's transfers claim. All the clients of a home run in one process."""

    def __init__(self, database: "Database", read_choices: Callable[[], LibrarySnapshot]) -> None:
        """`read_choices` returns the stored choices, including the transfers of a daemon that is stopped."""
        self._home = database.home
        self._read_choices = read_choices
        self._database = database
        self.all_in_home = [self]  # The node replaces this with those of all its clients.
        self._claims: Counter[SeedingRole] = Counter()
        self._key_lock = contextlib.ExitStack()  # It is a file, since `rekey` needs it too, and has no node.
        self._changing = threading.Lock()

    def acquire(self, *roles: SeedingRole, tentatively: bool = False) -> Callable[[], None]:
        """Claims the roles, and returns a function that releases them.

        A request that may yet fail claims them `tentatively`, so that it decides no home's kind.
        Raises Refused if another command holds a conflicting role, or the home is of the other kind.
        """
        if "relay" in roles:  # Even a claim that is refused at once could make a starting share fail.
            self.refuse_relay_beside_hidden_seeding()
        with contextlib.ExitStack() as claims:
            for role in roles:
                with self._changing:
                    if role == "catalogue" and not self._claims[role]:
                        self._key_lock.enter_context(self._home.lock_role(role))
                    self._claims[role] += 1
                claims.callback(partial(self._release, role))
                if role == "relay":
                    self.refuse_relay_beside_hidden_seeding()
                elif role != "catalogue" and not isinstance(role, MirrorRole):
                    self._require_kind_of_home(role, tentatively)
            return claims.pop_all().close

    def release_all(self) -> None:
        """Releases every role, for a client that stops while its process keeps running."""
        with self._changing:
            self._claims.clear()
            self._key_lock.close()

    def is_claimed_in_home(self, role: SeedingRole) -> bool:
        return any(one._claims[role] > 0 for one in [*self.all_in_home])

    def refuse_relay_beside_hidden_seeding(self) -> None:
        """A request that has served nothing yet counts too, and so does the setting to seed downloads."""
        if kind := kind_of_home(self._home):
            is_hidden = kind == "hidden"
        else:
            choices = self._read_choices()
            wanted = (seeder_visibility_of(one.request) for one in choices.transfers.values())
            is_hidden = self.is_claimed_in_home("hidden") or "hidden" in (
                *wanted,
                _visibility_so_far(choices),
            )
            if not is_hidden and choices.current_settings.seed and not choices.current_settings.public:
                raise Refused("A relay could give away what you seed. Turn off seeding in Settings first.")
        if is_hidden:
            raise Refused(RELAY_IN_HIDDEN_HOME_MESSAGE)

    def _release(self, role: SeedingRole) -> None:
        with self._changing:
            self._claims[role] -= 1
            if role == "catalogue" and not self._claims[role]:
                self._key_lock.close()

    def _require_kind_of_home(self, wanted: SeederVisibility, tentatively: bool) -> None:
        """Records the home's kind if it has none yet, and raises Refused unless it is the wanted one."""
        other: SeederVisibility = "hidden" if wanted == "public" else "public"
        # The wanted kind has been claimed first, so two requests at the same time cannot miss each other.
        if self.is_claimed_in_home(other):
            raise Refused(MIXED_PUBLIC_AND_HIDDEN_MESSAGE.format(other))
        files = {kind: self._home.path / f"seeds-{kind}" for kind in (wanted, other)}
        is_hidden = wanted == "hidden" and not files[other].exists()
        if is_hidden and (self.is_claimed_in_home("relay") or self._home.runs_relay()):
            raise Refused(HIDDEN_BESIDE_RELAY_MESSAGE)
        if is_hidden and (state := self._home.state_of_former_relay(since=files[wanted])):
            raise Refused(HIDDEN_AFTER_RELAY_MESSAGE.format(state))
        if not kind_of_home(self._home):
            kind = _visibility_so_far(choices := self._read_choices())
            if wanted == "hidden" and not kind and is_mounted_volume(self._home.path.resolve()):
                raise Refused(HIDDEN_ON_MOUNT_POINT_MESSAGE.format(self._home.path / "home"))
            for id, transfer in choices.transfers.items() if kind is None else ():
                if seeder_visibility_of(transfer.request) == other:
                    raise Refused(
                        f"{MIXED_PUBLIC_AND_HIDDEN_MESSAGE.format(other)}. Nothing has been served yet, so"
                        f" you may instead cancel the {other} request, with: lanternfish remove {id}"
                    )
            if kind := kind or (None if tentatively else wanted):
                record_kind_of_home(self._home, kind)
                with contextlib.suppress(OSError), self._database.transaction():
                    self._database.restamp()
        if files[other].exists():
            raise Refused(
                f"{MIXED_PUBLIC_AND_HIDDEN_MESSAGE.format(other)}. If it does no harm that this home's"
                f" address becomes known to anybody with any of its links, remove its {other} transfers and"
                f" rename {files[other]} to {files[wanted].name}"
            )
