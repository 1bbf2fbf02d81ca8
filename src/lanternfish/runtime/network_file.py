"""Which network a node is to join."""

import sys
from pathlib import Path

from lanternfish.directory import Network
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.runtime.home import Home
from lanternfish.runtime.udp import has_route

NETWORK_FILE = "network.toml"
BUNDLED_NETWORK = Path(sys.prefix, NETWORK_FILE)  # for a home that knows no network yet
MAX_NETWORK_FILE_BYTES = 1 << 16


def read_network(home: Home, named: Path | None) -> Network:
    if network := known_network(home, named):
        return network
    raise Refused(
        "No network is known yet. Accept an invitation with `lanternfish join`, or give --network FILE once."
    )


def known_network(home: Home, named: Path | None = None) -> Network | None:
    """From the named file, or else the one that the home remembers, or else the bundled one."""
    path = named or home.path / NETWORK_FILE
    if named is None and not path.exists() and not (path := BUNDLED_NETWORK).exists():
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
    """Whether to use IPv4. With no route of either kind we are offline, and IPv4 is likelier to return."""
    return not any(
        member.address6 and has_route(member.address6) and not has_route(member.address)
        for member in network.authorities
    )
