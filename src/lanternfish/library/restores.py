"""Shows the owner of a copied or restored home what it would do, and takes the confirmation."""

from typing import Any, NamedTuple

from lanternfish.directory import Network
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.guard import UNPROVEN_FILE
from lanternfish.library.home_kind import kind_of_home
from lanternfish.library.library import Library
from lanternfish.library.requests import (
    DownloadRequest,
    MirrorCatalogueRequest,
    seeder_visibility_of,
)
from lanternfish.library.rollback import hold_all_seeding
from lanternfish.library.validation import errors_as_refusals
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.network_file import remembered_network

LEFT_NETWORK_MESSAGE = (
    "This home has been restored from before it left its network, so it cannot be confirmed yet. Stop"
    " Lanternfish, and run `lanternfish join --leave-network` with an invitation to the network that you"
    " want, even this one."
)


class HomeTransfer(NamedTuple):
    """One of the daemon's transfers, as the owner of a restored home needs to see it."""

    id: str
    kind: str  # `get`, `share`, `publish` or `mirror`.
    paths: list[str]
    seeds: str | None  # `hidden` or `public`, if it does.
    disk: int | None  # A mirror's limit, in bytes.
    # Why it will not go on after the confirmation: it is `paused`, or `held` until it is shared again.
    stopped: str | None


class HomeSummary(NamedTuple):
    """What a home holds."""

    confirmed: bool
    changed_at: int | None  # The Unix time of the last change of choices. In a copy, the last that it has.
    network: str | None  # The federation's name, or else the addresses of its directories.
    has_left_network: bool
    kind: str | None  # `hidden` or `public`, once it has seeded.
    transfers: list[HomeTransfer]
    exclusions: dict[str, list[str]]  # By shared path.
    catalogues: list[str]  # The links of those that it subscribes to, which a gateway would offer.

    def to_json(self) -> dict[str, Any]:
        return self._asdict() | {"transfers": [one._asdict() for one in self.transfers]}

    @staticmethod
    def from_json(fields: dict[str, Any]) -> "HomeSummary":
        return HomeSummary(**fields)._replace(transfers=[HomeTransfer(**one) for one in fields["transfers"]])


def describe_home(library: Library) -> HomeSummary:
    with errors_as_refusals():
        choices, guard = library.snapshot_with_daemon_transfers(), library.database.guard
        network = remembered_network(library.home)
        if _may_be_an_old_backup(library):
            hold_all_seeding(library.home, choices := choices.copy())
    held = {path.root for path in choices.paths.values() if path.copy_hold == "found"}
    transfers = []
    for id, transfer in choices.transfers.items():
        request = transfer.request
        transfers.append(
            HomeTransfer(
                id,
                str(request.__struct_config__.tag),
                [request.to]
                if isinstance(request, DownloadRequest | MirrorCatalogueRequest)
                else [*transfer.roots],
                seeder_visibility_of(request),
                request.disk if isinstance(request, MirrorCatalogueRequest) else None,
                "paused" if transfer.paused else "held" if held & {*transfer.roots.values()} else None,
            )
        )
    return HomeSummary(
        guard.standing == "confirmed",
        guard.stamp.changed_at or None,
        _name_of(network, choices) if network else None,
        guard.standing == "adrift",
        kind_of_home(library.home),
        transfers,
        {
            path.root: sorted(choices.own_exclusion_patterns(path.root))
            for path in choices.paths.values()
            if path.root and not path.is_only_checked()
        },
        [link for link, one in choices.catalogues.items() if not one.is_only_cited],
    )


def _may_be_an_old_backup(library: Library) -> bool:
    return library.database.guard.standing != "confirmed" and (library.home.path / UNPROVEN_FILE).exists()


def _name_of(network: Network, choices: LibrarySnapshot) -> str:
    addresses = ", ".join(str(one).partition("@")[2] for one in network.authorities)
    return choices.current_settings.federation_name_for_network(network.digest) or addresses


def confirm_home(library: Library, *, up_to_date: bool = False) -> HomeSummary:
    """Lets a copied or restored home go on. With `up_to_date`, its owner says that it lacks no exclusion."""
    database = library.database
    is_confirmed = describe_home(library).confirmed
    ends_doubt = up_to_date and database.choices.current_settings.restored_at
    if ends_doubt or not is_confirmed:
        with errors_as_refusals(), library.using_reserve(), database.transaction() as draft:
            if ends_doubt:
                draft.change_settings(restored_at=0)
            if not is_confirmed:
                draft.change_settings(restored_since_signing=True)
            if database.guard.standing == "adrift":
                raise Refused(LEFT_NETWORK_MESSAGE)
            if _may_be_an_old_backup(library) and not up_to_date:
                hold_all_seeding(library.home, draft)
            database.restamp("confirmed")
        library.home.delete_file(UNPROVEN_FILE)
    return describe_home(library)
