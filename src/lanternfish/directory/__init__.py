"""Who the relays are: how directories agree on one list, how it travels, and how paths are drawn from it.

Everybody runs a `Follower`. A user adds `Paths` for each role, a relay a `Mirror` and a `Registrar`, and a
directory is an `Office`.
"""

from lanternfish.directory.addresses import parse_address, show_address
from lanternfish.directory.follower import Follower
from lanternfish.directory.keys import DirectorySecret, public_word
from lanternfish.directory.mirror import Mirror
from lanternfish.directory.network import Directory, Network
from lanternfish.directory.office import Office
from lanternfish.directory.paths import Paths
from lanternfish.directory.registrar import Registrar
from lanternfish.directory.relays import ID_SIZE, Relay, RelayList, Side, relay_id

__all__ = [
    "ID_SIZE",
    "Directory",
    "DirectorySecret",
    "Follower",
    "Mirror",
    "Network",
    "Office",
    "Paths",
    "Registrar",
    "Relay",
    "RelayList",
    "Side",
    "parse_address",
    "public_word",
    "relay_id",
    "show_address",
]
