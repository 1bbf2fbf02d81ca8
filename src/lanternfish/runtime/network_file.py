"""Finds and reads the network file, which says which network a node joins.

A user's shares and guards belong to the network that the home remembers. Only `join` moves them to another.
"""

import contextlib
import sys
from pathlib import Path

from lanternfish.directory import Network, is_same_network
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.runtime.home import NETWORK_FILE_NAME, Home
from lanternfish.runtime.udp import has_route
from lanternfish.system.text import decode_leniently

# The network file shipped with an installer, used when the home folder has none.
BUNDLED_NETWORK_FILE_PATH = Path(sys.prefix, NETWORK_FILE_NAME)
MAX_NETWORK_FILE_BYTES = 1 << 16
# A home that has been away cannot tell its own network's later directories from those of another network.
CATCH_UP_ADVICE = (
    "If they have replaced your network's, let the home learn of that: run `lanternfish daemon` for a few"
    " minutes, without naming a network, and try again."
)


def require_network(network: Network | None) -> Network:
    if network:
        return network
    raise Refused(
        "No network is known yet. Accept an invitation with `lanternfish join`, or give --network FILE once."
    )


def adds_addresses(home: Home, own: Network, named: Network) -> bool:
    """Whether `named` only adds IPv6 addresses to the home's file, and the home has no list that would.

    Keys are public and nobody signs a file's addresses, so ask this only of a file that the user has named.
    """
    if own == named or own.testing != named.testing or len(own.authorities) != len(named.authorities):
        return False
    for ours, theirs in zip(own.authorities, named.authorities, strict=True):
        if (ours.key, ours.address) != (theirs.key, theirs.address) or ours.address6 not in (
            None,
            theirs.address6,
        ):
            return False
    return not home.time_of_saved_list(own)


def is_network_of_home(home: Home, own: Network, named: Network) -> bool:
    """Whether `named` is the network of the home's own file, before or after any change of directories."""
    return is_same_network(own, named) or home.saved_list(own).is_of_network(named)


def present_network(home: Home, network: Network) -> Network:
    """Returns the directories to which the user's list has led from `network`, for a home without that list.

    All those in the file may have been replaced since it was made. This call blocks.
    """
    return home.saved_list(network).next_signers


def network_for_user(home: Home, named: Network) -> Network:
    """Returns the network that a user of this home runs on. Raises Refused if `named` is a different one.

    The home keeps to its own file, from which the signed lists lead to the present directories.
    """
    if not (own := remembered_network(home)):
        return named
    if not is_network_of_home(home, own, named):
        raise Refused(
            f"The named file has other directories than this home knows. {CATCH_UP_ADVICE} For another"
            " network, use another home, with --home, or run `lanternfish join --leave-network INVITATION`."
        )
    return named if adds_addresses(home, own, named) else own


def remember_network(home: Home, network: Network, *, repair: bool = False) -> bool:
    """Saves a network file in the home, and returns True, unless that could move a user to it. Blocks.

    A user's damaged file may have named another network, so it is replaced only if `repair` is set. The
    daemon sets it, because the daemon has been told to take the home's shares to `network` in any case.
    """
    own = remembered_network(home)
    if own and own == network and network.earlier in (None, own.earlier):
        return True
    is_kept = own != network and (own or (not repair and (home.path / NETWORK_FILE_NAME).exists()))
    if is_kept and home.has_had_a_user() and not (own and adds_addresses(home, own, network)):
        return False
    home.write_file_atomically(NETWORK_FILE_NAME, network.to_toml())
    return True


def remembered_network(home: Home) -> Network | None:
    """Returns the home's own network, or None if its file is absent or damaged."""
    with contextlib.suppress(FileNotFoundError, NotADirectoryError, ValueError):
        return _parse_file(home.path / NETWORK_FILE_NAME)
    return None


def _parse_file(path: Path) -> Network:
    with open(path, "rb") as file:
        return Network.parse(decode_leniently(file.read(MAX_NETWORK_FILE_BYTES)))


def load_network_file(home: Home, named: Path | None = None) -> Network | None:
    """Reads the named network file, or else the home folder's copy, or else the one from the installer."""
    path = named or home.path / NETWORK_FILE_NAME
    if named is None and not path.exists() and not (path := BUNDLED_NETWORK_FILE_PATH).exists():
        return None
    try:
        return _parse_file(path)
    except OSError as error:
        raise Refused(
            f"Cannot read the network file {describe_os_error(error)}. Name it with --network."
        ) from None
    except ValueError as error:
        if named is None and path != BUNDLED_NETWORK_FILE_PATH:
            raise Refused(
                f"{path} is damaged: {error}. To replace it, run `lanternfish daemon --network FILE` or"
                " `lanternfish join --leave-network INVITATION`."
            ) from None
        raise Refused(f"{path}: {error}") from None


def reaches_by_ipv4(network: Network) -> bool:
    """Whether the node should use IPv4.

    If neither IP version has a route, the machine is offline, and IPv4 is assumed because it is more likely
    to return.
    """
    return not any(
        member.address6 and has_route(member.address6) and not has_route(member.address)
        for member in network.authorities
    )
