"""Finds and reads the network file, which says which network a node joins."""

import sys
from pathlib import Path

from lanternfish.directory import Network
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.runtime.home import Home
from lanternfish.runtime.udp import has_route

NETWORK_FILE_NAME = "network.toml"
# The network file shipped with an installer, used when the home folder has none.
BUNDLED_NETWORK_FILE_PATH = Path(sys.prefix, NETWORK_FILE_NAME)
MAX_NETWORK_FILE_BYTES = 1 << 16


def require_network_file(home: Home, named: Path | None) -> Network:
    if network := load_network_file(home, named):
        return network
    raise Refused(
        "No network is known yet. Accept an invitation with `lanternfish join`, or give --network FILE once."
    )


def load_network_file(home: Home, named: Path | None = None) -> Network | None:
    """Reads the named network file, or else the home folder's copy, or else the one from the installer."""
    path = named or home.path / NETWORK_FILE_NAME
    if named is None and not path.exists() and not (path := BUNDLED_NETWORK_FILE_PATH).exists():
        return None
    try:
        with open(path, "rb") as file:
            return Network.parse(file.read(MAX_NETWORK_FILE_BYTES).decode(errors="replace"))
    except OSError as error:
        raise Refused(
            f"Cannot read the network file {describe_os_error(error)}. Name it with --network."
        ) from None
    except ValueError as error:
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
